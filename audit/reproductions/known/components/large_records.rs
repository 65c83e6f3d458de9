//! Builds with both SDKs. The root and the last document each have `byte_count` bytes.
use vatwork_sdk::prelude::*;

#[data(key)]
enum Side {
    Bid,
    Ask,
}

#[data]
#[derive(Default)]
pub struct Desk {
    totals: Map<Side, u64>,
    documents: Map<u64, String>,
    terms: String,
}

#[object]
impl Desk {
    pub fn store_records(&mut self, byte_count: u32) {
        self.totals.insert(&Side::Bid, 70);
        self.terms = "x".repeat(byte_count as usize);
        self.documents.insert(&1, "x".repeat(200_000));
        self.documents.insert(&2, self.terms.clone());
    }

    pub fn get_running_incarnation(&self) -> u64 {
        get_incarnation().into()
    }
}

component!(Desk);
