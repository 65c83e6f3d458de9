//! Wakes the kernel's tasks, and dispatches their steps.

use vatwork_types::MonotonicTime;

use super::Kernel;
use crate::scheduler::{ResourceUsage, Task, TaskKind, TaskState, WorkClass};

impl Kernel {
    /// Makes `task` runnable. A spurious call is harmless.
    pub(crate) fn wake_task(&mut self, task: Task) {
        self.scheduler.wake_task(task, || self.store.get_owners(task.owner));
    }

    /// Makes `task` runnable at `time`, or at an earlier time that it was given.
    pub(crate) fn wake_task_at(&mut self, task: Task, time: MonotonicTime) {
        self.scheduler.wake_task_at(task, time, self.store.get_owners(task.owner));
    }

    /// Whether the running step may do more work.
    pub(crate) fn has_step_budget(&self) -> bool {
        self.scheduler.has_step_budget(self.read_usage())
    }

    /// Only differences between readings have a meaning.
    pub(crate) fn read_usage(&self) -> ResourceUsage {
        ResourceUsage { time_ns: self.read_clock_ns(), byte_count: self.store.get_copied_bytes() }
    }

    pub(crate) fn read_clock_ns(&self) -> u64 {
        self.config.slice_clock.map_or_else(|| self.store.get_cost_ns(), |read_clock| read_clock())
    }

    pub(super) fn run_task_step(&mut self, task: Task) -> TaskState {
        self.channels.set_producer(task.owner);
        let queued_item_count = self.count_queued_items();
        let state = self.dispatch_task(task);
        self.offset_queued_items(queued_item_count);
        state
    }

    fn dispatch_task(&mut self, task: Task) -> TaskState {
        match task.kind {
            TaskKind::Alarms => self.run_alarm_step(),
            TaskKind::Credit => self.run_credit_step(task.owner),
            TaskKind::DeferredSegments => self.run_deferred_segment_step(task.owner),
            TaskKind::Deliveries => {
                self.run_next_delivery(task.owner, task.class);
                TaskState::Idle
            }
            TaskKind::ExitRecords => self.run_exit_record_step(),
            TaskKind::FanOut => self.run_fan_out_step(task),
            TaskKind::FlowQueues => self.run_flow_step(),
            TaskKind::Flushes
            | TaskKind::ReferenceTrees
            | TaskKind::SenderQueries
            | TaskKind::SwitchScan => self.run_ordering_step(task),
            TaskKind::Frames(source) => self.run_frame_step(source, task.class),
            TaskKind::Garbage => self.run_garbage_step(),
            TaskKind::HeldTimers if task.class == WorkClass::Retry => {
                self.run_watcher_search_step(task)
            }
            TaskKind::HeldTimers => self.run_held_timer_step(task.owner),
            TaskKind::ImageExport => self.run_export_step(task.owner),
            TaskKind::Keys => self.run_key_step(),
            TaskKind::Modules => self.run_module_step(),
            TaskKind::Moves => self.run_move_step(),
            TaskKind::Placement => self.run_placement_step(),
            TaskKind::Rejections => self.run_rejection_step(),
            TaskKind::Requests => self.run_request_step(task.owner),
            TaskKind::RestoreHookScan => self.run_restore_hook_step(),
            TaskKind::SessionReview => self.run_session_review_step(),
            TaskKind::Settlements => self.run_settlement_step(task.owner),
            TaskKind::StreamRetention => self.run_stream_retention_step(),
            TaskKind::StreamWaiters => self.run_stream_waiter_step(),
            TaskKind::Sweep => self.run_sweep_step(task),
            TaskKind::TreeScan => self.run_tree_scan_step(),
        }
    }
}
