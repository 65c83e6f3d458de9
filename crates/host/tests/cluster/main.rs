//! Whole clusters in memory and in simulated time, with the production kernel and engine.

mod backup;
mod bulk_data;
mod client;
mod cluster_version;
mod cuts;
mod disk_spaces;
mod efficiency;
mod failback;
mod failover;
mod failures;
mod fan_in;
mod feeds;
mod forced_recovery;
mod founding;
mod hold_budget;
mod leases;
mod long_steps;
mod membership;
mod recovery_faults;
mod repair;
mod replica_count;
mod requests;
mod setup;
mod sites;
mod stalls;
mod starvation;
