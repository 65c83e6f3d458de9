//! Rejects the promises that an ended incarnation or component was deciding, without causing a storm.
//!
//! The rate falls as the component's queue delay rises, and retries are what raises that delay, so
//! waiters are told as fast as the component can serve their retries. It also falls while the
//! waiters' shard defers earlier rejections. Resolvers are read ahead and released one destination
//! shard at a time, so each frame and each commit there carries many.

use std::collections::{BTreeMap, VecDeque};

use vatwork_abi::{Incarnation, LocalName, Reason};
use vatwork_types::ShardId;

use super::sweeper::WHOLE_HOLDER;
use crate::{
    Kernel,
    identity::{HolderId, Identity},
    names::{get_lifetime, has_ended},
    storage::{
        KeyRange, Store,
        rows::{HeldResolver, Referent, Sweep},
        schema::{ChannelKey, EntryKey},
    },
};

const PAGE_ROW_COUNT: usize = 256;
/// Reading ahead stops at this many rows for each destination, or at the maximum.
const ROWS_PER_DESTINATION: usize = 64;
const MAX_WINDOW_ROW_COUNT: usize = 16_384;

/// Resolvers between a job's durable cursor and `unread`. A new leader reads the rest again.
pub struct RejectionWindow {
    unread: KeyRange,
    read_count: usize,
    is_full: bool,
    resolvers: BTreeMap<ShardId, VecDeque<(LocalName, HeldResolver)>>,
}

impl RejectionWindow {
    fn new(unread: KeyRange) -> Self {
        Self { unread, read_count: 0, is_full: false, resolvers: BTreeMap::new() }
    }

    fn read_page(&mut self, store: &mut Store, includes_durable: bool) {
        for (EntryKey(_, name), entry) in
            store.scan_bounded_page::<EntryKey>(&mut self.unread, PAGE_ROW_COUNT)
        {
            self.read_count += 1;
            if let Referent::Resolver(held) = entry.referent
                && (includes_durable || !held.is_durable)
            {
                self.resolvers
                    .entry(held.resolver.promise.shard)
                    .or_default()
                    .push_back((name, held));
            }
        }
        let capacity = (self.resolvers.len() * ROWS_PER_DESTINATION).min(MAX_WINDOW_ROW_COUNT);
        self.is_full = self.unread.is_empty() || self.read_count >= capacity;
    }

    fn pop_resolver(&mut self) -> Option<(LocalName, HeldResolver)> {
        let mut destination = self.resolvers.first_entry().filter(|_| self.is_full)?;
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
        let mut window = window.unwrap_or_else(|| RejectionWindow::new(job.remaining.clone()));
        // The rate depends on the destination, which is unknown until the window is full.
        let limit = if window.is_full { limit } else { 0 };
        if !window.is_full {
            window.read_page(&mut self.store, incarnation == WHOLE_HOLDER);
        }
        let mut rejected_count = 0;
        while rejected_count < limit
            && let Some((name, held)) = window.pop_resolver()
        {
            self.reject_resolver(component, name, held);
            rejected_count += 1;
        }
        if window.resolvers.is_empty() {
            job.remaining = window.unread;
        } else {
            self.sweeper.windows.insert(component, window);
        }
        rejected_count
    }

    fn reject_resolver(&mut self, holder: HolderId, name: LocalName, held: HeldResolver) {
        self.store.delete(EntryKey(holder, name));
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
