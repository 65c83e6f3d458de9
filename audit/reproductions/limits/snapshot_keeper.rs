//! Replaces its only collection again and again, so its live state has a constant size.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Keeper {
    prices: Map<u64, String>,
    round_count: u64,
}

#[object]
impl Keeper {
    pub fn start_rounds(&mut self, entry_count: u64, delay_ms: u64) {
        self.run_round(entry_count, delay_ms);
    }

    #[timer]
    fn run_round(&mut self, entry_count: u64, delay_ms: u64) {
        self.round_count += 1;
        self.prices = Map::new();
        for index in 0..entry_count {
            self.prices.insert(&index, format!("{:>100}", self.round_count));
        }
        set_unordered_timer(
            Duration::from_millis(delay_ms),
            Self::handlers().run_round(entry_count, delay_ms),
        );
    }
}

component!(Keeper);
