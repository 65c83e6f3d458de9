//! Small cases for the SDK's collections, objects, joins and values.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_sdk::prelude::*;

const EVENTS: Stream<AnyValue> = Stream::new("events");

#[data]
pub struct Ticket {
    use_count: u64,
}

#[object]
impl Ticket {
    pub fn redeem(&mut self) -> u64 {
        self.use_count += 1;
        Self::get_ref().revoke();
        self.use_count
    }
}

#[data]
pub struct Ledger {
    /// By account, then by asset.
    holdings: Map<String, Map<String, u64>>,
}

#[object]
impl Ledger {
    #[init]
    fn new() -> Self {
        Self { holdings: Map::new() }
    }

    pub fn open_account(&mut self, account: String, asset: String, amount: u64) {
        let mut assets = Map::new();
        assets.insert(&asset, amount);
        self.holdings.insert(&account, assets);
    }

    pub fn transfer(
        &mut self,
        source: String,
        destination: String,
        asset: String,
        amount: u64,
    ) -> Result<()> {
        let mut source = self.holdings.get(&source).ok_or("unknown source")?;
        let mut destination = self.holdings.get(&destination).ok_or("unknown destination")?;
        let result = destination.update(&asset, |credited| {
            *credited += amount;
            source.update(&asset, |debited| *debited -= amount)
        });
        Ok(result.flatten().ok_or("unknown asset")?)
    }

    pub fn get_total(&self) -> u64 {
        self.holdings
            .iter()
            .map(|(_, assets)| assets.iter().map(|(_, amount)| amount).sum::<u64>())
            .sum()
    }

    pub fn create_ticket(&self) -> TicketRef {
        Ticket { use_count: 0 }.export()
    }

    pub fn join_copies(&self, copy_count: u32) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        let promise = Self::get_ref().get_total().call();
        join(vec![promise; copy_count as usize]).watch(Self::handlers().count_outcomes(resolver));
        reply
    }

    #[handler]
    fn count_outcomes(resolver: Resolver<u64>, outcomes: Vec<Outcome<u64>>) {
        resolver.resolve(outcomes.len() as u64);
    }

    pub fn echo_any(&self, value: AnyValue) -> AnyValue {
        value
    }

    pub fn append_any(&self, value: AnyValue) {
        EVENTS.append(&value);
    }

    pub fn echo_i128(&self, value: i128) -> (i128, String) {
        (value, value.to_string())
    }

    pub fn echo_u128(&self, value: u128) -> (u128, String) {
        (value, value.to_string())
    }

    pub fn echo_i64(&self, value: i64) -> (i64, String) {
        (value, value.to_string())
    }

    pub fn echo_f64(&self, value: f64) -> (f64, u64) {
        (value, value.to_bits())
    }

    pub fn echo_map(
        &self,
        value: BTreeMap<(i128, Option<String>), BTreeSet<i64>>,
    ) -> BTreeMap<(i128, Option<String>), BTreeSet<i64>> {
        value
    }

    pub fn echo_duration(&self, value: Duration) -> Duration {
        value
    }
}

component!(Ledger, Ticket);
