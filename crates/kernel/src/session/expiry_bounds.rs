//! Upper bounds of the times at which keys have [expired](super::expired_keys) under this leader.
//!
//! An expiry concerns only a request that was made before it, and most requests are under two minutes old. So a bound
//! saves the read of `expired_keys` for most new keys. Keys share slots, and a collision costs only that read.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::identity::HolderId;

/// At 300 expiries a second, a quarter of them have been written in the last minute.
const SLOT_COUNT: usize = 1 << 16;
const US_PER_S: u64 = 1_000_000;

/// Service times in seconds, rounded up. Empty until the first expiry.
#[derive(Default)]
pub struct ExpiryBounds(Vec<u32>);

fn compute_slot_index(session: HolderId, key: &str) -> usize {
    xxh3_64_with_seed(key.as_bytes(), session.counter) as usize % SLOT_COUNT
}

impl ExpiryBounds {
    pub fn add_expiry(&mut self, session: HolderId, key: &str, time_us: u64) {
        self.0.resize(SLOT_COUNT, 0);
        let time_s = u32::try_from(time_us.div_ceil(US_PER_S)).unwrap_or(u32::MAX);
        let slot = &mut self.0[compute_slot_index(session, key)];
        *slot = time_s.max(*slot);
    }

    pub fn get_max_time_us(&self, session: HolderId, key: &str) -> u64 {
        self.0
            .get(compute_slot_index(session, key))
            .map_or(0, |time_s| u64::from(*time_s) * US_PER_S)
    }
}
