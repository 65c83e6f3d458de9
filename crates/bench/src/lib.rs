//! Drives a workload against a cluster, measures it, and passes its history through the checker.
//! `docs/benchmarks.md` describes the method.

mod clock;
mod context;
mod coordination;
mod coordinator;
pub mod counters;
mod disruption;
mod faults;
mod forgery;
mod generator;
mod http;
mod options;
pub mod partition;
mod payload;
mod plot;
mod progress;
mod ramp;
mod recorder;
mod report;
mod resources;
mod run;
pub mod settlement;
mod target;
mod timeline;
mod worker_pool;
pub mod workload;

pub use faults::{FaultKind, FaultOptions};
pub use options::{Interface, LoadOptions, RunOptions};
pub use ramp::Ramp;
pub use report::Report;
pub use run::run_workload;
