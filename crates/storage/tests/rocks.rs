//! Compares the RocksDB stores with the in-memory ones, and damages their files.

use std::{
    fs,
    ops::ControlFlow,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir};
use vatwork_storage::{
    AppliedState, EntryKind, LogEntry, LogRecord, LogStore, MemoryLog, MemoryState, StateStore,
    rocks::{OpenError, OpenMode, RocksLog, RocksState, StateOptions},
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

fn generate_record(random: &mut ChaCha8Rng, model: &MemoryLog) -> LogRecord {
    let shard = SHARDS[random.random_range(0..SHARDS.len())];
    let Some(replica) = model.load_replica(shard) else {
        return LogRecord::SetReplicaRecord { shard, record: generate_bytes(random) };
    };
    let indexes = replica.entry_indexes;
    let first_index = match random.random_range(0..10) {
        0 => return LogRecord::ClearEntries { shard },
        1 => {
            return LogRecord::SetMetadata { key: "map".to_owned(), value: generate_bytes(random) };
        }
        2 => {
            let first_index = random.random_range(indexes.start.saturating_sub(2)..indexes.end + 2);
            return LogRecord::TruncatePrefix { shard, first_index };
        }
        _ if indexes.is_empty() => random.random_range(1..300),
        3 => random.random_range(indexes),
        _ => indexes.end,
    };
    let entries = (0..random.random_range(1..5))
        .map(|term| LogEntry { term, kind: EntryKind::WriteSet, payload: generate_bytes(random) })
        .collect();
    LogRecord::Append { shard, first_index, entries }
}

fn assert_equal_logs(actual: &dyn LogStore, expected: &dyn LogStore) {
    assert_eq!(actual.list_shards(), expected.list_shards());
    assert_eq!(actual.get_metadata("map"), expected.get_metadata("map"));
    for shard in SHARDS {
        let replica = expected.load_replica(shard);
        assert_eq!(actual.load_replica(shard), replica);
        let indexes = replica.map(|replica| replica.entry_indexes).unwrap_or_default();
        for max_bytes in [0, 5, usize::MAX].into_iter().filter(|_| !indexes.is_empty()) {
            let read_entries =
                |log: &dyn LogStore| log.read_entries(shard, indexes.clone(), max_bytes);
            assert_eq!(read_entries(actual), read_entries(expected));
        }
    }
}

#[test]
fn log_matches_the_model_across_group_commits_and_restarts() {
    let (directory, model) = (tempdir().unwrap(), MemoryLog::default());
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..8 {
        let log = RocksLog::open(directory.path(), OpenMode::Create).unwrap();
        let (sender, syncs) = mpsc::channel();
        let handle = log.create_handle(move || sender.send(()).unwrap_or_default());
        for _ in 0..40 {
            assert_equal_logs(&handle, &model);
            let submit_record = |_| {
                let record = generate_record(&mut random, &model);
                model.sync_through(model.submit_batch(vec![record.clone()]));
                handle.submit_batch(vec![record])
            };
            let sequence = (0..5).map(submit_record).max().unwrap();
            while handle.get_durable_sequence() < sequence {
                syncs.recv_timeout(TIMEOUT).unwrap();
            }
        }
    }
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

/// Returns a closed log with entries 1 to 100 in separate records, and its write-ahead log file.
fn create_filled_log() -> (TempDir, PathBuf) {
    let (directory, shard) = (tempdir().unwrap(), ShardId(1));
    let log = RocksLog::open(directory.path(), OpenMode::Create).unwrap();
    let (sender, syncs) = mpsc::channel();
    let handle = log.create_handle(move || sender.send(()).unwrap());
    for first_index in 1..=100 {
        let entry = LogEntry { term: 1, kind: EntryKind::WriteSet, payload: vec![7; 1000].into() };
        handle.submit_batch(vec![
            LogRecord::SetReplicaRecord { shard, record: Bytes::new() },
            LogRecord::Append { shard, first_index, entries: vec![entry] },
        ]);
        syncs.recv_timeout(TIMEOUT).unwrap();
    }
    let log_file = find_file(directory.path(), ".log");
    (directory, log_file)
}

fn find_file(directory: &Path, pattern: &str) -> PathBuf {
    let mut entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.find(|entry| entry.file_name().to_str().unwrap().contains(pattern)).unwrap().path()
}

#[test]
fn batch_is_in_the_log_file_before_it_is_reported_durable() {
    let directory = tempdir().unwrap();
    let log = RocksLog::open(directory.path(), OpenMode::Create).unwrap();
    let log_file = find_file(directory.path(), ".log");
    let (sender, file_sizes) = mpsc::channel();
    // The writer thread cannot write while it runs this callback.
    let handle =
        log.create_handle(move || sender.send(log_file.metadata().unwrap().len()).unwrap());
    handle.submit_batch(vec![LogRecord::SetMetadata {
        key: "map".to_owned(),
        value: vec![7; 5000].into(),
    }]);
    assert!(file_sizes.recv_timeout(TIMEOUT).unwrap() > 5000);
}

#[test]
fn torn_last_record_loses_only_that_record() {
    let (directory, log_file) = create_filled_log();
    let contents = fs::read(&log_file).unwrap();
    fs::write(&log_file, &contents[..contents.len() - 100]).unwrap();
    let log = RocksLog::open(directory.path(), OpenMode::Existing).unwrap();
    assert_eq!(log.create_handle(|| ()).load_replica(ShardId(1)).unwrap().entry_indexes, 1..100);
}

#[test]
fn corruption_before_the_tail_is_reported_as_damage() {
    let (directory, log_file) = create_filled_log();
    let mut contents = fs::read(&log_file).unwrap();
    contents[30_000..30_512].fill(0xAB);
    fs::write(&log_file, contents).unwrap();
    let result = RocksLog::open(directory.path(), OpenMode::Existing);
    assert!(matches!(result, Err(OpenError::Damaged { .. })));
}

#[test]
fn missing_file_is_reported_as_damage() {
    for pattern in ["CURRENT", "MANIFEST", ".sst"] {
        let (directory, _) = create_filled_log();
        drop(RocksLog::open(directory.path(), OpenMode::Existing).unwrap());
        fs::remove_file(find_file(directory.path(), pattern)).unwrap();
        let error = RocksLog::open(directory.path(), OpenMode::Existing).err();
        assert!(matches!(error, Some(OpenError::Damaged { .. })), "{pattern}: {error:?}");
    }
}

#[test]
fn locked_database_is_not_reported_as_damage() {
    let directory = tempdir().unwrap();
    let _log = RocksLog::open(directory.path(), OpenMode::Create).unwrap();
    let result = RocksLog::open(directory.path(), OpenMode::Existing);
    assert!(matches!(result, Err(OpenError::Unavailable { .. })));
}
