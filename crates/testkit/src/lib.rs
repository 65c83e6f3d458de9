//! Runs real Wasm components on the production kernel inside a plain `#[test]`, on one thread and
//! deterministically. The test controls upgrades, crashes, time, commits and links.
//! `docs/testing.md` is the manual.
//!
//! ```no_run
//! use vatwork_sdk::prelude::*;
//! use vatwork_testkit::TestCluster;
//!
//! #[interface]
//! trait Counter {
//!     fn increment(&self, amount: u64) -> u64;
//! }
//!
//! let mut cluster = TestCluster::new(1);
//! let counter: CounterRef = cluster.spawn("counter_v1", &());
//! assert_eq!(cluster.call(counter.increment(2)), Ok(2));
//! cluster.upgrade(counter, "counter_v2").unwrap();
//! cluster.crash_leader(1);
//! assert_eq!(cluster.call(counter.increment(3)), Ok(5));
//! ```

mod backup;
mod calls;
mod cluster;
mod faults;
mod guest_clock;
mod injection;
mod inspection;
mod lifecycle;
mod modules;
mod session;
mod shard;
mod streams;
mod trace;

pub use backup::Backup;
pub use calls::Pending;
pub use cluster::TestCluster;
pub use faults::FormerLeader;
pub use injection::{InjectionPoint, for_each_step};
pub use modules::read_module;
pub use trace::DeliveryTrace;
pub use vatwork_kernel::{AuditReport, KernelConfig};
pub use vatwork_types::{inspect, state_machine::Batch, streams::StreamEvent};

/// Runs the example in the manual.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/testing.md")]
mod manual {}
