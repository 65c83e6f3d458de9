//! Drives a workload against a cluster, measures it, and passes its history through the checker.
//! `docs/benchmarks.md` describes the method.

pub mod counters;
mod generator;
mod http;
pub mod lifecycle;
mod options;
mod report;
mod run;
pub mod settlement;
mod workload;

pub use options::{HubPlacement, Interface, LoadOptions, RunOptions};
pub use report::Report;
pub use run::{
    faults::{FaultKind, FaultOptions},
    ramp::Ramp,
    run_workload,
    settling::Settling,
};
