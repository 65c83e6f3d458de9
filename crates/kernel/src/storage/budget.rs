//! Divides one memory budget among the caches of all kernels of a node.
//!
//! A kernel may use whatever the others leave. While the total exceeds the budget, kernels above an
//! equal share evict from their largest tables. Eviction changes no result, and kernels that share a
//! thread see the counters deterministically. See `journal/design/cache-budget.md`.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// Bounds the work of one eviction, beyond freeing what was added since the previous one.
const MAX_SHRINK_BYTES: usize = 256 << 10;

/// The totals of the kernels that share a budget.
#[derive(Debug, Default)]
pub struct CacheUsage {
    used_bytes: AtomicUsize,
    account_count: AtomicUsize,
}

impl CacheUsage {
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }
}

/// One kernel's part of a [`CacheUsage`], which is subtracted on drop.
pub struct CacheAccount {
    usage: Arc<CacheUsage>,
    used_bytes: usize,
}

impl CacheAccount {
    pub fn new(usage: Arc<CacheUsage>) -> Self {
        usage.account_count.fetch_add(1, Relaxed);
        Self { usage, used_bytes: 0 }
    }

    /// The size to which caches that now hold `used_bytes` must shrink, if any.
    pub fn find_target_bytes(&self, used_bytes: usize, budget_bytes: usize) -> Option<usize> {
        let other_bytes = self.usage.get_used_bytes() - self.used_bytes;
        let target_bytes = (budget_bytes.saturating_sub(other_bytes))
            .max(budget_bytes / self.usage.account_count.load(Relaxed))
            .max(self.used_bytes.saturating_sub(MAX_SHRINK_BYTES));
        (used_bytes > target_bytes).then_some(target_bytes)
    }

    pub fn set_used_bytes(&mut self, used_bytes: usize) {
        self.usage.used_bytes.fetch_add(used_bytes.wrapping_sub(self.used_bytes), Relaxed);
        self.used_bytes = used_bytes;
    }
}

impl Drop for CacheAccount {
    fn drop(&mut self) {
        self.set_used_bytes(0);
        self.usage.account_count.fetch_sub(1, Relaxed);
    }
}

/// The highest limit on each of `table_sizes` that keeps their sum within `total_bytes`.
pub fn compute_table_limit(table_sizes: &mut [usize], mut total_bytes: usize) -> usize {
    table_sizes.sort_unstable();
    for (index, size) in table_sizes.iter().enumerate() {
        let limit = total_bytes / (table_sizes.len() - index);
        if *size > limit {
            return limit;
        }
        total_bytes -= size;
    }
    usize::MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_largest_tables_are_limited() {
        assert_eq!(compute_table_limit(&mut [70, 0, 10, 50], 90), 40);
        assert_eq!(compute_table_limit(&mut [70, 0, 10, 50], 120), 60);
        assert_eq!(compute_table_limit(&mut [70, 0, 10, 50], 130), usize::MAX);
    }

    #[test]
    fn account_borrows_the_unused_budget_and_returns_it_in_bounded_steps() {
        const MIB: usize = 1 << 20;
        let usage = Arc::new(CacheUsage::default());
        let [mut first, mut second] = [(); 2].map(|()| CacheAccount::new(usage.clone()));
        assert_eq!(first.find_target_bytes(9 * MIB, 8 * MIB), Some(8 * MIB));
        first.set_used_bytes(8 * MIB);
        assert_eq!(second.find_target_bytes(5 * MIB, 8 * MIB), Some(4 * MIB));
        second.set_used_bytes(4 * MIB);

        let mut step_count = 0;
        while let Some(target_bytes) = first.find_target_bytes(first.used_bytes, 8 * MIB) {
            first.set_used_bytes(target_bytes);
            step_count += 1;
        }
        assert_eq!((step_count, usage.get_used_bytes()), (16, 8 * MIB));
        drop(second);
        assert_eq!(first.find_target_bytes(8 * MIB, 8 * MIB), None);
    }
}
