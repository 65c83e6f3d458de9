//! Slows a sender that outruns a queue, and nothing else.
//!
//! Each sender has `flow_credit_bytes` of credit at each [`Sink`]. A delivery that adds to a sink
//! without credit is discarded before its commit, and its lane is held until credit returns. What is
//! committed always goes on to its target, so credit affects no order, timer or termination proof.
//!
//! No credit is stored or transferred: it is derived from queue lengths. A peer reports the
//! [`QueueSize`] of a long lane, the sender repeats a query while it needs it, and a report expires. A
//! sink also allows a slow overdraft, so no wait can deadlock. See `journal/design/flows.md`.

mod account;
mod wait_chain;

use std::{collections::BTreeMap, ops::Add};

use account::{Account, Consumption};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatwork_abi::services::UPGRADE;
use vatwork_types::{ComponentId, ShardId};
use wait_chain::WaitChain;

use super::flows::{Destination, ITEM_BYTES, get_message_bytes, get_result_bytes};
use crate::{
    Kernel,
    identity::{HolderId, Identity, Message, PromiseId, Sender},
    moves::HeldQueues,
    scheduler::{Scheduler, Task, TaskKind, TaskState, WorkClass},
    storage::{
        Store,
        rows::{Event, Lane},
        schema::{ChargeKey, FlowKey, PromiseKey},
    },
    transaction::Transaction,
    tuning::{INBOX_CREDIT_COUNT, MIN_SHARING_LANE_LENGTH},
};

/// A notification has an event and a watcher.
const NOTIFICATION_BYTES: u64 = 2 * ITEM_BYTES;

/// A queue that deliveries add to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sink {
    /// A lane of a component's inbox, with the flow queue that leads to it.
    Lane(ComponentId, Lane),
    /// The flow queue of the results for the promises that a holder has created in a shard.
    Results(ShardId, HolderId),
    /// The messages that wait for a promise.
    Promise(PromiseId),
    /// The sender's own notifications and due timers.
    Notifications,
    /// Wherever the sender's messages to unresolved promises were forwarded to.
    Forwarded,
    /// The sender's spawns and upgrades, wherever they run.
    Starts,
    /// The flow queue of the sender's events, while it is not in its home.
    Streams,
}

/// One sender's backlog at a sink.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueueSize {
    length: u64,
    byte_count: u64,
    /// Above 1 if the sender shares the credit of a long inbox with others.
    weight: u64,
    /// Empty unless the sink is a held lane, or an unresolved promise.
    wait_chain: WaitChain,
}

impl QueueSize {
    const EMPTY: Self = Self::new(0, 0);
    /// Allows one delivery in each overdraft period.
    const EXHAUSTED: Self = Self { weight: u64::MAX, ..Self::new(u64::MAX, u64::MAX) };

    const fn new(length: u64, byte_count: u64) -> Self {
        Self { length, byte_count, weight: 1, wait_chain: WaitChain::EMPTY }
    }

    fn get_weighted_bytes(self) -> u64 {
        self.byte_count.saturating_mul(self.weight)
    }
}

impl Add for QueueSize {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            length: self.length.saturating_add(other.length),
            byte_count: self.byte_count.saturating_add(other.byte_count),
            weight: self.weight.max(other.weight),
            wait_chain: self.wait_chain.merge_chain(other.wait_chain),
        }
    }
}

/// Has an account only for a component that has lately exceeded a credit.
#[derive(Default)]
pub struct Credits {
    accounts: FxHashMap<HolderId, Account>,
    /// For the lanes that were held at their account's latest step.
    wait_chains: WaitChains,
}

type WaitChains = FxHashMap<HolderId, BTreeMap<Lane, WaitChain>>;

/// Measures the backlogs of `sender` in `shard`.
struct Meter<'a> {
    shard: ShardId,
    sender: Sender,
    store: &'a mut Store,
    scheduler: &'a Scheduler,
    held_queues: &'a HeldQueues,
    wait_chains: &'a WaitChains,
}

impl Meter<'_> {
    /// Includes the messages that wait for the move of a lane's component.
    fn measure_queue(&mut self, sink: Sink, message_bytes: u64) -> QueueSize {
        let size = self.measure_unheld_queue(sink, message_bytes);
        let Sink::Lane(target, _) = sink else { return size };
        let held = self.held_queues.get_backlog(self.sender, target);
        size + QueueSize::new(held.length, held.byte_count)
    }

    /// No row has the size of a lane or of a promise's queue, so each message is assumed to have
    /// `message_bytes`, as far as the sender's charge in this shard allows.
    fn measure_unheld_queue(&mut self, sink: Sink, message_bytes: u64) -> QueueSize {
        match sink {
            Sink::Lane(target, lane) if self.store.routes.get_host(target) == self.shard => {
                let target = HolderId::from_component(self.shard, target);
                let length = self.store.get_lane_length(target, lane);
                let inbox_length = self.scheduler.get_queue_length(target);
                let weight = compute_weight(length, inbox_length);
                let wait_chain = self.get_wait_chain(target, lane);
                QueueSize { weight, wait_chain, ..self.estimate_size(length, message_bytes) }
            }
            Sink::Lane(target, _) => {
                let host = self.store.routes.get_host(target);
                self.measure_flow(
                    host,
                    Destination::Component(HolderId::from_component(host, target)),
                )
            }
            Sink::Results(peer, creator) => self.measure_flow(peer, Destination::Results(creator)),
            Sink::Streams => self.measure_flow(self.sender.shard, Destination::Streams),
            Sink::Promise(promise) => {
                let Some(row) = self.store.get(PromiseKey(promise)) else {
                    return QueueSize::EMPTY;
                };
                let length = row.messages.end - row.messages.start;
                // Its decider can wait for any message, even one that has yet to be sent.
                let wait_chain =
                    if row.outcome.is_none() { WaitChain::ALL } else { WaitChain::EMPTY };
                QueueSize { wait_chain, ..self.estimate_size(length, message_bytes) }
            }
            Sink::Notifications => {
                let length =
                    self.scheduler.get_notification_count(self.sender.to_holder(self.shard));
                let chains =
                    self.wait_chains.get(&self.sender.to_holder(self.shard)).into_iter().flatten();
                let wait_chain = chains
                    .filter(|(lane, _)| lane.has_foreground_notifications())
                    .fold(WaitChain::EMPTY, |merged, (_, chain)| merged.merge_chain(*chain));
                QueueSize { wait_chain, ..QueueSize::new(length, length * NOTIFICATION_BYTES) }
            }
            Sink::Forwarded | Sink::Starts => QueueSize::EMPTY,
        }
    }

    fn get_wait_chain(&self, component: HolderId, lane: Lane) -> WaitChain {
        let chain = self.wait_chains.get(&component).and_then(|chains| chains.get(&lane));
        chain.copied().unwrap_or(WaitChain::EMPTY)
    }

    fn estimate_size(&mut self, length: u64, message_bytes: u64) -> QueueSize {
        let charged_bytes = self.store.get(ChargeKey(self.sender)).copied().unwrap_or(0);
        QueueSize::new(length, length.saturating_mul(message_bytes).min(charged_bytes))
    }

    fn measure_flow(&mut self, peer: ShardId, destination: Destination) -> QueueSize {
        let queue = self.store.get(FlowKey(self.sender.to_holder(self.shard), peer, destination));
        queue.map_or(QueueSize::EMPTY, |queue| {
            QueueSize::new(queue.items.end - queue.items.start, queue.byte_count)
        })
    }
}

/// The senders of one inbox share [`INBOX_CREDIT_COUNT`] credits, except those with short lanes.
fn compute_weight(lane_length: u64, inbox_length: u64) -> u64 {
    match lane_length < MIN_SHARING_LANE_LENGTH {
        true => 1,
        false => (inbox_length / (INBOX_CREDIT_COUNT * lane_length)).max(1),
    }
}

/// The sink of a message from a component to an object or an `Admin`.
fn find_lane_sink(message: &Message, target: Identity) -> Option<Sink> {
    let is_admin = matches!(target, Identity::Admin(_));
    let lane = if is_admin { Lane::Admin } else { Lane::Messages(message.sender) };
    Some(Sink::Lane(target.get_component()?, lane))
}

/// The target that a message to `target` would be forwarded to at once, if any.
fn resolve_target(store: &mut Store, target: Identity) -> Option<Identity> {
    let row = store.get(PromiseKey(target.as_promise()?)).filter(|row| row.messages.is_empty())?;
    row.outcome.as_ref()?.as_ref().ok()?.as_slot().copied()
}

fn list_message_sinks(store: &mut Store, message: &Message) -> [Option<Sink>; 2] {
    match resolve_target(store, message.target).unwrap_or(message.target) {
        Identity::Promise(promise) => [Some(Sink::Promise(promise)), Some(Sink::Forwarded)],
        Identity::Spawner => [Some(Sink::Starts), None],
        target => {
            let is_upgrade = matches!(target, Identity::Admin(_)) && message.method == UPGRADE;
            [find_lane_sink(message, target), is_upgrade.then_some(Sink::Starts)]
        }
    }
}

/// The bytes that `transaction` adds to each sink that has a balance in `account`.
fn count_demands(
    store: &mut Store,
    transaction: &Transaction,
    account: &Account,
) -> BTreeMap<Sink, u64> {
    let messages = transaction
        .iter_messages()
        .map(|message| (list_message_sinks(store, message), get_message_bytes(message)));
    let results = transaction.iter_resolutions().map(|(resolver, outcome)| {
        let sink = Sink::Results(resolver.promise.shard, resolver.creator);
        ([Some(sink), None], get_result_bytes(outcome))
    });
    // One watcher only replaces the delivered event.
    let watchers = transaction
        .iter_scheduled_handlers()
        .skip(1)
        .map(|_| ([Some(Sink::Notifications), None], NOTIFICATION_BYTES));
    let events = (transaction.get_events().iter_body_sizes())
        .map(|body_bytes| ([Some(Sink::Streams), None], ITEM_BYTES + body_bytes));
    let mut demands = BTreeMap::new();
    for (sinks, byte_count) in messages.chain(results).chain(watchers).chain(events) {
        for sink in sinks.into_iter().flatten().filter(|sink| account.has_balance(sink)) {
            *demands.entry(sink).or_default() += byte_count;
        }
    }
    demands
}

impl Kernel {
    fn create_meter(&mut self, sender: Sender) -> Meter<'_> {
        let (store, scheduler) = (&mut self.store, &self.scheduler);
        let wait_chains = &self.channels.credits.wait_chains;
        let held_queues = &self.moves.held_queues;
        Meter { shard: self.shard, sender, store, scheduler, held_queues, wait_chains }
    }

    fn find_account(&mut self, component: HolderId) -> Option<(&mut Account, Meter<'_>)> {
        let Credits { accounts, wait_chains } = &mut self.channels.credits;
        let account = accounts.get_mut(&component)?;
        let (store, scheduler) = (&mut self.store, &self.scheduler);
        let (shard, sender) = (self.shard, Sender::new(self.shard, component));
        let held_queues = &self.moves.held_queues;
        Some((account, Meter { shard, sender, store, scheduler, held_queues, wait_chains }))
    }

    /// A session gets no account: admission refuses its calls instead.
    fn open_account(&mut self, component: HolderId) -> Option<&mut Account> {
        if !self.channels.credits.accounts.contains_key(&component) {
            self.store.get_live_incarnation(component).filter(|_| !component.is_session())?;
            let account = Account::new(
                self.get_component_id(component),
                self.config.flow_credit_bytes,
                self.now.monotonic,
            );
            self.channels.credits.accounts.insert(component, account);
            self.wake_credit_task(component);
        }
        self.channels.credits.accounts.get_mut(&component)
    }

    fn wake_credit_task(&mut self, component: HolderId) {
        self.wake_task(Task::new(TaskKind::Credit, component, WorkClass::Foreground));
    }

    /// `event` has joined `lane`, which now has `lane_length` events.
    pub(crate) fn check_lane_credit(
        &mut self,
        component: HolderId,
        lane: Lane,
        lane_length: u64,
        event: &Event,
    ) {
        let credit_bytes = self.config.flow_credit_bytes;
        match event {
            Event::Message(message) => {
                let weight = match lane_length < MIN_SHARING_LANE_LENGTH {
                    true => 1,
                    false => {
                        compute_weight(lane_length, self.scheduler.get_queue_length(component))
                    }
                };
                if weight * lane_length * get_message_bytes(message) > credit_bytes {
                    self.check_message_credit(
                        Sink::Lane(self.get_component_id(component), lane),
                        message,
                    );
                }
            }
            _ if lane.has_foreground_notifications()
                && self.scheduler.get_notification_count(component) * NOTIFICATION_BYTES
                    > credit_bytes =>
            {
                self.open_balance(component, Sink::Notifications, NOTIFICATION_BYTES);
            }
            _ => {}
        }
    }

    /// `message` has been added to the part of `sink` that is in this shard.
    pub(crate) fn check_message_credit(&mut self, sink: Sink, message: &Message) {
        let (sender, message_bytes) = (message.sender, get_message_bytes(message));
        let size = self.create_meter(sender).measure_queue(sink, message_bytes);
        if sender.holder.is_session() || size.get_weighted_bytes() <= self.config.flow_credit_bytes
        {
            return;
        }
        match self.find_local_sender(sender) {
            Some(holder) => self.open_balance(holder, sink, message_bytes),
            None => self.report_queue_size(sender, sink, size),
        }
        if message.forward_count > 0 {
            self.report_queue_size(sender, Sink::Forwarded, size);
        }
    }

    /// `message` waits for the move of its target.
    pub(crate) fn check_held_credit(&mut self, message: &Message) {
        if let Some(sink) = find_lane_sink(message, message.target) {
            self.check_message_credit(sink, message);
        }
    }

    /// `message`, or else a result or an event, has joined a flow queue that now exceeds its credit.
    pub(super) fn record_long_flow(&mut self, key: FlowKey, message: Option<&Message>) {
        let FlowKey(holder, peer, destination) = key;
        let sender = self.get_sender(holder);
        match (
            message.and_then(|message| Some((find_lane_sink(message, message.target)?, message))),
            destination,
        ) {
            (Some((sink, message)), _) => self.check_message_credit(sink, message),
            (_, Destination::Spawner) => {
                let size = self.create_meter(sender).measure_flow(peer, destination);
                self.report_queue_size(sender, Sink::Starts, size);
            }
            (_, Destination::Results(creator)) => {
                self.open_balance(holder, Sink::Results(peer, creator), ITEM_BYTES);
            }
            (_, Destination::Streams) => self.open_balance(holder, Sink::Streams, ITEM_BYTES),
            _ => {}
        }
    }

    fn open_balance(&mut self, component: HolderId, sink: Sink, message_bytes: u64) {
        let now = self.now.monotonic;
        if let Some(account) = self.open_account(component) {
            account.open_balance(sink, message_bytes, now);
        }
    }

    /// The spawns and upgrades of `requester` need disk space that this shard lacks.
    pub(crate) fn exhaust_start_credit(&mut self, requester: Sender) {
        self.report_queue_size(requester, Sink::Starts, QueueSize::EXHAUSTED);
    }

    /// The results that `decider` sends to `session` need disk space that this shard lacks.
    pub(crate) fn exhaust_result_credit(&mut self, decider: Sender, session: Sender) {
        let sink = Sink::Results(session.shard, session.holder);
        self.report_queue_size(decider, sink, QueueSize::EXHAUSTED);
    }

    fn report_queue_size(&mut self, sender: Sender, sink: Sink, size: QueueSize) {
        match self.find_local_sender(sender) {
            Some(holder) => self.receive_queue_size(holder, sink, size),
            None => self.send_queue_size(self.get_signal_destination(sender), sender, sink, size),
        }
    }

    fn send_queue_size(&mut self, peer: ShardId, sender: Sender, sink: Sink, size: QueueSize) {
        let sizes = &mut self.channels.get_signals_mut(peer).queue_sizes;
        sizes.insert((sender.to_holder(peer), sink), size);
    }

    pub(super) fn receive_queue_report(
        &mut self,
        component: HolderId,
        sink: Sink,
        size: QueueSize,
    ) {
        let sender = self.get_sender(component);
        if self.accepts_signals(sender) {
            self.report_queue_size(sender, sink, size);
        }
    }

    fn receive_queue_size(&mut self, component: HolderId, sink: Sink, size: QueueSize) {
        let (now, has_credit) =
            (self.now.monotonic, size.get_weighted_bytes() <= self.config.flow_credit_bytes);
        let account = match has_credit {
            true => self.channels.credits.accounts.get_mut(&component),
            false => self.open_account(component),
        };
        let Some(account) = account else { return };
        account.record_report(sink, size, now);
        if has_credit && account.has_held_lanes() {
            self.wake_credit_task(component);
        }
    }

    pub(super) fn answer_size_query(
        &mut self,
        peer: ShardId,
        holder: HolderId,
        sink: Sink,
        message_bytes: u64,
    ) {
        let sender = Sender::new(peer, holder);
        if matches!(sink, Sink::Lane(target, _) if self.find_local_holder(target).is_some()) {
            let size = self.create_meter(sender).measure_queue(sink, message_bytes);
            self.send_queue_size(peer, sender, sink, size);
        }
    }

    /// Returns whether the delivery of the head of `lane` can commit. If not, holds the lane.
    pub(crate) fn admit_transaction(&mut self, transaction: &Transaction, lane: Lane) -> bool {
        let (component, now) = (transaction.get_holder(), self.now.monotonic);
        let Some((account, mut meter)) = self.find_account(component) else { return true };
        let demands = count_demands(meter.store, transaction, account);
        let byte_count = match meter.store.peek_event(component, lane) {
            Event::Message(message) => get_message_bytes(message),
            _ => 0,
        };
        let lane_length = meter.store.get_lane_length(component, lane);
        let consumption = Consumption { lane, lane_length, byte_count };
        let is_admitted = account.admit_delivery(consumption, &demands, now, |sink, bytes| {
            meter.measure_queue(sink, bytes)
        });
        if !is_admitted {
            self.statistics.throttled_message_count += 1;
            self.close_bypass();
            self.scheduler.hold_lane(component, lane);
        }
        is_admitted
    }

    /// Holds `lane` and returns true if its turn would go to a held `preceding_lane`.
    pub(crate) fn hold_dependent_lane(
        &mut self,
        component: HolderId,
        lane: Lane,
        preceding_lane: Lane,
    ) -> bool {
        let account = self.channels.credits.accounts.get_mut(&component);
        let is_held =
            account.is_some_and(|account| account.hold_dependent_lane(lane, preceding_lane));
        if is_held {
            self.scheduler.hold_lane(component, lane);
        }
        is_held
    }

    /// Releases the component's lanes that have credit, and asks its peers for their queue sizes.
    pub(crate) fn run_credit_step(&mut self, component: HolderId) -> TaskState {
        let now = self.now.monotonic;
        let Some((account, mut meter)) = self.find_account(component) else {
            return TaskState::Idle;
        };
        let mut measure_queue = |sink, bytes| meter.measure_queue(sink, bytes);
        account.review_forwarded_report(now, &mut measure_queue);
        let chains = account.detect_cycles(now, &mut measure_queue);
        let lanes = account.release_lanes(now, measure_queue);
        let (queries, review_time) = (account.begin_review(now), account.get_review_time());
        self.channels.credits.wait_chains.insert(component, chains);
        lanes.into_iter().for_each(|lane| self.scheduler.release_lane(component, lane));
        for (sink, message_bytes) in queries {
            if let Sink::Lane(target, _) = sink
                && self.find_local_holder(target).is_none()
            {
                let signals = self.channels.get_signals_mut(self.get_location(target));
                signals.size_queries.insert((component, sink), message_bytes);
            }
        }
        if review_time.is_none() {
            self.close_credit_account(component);
        }
        TaskState::from_deadline(review_time)
    }

    /// Call it when the component's code changes or ends, which can make its holds needless.
    pub(crate) fn close_credit_account(&mut self, component: HolderId) {
        self.channels.credits.wait_chains.remove(&component);
        let account = self.channels.credits.accounts.remove(&component);
        for lane in account.into_iter().flat_map(Account::into_held_lanes) {
            self.scheduler.release_lane(component, lane);
        }
    }
}
