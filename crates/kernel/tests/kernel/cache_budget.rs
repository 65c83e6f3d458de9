//! The one memory budget of the caches of a node's kernels.

use vatwork_kernel::KernelConfig;

use crate::support::*;

/// Returns the size of the caches of `shard_count` kernels that have served 100 components each.
fn measure_cache_bytes(shard_count: u32, node_cache_bytes: usize) -> usize {
    let config = KernelConfig { node_cache_bytes, ..Default::default() };
    let usage = config.cache_usage.clone();
    let mut client = Client::with_config(shard_count, config);
    let shards = (1..=shard_count).flat_map(|shard| [shard; 100]);
    let roots = Vec::from_iter(shards.map(|shard| client.spawn_service(shard).root));
    for expected_total in 1..=2u64 {
        for root in &roots {
            assert_eq!(client.call_method::<u64>(*root, "add", 1), expected_total);
        }
    }
    (1..=shard_count).for_each(|shard| client.get_shard(shard).kernel.evict_rows());
    let used_bytes = usage.get_used_bytes();
    (1..=shard_count).for_each(|shard| client.restart_leader(shard));
    assert_eq!(usage.get_used_bytes(), 0, "a deposed kernel must return its part");
    used_bytes
}

#[test]
fn caches_fill_the_same_budget_at_any_shard_count() {
    const BUDGET_BYTES: usize = 64 << 10;
    assert!(measure_cache_bytes(1, usize::MAX) > BUDGET_BYTES);
    for shard_count in [1, 6] {
        let used_bytes = measure_cache_bytes(shard_count, BUDGET_BYTES);
        assert!((BUDGET_BYTES / 2..=BUDGET_BYTES).contains(&used_bytes), "used_bytes={used_bytes}");
    }
}
