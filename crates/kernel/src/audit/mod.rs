//! Recomputes every count from the stored rows of all shards, and compares it with the stored one.

mod bodies;
mod charges;
mod counts;
mod exits;
mod graph;
pub(crate) mod locations;
mod modules;
pub(crate) mod moves;
mod reachability;
mod recount;
mod reference_trees;
mod scratch;
mod streams;
#[cfg(test)]
mod tests;
mod transit;
mod trees;

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    identity::PromiseId,
    list_obsolete_components,
    storage::schema::{OneWayResultKey, get_table_name},
};
use graph::{Fact, Node, ReferenceGraph};
use locations::MisplacedResolver;
use moves::MoveIndex;
use reachability::AdjacencyTable;
use recount::ShardAuditor;
pub(crate) use recount::{Readers, read_row, visit_rows};
pub use scratch::{AuditScratch, SortedTable, Sorter};
pub(crate) use transit::visit_items_in_transit;
use vatwork_types::{ShardId, state::StateReader};

/// The findings of [`audit_shards`], sorted. Their counts include those that are not listed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AuditReport {
    /// Counts that differ from their recount, references to missing rows, rows that nothing will
    /// free, and pending promises without exactly one resolver. Each one is a kernel bug.
    pub mismatches: Vec<String>,
    pub mismatch_count: u64,
    /// Objects, collections and promises that only a reference cycle keeps alive.
    pub cycles: Vec<String>,
    pub cycle_member_count: u64,
    /// The result of [`list_obsolete_components`].
    pub obsolete_components: Vec<String>,
    /// The components that are moving. The counts of their own entries are not checked while their rows are in transit.
    pub unfinished_moves: Vec<String>,
    /// Rows in all shards.
    pub row_count: u64,
    /// The same by table, for the tables that have any.
    pub table_row_counts: BTreeMap<&'static str, u64>,
}

/// Counts findings, and keeps the text of the first ones.
struct Findings {
    count: u64,
    listed: Vec<String>,
    max_listed_count: usize,
}

impl Findings {
    fn new(max_listed_count: usize) -> Self {
        Self { count: 0, listed: Vec::new(), max_listed_count }
    }

    fn push(&mut self, finding: impl ToString) {
        self.count += 1;
        if self.listed.len() < self.max_listed_count {
            self.listed.push(finding.to_string());
        }
    }

    fn extend(&mut self, findings: impl IntoIterator<Item = String>) {
        findings.into_iter().for_each(|finding| self.push(finding));
    }

    fn into_sorted(mut self) -> Vec<String> {
        self.listed.sort_unstable();
        self.listed
    }
}

/// Audits a consistent cut of every shard, such as their committed states at one instant. Work in
/// progress and messages in transit are accounted for. Memory is linear in the state.
pub fn audit_shards(shards: &[(ShardId, &dyn StateReader)]) -> AuditReport {
    audit_with_scratch(shards, AuditScratch::default())
}

/// [`audit_shards`], with everything that is kept for each reference in `scratch`.
pub fn audit_with_scratch(
    shards: &[(ShardId, &dyn StateReader)],
    AuditScratch { sorter, table, max_listed_count }: AuditScratch,
) -> AuditReport {
    let readers: BTreeMap<_, _> = shards.iter().copied().collect();
    let mut mismatches = Findings::new(max_listed_count);
    let (moves, mut unfinished_moves) =
        (MoveIndex::read(&readers), Findings::new(max_listed_count));
    moves.check_hosts(&readers, &mut mismatches);
    moves.check_dependents(&readers, &mut mismatches);
    moves.describe_unfinished_moves(&readers, &mut unfinished_moves);
    let graph = build_graph(&readers, &moves, sorter, &mut mismatches);
    mismatches.extend(charges::find_charge_mismatches(&readers));
    bodies::check_bodies(&readers, &mut mismatches);
    locations::visit_misplaced_resolvers(
        &readers,
        &moves,
        |MisplacedResolver { resolver, actual, recorded }| {
            mismatches.extend(recorded.map(|recorded| {
                format!(
                    "the resolver of promise={} is at {actual:?}, but its record says {recorded:?}",
                    resolver.promise
                )
            }));
        },
    );
    reference_trees::check_reference_trees(&readers, &moves, &mut mismatches);
    let (mut adjacency, mut cycles) = (AdjacencyTable::new(table), Findings::new(max_listed_count));
    counts::check_counts(graph, &mut adjacency, &mut mismatches);
    adjacency.find_unreachable_originals(&mut cycles);
    let table_row_counts = count_table_rows(&readers);
    AuditReport {
        mismatch_count: mismatches.count,
        mismatches: mismatches.into_sorted(),
        cycle_member_count: cycles.count,
        cycles: cycles.into_sorted(),
        obsolete_components: list_obsolete_components(shards),
        unfinished_moves: unfinished_moves.into_sorted(),
        row_count: table_row_counts.values().sum(),
        table_row_counts,
    }
}

fn build_graph<'m>(
    readers: &Readers,
    moves: &'m MoveIndex,
    sorter: Box<dyn Sorter>,
    mismatches: &mut Findings,
) -> ReferenceGraph<'m> {
    let mut graph = ReferenceGraph::new(moves, sorter);
    for shard in readers.keys() {
        ShardAuditor::new(*shard, readers, &mut graph, mismatches).record_holders();
    }
    for shard in readers.keys() {
        ShardAuditor::new(*shard, readers, &mut graph, mismatches).recount_tables();
        exits::check_exit_records(*shard, readers[shard], mismatches);
        streams::check_retained_bytes(*shard, readers[shard], mismatches);
        modules::check_module_uses(*shard, readers[shard], mismatches);
        trees::check_tree_usage(*shard, readers[shard], mismatches);
    }
    graph
}

/// The pending promises whose resolver is in none of these shards, nor in their outboxes. `skipped_resolvers` has the
/// promise of each one in an outbox that no longer counts. Its receiver may have passed it on without an acknowledgement.
pub(crate) fn list_orphaned_promises(
    readers: &Readers,
    moves: &MoveIndex,
    skipped_resolvers: &[PromiseId],
    sorter: Box<dyn Sorter>,
) -> Vec<PromiseId> {
    let (mut pending, mut resolver_counts) = (BTreeSet::new(), BTreeMap::<_, i64>::new());
    // The result of a one-way message has no promise record, so it is not a `PendingPromise`.
    for reader in readers.values() {
        visit_rows(*reader, |OneWayResultKey(promise), _| pending.extend([promise]));
    }
    for promise in skipped_resolvers {
        pending.insert(*promise);
        *resolver_counts.entry(*promise).or_default() -= 1;
    }
    build_graph(readers, moves, sorter, &mut Findings::new(0)).visit_facts(
        |node, fact, multiplicity| match (node, fact) {
            (Node::Promise(_, promise), Fact::PendingPromise) => pending.extend([promise]),
            (Node::Promise(_, promise), Fact::HasResolver | Fact::HasReceipt) => {
                *resolver_counts.entry(promise).or_default() += multiplicity as i64
            }
            _ => {}
        },
    );
    pending.retain(|promise| resolver_counts.get(promise).is_none_or(|count| *count <= 0));
    pending.into_iter().collect()
}

fn count_table_rows(readers: &recount::Readers) -> BTreeMap<&'static str, u64> {
    let mut counts_by_tag = [0; 256];
    for reader in readers.values() {
        reader.scan(&[], &[u8::MAX], &mut |key, _| {
            counts_by_tag[usize::from(key[0])] += 1;
            std::ops::ControlFlow::Continue(())
        });
    }
    let mut row_counts = BTreeMap::new();
    for (tag, row_count) in (0..=u8::MAX).zip(counts_by_tag).filter(|(_, count)| *count > 0) {
        *row_counts.entry(get_table_name(tag)).or_default() += row_count;
    }
    row_counts
}
