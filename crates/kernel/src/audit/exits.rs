//! Checks that each exit record will be collected, that a collected one has left no row, and the index of the others.

use std::collections::BTreeSet;

use vatwork_types::{ShardId, state::StateReader};

use super::{Findings, read_row, visit_rows};
use crate::{
    identity::HolderId,
    lifecycle::exit_records::ExitBits,
    storage::{Key, rows::Status, schema::*},
};

pub(super) fn check_exit_records(
    shard: ShardId,
    reader: &dyn StateReader,
    mismatches: &mut Findings,
) {
    let mut collected_rows = Vec::new();
    let mut check_owner = |component: HolderId, tag: u8| {
        let bits = read_row(reader, ExitBits::get_key(component));
        if bits.is_some_and(|bits| bits.find_exit(component).is_some()) {
            collected_rows.push((component, get_table_name(tag)));
        }
    };
    let mut tracked_components = BTreeSet::from([HolderId::KERNEL]);
    visit_rows(reader, |_: ExitQueueKey, row| tracked_components.extend([row.0]));
    visit_rows(reader, |key: SweepKey, _| tracked_components.extend([key.0]));
    visit_rows(reader, |ParkedExitKey(component), ()| {
        tracked_components.insert(component);
        check_owner(component, ParkedExitKey::TAG);
    });
    // Without that row, either nothing has been swept or the scan has yet to begin.
    let collection = read_row(reader, ExitCollectionKey(()));
    let is_converted = read_row(reader, OrderingSwitchKey(())).is_some();
    visit_rows(reader, |key @ ComponentKey(component), row| {
        check_owner(component, ComponentKey::TAG);
        let is_live = matches!(row.status, Status::Running | Status::Suspended { .. });
        let is_unscanned =
            collection.as_ref().map_or(is_converted, |row| row.unscanned.contains(&key.to_bytes()));
        if read_row(reader, LiveComponentKey(component)).is_some() != is_live
            && !(is_live && is_unscanned)
        {
            let component = component.to_component(shard);
            mismatches.push(format!(
                "table=live_components contradicts is_live={is_live} of component={component}"
            ));
        }
        if matches!(row.status, Status::Terminated { .. })
            && !tracked_components.contains(&component)
            && collection.as_ref().is_some_and(|row| !row.unscanned.contains(&key.to_bytes()))
        {
            let component = component.to_component(shard);
            mismatches.push(format!("the exit record of component={component} is in no queue"));
        }
    });
    visit_rows(reader, |key: LiveComponentKey, ()| check_owner(key.0, LiveComponentKey::TAG));
    visit_rows(reader, |key: HistoryKey, _| check_owner(key.0, HistoryKey::TAG));
    visit_rows(reader, |key: TreeMemberKey, _| check_owner(key.0, TreeMemberKey::TAG));
    visit_rows(reader, |key: DeciderKey, _| check_owner(key.0, DeciderKey::TAG));
    visit_rows(reader, |key: DeadLetterKey, _| check_owner(key.0, DeadLetterKey::TAG));
    visit_rows(reader, |key: UsageKey, usage| {
        if usage.queued_bytes == 0 {
            check_owner(key.0, UsageKey::TAG);
        }
    });
    for (component, table) in collected_rows {
        let component = component.to_component(shard);
        mismatches
            .push(format!("component={component} is collected, but has a row in table={table}"));
    }
}
