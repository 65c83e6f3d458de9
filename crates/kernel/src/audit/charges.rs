//! Recomputes the totals of [`crate::quota`] from the rows that they cover.

use std::collections::BTreeMap;

use vatwork_types::{ShardId, state::StateReader};

use super::recount::{Readers, visit_rows};
use crate::{
    channels::frame::{Item, decode_items},
    identity::Sender,
    quota::*,
    storage::{Key, decode, rows::*, schema::*},
};

/// For each component, a stored total minus its recount.
type Differences = BTreeMap<Sender, i64>;

pub fn find_charge_mismatches(readers: &Readers) -> Vec<String> {
    let mut mismatches = describe_differences("queued_bytes", compare_queued_bytes(readers));
    for (shard, reader) in readers {
        let parameter = format!("charge in shard={shard}");
        mismatches.extend(describe_differences(&parameter, compare_charges(*shard, *reader)));
    }
    mismatches
}

fn describe_differences(parameter: &str, differences: Differences) -> Vec<String> {
    differences
        .into_iter()
        .filter(|(sender, bytes)| *bytes != 0 && !sender.holder.is_session)
        .map(|(sender, bytes)| format!("{sender}: {parameter} differs from its recount by {bytes}"))
        .collect()
}

fn compare_charges(shard: ShardId, reader: &dyn StateReader) -> Differences {
    let mut differences = Differences::new();
    visit_rows(reader, |ChargeKey(sender), bytes| differences.extend([(sender, bytes as i64)]));
    let mut subtract_charge = |(sender, bytes): Charge| {
        *differences.entry(sender).or_default() -= bytes as i64;
    };
    let find_follower_charge = |subscriber| match subscriber {
        Subscriber::Follower(resolver) => Some(get_follower_charge(resolver)),
        _ => None,
    };
    visit_rows(reader, |_: EventKey, event| {
        if let Event::Message(message) = event {
            subtract_charge(get_message_charge(&message));
        }
    });
    visit_rows(reader, |_: PipelinedKey, message| subtract_charge(get_message_charge(&message)));
    visit_rows(reader, |DeadLetterKey(holder, _), letter| {
        subtract_charge(get_dead_letter_charge(Sender { shard, holder }, &letter));
    });
    visit_rows(reader, |_: SegmentKey, segment| {
        segment.summary.charges.into_iter().for_each(&mut subtract_charge);
    });
    visit_rows(reader, |_: PromiseKey, row| {
        let charges = [row.get_charge(shard), row.first_subscriber.and_then(find_follower_charge)];
        charges.into_iter().flatten().for_each(&mut subtract_charge);
    });
    visit_rows(reader, |_: SubscriberKey, subscriber| {
        find_follower_charge(subscriber).into_iter().for_each(&mut subtract_charge);
    });
    differences
}

/// A component's `queued_bytes` and the changes in transit add up to what the shards have reported.
fn compare_queued_bytes(readers: &Readers) -> Differences {
    let mut differences = Differences::new();
    let mut add_bytes = |sender, bytes: i64| *differences.entry(sender).or_default() += bytes;
    for (&shard, &reader) in readers {
        visit_rows(reader, |ChargeKey(sender), bytes| {
            add_bytes(sender, -get_reported_bytes(sender.holder, bytes))
        });
        visit_rows(reader, |UsageKey(holder), usage| {
            add_bytes(Sender { shard, holder }, usage.queued_bytes as i64);
        });
        visit_rows(reader, |SegmentKey(peer, sequence), segment| {
            let row =
                readers.get(&peer).and_then(|reader| reader.get(&ChannelKey(shard).to_bytes()));
            if row.is_some_and(|row| sequence < decode::<Channel>(&row).next_inbound_sequence) {
                return;
            }
            for item in decode_items(&segment.payload).expect("stored segment is well-formed") {
                if let Item::Charge(holder, delta_bytes) = item {
                    add_bytes(Sender { shard: peer, holder }, delta_bytes);
                }
            }
        });
    }
    differences
}
