//! Version 2 adds the optional field `hold` to a plain struct, and charges a fee in its upgrade hook.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Position {
    owner: String,
    quantity: u64,
    #[cfg(feature = "v2")]
    hold: Option<u32>,
}

#[data]
#[derive(Default)]
pub struct Book {
    positions: Map<u64, Position>,
    balance: u64,
    fee_count: u64,
}

#[object]
impl Book {
    #[cfg(feature = "v2")]
    #[on_upgrade]
    fn charge_fee(&mut self) {
        self.fee_count += 1;
    }

    pub fn get_fee_count(&self) -> u64 {
        self.fee_count
    }

    pub fn get_version(&self) -> u32 {
        if cfg!(feature = "v2") { 2 } else { 1 }
    }

    pub fn withdraw_amount(&mut self, amount: u64) -> u64 {
        self.balance -= amount;
        self.balance
    }

    pub fn open_position(&mut self, key: u64, owner: String, quantity: u64) {
        self.positions.insert(&key, Position { owner, quantity, ..Default::default() });
    }

    pub fn set_hold(&mut self, _key: u64, _hold: u32) {
        #[cfg(feature = "v2")]
        self.positions.update(&_key, |position| position.hold = Some(_hold));
    }

    pub fn get_position(&self, key: u64) -> Option<Position> {
        self.positions.get(&key)
    }

    pub fn replace_position(&mut self, key: u64, owner: String, quantity: u64) {
        self.positions.update(&key, |position| {
            *position = Position { owner, quantity, ..Default::default() }
        });
    }

    pub fn copy_position(&mut self, source: u64, target: u64) {
        let position = self.positions.get(&source).unwrap();
        self.positions.insert(&target, position);
    }

    pub fn close_position(&mut self, key: u64) {
        self.positions.remove(&key);
    }

    pub fn close_and_open(&mut self, closed_key: u64, key: u64, owner: String) {
        self.positions.remove(&closed_key);
        self.open_position(key, owner, 1);
    }
}

component!(Book);
