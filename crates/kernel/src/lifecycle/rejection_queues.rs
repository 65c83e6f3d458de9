//! Keeps an upgrade's rejections in their promises' shard until that has time for their waiters.
//!
//! Storing a page costs one row, so neither its arrival nor an item behind it waits for its promises
//! to be read and settled. No event is ordered behind an upgrade's rejection, so the delay is equivalent
//! to a slower sweep. The upgraded component's [window](super::retry_window) gets a receipt for each step.

use std::collections::VecDeque;

use vatwork_abi::Reason;
use vatwork_types::{ComponentId, ShardId};

use super::rejections::RejectionPage;
use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, Identity},
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        rows::push_index,
        schema::{RejectionPageKey, RejectionQueueKey},
    },
    tuning::{REJECTION_PAGE_LENGTH, STEP_TIME_NS},
};

/// Each may need two reads from the state store.
const PROMISES_PER_STEP: usize = 16;
const TASK: Task = Task::for_shard(TaskKind::Rejections, WorkClass::Retry);

/// The upgraded components that have a queue here, in the order of their next turns. Each comes with the shard that
/// gets its receipts, because a waiter's shard need not know its route.
#[derive(Default)]
pub struct RejectionQueues(VecDeque<(ComponentId, ShardId)>);

impl RejectionQueues {
    pub fn get_count(&self) -> u64 {
        self.0.len() as u64
    }
}

impl Kernel {
    pub(super) fn load_rejection_queues(&mut self) {
        for RejectionQueueKey(component) in self.store.load_table() {
            self.sweeper.rejection_queues.0.push_back((component, self.get_location(component)));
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
            self.sweeper.rejection_queues.0.push_back((component, host));
            self.wake_task(TASK);
        }
        let pages = self.store.get_slot(RejectionQueueKey(component)).get_or_insert_default();
        let index = push_index(pages);
        self.store.insert(RejectionPageKey(component, index), page);
    }

    pub(crate) fn run_rejection_step(&mut self) -> TaskState {
        self.run_feeder_step(|kernel| {
            if let Some((component, host)) = kernel.sweeper.rejection_queues.0.pop_front() {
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
            self.sweeper.rejection_queues.0.push_back((component, host));
        }
        popped
    }

    fn apply_rejections(
        &mut self,
        host: ShardId,
        RejectionPage { component, incarnation, promises }: RejectionPage,
    ) {
        // A local component's window also paces the fan-outs of these promises.
        let local_holder = (host == self.shard).then(|| self.get_holder_id(component));
        self.channels.set_producer(local_holder.unwrap_or(HolderId::KERNEL));
        let count = promises.len() as u64;
        let holder = HolderId::from_component(host, component);
        for promise in promises {
            let reason =
                Reason::Upgraded { component: Identity::Component(component), incarnation };
            self.settle_promise(promise, Err(reason.into()));
        }
        self.run_settlements(STEP_TIME_NS);
        if local_holder.is_some() {
            return self.record_receipt(holder, self.shard, count);
        }
        self.send_item(host, Item::RejectionReceipt(holder, count));
        self.channels.schedule_urgent_frame(host);
    }
}
