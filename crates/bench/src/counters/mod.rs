//! The workloads whose calls go to chains of counters: `examples/bench-counter`, and
//! `examples/bench-service`.

mod chains;
mod fan_in;
mod noisy_neighbor;
mod population;
mod stream;
mod waiters;
mod worker;

pub use chains::Counters;
pub use fan_in::{FanIn, FanInOptions};
pub use noisy_neighbor::{NoisyNeighbor, NoisyNeighborOptions};

const COMPONENT_COUNT_AT_SCALE_1: u64 = 6000;
const RATE_AT_SCALE_1: f64 = 25_000.0;
/// Each module has one version.
const MODULE: u32 = 1;

/// The number of additions so far, their total, and the incarnation that answered.
type Receipt = (u32, u64, u32);
