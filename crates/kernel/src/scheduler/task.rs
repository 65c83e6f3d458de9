//! The units of work that the scheduler knows.

use std::time::Duration;

use vatwork_types::{
    MonotonicTime, ShardId,
    state_machine::{SliceBudget, SliceReport},
};

use crate::{identity::HolderId, tuning::BYTE_COST_NS};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum WorkClass {
    /// Calls, results, timers and administration.
    Foreground,
    /// The rejections of an upgrade, the calls that they cause, and migrations.
    Retry,
    /// Clean-up after an ended incarnation, component or session.
    Sweep,
    /// Freeing unreferenced rows.
    Garbage,
    /// Exporting and importing the images of moving components.
    Transfer,
    /// The flushes of watches and dependencies, of which one termination can cause thousands, and the fan-out of its
    /// rejection of one promise.
    Flush,
}

impl WorkClass {
    pub const ALL: [Self; 6] =
        [Self::Foreground, Self::Retry, Self::Sweep, Self::Garbage, Self::Transfer, Self::Flush];

    /// Selects the budget that the class uses, and its cost so far.
    pub fn select_account(
        self,
        budget: SliceBudget,
        report: &mut SliceReport,
    ) -> (Duration, &mut Duration) {
        match self {
            Self::Foreground => (budget.foreground, &mut report.foreground_cost),
            Self::Transfer | Self::Flush => (budget.system, &mut report.system_cost),
            Self::Retry | Self::Sweep | Self::Garbage => {
                (budget.background, &mut report.background_cost)
            }
        }
    }
}

/// Each has a step function in `kernel/tasks.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TaskKind {
    Alarms,
    Credit,
    DeferredSegments,
    /// The owner's lanes of the task's class. The inbox wakes this task.
    Deliveries,
    ExitRecords,
    /// What remains of settled promises after their first turns.
    FanOut,
    FlowQueues,
    /// The owner's flushes of watches and dependencies.
    Flushes,
    /// The waiting frames of this shard.
    Frames(ShardId),
    Garbage,
    /// Due timers that may have to follow a settlement or a deferred segment.
    HeldTimers,
    /// Sends the rows of the owner to the shard that it moves to.
    ImageExport,
    /// Surveys the claims of idempotency keys, and queries their exceeded quotas.
    Keys,
    Modules,
    /// Advances the moves from this shard and into it, and sends released messages.
    Moves,
    Placement,
    /// Registers references, closes idle pairs and removes unneeded nodes.
    ReferenceTrees,
    /// Applies the queued rejections of upgrades.
    Rejections,
    /// Clients' requests that wait for the owner's turn.
    Requests,
    RestoreHookScan,
    /// The queries of flushes of senders whose answers wait for a settlement.
    SenderQueries,
    SessionReview,
    Settlements,
    StreamRetention,
    StreamWaiters,
    Sweep,
    /// Reports the resolvers that format version 3 stored.
    SwitchScan,
    TreeScan,
}

/// A task has no state of its own. Its step finds its work by the kind and the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Task {
    pub kind: TaskKind,
    /// Who is charged, together with its ancestors.
    pub owner: HolderId,
    pub class: WorkClass,
}

impl Task {
    pub const fn new(kind: TaskKind, owner: HolderId, class: WorkClass) -> Self {
        Self { kind, owner, class }
    }

    /// A task that the shard itself owns.
    pub const fn for_shard(kind: TaskKind, class: WorkClass) -> Self {
        Self::new(kind, HolderId::KERNEL, class)
    }
}

/// When a task wants its next step. A wake during the step also makes it runnable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskState {
    Ready,
    /// Once its class has no other runnable task, or else in the next slice. For a task that
    /// creates work for the others, and should do so no faster than they finish it.
    AfterOthers,
    IdleUntil(MonotonicTime),
    /// It is finished or blocked, and will be woken when it has work.
    Idle,
}

impl TaskState {
    pub fn from_readiness(is_ready: bool) -> Self {
        if is_ready { Self::Ready } else { Self::Idle }
    }

    pub fn from_deadline(deadline: Option<MonotonicTime>) -> Self {
        deadline.map_or(Self::Idle, Self::IdleUntil)
    }
}

/// The resources that a step has used, or a reading of their totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResourceUsage {
    pub time_ns: u64,
    /// What it wrote to rows and channels.
    pub byte_count: u64,
}

impl ResourceUsage {
    pub fn get_cost_ns(self) -> u64 {
        self.time_ns + self.byte_count * BYTE_COST_NS
    }
}

impl std::ops::Sub for ResourceUsage {
    type Output = Self;

    fn sub(self, start: Self) -> Self {
        Self {
            time_ns: self.time_ns - start.time_ns,
            byte_count: self.byte_count - start.byte_count,
        }
    }
}
