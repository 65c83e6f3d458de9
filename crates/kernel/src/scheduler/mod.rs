//! Chooses the kernel's next step. All of this state is volatile; a new leader rebuilds it.
//!
//! All work is done in the steps of [tasks](Task). Each step is charged its time and its bytes, and
//! the charges are shared fairly at three levels: between the [classes](WorkClass), between the
//! owners of a class [by their ancestry](FairTree), and between the senders of one inbox.
//! See `docs/scheduling.md` and `journal/design/scheduler.md`.

mod bulk_window;
mod fair_tree;
mod garbage_queue;
mod inboxes;
mod run_queue;
mod task;
mod write_windows;

use std::{collections::BTreeSet, ops::RangeInclusive};

pub use bulk_window::BulkWindow;
pub use fair_tree::FairTree;
pub use garbage_queue::GarbageQueue;
use inboxes::Inbox;
pub use inboxes::LaneClass;
use run_queue::RunQueue;
use rustc_hash::FxHashMap;
pub use task::{ResourceUsage, Task, TaskKind, TaskState, WorkClass};
use vatwork_types::MonotonicTime;
use write_windows::WriteWindows;

use crate::{
    identity::HolderId,
    storage::rows::Lane,
    trees::Owners,
    tuning::{STEP_BYTES, STEP_TIME_NS},
};

/// A step in progress. Its task is not runnable unless it is woken meanwhile.
pub struct Step {
    pub task: Task,
    owners: Owners,
}

#[derive(Default)]
pub struct Scheduler {
    run_queue: RunQueue,
    write_windows: WriteWindows,
    /// Only non-empty inboxes.
    inboxes: FxHashMap<HolderId, Box<Inbox>>,
    /// The latest inbox that became empty, which the next one reuses.
    spare_inbox: Option<Box<Inbox>>,
    event_count: u64,
    /// When the blocked lanes of components check their conditions again.
    wake_times: BTreeSet<(MonotonicTime, HolderId)>,
    /// The totals when the current step began, and the lane that it serves, with its share.
    step_start: ResourceUsage,
    step_lane: Option<(HolderId, Lane, Option<vatwork_types::ComponentId>)>,
    turn_count: usize,
}

impl Scheduler {
    pub fn shrink_to_fit(&mut self) {
        self.inboxes.shrink_to_fit();
        self.run_queue.shrink_to_fit();
    }

    pub fn wake_task(&mut self, task: Task, get_owners: impl FnOnce() -> Owners) {
        self.run_queue.wake_task(task, get_owners);
    }

    pub fn wake_task_at(&mut self, task: Task, time: MonotonicTime, owners: Owners) {
        self.run_queue.wake_task_at(task, time, owners);
    }

    pub fn cancel_timer(&mut self, task: Task) {
        self.run_queue.cancel_timer(task);
    }

    pub fn has_work(&self, classes: &[WorkClass]) -> bool {
        classes.iter().any(|class| self.run_queue.has_work(*class))
    }

    pub fn get_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        if self.has_work(&WorkClass::ALL) {
            return Some(now);
        }
        let wake_time = self.wake_times.first().map(|(time, _)| *time);
        wake_time.into_iter().chain(self.run_queue.get_timer_deadline()).min()
    }

    pub fn begin_slice(&mut self, now: MonotonicTime) {
        while let Some(&(_, component)) = self.wake_times.first().filter(|(time, _)| *time <= now) {
            self.wake_times.pop_first();
            self.wake_component(component);
        }
        self.run_queue.begin_slice(now);
    }

    /// Selects a task of `classes`. `totals` is the kernel's usage so far.
    pub fn begin_step(&mut self, classes: &[WorkClass], totals: ResourceUsage) -> Option<Step> {
        let mut tasks = std::iter::from_fn(|| self.run_queue.pop_task(classes));
        let (task, owners) =
            tasks.find(|(task, owners)| !self.write_windows.hold_task(*task, owners))?;
        self.step_start = totals;
        Some(Step { task, owners })
    }

    pub fn renew_step_budget(&mut self, totals: ResourceUsage) {
        self.step_start = totals;
    }

    pub fn get_bulk_window(&self) -> &BulkWindow {
        &self.write_windows.bulk_window
    }

    pub fn get_bulk_window_mut(&mut self) -> &mut BulkWindow {
        &mut self.write_windows.bulk_window
    }

    pub fn has_step_budget(&self, totals: ResourceUsage) -> bool {
        let usage = totals - self.step_start;
        usage.time_ns < STEP_TIME_NS && usage.byte_count < STEP_BYTES
    }

    /// Returns whether the batch `batch_number` must be committed, because a task waits for that.
    pub fn end_step(
        &mut self,
        Step { task, owners }: Step,
        state: TaskState,
        usage: ResourceUsage,
        batch_number: u64,
    ) -> bool {
        match state {
            TaskState::Ready => self.run_queue.wake_task(task, || owners.clone()),
            TaskState::AfterOthers => self.run_queue.postpone_task(task, owners.clone()),
            TaskState::IdleUntil(time) => self.run_queue.wake_task_at(task, time, owners.clone()),
            TaskState::Idle => {}
        }
        // Even a step without a measurable cost must let the other tasks run.
        let cost_ns = usage.get_cost_ns().max(1);
        self.end_delivery_step(task, cost_ns);
        self.run_queue.charge_step(task, &owners, cost_ns);
        self.write_windows.add_bytes((task, &owners), usage.byte_count, batch_number)
    }

    /// The writes of these batches are applied, or were never made.
    pub fn release_batches(&mut self, batch_numbers: RangeInclusive<u64>, now: MonotonicTime) {
        for (task, owners, has_pause) in self.write_windows.release_batches(batch_numbers) {
            match has_pause {
                true => {
                    self.run_queue.wake_task_at(task, now + crate::tuning::OVERDRAFT_PAUSE, owners)
                }
                false => self.run_queue.wake_task(task, || owners),
            }
        }
    }

    /// See [`RunQueue::find_oldest_wait`].
    pub fn sample_round(&self) -> Option<u64> {
        self.run_queue.find_oldest_wait()
    }
}
