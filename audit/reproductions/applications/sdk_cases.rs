//! A ledger whose transfer updates two nested maps.

use vatwork_sdk::prelude::*;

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
}

component!(Ledger);
