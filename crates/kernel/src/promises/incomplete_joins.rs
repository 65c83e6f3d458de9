//! Holds a termination proof for the incomplete joins that already have a result of the terminated component.
//!
//! A join is queued only when its last member settles, which can itself depend on the proof's handler. Each
//! result therefore holds proofs for at most [`JOINED_RESULT_TIMEOUT`], which a new leader begins again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatwork_abi::LocalName;
use vatwork_types::{ComponentId, MonotonicTime};

use crate::{
    Kernel,
    delivery::held_results::{Source, iter_preceding_sources, list_sources},
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{rows::Subscription, schema::IncompleteJoinKey},
};

const JOINED_RESULT_TIMEOUT: Duration = Duration::from_secs(10);
const TIMEOUT_TASK: Task = Task::for_shard(TaskKind::JoinTimeouts, WorkClass::Sweep);

/// A component, its join, and a number among those of [pending watches](super::pending_watches).
type ResultKey = (HolderId, LocalName, u64);

#[derive(Default)]
pub struct IncompleteJoins {
    results: BTreeMap<ResultKey, (MonotonicTime, Vec<Source>)>,
    numbers: BTreeSet<(HolderId, Source, u64)>,
    deadlines: BTreeSet<(MonotonicTime, ResultKey)>,
}

impl IncompleteJoins {
    /// Finds a joined result of `component` before `number_end` that an event with `proofs` has to follow.
    pub fn find_number(
        &self,
        component: HolderId,
        proofs: &[ComponentId],
        number_end: u64,
    ) -> Option<u64> {
        iter_preceding_sources(proofs).find_map(|source| {
            let range = (component, source, 0)..(component, source, number_end);
            Some(self.numbers.range(range).next_back()?.2)
        })
    }

    fn find_result(&self, component: HolderId, name: LocalName) -> Option<ResultKey> {
        Some(*self.results.range((component, name, 0)..(component, name, u64::MAX)).next()?.0)
    }
}

impl Kernel {
    pub(crate) fn load_incomplete_joins(&mut self) {
        for IncompleteJoinKey(component, name) in self.store.load_table() {
            for subscription in self.get_watcher_mut(component, name).subscriptions.clone() {
                self.add_joined_result(component, name, subscription);
            }
        }
    }

    /// `subscription` is about to notify the watcher `name`.
    pub(super) fn update_incomplete_join(
        &mut self,
        component: HolderId,
        name: LocalName,
        subscription: Subscription,
    ) {
        match self.get_watcher_mut(component, name).unsettled_count {
            1 => self.remove_incomplete_join(component, name),
            _ => self.add_joined_result(component, name, subscription),
        }
    }

    /// Does nothing unless the promise of `subscription` has an outcome that a component can have sent.
    fn add_joined_result(
        &mut self,
        component: HolderId,
        name: LocalName,
        subscription: Subscription,
    ) {
        let Some(origin) = self.find_origin(subscription.promise) else { return };
        let sources = list_sources(&[origin], &[]);
        let number = self.pending_watches.assign_number(subscription);
        let (key, deadline) =
            ((component, name, number), self.now.monotonic + JOINED_RESULT_TIMEOUT);
        if self.store.get(IncompleteJoinKey(component, name)).is_none() {
            self.store.insert(IncompleteJoinKey(component, name), ());
        }
        let joins = &mut self.pending_watches.joins;
        joins.numbers.extend(sources.iter().map(|source| (component, *source, number)));
        joins.deadlines.insert((deadline, key));
        joins.results.insert(key, (deadline, sources));
        self.wake_task_at(TIMEOUT_TASK, deadline);
    }

    /// The join is complete or cancelled.
    pub(super) fn remove_incomplete_join(&mut self, component: HolderId, name: LocalName) {
        while let Some(key) = self.pending_watches.joins.find_result(component, name) {
            self.remove_joined_result(key);
        }
    }

    fn remove_joined_result(&mut self, key @ (component, name, number): ResultKey) {
        let joins = &mut self.pending_watches.joins;
        let (deadline, sources) = joins.results.remove(&key).expect("joined result is indexed");
        joins.deadlines.remove(&(deadline, key));
        for source in sources {
            joins.numbers.remove(&(component, source, number));
        }
        if joins.find_result(component, name).is_none() {
            self.store.remove(IncompleteJoinKey(component, name));
        }
        self.release_waiting_lanes((component, number));
    }

    pub(crate) fn run_join_timeout_step(&mut self) -> TaskState {
        match self.pending_watches.joins.deadlines.first().copied() {
            Some((deadline, key)) if deadline <= self.now.monotonic => {
                self.remove_joined_result(key);
                TaskState::Ready
            }
            first => TaskState::from_deadline(first.map(|(deadline, _)| deadline)),
        }
    }
}
