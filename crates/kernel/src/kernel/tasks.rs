//! Wakes the kernel's tasks, and dispatches their steps.

use vatwork_types::MonotonicTime;

use super::Kernel;
use crate::{
    scheduler::{ResourceUsage, Task, TaskKind, TaskState, WorkClass},
    tuning::STEP_TIME_NS,
};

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
        match task.kind {
            TaskKind::Alarms => self.run_alarm_step(),
            TaskKind::ChannelTick => {
                self.run_channel_tick();
                TaskState::Idle
            }
            TaskKind::DeferredSegments => self.run_deferred_segment_step(task.owner),
            TaskKind::Deliveries => {
                self.run_next_delivery(task.owner, task.class);
                TaskState::Idle
            }
            TaskKind::EarlyFrames => self.run_early_frame_step(),
            TaskKind::FanOut => self.run_fan_out_step(task),
            TaskKind::FlowQueues => self.run_flow_step(),
            TaskKind::Garbage => self.run_garbage_step(),
            TaskKind::HeldTimers => self.run_held_timer_step(task.owner),
            TaskKind::Modules => {
                self.poll_modules();
                TaskState::Idle
            }
            TaskKind::Requests => self.run_request_step(task.owner),
            TaskKind::RestoreHookScan => {
                self.scan_restore_hooks();
                TaskState::from_deadline(self.restore_hook_scan.get_deadline())
            }
            TaskKind::SessionReview => {
                self.review_sessions();
                TaskState::from_readiness(self.has_unreviewed_sessions())
            }
            TaskKind::Settlements => self.run_settlement_step(task.owner),
            TaskKind::Sweep => self.run_sweep_step(task),
            TaskKind::TreeScan => {
                self.scan_terminated_trees(STEP_TIME_NS);
                TaskState::from_readiness(self.trees.has_work())
            }
        }
    }

    /// Receives the usage of every step, which includes the work that the step set off at once.
    pub(super) fn record_step_usage(&mut self, _task: Task, _usage: ResourceUsage) {}

    /// The tasks of the parts that do not wake their own, each with when it has work.
    pub(super) fn list_polled_tasks(&self) -> impl Iterator<Item = (Task, MonotonicTime)> + use<> {
        use WorkClass::{Foreground, Sweep};
        let now_if = |has_work: bool| has_work.then_some(self.now.monotonic);
        let tasks = [
            (TaskKind::Alarms, Foreground, self.get_alarm_deadline()),
            (TaskKind::ChannelTick, Foreground, self.channels.get_deadline()),
            (TaskKind::EarlyFrames, Foreground, now_if(!self.early_frames.is_empty())),
            (TaskKind::Modules, Foreground, self.modules.get_deadline()),
            (TaskKind::SessionReview, Sweep, now_if(self.has_unreviewed_sessions())),
            (TaskKind::TreeScan, Foreground, now_if(self.trees.has_work())),
        ];
        tasks
            .into_iter()
            .filter_map(|(kind, class, time)| Some((Task::for_shard(kind, class), time?)))
    }

    fn run_early_frame_step(&mut self) -> TaskState {
        while let Some((source, payload)) = self.early_frames.pop_front() {
            self.serve_frame(source, &payload);
            if !self.has_step_budget() {
                return TaskState::Ready;
            }
        }
        self.early_frames.shrink_to_fit();
        TaskState::Idle
    }
}
