//! Bounds what one owner has in the log ahead of the next commit of any other.
//!
//! Fair shares of time do not: an owner that is alone on the thread writes faster than replicas
//! store. So the tasks of a spawn tree are set aside while its unapplied bytes fill its window.

use std::collections::{BTreeMap, VecDeque, hash_map::Entry};

use rustc_hash::FxHashMap;
use vatwork_types::ComponentId;

use super::{BulkWindow, Task, TaskKind};
use crate::{
    identity::HolderId,
    trees::Owners,
    tuning::{BULK_STEP_BYTES, WRITE_WINDOW_BYTES},
};

/// The root of a spawn tree, or a session. Roots of different shards can have the same value, by a
/// coincidence of their random epochs, and then share a window.
type Root = HolderId;

struct Charge {
    batch_number: u64,
    root: Root,
    byte_count: u64,
}

#[derive(Default)]
pub struct WriteWindows {
    pub bulk_window: BulkWindow,
    /// The sums of `charges`.
    unapplied_bytes: FxHashMap<Root, u64>,
    charges: VecDeque<Charge>,
    /// Each root whose window is full, with those of its tasks that have been set aside.
    full_windows: BTreeMap<Root, BTreeMap<Task, Owners>>,
    /// Each root with an unapplied step that exceeds a whole window, and whether another root has written since.
    overdrawn_roots: BTreeMap<Root, bool>,
}

/// All exports share one window. In that of its spawn tree, an export would hold the deliveries of the whole tree.
const EXPORT_ROOT: Root = HolderId { counter: u64::MAX, ..HolderId::KERNEL };

fn get_root(task: Task, owners: &[ComponentId]) -> Root {
    match task.kind {
        TaskKind::ImageExport => EXPORT_ROOT,
        _ => owners.first().map_or(task.owner, |root| HolderId::from_home(*root)),
    }
}

impl WriteWindows {
    /// Returns whether the window is full. The shard's own tasks serve all owners, and have none.
    pub fn add_bytes(
        &mut self,
        (task, owners): (Task, &[ComponentId]),
        byte_count: u64,
        batch_number: u64,
    ) -> bool {
        let root = get_root(task, owners);
        if byte_count == 0 || root == HolderId::KERNEL {
            return false;
        }
        for (overdrawn_root, is_contended) in &mut self.overdrawn_roots {
            *is_contended |= *overdrawn_root != root;
        }
        if byte_count >= WRITE_WINDOW_BYTES {
            self.overdrawn_roots.entry(root).or_default();
        }
        // Bulk data fills the window when it reaches the measured size, whether smaller or larger.
        let byte_count = match byte_count >= BULK_STEP_BYTES {
            true => byte_count * WRITE_WINDOW_BYTES / self.bulk_window.get_byte_count(),
            false => byte_count,
        };
        match self.charges.back_mut() {
            Some(last) if (last.batch_number, last.root) == (batch_number, root) => {
                last.byte_count += byte_count;
            }
            _ => self.charges.push_back(Charge { batch_number, root, byte_count }),
        }
        let total_bytes = self.unapplied_bytes.entry(root).or_default();
        *total_bytes += byte_count;
        let is_full = *total_bytes >= WRITE_WINDOW_BYTES;
        if is_full {
            self.full_windows.entry(root).or_default();
        }
        is_full
    }

    /// Returns whether it has set `task` aside.
    pub fn hold_task(&mut self, task: Task, owners: &Owners) -> bool {
        let tasks = self.full_windows.get_mut(&get_root(task, owners));
        tasks.map(|tasks| tasks.insert(task, owners.clone())).is_some()
    }

    /// Ends the charges of the batches in `batch_numbers`, which must be the first or the last ones.
    /// Returns the tasks that can run again, each with whether it first pauses for an overdraft.
    pub fn release_batches(
        &mut self,
        batch_numbers: std::ops::RangeInclusive<u64>,
    ) -> Vec<(Task, Owners, bool)> {
        let is_released = |charge: &mut Charge| batch_numbers.contains(&charge.batch_number);
        while let Some(Charge { root, byte_count, .. }) =
            self.charges.pop_front_if(is_released).or_else(|| self.charges.pop_back_if(is_released))
        {
            if let Entry::Occupied(mut total) = self.unapplied_bytes.entry(root) {
                *total.get_mut() -= byte_count;
                if *total.get() == 0 {
                    total.remove();
                }
            }
        }
        let has_room = |root: &Root, _: &mut _| {
            self.unapplied_bytes.get(root).is_none_or(|bytes| *bytes < WRITE_WINDOW_BYTES)
        };
        let mut released_tasks = Vec::new();
        for (root, tasks) in self.full_windows.extract_if(.., has_room) {
            let has_pause = self.overdrawn_roots.remove(&root).unwrap_or(false);
            released_tasks
                .extend(tasks.into_iter().map(|(task, owners)| (task, owners, has_pause)));
        }
        self.overdrawn_roots.retain(|root, _| self.unapplied_bytes.contains_key(root));
        released_tasks
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::ShardId;

    use super::*;
    use crate::scheduler::WorkClass;

    fn create_task(counter: u64) -> Task {
        let owner = HolderId { counter, ..HolderId::KERNEL };
        Task::new(TaskKind::Deliveries, owner, WorkClass::Foreground)
    }

    #[test]
    fn full_window_holds_its_tree_until_enough_is_applied_and_no_other() {
        let (mut windows, owners) = (WriteWindows::default(), Owners::default());
        let [root, child, bystander] = [1, 2, 3].map(create_task);
        let half_bytes = windows.bulk_window.get_byte_count() / 2;
        let ancestors = [root.owner.to_component(ShardId(1))];
        assert!(!windows.add_bytes((root, &[]), 1, 1));
        assert!(!windows.add_bytes((child, &ancestors), half_bytes, 2));
        assert!(windows.add_bytes((child, &ancestors), half_bytes, 3));
        assert!(windows.hold_task(root, &owners));
        assert!(!windows.hold_task(bystander, &owners));

        assert_eq!(windows.release_batches(0..=1).len(), 0);
        assert!(matches!(windows.release_batches(3..=3)[..], [(task, _, false)] if task == root));
        assert!(!windows.hold_task(root, &owners));
    }

    #[test]
    fn export_holds_the_other_exports_and_no_task_of_its_tree() {
        let (mut windows, owners) = (WriteWindows::default(), Owners::default());
        let [delivery, other_delivery] = [1, 2].map(create_task);
        let [export, other_export] =
            [delivery, other_delivery].map(|task| Task { kind: TaskKind::ImageExport, ..task });
        assert!(windows.add_bytes((export, &[]), windows.bulk_window.get_byte_count(), 1));
        assert!(windows.hold_task(other_export, &owners));
        assert!(!windows.hold_task(delivery, &owners));
    }

    #[test]
    fn overdraft_pauses_its_tree_only_if_another_has_written_meanwhile() {
        for is_contended in [false, true] {
            let (mut windows, [writer, bystander]) =
                (WriteWindows::default(), [1, 2].map(create_task));
            assert!(windows.add_bytes((writer, &[]), WRITE_WINDOW_BYTES, 1));
            assert!(windows.hold_task(writer, &Owners::default()));
            windows.add_bytes((bystander, &[]), is_contended.into(), 2);
            assert!(
                matches!(windows.release_batches(0..=1)[..], [(_, _, has_pause)] if has_pause == is_contended)
            );
            assert!(windows.overdrawn_roots.is_empty());
        }
    }
}
