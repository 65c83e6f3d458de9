//! Copies the outcomes of the settled promises that an image names, directly or within other outcomes.
//!
//! Invariant: a promise that the component can reach, and that was settled in the source when the export began, is
//! settled in the destination before the component resumes. Otherwise a message to it would wait for a subscription,
//! and later messages would overtake that one.
//!
//! The outcomes follow all other rows, which keep their promises alive in the destination. A promise that settles
//! during the export is left to a subscription: its outcome could otherwise overtake that of one that settled earlier.
//!
//! A payer stores the promise P, which is fulfilled with the promise Q, which is fulfilled with a bank.
//!
//! 1. The payer's entry for P leaves, and P joins the queue in `image_outcomes`.
//! 2. After the watchers, the outcome of P leaves. It names Q, which joins the queue.
//! 3. The outcome of Q leaves. In the destination, a message to P now goes straight to the bank.

use rustc_hash::FxHashSet;
use vatwork_abi::NameKind;

use super::{export::Exporter, page::Row};
use crate::{
    Kernel,
    identity::{HolderId, Identity, PromiseId, iter_outcome_slots},
    promises::get_outcome_bytes,
    storage::{
        KeyRange,
        rows::{QueueBounds, Referent, push_index},
        schema::{EntryKey, ImageOutcomeKey, PromiseKey},
    },
};

/// The entries or promises that one call of [`Kernel::count_outcomes`] reads.
const COUNTED_PAGE_LENGTH: usize = 1024;
/// A count ends after this many promises, so that it cannot outlast the preparation of its move.
const MAX_COUNTED_PROMISE_COUNT: usize = 1 << 18;

/// The volatile state of a component's rows in `image_outcomes`.
#[derive(Default)]
pub(super) struct OutcomeQueue {
    indexes: QueueBounds,
    /// The promises that do not join the queue. A new leader can send an outcome again, which has no effect.
    excluded_promises: FxHashSet<PromiseId>,
}

/// Measures the outcomes that the imports of a component lead to, before it is stopped.
#[derive(Default)]
pub(super) struct OutcomeCount {
    unread_entries: KeyRange,
    unread_promises: Vec<PromiseId>,
    visited_promises: FxHashSet<PromiseId>,
    pub outcome_count: u64,
    pub byte_count: u64,
}

impl Kernel {
    /// The export of `component` to another shard begins, or continues under a new leader.
    pub(super) fn load_outcome_queue(&mut self, component: HolderId) {
        let rows = self.store.scan_prefix::<ImageOutcomeKey>(component);
        let indexes = rows.first().zip(rows.last()).map(|(first, last)| first.0.1..last.0.1 + 1);
        let queue = OutcomeQueue {
            indexes: indexes.unwrap_or_default(),
            excluded_promises: rows.into_iter().map(|(_, promise)| promise).collect(),
        };
        self.moves.images.outcome_queues.insert(component, queue);
    }

    /// `promise` has just settled in this shard.
    pub(crate) fn exclude_from_images(&mut self, promise: PromiseId) {
        for queue in self.moves.images.outcome_queues.values_mut() {
            queue.excluded_promises.insert(promise);
        }
    }

    /// Queues the settled promises among `slots`, which a row of the image of `component` holds.
    pub(super) fn queue_outcomes(&mut self, component: HolderId, slots: &[Identity]) {
        for promise in slots.iter().filter_map(Identity::as_promise) {
            if let Some(queue) = self.moves.images.outcome_queues.get_mut(&component)
                && self.store.get_promise(promise).outcome.is_some()
                && queue.excluded_promises.insert(promise)
            {
                let index = push_index(&mut queue.indexes);
                self.store.insert(ImageOutcomeKey(component, index), promise);
                self.adjust_promise(promise, 1);
            }
        }
    }

    /// Returns the row with the outcome of the settled `promise`, which the image of `component` then needs no more.
    pub(super) fn create_outcome_row(&mut self, component: HolderId, promise: PromiseId) -> Row {
        if let Some(queue) = self.moves.images.outcome_queues.get_mut(&component) {
            queue.excluded_promises.insert(promise);
        }
        let outcome = self.copy_outcome(promise);
        self.retain_identities(iter_outcome_slots(&outcome));
        let origin = self.store.get_promise(promise).find_origin(promise);
        Row::Outcome(promise, Box::new(outcome), origin)
    }

    /// Returns false if the queue was empty, which ends it.
    pub(super) fn export_next_outcome(&mut self, exporter: &mut Exporter) -> bool {
        let (component, queues) = (exporter.component, &mut self.moves.images.outcome_queues);
        let Some(index) = queues.get_mut(&component).and_then(|queue| queue.indexes.next()) else {
            queues.remove(&component);
            return false;
        };
        let promise = self.store.remove(ImageOutcomeKey(component, index)).expect("queue is dense");
        let row = self.create_outcome_row(component, promise);
        self.append_row(&mut exporter.buffer, row);
        self.adjust_promise(promise, -1);
        true
    }

    /// Reads one more page for the [`OutcomeCount`] of `component`. Returns whether that is complete.
    pub(super) fn count_outcomes(&mut self, component: HolderId) -> bool {
        let count = self.moves.images.outcome_counts.entry(component).or_insert_with(|| {
            let unread_entries = KeyRange::from_prefix::<EntryKey>((component, NameKind::Promise));
            OutcomeCount { unread_entries, ..OutcomeCount::default() }
        });
        if count.visited_promises.len() >= MAX_COUNTED_PROMISE_COUNT {
            return true;
        }
        if count.unread_promises.is_empty() && !count.unread_entries.is_empty() {
            let range = &mut count.unread_entries;
            for (_, entry) in self.store.scan_bounded_page::<EntryKey>(range, COUNTED_PAGE_LENGTH) {
                if let Referent::Import(Identity::Promise(promise)) = entry.referent {
                    count.unread_promises.push(promise);
                }
            }
        }
        for _ in 0..COUNTED_PAGE_LENGTH {
            let Some(promise) = count.unread_promises.pop() else { break };
            // The component still runs, so it may have released the promise.
            let row = self.store.get(PromiseKey(promise));
            if count.visited_promises.insert(promise)
                && let Some(outcome) = row.and_then(|row| row.outcome.as_ref())
            {
                count.outcome_count += 1;
                count.byte_count += get_outcome_bytes(outcome) as u64;
                let contained = iter_outcome_slots(outcome).filter_map(Identity::as_promise);
                count.unread_promises.extend(contained);
            }
        }
        count.unread_promises.is_empty() && count.unread_entries.is_empty()
    }
}
