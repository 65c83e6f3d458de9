//! Bounds the memory in which a leader keeps the reply addresses of each client's pending commands.

use std::{cell::Cell, rc::Rc};

use rustc_hash::FxHashMap;
use vatwork_types::{ClientId, request::ReplyAddress, session::CommandId};

const MAX_CLIENT_BYTES: usize = 64 << 20;
/// A hash table's entry, with its share of the unused capacity.
const ENTRY_BYTES: usize = 160;
/// Earlier requests have a budget of their own, because each periodic fetch of a command leaves one.
const MAX_CLIENT_ADDRESS_COUNT: usize = (16 << 20) / size_of::<ReplyAddress>();

#[derive(Default)]
pub struct ReplyBudget(FxHashMap<ClientId, Rc<Totals>>);

#[derive(Default)]
struct Totals {
    byte_count: Cell<usize>,
    earlier_address_count: Cell<usize>,
}

/// Counts toward its client's totals until it is dropped.
pub struct ReplyCharge {
    totals: Rc<Totals>,
    byte_count: u32,
    earlier_address_count: u32,
}

impl ReplyBudget {
    pub fn is_exhausted(&self, client: ClientId) -> bool {
        self.0.get(&client).is_some_and(|totals| totals.byte_count.get() >= MAX_CLIENT_BYTES)
    }

    pub fn can_add_address(&self, client: ClientId) -> bool {
        (self.0.get(&client))
            .is_none_or(|totals| totals.earlier_address_count.get() < MAX_CLIENT_ADDRESS_COUNT)
    }

    pub fn charge_reply(
        &mut self,
        client: ClientId,
        id: &CommandId,
        earlier_address_count: usize,
    ) -> ReplyCharge {
        let byte_count = ENTRY_BYTES + if let CommandId::Key(key) = id { key.len() } else { 0 };
        let totals = self.0.entry(client).or_default().clone();
        totals.byte_count.update(|total| total + byte_count);
        totals.earlier_address_count.update(|total| total + earlier_address_count);
        let (byte_count, earlier_address_count) = (byte_count as u32, earlier_address_count as u32);
        ReplyCharge { totals, byte_count, earlier_address_count }
    }

    pub fn remove_idle_clients(&mut self) {
        self.0.retain(|_, totals| totals.byte_count.get() > 0);
    }
}

impl Drop for ReplyCharge {
    fn drop(&mut self) {
        let Totals { byte_count, earlier_address_count } = &*self.totals;
        byte_count.update(|total| total - self.byte_count as usize);
        earlier_address_count.update(|total| total - self.earlier_address_count as usize);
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
