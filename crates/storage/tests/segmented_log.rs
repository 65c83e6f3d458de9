//! Compares the segmented log with the in-memory one, across restarts, torn writes and damage.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir, tempdir_in};
use vatwork_storage::{
    EntryKind, LogEntry, LogRecord, LogStore, MemoryLog, StoredReplica, is_log_incomplete,
    rocks::{OpenError, OpenMode},
    segmented_log::{LogSalvage, SegmentedLog, reset_synced_position},
};
use vatwork_types::ShardId;

const SEGMENT_BYTES: u64 = 4096;
const POSITION_FILE_NAME: &str = "synced-position";
const SLOT_RANGES: [std::ops::Range<usize>; 2] = [0..20, 4096..4116];
const SHARDS: [ShardId; 3] = [ShardId(0), ShardId(1), ShardId(u32::MAX)];
const TIMEOUT: Duration = Duration::from_secs(60);

type Files = BTreeMap<OsString, Vec<u8>>;

/// Prefers a file system in memory: the tests make thousands of syncs, and depend on none.
fn create_directory() -> TempDir {
    tempdir_in("/dev/shm").or_else(|_| tempdir()).unwrap()
}

fn open_log(directory: &Path) -> SegmentedLog {
    SegmentedLog::open(directory, OpenMode::Create, SEGMENT_BYTES).unwrap()
}

/// Reads only the segments, because a power loss can revert the synced position.
fn read_files(directory: &Path) -> Files {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| entry.file_name() != POSITION_FILE_NAME);
    // The allocator of a running log renames and removes the files that it no longer needs.
    entries.filter_map(|entry| Some((entry.file_name(), fs::read(entry.path()).ok()?))).collect()
}

/// Repeats the read until the allocator has renamed no file meanwhile.
fn read_stable_files(directory: &Path) -> Files {
    let mut files = read_files(directory);
    while std::mem::replace(&mut files, read_files(directory)) != files {}
    files
}

/// Unless `files` has a synced position, that is the start of the log.
fn write_files(files: &Files) -> TempDir {
    let directory = create_directory();
    reset_synced_position(directory.path(), false).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(directory.path().join(name), bytes).unwrap());
    directory
}

fn is_reported_as_damaged(files: &Files) -> bool {
    let directory = write_files(files);
    let result = SegmentedLog::open(directory.path(), OpenMode::Existing, SEGMENT_BYTES);
    matches!(result, Err(OpenError::Damaged { .. }))
}

/// Returns once all of `batches` are durable.
fn commit_batches(log: &SegmentedLog, batches: impl IntoIterator<Item = Vec<LogRecord>>) {
    let (sender, syncs) = mpsc::channel();
    let handle = log.create_handle(move || sender.send(()).unwrap_or_default());
    let sequence = batches.into_iter().map(|batch| handle.submit_batch(batch)).max().unwrap();
    while handle.get_durable_sequence() < sequence {
        syncs.recv_timeout(TIMEOUT).unwrap();
    }
}

fn apply_to_model(model: &MemoryLog, batch: Vec<LogRecord>) -> Vec<LogRecord> {
    model.sync_through(model.submit_batch(batch.clone()));
    batch
}

fn generate_bytes(random: &mut ChaCha8Rng) -> Bytes {
    let max_length = [3, 300, 300, 3000][random.random_range(0..4)];
    (0..random.random_range(0..max_length)).map(|_| random.random::<u8>()).collect()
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

fn generate_batch(random: &mut ChaCha8Rng, model: &MemoryLog) -> Vec<LogRecord> {
    (0..3).flat_map(|_| apply_to_model(model, vec![generate_record(random, model)])).collect()
}

fn create_append_batch(shard: ShardId, first_index: u64) -> Vec<LogRecord> {
    let payload = vec![first_index as u8; 300].into();
    let entries = vec![LogEntry { term: 1, kind: EntryKind::WriteSet, payload }];
    vec![
        LogRecord::SetReplicaRecord { shard, record: Bytes::new() },
        LogRecord::Append { shard, first_index, entries },
    ]
}

/// Returns the files of a log that has at least three segments with frames, and no dead entry.
fn create_filled_log() -> Files {
    let directory = create_directory();
    for first_index in 1..=60 {
        commit_batches(&open_log(directory.path()), [create_append_batch(SHARDS[1], first_index)]);
    }
    let files = read_files(directory.path());
    assert!(files.len() >= 5, "file_count={}", files.len());
    files
}

#[test]
fn log_matches_the_model_across_group_commits_and_restarts() {
    let (directory, model) = (create_directory(), MemoryLog::default());
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..30 {
        let log = open_log(directory.path());
        for _ in 0..20 {
            assert_equal_logs(&log.create_handle(|| ()), &model);
            commit_batches(&log, (0..2).map(|_| generate_batch(random, &model)));
        }
    }
}

#[test]
fn segment_is_released_while_other_threads_find_its_entry() {
    const ENTRY_COUNT: u64 = 300;
    let (directory, shard) = (create_directory(), SHARDS[1]);
    let log = open_log(directory.path());
    let newest_index = Arc::new(AtomicU64::new(0));
    // Each entry fills a segment, and takes long to read.
    let create_entry = |index: u64| LogEntry {
        term: index,
        kind: EntryKind::WriteSet,
        payload: vec![index as u8; 64 * SEGMENT_BYTES as usize].into(),
    };
    let readers = [(); 3].map(|()| {
        let (handle, newest_index) = (log.create_handle(|| ()), newest_index.clone());
        thread::spawn(move || {
            loop {
                let index = newest_index.load(Ordering::SeqCst);
                let entry = handle.find_entry(shard, index);
                if index == ENTRY_COUNT {
                    return entry;
                }
                assert!(entry.is_none_or(|entry| entry.term == index), "index={index}");
            }
        })
    });
    for first_index in 1..=ENTRY_COUNT {
        let batch = vec![
            LogRecord::SetReplicaRecord { shard, record: Bytes::new() },
            LogRecord::Append { shard, first_index, entries: vec![create_entry(first_index)] },
            LogRecord::TruncatePrefix { shard, first_index: first_index - 1 },
        ];
        commit_batches(&log, [batch]);
        newest_index.store(first_index - u64::from(first_index < ENTRY_COUNT), Ordering::SeqCst);
    }
    for reader in readers {
        assert_eq!(reader.join().unwrap(), Some(create_entry(ENTRY_COUNT)));
    }
}

#[test]
fn torn_frame_loses_only_its_own_batch_and_the_log_continues() {
    const SECTOR_BYTES: usize = 64;
    let (mut directory, mut model) = (create_directory(), MemoryLog::default());
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    let mut torn_count = 0;
    for _ in 0..300 {
        assert_equal_logs(&open_log(directory.path()).create_handle(|| ()), &model);
        let (mut files, next_model) = (read_files(directory.path()), model.clone_durable());
        // The writer thread runs this callback right after the sync, before any later write.
        let (log, path) = (open_log(directory.path()), directory.path().to_owned());
        let (sender, copies) = mpsc::channel();
        let handle = log.create_handle(move || sender.send(read_files(&path)).unwrap());
        handle.submit_batch(generate_batch(random, &next_model));
        let synced_files = copies.recv_timeout(TIMEOUT).unwrap();
        drop(log);

        // The crash keeps some sectors of the frame, and none of the later changes to the directory.
        let (loss_probability, mut is_torn) = ([0.0, 0.05, 0.5][random.random_range(0..3)], false);
        for (name, new_contents) in synced_files {
            let Some(contents) = files.get_mut(&name) else { continue };
            let old_length = contents.len();
            contents.resize(new_contents.len(), 0);
            for (old, new) in
                contents.chunks_mut(SECTOR_BYTES).zip(new_contents.chunks(SECTOR_BYTES))
            {
                if !random.random_bool(loss_probability) {
                    old.copy_from_slice(new);
                }
            }
            if random.random_bool(loss_probability) {
                contents.truncate(old_length);
            }
            is_torn |= *contents != new_contents;
        }
        directory = write_files(&files);
        torn_count += u32::from(is_torn);
        if !is_torn {
            model = next_model;
        }
    }
    assert!((50..250).contains(&torn_count), "torn_count={torn_count}");
}

#[test]
fn idle_shard_keeps_its_entries_without_retaining_old_segments() {
    let (directory, model) = (create_directory(), MemoryLog::default());
    let [idle_shard, shard, _] = SHARDS;
    let metadata = LogRecord::SetMetadata { key: "map".to_owned(), value: vec![7; 100].into() };
    let batches = (1..=30).map(|index| create_append_batch(idle_shard, index));
    let batches = batches.chain([vec![metadata]]).map(|batch| apply_to_model(&model, batch));
    batches.for_each(|batch| commit_batches(&open_log(directory.path()), [batch]));
    for round in 0..100 {
        let log = open_log(directory.path());
        for first_index in (1..=10).map(|index| 10 * round + index) {
            assert_equal_logs(&log.create_handle(|| ()), &model);
            let mut batch = create_append_batch(shard, first_index);
            batch.push(LogRecord::TruncatePrefix { shard, first_index });
            commit_batches(&log, [apply_to_model(&model, batch)]);
        }
    }
    let byte_count: usize = read_files(directory.path()).values().map(Vec::len).sum();
    assert!(byte_count < 25 * SEGMENT_BYTES as usize, "byte_count={byte_count}");
}

#[test]
fn batch_is_in_a_segment_before_it_is_reported_durable() {
    let directory = create_directory();
    let (log, path) = (open_log(directory.path()), directory.path().to_owned());
    let (sender, copies) = mpsc::channel();
    // The writer thread cannot write while it runs this callback.
    let handle = log.create_handle(move || sender.send(read_files(&path)).unwrap());
    handle.submit_batch(create_append_batch(SHARDS[1], 1));
    let copy = write_files(&copies.recv_timeout(TIMEOUT).unwrap());
    assert_eq!(open_log(copy.path()).create_handle(|| ()).list_shards(), [SHARDS[1]]);
}

#[test]
fn corruption_of_any_synced_frame_is_reported_as_damage() {
    let directory = create_directory();
    let log = open_log(directory.path());
    (1..=3).for_each(|index| commit_batches(&log, [create_append_batch(SHARDS[1], index)]));
    let end_offset = log.get_statistics().written_bytes as usize;
    drop(log);
    for offset in (0..end_offset).step_by(3) {
        let mut files = read_files(directory.path());
        files.first_entry().unwrap().get_mut()[offset] ^= 1 << (offset % 8);
        assert!(is_reported_as_damaged(&files), "offset={offset}");
    }
}

/// Returns the segments and the position file after each of `batch_count` commits.
fn record_log_states(batch_count: u64) -> Vec<(Files, Vec<u8>)> {
    let directory = create_directory();
    let path = directory.path();
    Vec::from_iter((1..=batch_count).map(|index| {
        commit_batches(&open_log(path), [create_append_batch(SHARDS[1], index)]);
        (read_files(path), fs::read(path.join(POSITION_FILE_NAME)).unwrap())
    }))
}

#[test]
fn log_is_damaged_exactly_if_it_ends_before_its_synced_position() {
    let states = record_log_states(20);
    for (segments_index, (segments, _)) in states.iter().enumerate() {
        for (position_index, (_, position)) in states.iter().enumerate() {
            let mut files = segments.clone();
            files.insert(POSITION_FILE_NAME.into(), position.clone());
            assert_eq!(
                is_reported_as_damaged(&files),
                segments_index < position_index,
                "segments_index={segments_index} position_index={position_index}"
            );
        }
    }
}

#[test]
fn corrupt_or_truncated_position_file_is_ignored_if_the_log_has_its_end_marker() {
    let (mut files, position) = record_log_states(1).remove(0);
    for offset in SLOT_RANGES.into_iter().flatten() {
        let mut corrupt_position = position.clone();
        corrupt_position[offset] ^= 0x80;
        for contents in [corrupt_position, position[..offset].to_vec()] {
            files.insert(POSITION_FILE_NAME.into(), contents);
            assert!(recover_contents(&files).is_some(), "offset={offset}");
        }
    }
}

/// Zeroes the frames of `files` that `earlier_files` lacks, and the end marker.
fn erase_later_frames(files: &mut Files, earlier_files: &Files) {
    let (name, contents) = earlier_files.first_key_value().unwrap();
    let marker_offset = contents.windows(8).rposition(|bytes| bytes == &contents[..8]).unwrap();
    files.get_mut(name).unwrap()[marker_offset..].fill(0);
}

#[test]
fn erased_commit_is_reported_although_its_synced_position_is_damaged_too() {
    let states = record_log_states(4);
    for [(earlier_files, _), (files, position)] in states.array_windows() {
        let mut files = files.clone();
        erase_later_frames(&mut files, earlier_files);
        for range in SLOT_RANGES.into_iter().chain(std::iter::once(0..position.len())) {
            let mut position = position.clone();
            position[range.clone()].fill(0);
            files.insert(POSITION_FILE_NAME.into(), position);
            assert!(is_reported_as_damaged(&files), "range={range:?}");
        }
        let directory = write_files(&files);
        fs::remove_file(directory.path().join(POSITION_FILE_NAME)).unwrap();
        let result = SegmentedLog::open(directory.path(), OpenMode::Existing, SEGMENT_BYTES);
        assert!(matches!(result, Err(OpenError::Damaged { .. })));
    }
}

#[test]
fn erased_commit_and_slot_are_reported_after_frames_that_did_not_sync_the_position() {
    for (frame_count, has_restart) in [(1, false), (2, false), (1, true), (2, true)] {
        let directory = create_directory();
        let path = directory.path();
        let mut log = open_log(path);
        for index in 1..=frame_count {
            commit_batches(&log, [create_append_batch(SHARDS[1], index)]);
        }
        let start_offset = log.get_statistics().written_bytes as usize;
        if has_restart {
            // A power loss reverts the unsynced slot.
            drop(log);
            reset_synced_position(path, false).unwrap();
            log = open_log(path);
        }
        let batch = create_append_batch(SHARDS[1], frame_count + 1);
        log.create_handle(|| ()).submit_unreplicated_batch(batch);
        drop(log);
        for range in SLOT_RANGES {
            let mut files = read_files(path);
            files.first_entry().unwrap().get_mut()[start_offset..].fill(0);
            let mut position = fs::read(path.join(POSITION_FILE_NAME)).unwrap();
            position[range.clone()].fill(0);
            files.insert(POSITION_FILE_NAME.into(), position);
            assert!(
                is_reported_as_damaged(&files),
                "frame_count={frame_count} has_restart={has_restart} range={range:?}"
            );
        }
    }
}

#[test]
fn power_loss_that_invalidates_the_written_slot_and_the_end_marker_is_not_damage() {
    let states = record_log_states(4);
    for [(_, synced_position), (intact_files, position)] in states.array_windows() {
        let (mut files, mut position) = (intact_files.clone(), position.clone());
        erase_later_frames(&mut files, intact_files);
        for range in SLOT_RANGES {
            if position[range.clone()] != synced_position[range.clone()] {
                position[range].fill(0);
            }
        }
        files.insert(POSITION_FILE_NAME.into(), position);
        let directory = write_files(&files);
        for _ in 0..2 {
            let contents = read_contents(&open_log(directory.path()).create_handle(|| ()));
            assert_eq!(Some(contents), recover_contents(intact_files));
        }
    }
}

#[test]
fn truncated_zeroed_or_missing_segment_is_reported_as_damage() {
    let intact_files = create_filled_log();
    let faults: [fn(&mut Files, &OsString); 4] = [
        |files, name| files.get_mut(name).unwrap().truncate(2000),
        |files, name| files.get_mut(name).unwrap().fill(0),
        |files, name| drop(files.remove(name)),
        |files, name| drop(files.split_off(name)),
    ];
    for name in intact_files.keys().take(3) {
        for (fault_index, inject_fault) in faults.iter().enumerate() {
            let mut files = intact_files.clone();
            inject_fault(&mut files, name);
            assert!(is_reported_as_damaged(&files), "name={name:?} fault_index={fault_index}");
        }
    }
}

#[test]
fn truncation_of_the_newest_segment_is_reported_as_damage() {
    let intact_files = create_filled_log();
    let is_written = |contents: &Vec<u8>| contents.iter().any(|&byte| byte != 0);
    let (name, contents) = intact_files.iter().rfind(|(_, contents)| is_written(contents)).unwrap();
    for byte_count in (0..contents.len().min(SEGMENT_BYTES as usize)).step_by(128) {
        let mut files = intact_files.clone();
        files.get_mut(name).unwrap().truncate(byte_count);
        assert!(is_reported_as_damaged(&files), "byte_count={byte_count}");
    }
}

#[test]
fn write_that_is_torn_after_its_salt_does_not_revive_a_frame_of_a_reused_file() {
    let (directory, shard) = (create_directory(), SHARDS[1]);
    let (log, mut revivable_count) = (open_log(directory.path()), 0);
    // Indexes of two bytes give every frame the same size, and so the same offsets in a reused file.
    for first_index in 200..600 {
        let mut batch = create_append_batch(shard, first_index);
        batch.push(LogRecord::TruncatePrefix { shard, first_index });
        let (sender, copies) = mpsc::channel();
        let path = directory.path().to_owned();
        let handle = log.create_handle(move || sender.send(read_stable_files(&path)).unwrap());
        handle.submit_batch(batch);
        let mut files = copies.recv_timeout(TIMEOUT).unwrap();
        let has_frames = |(name, contents): &(&OsString, &mut Vec<u8>)| {
            let salt = contents.first_chunk().map(|&salt| u64::from_le_bytes(salt));
            salt.is_some_and(|salt| name.to_str().unwrap().contains(&format!("-{salt:016x}-")))
        };
        let (_, contents) = files.iter_mut().rfind(has_frames).unwrap();
        let salt = contents[..8].to_vec();
        let offset = contents.windows(8).rposition(|bytes| bytes == salt).unwrap();
        let length = u64::from_le_bytes(contents[offset + 12..][..8].try_into().unwrap());
        let end_offset = offset + 29 + length as usize;
        if let Some(stale_salt) = contents.get_mut(end_offset..end_offset + 8)
            && *stale_salt != [0; 8]
            && offset + 2 * (end_offset - offset) < SEGMENT_BYTES as usize
        {
            stale_salt.copy_from_slice(&salt);
            revivable_count += 1;
            let expected = read_contents(&handle);
            assert!(recover_contents(&files) == Some(expected), "first_index={first_index}");
        }
    }
    assert!(revivable_count > 0);
}

#[test]
fn partly_prepared_spare_segment_is_usable() {
    let mut files = create_filled_log();
    files.last_entry().unwrap().get_mut().clear();
    let directory = write_files(&files);
    let log = open_log(directory.path());
    (61..=100).for_each(|index| commit_batches(&log, [create_append_batch(SHARDS[1], index)]));
    drop(log);
    let handle = open_log(directory.path()).create_handle(|| ());
    let entries = handle.read_entries(SHARDS[1], 1..101, usize::MAX);
    assert!(entries.iter().map(|entry| entry.payload[0]).eq(1..=100));
}

#[test]
fn locked_log_is_not_reported_as_damage() {
    let directory = create_directory();
    let _log = open_log(directory.path());
    let result = SegmentedLog::open(directory.path(), OpenMode::Existing, SEGMENT_BYTES);
    assert!(matches!(result, Err(OpenError::Unavailable { .. })));
}

#[test]
fn open_waits_for_the_lock_of_an_exiting_process() {
    let directory = create_directory();
    let log = open_log(directory.path());
    let previous_owner = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(300));
        drop(log);
    });
    SegmentedLog::open(directory.path(), OpenMode::Existing, SEGMENT_BYTES).unwrap();
    previous_owner.join().unwrap();
}

fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut ChaCha8Rng) {
    let start = random.random_range(0..=bytes.len());
    let end = bytes.len().min(start + [1, 1, 8, 512][random.random_range(0..4)]);
    match random.random_range(0..6) {
        0 => bytes.truncate(start),
        1 => bytes[start..end].fill(0),
        2 => bytes[start..end].fill(random.random_range(1..4)),
        3 => random.fill(&mut bytes[start..end]),
        4 => drop(bytes.splice(start..end, postcard::to_stdvec(&u64::MAX).unwrap())),
        _ => {
            let destination = random.random_range(0..=bytes.len() - (end - start));
            bytes.copy_within(start..end, destination);
        }
    }
}

/// The metadata, and each replica with its entries.
type LogContents = (Option<Bytes>, Vec<(ShardId, StoredReplica, Vec<LogEntry>)>);

fn read_contents(log: &dyn LogStore) -> LogContents {
    let replicas = log.list_shards().into_iter().map(|shard| {
        let replica = log.load_replica(shard).unwrap();
        let indexes = replica.entry_indexes.clone();
        let entries = indexes.flat_map(|index| log.read_entries(shard, index..index + 1, 0));
        (shard, replica, entries.collect())
    });
    (log.get_metadata("map"), replicas.collect())
}

/// Returns `None` if the log is reported as damaged.
fn recover_contents(files: &Files) -> Option<LogContents> {
    let directory = write_files(files);
    match SegmentedLog::open(directory.path(), OpenMode::Existing, SEGMENT_BYTES) {
        Err(OpenError::Damaged { .. }) => None,
        result => Some(read_contents(&result.unwrap().create_handle(|| {}))),
    }
}

#[test]
fn mutated_segments_are_reported_as_damaged_or_hold_a_prefix_of_the_batches() {
    let mut damaged_count = 0;
    for seed in 0..20 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (directory, model) = (create_directory(), MemoryLog::default());
        let mut prefixes = vec![read_contents(&model)];
        for _ in 0..8 {
            commit_batches(&open_log(directory.path()), [generate_batch(random, &model)]);
            prefixes.push(read_contents(&model));
        }
        let intact_files = read_files(directory.path());
        for _ in 0..200 {
            let mut files = intact_files.clone();
            for _ in 0..random.random_range(1..4) {
                mutate_bytes(files.values_mut().choose(random).unwrap(), random);
            }
            match recover_contents(&files) {
                Some(contents) => assert!(prefixes.contains(&contents), "seed={seed}"),
                None => damaged_count += 1,
            }
        }
    }
    assert!((400..3600).contains(&damaged_count), "damaged_count={damaged_count}");
}

/// The valid checksum lets the mutations reach the decoder of operations, and the index.
#[test]
fn mutated_operations_with_a_valid_checksum_are_reported_as_damaged_or_are_readable() {
    const HEADER_BYTES: usize = 29;
    let directory = create_directory();
    let log = SegmentedLog::open(directory.path(), OpenMode::Create, 32 * SEGMENT_BYTES).unwrap();
    let (shard, value) = (SHARDS[1], Bytes::from_static(b"v"));
    let entries = vec![LogEntry { term: 1, kind: EntryKind::WriteSet, payload: value.clone() }; 4];
    let batch = vec![
        LogRecord::SetReplicaRecord { shard, record: value.clone() },
        LogRecord::Append { shard, first_index: 1, entries },
        LogRecord::TruncatePrefix { shard, first_index: 2 },
        LogRecord::SetMetadata { key: "map".to_owned(), value },
    ];
    commit_batches(&log, [batch]);
    let frame_bytes = log.get_statistics().written_bytes as usize;
    drop(log);
    let mut files = read_files(directory.path());
    let frame = files.values().next().unwrap()[..frame_bytes].to_vec();
    let readable_seeds = (0..4000).filter(|&seed| {
        let mut operations = frame[HEADER_BYTES..].to_vec();
        mutate_bytes(&mut operations, &mut ChaCha8Rng::seed_from_u64(seed));
        let length = (operations.len() as u64).to_le_bytes();
        let fields = [&length, &frame[20..HEADER_BYTES], &operations].concat();
        let checksum = crc32fast::hash(&[&0_u64.to_le_bytes(), &fields[..]].concat());
        *files.values_mut().next().unwrap() =
            [&frame[..8], &checksum.to_le_bytes(), &fields, &[0; SEGMENT_BYTES as usize]].concat();
        recover_contents(&files).is_some()
    });
    let readable_count = readable_seeds.count();
    assert!((400..3600).contains(&readable_count), "readable_count={readable_count}");
}

/// Changes the payload that `create_append_batch` gives to the entry with `index`.
fn damage_entry(directory: &Path, index: u8) {
    for (name, contents) in read_files(directory) {
        if let Some(offset) = contents.windows(300).position(|window| window == [index; 300]) {
            let file = fs::File::options().write(true).open(directory.join(name)).unwrap();
            file.write_all_at(&[!index], offset as u64).unwrap();
        }
    }
}

#[test]
fn writer_leaves_a_damaged_idle_entry_to_the_scrub() {
    let (directory, shard) = (create_directory(), SHARDS[1]);
    let log = open_log(directory.path());
    commit_batches(&log, [create_append_batch(SHARDS[0], 5)]);
    damage_entry(directory.path(), 5);
    for first_index in 6..200 {
        let mut batch = create_append_batch(shard, first_index);
        batch.push(LogRecord::TruncatePrefix { shard, first_index });
        commit_batches(&log, [batch]);
    }
    assert!(matches!(scrub_log(&log), Err(OpenError::Damaged { .. })));
    assert_eq!(copy_salvage(&log.into_salvage(), 5).1, []);
}

fn scrub_log(log: &SegmentedLog) -> Result<(), OpenError> {
    let scrubber = log.create_scrubber();
    let mut numbers = scrubber.list_segment_numbers().into_iter();
    numbers.try_for_each(|number| scrubber.verify_segment(number, |_| ()))
}

/// Returns the contents of the copy, and the shards that it marks as incomplete.
fn copy_salvage(salvage: &LogSalvage, applied_index: u64) -> (LogContents, Vec<ShardId>) {
    let directory = create_directory();
    let target = open_log(directory.path());
    let incomplete_shards = salvage.copy_to(&target, |_| applied_index).unwrap();
    drop(target);
    let target = open_log(directory.path());
    let handle = target.create_handle(|| ());
    for shard in SHARDS {
        assert_eq!(is_log_incomplete(&handle, shard), incomplete_shards.contains(&shard));
    }
    (read_contents(&handle), incomplete_shards)
}

#[test]
fn scrub_of_a_busy_log_reports_nothing() {
    let (directory, model) = (tempdir().unwrap(), MemoryLog::default());
    let log = open_log(directory.path());
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let random = &mut ChaCha8Rng::seed_from_u64(1);
            (0..300).for_each(|_| commit_batches(&log, [generate_batch(random, &model)]));
        });
        while !writer.is_finished() {
            scrub_log(&log).unwrap();
        }
    });
}

#[test]
fn running_log_loses_only_the_entries_up_to_a_damaged_one_of_the_same_shard() {
    // The state covers the lost entries only in the first case.
    for (applied_index, incomplete_shards) in [(8, vec![]), (4, vec![SHARDS[1]])] {
        let directory = tempdir().unwrap();
        let log = open_log(directory.path());
        commit_batches(&log, [create_append_batch(SHARDS[0], 200)]);
        (1..=10).for_each(|index| commit_batches(&log, [create_append_batch(SHARDS[1], index)]));
        scrub_log(&log).unwrap();
        let mut expected = read_contents(&log.create_handle(|| ()));
        expected.1[1].1.entry_indexes.start = 6;
        expected.1[1].2.drain(..5);

        damage_entry(directory.path(), 5);
        assert!(matches!(scrub_log(&log), Err(OpenError::Damaged { .. })));
        assert_eq!(copy_salvage(&log.into_salvage(), applied_index), (expected, incomplete_shards));
    }
}

#[test]
fn salvaged_entries_of_a_shard_were_once_stored_together() {
    let mut salvaged_entry_count = 0;
    for seed in 0..10 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (directory, model) = (create_directory(), MemoryLog::default());
        let (log, mut versions) = (open_log(directory.path()), Vec::new());
        for _ in 0..30 {
            commit_batches(&log, [generate_batch(random, &model)]);
            versions.extend(read_contents(&model).1);
        }
        drop(log);
        let intact_files = read_files(directory.path());
        for _ in 0..40 {
            let mut files = intact_files.clone();
            mutate_bytes(files.values_mut().choose(random).unwrap(), random);
            let is_damaged = recover_contents(&files).is_none();
            let source = write_files(&files);
            let salvage = LogSalvage::open(source.path()).unwrap();
            let ((_, replicas), incomplete_shards) = copy_salvage(&salvage, 0);
            assert!(read_files(source.path()) == files, "seed={seed}");
            for (shard, StoredReplica { entry_indexes: indexes, .. }, entries) in replicas {
                assert_eq!(incomplete_shards.contains(&shard), is_damaged, "seed={seed}");
                let is_part_of = |(old_shard, old, old_entries): &(_, StoredReplica, Vec<_>)| {
                    let offset = indexes.start.checked_sub(old.entry_indexes.start);
                    let suffix = offset.and_then(|offset| old_entries.get(offset as usize..));
                    *old_shard == shard && suffix.is_some_and(|suffix| suffix.starts_with(&entries))
                };
                assert!(entries.is_empty() || versions.iter().any(is_part_of), "seed={seed}");
                salvaged_entry_count += entries.len() * usize::from(is_damaged);
            }
        }
    }
    assert!(salvaged_entry_count > 500, "salvaged_entry_count={salvaged_entry_count}");
}

#[test]
fn sparse_segment_is_released_before_garbage_accumulates() {
    let directory = create_directory();
    let (log, shard) = (open_log(directory.path()), SHARDS[1]);
    let record = LogRecord::SetMetadata { key: "idle".to_owned(), value: vec![7].into() };
    commit_batches(&log, [vec![record]]);
    let first_file_name = read_stable_files(directory.path()).into_keys().next().unwrap();
    for _ in 0..3 * SEGMENT_BYTES / 300 {
        let record = LogRecord::SetReplicaRecord { shard, record: vec![1; 250].into() };
        commit_batches(&log, [vec![record]]);
        // The writer changes segments only once the allocator has a spare.
        while read_files(directory.path()).len() < 2 {
            std::thread::yield_now();
        }
    }
    drop(log);
    assert!(!read_files(directory.path()).contains_key(&first_file_name));
    let handle = open_log(directory.path()).create_handle(|| ());
    assert_eq!(handle.get_metadata("idle"), Some(vec![7].into()));
}
