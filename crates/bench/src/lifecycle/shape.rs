//! The properties of the traffic that the seed varies, so that no tuning fits every run.

use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use serde::{Deserialize, Serialize};

use super::LifecycleOptions;
use crate::workload::{Context, KeyDistribution, KeySampler, LoadOptions, Random};

const ACCOUNT_COUNT_AT_SCALE_1: f64 = 6000.0;
const BURST_SIZES: [u32; 5] = [1, 1, 2, 4, 8];

/// Its fields are keys of the report.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub hub_count: u32,
    pub account_count: u32,
    pub skew: f64,
    pub sessions_per_hub: u32,
    /// The length of a trade's memo is uniform from 0 to twice this.
    pub mean_payload_bytes: u32,
    /// A market is this many consecutive accounts.
    pub market_size: u32,
    /// The fraction of trades whose seller is drawn from all accounts, not from the buyer's market.
    pub cross_market_fraction: f64,
}

impl Shape {
    /// A flag replaces its own property, and changes no other.
    pub fn new(options: &LifecycleOptions, load: &LoadOptions) -> Self {
        let mut random = Random::seed_from_u64(!load.seed);
        let default_count = ((ACCOUNT_COUNT_AT_SCALE_1 * load.scale) as u32).max(2);
        let account_count = options.account_count.unwrap_or(default_count);
        let skew = options.skew.unwrap_or(f64::from(random.random_range(70..=100)) / 100.0);
        Self {
            hub_count: options.hub_count,
            account_count,
            skew: if load.distribution == KeyDistribution::Zipf { skew } else { 0.0 },
            sessions_per_hub: options.sessions_per_hub.unwrap_or(random.random_range(1..=8)),
            mean_payload_bytes: load.payload_bytes * random.random_range(50..=150) / 100,
            market_size: account_count.min(1 << random.random_range(3..=8)),
            cross_market_fraction: f64::from(random.random_range(10..=100)) / 100.0,
        }
    }

    pub fn draw_burst_size(seed: u64) -> u32 {
        let mut random = Random::seed_from_u64(seed.rotate_left(32));
        *BURST_SIZES.choose(&mut random).expect("BURST_SIZES is not empty")
    }
}

/// Draws accounts. Every generator has the same frequent ones.
pub struct AccountSampler {
    shape: Shape,
    accounts_by_rank: Vec<u32>,
    ranks: KeySampler,
    market_offsets: KeySampler,
}

impl AccountSampler {
    pub fn new(context: &Context, shape: Shape) -> Self {
        let mut accounts_by_rank = Vec::from_iter(0..shape.account_count);
        accounts_by_rank.shuffle(&mut Random::seed_from_u64(context.options.seed.reverse_bits()));
        let [ranks, market_offsets] = [shape.account_count, shape.market_size]
            .map(|key_count| context.create_zipf_sampler(shape.skew, key_count as usize));
        Self { shape, accounts_by_rank, ranks, market_offsets }
    }

    pub fn sample_account(&self, random: &mut Random) -> u32 {
        self.accounts_by_rank[self.ranks.sample_index(random)]
    }

    /// Returns another account than `buyer`.
    pub fn sample_seller(&self, buyer: u32, random: &mut Random) -> u32 {
        let Shape { account_count, market_size, cross_market_fraction, .. } = self.shape;
        let seller = match random.random_bool(cross_market_fraction) {
            true => self.sample_account(random),
            false => buyer - buyer % market_size + self.market_offsets.sample_index(random) as u32,
        } % account_count;
        (seller + u32::from(seller == buyer)) % account_count
    }

    /// Yields each account with the probability of [`Self::sample_account`].
    pub fn iter_probabilities(&self) -> impl Iterator<Item = (u32, f64)> {
        self.accounts_by_rank.iter().copied().zip(self.ranks.iter_probabilities())
    }
}
