//! Compares a directory with a model of every cut, under random writes, crashes and damage.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs::{self, File},
    io::Read,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tempfile::TempDir;
use vatwork_types::{
    ShardId,
    backup::decode_chunk,
    state::{Write, WriteSet},
};

use super::{reader::DamagedDirectory, *};
use crate::archive::{ArchiveReader, Header};

const SECOND_US: u64 = 1_000_000;
const START_TIME_US: u64 = 1_700_000_000 * SECOND_US;
const LONG_RETENTION: Duration = Duration::from_secs(1_000_000);

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;
type State = BTreeMap<ShardId, Rows>;
type Files = BTreeMap<OsString, Vec<u8>>;

/// Generates cuts one second apart, and remembers the state of each.
#[derive(Clone)]
struct Model {
    random: StdRng,
    cuts: BTreeMap<u64, State>,
    max_value_bytes: usize,
}

impl Model {
    fn new(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(seed), cuts: BTreeMap::new(), max_value_bytes: 20 }
    }

    /// Short keys over few bytes, so that they collide and are prefixes of each other.
    fn generate_key(&mut self) -> Vec<u8> {
        let length = self.random.random_range(1..=3);
        (0..length).map(|_| *[0, 1, 2, 254].choose(&mut self.random).unwrap()).collect()
    }

    fn generate_writes(&mut self, rows: &mut Rows) -> Vec<WriteSet> {
        let mut chunks = vec![WriteSet::default(); 3];
        for index in 0..self.random.random_range(0..30) {
            let (key, end) = (self.generate_key(), self.generate_key());
            let length = self.random.random_range(0..=self.max_value_bytes);
            let value = Vec::from_iter((0..length).map(|_| self.random.random::<u8>()));
            let write = match self.random.random_range(0..20) {
                0 => Write::DeleteRange { start: &key, end: &end },
                1..5 => Write::Delete { key: &key },
                5..8 => Write::Insert { key: &key, value: &value },
                _ => Write::Put { key: &key, value: &value },
            };
            chunks[index / 10].push(write);
            match write {
                Write::DeleteRange { .. } => rows.retain(|row, _| !(key <= *row && *row < end)),
                Write::Delete { .. } => _ = rows.remove(&key),
                _ => _ = rows.insert(key, value),
            }
        }
        chunks
    }

    /// Writes the next cut without committing it.
    fn write_cut(&mut self, writer: &DirectoryWriter) -> (PendingCut, u64, State) {
        let (previous_time_us, mut state) = match self.cuts.last_key_value() {
            Some((&time_us, state)) => (time_us, state.clone()),
            None => (START_TIME_US, State::from([0, 1].map(|id| (ShardId(id), Rows::new())))),
        };
        let mut image_groups = BTreeSet::new();
        if self.random.random_ratio(1, 6) {
            let shard = ShardId(*[0, 1, 4, 5].choose(&mut self.random).unwrap());
            state.insert(shard, Rows::new());
            image_groups.insert(shard);
        }
        let shards = state.keys().copied().filter(|&shard| shard != ShardId::CONTROL).collect();
        let unix_time_us = previous_time_us + SECOND_US + 7;
        let header = Header { unix_time_us, shards, generations: BTreeSet::new() };
        let mut cut = writer.begin_cut(header, &image_groups).unwrap();
        for (&shard, rows) in &mut state {
            let mut chunks = self.generate_writes(rows);
            if writer.needs_base() || image_groups.contains(&shard) {
                chunks = vec![WriteSet::default(); rows.len().div_ceil(5)];
                for (index, (key, value)) in rows.iter().enumerate() {
                    chunks[index / 5].push(Write::Put { key, value });
                }
            }
            chunks.into_iter().for_each(|chunk| cut.add_chunk(shard, chunk.into_bytes()).unwrap());
        }
        (cut, unix_time_us, state)
    }

    fn commit_cut(&mut self, writer: &mut DirectoryWriter) -> u64 {
        if self.random.random_ratio(1, 5) {
            drop(self.write_cut(writer));
        }
        let (cut, time_us, state) = self.write_cut(writer);
        writer.commit_cut(cut, time_us.to_be_bytes().to_vec()).unwrap();
        self.cuts.insert(time_us, state);
        time_us
    }

    /// Commits a cut, and then does what the command does in the background.
    fn advance(&mut self, writer: &mut DirectoryWriter) -> u64 {
        let job = writer.plan_job(false).unwrap();
        let time_us = self.commit_cut(writer);
        job.into_iter().for_each(|job| job.run(&|| Ok(())).unwrap());
        writer.delete_obsolete_files().unwrap();
        time_us
    }

    #[track_caller]
    fn assert_cut(&self, path: &Path, limit_time_us: Option<u64>, expected_time_us: u64) {
        let mut expected = self.cuts[&expected_time_us].clone();
        expected.retain(|_, rows| !rows.is_empty());
        assert_eq!(read_cut(path, limit_time_us).unwrap(), (expected_time_us, expected));
    }
}

fn open_writer(path: &Path, retention: Duration) -> DirectoryWriter {
    let mut writer = DirectoryWriter::open(path, Some(retention)).unwrap();
    writer.policy.min_merged_bytes = 3000;
    if let Err(error) = writer.verify_newest_cut() {
        writer.handle_damage(error).unwrap();
    }
    writer.discard_uncommitted_files().unwrap();
    writer
}

fn read_cut(path: &Path, limit_time_us: Option<u64>) -> Result<(u64, State)> {
    let (mut reader, header) = ArchiveReader::open(export_cut(path, limit_time_us)?)?;
    let mut state = State::new();
    while let Some((shard, chunk)) = reader.read_chunk()? {
        let rows = state.entry(shard).or_default();
        for (key, value) in decode_chunk(&chunk)? {
            assert!(rows.keys().next_back().is_none_or(|last_key| last_key[..] < *key));
            rows.insert(key.to_vec(), value.to_vec());
        }
    }
    Ok((header.unix_time_us, state))
}

fn read_files(path: &Path) -> Files {
    let entries = fs::read_dir(path).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
}

fn create_directory(files: &Files) -> TempDir {
    let directory = TempDir::new().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(directory.path().join(name), bytes).unwrap());
    directory
}

/// Tracks what a power loss would keep of a directory.
#[derive(Default)]
struct SimulatedDisk {
    path: std::path::PathBuf,
    /// By inode. The open files keep their inodes from being reused.
    open_files: BTreeMap<u64, File>,
    synced_contents: BTreeMap<u64, Vec<u8>>,
    synced_names: BTreeMap<OsString, u64>,
    /// The directories that a kill or a power loss could have left.
    crash_images: Vec<Files>,
    crash_count: u64,
}

thread_local! {
    static DISK: RefCell<Option<SimulatedDisk>> = const { RefCell::new(None) };
}

/// Precedes each sync. Every change to a directory lies between two of them.
pub fn observe_sync(file: &File) {
    DISK.with_borrow_mut(|disk| {
        let Some(disk) = disk else { return };
        let (names, inode) = (disk.record_crashes(), file.metadata().unwrap().ino());
        if disk.open_files.contains_key(&inode) {
            disk.synced_contents.insert(inode, disk.read_contents(inode));
        } else if inode == disk.path.metadata().unwrap().ino() {
            disk.synced_names = names;
        }
    });
}

impl SimulatedDisk {
    fn read_contents(&self, inode: u64) -> Vec<u8> {
        let mut contents = Vec::new();
        let mut tail = indexed_archive::FileTail { file: &self.open_files[&inode], offset: 0 };
        tail.read_to_end(&mut contents).unwrap();
        contents
    }

    /// Returns the directory's current entries.
    fn record_crashes(&mut self) -> BTreeMap<OsString, u64> {
        let mut names = BTreeMap::new();
        for entry in fs::read_dir(&self.path).unwrap().map(Result::unwrap) {
            let inode = entry.metadata().unwrap().ino();
            self.open_files.insert(inode, File::open(entry.path()).unwrap());
            names.insert(entry.file_name(), inode);
        }
        self.crash_images.push(read_files(&self.path));
        self.crash_count += 1;
        let mut random = StdRng::seed_from_u64(self.crash_count);
        for survival_probability in [0.0, 0.5] {
            let mut image = Files::new();
            for name in BTreeSet::from_iter(names.keys().chain(self.synced_names.keys())) {
                let is_saved = random.random_bool(survival_probability);
                let Some(&inode) = (if is_saved { &names } else { &self.synced_names }).get(name)
                else {
                    continue;
                };
                let mut contents = self.synced_contents.get(&inode).cloned().unwrap_or_default();
                let unsynced_tail = self.read_contents(inode).into_iter().skip(contents.len());
                let length = random.random_range(0..=unsynced_tail.len());
                contents.extend(unsynced_tail.take(length));
                image.insert(name.clone(), contents);
            }
            self.crash_images.push(image);
        }
        names
    }
}

#[test]
fn every_retained_cut_equals_the_model_and_files_stay_bounded() {
    for seed in 0..4 {
        let (directory, mut model) = (TempDir::new().unwrap(), Model::new(seed));
        let (path, retention_s) = (directory.path(), [0, 5, 20, 40][seed as usize]);
        let mut writer = open_writer(path, Duration::from_secs(retention_s));
        for _ in 0..120 {
            let time_us = model.advance(&mut writer);
            model.assert_cut(path, None, time_us);
            let status = get_directory_status(path).unwrap();
            let horizon_us = (time_us - retention_s * SECOND_US).max(START_TIME_US + SECOND_US + 7);
            assert!(
                status.oldest_unix_time_us <= horizon_us && status.file_count <= 24,
                "{status:?}"
            );
        }
        let oldest_time_us = get_directory_status(path).unwrap().oldest_unix_time_us;
        assert!(oldest_time_us > START_TIME_US + 50 * SECOND_US, "old cuts are not deleted");
        for (&time_us, _) in model.cuts.range(oldest_time_us..) {
            model.assert_cut(path, Some(time_us / 1000 * 1000), time_us);
            model.assert_cut(path, Some(time_us + SECOND_US - 1000), time_us);
        }
        for time_us in [oldest_time_us - 1000, u64::MAX] {
            let message = read_cut(path, Some(time_us)).unwrap_err().to_string();
            assert!(message.contains("is out of range: its cuts are from 2023-"), "{message}");
        }
    }
}

#[test]
fn exported_archive_does_not_depend_on_its_base() {
    let (directory, mut model) = (TempDir::new().unwrap(), Model::new(1));
    model.max_value_bytes = 20_000;
    let mut writer = open_writer(directory.path(), Duration::ZERO);
    let export_bytes = || {
        let mut bytes = Vec::new();
        export_cut(directory.path(), None).unwrap().read_to_end(&mut bytes).unwrap();
        bytes
    };
    let time_us = (0..8).map(|_| model.commit_cut(&mut writer)).max().unwrap();
    let expected = export_bytes();
    assert!(expected.len() > 4 * merge::CHUNK_BYTES);
    writer.plan_job(false).unwrap().unwrap().run(&|| Ok(())).unwrap();
    writer.delete_obsolete_files().unwrap();
    assert_eq!(get_directory_status(directory.path()).unwrap().oldest_unix_time_us, time_us);
    assert!(export_bytes() == expected);
    model.assert_cut(directory.path(), None, time_us);
}

#[test]
fn crash_at_any_step_keeps_the_committed_cut_and_the_next_writer_continues() {
    for seed in 0..2 {
        let (directory, mut model) = (TempDir::new().unwrap(), Model::new(seed));
        let retention = Duration::from_secs(3 * seed);
        DISK.set(Some(SimulatedDisk { path: directory.path().into(), ..Default::default() }));
        let (mut writer, mut committed_time_us) = (open_writer(directory.path(), retention), None);
        for _ in 0..16 {
            let time_us = model.advance(&mut writer);
            let mut disk = DISK.take().unwrap();
            let interrupted_count = disk.crash_images.len();
            disk.record_crashes();
            for (index, image) in disk.crash_images.drain(..).enumerate() {
                let (crashed, mut model) = (create_directory(&image), model.clone());
                let exported_time_us = read_cut(crashed.path(), None).ok().map(|cut| cut.0);
                assert!(
                    exported_time_us == Some(time_us)
                        || (index < interrupted_count && exported_time_us == committed_time_us),
                    "seed={seed} index={index} files={:?}",
                    image.keys()
                );
                let mut writer = open_writer(crashed.path(), retention);
                if let Some(time_us) = exported_time_us {
                    model.assert_cut(crashed.path(), None, time_us);
                    assert_eq!(
                        writer.get_newest_cut(),
                        Some((time_us, &time_us.to_be_bytes()[..]))
                    );
                }
                assert_eq!(writer.needs_base(), exported_time_us.is_none());
                model.cuts.retain(|&time_us, _| Some(time_us) <= exported_time_us);
                let next_time_us = model.advance(&mut writer);
                model.assert_cut(crashed.path(), None, next_time_us);
            }
            committed_time_us = Some(time_us);
            DISK.set(Some(disk));
        }
    }
}

#[test]
fn damage_never_gives_a_wrong_cut_and_the_error_names_an_intact_one() {
    let (directory, mut model) = (TempDir::new().unwrap(), Model::new(7));
    let mut writer = open_writer(directory.path(), Duration::from_secs(12));
    let newest_time_us = (0..30).map(|_| model.advance(&mut writer)).max().unwrap();
    let (mut files, mut refusal_count) = (read_files(directory.path()), 0);
    files.remove(&OsString::from("lock"));
    for (name, damage_kind) in files.keys().flat_map(|name| (0..6).map(move |kind| (name, kind))) {
        let (mut image, mut model) = (files.clone(), model.clone());
        let offset = StdRng::seed_from_u64(damage_kind).random_range(0..files[name].len());
        match damage_kind {
            0 => _ = image.remove(name),
            1 => image.get_mut(name).unwrap().truncate(offset),
            2 => _ = image.get_mut(name).unwrap().pop(),
            _ => image.get_mut(name).unwrap()[offset] ^= 4,
        }
        let damaged = create_directory(&image);
        let Err(error) = read_cut(damaged.path(), None) else {
            model.assert_cut(damaged.path(), None, newest_time_us);
            continue;
        };
        refusal_count += 1;
        assert!(error.to_string().contains("pass --at 2023-"), "{error}");
        let time_us = error.downcast::<DamagedDirectory>().unwrap().newest_intact_time_us.unwrap();
        model.assert_cut(damaged.path(), Some(time_us / 1000 * 1000), time_us);
        if name == "head" {
            assert_eq!(time_us, newest_time_us);
            assert!(DirectoryWriter::open(damaged.path(), Some(LONG_RETENTION)).is_err());
            continue;
        }
        let mut writer = open_writer(damaged.path(), LONG_RETENTION);
        assert!(writer.needs_base());
        let repaired_time_us = (0..3).map(|_| model.advance(&mut writer)).max().unwrap();
        model.assert_cut(damaged.path(), None, repaired_time_us);
        model.assert_cut(damaged.path(), Some(time_us), time_us);
    }
    assert!(refusal_count >= 9, "refusal_count={refusal_count}");
}

#[test]
fn status_refuses_a_copy_whose_head_is_newer_than_its_changes() {
    let (directory, mut model) = (TempDir::new().unwrap(), Model::new(3));
    let mut writer = open_writer(directory.path(), LONG_RETENTION);
    for _ in 0..3 {
        model.commit_cut(&mut writer);
        let mut files = read_files(directory.path());
        let time_us = model.commit_cut(&mut writer);
        assert_eq!(get_directory_status(directory.path()).unwrap().newest_unix_time_us, time_us);
        files.insert("head".into(), fs::read(directory.path().join("head")).unwrap());
        let error = get_directory_status(create_directory(&files).path()).unwrap_err();
        assert!(format!("{error:#}").contains("pass --at"), "{error:#}");
    }
}

#[test]
fn writer_notices_a_file_that_vanishes_and_a_directory_that_is_replaced() {
    let (parent, mut model) = (TempDir::new().unwrap(), Model::new(1));
    let path = parent.path().join("backup");
    let mut writer = open_writer(&path, Duration::ZERO);
    writer.policy.min_merged_bytes = 0;
    let times_us = Vec::from_iter((0..4).map(|_| model.commit_cut(&mut writer)));
    writer.check_file_sizes().unwrap();
    fs::remove_file(path.join(format!("{}.changes", times_us[0]))).unwrap();
    let error = writer.check_file_sizes().unwrap_err();
    writer.handle_damage(error).unwrap();
    let time_us = model.commit_cut(&mut writer);
    model.assert_cut(&path, None, time_us);

    let (cut, ..) = model.write_cut(&writer);
    fs::rename(&path, parent.path().join("moved")).unwrap();
    let mut other_model = Model::new(2);
    let time_us = other_model.commit_cut(&mut open_writer(&path, LONG_RETENTION));
    assert!(writer.commit_cut(cut, Vec::new()).unwrap_err().to_string().contains("moved"));
    other_model.assert_cut(&path, None, time_us);
}

#[test]
fn changes_apply_only_to_the_cut_that_preceded_them() {
    let (directory, mut model) = (TempDir::new().unwrap(), Model::new(1));
    let mut writer = open_writer(directory.path(), Duration::ZERO);
    writer.policy.min_merged_bytes = 0;
    let times_us = Vec::from_iter((0..3).map(|_| model.commit_cut(&mut writer)));
    let get_path = |index: usize| directory.path().join(format!("{}.changes", times_us[index]));
    fs::rename(get_path(1), get_path(0)).unwrap();
    let error = read_cut(directory.path(), None).unwrap_err().downcast::<DamagedDirectory>();
    assert_eq!(error.unwrap().newest_intact_time_us, Some(times_us[0]));
}

#[test]
fn reader_beside_a_writer_gets_committed_cuts() {
    let (directory, mut model) = (TempDir::new().unwrap(), Model::new(3));
    let (mut writer, is_done) =
        (open_writer(directory.path(), Duration::ZERO), AtomicBool::new(false));
    model.advance(&mut writer);
    let cuts = std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            let mut cuts = vec![read_cut(directory.path(), None).unwrap()];
            while !is_done.load(SeqCst) {
                cuts.push(read_cut(directory.path(), None).unwrap());
            }
            cuts
        });
        (0..150).for_each(|_| _ = model.advance(&mut writer));
        is_done.store(true, SeqCst);
        reader.join().unwrap()
    });
    for (time_us, state) in cuts {
        let expected = model.cuts[&time_us].iter().filter(|(_, rows)| !rows.is_empty());
        assert!(expected.eq(&state));
    }
}

#[test]
fn directory_is_private_and_has_one_writer() {
    let (parent, mut model) = (TempDir::new().unwrap(), Model::new(1));
    let path = parent.path().join("backup");
    let mut writer = open_writer(&path, LONG_RETENTION);
    (0..10).for_each(|_| _ = model.advance(&mut writer));
    let get_mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(get_mode(&path), 0o700);
    assert!(read_files(&path).keys().all(|name| get_mode(&path.join(name)) == 0o600));
    let get_error =
        |path| DirectoryWriter::open(path, Some(LONG_RETENTION)).err().unwrap().to_string();
    assert!(get_error(&path).contains("another backup command"));
    assert!(get_error(parent.path()).contains("holds other files"));
}

#[test]
fn retention_and_id_outlast_a_restart_and_a_lost_retention_is_not_guessed() {
    let directory = TempDir::new().unwrap();
    let (path, mut writer) = (directory.path(), open_writer(directory.path(), LONG_RETENTION));
    writer.store_settings().unwrap();
    Model::new(0).commit_cut(&mut writer);
    let id = writer.get_id().unwrap();
    drop(writer);
    for (retention, expected) in
        [(None, LONG_RETENTION), (Some(Duration::ZERO), Duration::ZERO), (None, Duration::ZERO)]
    {
        let writer = DirectoryWriter::open(path, retention).unwrap();
        assert_eq!(Duration::from_micros(writer.policy.retention_us), expected);
        assert_eq!(writer.get_id().unwrap(), id);
        writer.store_settings().unwrap();
    }
    fs::write(path.join("settings"), "").unwrap();
    let error = DirectoryWriter::open(path, None).err().unwrap();
    assert!(error.to_string().contains("pass --retention"), "error={error}");
    DirectoryWriter::open(path, Some(LONG_RETENTION)).unwrap();
}
