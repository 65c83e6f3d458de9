//! Runs replicators on in-memory disks, joined by a simulated network.

mod elections;
mod harness;
mod histories;
mod membership;
mod randomized;
mod recovery;
mod replication;
mod snapshots;
mod spanning;
mod two_voters;
