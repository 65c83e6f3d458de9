//! The root and its child have one kind.

use std::mem;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Clone, Debug, Default)]
pub struct Account {
    balance: u64,
    // ADDED_FIELD
    child: Option<AccountRef>,
}

#[object]
impl Account {
    pub fn write_state(&mut self) {
        self.balance = 10;
        self.set_hold(Some(700));
        self.child = Some(Account { balance: 20, ..Default::default() }.export());
    }

    pub fn read_state(&self) -> String {
        let describe = |account: &Self| format!("{:?}", Self { child: None, ..account.clone() });
        describe(self) + &self.child.unwrap().read(describe).unwrap()
    }

    pub fn clear_hold(&mut self) {
        self.set_hold(None);
    }

    pub fn increment_balance(&mut self) {
        self.balance += 1;
    }

    pub fn reset_value(&mut self) {
        *self = Self { child: self.child, ..Self::default() };
    }

    pub fn swap_values(&mut self) {
        let child = self.child.take().unwrap();
        child.update(|child| mem::swap(self, child));
        self.child = Some(child);
    }

    pub fn move_value(&mut self) {
        let mut moved = mem::take(self);
        moved.balance += 1;
        self.child = Some(moved.export());
    }

    pub fn copy_value(&self) {
        self.child.unwrap().update(|child| *child = self.clone());
    }

    pub fn copy_from_child(&self) -> Reply<()> {
        self.child.unwrap().copy_root().tail_call()
    }

    pub fn copy_root(&mut self) {
        *self = Self::read_root(Account::clone);
    }

    fn set_hold(&mut self, _hold: Option<u32>) {
        // SET_FIELD
    }
}

component!(Account);
