//! Closes idle pairs, and removes the nodes that nothing needs.
//!
//! A node is reviewed after it has lost a dependent or a reference, so the work follows the changes. A review
//! reads a [count](crate::storage::reference_counts) and seeks twice in `import_names`. The schedule is
//! volatile, so a new leader reviews every node once.

use std::{collections::BTreeSet, time::Duration};

use rustc_hash::FxHashMap;
use vatwork_types::{ComponentId, MonotonicTime, ShardId};

use super::weak_imports::is_weak_import;
use crate::{
    Kernel,
    identity::Identity,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange,
        schema::{ImportNameKey, SessionKey, TreeNodeKey},
    },
    tuning::STEP_TIME_NS,
};

/// A pair closes once it has carried no reference for this long.
const PAIR_TIMEOUT: Duration = Duration::from_secs(10);
/// Jobs are due at multiples of this, so that their items share frames and repeated reviews coincide.
const JOB_PERIOD_US: u64 = 1_000_000;
/// Separates the steps of a table scan, which thus takes at most 5% of a thread.
const SCAN_PAUSE: Duration = Duration::from_nanos(19 * STEP_TIME_NS);
const PAGE_ROW_COUNT: usize = 16;
pub(super) const TREE_TASK: Task = Task::for_shard(TaskKind::ReferenceTrees, WorkClass::Garbage);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    ClosePair(ComponentId, ShardId),
    ReviewNode(ComponentId),
    ReviewInheritedNodes,
}

/// What a unit of the task's work was.
enum Progress {
    /// It is proportional to recent changes.
    Change,
    /// It is proportional to a table.
    Scan,
}

struct OpenPair {
    last_use_time: MonotonicTime,
    /// Of its `ClosePair`.
    job_time: MonotonicTime,
}

#[derive(Default)]
pub(super) struct Reviews {
    jobs: BTreeSet<(MonotonicTime, Job)>,
    open_pairs: FxHashMap<(ComponentId, ShardId), OpenPair>,
    /// The node under review, and the ranges of `import_names` that may hold a reference of it.
    search: Option<(ComponentId, Vec<KeyRange>)>,
    /// The nodes that a new leader has yet to review.
    inherited_nodes: KeyRange,
}

impl Reviews {
    pub(super) fn remove_pair(&mut self, component: ComponentId, peer: ShardId) {
        if let Some(pair) = self.open_pairs.remove(&(component, peer)) {
            self.jobs.remove(&(pair.job_time, Job::ClosePair(component, peer)));
        }
    }
}

impl Kernel {
    /// Returns the time at which `job` runs, which is after `time`.
    fn schedule_tree_job(&mut self, time: MonotonicTime, job: Job) -> MonotonicTime {
        let time = MonotonicTime((time.0 + 1).next_multiple_of(JOB_PERIOD_US));
        let jobs = &mut self.ordering.reference_trees.reviews.jobs;
        let is_first = jobs.first().is_none_or(|(first_time, _)| time < *first_time);
        jobs.insert((time, job));
        if is_first {
            self.wake_task_at(TREE_TASK, time);
        }
        time
    }

    /// The pairs that this leader uses meanwhile stay open.
    pub(super) fn schedule_inherited_reviews(&mut self) {
        let mut range = KeyRange::from_prefix::<TreeNodeKey>(());
        if !self.store.scan_bounded_page::<TreeNodeKey>(&mut range, 1).is_empty()
            || !range.is_empty()
        {
            self.schedule_tree_job(self.now.monotonic + PAIR_TIMEOUT, Job::ReviewInheritedNodes);
        }
    }

    /// Returns whether the pair is known to be open.
    pub(super) fn renew_pair(&mut self, component: ComponentId, peer: ShardId) -> bool {
        let pair = self.ordering.reference_trees.reviews.open_pairs.get_mut(&(component, peer));
        pair.map(|pair| pair.last_use_time = self.now.monotonic).is_some()
    }

    pub(super) fn begin_pair_timeout(&mut self, component: ComponentId, peer: ShardId) {
        self.schedule_pair_timeout(component, peer, self.now.monotonic);
    }

    fn schedule_pair_timeout(
        &mut self,
        component: ComponentId,
        peer: ShardId,
        last_use_time: MonotonicTime,
    ) {
        let job = Job::ClosePair(component, peer);
        let job_time = self.schedule_tree_job(last_use_time + PAIR_TIMEOUT, job);
        let pairs = &mut self.ordering.reference_trees.reviews.open_pairs;
        pairs.insert((component, peer), OpenPair { last_use_time, job_time });
    }

    /// Also ends a running review, whose search may have missed a reference that has moved.
    pub(super) fn request_review(&mut self, component: ComponentId) {
        self.ordering.reference_trees.reviews.search.take_if(|search| search.0 == component);
        self.schedule_tree_job(self.now.monotonic, Job::ReviewNode(component));
    }

    pub(crate) fn review_if_independent(&mut self, component: ComponentId) {
        match self.find_node(component).filter(|node| !node.has_dependents()) {
            Some(node) if node.parent.is_none() => self.leave_tree(component),
            Some(_) => self.request_review(component),
            None => {}
        }
    }

    /// An import of `identity` has ended.
    pub(crate) fn review_released_import(&mut self, identity: Identity) {
        if let Some(component) = identity.get_receiver()
            && component.shard != self.shard
        {
            // The reference may have moved to a row that the registration's scan has passed.
            self.register_reference(component);
            self.review_if_independent(component);
        }
    }

    /// Follows each flush of the store.
    pub(crate) fn review_released_references(&mut self) {
        for component in self.store.take_released_components() {
            self.review_if_independent(component);
        }
    }

    pub(in crate::ordering) fn run_reference_tree_step(&mut self) -> TaskState {
        let mut has_scanned = false;
        while let Some(progress) = self.advance_tree_work() {
            has_scanned |= matches!(progress, Progress::Scan);
            if !self.has_step_budget() {
                let pause = if has_scanned { SCAN_PAUSE } else { Duration::ZERO };
                return TaskState::IdleUntil(self.now.monotonic + pause);
            }
        }
        let jobs = &self.ordering.reference_trees.reviews.jobs;
        TaskState::from_deadline(jobs.first().map(|(time, _)| *time))
    }

    /// Returns `None` if nothing is due.
    fn advance_tree_work(&mut self) -> Option<Progress> {
        if self.advance_registration_scan() {
            return Some(Progress::Scan);
        }
        let (reviews, now) = (&mut self.ordering.reference_trees.reviews, self.now.monotonic);
        if let Some((component, ranges)) = reviews.search.take() {
            return Some(self.advance_review(component, ranges));
        }
        if reviews.jobs.first().is_some_and(|(time, _)| *time <= now) {
            let (_, job) = reviews.jobs.pop_first()?;
            self.run_tree_job(job);
            return Some(Progress::Change);
        }
        if reviews.inherited_nodes.is_empty() {
            return None;
        }
        self.review_inherited_page();
        Some(Progress::Scan)
    }

    fn run_tree_job(&mut self, job: Job) {
        let round = self.get_registration_round();
        let reviews = &mut self.ordering.reference_trees.reviews;
        match job {
            Job::ClosePair(component, peer) => {
                let pair = reviews.open_pairs.remove(&(component, peer)).expect("job has a pair");
                match pair.last_use_time + PAIR_TIMEOUT <= self.now.monotonic {
                    true => self.close_pair(component, peer),
                    false => self.schedule_pair_timeout(component, peer, pair.last_use_time),
                }
            }
            Job::ReviewNode(component) => {
                let ranges = vec![
                    KeyRange::from_prefix::<ImportNameKey>(Identity::Admin(component)),
                    KeyRange::from_imported_objects(component),
                ];
                reviews.search = Some((component, ranges));
            }
            Job::ReviewInheritedNodes => {
                reviews.inherited_nodes = KeyRange::from_prefix::<TreeNodeKey>(round);
            }
        }
    }

    fn review_inherited_page(&mut self) {
        let range = &mut self.ordering.reference_trees.reviews.inherited_nodes;
        for (key, node) in self.store.scan_bounded_page::<TreeNodeKey>(range, PAGE_ROW_COUNT) {
            let TreeNodeKey(_, component) = key;
            for peer in node.open_receivers {
                let pairs = &self.ordering.reference_trees.reviews.open_pairs;
                if !pairs.contains_key(&(component, peer)) {
                    self.close_pair(component, peer);
                }
            }
            self.review_if_independent(component);
        }
    }

    /// Whatever keeps the node requests another review when it ends.
    fn advance_review(&mut self, component: ComponentId, mut ranges: Vec<KeyRange>) -> Progress {
        if self.is_pinned_in_tree(component)
            || self.find_node(component).is_none_or(|node| node.has_dependents())
        {
            return Progress::Change;
        }
        // The counts come first, because a reference can move from their tables to an import unnoticed.
        let progress = if !self.store.advance_reference_counts(self.shard) {
            Progress::Scan
        } else if self.store.has_counted_references(component) {
            return Progress::Change;
        } else if let Some(range) = ranges.last_mut() {
            let import = self.store.scan_bounded_page::<ImportNameKey>(range, 1).pop();
            ranges.pop_if(|range| range.is_empty());
            match import {
                Some((ImportNameKey(identity, holder), _)) => {
                    if !holder.is_session()
                        || !is_weak_import(identity, holder, self.store.get(SessionKey(holder)))
                    {
                        return Progress::Change;
                    }
                    Progress::Scan
                }
                None => Progress::Change,
            }
        } else {
            self.leave_tree(component);
            return Progress::Change;
        };
        self.ordering.reference_trees.reviews.search = Some((component, ranges));
        progress
    }
}
