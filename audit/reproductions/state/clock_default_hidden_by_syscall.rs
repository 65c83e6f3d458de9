//! v2 adds `deadline_us`, whose default reads the time, and gives each `Fill` a collection of notes.
use vatwork_sdk::prelude::*;

#[data]
struct Fill {
    amount: u64,
    #[cfg(all(feature = "v2", not(feature = "control")))]
    #[serde(default)]
    notes: Queue<String>,
}

#[data]
struct Lock {
    fills: Vec<Fill>,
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
    pub fn lock(&mut self, id: u64) {
        let lock = Lock {
            fills: Vec::new(),
            #[cfg(feature = "v2")]
            deadline_us: compute_deadline_us(),
        };
        self.locks.insert(&id, lock);
    }

    #[cfg(feature = "v2")]
    pub fn get_deadline_us(&self, id: u64) -> Option<u64> {
        Some(self.locks.get(&id)?.deadline_us)
    }
}

component!(Escrow);
