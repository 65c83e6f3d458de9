//! v2 adds `deadline_us`, whose default is one second after the time at which a record is first read.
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
    get_unix_time_us() + 1_000_000
}

#[data]
#[derive(Default)]
pub struct Escrow {
    locks: Map<u64, Lock>,
}

#[object]
impl Escrow {
    pub fn lock(&mut self, id: u64, amount: u64) {
        let lock = Lock {
            amount,
            #[cfg(feature = "v2")]
            deadline_us: compute_deadline_us(),
        };
        self.locks.insert(&id, lock);
    }

    /// Returns the deadline, and whether it has passed.
    #[cfg(feature = "v2")]
    pub fn get_deadline(&self, id: u64) -> Option<(u64, bool)> {
        self.locks.get(&id).map(|lock| (lock.deadline_us, lock.deadline_us <= get_unix_time_us()))
    }
}

component!(Escrow);
