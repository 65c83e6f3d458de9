//! Faults of real node processes under load. Each test ends by checking that every message was
//! delivered exactly once and in order, and that every reply matches the final state.

mod binary_upgrades;
mod compilation;
mod crashes;
mod damage;
mod disks;
mod fixture;
mod large_entries;
mod load;
mod membership;
mod network;
#[cfg(target_os = "linux")]
mod syncs;
