//! Refuses channel items that contradict this shard's rows.
//!
//! No correct peer sends one. The checks keep the shard's own tables consistent whatever a peer
//! sends. They cannot tell whether a plausible item is true.
//!
//! A deposed leader also refuses items that follow from its successor's work. It commits nothing, so
//! a refusal is counted and logged only once it has committed.

use std::collections::VecDeque;

use vatwork_abi::{NameKind, Outcome, Reason, Value, limits::MAX_CAUSE_COUNT};
use vatwork_types::{ComponentId, ShardId};

use crate::{
    Kernel,
    channels::frame::Item,
    delivery::routing::create_failure,
    identity::{HolderId, Identity, Message, ObjectId, PromiseId, Sender, iter_outcome_slots},
    names::{get_root_name, has_ended, is_root},
    quota::get_reported_bytes,
    references::is_counted,
    replacement::create_loss_rejection,
    storage::{
        rows::{Event, Referent, Status},
        schema::{ChargeKey, ComponentKey, EntryKey, LostComponentKey, PromiseKey, ResidenceKey},
    },
    streams::check_event,
    transaction::{check_limit, check_method_name, check_name_kind, check_value_size},
};

/// Far above any real total, and low enough that no sum with it overflows.
const MAX_QUEUED_BYTES: i64 = 1 << 56;

/// The refusals of one batch. Only the first is described, which bounds the log.
struct BatchRefusals {
    batch_number: u64,
    count: u64,
    peer: ShardId,
    cause: String,
}

/// The refusals that have yet to commit, in the order of their batches.
#[derive(Default)]
pub struct PendingRefusals(VecDeque<BatchRefusals>);

fn require_condition(holds: bool, describe_error: impl FnOnce() -> String) -> Result<(), String> {
    holds.then_some(()).ok_or_else(describe_error)
}

impl Kernel {
    pub(super) fn validate_item(&mut self, peer: ShardId, item: &Item) -> Result<(), String> {
        self.validate_bodies(peer, item)?;
        item.iter_slots().try_for_each(|slot| self.validate_identity(*slot))?;
        match item {
            Item::Message(message) => self.validate_received_message(message),
            Item::KeyedMessage(message, _) => {
                let is_valid = message.target != Identity::Spawner
                    && message
                        .reply
                        .is_some_and(|reply| reply.promise.shard == message.sender.shard);
                require_condition(is_valid, || {
                    "a keyed message lacks a target or a reply".to_owned()
                })?;
                self.validate_received_message(message)
            }
            Item::KeyRefusal(promise, _) | Item::Receipt(promise) => {
                self.validate_resolvable(*promise)
            }
            Item::Spawn(request, ancestry) => {
                let is_valid = request.target == Identity::Spawner && ancestry.is_valid();
                require_condition(is_valid, || format!("{ancestry:?} belongs to no valid spawn"))?;
                self.validate_received_message(request)
            }
            Item::Settle(promise, outcome) if promise.shard == peer => validate_outcome(outcome),
            Item::Settle(promise, outcome) => {
                self.validate_resolvable(*promise).and(validate_outcome(outcome))
            }
            Item::Rejections(page) => {
                page.promises.iter().try_for_each(|promise| self.validate_resolvable(*promise))
            }
            Item::RelayedRejections(_, page) => page.promises.iter().try_for_each(|promise| {
                require_condition(promise.shard == peer && !promise.is_monitor, || {
                    format!("promise={promise} has no resolver, or no record in shard={peer}")
                })
            }),
            Item::Subscribe(promise) => {
                self.validate_shard(promise.shard)?;
                self.validate_identity(Identity::Promise(*promise))
            }
            Item::ReceiptQuery { target, receipt } => {
                self.validate_shard(target.shard)?;
                require_condition(receipt.shard == peer && !receipt.is_monitor, || {
                    format!("promise={receipt} is not a receipt of shard={peer}")
                })
            }
            Item::Decrement(identity) => {
                self.validate_identity(*identity)?;
                require_condition(self.has_exported_count(identity), || {
                    format!("no count of {identity:?} is kept for another shard")
                })
            }
            Item::Charge(component, delta_bytes) => self.validate_charge(*component, *delta_bytes),
            Item::ChargeFence(holder) | Item::ImageChargeFence(Sender { holder, .. }) => {
                require_condition(holder.is_session(), || format!("{holder:?} is not a session"))
            }
            Item::Tree(component, change) => self.validate_tree_change(peer, *component, *change),
            Item::SenderQuery(_, id) => require_condition(id.host == peer, || {
                format!("shard={peer} has sent the query of shard={}", id.host)
            }),
            Item::Move(component, signal) => self.validate_move_signal(peer, *component, signal),
            Item::CycleSearch(_)
            | Item::SenderAnswer(..)
            | Item::Round(_)
            | Item::Keys(_)
            | Item::OneWayFailure(_)
            | Item::Chunk(_)
            | Item::ReleaseBody(_)
            | Item::Decider(_)
            | Item::RecordQuery(_)
            | Item::RecordAnswer(_)
            | Item::ProbesLost
            | Item::RejectionReceipt(..)
            | Item::RelayedRejectionReceipt(..)
            | Item::TrailerMarker(_)
            | Item::HopCount(_)
            | Item::Origin(..)
            | Item::Backlog(_)
            | Item::Confirmation(..) => Ok(()),
            Item::Image(page) => self.validate_page(peer, page),
            Item::StreamEvent(stream, event) => {
                self.validate_shard(event.component.shard)?;
                check_event(stream, &Value { body: event.body.to_vec(), slots: Vec::new() })
            }
            Item::ProbeGroup(group) => self.validate_shard(group.get_destination()),
            Item::WatchProbe(probe) => self.validate_shard(probe.get_destination()),
            Item::Location(promise, _) | Item::Probe(promise, _) => {
                self.validate_resolvable(*promise)
            }
        }
    }

    fn validate_shard(&self, shard: ShardId) -> Result<(), String> {
        require_condition(shard == self.shard, || format!("the item belongs to shard={shard}"))
    }

    /// Only its own shard decides a monitor.
    fn validate_resolvable(&self, promise: PromiseId) -> Result<(), String> {
        self.validate_shard(promise.shard)?;
        require_condition(!promise.is_monitor, || format!("promise={promise} has no resolver"))
    }

    fn validate_component(&mut self, component: ComponentId) -> Result<(), String> {
        let has_row = self.store.find_component(self.get_holder_id(component)).is_some();
        require_condition(has_row || self.is_lost_component(component), || {
            format!("component={component} does not exist")
        })
    }

    fn validate_identity(&mut self, identity: Identity) -> Result<(), String> {
        let is_valid = match identity {
            Identity::Object(object) => return self.validate_object(object),
            Identity::Promise(promise) if promise.shard == self.shard => {
                promise.is_monitor || self.store.get(PromiseKey(promise)).is_some()
            }
            Identity::Resolver(resolver) => !resolver.promise.is_monitor,
            Identity::Proof(component) | Identity::PrivateProof(component)
                if let Some(holder) = self.find_local_holder(component) =>
            {
                match self.store.find_component(holder) {
                    Some(row) => matches!(row.status, Status::Terminated { has_proof: true, .. }),
                    None => self.is_lost_component(component),
                }
            }
            Identity::Body(_) => false,
            _ => true,
        };
        require_condition(is_valid, || format!("{identity:?} does not exist"))
    }

    fn validate_object(
        &mut self,
        object @ ObjectId { owner, name }: ObjectId,
    ) -> Result<(), String> {
        check_name_kind(name, &[NameKind::Object])?;
        let exists = if is_root(name) {
            name == get_root_name(HolderId::from_home(owner))
        } else if let Some(holder) = self.find_object_holder(object) {
            let Some(incarnation) = self.store.get_counting_incarnation(holder) else {
                let has_moved = self.store.get(ResidenceKey(holder)).is_some();
                return if has_moved { Ok(()) } else { self.validate_component(owner) };
            };
            has_ended(name, incarnation)
                || self
                    .store
                    .get(EntryKey(holder, name))
                    .is_some_and(|entry| matches!(entry.referent, Referent::Object(_)))
        } else {
            true
        };
        require_condition(exists, || format!("component={owner} has no object with name={name}"))
    }

    fn validate_received_message(&mut self, message: &Message) -> Result<(), String> {
        check_method_name(&message.method)?;
        check_value_size(&message.arguments)?;
        match message.target {
            // Only the home and the last host of a terminated component pass its messages on.
            Identity::Object(ObjectId { owner, .. }) | Identity::Admin(owner) => {
                if owner.shard != self.shard
                    && self.store.find_collected_exit(self.get_holder_id(owner)).is_none()
                    && self.get_location(owner) != self.shard
                    && self.store.get(LostComponentKey(owner)).is_none()
                {
                    self.validate_shard(self.get_location(owner))?;
                }
            }
            Identity::Spawner => {}
            target => return Err(format!("{target:?} cannot receive a message")),
        }
        if let Some(holder) = self.find_local_component(message.sender) {
            self.validate_component(self.get_component_id(holder))?;
        }
        let reply = message.reply.map(Identity::Resolver);
        reply.into_iter().chain([message.target]).try_for_each(|slot| self.validate_identity(slot))
    }

    /// Other shards cannot withdraw what this shard has charged.
    fn validate_charge(&mut self, holder: HolderId, delta_bytes: i64) -> Result<(), String> {
        let sender = self.get_sender(holder);
        if self.find_local_sender(sender).is_none() {
            return Ok(());
        }
        if !holder.is_session() {
            self.validate_component(self.get_component_id(holder))?;
        }
        let own_bytes = self.store.get(ChargeKey(sender)).copied().unwrap_or(0);
        let bytes = self.store.get_usage(holder).queued_bytes.saturating_add(delta_bytes);
        // A move can reorder the changes, even beyond the exit record and its route.
        let may_have_moved = !holder.is_session()
            && (self.store.routes.find_route(sender.to_component()).is_some()
                || self.store.get(ComponentKey(holder)).is_none());
        let min_bytes =
            if may_have_moved { -MAX_QUEUED_BYTES } else { get_reported_bytes(holder, own_bytes) };
        require_condition((min_bytes..MAX_QUEUED_BYTES).contains(&bytes), || {
            format!("delta_bytes={delta_bytes} is out of range for holder={sender}")
        })
    }

    /// Skips `item`. Its sender gets back the counts of its slots, and any answer that it awaits.
    pub(super) fn refuse_item(&mut self, peer: ShardId, item: Item, cause: String) {
        let has_valid_bodies = self.validate_bodies(peer, &item).is_ok();
        for slot in item.iter_slots().filter(|slot| is_counted(slot)) {
            self.send_item(peer, Item::Decrement(*slot));
        }
        match item {
            Item::Message(mut message)
            | Item::KeyedMessage(mut message, _)
            | Item::Spawn(mut message, _) => {
                if has_valid_bodies {
                    self.store.inline_body(&mut message.arguments);
                }
                self.refuse_message(*message, &cause)
            }
            Item::Subscribe(promise) if promise.shard == self.shard => {
                self.send_item(peer, Item::Settle(promise, Err(create_loss_rejection())));
            }
            _ => {}
        }
        let (refusals, batch_number) = (&mut self.channels.refusals.0, self.batch.get_number());
        match refusals.back_mut().filter(|last| last.batch_number == batch_number) {
            Some(last) => last.count += 1,
            None => refusals.push_back(BatchRefusals { batch_number, count: 1, peer, cause }),
        }
    }

    /// `cause` names identities, so only an operator may see it.
    fn refuse_message(&mut self, message: Message, cause: &str) {
        for resolver in message.iter_resolvers().filter(|resolver| !resolver.promise.is_monitor) {
            let text = format!("shard={} refused an invalid message", self.shard);
            self.resolve_promise(resolver, Err(create_failure(&text)));
        }
        if message.is_one_way() {
            let event = Event::Message(message.remove_references(self.shard));
            self.record_dead_letter(HolderId::KERNEL, event, &create_failure(cause).reason);
        }
    }

    pub(crate) fn report_refusals(&mut self, applied_number: u64) {
        while let Some(BatchRefusals { count, peer, cause, .. }) =
            self.channels.refusals.0.pop_front_if(|first| first.batch_number <= applied_number)
        {
            self.statistics.refused_item_count += count;
            tracing::error!(shard = %self.shard, %peer, count, cause, "refused false channel items");
        }
    }
}

fn validate_outcome(outcome: &Outcome<Identity>) -> Result<(), String> {
    if iter_outcome_slots(outcome)
        .any(|slot| matches!(slot, Identity::Resolver(_) | Identity::StaleResolver))
    {
        return Err("an outcome holds a resolver".to_owned());
    }
    let rejection = match outcome {
        Ok(value) => return check_value_size(value),
        Err(rejection) => rejection,
    };
    check_limit("cause_count", rejection.causes.len(), MAX_CAUSE_COUNT)?;
    rejection.causes.iter().chain([&rejection.reason]).try_for_each(|reason| match reason {
        Reason::Failed { error } => check_value_size(error),
        _ => Ok(()),
    })
}
