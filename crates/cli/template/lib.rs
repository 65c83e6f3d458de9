use vatwork_sdk::prelude::*;

/// The root object. Its fields are durable: they survive crashes and upgrades.
#[data]
#[derive(Default)]
pub struct Counter {
    total: u64,
    /// Keeps the fields of later versions through a rollback.
    unknown: UnknownFields,
}

/// Each `pub fn` is a method, and each call of it is one transaction. A panic rejects the call.
/// With `#[must_complete]` it suspends the component instead: use that after a commit point.
#[object]
impl Counter {
    /// Adds `amount` and returns the new total.
    pub fn increment(&mut self, amount: u64) -> Result<u64> {
        self.total = self.total.checked_add(amount).ok_or("total would overflow")?;
        Ok(self.total)
    }
}

component!(Counter);
