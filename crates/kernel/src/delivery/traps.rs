//! What follows a trap. The engine reports one during the decoding of the input as `InvalidArguments`. For any other,
//! the entry point alone decides whether it suspends the component, because the kernel cannot tell whether the
//! code, the state or the input caused it. See `journal/design/must-complete.md` and `decoding-budget.md`.

use vatwork_abi::{DECODING_LIMIT_PREFIX, EntryPoint, LocalName, Reason, Rejection};
use vatwork_types::inspect::TrapRecord;

use super::dead_letters::describe_reason;
use crate::{
    Kernel,
    identity::{HolderId, Identity},
    storage::{
        rows::{Event, Lane, Referent, Status},
        schema::{EntryKey, WatcherKey},
    },
    transaction::{Version, get_schema_name},
};

impl Kernel {
    /// Holds or rejects the head of `lane`, whose delivery as `version` has trapped with `rejection`.
    pub(super) fn handle_trap(
        &mut self,
        component: HolderId,
        lane: Lane,
        version: &Version,
        rejection: Rejection<Identity>,
    ) {
        self.count_trap(component);
        let entry_point = self.get_entry_point(component, lane, version);
        self.record_trap(component, lane, &entry_point, &rejection);
        if version.manifest.on_trap.must_complete(&entry_point) {
            self.store.get_component_mut(component).trapped_lane = Some(lane);
            self.suspend_after_trap(component, describe_reason(&rejection.reason));
        } else {
            self.reject_event(component, lane, rejection);
        }
    }

    /// Returns whether the head of `lane`, whose delivery has failed with `reason`, stays there to be delivered once
    /// more without its value. A join does not, because it is unknown which of its values exceeded the limit.
    pub(super) fn repeat_undecodable_notification(
        &mut self,
        component: HolderId,
        lane: Lane,
        reason: &Reason<Identity>,
    ) -> bool {
        let Event::Notification { watcher, .. } = *self.store.peek_event(component, lane) else {
            return false;
        };
        let watchers = &mut self.executions.undecodable_watchers;
        !watchers.remove(&(component, watcher))
            && matches!(reason, Reason::InvalidArguments { message } if message.starts_with(DECODING_LIMIT_PREFIX))
            && (self.store.get(WatcherKey(component, watcher)))
                .is_some_and(|row| row.subscriptions.len() == 1)
            && watchers.insert((component, watcher))
    }

    pub(super) fn is_value_undecodable(&self, component: HolderId, watcher: LocalName) -> bool {
        self.executions.undecodable_watchers.contains(&(component, watcher))
    }

    fn record_trap(
        &mut self,
        component: HolderId,
        lane: Lane,
        entry_point: &EntryPoint,
        rejection: &Rejection<Identity>,
    ) {
        let trace = match *self.store.peek_event(component, lane) {
            Event::Notification { watcher, .. } => self.get_watcher_mut(component, watcher).trace,
            _ => self.store.peek_message(component, lane).trace,
        };
        let (EntryPoint::Method { name, .. } | EntryPoint::Handler(name)) = entry_point;
        let record = TrapRecord {
            unix_time_us: self.now.unix_us,
            incarnation: self.store.get_component(component).incarnation,
            trace: trace.id,
            entry_point: name.clone(),
            cause: describe_reason(&rejection.reason),
        };
        self.activity.traps.add_record(component, record);
    }

    fn get_entry_point(
        &mut self,
        component: HolderId,
        lane: Lane,
        version: &Version,
    ) -> EntryPoint {
        let get_name = |schema| get_schema_name(&version.schemas, schema).to_owned();
        if let Event::Notification { watcher, .. } = *self.store.peek_event(component, lane) {
            return EntryPoint::Handler(get_name(self.get_watcher_mut(component, watcher).handler));
        }
        let message = self.store.peek_message(component, lane);
        let (Identity::Object(target), name) = (message.target, message.method.clone()) else {
            unreachable!("a delivered message is to an object");
        };
        match self.store.get(EntryKey(component, target.name)).map(|entry| &entry.referent) {
            Some(Referent::Object(object)) => {
                EntryPoint::Method { kind: get_name(object.kind), name }
            }
            _ => unreachable!("a message keeps its target alive"),
        }
    }

    pub(crate) fn count_trap(&mut self, component: HolderId) {
        self.statistics.trap_count += 1;
        let usage = self.store.get_usage_mut(component);
        usage.trap_count += 1;
        usage.incarnation_trap_count += 1;
    }

    pub(crate) fn suspend_after_trap(&mut self, component: HolderId, reason: String) {
        let status = Status::Suspended { reason, is_caused_by_trap: true };
        self.store.get_component_mut(component).status = status;
    }
}
