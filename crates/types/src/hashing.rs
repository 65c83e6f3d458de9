//! A hash map for keys that a component or a client chooses.
//!
//! Keys that collide under a fixed hash function are easy to construct, and make each lookup linear
//! on a thread that other components share. See `journal/design/speed-change-review.md`.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use foldhash::{SharedSeed, fast::FoldHasher};

/// Its iteration order differs between processes, so no result may depend on that order.
pub type SeededHashMap<K, V> = HashMap<K, V, ProcessSeed>;

/// Builds hashers from one random seed for each process.
#[derive(Clone, Copy, Default)]
pub struct ProcessSeed;

static SEED: LazyLock<(u64, SharedSeed)> = LazyLock::new(|| {
    let random = RandomState::new();
    (random.hash_one(0), SharedSeed::from_u64(random.hash_one(1)))
});

impl BuildHasher for ProcessSeed {
    type Hasher = FoldHasher<'static>;

    #[inline]
    fn build_hasher(&self) -> Self::Hasher {
        let (hasher_seed, shared_seed) = &*SEED;
        FoldHasher::with_seed(*hasher_seed, shared_seed)
    }
}
