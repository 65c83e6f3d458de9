//! v2 adds a variant that no record uses. v3 is v1 without its panic, and changes no type.
use vatwork_sdk::prelude::*;

#[data]
enum Status {
    Locked,
    #[cfg(feature = "v2")]
    Disputed,
}

#[data]
#[derive(Default)]
pub struct Escrow {
    legs: Map<u64, Status>,
}

#[object(must_complete)]
impl Escrow {
    pub fn lock_legs(&mut self, first_id: u64, count: u64) {
        for id in first_id..first_id + count {
            self.legs.insert(&id, Status::Locked);
        }
    }

    pub fn settle(&self) {
        assert!(cfg!(feature = "v3"), "planted defect");
    }
}

component!(Escrow);
