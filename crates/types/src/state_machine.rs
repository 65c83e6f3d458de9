//! The contract between a group's leader logic (the kernel, or the controller) and its host.
//!
//! The host creates the state machine once its replica is leader and has applied every earlier
//! entry, and drops it on losing leadership. The state machine runs ahead of commit; the host
//! withholds its outputs. Followers only apply write sets.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_abi::ModuleHash;

use crate::{
    MonotonicTime, Now, ShardId, TokenId,
    request::{ReplyAddress, Response},
    state::WriteSet,
};

/// The part of the leader logic that is the same for every group. Inputs arrive through each
/// implementation's own `handle_*` methods.
pub trait LeaderStateMachine {
    /// Does pending work in steps of at most about a millisecond, until none is left or `budget` is
    /// used. A state machine whose slices are short anyway ignores `budget` and reports no cost.
    fn run_slice(&mut self, now: Now, budget: SliceBudget) -> SliceReport;

    /// When `run_slice` next has work. A time in the past means at once; `None` means idle.
    fn get_next_deadline(&self) -> Option<MonotonicTime>;

    /// Seals everything since the previous batch, or returns `None` if there is nothing to commit
    /// or release. The host may run several slices first, to form a larger log entry.
    fn take_batch(&mut self, now: Now) -> Option<Batch>;

    /// Every batch up to `batch_number` is committed and visible through the `StateReader`.
    fn handle_applied(&mut self, now: Now, batch_number: u64);
}

/// The cost after which a slice begins no further step of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SliceBudget {
    /// For work that a caller waits for.
    pub foreground: Duration,
    /// For the images of moving components, and for flushes. A caller can wait for these too, but
    /// they come in bursts that must not displace calls.
    pub system: Duration,
    pub background: Duration,
}

impl SliceBudget {
    /// What a worker divides between its shards before it reads its sockets again. A call waits for
    /// up to four turns. The ratio is the share that each kind gets while all have work.
    pub const TURN: Self = Self {
        foreground: Duration::from_micros(1500),
        system: Duration::from_micros(400),
        background: Duration::from_micros(500),
    };
}

/// What the steps of a slice cost: their time, and a charge for the bytes that they wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SliceReport {
    pub foreground_cost: Duration,
    pub system_cost: Duration,
    pub background_cost: Duration,
}

impl SliceReport {
    /// The cost of the work that a caller may wait for.
    pub fn get_urgent_cost(self) -> Duration {
        self.foreground_cost + self.system_cost
    }

    pub fn get_total_cost(self) -> Duration {
        self.get_urgent_cost() + self.background_cost
    }
}

/// One log entry, and the outputs that depend on it.
///
/// The host releases `outputs`, in order, once this batch and all earlier ones are committed. A
/// batch with an empty write set takes a log entry only if it holds an [`Output::Response`]: that
/// entry confirms leadership, which makes reads linearizable.
#[derive(Debug)]
pub struct Batch {
    /// 1 for a state machine's first batch, then consecutive.
    pub number: u64,
    pub write_set: WriteSet,
    pub outputs: Vec<Output>,
}

#[derive(Debug)]
pub enum Output {
    Response {
        reply_to: ReplyAddress,
        response: Response,
    },
    /// Channel data for the leader of `destination`, opaque to the host. It may be lost, repeated
    /// or reordered.
    Frame {
        destination: ShardId,
        payload: Bytes,
        /// Whether `destination` will acknowledge the frame. If so, the host probes a silent peer.
        expects_reply: bool,
        /// No caller waits for the frame, so the host can hold it longer to fill a packet.
        is_background: bool,
    },
    /// Asks the host to fetch a module from the registry. The host retries until it has an answer.
    FetchModule(ModuleHash),
    /// Asks the host to add records to the audit log. The host retries until it has an answer.
    RecordActions(crate::control::ShardActions),
}

/// A request that a shard reports to the audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminRecord {
    pub token: TokenId,
    /// Makes the recording idempotent.
    pub key: String,
    pub action: String,
}
