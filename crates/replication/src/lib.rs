//! Sans-IO replication of write sets in many Raft groups, over raft-rs.
//!
//! A [`Replicator`] holds the replicas of one worker thread. It adds to Raft: recovery from
//! rolled-back disks, replacement of lost replicas, streamed snapshots, log truncation, and
//! elections driven by node liveness instead of ticks. `docs/replication.md` has the protocols.

mod bootstrap;
mod change_reader;
mod config;
mod entry_log;
mod environment;
mod event;
mod log_writer;
mod membership;
mod message;
mod planner;
mod raft_message;
mod record;
mod replica;
mod replicator;
mod slot;
mod snapshot_space;
mod spanning;
mod status;
mod validation;

pub use change_reader::{ChangeReader, ChangesError};
pub use config::ReplicationConfig;
pub use event::Event;
pub use message::Message;
pub use record::{OpenError, read_history_number};
pub use replica::{FROZEN_HISTORY_NUMBER, TransferReason, get_history_number};
pub use replicator::{NotLeader, Replicator};
pub use snapshot_space::SnapshotReservations;
pub use status::{OverrideError, ReplicaStatus, WaitReason};
