//! Compares the RocksDB state store with the in-memory one, and damages its files.

use std::{
    fs,
    ops::ControlFlow,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir, tempdir_in};
use vatwork_storage::{
    AppliedState, BufferedState, MemoryState, StateStore,
    rocks::{OpenError, OpenMode, RocksState, StateOptions, StateView},
};
use vatwork_types::{
    ShardId,
    state::{Write, WriteSet},
};

const STATE_OPTIONS: StateOptions = StateOptions { cache_bytes: 1 << 20, memtable_bytes: 1 << 20 };
const SHARDS: [ShardId; 3] = [ShardId(0), ShardId(1), ShardId(u32::MAX)];
const TIMEOUT: Duration = Duration::from_secs(60);

fn generate_bytes(random: &mut ChaCha8Rng) -> Bytes {
    (0..random.random_range(0..4)).map(|_| [0, 1, 255][random.random_range(0..3)]).collect()
}

fn generate_write_set(random: &mut ChaCha8Rng) -> Bytes {
    let mut write_set = WriteSet::default();
    for _ in 0..random.random_range(0..6) {
        let (key, value) = (&generate_bytes(random), &generate_bytes(random));
        write_set.push(match random.random_range(0..12) {
            0 => Write::DeleteRange { start: key, end: value },
            1 | 2 => Write::Delete { key },
            _ => Write::Put { key, value },
        });
    }
    write_set.into_bytes()
}

fn read_rows(
    store: &dyn StateStore,
    shard: ShardId,
    start: &[u8],
    end: &[u8],
) -> Vec<[Vec<u8>; 2]> {
    let reader = store.create_reader(shard);
    assert_eq!(reader.get_uncached(start), reader.get(start));
    let mut rows = Vec::from_iter(reader.get(start).map(|value| [start.to_vec(), value]));
    reader.scan(start, end, &mut |key, value| {
        rows.push([key.to_vec(), value.to_vec()]);
        if rows.len() < 8 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    rows
}

#[test]
fn state_and_its_snapshots_match_the_model() {
    let (directory, model) = (tempdir().unwrap(), MemoryState::default());
    let state = RocksState::open(directory.path(), OpenMode::Create, STATE_OPTIONS).unwrap();
    let stores: [&dyn StateStore; 2] = [&state, &model];
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    for index in 1..2000 {
        let shard = SHARDS[random.random_range(0..SHARDS.len())];
        let snapshots = stores.map(|store| store.open_snapshot(shard));
        let write_sets = [generate_write_set(random), generate_write_set(random)];
        let applied = AppliedState { index, metadata: generate_bytes(random) };
        let operation = random.random_range(0..60);
        for store in stores {
            match operation {
                0 => store.clear_shard(shard),
                1 => store.request_flush(),
                2..6 => store.write_snapshot_chunk(shard, &write_sets[0]),
                _ => store.apply_write_sets(shard, &write_sets, &applied),
            }
        }
        let (start, end) = (generate_bytes(random), generate_bytes(random));
        assert_eq!(read_rows(&state, shard, &start, &end), read_rows(&model, shard, &start, &end));
        assert_eq!(state.get_applied_state(shard), model.get_applied_state(shard));
        let [actual, expected] = snapshots
            .map(|mut snapshot| Vec::from_iter(std::iter::from_fn(|| snapshot.read_chunk(20))));
        assert_eq!(actual, expected);
    }
}

#[test]
fn only_retained_shards_keep_their_rows() {
    let directory = tempdir().unwrap();
    let state = RocksState::open(directory.path(), OpenMode::Create, STATE_OPTIONS).unwrap();
    let mut chunk = WriteSet::default();
    chunk.push(Write::Put { key: b"key", value: b"" });
    SHARDS.iter().for_each(|&shard| state.write_snapshot_chunk(shard, chunk.as_bytes()));
    state.retain_shards(&SHARDS[1..2]);
    let has_row = |shard| state.create_reader(shard).get(b"key").is_some();
    assert_eq!(SHARDS.map(has_row), [false, true, false]);
}

/// Copies an open database, which gives the files that a killed process leaves.
fn copy_database(source: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

#[test]
fn flushed_index_is_what_a_crash_preserves() {
    let (directory, shard) = (tempdir().unwrap(), ShardId(1));
    let state = RocksState::open(directory.path(), OpenMode::Create, STATE_OPTIONS).unwrap();
    let apply_index =
        |index| state.apply_write_sets(shard, &[], &AppliedState { index, metadata: Bytes::new() });
    apply_index(5);
    assert_eq!(state.get_flushed_index(shard), 0);
    state.request_flush();
    let start_time = Instant::now();
    while state.get_flushed_index(shard) == 0 && start_time.elapsed() < TIMEOUT {
        thread::sleep(Duration::from_millis(5));
    }
    apply_index(6);
    assert_eq!(state.get_flushed_index(shard), 5);

    let copy = copy_database(directory.path());
    let recovered = RocksState::open(copy.path(), OpenMode::Existing, STATE_OPTIONS).unwrap();
    assert_eq!(recovered.get_applied_state(shard).unwrap().index, 5);
}

#[test]
fn missing_file_is_reported_as_damage() {
    for pattern in ["CURRENT", "MANIFEST", ".sst"] {
        let directory = tempdir().unwrap();
        let state = RocksState::open(directory.path(), OpenMode::Create, STATE_OPTIONS).unwrap();
        state.apply_write_sets(SHARDS[1], &[], &AppliedState { index: 1, metadata: Bytes::new() });
        drop(state);
        let mut entries = fs::read_dir(directory.path()).unwrap().map(Result::unwrap);
        let entry = entries.find(|entry| entry.file_name().to_str().unwrap().contains(pattern));
        fs::remove_file(entry.unwrap().path()).unwrap();
        let error = RocksState::open(directory.path(), OpenMode::Existing, STATE_OPTIONS).err();
        assert!(matches!(error, Some(OpenError::Damaged { .. })), "{pattern}: {error:?}");
    }
}

#[test]
fn locked_database_is_not_reported_as_damage() {
    let directory = tempdir().unwrap();
    let _state = RocksState::open(directory.path(), OpenMode::Create, STATE_OPTIONS).unwrap();
    let result = RocksState::open(directory.path(), OpenMode::Existing, STATE_OPTIONS);
    assert!(matches!(result, Err(OpenError::Unavailable { .. })));
}

#[test]
fn one_pass_scan_returns_the_merged_rows_unless_it_meets_a_long_run_of_deletions() {
    let directory = tempdir().unwrap();
    let options = StateOptions { memtable_bytes: 64 << 20, ..STATE_OPTIONS };
    let store =
        std::sync::Arc::new(RocksState::open(directory.path(), OpenMode::Create, options).unwrap());
    let write_keys = |state: &dyn StateStore, numbers: std::ops::Range<u16>, is_put: bool| {
        let mut writes = WriteSet::default();
        for key in &Vec::from_iter(numbers.map(u16::to_be_bytes)) {
            writes.push(if is_put {
                Write::Put { key, value: key }
            } else {
                Write::Delete { key }
            });
        }
        let applied = AppliedState { index: 1, metadata: Bytes::new() };
        state.apply_write_sets(SHARDS[1], &[writes.into_bytes()], &applied);
    };
    write_keys(&*store, 0..4000, true);
    write_keys(&*store, 10..20, false);
    write_keys(&*store, 1000..2000, false);
    let state = vatwork_storage::BufferedState::new(store, 1 << 20).unwrap();
    write_keys(&state, 20..30, false);
    write_keys(&state, 15..16, true);
    write_keys(&state, 3000..4000, false);

    let reader = state.create_reader(SHARDS[1]);
    let try_scan = |start: u16, end: u16| {
        let mut numbers = Vec::new();
        let is_complete =
            reader.try_scan((&start.to_be_bytes(), &end.to_be_bytes()), 100, &mut |_, value| {
                numbers.push(u16::from_be_bytes(value.try_into().unwrap()));
                std::ops::ControlFlow::Continue(())
            });
        is_complete.then_some(numbers)
    };
    assert_eq!(try_scan(8, 32), Some(vec![8, 9, 15, 30, 31]));
    assert_eq!([try_scan(990, 2010), try_scan(2990, 4010)], [None, None]);
}

#[test]
fn scan_ends_divide_a_long_run_of_tombstones_into_short_ones() {
    let directory = tempdir().unwrap();
    let options = StateOptions { memtable_bytes: 64 << 20, ..STATE_OPTIONS };
    let state = RocksState::open(directory.path(), OpenMode::Create, options).unwrap();
    let keys = Vec::from_iter((0..200_000_u64).map(|index| (index * 3).to_be_bytes()));
    let deleted_keys = &keys[5..keys.len() - 5];
    let mut writes = WriteSet::default();
    keys.iter().for_each(|key| writes.push(Write::Put { key, value: b"value" }));
    deleted_keys.iter().for_each(|key| writes.push(Write::Delete { key }));
    let applied = AppliedState { index: 1, metadata: Bytes::new() };
    state.apply_write_sets(SHARDS[1], &[writes.into_bytes()], &applied);

    let reader = state.create_reader(SHARDS[1]);
    let mut bounds = vec![Vec::new()];
    while let Some(end) = reader.find_scan_end(bounds.last().unwrap(), &[1], 100) {
        assert!(bounds.len() < 2_000, "the scan does not advance from end={end:?}");
        bounds.push(end);
    }
    bounds.push(vec![1]);
    for [start, end] in bounds.array_windows() {
        let count_before = |bound: &[u8]| deleted_keys.partition_point(|key| &key[..] < bound);
        assert!(start < end && count_before(end) - count_before(start) <= 512);
    }
}

const TABLE_SHARDS: [ShardId; 3] = [ShardId(1), ShardId(2), ShardId(3)];

/// Writes two generations of tables. The second overwrites and deletes rows of the first, so losing
/// it unnoticed would show older values. Its blocks span the shards' boundaries.
fn create_layered_store(model: &MemoryState) -> TempDir {
    let (directory, random) = (tempdir().unwrap(), &mut ChaCha8Rng::seed_from_u64(1));
    for (index, row_count) in [(1, 200u8), (2, 50)] {
        let state = RocksState::open(directory.path(), OpenMode::Create, STATE_OPTIONS).unwrap();
        for shard in TABLE_SHARDS {
            let mut write_set = WriteSet::default();
            write_set.push(Write::DeleteRange { start: &[100], end: &[120] });
            write_set.push(Write::Delete { key: &[150] });
            for key in 0..row_count {
                write_set.push(Write::Put { key: &[key], value: &random.random::<[u8; 200]>() });
            }
            let (write_sets, metadata) = ([write_set.into_bytes()], Bytes::new());
            for store in [&state as &dyn StateStore, model] {
                store.apply_write_sets(
                    shard,
                    &write_sets,
                    &AppliedState { index, metadata: metadata.clone() },
                );
            }
        }
    }
    directory
}

fn list_tables(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(paths.filter(|path| path.extension() == Some("sst".as_ref())));
    paths.sort();
    paths
}

fn read_shard(store: &dyn StateStore, shard: ShardId) -> (Option<AppliedState>, Option<Bytes>) {
    (store.get_applied_state(shard), store.open_snapshot(shard).read_chunk(usize::MAX))
}

/// Returns the number of shards that were copied, after checking that each is exact or absent.
fn salvage_shards(source: &StateView, model: &MemoryState) -> usize {
    let directory = tempdir_in("/dev/shm").or_else(|_| tempdir()).unwrap();
    let target = RocksState::open(directory.path(), OpenMode::Create, STATE_OPTIONS).unwrap();
    let is_copied = |&shard: &ShardId| {
        let result = target.copy_shard(source, shard);
        assert!(matches!(result, Ok(()) | Err(OpenError::Damaged { .. })), "{result:?}");
        let expected = if result.is_ok() { read_shard(model, shard) } else { (None, None) };
        assert!(read_shard(&target, shard) == expected, "shard={shard} result={result:?}");
        result.is_ok()
    };
    TABLE_SHARDS.into_iter().filter(is_copied).count()
}

#[test]
fn salvage_copies_each_shard_exactly_or_not_at_all_wherever_a_table_is_damaged() {
    let model = MemoryState::default();
    let directory = create_layered_store(&model);
    let salvage = || salvage_shards(&StateView::open_files(directory.path()).unwrap(), &model);
    let mut outcome_counts = [0; 4];
    assert_eq!(list_tables(directory.path()).len(), 2);
    for path in list_tables(directory.path()) {
        let intact = fs::read(&path).unwrap();
        // The index, the range deletions and the footer are at the end.
        let tail_offset = intact.len() - 2500;
        for offset in (0..tail_offset).step_by(2003).chain((tail_offset..intact.len()).step_by(17))
        {
            let mut contents = intact.clone();
            contents[offset] ^= 1 << (offset % 8);
            fs::write(&path, contents).unwrap();
            outcome_counts[salvage()] += 1;
        }
        fs::write(&path, &intact[..intact.len() / 2]).unwrap();
        assert_eq!(salvage(), 0);
        fs::remove_file(&path).unwrap();
        assert_eq!(salvage(), 0);
        fs::write(&path, intact).unwrap();
    }
    // Most data blocks cost one shard, and one that spans two shards costs both.
    assert!(outcome_counts[2] > 50 && outcome_counts[1] > 0, "outcome_counts={outcome_counts:?}");
}

#[test]
fn disk_view_finds_damage_that_the_running_store_hides() {
    let model = MemoryState::default();
    let damages: [fn(&Path); 4] = [
        |directory| {
            let path = &list_tables(directory)[0];
            let mut contents = fs::read(path).unwrap();
            contents[100] ^= 1;
            fs::write(path, contents).unwrap();
        },
        |directory| fs::remove_file(&list_tables(directory)[1]).unwrap(),
        |directory| fs::write(directory.join("CURRENT"), "MANIFEST-0\n").unwrap(),
        |directory| {
            let name = fs::read_to_string(directory.join("CURRENT")).unwrap();
            let file = fs::File::options().write(true).open(directory.join(name.trim())).unwrap();
            file.set_len(file.metadata().unwrap().len() / 2).unwrap();
        },
    ];
    for (index, damage_store) in damages.into_iter().enumerate() {
        let directory = create_layered_store(&model);
        let state = RocksState::open(directory.path(), OpenMode::Existing, STATE_OPTIONS).unwrap();
        let scan_disk = || {
            let view = state.open_disk_view()?;
            let visit = |_: &[u8], _: &[u8]| ControlFlow::Continue(());
            TABLE_SHARDS.into_iter().try_for_each(|shard| view.scan_shard(shard, &[], visit))
        };
        scan_disk().unwrap();
        // This fills the block cache.
        state
            .create_reader(TABLE_SHARDS[0])
            .scan(&[], &[255], &mut |_, _| ControlFlow::Continue(()));
        damage_store(directory.path());
        let result = scan_disk();
        assert!(matches!(result, Err(OpenError::Damaged { .. })), "index={index}: {result:?}");
        assert_eq!(salvage_shards(&state.open_live_view(), &model), 3, "index={index}");
    }
}

#[test]
fn disk_view_reads_only_its_own_checkpoint_and_removes_it() {
    let model = MemoryState::default();
    let directory = create_layered_store(&model);
    let state = RocksState::open(directory.path(), OpenMode::Existing, STATE_OPTIONS).unwrap();
    let checkpoint = directory.path().join("checkpoint");
    // A crash has left this.
    fs::create_dir(&checkpoint).unwrap();
    fs::write(checkpoint.join("CURRENT"), "MANIFEST-0\n").unwrap();
    let view = state.open_disk_view().unwrap();
    list_tables(directory.path()).into_iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!(salvage_shards(&view, &model), 3);
    drop(view);
    assert!(!checkpoint.exists());
}

#[test]
fn prefetched_snapshot_stops_at_damage_and_the_store_keeps_serving() {
    let (model, shard) = (MemoryState::default(), TABLE_SHARDS[0]);
    let directory = create_layered_store(&model);
    let path = &list_tables(directory.path())[0];
    let mut contents = fs::read(path).unwrap();
    contents[30_000] ^= 1;
    fs::write(path, contents).unwrap();
    let database = RocksState::open(directory.path(), OpenMode::Existing, STATE_OPTIONS).unwrap();
    let (sender, damaged_shards) = mpsc::channel();
    database.set_snapshot_damage_listener(move |shard, _| sender.send(shard).unwrap());
    let state = BufferedState::new(Arc::new(database), 1 << 20).unwrap();

    let (mut snapshot, start_time) = (state.open_snapshot(shard), Instant::now());
    while !snapshot.is_damaged() {
        assert!(start_time.elapsed() < TIMEOUT);
        assert!(!snapshot.prefetch_chunk(1000) || snapshot.read_chunk(1000).is_some());
    }
    assert!(!snapshot.prefetch_chunk(1000));
    assert_eq!(Vec::from_iter(damaged_shards.try_iter()), [shard]);
    assert_eq!(state.create_reader(shard).get(&[0]), model.create_reader(shard).get(&[0]));
}

fn measure_table_bytes(directory: &Path) -> u64 {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let tables = paths.filter(|path| path.extension().is_some_and(|extension| extension == "sst"));
    tables.filter_map(|path| Some(fs::metadata(path).ok()?.len())).sum()
}

#[test]
fn space_of_deleted_rows_returns_without_further_writes() {
    const ROW_BYTES: usize = 64 << 10;
    const ROW_COUNT: u16 = 600;
    let directory = tempdir().unwrap();
    let options = StateOptions { memtable_bytes: 256 << 20, ..STATE_OPTIONS };
    let store = RocksState::open(directory.path(), OpenMode::Create, options).unwrap();
    let (mut random, mut value) = (ChaCha8Rng::seed_from_u64(1), vec![0; ROW_BYTES]);
    let create_key = |table: u8, index: u16| [&[table][..], &index.to_be_bytes()].concat();
    let (mut insertions, mut deletions) = (WriteSet::default(), WriteSet::default());
    for index in 0..ROW_COUNT {
        for table in [1, 2, 3] {
            random.fill(&mut value[..]);
            insertions.push(Write::Put { key: &create_key(table, index), value: &value });
        }
        deletions.push(Write::Delete { key: &create_key(1, index) });
    }
    deletions.push(Write::DeleteRange { start: &[2], end: &[3] });
    let wait_until = |condition: &dyn Fn() -> bool| {
        let deadline = Instant::now() + TIMEOUT;
        while !condition() {
            assert!(
                Instant::now() < deadline,
                "table_bytes={}",
                measure_table_bytes(directory.path())
            );
            thread::sleep(Duration::from_millis(20));
        }
    };
    for (index, write_set) in (1..).zip([insertions, deletions]) {
        let applied = AppliedState { index, metadata: Bytes::new() };
        store.apply_write_sets(SHARDS[1], &[write_set.into_bytes()], &applied);
        store.request_flush();
        wait_until(&|| store.get_flushed_index(SHARDS[1]) == index);
    }
    let live_bytes = ROW_BYTES as u64 * u64::from(ROW_COUNT);
    wait_until(&|| measure_table_bytes(directory.path()) < live_bytes + live_bytes / 4);
    assert!(store.estimate_shard_bytes(SHARDS[1]) > live_bytes * 9 / 10);
    assert!(store.estimate_shard_bytes(SHARDS[0]) < live_bytes / 10);
    assert_eq!(store.create_reader(SHARDS[1]).get(&create_key(3, ROW_COUNT - 1)), Some(value));
}
