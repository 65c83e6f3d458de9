//! Cleans up after ended incarnations, components and sessions, at a bounded rate.
//!
//! Each job is a key range with a durable cursor. Its rows are logically dead before the job starts,
//! so its progress changes no outcome. Entries and elements are only read, to release what they
//! hold, and then removed by one range deletion: the log does not grow with their number.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rustc_hash::FxHashMap;
use vatwork_abi::{Incarnation, NameKind};
use vatwork_types::MonotonicTime;

use super::{
    progress::RecentUpgrades,
    rejections::{RejectionCursor, RejectionWindow},
};
use crate::{
    Kernel,
    channels::AcknowledgementStatus,
    identity::HolderId,
    scheduler::FairTree,
    storage::{
        Key, KeyRange,
        rows::{Object, Referent, Sweep, SweepPhase},
        schema::{ElementKey, EntryKey, ResultKey, SweepKey, UsageKey, WatcherKey},
    },
    trees::Owners,
};

/// The `incarnation` of the jobs of an ended holder.
pub const WHOLE_HOLDER: Incarnation = 0;
const TICK: Duration = Duration::from_millis(2);
/// A late tick makes up for at most this long, so a busy node sweeps more slowly.
const MAX_CREDIT: Duration = Duration::from_millis(4);
/// What a step is charged even if it handles no row.
const MIN_STEP_TIME: Duration = Duration::from_micros(50);
const MAX_STEP_ROW_COUNT: usize = 256;

struct HolderJobs {
    owners: Owners,
    jobs: BTreeSet<(SweepPhase, Incarnation)>,
}

#[derive(Default)]
pub struct Sweeper {
    holders: BTreeMap<HolderId, HolderJobs>,
    job_count: u64,
    /// Each holder with jobs either takes turns, or waits for an acknowledgement.
    active_holders: FairTree<HolderId>,
    waiting_holders: BTreeSet<HolderId>,
    pub(super) windows: FxHashMap<HolderId, RejectionWindow>,
    pub(super) recent_upgrades: RecentUpgrades,
    next_tick: MonotonicTime,
    /// Moving average, which turns a queue's length into its delay.
    pub(super) mean_delivery_cost_ns: u64,
}

impl Sweeper {
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        (!self.active_holders.is_empty()).then_some(self.next_tick)
    }

    pub fn is_rejecting(&self) -> bool {
        !self.windows.is_empty()
    }

    pub fn get_job_count(&self) -> u64 {
        self.job_count
    }

    pub fn resume_waiting_jobs(&mut self) {
        for holder in std::mem::take(&mut self.waiting_holders) {
            self.active_holders.insert(holder, &self.holders[&holder].owners);
        }
    }

    fn await_acknowledgement(&mut self, holder: HolderId) {
        self.active_holders.remove(holder, &self.holders[&holder].owners);
        self.waiting_holders.insert(holder);
    }

    pub fn record_delivery_cost(&mut self, cost_ns: u64) {
        self.mean_delivery_cost_ns = (self.mean_delivery_cost_ns * 63 + cost_ns) / 64;
    }

    fn register_job(&mut self, SweepKey(holder, phase, incarnation): SweepKey, owners: Owners) {
        self.active_holders.insert(holder, &owners);
        let entry =
            self.holders.entry(holder).or_insert(HolderJobs { owners, jobs: BTreeSet::new() });
        self.job_count += u64::from(entry.jobs.insert((phase, incarnation)));
    }

    fn unregister_job(&mut self, SweepKey(holder, phase, incarnation): SweepKey) {
        let HolderJobs { owners, jobs } = self.holders.get_mut(&holder).expect("job is registered");
        self.job_count -= u64::from(jobs.remove(&(phase, incarnation)));
        if jobs.is_empty() {
            self.active_holders.remove(holder, owners);
            self.holders.remove(&holder);
        }
    }

    /// Components come before sessions.
    pub fn iter_active_holders(&self) -> impl Iterator<Item = HolderId> {
        self.holders.keys().copied().filter(|holder| !self.waiting_holders.contains(holder))
    }

    /// The holder's jobs, in the order in which they run.
    pub fn iter_job_keys(&self, holder: HolderId) -> impl Iterator<Item = SweepKey> {
        let jobs = self.holders.get(&holder).into_iter().flat_map(|entry| &entry.jobs);
        jobs.map(move |(phase, incarnation)| SweepKey(holder, *phase, *incarnation))
    }
}

impl Kernel {
    pub(crate) fn load_sweeps(&mut self) {
        for key @ SweepKey(holder, ..) in self.store.load_table() {
            self.sweeper.register_job(key, self.store.get_owners(holder));
        }
    }

    fn add_job(&mut self, key: SweepKey, job: Sweep) {
        self.store.insert(key.clone(), job);
        let owners = self.store.get_owners(key.0);
        self.sweeper.register_job(key, owners);
    }

    fn add_range_job(&mut self, key: SweepKey, remaining: KeyRange, remaining_count: u64) {
        let first_key = remaining.start.clone();
        self.add_job(key, Sweep { first_key, remaining, remaining_count, ..Sweep::default() });
    }

    fn remove_job(&mut self, key: SweepKey) {
        // A terminated component's last job.
        if let SweepKey(component, SweepPhase::Elements, WHOLE_HOLDER) = key {
            self.retire_tree_member(component);
        }
        self.store.delete(key.clone());
        self.sweeper.unregister_job(key);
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
            && resolver_count >= self.config.min_range_deletion_resolver_count;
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
        self.backpressure.remove_holder(holder);
        self.congestion_marks.remove_holder(holder);
        // The new jobs cover the ranges of the unfinished ones, except where only a job's cursor
        // tells which resolvers are rejected.
        let (rejection_count, cleanup_count) = self.count_unswept_rows(holder);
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
        if holder.is_session {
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
        for (phase, range, count) in jobs {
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

    /// Spends the time since the previous tick on jobs, each at its own rate.
    pub(crate) fn run_sweeper(&mut self, budget_ns: u64) {
        let now = self.now.monotonic;
        if self.sweeper.get_deadline().is_none_or(|deadline| deadline > now) {
            return;
        }
        let mut credit = (now.duration_since(self.sweeper.next_tick) + TICK).min(MAX_CREDIT);
        self.sweeper.next_tick = now + TICK;
        let end_ns = self.read_clock_ns() + budget_ns;
        while !credit.is_zero()
            && self.read_clock_ns() < end_ns
            && let Some(holder) = self.sweeper.active_holders.select_next()
        {
            let key = self.sweeper.iter_job_keys(holder).next().expect("active holder has a job");
            let rate = self.get_sweep_rate(&key).max(1) as f64;
            let limit = ((credit.as_secs_f64() * rate).ceil() as usize).min(MAX_STEP_ROW_COUNT);
            let row_count = self.run_sweep_step(key, limit);
            let step_time = Duration::from_secs_f64(row_count as f64 / rate);
            credit = credit.saturating_sub(step_time.max(MIN_STEP_TIME));
        }
    }

    /// Rows per second.
    fn get_sweep_rate(&mut self, SweepKey(holder, phase, _): &SweepKey) -> u64 {
        if *phase == SweepPhase::Resolvers {
            self.get_rejection_rate(*holder)
        } else if self.is_garbage_backlogged() {
            self.config.min_cleanup_rate
        } else {
            self.config.max_cleanup_rate
        }
    }

    /// Returns how many rows it handled.
    fn run_sweep_step(&mut self, key: SweepKey, limit: usize) -> usize {
        // Queued settlements can hold final messages and results.
        if key.1 == SweepPhase::FinalMessages && self.settlement_count > 0 {
            return 0;
        }
        let mut job = self.store.get_slot(key.clone()).take().expect("registered job has a row");
        let row_count = self.sweep_rows(&key, &mut job, limit);
        job.remaining_count = job.remaining_count.saturating_sub(row_count as u64);
        match job.remaining.is_empty() && job.unacknowledged.is_empty() {
            true => self.remove_job(key),
            false => self.store.insert(key, job),
        }
        row_count
    }

    fn sweep_rows(&mut self, key: &SweepKey, job: &mut Sweep, limit: usize) -> usize {
        let SweepKey(holder, phase, incarnation) = *key;
        match phase {
            SweepPhase::FinalMessages => {
                if self.await_final_messages(holder, job) == AcknowledgementStatus::Awaited {
                    self.sweeper.await_acknowledgement(holder);
                }
                0
            }
            SweepPhase::Resolvers => self.reject_resolvers(holder, incarnation, job, limit),
            SweepPhase::Watchers => {
                self.visit_page(job, limit, |kernel, WatcherKey(_, name), _| {
                    kernel.remove_watcher(holder, name);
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
                            kernel.release_import(holder, identity);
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
        let row_count = rows.len();
        rows.into_iter().for_each(|(key, row)| visit(self, key, row));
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
