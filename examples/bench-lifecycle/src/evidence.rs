//! Summaries for the checker and the report. Their size is independent of the number of trades.

use vatwork_sdk::{abi::LocalName, prelude::*};

use crate::account::Leg;

/// A latency is rounded down to this many significant bits, which loses less than 7%.
const LATENCY_PRECISION_BITS: u32 = 5;

/// A multiset of finished legs. A missing, repeated or different leg or outcome changes `hash_sum`.
#[data]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LegDigest {
    pub count: u64,
    pub hash_sum: u64,
}

impl LegDigest {
    pub fn add_leg(&mut self, Leg { trade_id, is_buyer, cash, shares }: Leg, is_settled: bool) {
        let words = [trade_id, cash, shares, is_buyer.into(), is_settled.into()];
        let hash = words.into_iter().fold(0, |hash, word| mix_bits(hash ^ word));
        self.count += 1;
        self.hash_sum = self.hash_sum.wrapping_add(hash);
    }
}

/// The output function of SplitMix64, which is a bijection.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// The outcomes of one component's monitors.
#[data]
#[derive(Clone, Copy, Debug, Default)]
pub struct ProofLog {
    pub count: u64,
    /// Proofs that preceded their contract's decision.
    pub early_count: u64,
    /// Rejections, repeated proofs, and proofs of another component.
    pub invalid_count: u64,
}

/// The names of objects and promises that were new to one component. The kernel issues the names of
/// a generation in ascending order, so one that exceeds its predecessor is not a reused one.
/// Generations are random, so a lower one may follow if it is the current one.
#[data]
#[derive(Clone, Copy, Debug, Default)]
pub struct NameLog {
    pub count: u64,
    pub out_of_order_count: u64,
    /// Of the latest generation.
    highest: (u64, u64),
}

impl NameLog {
    pub fn record_name(&mut self, LocalName { epoch, counter, .. }: LocalName) {
        self.count += 1;
        let generation = epoch >> u32::BITS;
        if generation != self.highest.0 >> u32::BITS && generation == u64::from(get_generation()) {
            self.highest = (0, 0);
        }
        self.out_of_order_count += u64::from((epoch, counter) <= self.highest);
        self.highest = self.highest.max((epoch, counter));
    }
}

/// The number of samples with each rounded latency, in microseconds.
#[data]
#[derive(Default)]
pub struct LatencyHistogram(Map<u64, u64>);

impl LatencyHistogram {
    pub fn record_latency(&mut self, latency_us: u64) {
        let shift = (u64::BITS - latency_us.leading_zeros()).saturating_sub(LATENCY_PRECISION_BITS);
        let bucket = latency_us >> shift << shift;
        self.0.insert(&bucket, self.0.get(&bucket).unwrap_or(0) + 1);
    }

    pub fn list_buckets(&self) -> Vec<(u64, u64)> {
        self.0.iter().collect()
    }
}
