//! Promise records, subscriptions and settlement.
//!
//! A promise's record is in its creator's shard. Another shard that holds the promise has a proxy,
//! which subscribes once, when something there first waits for it. A settled promise forwards the
//! messages that were sent to it before it notifies any subscriber.
//!
//! A proxy can settle before its subscription is answered: a resolver is used in its shard, or an
//! [image](crate::moves::image) brings the outcome. It then keeps the record alive until that answer.

pub mod chains;
pub mod cycles;
pub mod forwarding;
pub mod origins;
mod retried_calls;
pub mod settlements;
pub mod value_cycles;
pub mod watchers;

use vatwork_abi::{Outcome, Reason, Rejection, Value};
use vatwork_types::{ComponentId, ShardId};

use crate::{
    Kernel,
    channels::frame::Item,
    delivery::{
        forwarded_rejections::{renew_stale_upgrade, wrap_stale_upgrade},
        routing::{create_failure, wrap_rejection},
    },
    identity::{
        HolderId, Identity, Message, PromiseId, Resolver, ResolverRole, RetryChain,
        iter_outcome_slots,
    },
    ordering::{exits::Dependent, locations::Location},
    quota::get_follower_charge,
    references::{bodies::iter_outcome_bodies, is_counted},
    storage::{
        rows::{Garbage, Promise, Status, Subscriber, Subscription, adjust_count, push_index},
        schema::{PromiseKey, SubscriberKey},
    },
};

/// How many fulfilled promises a message passes in one step. Beyond it, the message looks for a [cycle](chains).
pub const MAX_FORWARD_COUNT: u8 = 64;

impl Kernel {
    /// Creates the record of `promise` with one count, which the caller owns.
    pub(crate) fn create_promise(
        &mut self,
        promise: PromiseId,
        creator: HolderId,
        callee: Option<ComponentId>,
        retry: RetryChain,
    ) {
        let creator = (!creator.is_session()).then_some(creator);
        let row = Promise { reference_count: 1, callee, retry, creator, ..Promise::default() };
        self.store.insert(PromiseKey(promise), row);
    }

    fn get_promise_mut(&mut self, promise: PromiseId) -> &mut Promise {
        self.store.get_mut(PromiseKey(promise)).expect("held promise has a row")
    }

    /// A monitor needs no previous count: its row is created on demand.
    pub(crate) fn adjust_promise(&mut self, promise: PromiseId, delta: i64) {
        if let Some(component) = promise.get_monitored()
            && self.store.get(PromiseKey(promise)).is_none()
        {
            let outcome = self.get_monitor_outcome(component);
            self.store.insert(PromiseKey(promise), Promise { outcome, ..Promise::default() });
        }
        let row = self.get_promise_mut(promise);
        adjust_count(&mut row.reference_count, delta);
        if row.reference_count == 0 {
            self.free_promise(promise);
        } else if row.cycle_state.is_some() {
            self.recheck_value_cycle(promise);
        }
    }

    pub(crate) fn get_monitor_outcome(
        &mut self,
        component: ComponentId,
    ) -> Option<Outcome<Identity>> {
        // The home of a component that has moved has its exit bits, once it has a proof.
        let holder = self.get_holder_id(component);
        if self.get_location(component) != self.shard
            && (component.shard != self.shard || self.store.find_collected_exit(holder).is_none())
        {
            return None;
        }
        let Some(row) = self.store.find_component(holder) else {
            return Some(Err(self.reject_absent_component(component)));
        };
        matches!(row.status, Status::Terminated { has_proof: true, .. })
            .then(|| Ok(Value::from_slot(self.get_proof(holder))))
    }

    fn free_promise(&mut self, promise: PromiseId) {
        let row = self.store.remove(PromiseKey(promise)).expect("freed promise has a row");
        if let Some(parent) = row.parent {
            self.send_item(parent, Item::Decrement(Identity::Promise(promise)));
        }
        self.free_outcome(&row);
    }

    fn free_outcome(&mut self, row: &Promise) {
        if let Some(charge) = row.get_charge(self.shard) {
            self.remove_charge(charge);
        }
        let slots = row.outcome.iter().flat_map(iter_outcome_slots).copied();
        let identities: Vec<_> = slots.filter(is_counted).collect();
        if !identities.is_empty() {
            self.queue_garbage(Garbage::Identities(identities));
        }
    }

    /// Uses up `resolver`. Takes over the counts of `outcome`.
    pub(crate) fn resolve_promise(&mut self, resolver: Resolver, outcome: Outcome<Identity>) {
        let outcome = outcome.map_err(|rejection| self.qualify_rejection(resolver, rejection));
        // The record may have another rejection already, with which it has broken a cycle.
        let is_final = outcome.is_ok();
        self.deliver_outcome(resolver, outcome, is_final);
    }

    /// Like [`Self::resolve_promise`], for a `resolver` that a delivery has held, and that is therefore in no cycle.
    pub(crate) fn resolve_held_promise(&mut self, resolver: Resolver, outcome: Outcome<Identity>) {
        let outcome = outcome.map_err(|rejection| self.qualify_rejection(resolver, rejection));
        self.deliver_outcome(resolver, outcome, true);
    }

    /// Takes `outcome` and its counts to the record. If it `is_final`, the record can get no other one, so it settles
    /// this shard's proxy too. The messages in that proxy then precede whatever their senders send next.
    fn deliver_outcome(&mut self, resolver: Resolver, outcome: Outcome<Identity>, is_final: bool) {
        let promise = resolver.promise;
        if promise.shard == self.shard {
            return self.settle_promise(promise, outcome);
        }
        // Nothing can be sent to a private promise or to an unnamed one, so most results need no read.
        let may_have_messages = resolver.may_have_followers() && !resolver.is_private;
        if !(is_final && may_have_messages && self.store.get(PromiseKey(promise)).is_some()) {
            return self.send_result(resolver, outcome);
        }
        self.retain_identities(iter_outcome_slots(&outcome));
        self.store.count_copy(get_copy_bytes(&outcome));
        self.send_result(resolver, outcome.clone());
        self.settle_promise(promise, outcome);
    }

    /// Handles an outcome from another shard. For a proxy, that is the answer to its subscription.
    pub(crate) fn receive_outcome(&mut self, promise: PromiseId, outcome: Outcome<Identity>) {
        self.settle_promise(promise, outcome);
        if promise.shard != self.shard
            && let Some(proxy) = self.store.get_mut(PromiseKey(promise))
            && std::mem::take(&mut proxy.is_subscribed)
        {
            self.adjust_promise(promise, -1);
        }
    }

    /// Stores `outcome` in this shard's record or proxy, or releases it if `promise` has no holder.
    pub(crate) fn settle_promise(&mut self, promise: PromiseId, outcome: Outcome<Identity>) {
        let decider = self.get_current_decider();
        let row = self.store.get_mut(PromiseKey(promise)).filter(|row| row.outcome.is_none());
        let Some(row) = row else {
            self.settle_one_way_result(promise, &outcome);
            return self.release_outcome(&outcome);
        };
        (row.outcome, row.wait_state) = (Some(outcome), None);
        row.record_decider(decider);
        let (charge, contains_promise) = (row.get_charge(self.shard), row.contains_promise());
        // A subscriber that settles another promise goes through the queue, not the stack. So does a
        // response with a large body, of which one frame could cause hundreds.
        let has_large_response = matches!(row.first_subscriber, Some(Subscriber::Command(..)))
            && row.outcome.iter().flat_map(iter_outcome_bodies).next().is_some();
        let is_simple = !self.settlements.has_first_turns(self.channels.get_producer())
            && row.messages.is_empty()
            && row.subscribers.end <= 1
            && !has_large_response
            && !row.first_subscriber.as_ref().is_some_and(Subscriber::is_follower)
            && !self.is_final_attempt(promise);
        self.exclude_from_images(promise);
        if let Some(charge) = charge {
            self.add_charge(charge);
        }
        if contains_promise {
            self.check_new_value_cycle(promise);
        }
        if !is_simple {
            self.queue_settlement(promise);
        } else if let Some(subscriber) = self.pop_subscriber(promise, 1) {
            self.notify_subscriber(promise, subscriber);
        }
    }

    /// Whether the first subscriber of the settled `promise` is a [retried call](retried_calls) that ends.
    fn is_final_attempt(&mut self, promise: PromiseId) -> bool {
        match self.store.get_promise(promise).first_subscriber {
            Some(Subscriber::Watcher(component, name)) => {
                self.find_final_attempt(component, name).is_some()
            }
            _ => false,
        }
    }

    /// Adds a subscriber, which holds a count of its own. It is never notified within this call.
    pub(crate) fn add_subscriber(
        &mut self,
        promise: PromiseId,
        mut subscriber: Subscriber,
    ) -> Subscription {
        self.adjust_promise(promise, 1);
        if let Subscriber::Follower(resolver) | Subscriber::ComponentFollower(resolver, _) =
            &mut subscriber
        {
            self.add_charge(get_follower_charge(*resolver));
            self.report_location(resolver, Location::WaitsFor(promise));
        }
        let is_follower = subscriber.is_follower();
        let row = self.get_promise_mut(promise);
        let index = push_index(&mut row.subscribers);
        match index {
            0 => row.first_subscriber = Some(subscriber.clone()),
            _ => self.store.insert(SubscriberKey(promise, index), subscriber.clone()),
        }
        self.request_outcome(promise, is_follower);
        if let Subscriber::ComponentFollower(_, component) = subscriber {
            self.add_dependent(self.get_sender(component), promise, Dependent::Follower(index));
        }
        Subscription { promise, index }
    }

    /// Ends `subscription`, whether or not it has been notified.
    pub(crate) fn remove_subscription(&mut self, subscription: Subscription) {
        let Subscription { promise, index } = subscription;
        let row = self.get_promise_mut(promise);
        if index == 0 {
            row.first_subscriber = None;
        } else if row.subscribers.contains(&index) {
            self.store.delete(SubscriberKey(promise, index));
        }
        self.adjust_promise(promise, -1);
    }

    /// Ensures that the newest dependent of `promise` is served once that is settled.
    fn request_outcome(&mut self, promise: PromiseId, may_settle_promises: bool) {
        match self.store.get_promise(promise).outcome.is_some() {
            true => self.queue_late_dependent(promise, may_settle_promises),
            false => self.subscribe_proxy(promise),
        }
    }

    /// Does nothing unless this shard has an unsettled proxy of `promise` without a subscription.
    pub(crate) fn subscribe_proxy(&mut self, promise: PromiseId) {
        if promise.shard != self.shard
            && let Some(row) = self.store.get_mut(PromiseKey(promise))
            && row.outcome.is_none()
            && !std::mem::replace(&mut row.is_subscribed, true)
        {
            row.reference_count += 1;
            self.send_item(promise.shard, Item::Subscribe(promise));
        }
    }

    pub(crate) fn handle_subscribe(&mut self, source: ShardId, promise: PromiseId) {
        if let Some(rejection) = self.find_stale_upgrade(promise) {
            return self.send_item(source, Item::Settle(promise, Err(rejection)));
        }
        self.add_subscriber(promise, Subscriber::Shard(source));
    }

    /// Returns the outcome of a settled promise, without counts of its own.
    pub(crate) fn copy_outcome(&mut self, promise: PromiseId) -> Outcome<Identity> {
        self.share_stored_outcome(promise);
        let outcome = self.store.get_promise(promise).outcome.clone().expect("promise is settled");
        self.store.count_copy(get_copy_bytes(&outcome));
        outcome
    }

    /// Ends a subscriber's count of `promise`, and returns the outcome with counts of its own.
    fn exchange_for_outcome(&mut self, promise: PromiseId) -> Outcome<Identity> {
        let outcome = self.copy_outcome(promise);
        self.retain_identities(iter_outcome_slots(&outcome));
        self.adjust_promise(promise, -1);
        outcome
    }

    fn notify_subscriber(&mut self, promise: PromiseId, subscriber: Subscriber) {
        match subscriber {
            Subscriber::Watcher(component, name) => self.notify_watcher(component, name),
            Subscriber::Command(session, command) => self.settle_command(session, command, promise),
            Subscriber::Follower(resolver) => self.notify_follower(promise, resolver, None),
            Subscriber::ComponentFollower(resolver, component) if self.is_exporting(component) => {
                self.divert_follower(component, promise, resolver)
            }
            Subscriber::ComponentFollower(resolver, component) => {
                self.notify_follower(promise, resolver, Some(component))
            }
            Subscriber::Shard(shard) if self.relay_rejection(shard, promise) => {
                self.adjust_promise(promise, -1)
            }
            Subscriber::Shard(shard) => {
                if let Some(origin) = self.find_origin(promise) {
                    self.send_item(shard, Item::Origin(promise, origin));
                }
                let outcome = self.exchange_for_outcome(promise);
                self.send_item(shard, Item::Settle(promise, outcome));
            }
        }
    }

    fn notify_follower(
        &mut self,
        promise: PromiseId,
        resolver: Resolver,
        component: Option<HolderId>,
    ) {
        self.remove_charge(get_follower_charge(resolver));
        self.relay_origin(promise, resolver.promise, component);
        let outcome =
            self.exchange_for_outcome(promise).map_err(match resolver.is_moved_follower {
                true => renew_stale_upgrade,
                false => wrap_stale_upgrade,
            });
        let resolver = Resolver { role: ResolverRole::ForwardedCall, ..resolver };
        // The exit of `component` waits for what it has relayed.
        let relay = self.get_sender(component.unwrap_or(HolderId::KERNEL));
        self.run_for_decider(relay, |kernel| kernel.resolve_promise(resolver, outcome));
    }

    fn forward_message(&mut self, promise: PromiseId, mut message: Box<Message>) {
        let target = match &self.store.get_promise(promise).outcome {
            Some(Ok(value)) => find_forwarding_target(value, message.is_in_cycle(promise)),
            _ => {
                let cause = self.copy_outcome(promise).expect_err("promise is rejected");
                Err(wrap_rejection("the target promise was rejected", cause))
            }
        };
        match target
            .and_then(|target| self.admit_forwarded_message(message.sender).map(|()| target))
        {
            Ok(target) => {
                self.retain_identity(&target);
                self.adjust_promise(promise, -1);
                message.target = target;
                message.record_forward(promise);
                self.route_message(message);
            }
            Err(rejection) => {
                if let Some(reply) = message.reply
                    && self.store.get_promise(promise).outcome.as_ref().is_some_and(Result::is_err)
                    && let Some(origin) = self.find_origin(promise)
                {
                    self.send_origin(reply.promise, origin);
                }
                self.return_to_sender(message, rejection);
            }
        }
    }
}

fn find_forwarding_target(
    value: &Value<Identity>,
    is_in_cycle: bool,
) -> Result<Identity, Rejection<Identity>> {
    match value.as_slot() {
        Some(Identity::Promise(_)) if is_in_cycle => {
            Err(create_failure("the target promises are fulfilled with each other, in a cycle"))
        }
        Some(
            target @ (Identity::Object(_)
            | Identity::Promise(_)
            | Identity::Admin(_)
            | Identity::Spawner),
        ) => Ok(*target),
        _ => Err(create_failure("the target promise resolved to a value that is not an object")),
    }
}

/// The approximate memory of `outcome` with its bodies inlined.
pub fn get_outcome_bytes(outcome: &Outcome<Identity>) -> usize {
    iter_outcome_bodies(outcome).fold(get_copy_bytes(outcome), |total_bytes, body| {
        total_bytes + body.byte_count as usize - size_of::<Identity>()
    })
}

/// The approximate memory that a copy of `outcome` takes.
fn get_copy_bytes(outcome: &Outcome<Identity>) -> usize {
    let get_reason_bytes = |reason: &Reason<Identity>| match reason {
        Reason::Failed { error } => error.estimate_size(),
        Reason::Trapped { message } | Reason::InvalidArguments { message } => message.len(),
        _ => 0,
    };
    match outcome {
        Ok(value) => value.estimate_size(),
        Err(Rejection { reason, causes }) => {
            causes.iter().chain([reason]).map(get_reason_bytes).sum()
        }
    }
}
