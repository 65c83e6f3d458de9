//! Whether a shard's work advances. All unfinished work waits in a [`WorkQueue`], and a queue is
//! stalled if its oldest element stays the same. Its length does not matter, so neither an idle nor
//! an overloaded shard is stalled. See `journal/design/stall-detection.md`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ShardId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkQueue {
    /// The inputs of the worker thread that runs the replica.
    Thread,
    /// Log entries that are proposed and not applied.
    Commits,
    /// Clients' requests that the kernel has not admitted.
    Requests,
    /// Components that can run and wait for their turn.
    Deliveries,
    /// Segments that the given shard has not acknowledged.
    Channel(ShardId),
    /// Writes to the log of the replica's node that are not synced.
    LogWrites,
}

/// A non-empty queue, and a number that changes whenever its oldest element is finished.
pub type QueueHead = (WorkQueue, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub queue: WorkQueue,
    /// How long the queue's oldest element has been the same.
    pub age_ms: u64,
}

impl WorkQueue {
    /// Whether a stall of this queue stops all of its shard's work. A component can starve within
    /// a large spawn tree while the others are served.
    pub fn stops_shard(self) -> bool {
        matches!(self, Self::Thread | Self::Commits | Self::Requests)
    }

    /// The shard at the other end of a channel.
    pub fn get_destination(self) -> Option<ShardId> {
        match self {
            Self::Channel(destination) => Some(destination),
            _ => None,
        }
    }
}

impl fmt::Display for Stall {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.queue {
            WorkQueue::Thread => write!(formatter, "the worker thread has been blocked"),
            WorkQueue::Commits => write!(formatter, "a log entry has not committed"),
            WorkQueue::LogWrites => write!(formatter, "the disk has not completed a log write"),
            WorkQueue::Requests => write!(formatter, "no waiting request has been admitted"),
            WorkQueue::Deliveries => write!(formatter, "a runnable component has not run"),
            WorkQueue::Channel(destination) => {
                write!(formatter, "the channel to shard={destination} has not been acknowledged")
            }
        }?;
        write!(formatter, " for {} s", self.age_ms / 1000)
    }
}
