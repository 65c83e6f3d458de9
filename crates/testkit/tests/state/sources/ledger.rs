//! A test replaces the comments in capitals. The second version adds the field `hold` to `Position`.

use std::{collections::BTreeMap, mem};

use vatwork_sdk::prelude::*;

/// `STORE` gives each store a type of its own.
#[data]
#[derive(Clone, Debug, Default)]
pub struct Position<const STORE: u8> {
    owner: String,
    cash: i64,
    shares: i64,
    // ADDED_FIELD
    // UNKNOWN_FIELDS
}

impl<const STORE: u8> Position<STORE> {
    fn new(owner: &str, cash: i64, shares: i64) -> Self {
        Self { owner: owner.into(), cash, shares, ..Default::default() }
    }

    fn set_hold(mut self, hold: u32) -> Self {
        // SET_FIELD
        self
    }

    fn add_amounts(&mut self, cash: i64, shares: i64) {
        self.cash += cash;
        self.shares += shares;
    }
}

type Listed = u8;

#[data]
#[derive(Default)]
pub struct Ledger {
    entries: Map<u32, Position<0>>,
    nested: BTreeMap<u32, Position<1>>,
    list: Vec<Listed>,
    queue: Queue<Listed>,
    prices: Map<u8, i64>,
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
            self.entries.insert(&key, Position::new(owner, cash, shares).set_hold(key - 1));
            self.nested.insert(key, Position::new(owner, cash, shares).set_hold(key - 1));
            // FILL_SEQUENCES
        }
    }

    pub fn write_unmarked_position(&mut self) {
        self.entries.insert(&7, Position::new("eve", 5, 6));
    }

    pub fn change_state(&mut self, index: u32) {
        let Self { entries, nested, list, queue, prices } = self;
        match index {
            // MATCH_ARMS
            _ => unreachable!("index={index}"),
        }
    }

    pub fn read_state(&self) -> String {
        let (entries, queue) = (Vec::from_iter(self.entries.iter()), Vec::from_iter(self.queue.iter()));
        format!("{entries:?}\n{:?}\n{:?}\n{queue:?}", self.nested, self.list)
    }
}

component!(Ledger);
