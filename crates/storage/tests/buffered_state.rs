//! Compares a buffered store with an unbuffered one, under random operations.

use std::{ops::ControlFlow, sync::Arc};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_storage::{AppliedState, BufferedState, MemoryState, StateStore};
use vatwork_types::{
    ShardId,
    state::{Write, WriteSet},
};

const SHARD: ShardId = ShardId(1);

/// Keys collide often, end in zeros, and differ on both sides of the inline lengths of `RowKey`.
fn create_key(random: &mut ChaCha8Rng) -> Vec<u8> {
    let mut key = vec![0; [0, 1, 15, 16, 30][random.random_range(0..5)]];
    key.push(random.random_range(0..4));
    key
}

fn create_write_set(random: &mut ChaCha8Rng, current: &dyn StateStore) -> Bytes {
    let (key, value) = (&create_key(random), &create_key(random));
    let mut write_set = WriteSet::default();
    write_set.push(match random.random_range(0..20) {
        0 => Write::DeleteRange { start: key, end: value },
        1..8 => Write::Delete { key },
        8..17 if current.create_reader(SHARD).get(key).is_none() => Write::Insert { key, value },
        _ => Write::Put { key, value },
    });
    write_set.into_bytes()
}

fn scan_rows(store: &dyn StateStore, start: &[u8], end: &[u8], limit: usize) -> Vec<[Vec<u8>; 2]> {
    let (reader, mut rows) = (store.create_reader(SHARD), Vec::new());
    reader.scan(start, end, &mut |key, value| {
        rows.push([key.to_vec(), value.to_vec()]);
        if rows.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    rows
}

fn read_all_rows(store: &dyn StateStore) -> Option<Bytes> {
    store.open_snapshot(SHARD).read_chunk(usize::MAX)
}

#[test]
fn reads_snapshots_and_stored_rows_match_an_unbuffered_store() {
    for seed in 0..90 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (store, expected) = (Arc::new(MemoryState::default()), MemoryState::default());
        let buffer_bytes = [300, 1500, 100_000][seed as usize % 3];
        let buffered = BufferedState::new(store.clone(), buffer_bytes).unwrap();
        let stores: [&dyn StateStore; 2] = [&buffered, &expected];
        let mut snapshots = Vec::new();
        for index in 1..500 {
            let write_sets = [create_write_set(random, &expected)];
            let applied = AppliedState { index, metadata: Bytes::new() };
            match random.random_range(0..200) {
                0 => buffered.request_flush(),
                1 => snapshots.push((buffered.open_snapshot(SHARD), read_all_rows(&expected))),
                2 => _ = stores.map(|store| store.clear_shard(SHARD)),
                3 => {
                    _ = stores.map(|store| store.write_snapshot_chunk(SHARD, &write_sets[0]));
                    while buffered.count_pending_writes(SHARD) > 0 {
                        std::thread::yield_now();
                    }
                }
                4 => {
                    assert_eq!(buffered.get_applied_state(SHARD), expected.get_applied_state(SHARD))
                }
                _ => _ = stores.map(|store| store.apply_write_sets(SHARD, &write_sets, &applied)),
            }
            let (key, other, limit) =
                (create_key(random), create_key(random), random.random_range(1..9));
            let (start, end) = ((&key).min(&other), (&key).max(&other));
            let [actual_reads, expected_reads] = stores.map(|store| {
                (store.create_reader(SHARD).get(&key), scan_rows(store, start, end, limit))
            });
            assert_eq!(actual_reads, expected_reads, "seed={seed} index={index}");
        }
        for (mut snapshot, expected_rows) in snapshots {
            assert_eq!(snapshot.read_chunk(usize::MAX), expected_rows, "seed={seed}");
        }
        drop(buffered);
        assert_eq!(read_all_rows(&*store), read_all_rows(&expected), "seed={seed}");
        assert_eq!(store.get_applied_state(SHARD), expected.get_applied_state(SHARD));
    }
}

/// The writer thread is busy with another shard, so it opens the snapshot late.
#[test]
fn snapshot_keeps_its_rows_if_the_shard_is_cleared_before_the_writer_opens_it() {
    let buffered = BufferedState::new(Arc::new(MemoryState::default()), usize::MAX).unwrap();
    let applied = AppliedState { index: 1, metadata: Bytes::new() };
    let mut write_set = WriteSet::default();
    for index in 0..50_000u32 {
        write_set.push(Write::Put { key: &index.to_be_bytes(), value: b"value" });
    }
    let write_sets = [write_set.into_bytes()];
    for shard in [SHARD, ShardId(2)] {
        buffered.apply_write_sets(shard, &write_sets, &applied);
    }
    assert_eq!(buffered.get_applied_state(SHARD), Some(applied));
    buffered.request_flush();

    let mut snapshot = buffered.open_snapshot(SHARD);
    buffered.clear_shard(SHARD);
    assert!(snapshot.read_chunk(usize::MAX).as_ref() == Some(&write_sets[0]));
}

#[test]
fn prefetched_chunks_equal_those_that_are_read_directly() {
    let buffered = BufferedState::new(Arc::new(MemoryState::default()), usize::MAX).unwrap();
    for index in 0..1000u32 {
        let mut write_set = WriteSet::default();
        write_set.push(Write::Put { key: &index.to_be_bytes(), value: b"value" });
        buffered.write_snapshot_chunk(SHARD, write_set.as_bytes());
    }
    let [mut direct, mut prefetched] = [(); 2].map(|()| buffered.open_snapshot(SHARD));
    let expected: Vec<_> = std::iter::from_fn(|| direct.read_chunk(500)).collect();
    let actual = std::iter::from_fn(|| {
        while !prefetched.prefetch_chunk(500) {
            std::thread::yield_now();
        }
        prefetched.read_chunk(500)
    });
    assert!(expected.len() > 10);
    assert_eq!(Vec::from_iter(actual), expected);
}

#[test]
fn bounded_scan_ends_within_a_long_run_of_buffered_deletions() {
    let state = BufferedState::new(Arc::new(MemoryState::default()), 1 << 20).unwrap();
    let mut write_set = WriteSet::default();
    (0..2000u16).for_each(|index| write_set.push(Write::Delete { key: &index.to_be_bytes() }));
    let applied = AppliedState { index: 1, metadata: Default::default() };
    state.apply_write_sets(ShardId(1), &[write_set.into_bytes()], &applied);
    let reader = state.create_reader(ShardId(1));
    assert_eq!(reader.find_scan_end(&[0], &[u8::MAX], 1), Some(512u16.to_be_bytes().into()));
    assert_eq!(reader.find_scan_end(&1500u16.to_be_bytes(), &[u8::MAX], 1), None);
}
