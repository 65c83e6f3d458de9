//! A test replaces the comments in capitals. The second version adds the field `hold` to `Position`.

use std::{collections::BTreeMap, mem};

use vatwork_sdk::prelude::*;

#[data]
#[derive(Clone, Debug, Default)]
pub struct Position {
    owner: String,
    cash: i64,
    shares: i64,
    // ADDED_FIELD
}

impl Position {
    fn new(owner: &str, cash: i64, shares: i64) -> Self {
        Self { owner: owner.into(), cash, shares, ..Default::default() }
    }

    fn add_amounts(&mut self, cash: i64, shares: i64) {
        self.cash += cash;
        self.shares += shares;
    }
}

#[data]
#[derive(Default)]
pub struct Ledger {
    entries: Map<u32, Position>,
    nested: BTreeMap<u32, Position>,
}

#[object]
impl Ledger {
    /// The `hold` of each position is its key minus 1.
    pub fn write_state(&mut self) {
        let positions = [
            ("", 100, 0),
            ("", 0, 10),
            ("", 0, 0),
            ("", 50, 5),
            ("ann", 1, 2),
            ("bob", 3, 4),
        ];
        for (key, (owner, cash, shares)) in (1..).zip(positions) {
            let mut position = Position::new(owner, cash, shares);
            // SET_FIELD
            self.entries.insert(&key, position.clone());
            self.nested.insert(key, position);
        }
    }

    pub fn write_unmarked_position(&mut self) {
        self.entries.insert(&7, Position::new("eve", 5, 6));
    }

    pub fn change_state(&mut self, index: u32) {
        let Self { entries, nested } = self;
        match index {
            // MATCH_ARMS
            _ => unreachable!("index={index}"),
        }
    }

    pub fn read_state(&self) -> String {
        format!("{:?}\n{:?}", BTreeMap::from_iter(self.entries.iter()), self.nested)
    }
}

component!(Ledger);
