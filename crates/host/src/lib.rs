//! A whole node without its I/O: replicas, the kernel or controller of each group that it leads,
//! routing, liveness and the cached cluster map.
//!
//! A driver passes inputs to [`Host`], calls [`Host::run_turn`] and performs the [`Outputs`]. The
//! same inputs always give the same outputs, so a simulator can drive the production code.

mod batching;
mod config;
mod control_client;
mod delivery_rates;
mod formats;
mod fragments;
mod host;
mod leader_choice;
mod machine_load;
mod map_cache;
mod outbox;
mod peers;
mod relays;
mod round_trips;
mod routes;
mod send_window;
mod starvation;
mod succession;
mod suspicions;
mod thread_assignments;
mod wire;
mod worker;
mod worker_pool;

use std::time::Duration;

pub use batching::MachineProbes;
pub use config::{HostConfig, StartError, Stores};
pub use formats::{BuildFormats, OutdatedBuild};
pub use host::{Host, Outputs};
pub use machine_load::MachineTimes;
pub use relays::RelayPolicy;
pub use starvation::TOLERATED_STALL;
pub use vatwork_control::{
    BootstrapConfig, BootstrapError, ControlConfig, INITIAL_MAP_VERSION, get_default_shard_count,
};
pub use wire::{MAX_PACKET_BYTES, PacketError};
pub use worker::{Worker, WorkerInput, WorkerOutput};

/// The period of heartbeats and of all other periodic work, so that an idle node wakes once for all
/// of it. Timeouts count ticks, and a pause of this process counts as one tick however long it is.
const TICK_INTERVAL: Duration = Duration::from_millis(150);

const fn count_ticks(duration: Duration) -> u32 {
    duration.as_millis().div_ceil(TICK_INTERVAL.as_millis()) as u32
}

/// Two such gaps together are shorter than the pause that counts as a restart.
pub const MAX_CONTINUATION_GAP: Duration =
    vatwork_types::recovery::LEASE_DURATION.checked_div(2).expect("the divisor is not zero");
