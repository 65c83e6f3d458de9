//! Detects lanes that wait for each other's credit.
//!
//! The size of a held lane is reported with the set of lanes that it waits for, directly or not. A
//! lane that finds itself in the set of its sink is in a cycle. One that only feeds a cycle never does.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use vatwork_types::ComponentId;

use crate::storage::rows::Lane;

/// A Bloom filter of lanes. A false positive only gives a sink the credit of a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitChain([u64; 4]);

impl WaitChain {
    pub const EMPTY: Self = Self([0; 4]);
    pub const ALL: Self = Self([u64::MAX; 4]);

    pub fn from_lane(component: ComponentId, lane: Lane) -> Self {
        Self([0, 1, 2, 3].map(|seed: u8| {
            let hash = FxBuildHasher.hash_one((seed, component, lane));
            1 << (FxBuildHasher.hash_one(hash) % 64)
        }))
    }

    pub fn contains(self, other: Self) -> bool {
        self.merge_chain(other) == self
    }

    pub fn merge_chain(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }
}
