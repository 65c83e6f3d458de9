//! A deterministic substitute for the processor's clock, by which a real node bounds a kernel's slices.
//! The kernel takes a plain function, so the state belongs to the thread.

use std::cell::RefCell;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Longer than any budget, as when the thread is preempted.
const STALL_NS: u64 = 5_000_000;
const STALL_PROBABILITY: f64 = 0.03;
const MAX_STEP_NS: u64 = 50_000;

thread_local! {
    static CLOCK: RefCell<(u64, ChaCha8Rng)> = RefCell::new((0, ChaCha8Rng::seed_from_u64(0)));
}

pub(super) fn reset_slice_clock(seed: u64) {
    CLOCK.set((0, ChaCha8Rng::seed_from_u64(seed)));
}

/// Advances at each read, so that a budget can end between any two steps.
pub fn read_slice_clock() -> u64 {
    CLOCK.with_borrow_mut(|(time_ns, random)| {
        let is_stalled = random.random_bool(STALL_PROBABILITY);
        *time_ns += if is_stalled { STALL_NS } else { random.random_range(0..MAX_STEP_NS) };
        *time_ns
    })
}
