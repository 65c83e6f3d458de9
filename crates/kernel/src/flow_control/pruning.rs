//! Amortized removal of a map's expired entries, whose keys may never be looked up again.

use rustc_hash::FxHashMap;

const MIN_PRUNED_ENTRY_COUNT: usize = 1024;

/// Keeps one map within twice the number of its entries that were unexpired at the last scan.
#[derive(Default)]
pub struct Pruner {
    retained_count: usize,
}

impl Pruner {
    /// Call it before each insertion into `map`.
    pub fn prune_map<K, V>(&mut self, map: &mut FxHashMap<K, V>, is_expired: impl Fn(&V) -> bool) {
        if map.len() > (2 * self.retained_count).max(MIN_PRUNED_ENTRY_COUNT) {
            map.retain(|_, value| !is_expired(value));
            self.retained_count = map.len();
        }
    }
}
