//! Finds what can still be known of a lost shard, from its stale replica and from the survivors.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use vatwork_types::{ComponentId, ShardId, state::StateReader};

use super::{moved::Fate, retained::RetainedRows, survey::Survey};
use crate::{
    audit::{read_row, visit_rows},
    channels::frame::decode_items,
    identity::{HolderId, Message},
    references::bodies::inline_body,
    storage::{
        rows::{Event, ShardHeader, ShardOrigin, Status},
        schema::*,
    },
};

/// What the replacement of one shard gives up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct LossReport {
    /// False if an earlier attempt has deleted the stale replica. Only `dead_letter_count` is known then.
    pub has_stale_replica: bool,
    /// The live components in the stale replica that no survivor hosts, and those that are known to have moved here.
    pub components: Vec<ComponentId>,
    /// The one-way messages of which a copy was found.
    pub dead_letter_count: usize,
    /// By survivor, the segments that the shard acknowledged after the stale replica's last commit.
    /// No copy of them exists.
    pub unknown_batch_counts: BTreeMap<ShardId, u64>,
}

/// A one-way message, and the cause of its dead letter.
pub type LostMessage = (Message, String);

/// The cause of the dead letter of a one-way `message`.
pub fn describe_lost_message(message: &Message, last_state: &str) -> String {
    let target = match (message.target.get_component(), message.target.as_promise()) {
        (Some(owner), _) => owner.to_string(),
        (_, Some(promise)) => promise.to_string(),
        _ => "Spawner".to_owned(),
    };
    format!(
        "the shard lost its state; delivery from sender={} to target={target} is unknown \
             (last seen {last_state})",
        message.sender
    )
}

/// Whether a survivor has all rows of `component`. What a stale replica has in its inbox or its dead letters has then
/// moved with it, has been consumed, or never committed.
fn is_hosted(survey: &Survey, component: ComponentId) -> bool {
    let routed = survey.routed_components.get(&component);
    routed.is_some_and(|routed| matches!(routed.fate, Fate::Hosted { .. }))
}

/// Whether the sender of `message` has left the stale replica's `shard` for a survivor, and its target has survived too.
/// A move waits until the component's messages are in their inboxes, so this one has arrived or never committed.
fn is_superseded(
    shard: ShardId,
    reader: &dyn StateReader,
    survey: &Survey,
    message: &Message,
) -> bool {
    let has_survived = |target: ComponentId| match survey.routed_components.contains_key(&target) {
        true => is_hosted(survey, target),
        false => survey.epochs.contains_key(&target.shard),
    };
    let sender = message.sender;
    !sender.holder.is_session()
        && is_hosted(survey, sender.to_component())
        // A redelivery is sent from the letter's shard, wherever its requester is.
        && read_row(reader, ComponentKey(sender.to_holder(shard))).is_some()
        && message.target.get_component().is_some_and(has_survived)
}

#[derive(Default)]
pub struct Losses {
    pub report: LossReport,
    pub messages: Vec<LostMessage>,
    pub keys: RetainedRows,
    pub stale_header: ShardHeader,
    /// Of the kernel's own dead letters. Later ones are copies that an interrupted attempt loaded.
    pub last_dead_letter_sequence: u64,
}

impl Losses {
    pub fn find(shard: ShardId, stale_replica: &dyn StateReader, survey: &mut Survey) -> Self {
        let mut losses = Self::default();
        visit_rows(stale_replica, |HeaderKey(()), header| losses.stale_header = header);
        losses.keys = RetainedRows::find(stale_replica, losses.stale_header.service_time_us);
        losses.report.has_stale_replica =
            losses.stale_header.origin != ShardOrigin::UnverifiedReplacement;
        visit_rows(stale_replica, |UsageKey(holder), usage| {
            if holder == HolderId::KERNEL {
                losses.last_dead_letter_sequence = usage.last_dead_letter_sequence;
            }
        });
        for message in survey.unacknowledged_messages.remove(&shard).unwrap_or_default() {
            losses.add_message(message, "unacknowledged");
        }
        losses.read_one_way_results(shard, stale_replica, survey);
        let unacknowledged_count = losses.messages.len();
        losses.read_dead_letters(shard, stale_replica, survey);
        if losses.report.has_stale_replica {
            losses.read_queues(shard, stale_replica, survey);
            losses.describe_stale_replica(shard, stale_replica, survey);
        }
        for (message, _) in &mut losses.messages[unacknowledged_count..] {
            inline_body(&mut message.arguments, |key| read_row(stale_replica, key));
        }
        // Only these differ between attempts, so overlapping attempts give the others the same keys.
        losses.messages.rotate_left(unacknowledged_count);
        losses.report.dead_letter_count = losses.messages.len();
        losses
    }

    /// A call needs no dead letter, because its promise is rejected.
    fn add_message(&mut self, message: Message, last_state: &str) {
        if !message.is_one_way() {
            return;
        }
        let cause = describe_lost_message(&message, last_state);
        self.messages.push((message, cause));
    }

    /// A component that has left `shard` can still settle the deferred result of a one-way message that it ran there.
    /// Its row then stays. If the outcome is unknown or a rejection, it gets a dead letter.
    fn read_one_way_results(&mut self, shard: ShardId, reader: &dyn StateReader, survey: &Survey) {
        visit_rows(reader, |key @ OneWayResultKey(promise), result| {
            let component = result.component.to_component(shard);
            let is_hosted = is_hosted(survey, component);
            if is_hosted && survey.surviving_resolvers.contains_key(&promise) {
                return;
            }
            self.keys.edit_row(key, None);
            if is_hosted && !matches!(survey.known_outcomes.get(&promise), Some(Ok(_))) {
                let cause = format!(
                    "the shard lost its state; component={component} ran the message, and its deferred \
                     result={promise} may have been rejected"
                );
                self.messages.push((result.into_message(), cause));
            }
        });
    }

    /// Those of an earlier attempt include the unacknowledged messages, which are not added again.
    fn read_dead_letters(&mut self, shard: ShardId, reader: &dyn StateReader, survey: &Survey) {
        let known_causes = match self.report.has_stale_replica {
            true => BTreeSet::new(),
            false => self.messages.iter().map(|(_, cause)| cause.clone()).collect(),
        };
        visit_rows(reader, |DeadLetterKey(holder, sequence), letter| match letter.event {
            _ if is_hosted(survey, holder.to_component(shard)) => {}
            Event::Message(message) if holder != HolderId::KERNEL => {
                self.add_message(
                    *message,
                    &format!("as a dead letter of {}", holder.to_component(shard)),
                );
            }
            _ if sequence > self.last_dead_letter_sequence => {}
            Event::Message(message) if !known_causes.contains(&letter.summary.cause) => {
                self.messages.push((*message, letter.summary.cause));
            }
            _ => {}
        });
    }

    /// Lists each sender's messages to one target oldest first: a message moves from a promise's queue or a hold to the
    /// flow queue, and from there to the outbox.
    fn read_queues(&mut self, shard: ShardId, reader: &dyn StateReader, survey: &Survey) {
        visit_rows(reader, |EventKey(holder, ..), event| {
            if let Event::Message(message) = event
                && !is_hosted(survey, holder.to_component(shard))
            {
                self.add_message(*message, "in its target's queue");
            }
        });
        let mut add_sent_message = |message: Message, last_state| {
            if !is_superseded(shard, reader, survey, &message) {
                self.add_message(message, last_state);
            }
        };
        visit_rows(reader, |SegmentKey(peer, sequence), segment| {
            let other_end = survey.channels.get(&(peer, shard));
            if other_end.is_some_and(|channel| sequence < channel.next_inbound_sequence) {
                return;
            }
            for item in decode_items(&segment.payload).expect("stored segment is well-formed") {
                item.list_messages()
                    .into_iter()
                    .for_each(|message| add_sent_message(message, "in its sender's outbox"));
            }
        });
        visit_rows(reader, |FlowItemKey(..), item| {
            item.list_messages()
                .into_iter()
                .for_each(|message| add_sent_message(message, "in its sender's flow queue"));
        });
        visit_rows(reader, |HeldMessageKey(..), message| {
            add_sent_message(*message, "waiting for the move of its target");
        });
        visit_rows(reader, |PipelinedKey(..), message| {
            add_sent_message(*message, "waiting for its target promise");
        });
    }

    fn describe_stale_replica(
        &mut self,
        shard: ShardId,
        reader: &dyn StateReader,
        survey: &Survey,
    ) {
        let mut components = BTreeSet::new();
        visit_rows(reader, |ComponentKey(holder), row| {
            if matches!(row.status, Status::Running | Status::Suspended { .. }) {
                components.insert(holder.to_component(shard));
            }
        });
        for (component, routed) in &survey.routed_components {
            match routed.fate {
                Fate::Hosted { .. } => _ = components.remove(component),
                Fate::PartlyImported(transfer) if transfer.source == shard => {
                    _ = components.insert(*component)
                }
                _ => components.extend(routed.lost_hosts.contains(&shard).then_some(*component)),
            }
        }
        self.report.components = components.into_iter().collect();
        let mut cursors = BTreeMap::new();
        visit_rows(reader, |ChannelKey(peer), row| {
            cursors.extend([(peer, row.next_inbound_sequence)])
        });
        for (&(survivor, _), channel) in survey.channels.iter().filter(|(key, _)| key.1 == shard) {
            let cursor = cursors.get(&survivor).copied().unwrap_or(0);
            if channel.outbox.start > cursor {
                self.report.unknown_batch_counts.insert(survivor, channel.outbox.start - cursor);
            }
        }
    }
}
