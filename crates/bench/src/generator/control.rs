//! How the coordinator changes the rate of running workers, and stops them.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum LoadCommand {
    /// `factor` multiplies `--rate`.
    SetRate {
        factor: f64,
        is_ramping: bool,
    },
    Stop {
        time_us: u64,
    },
}

/// The operations since the previous command.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct StepCounts {
    pub started_count: u64,
    /// Those that were answered within `Generator::latency_limit_us`.
    pub timely_count: u64,
}

/// Shared by the workers of one process and the thread that controls them.
pub(crate) struct LoadState {
    /// No operation that is due at or after this time is started.
    pub stop_us: AtomicU64,
    pub is_ramping: AtomicBool,
    rate_factor_bits: AtomicU64,
    started_count: AtomicU64,
    timely_count: AtomicU64,
    /// The progress display resets these two.
    pub completed_count: AtomicU64,
    pub max_latency_us: AtomicU64,
}

impl Default for LoadState {
    fn default() -> Self {
        Self {
            stop_us: u64::MAX.into(),
            is_ramping: false.into(),
            rate_factor_bits: 1_f64.to_bits().into(),
            started_count: 0.into(),
            timely_count: 0.into(),
            completed_count: 0.into(),
            max_latency_us: 0.into(),
        }
    }
}

impl LoadState {
    pub fn get_rate_factor(&self) -> f64 {
        f64::from_bits(self.rate_factor_bits.load(Relaxed))
    }

    pub fn apply_command(&self, command: LoadCommand) {
        match command {
            LoadCommand::SetRate { factor, is_ramping } => {
                self.rate_factor_bits.store(factor.to_bits(), Relaxed);
                self.is_ramping.store(is_ramping, Relaxed);
            }
            LoadCommand::Stop { time_us } => self.stop_us.store(time_us, Relaxed),
        }
    }

    pub fn add_step_counts(&self, counts: StepCounts) {
        self.started_count.fetch_add(counts.started_count, Relaxed);
        self.timely_count.fetch_add(counts.timely_count, Relaxed);
    }

    pub fn take_step_counts(&self) -> StepCounts {
        StepCounts {
            started_count: self.started_count.swap(0, Relaxed),
            timely_count: self.timely_count.swap(0, Relaxed),
        }
    }
}
