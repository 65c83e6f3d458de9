//! Decides when unreferenced rows are freed, and who is charged for that.
//!
//! The step that makes garbage frees it too, and is charged for that. What exceeds its budget goes
//! into a durable queue, which a task of the shard serves.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::{Task, TaskKind, TaskState, WorkClass};
use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        rows::{Garbage, pop_reusable_index, push_index},
        schema::GarbageKey,
    },
    tuning::STEP_TIME_NS,
};

const POSTPONEMENT_COST_NS: u64 = 500;
/// Above this length, the durable queue is foreground work, so that it cannot keep growing.
const BACKLOG_LENGTH: u64 = 4096;

pub struct GarbageQueue {
    /// Empty whenever a batch is sealed.
    new_items: VecDeque<Garbage>,
    stored_count: u64,
    /// The stored items after this many were postponed, for deliveries that have not ended yet.
    unexamined_count: u64,
    /// The first this many stored items are from an earlier leader.
    inherited_count: u64,
    /// By holder, the other stored items that free elements. No count is 0.
    element_item_counts: FxHashMap<HolderId, u64>,
}

impl GarbageQueue {
    pub fn new(stored_count: u64) -> Self {
        let (new_items, element_item_counts) = Default::default();
        let (unexamined_count, inherited_count) = (stored_count, stored_count);
        Self { new_items, stored_count, unexamined_count, inherited_count, element_item_counts }
    }

    pub fn len(&self) -> u64 {
        self.stored_count + self.new_items.len() as u64
    }

    /// Whether `holder` may have elements of a freed collection, which only an item of this queue describes.
    pub fn may_have_elements(&self, holder: HolderId) -> bool {
        self.inherited_count > 0
            || self.element_item_counts.contains_key(&holder)
            || (self.new_items.iter())
                .any(|item| matches!(item, Garbage::Elements(owner, ..) if *owner == holder))
    }

    /// `garbage` was the first stored item.
    fn remove_stored_item(&mut self, garbage: &Garbage) {
        self.stored_count -= 1;
        if self.inherited_count > 0 {
            self.inherited_count -= 1;
        } else if let Garbage::Elements(holder, ..) = garbage {
            match self.element_item_counts.get_mut(holder).expect("stored item is counted") {
                1 => _ = self.element_item_counts.remove(holder),
                count => *count -= 1,
            }
        }
    }

    pub fn has_new_items(&self) -> bool {
        !self.new_items.is_empty()
    }
}

impl Kernel {
    pub(crate) fn is_garbage_backlogged(&self) -> bool {
        self.garbage.stored_count > BACKLOG_LENGTH
    }

    pub(crate) fn queue_garbage(&mut self, garbage: Garbage) {
        self.garbage.new_items.push_back(garbage);
    }

    pub(crate) fn wake_garbage_task(&mut self) {
        if self.garbage.unexamined_count > 0 {
            let is_urgent = self.is_garbage_backlogged() || self.is_garbage_awaited();
            let class = if is_urgent { WorkClass::Foreground } else { WorkClass::Garbage };
            self.wake_task(Task::for_shard(TaskKind::Garbage, class));
        }
    }

    /// Frees the garbage of the latest step or input, and stores the rest. The budget is in estimated
    /// cost, which saves a reading of the clock.
    pub(crate) fn free_new_garbage(&mut self) {
        let (end_ns, stored_count) =
            (self.store.get_cost_ns() + STEP_TIME_NS, self.garbage.stored_count);
        while let Some(garbage) = self.garbage.new_items.pop_front() {
            if self.is_garbage_postponed(&garbage) {
                self.store_garbage(garbage);
            } else if self.store.get_cost_ns() < end_ns {
                self.free_garbage(garbage);
            } else {
                self.store_garbage(garbage);
                self.garbage.unexamined_count = self.garbage.stored_count;
            }
        }
        if self.garbage.stored_count > stored_count {
            self.garbage.new_items.shrink_to_fit();
            self.wake_garbage_task();
        }
    }

    pub(crate) fn run_garbage_step(&mut self) -> TaskState {
        while self.garbage.unexamined_count > 0 {
            self.garbage.unexamined_count -= 1;
            let index = pop_reusable_index(&mut self.store.get_header_mut().garbage);
            let garbage = index.and_then(|index| self.store.remove(GarbageKey(index)));
            let garbage = garbage.expect("garbage queue is dense");
            self.garbage.remove_stored_item(&garbage);
            if self.is_garbage_postponed(&garbage) {
                self.store.add_cost(POSTPONEMENT_COST_NS);
                self.store_garbage(garbage);
            } else {
                self.free_garbage(garbage);
            }
            if !self.has_step_budget() {
                self.wake_garbage_task();
                break;
            }
        }
        TaskState::Idle
    }

    /// Frees entries between two long deliveries of `component`, so that they cannot wait for ever.
    pub(crate) fn release_postponed_garbage(&mut self, component: HolderId) {
        if self.garbage.stored_count > 0 && !self.executions.yielded.contains_key(&component) {
            self.garbage.unexamined_count = self.garbage.stored_count;
            self.scheduler.renew_step_budget(self.read_usage());
            self.run_garbage_step();
        }
    }

    /// Call it when a parked delivery is dropped, so that what was postponed for it is freed.
    pub(crate) fn reexamine_stored_garbage(&mut self) {
        self.garbage.unexamined_count = self.garbage.stored_count;
        self.wake_garbage_task();
    }

    /// A transaction in progress may have validated the name of an entry, or the entries that it names may be in transit.
    fn is_garbage_postponed(&mut self, garbage: &Garbage) -> bool {
        let Garbage::Entry(holder, name) = garbage else { return false };
        self.executions.yielded.get(holder).is_some_and(|delivery| delivery.may_use_name(*name))
            || self.is_importing(*holder)
    }

    fn store_garbage(&mut self, garbage: Garbage) {
        if let Garbage::Elements(holder, ..) = garbage {
            *self.garbage.element_item_counts.entry(holder).or_default() += 1;
        }
        let index = push_index(&mut self.store.get_header_mut().garbage);
        self.store.insert(GarbageKey(index), garbage);
        self.garbage.stored_count += 1;
    }
}
