//! v2 adds `limit` to the root. With the feature `carrier`, the root has an `UnknownFields` member.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Account {
    balance: u64,
    #[cfg(feature = "v2")]
    limit: Option<u64>,
    #[cfg(feature = "carrier")]
    unknown: UnknownFields,
}

#[object]
impl Account {
    pub fn reset(&mut self) {
        *self = Self::default();
    }

    #[cfg(feature = "v2")]
    pub fn set_limit(&mut self, limit: u64) {
        self.limit = Some(limit);
    }

    #[cfg(feature = "v2")]
    pub fn get_limit(&self) -> Option<u64> {
        self.limit
    }
}

component!(Account);
