//! Tracks which of a session's names and stored results the application can still use.

use std::{
    mem,
    ops::Range,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;
use vatwork_abi::{LocalName, limits::MAX_SLOT_COUNT};
use vatwork_types::session::{Command, RequestOptions};

const DISCARD_BATCH_LENGTH: usize = 256;

#[derive(Default)]
pub(crate) struct NameTable {
    state: Mutex<TableState>,
    /// Signalled when there is something to discard or release.
    pub garbage_signal: Notify,
    /// Signalled when [`DISCARD_BATCH_LENGTH`] results can be discarded.
    pub batch_signal: Notify,
}

#[derive(Default)]
struct TableState {
    reference_counts: FxHashMap<LocalName, usize>,
    /// Names that the application holds in raw form, so that their use cannot be counted.
    pinned_names: FxHashSet<LocalName>,
    /// Names that the application has released, as opposed to dropped.
    released_names: FxHashSet<LocalName>,
    /// Candidates for release.
    dropped_names: FxHashSet<LocalName>,
    finished_sequences: Vec<u64>,
    /// The names whose automatic release is unanswered.
    releasing_names: Vec<LocalName>,
    release_logs: Vec<Weak<ReleaseLog>>,
}

/// The names whose releases overlap one import request.
pub(crate) type ReleaseLog = Mutex<FxHashSet<LocalName>>;

impl TableState {
    fn log_releases(&self, names: &[LocalName]) {
        self.release_logs.iter().filter_map(Weak::upgrade).for_each(|log| log.lock().extend(names));
    }
}

/// What one round of cleanup frees.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Garbage {
    pub result_ranges: Vec<Range<u64>>,
    pub names: Vec<LocalName>,
}

/// Counts as a reference to each name in a command. A release then cannot overtake the command.
pub(crate) struct NameLease {
    table: Arc<NameTable>,
    target: Option<LocalName>,
    other_names: Vec<LocalName>,
}

impl Drop for NameLease {
    fn drop(&mut self) {
        let names = self.target.iter().chain(&self.other_names);
        names.for_each(|name| self.table.remove_reference(*name));
    }
}

impl NameTable {
    /// Skips the names that this table does not know, since it never releases those.
    pub fn lease_names(self: &Arc<Self>, command: &Command) -> NameLease {
        let (target, other_names) = match command {
            Command::Call { target, arguments, .. } | Command::Send { target, arguments, .. } => {
                (Some(*target), &arguments.slots[..])
            }
            Command::Watch { promise: name } | Command::Monitor { object: name } => {
                (Some(*name), &[][..])
            }
            Command::CheckProof { proof, object } => (Some(*object), std::slice::from_ref(proof)),
            Command::Release { .. } => (None, &[][..]),
        };
        let TableState { reference_counts, pinned_names, .. } = &mut *self.state.lock();
        let mut add_reference = |name: &LocalName| {
            match reference_counts.get_mut(name) {
                Some(count) => *count += 1,
                None if pinned_names.contains(name) => _ = reference_counts.insert(*name, 1),
                None => return false,
            }
            true
        };
        let target = target.filter(&mut add_reference);
        let other_names = other_names.iter().copied().filter(add_reference).collect();
        NameLease { table: self.clone(), target, other_names }
    }

    /// Cancels a pending release, which would otherwise apply when this reference is dropped.
    pub fn add_reference(&self, name: LocalName) {
        let mut state = self.state.lock();
        state.released_names.remove(&name);
        *state.reference_counts.entry(name).or_default() += 1;
    }

    pub fn remove_reference(&self, name: LocalName) {
        let mut state = self.state.lock();
        let count = state.reference_counts.get_mut(&name).expect("each reference is counted");
        *count -= 1;
        if *count == 0 {
            state.reference_counts.remove(&name);
            state.dropped_names.insert(name);
            self.garbage_signal.notify_one();
        }
    }

    pub fn is_any_referenced(&self, names: &[LocalName]) -> bool {
        let state = self.state.lock();
        names.iter().any(|name| state.reference_counts.contains_key(name))
    }

    pub fn pin_names(&self, names: impl IntoIterator<Item = LocalName>) {
        let mut state = self.state.lock();
        for name in names {
            state.released_names.remove(&name);
            state.pinned_names.insert(name);
        }
    }

    pub fn unpin_names(&self, names: &[LocalName]) {
        let mut state = self.state.lock();
        for name in names {
            state.pinned_names.remove(name);
        }
    }

    pub fn mark_released(&self, names: &[LocalName]) {
        let mut state = self.state.lock();
        state.released_names.extend(names);
        state.dropped_names.extend(names);
        self.garbage_signal.notify_one();
    }

    /// Returns the commands that release `names`. Those that were only dropped stay held if another
    /// process may have them.
    pub fn create_releases(&self, names: Vec<LocalName>) -> Vec<(RequestOptions, Command)> {
        let mut state = self.state.lock();
        let (released_names, dropped_names): (Vec<_>, Vec<_>) =
            names.into_iter().partition(|name| state.released_names.remove(name));
        let mut releases = Vec::new();
        for (names, keeps_shared_names) in [(released_names, false), (dropped_names, true)] {
            let options = RequestOptions { keeps_shared_names, ..RequestOptions::default() };
            let create_release =
                |names: &[_]| (options, Command::Release { names: names.to_vec() });
            releases.extend(names.chunks(MAX_SLOT_COUNT).map(create_release));
        }
        releases
    }

    /// Records that the result of `sequence`, which mentions `names`, will not be read again.
    pub fn finish_command(&self, sequence: u64, names: impl Iterator<Item = LocalName>) {
        let mut state = self.state.lock();
        state.dropped_names.extend(names);
        state.finished_sequences.push(sequence);
        match state.finished_sequences.len() {
            1 => self.garbage_signal.notify_one(),
            DISCARD_BATCH_LENGTH => self.batch_signal.notify_one(),
            _ => {}
        }
    }

    pub fn take_garbage(&self) -> Garbage {
        let mut state = self.state.lock();
        let names = mem::take(&mut state.dropped_names);
        let mut sequences = mem::take(&mut state.finished_sequences);
        drop(state);
        sequences.sort_unstable();
        let runs = sequences.chunk_by(|previous, next| previous + 1 == *next);
        let result_ranges = runs.map(|run| run[0]..run[0] + run.len() as u64).collect();
        Garbage { result_ranges, names: names.into_iter().collect() }
    }

    /// Removes from `names` those that are in use, and those that the next round will consider.
    /// The others count as being released until [`Self::finish_releases`].
    pub fn retain_unused_names(&self, names: &mut Vec<LocalName>) {
        let mut state = self.state.lock();
        names.retain(|name| {
            !state.reference_counts.contains_key(name)
                && !state.pinned_names.contains(name)
                && !state.dropped_names.contains(name)
        });
        state.log_releases(names);
        state.releasing_names.clone_from(names);
    }

    pub fn finish_releases(&self) {
        self.state.lock().releasing_names = Vec::new();
    }

    pub fn log_releases(&self, names: &[LocalName]) {
        self.state.lock().log_releases(names);
    }

    /// The log receives each released name until it is dropped.
    pub fn start_release_log(&self) -> Arc<ReleaseLog> {
        let mut state = self.state.lock();
        let log = Arc::new(Mutex::new(state.releasing_names.iter().copied().collect()));
        // Pruning only before a reallocation takes amortized constant time.
        if state.release_logs.len() == state.release_logs.capacity() {
            state.release_logs.retain(|log| log.strong_count() > 0);
        }
        state.release_logs.push(Arc::downgrade(&log));
        log
    }
}
