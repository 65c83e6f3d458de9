//! Recounts the uses of each stored module, and finds chunks that belong to none.

use std::collections::BTreeMap;

use vatwork_types::{ShardId, state::StateReader};

use super::{Findings, read_row, visit_rows};
use crate::storage::{
    rows::Status,
    schema::{ComponentKey, ModuleChunkKey, ModuleUseKey},
};

pub(super) fn check_module_uses(
    shard: ShardId,
    reader: &dyn StateReader,
    mismatches: &mut Findings,
) {
    let mut expected_counts = BTreeMap::<_, u64>::new();
    visit_rows(reader, |_: ComponentKey, row| {
        if matches!(row.status, Status::Running | Status::Suspended { .. }) {
            for module in row.previous_module.into_iter().chain([row.module]) {
                *expected_counts.entry(module).or_default() += 1;
            }
        }
    });
    visit_rows(reader, |ModuleUseKey(module), use_count| {
        let expected_count = expected_counts.get(&module).copied().unwrap_or(0);
        if use_count != expected_count {
            mismatches.push(format!(
                "module={module} has use_count={use_count} in shard={shard}, expected {expected_count}"
            ));
        }
    });
    visit_rows(reader, |ModuleChunkKey(module, _), _| {
        if read_row(reader, ModuleUseKey(module)).is_none() {
            mismatches
                .push(format!("module={module} has a chunk but no use count in shard={shard}"));
        }
    });
}
