//! A durable counter. The packages `counter-v1` and `counter-v2` both build this file.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Counter {
    total: u64,
}

#[object]
impl Counter {
    /// Adds `amount` and returns the new total.
    pub fn increment(&mut self, amount: u64) -> Result<u64> {
        self.total = self.total.checked_add(amount).ok_or("total would overflow")?;
        Ok(self.total)
    }

    #[idempotent]
    pub fn get(&self) -> u64 {
        self.total
    }

    /// Sets the total to 0 and returns it.
    #[cfg(feature = "v2")]
    pub fn reset(&mut self) -> u64 {
        self.total = 0;
        self.total
    }
}

component!(Counter);
