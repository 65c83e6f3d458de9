//! Collects the damage that the scrub and the readers of snapshots find, and requests its repair.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

use vatwork_storage::rocks::{OpenError, measure_disk_space};
use vatwork_types::{ShardId, storage_status::StorageStatus};

use super::STORE_DIRECTORY_NAME;

/// Receives the damaged shards once the store should be rebuilt, and `None` once it should not.
pub(crate) type RepairCallback = Box<dyn Fn(Option<BTreeSet<ShardId>>) + Send + Sync>;

pub(super) struct Findings {
    data_directory: PathBuf,
    status: Mutex<StorageStatus>,
    /// Each finding since the scrub's last pass ended, and the shard whose rows it costs.
    recent_findings: Mutex<Vec<(String, Option<ShardId>)>>,
    set_repair: RepairCallback,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl Findings {
    pub fn new(data_directory: PathBuf, status: StorageStatus, set_repair: RepairCallback) -> Self {
        Self {
            data_directory,
            status: status.into(),
            recent_findings: Mutex::default(),
            set_repair,
        }
    }

    /// The event loop takes this lock too, so no I/O may happen under it.
    pub fn lock_status(&self) -> MutexGuard<'_, StorageStatus> {
        lock(&self.status)
    }

    /// `shard` is `None` if the running store can still copy everything that it needs.
    pub fn report_damage(&self, error: &OpenError, shard: Option<ShardId>) {
        let finding = match shard {
            Some(shard) => format!("the rows of shard={shard} are unreadable: {error}"),
            None => error.to_string(),
        };
        let mut recent_findings = lock(&self.recent_findings);
        recent_findings.push((finding.clone(), shard));
        self.lock_status().damaged_shards.extend(shard);
        let is_new = self.lock_status().findings.insert(finding.clone());
        if is_new {
            tracing::error!(finding, "found damage in the store");
        }
        self.update_repair();
    }

    /// Drops the findings that a whole pass has not repeated, such as those in a released segment.
    pub fn finish_pass(&self) {
        let mut recent_findings = lock(&self.recent_findings);
        let mut status = self.lock_status();
        status.damaged_shards = recent_findings.iter().filter_map(|&(_, shard)| shard).collect();
        status.findings = recent_findings.drain(..).map(|(finding, _)| finding).collect();
        drop(status);
        self.update_repair();
    }

    /// The caller holds `recent_findings`, which keeps the calls of `set_repair` in order.
    fn update_repair(&self) {
        let is_damaged = !self.lock_status().findings.is_empty();
        let reason = is_damaged.then(|| self.describe_missing_space()).flatten();
        let mut status = self.lock_status();
        (self.set_repair)((is_damaged && reason.is_none()).then(|| status.damaged_shards.clone()));
        status.repair_waiting_for = reason;
    }

    /// A repair writes a second copy of the store.
    fn describe_missing_space(&self) -> Option<String> {
        let store_bytes = measure_directory(&self.data_directory.join(STORE_DIRECTORY_NAME));
        let available_bytes = measure_disk_space(&self.data_directory).ok()?.get_available_bytes();
        (available_bytes < store_bytes).then(|| {
            format!(
                "it needs byte_count={store_bytes} of disk space, and {available_bytes} are free"
            )
        })
    }
}

/// The size of the files in `directory` and below it.
fn measure_directory(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    entries.map(measure_entry).sum()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn repair_is_withdrawn_once_a_whole_pass_finds_nothing() {
        let (directory, (sender, requests)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let set_repair = Box::new(move |shards| sender.send(shards).unwrap());
        let findings = Findings::new(directory.path().into(), StorageStatus::default(), set_repair);
        let error = OpenError::Damaged { directory: "state".into(), message: "bad block".into() };
        findings.report_damage(&error, None);
        findings.report_damage(&error, Some(ShardId(2)));
        findings.finish_pass();
        assert_eq!(findings.lock_status().findings.len(), 2);
        findings.finish_pass();
        let damaged = Some(BTreeSet::from([ShardId(2)]));
        let expected = [Some(BTreeSet::new()), damaged.clone(), damaged, None];
        assert_eq!(Vec::from_iter(requests.try_iter()), expected);
    }
}
