//! Assets and amounts.

use std::ops::{Index, IndexMut};

use vatwork_sdk::prelude::*;

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum Asset {
    Cash,
    Shares,
}

impl Asset {
    pub const ALL: [Self; 2] = [Self::Cash, Self::Shares];
}

/// An amount of each asset.
#[data]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Funds {
    pub cash: u64,
    pub shares: u64,
}

impl Funds {
    pub fn checked_add(self, other: Self) -> Option<Self> {
        let cash = self.cash.checked_add(other.cash)?;
        Some(Self { cash, shares: self.shares.checked_add(other.shares)? })
    }
}

impl Index<Asset> for Funds {
    type Output = u64;

    fn index(&self, asset: Asset) -> &u64 {
        match asset {
            Asset::Cash => &self.cash,
            Asset::Shares => &self.shares,
        }
    }
}

impl IndexMut<Asset> for Funds {
    fn index_mut(&mut self, asset: Asset) -> &mut u64 {
        match asset {
            Asset::Cash => &mut self.cash,
            Asset::Shares => &mut self.shares,
        }
    }
}
