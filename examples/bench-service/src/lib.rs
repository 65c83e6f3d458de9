//! The hub of the `fan-in` workload and the offenders of `noisy-neighbor`: a counter, like those of
//! `bench-counter`, that also books each addition in a large collection.

mod offender;
mod waiters;

use vatwork_sdk::prelude::*;

use crate::{
    offender::{Item, Offender, OffenderRef},
    waiters::{Waiters, WaitersRef},
};

/// The number of additions so far, their total, and the incarnation that answered.
type Receipt = (u32, u64, u32);

#[data]
pub struct Service {
    count: u32,
    total: u64,
    /// Keyed by `0..len`. Unless it is empty, its values add up to `total`.
    entries: Map<u64, u64>,
    waiters: WaitersRef,
    offender: OffenderRef,
}

/// How an upgrade's `start` fails.
#[data]
#[serde(rename_all = "snake_case")]
pub enum StartDefect {
    /// Runs until its fuel is exhausted.
    Loop,
    /// Rewrites every entry in one transaction, and then returns an error.
    Rewrite,
}

#[object]
impl Service {
    #[init]
    fn new() -> Self {
        let (waiters, offender) = (Waiters::default().export(), Offender::default().export());
        Self { count: 0, total: 0, entries: Map::new(), waiters, offender }
    }

    #[on_upgrade]
    fn finish_upgrade(&mut self, defect: Option<StartDefect>) -> Result<()> {
        match defect {
            None => return Ok(()),
            Some(StartDefect::Loop) => while std::hint::black_box(true) {},
            Some(StartDefect::Rewrite) => {
                (0..self.entries.len()).for_each(|key| _ = self.entries.insert(&key, u64::MAX));
            }
        }
        Err("this version is defective".into())
    }

    /// Adds the sum of the bytes of `payload` to the total, and to one entry that its hash selects.
    /// `sequence` is sent by a preceding counter; the checker verifies the order from the receipts.
    pub fn add(&mut self, payload: String, sequence: Option<u32>) -> Vec<Receipt> {
        let amount = payload.bytes().map(u64::from).sum::<u64>();
        self.count += 1;
        self.total += amount;
        let hash = (amount ^ u64::from(sequence.unwrap_or(self.count)) << 20)
            .wrapping_mul(0x9E37_79B9_7F4A_7C15);
        if let Some(key) = (hash >> 16).checked_rem(self.entries.len()) {
            self.entries.update(&key, |value| *value += amount);
        }
        vec![self.get_receipt()]
    }

    #[idempotent]
    pub fn get_receipt(&self) -> Receipt {
        (self.count, self.total, get_incarnation())
    }

    pub fn append_entries(&mut self, count: u64) {
        let start = self.entries.len();
        (start..start + count).for_each(|key| _ = self.entries.insert(&key, 0));
    }

    #[idempotent]
    pub fn sum_entries(&self, start: u64, count: u64) -> u64 {
        self.entries.range(start..start + count).map(|(_, value)| value).sum()
    }

    pub fn get_waiters(&self) -> WaitersRef {
        self.waiters
    }

    pub fn get_offender(&self) -> OffenderRef {
        self.offender
    }
}

component!(Service, Waiters, Offender, Item);
