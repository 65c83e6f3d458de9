//! Keeps an upgrade's rejections in their promises' shard until that has time for their waiters.
//!
//! Storing a page costs one row, so neither its arrival nor an item behind it waits for its promises
//! to be read and settled. No event is ordered behind an upgrade's rejection, so the delay is equivalent
//! to a slower sweep. The upgraded component's [window](super::retry_window) gets a receipt for each step.
//!
//! A waiter that has moved watches a proxy, whose record stays in its former host. That shard *relays* the rejection
//! in a page, which the proxy's shard keeps in the same way. The receipt then comes from there, with the retries.
//!
//! 1. A hub in shard 1 rejects the promises P and Q of shard 2, which take two slots of its window.
//! 2. Shard 2 settles both, and notifies the watcher of P. It returns a receipt for 1, and relays Q to shard 3.
//! 3. Shard 3 settles its proxy of Q, and returns a receipt for 1 rejection of shard 2.

use std::collections::{BTreeMap, VecDeque};

use vatwork_abi::Reason;
use vatwork_types::{ComponentId, ShardId};

use super::{rejections::RejectionPage, retry_window::Receipt};
use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, Identity, PromiseId},
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        rows::push_index,
        schema::{PromiseKey, RejectionPageKey, RejectionQueueKey},
    },
    tuning::{REJECTION_PAGE_LENGTH, STEP_TIME_NS},
};

/// Each may need two reads from the state store.
const PROMISES_PER_STEP: usize = 16;
const TASK: Task = Task::for_shard(TaskKind::Rejections, WorkClass::Retry);

#[derive(Default)]
pub struct RejectionQueues {
    /// The upgraded components that have a queue here, in the order of their next turns. Each comes with the shard
    /// that gets its receipts, because a waiter's shard need not know its route.
    turns: VecDeque<(ComponentId, ShardId)>,
    /// The records that the running step has settled, each with the shards to which it is relayed.
    settled_records: Vec<(PromiseId, Vec<ShardId>)>,
    /// For each peer, the relayed rejections that wait for a frame. They leave once they fill a page, or a queue ends.
    unsent_counts: BTreeMap<ShardId, u64>,
}

impl RejectionQueues {
    pub fn get_count(&self) -> u64 {
        self.turns.len() as u64
    }
}

impl Kernel {
    pub(super) fn load_rejection_queues(&mut self) {
        for RejectionQueueKey(component) in self.store.load_table() {
            self.sweeper
                .rejection_queues
                .turns
                .push_back((component, self.get_location(component)));
            self.wake_task(TASK);
        }
    }

    pub(crate) fn queue_rejections(&mut self, host: ShardId, page: RejectionPage) {
        let component = page.component;
        if let Some(pages) = self.store.get(RejectionQueueKey(component)) {
            let last_key = RejectionPageKey(component, pages.end - 1);
            let last = self.store.get_mut(last_key).expect("rejection queue is dense");
            if last.incarnation == page.incarnation
                && last.promises.len() + page.promises.len() <= REJECTION_PAGE_LENGTH as usize
            {
                return last.promises.extend(page.promises);
            }
        } else {
            self.sweeper.rejection_queues.turns.push_back((component, host));
            self.wake_task(TASK);
        }
        let pages = self.store.get_slot(RejectionQueueKey(component)).get_or_insert_default();
        let index = push_index(pages);
        self.store.insert(RejectionPageKey(component, index), page);
    }

    pub(crate) fn run_rejection_step(&mut self) -> TaskState {
        self.run_feeder_step(|kernel| {
            if let Some((component, host)) = kernel.sweeper.rejection_queues.turns.pop_front() {
                let page = kernel.pop_rejections(component, host);
                kernel.apply_rejections(host, page);
            }
            TaskState::from_readiness(kernel.sweeper.rejection_queues.get_count() > 0)
        })
    }

    /// Also gives `component` another turn, unless its queue ends.
    fn pop_rejections(&mut self, component: ComponentId, host: ShardId) -> RejectionPage {
        let queue_key = RejectionQueueKey(component);
        let mut pages = self.store.get(queue_key.clone()).expect("queue has a row").clone();
        let page_key = RejectionPageKey(component, pages.start);
        let page = self.store.get_mut(page_key.clone()).expect("rejection queue is dense");
        let count = page.promises.len().min(PROMISES_PER_STEP);
        let popped = RejectionPage { promises: page.promises.drain(..count).collect(), ..*page };
        if page.promises.is_empty() {
            self.store.delete(page_key);
            pages.start += 1;
        }
        if pages.is_empty() {
            self.store.delete(queue_key);
        } else {
            *self.store.get_slot(queue_key) = Some(pages);
            self.sweeper.rejection_queues.turns.push_back((component, host));
        }
        popped
    }

    fn apply_rejections(&mut self, host: ShardId, page: RejectionPage) {
        let RejectionPage { component, incarnation, .. } = page;
        // A local component's window also paces the fan-outs of these promises.
        let local_holder = (host == self.shard).then(|| self.get_holder_id(component));
        self.channels.set_producer(local_holder.unwrap_or(HolderId::KERNEL));
        let mut delivered_counts = BTreeMap::<ShardId, u64>::new();
        for &promise in &page.promises {
            let is_unsettled_record = promise.shard == self.shard
                && self.store.get(PromiseKey(promise)).is_some_and(|row| row.outcome.is_none());
            match is_unsettled_record {
                true => self.sweeper.rejection_queues.settled_records.push((promise, Vec::new())),
                false => *delivered_counts.entry(promise.shard).or_default() += 1,
            }
            let reason =
                Reason::Upgraded { component: Identity::Component(component), incarnation };
            self.receive_outcome(promise, Err(reason.into()));
        }
        self.run_settlements(STEP_TIME_NS);
        let mut relayed_promises = BTreeMap::<ShardId, Vec<PromiseId>>::new();
        for (promise, peers) in std::mem::take(&mut self.sweeper.rejection_queues.settled_records) {
            if peers.is_empty() {
                *delivered_counts.entry(self.shard).or_default() += 1;
            }
            peers
                .into_iter()
                .for_each(|peer| relayed_promises.entry(peer).or_default().push(promise));
        }
        for (peer, promises) in relayed_promises {
            self.send_relayed_page(peer, host, RejectionPage { promises, ..page });
        }
        if self.store.get(RejectionQueueKey(component)).is_none() {
            let peers =
                std::mem::take(&mut self.sweeper.rejection_queues.unsent_counts).into_keys();
            peers.for_each(|peer| self.channels.schedule_urgent_frame(peer));
        }
        for (record_shard, count) in delivered_counts {
            self.send_receipt(host, component, Receipt { source: self.shard, record_shard, count });
        }
    }

    /// Returns whether the running step relays the outcome of `promise` to its subscriber `peer`.
    pub(crate) fn relay_rejection(&mut self, peer: ShardId, promise: PromiseId) -> bool {
        let mut records = self.sweeper.rejection_queues.settled_records.iter_mut();
        records.find(|record| record.0 == promise).map(|(_, peers)| peers.push(peer)).is_some()
    }

    fn send_relayed_page(&mut self, peer: ShardId, host: ShardId, page: RejectionPage) {
        let unsent_counts = &mut self.sweeper.rejection_queues.unsent_counts;
        let unsent_count = unsent_counts.entry(peer).or_default();
        *unsent_count += page.promises.len() as u64;
        if *unsent_count >= REJECTION_PAGE_LENGTH {
            unsent_counts.remove(&peer);
            self.channels.schedule_urgent_frame(peer);
        }
        self.send_item(peer, Item::RelayedRejections(host, Box::new(page)));
    }

    fn send_receipt(&mut self, host: ShardId, component: ComponentId, receipt: Receipt) {
        let holder = HolderId::from_component(host, component);
        if host == self.shard {
            return self.record_receipt(holder, receipt);
        }
        let item = match receipt.record_shard == self.shard {
            true => Item::RejectionReceipt(holder, receipt.count),
            false => Item::RelayedRejectionReceipt(holder, receipt.record_shard, receipt.count),
        };
        self.send_item(host, item);
        self.channels.schedule_urgent_frame(host);
    }
}
