//! v2 adds `hold` to a struct variant. v3 is v1 with the member that the refusal of a rollback asks for.
//! v4 is v1 with that member in a separate struct.
use vatwork_sdk::prelude::*;

#[cfg(feature = "v4")]
#[data]
pub struct Lock {
    amount: u64,
    unknown: UnknownFields,
}

#[data]
pub enum Position {
    #[cfg(not(feature = "v4"))]
    Locked {
        amount: u64,
        #[cfg(feature = "v2")]
        hold: Option<u64>,
        #[cfg(feature = "v3")]
        unknown: UnknownFields,
    },
    #[cfg(feature = "v4")]
    Locked(Lock),
}

#[data]
#[derive(Default)]
pub struct Ledger {
    positions: Map<u64, Position>,
}

#[object]
impl Ledger {
    pub fn lock_position(&mut self) {
        #[cfg(feature = "v2")]
        self.positions.insert(&1, Position::Locked { amount: 5, hold: Some(700) });
    }

    pub fn move_position(&mut self) {
        let position = self.positions.remove(&1).expect("the position exists");
        self.positions.insert(&2, position);
    }

    pub fn get_hold(&self, key: u64) -> Option<u64> {
        match self.positions.get(&key) {
            #[cfg(feature = "v2")]
            Some(Position::Locked { hold, .. }) => hold,
            _ => None,
        }
    }
}

component!(Ledger);
