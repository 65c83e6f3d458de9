//! Rejects the promises that an ended incarnation or component was deciding, without causing a storm.
//!
//! The rate falls as the component's queue delay rises, and retries are what raises that delay, so
//! waiters are told as fast as the component can serve their retries. It also falls while the
//! waiters' shard defers earlier rejections. Resolvers are read ahead and released one destination
//! shard at a time, so each frame and each commit there carries many.
//!
//! A large job writes nothing for each resolver. Its cursor commits with the rejections, and one range
//! deletion ends it.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, LocalName, Reason};
use vatwork_types::ShardId;

use super::sweeper::WHOLE_HOLDER;
use crate::{
    Kernel,
    identity::{HolderId, Identity},
    names::{get_lifetime, has_ended},
    storage::{
        Key, KeyRange, Store,
        rows::{HeldResolver, Referent, Sweep, SweepPhase},
        schema::{ChannelKey, EntryKey, SweepKey},
    },
};

const PAGE_ROW_COUNT: usize = 256;
/// Reading ahead stops at this many rows for each destination, or at the maximum.
const ROWS_PER_DESTINATION: usize = 64;
const MAX_WINDOW_ROW_COUNT: usize = 16_384;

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
    resolvers: BTreeMap<ShardId, VecDeque<(LocalName, HeldResolver)>>,
    released_count: usize,
    /// Read while this one is released, so that the rejections do not pause between the two.
    next: Option<Box<Self>>,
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

    /// Reads a page of the next window, unless as many rows of it are read as of this one released.
    fn prefetch_page(&mut self, store: &mut Store, job: &Sweep, incarnation: Incarnation) {
        let next = self.next.get_or_insert_with(|| {
            let unread =
                KeyRange { start: self.unread.start.clone(), end: job.remaining.end.clone() };
            Box::new(Self { unread, ..Self::default() })
        });
        if !next.is_full && next.read_count < self.released_count {
            next.read_page(store, job, incarnation);
        }
    }

    fn read_page(&mut self, store: &mut Store, job: &Sweep, incarnation: Incarnation) {
        for (key, entry) in store.scan_bounded_page::<EntryKey>(&mut self.unread, PAGE_ROW_COUNT) {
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
        let capacity = (self.resolvers.len() * ROWS_PER_DESTINATION).min(MAX_WINDOW_ROW_COUNT);
        self.is_full = self.unread.is_empty() || (!self.is_resumed && self.read_count >= capacity);
    }

    fn pop_resolver(&mut self) -> Option<(LocalName, HeldResolver)> {
        let mut destination = self.resolvers.first_entry().filter(|_| self.is_full)?;
        self.released_count += 1;
        let resolver = destination.get_mut().pop_front();
        if destination.get().is_empty() {
            destination.remove();
        }
        resolver
    }
}

impl Kernel {
    /// Rejections per second.
    pub(super) fn get_rejection_rate(&mut self, component: HolderId) -> u64 {
        let queue_length =
            self.scheduler.get_queue_length(component) + self.deferred.get_item_count();
        let delay_ns = queue_length * self.sweeper.mean_delivery_cost_ns;
        let unacknowledged_count = self.count_unacknowledged_items(component).unwrap_or(0);
        let config = &self.config;
        let utilization = f64::max(
            delay_ns as f64 / config.max_retry_queue_delay.as_nanos() as f64,
            unacknowledged_count as f64 / config.max_unacknowledged_rejection_count as f64,
        );
        ((config.max_rejection_rate as f64 * (1.0 - utilization)) as u64)
            .max(config.min_rejection_rate)
    }

    /// The outbox length of the shard that the component's next rejection goes to.
    fn count_unacknowledged_items(&mut self, component: HolderId) -> Option<u64> {
        let destination = *self.sweeper.windows.get(&component)?.resolvers.keys().next()?;
        Some(self.store.get(ChannelKey(destination))?.outbox_item_count)
    }

    /// Returns how many promises it rejected.
    pub(super) fn reject_resolvers(
        &mut self,
        component: HolderId,
        incarnation: Incarnation,
        job: &mut Sweep,
        limit: usize,
    ) -> usize {
        let window = self.sweeper.windows.remove(&component);
        let mut window = window.unwrap_or_else(|| RejectionWindow::new(job));
        // The rate depends on the destination, which is unknown until the window is full.
        let limit = if window.is_full { limit } else { 0 };
        match window.is_full {
            true => window.prefetch_page(&mut self.store, job, incarnation),
            false => window.read_page(&mut self.store, job, incarnation),
        }
        let mut rejected_count = 0;
        while rejected_count < limit
            && let Some((name, held)) = window.pop_resolver()
        {
            match &mut job.rejection_cursor {
                Some(cursor) => {
                    cursor.window_end.clone_from(&window.unread.start);
                    cursor.position = Some((held.resolver.promise.shard, name));
                }
                None => self.store.delete(EntryKey(component, name)),
            }
            self.reject_resolver(component, name, held);
            rejected_count += 1;
        }
        if window.resolvers.is_empty() {
            job.remaining.start = window.unread.start;
            if !job.remaining.is_empty() {
                self.sweeper.windows.extend(window.next.map(|next| (component, *next)));
            } else if job.rejection_cursor.is_some() {
                self.store.delete_range(&job.first_key, &job.remaining.end);
            }
        } else {
            self.sweeper.windows.insert(component, window);
        }
        rejected_count
    }

    fn reject_resolver(&mut self, holder: HolderId, name: LocalName, held: HeldResolver) {
        let component = holder.to_component(self.shard);
        let reason =
            if !held.is_durable && has_ended(name, self.store.get_component(holder).incarnation) {
                self.statistics.upgrade_rejection_count += 1;
                Reason::Upgraded {
                    component: Identity::Component(component),
                    incarnation: get_lifetime(name),
                }
            } else {
                Reason::Terminated { proof: Identity::Proof(component) }
            };
        self.resolve_promise(held.resolver, Err(reason.into()));
    }
}
