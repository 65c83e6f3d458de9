//! v2 adds `deadline_us`, whose default is one second after the time at which a record is first read.
//! With v3 the lock is in an enum's variant, beside the SDK's own types. With v4 the default is a constant.
use vatwork_sdk::prelude::*;

#[data]
struct Lock {
    amount: u64,
    #[cfg(feature = "v2")]
    #[serde(default = "compute_deadline_us")]
    deadline_us: u64,
}

#[cfg(feature = "v2")]
fn compute_deadline_us() -> u64 {
    if cfg!(feature = "v4") { 1 } else { get_unix_time_us() + 1_000_000 }
}

#[data]
enum Position {
    Closed,
    Open { owner: EscrowRef, notes: Queue<u64>, term: std::time::Duration, locks: Vec<Lock> },
}

#[data]
#[derive(Default)]
pub struct Escrow {
    #[cfg(not(feature = "v3"))]
    locks: Map<u64, Lock>,
    #[cfg(feature = "v3")]
    locks: Map<u64, Position>,
}

#[object]
impl Escrow {
    pub fn lock(&mut self, id: u64, amount: u64) {
        let lock = Lock {
            amount,
            #[cfg(feature = "v2")]
            deadline_us: compute_deadline_us(),
        };
        #[cfg(feature = "v3")]
        let lock = Position::Open {
            owner: Self::get_ref(),
            notes: Queue::new(),
            term: Default::default(),
            locks: vec![lock],
        };
        self.locks.insert(&id, lock);
    }

    /// Returns the deadline, and whether it has passed.
    #[cfg(feature = "v2")]
    pub fn get_deadline(&self, id: u64) -> Option<(u64, bool)> {
        let lock = self.locks.get(&id)?;
        #[cfg(feature = "v3")]
        let Position::Open { locks, .. } = lock else { return None };
        #[cfg(feature = "v3")]
        let lock = &locks[0];
        Some((lock.deadline_us, lock.deadline_us <= get_unix_time_us()))
    }
}

component!(Escrow);
