//! What the deliveries of each method and handler have cost, and how many have failed.

use std::{collections::BTreeMap, ops::AddAssign};

use serde::{Deserialize, Serialize};
use vatwork_abi::ModuleHash;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MethodCounts {
    pub delivery_count: u64,
    /// Of `delivery_count`, those that returned an error, trapped or rejected a promise.
    pub failure_count: u64,
    /// Estimated from fuel and syscalls, so that other load on the machine does not change it.
    pub cpu_ns: u64,
    /// The sum of the squares of the deliveries' CPU times, in µs².
    pub cpu_square_sum: u64,
    /// The sum of the binary logarithms of their nanoseconds, in units of [`Self::LOGARITHM_UNIT`].
    pub cpu_logarithm_sum: u64,
    pub cpu_logarithm_square_sum: u64,
}

impl MethodCounts {
    pub const LOGARITHM_UNIT: f64 = 1.0 / 16.0;

    #[inline]
    pub fn from_delivery(has_failed: bool, cpu_ns: u64) -> Self {
        // The exponent and the first four bits of the mantissa approximate the logarithm.
        let logarithm = u64::from((cpu_ns.max(1) as f32).to_bits() >> 19) - (127 << 4);
        Self {
            delivery_count: 1,
            failure_count: has_failed.into(),
            cpu_ns,
            cpu_square_sum: cpu_ns.saturating_mul(cpu_ns) / 1_000_000,
            cpu_logarithm_sum: logarithm,
            cpu_logarithm_square_sum: logarithm * logarithm,
        }
    }

    /// What has been counted since `earlier`.
    pub fn subtract_counts(self, earlier: Self) -> Self {
        Self {
            delivery_count: self.delivery_count.saturating_sub(earlier.delivery_count),
            failure_count: self.failure_count.saturating_sub(earlier.failure_count),
            cpu_ns: self.cpu_ns.saturating_sub(earlier.cpu_ns),
            cpu_square_sum: self.cpu_square_sum.saturating_sub(earlier.cpu_square_sum),
            cpu_logarithm_sum: self.cpu_logarithm_sum.saturating_sub(earlier.cpu_logarithm_sum),
            cpu_logarithm_square_sum: self
                .cpu_logarithm_square_sum
                .saturating_sub(earlier.cpu_logarithm_square_sum),
        }
    }
}

impl AddAssign for MethodCounts {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.delivery_count += other.delivery_count;
        self.failure_count += other.failure_count;
        self.cpu_ns += other.cpu_ns;
        self.cpu_square_sum = self.cpu_square_sum.saturating_add(other.cpu_square_sum);
        self.cpu_logarithm_sum += other.cpu_logarithm_sum;
        self.cpu_logarithm_square_sum += other.cpu_logarithm_square_sum;
    }
}

/// By `Kind.method`, or a handler's name.
pub type CountsByMethod = BTreeMap<String, MethodCounts>;

/// One component's counts under its shard's current leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComponentMethods {
    /// Changes whenever the counts restart from zero within an incarnation.
    pub counter_id: u64,
    pub current_incarnation: CountsByMethod,
    pub previous_incarnation: CountsByMethod,
}

/// The counts of one method of one module, over a shard's components.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MethodSeries {
    /// `None`, with empty names, for the sum of the methods that exceed a shard's limit of series.
    pub module: Option<ModuleHash>,
    pub package: String,
    pub method: String,
    pub counts: MethodCounts,
}
