//! The events of `--stream`. The buyer's account appends them, because a contract would append only
//! one, which shows no order. `scripts/backport-lifecycle-workload` edits this file.

use vatwork_sdk::prelude::*;

pub const STREAM_NAME: &str = "bench-lifecycle";

/// `buyer` and `seller` are indexes of accounts.
#[data]
#[derive(Clone, Copy, Debug)]
pub struct SettledTrade {
    /// Counts the buyer's events, from 1.
    pub sequence: u64,
    pub buyer: u32,
    pub seller: u32,
    pub cash: u64,
    pub shares: u64,
}

pub fn append_trade(trade: &SettledTrade) {
    Stream::new(STREAM_NAME).append(trade);
}
