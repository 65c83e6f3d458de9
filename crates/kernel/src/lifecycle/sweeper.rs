//! Cleans up after ended incarnations, components and sessions, in tasks that they own.
//!
//! Each job is a key range with a durable cursor. Its rows are logically dead before the job starts,
//! so its progress changes no outcome. Entries and elements are only read, to release what they
//! hold, and then removed by one range deletion: the log does not grow with their number.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use vatwork_abi::{Incarnation, NameKind};

use super::{
    feeders::FeederGate,
    progress::RecentUpgrades,
    rejection_queues::RejectionQueues,
    rejections::{RejectionCursor, RejectionWindow},
    retry_window::RetryWindows,
};
use crate::{
    Kernel,
    channels::AcknowledgementStatus,
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        Key, KeyRange,
        rows::{Object, Referent, Sweep, SweepPhase},
        schema::{ElementKey, EntryKey, ResultKey, SweepKey, UsageKey, WatcherKey},
    },
    tuning::STEP_TIME_NS,
};

/// The `incarnation` of the jobs of an ended holder.
pub const WHOLE_HOLDER: Incarnation = 0;

#[derive(Default)]
pub struct Sweeper {
    /// No set is empty.
    jobs: BTreeMap<HolderId, BTreeSet<(SweepPhase, Incarnation)>>,
    job_count: u64,
    /// The holders whose first job waits for an acknowledgement or a settlement.
    waiting_holders: BTreeSet<HolderId>,
    pub(super) windows: FxHashMap<HolderId, RejectionWindow>,
    pub(super) exit_waits: FxHashMap<HolderId, super::waiting_messages::ExitWait>,
    pub(super) retry_windows: RetryWindows,
    pub(super) rejection_queues: RejectionQueues,
    pub(super) feeder_gate: FeederGate,
    pub(super) recent_upgrades: RecentUpgrades,
}

fn get_sweep_task(&SweepKey(holder, phase, _): &SweepKey) -> Task {
    let class = match phase {
        // Monitors wait for the proof.
        SweepPhase::FinalMessages => WorkClass::Foreground,
        SweepPhase::Resolvers => WorkClass::Retry,
        _ => WorkClass::Sweep,
    };
    Task::new(TaskKind::Sweep, holder, class)
}

impl Sweeper {
    /// Includes the queues of received rejections.
    pub fn get_job_count(&self) -> u64 {
        self.job_count + self.rejection_queues.get_count()
    }

    fn register_job(&mut self, SweepKey(holder, phase, incarnation): SweepKey) {
        self.job_count +=
            u64::from(self.jobs.entry(holder).or_default().insert((phase, incarnation)));
    }

    fn unregister_job(&mut self, SweepKey(holder, phase, incarnation): SweepKey) {
        let jobs = self.jobs.get_mut(&holder).expect("job is registered");
        self.job_count -= u64::from(jobs.remove(&(phase, incarnation)));
        if jobs.is_empty() {
            self.jobs.remove(&holder);
        }
    }

    /// Leaves out the components that await their proofs. Components come before sessions.
    pub fn iter_active_holders(&self) -> impl Iterator<Item = HolderId> {
        let proof_job = (SweepPhase::FinalMessages, WHOLE_HOLDER);
        self.jobs
            .iter()
            .filter(move |(_, jobs)| !jobs.contains(&proof_job))
            .map(|(holder, _)| *holder)
    }

    /// The holder's jobs, in the order in which they run.
    pub fn iter_job_keys(&self, holder: HolderId) -> impl Iterator<Item = SweepKey> {
        let jobs = self.jobs.get(&holder).into_iter().flatten();
        jobs.map(move |(phase, incarnation)| SweepKey(holder, *phase, *incarnation))
    }
}

impl Kernel {
    pub(crate) fn load_sweeps(&mut self) {
        for key in self.store.load_table() {
            self.wake_task(get_sweep_task(&key));
            self.sweeper.register_job(key);
        }
        self.load_rejection_queues();
    }

    /// Makes the waiting jobs check their conditions again.
    pub(crate) fn resume_waiting_sweeps(&mut self) {
        while let Some(&holder) = self.sweeper.waiting_holders.first() {
            self.resume_waiting_sweep(holder);
        }
    }

    pub(crate) fn resume_waiting_sweep(&mut self, holder: HolderId) {
        if self.sweeper.waiting_holders.remove(&holder) {
            let key = self.sweeper.iter_job_keys(holder).next();
            key.into_iter().for_each(|key| self.wake_task(get_sweep_task(&key)));
        }
    }

    fn add_job(&mut self, key: SweepKey, job: Sweep) {
        self.wake_task(get_sweep_task(&key));
        self.store.insert(key.clone(), job);
        self.sweeper.register_job(key);
    }

    fn add_range_job(&mut self, key: SweepKey, remaining: KeyRange, remaining_count: u64) {
        let first_key = remaining.start.clone();
        self.add_job(key, Sweep { first_key, remaining, remaining_count, ..Sweep::default() });
    }

    fn remove_job(&mut self, key: SweepKey) {
        let SweepKey(holder, _, incarnation) = key;
        self.store.delete(key.clone());
        self.sweeper.unregister_job(key);
        // A terminated component's last job.
        if incarnation == WHOLE_HOLDER
            && !holder.is_session()
            && !self.sweeper.jobs.contains_key(&holder)
        {
            self.retire_tree_member(holder);
            self.retain_exit_record(holder);
        }
    }

    /// Hands everything transient of the incarnation `ended` to the sweeper.
    pub(super) fn sweep_incarnation(&mut self, component: HolderId, ended: Incarnation) {
        let counts = &mut self.store.get_usage_mut(component).live;
        let resolver_count = std::mem::take(&mut counts.transient_resolvers);
        let object_count = std::mem::take(&mut counts.transient_objects);
        let element_count = std::mem::take(&mut counts.transient_elements);
        counts.transient_bytes = 0;
        // A durable resolver could lie among the others.
        let deletes_range = counts.durable_resolvers == 0
            && resolver_count >= self.config.min_range_deletion_row_count;
        let get_key = |phase| SweepKey(component, phase, ended);
        if resolver_count > 0 {
            let range = KeyRange::from_prefix::<EntryKey>((component, NameKind::Resolver, ended));
            self.add_range_job(get_key(SweepPhase::Resolvers), range, resolver_count);
            let job =
                self.store.get_mut(get_key(SweepPhase::Resolvers)).expect("job was just added");
            job.rejection_cursor = deletes_range.then(RejectionCursor::default);
        }
        // Revoked objects have entries but are not counted, so this job always runs.
        let range = KeyRange::from_prefix::<EntryKey>((component, NameKind::Object, ended));
        self.add_range_job(get_key(SweepPhase::Entries), range, object_count);
        if element_count > 0 {
            let range = KeyRange::from_prefix::<ElementKey>((component, ended));
            self.add_range_job(get_key(SweepPhase::Elements), range, element_count);
        }
    }

    /// Hands all tables of an ended component or session to the sweeper.
    pub(crate) fn sweep_holder(&mut self, holder: HolderId) {
        self.names.remove_holder(holder);
        self.disk_limits.remove_holder(holder);
        self.backoff.remove_caller(holder);
        self.close_credit_account(holder);
        // The new jobs cover the ranges of the unfinished ones, except where only a job's cursor
        // tells which resolvers are rejected.
        let (rejection_count, cleanup_count) = self.count_unswept_rows(holder);
        let had_jobs = self.sweeper.jobs.contains_key(&holder);
        for key in self.sweeper.iter_job_keys(holder).collect::<Vec<_>>() {
            if self.store.get(key.clone()).is_some_and(|job| job.rejection_cursor.is_none()) {
                self.remove_job(key);
            }
        }
        let rejection_count = rejection_count - self.count_unswept_rows(holder).0;
        self.sweeper.windows.remove(&holder);

        let counts = std::mem::take(&mut self.store.get_usage_mut(holder).live);
        let get_key = |phase| SweepKey(holder, phase, WHOLE_HOLDER);
        let count =
            counts.durable_objects + counts.transient_objects + counts.imports + cleanup_count;
        self.add_range_job(
            get_key(SweepPhase::Entries),
            KeyRange::from_prefix::<EntryKey>(holder),
            count,
        );
        if holder.is_session() {
            self.store.delete(UsageKey(holder));
            let range = KeyRange::from_prefix::<ResultKey>(holder);
            return self.add_range_job(get_key(SweepPhase::Results), range, 0);
        }
        self.add_job(get_key(SweepPhase::FinalMessages), Sweep::default());
        let jobs = [
            (
                SweepPhase::Resolvers,
                KeyRange::from_prefix::<EntryKey>((holder, NameKind::Resolver)),
                counts.durable_resolvers + counts.transient_resolvers + rejection_count,
            ),
            (
                SweepPhase::Watchers,
                KeyRange::from_prefix::<WatcherKey>(holder),
                counts.watchers + counts.timers,
            ),
            (
                SweepPhase::Elements,
                KeyRange::from_prefix::<ElementKey>(holder),
                counts.durable_elements + counts.transient_elements,
            ),
        ];
        // The live counts are exact, but lack the rows of the unfinished jobs.
        for (phase, range, count) in jobs.into_iter().filter(|job| had_jobs || job.2 > 0) {
            self.add_range_job(get_key(phase), range, count);
        }
    }

    /// Returns the promises left to reject, and the other rows left to free.
    pub(crate) fn count_unswept_rows(&mut self, holder: HolderId) -> (u64, u64) {
        let (mut rejection_count, mut cleanup_count) = (0, 0);
        for key in self.sweeper.iter_job_keys(holder) {
            let total = if key.1 == SweepPhase::Resolvers {
                &mut rejection_count
            } else {
                &mut cleanup_count
            };
            *total += self.store.get(key).map_or(0, |job| job.remaining_count);
        }
        (rejection_count, cleanup_count)
    }

    /// Advances the owner's first job, if it is of the task's class, and otherwise wakes its task.
    pub(crate) fn run_sweep_step(&mut self, task: Task) -> TaskState {
        loop {
            let Some(key) = self.sweeper.iter_job_keys(task.owner).next() else {
                return TaskState::Idle;
            };
            if get_sweep_task(&key) != task {
                self.wake_task(get_sweep_task(&key));
                return TaskState::Idle;
            }
            match self.advance_job(key) {
                TaskState::Ready if !self.config.sweep_step_delay.is_zero() => {
                    return TaskState::IdleUntil(self.now.monotonic + self.config.sweep_step_delay);
                }
                TaskState::Ready if self.has_step_budget() => {}
                state => return state,
            }
        }
    }

    fn advance_job(&mut self, key: SweepKey) -> TaskState {
        let SweepKey(holder, phase, incarnation) = key;
        // A queued decrement costs a row. An unreachable peer holds a clean-up only for a timeout.
        if phase > SweepPhase::Resolvers
            && let Some(age) = self.find_decrement_backlog_age(holder)
            && age < self.config.retransmit_timeout
        {
            self.sweeper.waiting_holders.insert(holder);
            return TaskState::IdleUntil(
                self.now.monotonic + (self.config.retransmit_timeout - age),
            );
        }
        let mut job = self.store.get_slot(key.clone()).take().expect("registered job has a row");
        let (row_count, state) = match phase {
            SweepPhase::FinalMessages => (0, self.check_final_messages(holder, &mut job)),
            SweepPhase::Resolvers => self.reject_resolvers(holder, incarnation, &mut job),
            _ => (self.free_rows(holder, phase, &mut job), TaskState::Ready),
        };
        job.remaining_count = job.remaining_count.saturating_sub(row_count as u64);
        match state == TaskState::Ready && job.remaining.is_empty() && job.unacknowledged.is_empty()
        {
            true => self.remove_job(key),
            false => self.store.insert(key, job),
        }
        state
    }

    fn check_final_messages(&mut self, component: HolderId, job: &mut Sweep) -> TaskState {
        let state = self.await_waiting_messages(component, job).unwrap_or_else(|| {
            let status = self.await_final_messages(component, job);
            TaskState::from_readiness(status != AcknowledgementStatus::Awaited)
        });
        self.sweeper.waiting_holders.extend((state != TaskState::Ready).then_some(component));
        state
    }

    /// Returns how many rows it handled.
    fn free_rows(&mut self, holder: HolderId, phase: SweepPhase, job: &mut Sweep) -> usize {
        let limit = self.config.sweep_step_row_count;
        match phase {
            SweepPhase::FinalMessages | SweepPhase::Resolvers => {
                unreachable!("phase={phase:?} frees no rows")
            }
            SweepPhase::Watchers => {
                self.visit_page(job, limit, |kernel, WatcherKey(_, name), _| {
                    kernel.sweep_watcher(holder, name);
                })
            }
            SweepPhase::Results => {
                self.visit_page(job, limit, |kernel, ResultKey(_, command), _| {
                    kernel.discard_result(holder, command);
                })
            }
            SweepPhase::Entries => {
                self.release_page(job, limit, |kernel, key: &EntryKey, entry| {
                    match entry.referent {
                        Referent::Object(Object { record: Some(record), .. }) => {
                            kernel.adjust_names(holder, &record.value.slots, -1);
                        }
                        Referent::Import(identity) => {
                            kernel.store.delete(key.clone());
                            kernel.release_import(holder, key.1, identity);
                        }
                        _ => {}
                    }
                })
            }
            SweepPhase::Elements => {
                self.release_page(job, limit, |kernel, _: &ElementKey, record| {
                    kernel.adjust_names(holder, &record.value.slots, -1);
                })
            }
        }
    }

    fn visit_page<K: Key>(
        &mut self,
        job: &mut Sweep,
        limit: usize,
        mut visit: impl FnMut(&mut Self, K, K::Row),
    ) -> usize {
        let rows = self.store.scan_bounded_page::<K>(&mut job.remaining, limit);
        // A row can hold thousands of names, so the page may end early.
        let (row_count, cost_limit) = (rows.len(), self.store.get_cost_ns() + STEP_TIME_NS);
        for (index, (key, row)) in rows.into_iter().enumerate() {
            if self.store.get_cost_ns() > cost_limit {
                job.remaining.start = key.to_bytes();
                return index;
            }
            visit(self, key, row);
        }
        row_count
    }

    /// Like `visit_page`, and deletes the job's rows after the last page. A job of one page deletes
    /// them singly, because many range tombstones slow the state store's reads.
    fn release_page<K: Key>(
        &mut self,
        job: &mut Sweep,
        limit: usize,
        mut release: impl FnMut(&mut Self, &K, K::Row),
    ) -> usize {
        let is_first_page = job.remaining.start == job.first_key;
        let mut keys = Vec::new();
        let row_count = self.visit_page(job, limit, |kernel, key: K, row| {
            release(kernel, &key, row);
            keys.extend(is_first_page.then_some(key));
        });
        match (job.remaining.is_empty(), is_first_page) {
            (true, true) => keys.into_iter().for_each(|key| self.store.delete(key)),
            (true, false) => self.store.delete_range(&job.first_key, &job.remaining.end),
            (false, _) => {}
        }
        row_count
    }
}
