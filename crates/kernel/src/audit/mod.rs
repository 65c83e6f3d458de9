//! Recomputes every count from the stored rows of all shards, and compares it with the stored one.

mod charges;
mod graph;
mod recount;

use std::collections::BTreeMap;

use crate::storage::schema::get_table_name;
use graph::ReferenceGraph;
use recount::ShardAuditor;
use vatwork_types::{ShardId, state::StateReader};

/// The findings of [`audit_shards`], sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AuditReport {
    /// Counts that differ from their recount, references to missing rows, rows that nothing will
    /// free, and pending promises without exactly one resolver. Each one is a kernel bug.
    pub mismatches: Vec<String>,
    /// Objects, collections and promises that only a reference cycle keeps alive.
    pub cycles: Vec<String>,
    /// Rows in all shards.
    pub row_count: u64,
    /// The same by table, for the tables that have any.
    pub table_row_counts: BTreeMap<&'static str, u64>,
}

/// Audits a consistent cut of every shard, such as their committed states at one instant. Work in
/// progress and messages in transit are accounted for. Time and memory are linear in the state.
pub fn audit_shards(shards: &[(ShardId, &dyn StateReader)]) -> AuditReport {
    let readers: BTreeMap<_, _> = shards.iter().copied().collect();
    let mut graph = ReferenceGraph::default();
    for shard in readers.keys() {
        ShardAuditor::new(*shard, &readers, &mut graph).record_holders();
    }
    let mut table_row_counts = BTreeMap::new();
    for (shard, reader) in &readers {
        ShardAuditor::new(*shard, &readers, &mut graph).recount_tables();
        reader.scan(&[], &[u8::MAX], &mut |key, _| {
            *table_row_counts.entry(get_table_name(key[0])).or_default() += 1;
            std::ops::ControlFlow::Continue(())
        });
    }
    graph.mismatches.extend(charges::find_charge_mismatches(&readers));
    AuditReport {
        mismatches: graph.find_mismatches(),
        cycles: graph.find_cycles(),
        row_count: table_row_counts.values().sum(),
        table_row_counts,
    }
}
