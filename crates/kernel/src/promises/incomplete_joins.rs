//! Holds a termination proof for the incomplete joins that already have a result of the terminated component.
//!
//! A join is queued only when its last member settles, which can itself depend on the proof's handler. Each
//! result therefore holds the proof for at most [`JOINED_RESULT_TIMEOUT`]. Rows name only the deciders, so that
//! a takeover reads no join, and a new leader holds their proofs for that whole time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatwork_abi::LocalName;
use vatwork_types::{ComponentId, MonotonicTime};

use crate::{
    Kernel,
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{rows::Subscription, schema::JoinedDeciderKey},
};

const JOINED_RESULT_TIMEOUT: Duration = Duration::from_secs(10);
const TIMEOUT_TASK: Task = Task::for_shard(TaskKind::JoinTimeouts, WorkClass::Sweep);

/// A component and its join. `None` stands for the joins that had results under an earlier leader.
type JoinId = (HolderId, Option<LocalName>);

#[derive(Default)]
pub struct IncompleteJoins {
    /// For each decider of a join's results, a number among those of [pending watches](super::pending_watches),
    /// and the deadline.
    results: BTreeMap<JoinId, BTreeMap<ComponentId, (u64, MonotonicTime)>>,
    numbers: BTreeSet<(HolderId, ComponentId, u64, Option<LocalName>)>,
    deadlines: BTreeSet<(MonotonicTime, JoinId, ComponentId)>,
}

impl IncompleteJoins {
    /// Finds a joined result of `component` before `number_end` that an event with `proofs` has to follow.
    pub fn find_number(
        &self,
        component: HolderId,
        proofs: &[ComponentId],
        number_end: u64,
    ) -> Option<u64> {
        proofs.iter().find_map(|&decider| {
            let range = (component, decider, 0, None)..(component, decider, number_end, None);
            Some(self.numbers.range(range).next_back()?.2)
        })
    }
}

impl Kernel {
    pub(crate) fn load_incomplete_joins(&mut self) {
        for JoinedDeciderKey(component, decider) in self.store.load_table() {
            let number = self.pending_watches.allocate_numbers(1);
            self.add_joined_result((component, None), decider, number);
        }
    }

    /// `subscription` is about to notify the watcher `name`.
    pub(super) fn update_incomplete_join(
        &mut self,
        component: HolderId,
        name: LocalName,
        subscription: Subscription,
    ) {
        if self.get_watcher_mut(component, name).unsettled_count == 1 {
            return self.remove_incomplete_join(component, name);
        }
        let row = self.store.get_promise(subscription.promise);
        let Some(origin) = row.find_origin(subscription.promise) else { return };
        // An origin omits a callee that made a tail call, and one that relayed the result after its proof. The
        // second must not extend its deadline.
        let join = (component, Some(name));
        let results = self.pending_watches.joins.results.get(&join);
        let callee =
            row.callee.filter(|callee| results.is_none_or(|results| !results.contains_key(callee)));
        let mut deciders = BTreeSet::from_iter([callee, origin.decider].into_iter().flatten());
        deciders.extend(origin.followers.as_slice());
        let number = self.pending_watches.assign_number(subscription);
        for decider in deciders {
            self.add_joined_result(join, decider, number);
        }
    }

    /// A further result of `decider` extends the deadline, and keeps the lower number.
    fn add_joined_result(
        &mut self,
        join @ (component, name): JoinId,
        decider: ComponentId,
        number: u64,
    ) {
        let number = self.remove_joined_result(join, decider).unwrap_or(number).min(number);
        let deadline = self.now.monotonic + JOINED_RESULT_TIMEOUT;
        if self.store.get(JoinedDeciderKey(component, decider)).is_none() {
            self.store.insert(JoinedDeciderKey(component, decider), ());
        }
        let joins = &mut self.pending_watches.joins;
        joins.results.entry(join).or_default().insert(decider, (number, deadline));
        joins.numbers.insert((component, decider, number, name));
        joins.deadlines.insert((deadline, join, decider));
        self.wake_task_at(TIMEOUT_TASK, deadline);
    }

    /// The join is complete or cancelled.
    pub(super) fn remove_incomplete_join(&mut self, component: HolderId, name: LocalName) {
        let join = (component, Some(name));
        let Some(results) = self.pending_watches.joins.results.get(&join) else { return };
        for decider in Vec::from_iter(results.keys().copied()) {
            self.remove_joined_result(join, decider);
        }
    }

    /// Returns its number.
    fn remove_joined_result(
        &mut self,
        join @ (component, name): JoinId,
        decider: ComponentId,
    ) -> Option<u64> {
        let joins = &mut self.pending_watches.joins;
        let results = joins.results.get_mut(&join)?;
        let (number, deadline) = results.remove(&decider)?;
        if results.is_empty() {
            joins.results.remove(&join);
        }
        joins.numbers.remove(&(component, decider, number, name));
        joins.deadlines.remove(&(deadline, join, decider));
        if joins.find_number(component, &[decider], u64::MAX).is_none() {
            self.store.remove(JoinedDeciderKey(component, decider));
        }
        self.release_waiting_lanes((component, number));
        Some(number)
    }

    pub(crate) fn run_join_timeout_step(&mut self) -> TaskState {
        match self.pending_watches.joins.deadlines.first().copied() {
            Some((deadline, join, decider)) if deadline <= self.now.monotonic => {
                self.remove_joined_result(join, decider);
                TaskState::Ready
            }
            first => TaskState::from_deadline(first.map(|(deadline, ..)| deadline)),
        }
    }
}
