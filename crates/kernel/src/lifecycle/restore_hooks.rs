//! Runs a component's restore hook once in each new generation, before any of its events.
//!
//! A component whose module declares [`RESTORE_HANDLER`] has a row with the last generation that it
//! knows of. The hook is due while that differs from its own, and its commit updates the row.
//! A delivery checks the row first, and a paced scan wakes the components that have no events.

use std::{rc::Rc, time::Duration};

use vatwork_abi::{self as abi, Manifest, RESTORE_HANDLER, Record, Rejection, SchemaOwner, Value};
use vatwork_types::{MonotonicTime, engine::GuestModule};

use crate::{
    Kernel,
    delivery::{Purpose, dead_letters::describe_reason},
    identity::{HolderId, Identity},
    names::get_root_name,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange,
        rows::{Event, Lane},
        schema::RestoreHookKey,
    },
    transaction::{Transaction, Version},
};

/// The scan reads `SCAN_PAGE_ROW_COUNT` rows in each `SCAN_INTERVAL`.
const SCAN_PAGE_ROW_COUNT: usize = 16;
const SCAN_INTERVAL: Duration = Duration::from_millis(10);

/// The progress of the scan. Each leader starts it again.
#[derive(Default)]
pub(super) struct RestoreHookScan {
    remaining: KeyRange,
    next_page_time: MonotonicTime,
}

impl RestoreHookScan {
    /// No hook can be due in generation 0, which never follows another.
    fn new(generation: u32) -> Self {
        match generation {
            0 => Self::default(),
            _ => Self { remaining: KeyRange::from_prefix::<RestoreHookKey>(()), ..Self::default() },
        }
    }

    fn get_deadline(&self) -> Option<MonotonicTime> {
        (!self.remaining.is_empty()).then_some(self.next_page_time)
    }
}

fn find_hook_version(manifest: &Manifest) -> Option<u32> {
    Some(manifest.find_schema(&SchemaOwner::Handler(RESTORE_HANDLER.into()))?.version)
}

impl Kernel {
    /// `component` now runs the module of `manifest`. A hook that was due stays due, and one that is
    /// added does not run for an earlier restore.
    pub(super) fn update_restore_hook(&mut self, component: HolderId, manifest: &Manifest) {
        let key = RestoreHookKey(component);
        match (self.store.get(key.clone()), find_hook_version(manifest)) {
            (None, Some(_)) => {
                self.store.insert(key, self.names.get_component_generation(component))
            }
            (Some(_), None) => self.store.delete(key),
            _ => {}
        }
    }

    pub(super) fn remove_restore_hook(&mut self, component: HolderId) {
        self.store.remove(RestoreHookKey(component));
    }

    pub(crate) fn is_restore_hook_due(&mut self, component: HolderId) -> bool {
        let generation = self.names.get_component_generation(component);
        generation != 0
            && self.store.get(RestoreHookKey(component)).is_some_and(|known| *known != generation)
    }

    /// Takes the turn of the head of `lane`, which stays queued.
    pub(crate) fn start_restore_hook(
        &mut self,
        component: HolderId,
        lane: Lane,
        module: &Rc<dyn GuestModule>,
        version: Version,
    ) {
        let schema_version = find_hook_version(&version.manifest).expect("hook is declared");
        let event = abi::Event::Notification {
            handler: RESTORE_HANDLER.into(),
            context: Record { schema_version, value: Value::null() },
            outcomes: Vec::new(),
        };
        let transaction = self.begin_transaction(component, version);
        self.start_delivery(module, transaction, event, lane, Purpose::RestoreHook);
    }

    /// A failure suspends the component whatever its trap policy, because it must not serve yet.
    pub(crate) fn finish_restore_hook(
        &mut self,
        component: HolderId,
        result: Result<Transaction, Rejection<Identity>>,
    ) {
        match result {
            Ok(transaction) => {
                *self.store.get_slot(RestoreHookKey(component)) =
                    Some(self.names.get_component_generation(component));
                self.commit_transaction(transaction);
            }
            Err(Rejection { reason, .. }) => {
                let reason =
                    format!("the restore hook did not commit: {}", describe_reason(&reason));
                self.count_trap(component);
                self.suspend_after_trap(component, reason);
            }
        }
    }

    pub(crate) fn begin_restore_hook_scan(&mut self, generation: u32) {
        self.lifecycle.restore_hook_scan = RestoreHookScan::new(generation);
        if let Some(time) = self.lifecycle.restore_hook_scan.get_deadline() {
            self.wake_task_at(Task::for_shard(TaskKind::RestoreHookScan, WorkClass::Sweep), time);
        }
    }

    pub(crate) fn run_restore_hook_step(&mut self) -> TaskState {
        self.scan_restore_hooks();
        TaskState::from_deadline(self.lifecycle.restore_hook_scan.get_deadline())
    }

    fn scan_restore_hooks(&mut self) {
        let (scan, now) = (&mut self.lifecycle.restore_hook_scan, self.now.monotonic);
        if scan.get_deadline().is_none_or(|deadline| deadline > now) {
            return;
        }
        scan.next_page_time = now + SCAN_INTERVAL;
        let page = self.store.scan_bounded_page(&mut scan.remaining, SCAN_PAGE_ROW_COUNT);
        for (RestoreHookKey(component), _) in page {
            // The end of an import wakes the hook.
            if !self.is_exporting(component) && !self.is_importing(component) {
                self.wake_restore_hook(component);
            }
        }
    }

    /// Does nothing unless the hook of `component` is due.
    pub(crate) fn wake_restore_hook(&mut self, component: HolderId) {
        // Any event runs the hook first, but an admin request does not.
        if self.is_restore_hook_due(component)
            && self.scheduler.iter_lanes(component).all(|lane| lane == Lane::Admin)
        {
            // The root's name has no watcher, so this is dropped after the hook has run.
            let event =
                Event::Notification { watcher: get_root_name(component), proofs: Vec::new() };
            self.push_event(component, Lane::Rejections, event);
        }
    }
}
