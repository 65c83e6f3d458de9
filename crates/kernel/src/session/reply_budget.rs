//! Bounds the memory in which a leader keeps the reply addresses of each client's pending commands.

use std::{cell::Cell, rc::Rc};

use rustc_hash::FxHashMap;
use vatwork_types::{ClientId, request::ReplyAddress, session::CommandId};

const MAX_CLIENT_BYTES: usize = 64 << 20;
/// A hash table's entry, with its share of the unused capacity.
const ENTRY_BYTES: usize = 160;

#[derive(Default)]
pub struct ReplyBudget(FxHashMap<ClientId, Rc<Cell<usize>>>);

/// Counts toward its client's total until it is dropped.
pub struct ReplyCharge {
    total_bytes: Rc<Cell<usize>>,
    byte_count: usize,
}

impl ReplyBudget {
    pub fn is_exhausted(&self, client: ClientId) -> bool {
        self.0.get(&client).is_some_and(|total_bytes| total_bytes.get() >= MAX_CLIENT_BYTES)
    }

    pub fn charge_reply(
        &mut self,
        client: ClientId,
        id: &CommandId,
        earlier_address_count: usize,
    ) -> ReplyCharge {
        let key_bytes = if let CommandId::Key(key) = id { key.len() } else { 0 };
        let byte_count =
            ENTRY_BYTES + key_bytes + earlier_address_count * size_of::<ReplyAddress>();
        let total_bytes = self.0.entry(client).or_default().clone();
        total_bytes.update(|total| total + byte_count);
        ReplyCharge { total_bytes, byte_count }
    }

    pub fn remove_idle_clients(&mut self) {
        self.0.retain(|_, total_bytes| total_bytes.get() > 0);
    }
}

impl Drop for ReplyCharge {
    fn drop(&mut self) {
        self.total_bytes.update(|total| total - self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_is_exhausted_alone_and_only_while_its_charges_last() {
        let (mut budget, id) = (ReplyBudget::default(), CommandId::Key("k".repeat(1024)));
        let charges: Vec<_> =
            (0..1 << 16).map(|_| budget.charge_reply(ClientId(1), &id, 0)).collect();
        assert!(budget.is_exhausted(ClientId(1)) && !budget.is_exhausted(ClientId(2)));
        drop(charges);
        assert!(!budget.is_exhausted(ClientId(1)));
    }
}
