//! Rejects the promises that an ended incarnation or component was deciding.
//!
//! Resolvers are read ahead and released one destination shard at a time, so one channel item carries
//! a page of an upgrade's rejections. The [retry window](super::retry_window) paces them. A page for
//! a slow or unreachable shard waits in its flow's queue as one row, and holds no other page.
//!
//! A large job writes nothing for each resolver. Its cursor commits with the rejections, and one range
//! deletion ends it.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, LocalName, Reason};
use vatwork_types::{ComponentId, ShardId};

use super::sweeper::WHOLE_HOLDER;
use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, PromiseId},
    names::{get_lifetime, has_ended},
    scheduler::TaskState,
    storage::{
        Key, KeyRange, Store,
        rows::{HeldResolver, Referent, Sweep, SweepPhase},
        schema::{EntryKey, SweepKey},
    },
    tuning::{REJECTION_PAGE_LENGTH, STEP_TIME_NS},
};

const SCANNED_ROW_COUNT: usize = 256;
/// Reading ahead stops at a burst for each destination, or at this many rows.
const MAX_WINDOW_ROW_COUNT: usize = 65_536;

/// Promises of one shard that `component` was deciding when its `incarnation` ended.
#[derive(Debug, Serialize, Deserialize)]
pub struct RejectionPage {
    pub component: ComponentId,
    pub incarnation: Incarnation,
    pub promises: Vec<PromiseId>,
}

/// How far a job has got within its window.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RejectionCursor {
    #[serde(with = "serde_bytes")]
    window_end: Vec<u8>,
    /// The destination and name of the latest rejection. A window is released in that order.
    position: Option<(ShardId, LocalName)>,
}

impl SweepKey {
    /// The job that rejects the resolver at `key` if its incarnation has ended.
    pub fn from_resolver(&EntryKey(holder, name): &EntryKey) -> Self {
        Self(holder, SweepPhase::Resolvers, get_lifetime(name))
    }
}

impl Sweep {
    /// Whether this job has rejected `held`, whose entry is still stored at `key`.
    pub fn has_rejected(&self, key: &EntryKey, held: HeldResolver) -> bool {
        self.rejection_cursor.as_ref().is_some_and(|cursor| {
            let (encoded_key, position) = (key.to_bytes(), (held.resolver.promise.shard, key.1));
            encoded_key < self.remaining.start
                || (encoded_key < cursor.window_end && Some(position) <= cursor.position)
        })
    }
}

/// Resolvers between a job's durable cursor and `unread`. A new leader reads the rest again.
#[derive(Default)]
pub struct RejectionWindow {
    unread: KeyRange,
    read_count: usize,
    is_full: bool,
    /// Part of the window is already rejected, so it has to end where it did then.
    is_resumed: bool,
    /// How many more resolvers of the first destination leave without further credit.
    remaining_burst_count: usize,
    resolvers: BTreeMap<ShardId, VecDeque<(LocalName, HeldResolver)>>,
}

impl RejectionWindow {
    fn new(job: &Sweep) -> Self {
        let mut unread = job.remaining.clone();
        let cursor =
            job.rejection_cursor.as_ref().filter(|cursor| cursor.window_end > unread.start);
        if let Some(cursor) = cursor {
            unread.end.clone_from(&cursor.window_end);
        }
        Self { unread, is_resumed: cursor.is_some(), ..Self::default() }
    }

    fn read_page(
        &mut self,
        store: &mut Store,
        job: &Sweep,
        incarnation: Incarnation,
        burst_length: usize,
    ) {
        for (key, entry) in store.scan_bounded_page::<EntryKey>(&mut self.unread, SCANNED_ROW_COUNT)
        {
            self.read_count += 1;
            let Referent::Resolver(held) = entry.referent else { continue };
            let is_skipped = match incarnation {
                WHOLE_HOLDER => store.get(SweepKey::from_resolver(&key)).is_some(),
                _ => held.is_durable || (self.is_resumed && job.has_rejected(&key, held)),
            };
            if !is_skipped {
                let destination = held.resolver.promise.shard;
                self.resolvers.entry(destination).or_default().push_back((key.1, held));
            }
        }
        let capacity = (self.resolvers.len() * burst_length).min(MAX_WINDOW_ROW_COUNT);
        self.is_full = self.unread.is_empty() || (!self.is_resumed && self.read_count >= capacity);
    }

    /// Removes up to `limit` resolvers of the first destination.
    fn pop_resolvers(&mut self, limit: usize) -> Vec<(LocalName, HeldResolver)> {
        let Some(mut destination) = self.resolvers.first_entry() else { return Vec::new() };
        let count = destination.get().len().min(limit);
        let resolvers = destination.get_mut().drain(..count).collect();
        self.remaining_burst_count = self.remaining_burst_count.saturating_sub(count);
        if destination.get().is_empty() {
            destination.remove();
            self.remaining_burst_count = 0;
        }
        resolvers
    }
}

impl Kernel {
    /// Reads some resolvers or rejects a page of them. Returns how many promises it rejected.
    pub(super) fn reject_resolvers(
        &mut self,
        component: HolderId,
        incarnation: Incarnation,
        job: &mut Sweep,
    ) -> (usize, TaskState) {
        let window = self.sweeper.windows.get(&component).filter(|window| window.is_full);
        let is_local =
            window.and_then(|window| window.resolvers.keys().next()) == Some(&self.shard);
        // Only a termination's rejections of local promises go straight to inboxes.
        if !is_local || incarnation != WHOLE_HOLDER {
            return self.advance_rejections(component, incarnation, job);
        }
        let mut rejected_count = 0;
        let state = self.run_feeder_step(|kernel| {
            let state;
            (rejected_count, state) = kernel.advance_rejections(component, incarnation, job);
            state
        });
        (rejected_count, state)
    }

    fn advance_rejections(
        &mut self,
        component: HolderId,
        incarnation: Incarnation,
        job: &mut Sweep,
    ) -> (usize, TaskState) {
        // A termination causes no retries.
        let is_paced = incarnation != WHOLE_HOLDER;
        let is_in_burst = (self.sweeper.windows.get(&component))
            .is_some_and(|window| window.remaining_burst_count > 0);
        if is_paced
            && !is_in_burst
            && let Err(review_time) = self.get_rejection_credit(component)
        {
            return (0, TaskState::IdleUntil(review_time));
        }
        let burst_length = self.get_burst_length(component) as usize;
        let window = self.sweeper.windows.remove(&component);
        let mut window = window.unwrap_or_else(|| RejectionWindow::new(job));
        if !window.is_full {
            window.read_page(&mut self.store, job, incarnation, burst_length);
            self.sweeper.windows.insert(component, window);
            return (0, TaskState::Ready);
        }
        if !is_in_burst {
            window.remaining_burst_count = burst_length;
        }
        let limit = self.config.sweep_step_row_count.min(REJECTION_PAGE_LENGTH as usize);
        let resolvers = window.pop_resolvers(limit);
        match (&mut job.rejection_cursor, resolvers.last()) {
            (Some(cursor), Some((name, held))) => {
                cursor.window_end.clone_from(&window.unread.start);
                cursor.position = Some((held.resolver.promise.shard, *name));
            }
            _ => {
                resolvers.iter().for_each(|(name, _)| self.store.delete(EntryKey(component, *name)))
            }
        }
        if is_paced {
            self.send_rejection_page(component, incarnation, &resolvers);
        } else {
            resolvers.iter().for_each(|(name, held)| self.reject_resolver(component, *name, *held));
        }
        self.run_settlements(STEP_TIME_NS);
        if window.resolvers.is_empty() {
            job.remaining.start = window.unread.start;
            if job.remaining.is_empty() && job.rejection_cursor.is_some() {
                self.store.delete_range(&job.first_key, &job.remaining.end);
            }
        } else {
            self.sweeper.windows.insert(component, window);
        }
        (resolvers.len(), TaskState::Ready)
    }

    /// The promises of `resolvers` are in one shard.
    fn send_rejection_page(
        &mut self,
        holder: HolderId,
        incarnation: Incarnation,
        resolvers: &[(LocalName, HeldResolver)],
    ) {
        self.statistics.upgrade_rejection_count += resolvers.len() as u64;
        let promises = Vec::from_iter(resolvers.iter().map(|(_, held)| held.resolver.promise));
        let component = self.get_component_id(holder);
        self.send_rejections(RejectionPage { component, incarnation, promises });
    }

    /// The component of `page` is in this shard.
    pub(crate) fn send_rejections(&mut self, page: RejectionPage) {
        let Some(&PromiseId { shard, .. }) = page.promises.first() else { return };
        let holder = self.get_holder_id(page.component);
        self.record_rejections(holder, shard, page.promises.len() as u64);
        match shard == self.shard {
            true => self.queue_rejections(shard, page),
            false => self.send_item(shard, Item::Rejections(Box::new(page))),
        }
    }

    /// For a terminated component, which may not have finished an earlier upgrade's rejections.
    pub(super) fn reject_resolver(
        &mut self,
        holder: HolderId,
        name: LocalName,
        held: HeldResolver,
    ) {
        if !held.is_durable && has_ended(name, self.store.get_component(holder).incarnation) {
            return self.send_rejection_page(holder, get_lifetime(name), &[(name, held)]);
        }
        let proof = self.get_proof(holder);
        self.resolve_promise(held.resolver, Err(Reason::Terminated { proof }.into()));
    }
}
