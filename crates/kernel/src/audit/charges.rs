//! Recomputes the totals of [`crate::quota`] from the rows that they cover.

use std::collections::BTreeMap;

use vatwork_types::{ShardId, state::StateReader};

use super::{
    read_row,
    recount::{Readers, visit_rows},
    visit_items_in_transit,
};
use crate::{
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
        mismatches.extend(compare_session_sums(*shard, *reader));
        mismatches.extend(compare_key_counts(*shard, *reader));
    }
    mismatches
}

fn describe_differences(parameter: &str, differences: Differences) -> Vec<String> {
    differences
        .into_iter()
        .filter(|(_, bytes)| *bytes != 0)
        .map(|(sender, bytes)| format!("{sender}: {parameter} differs from its recount by {bytes}"))
        .collect()
}

fn compare_charges(shard: ShardId, reader: &dyn StateReader) -> Differences {
    let mut differences = Differences::new();
    visit_rows(reader, |ChargeKey(sender), bytes| differences.extend([(sender, bytes as i64)]));
    let mut subtract_charge = |(sender, bytes): Charge| {
        if is_charged(sender.holder, bytes) {
            *differences.entry(sender).or_default() -= bytes as i64;
        }
    };
    let find_follower_charge = |subscriber| match subscriber {
        Subscriber::Follower(resolver) | Subscriber::ComponentFollower(resolver, _) => {
            Some(get_follower_charge(resolver))
        }
        _ => None,
    };
    visit_rows(reader, |_: EventKey, event| {
        if let Event::Message(message) = event {
            subtract_charge(get_message_charge(&message));
        }
    });
    visit_rows(reader, |_: PipelinedKey, message| subtract_charge(get_message_charge(&message)));
    visit_rows(reader, |_: HeldMessageKey, message| subtract_charge(get_message_charge(&message)));
    visit_rows(reader, |_: FlowItemKey, item| {
        find_item_charge(&item).into_iter().for_each(&mut subtract_charge);
    });
    visit_rows(reader, |DeadLetterKey(holder, _), letter| {
        subtract_charge(get_dead_letter_charge(Sender::new(shard, holder), &letter));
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
    let switch = read_row(reader, OrderingSwitchKey(()));
    visit_rows(reader, |TreeMemberKey(component), member| {
        let row = read_row(reader, ComponentKey(component));
        if row.is_some_and(|row| matches!(row.status, Status::Spawning))
            && !switch.as_ref().is_some_and(|switch| switch.is_older(component.epoch))
        {
            subtract_charge((Sender::from_component(member.ancestry.parent), SPAWN_BYTES));
        }
    });
    // Format version 1 did not charge for a session's rows, so only an excess is a mismatch.
    differences.retain(|sender, bytes| !sender.holder.is_session() || *bytes > 0);
    differences
}

/// Each client's account is the sum over its sessions, and each session's is that over its results.
fn compare_session_sums(shard: ShardId, reader: &dyn StateReader) -> Vec<String> {
    let (mut accounts, mut differences) = (BTreeMap::<_, ClientAccount>::new(), Differences::new());
    visit_rows(reader, |SessionDetailsKey(holder), details| {
        let account = accounts.entry(details.client).or_default();
        account.session_count += 1;
        account.byte_count += details.charged_bytes;
        let is_open = reader.get(&SessionKey(holder).to_bytes()).is_some();
        // Only a session of format version 1 has an `indexed_token`, and uncharged results.
        if is_open && details.indexed_token.is_none() {
            differences.insert(Sender::new(shard, holder), details.result_bytes as i64);
        }
    });
    visit_rows(reader, |ResultKey(holder, id), result| {
        if let Some(bytes) = differences.get_mut(&Sender { shard, holder }) {
            *bytes -= get_excess_result_bytes(&id, &result) as i64;
        }
    });
    let mut mismatches = describe_differences("result_bytes", differences);
    visit_rows(reader, |SequenceBitsKey(holder, index), bits| {
        let session = reader.get(&SessionKey(holder).to_bytes()).map(|row| decode::<Session>(&row));
        let end = 64 * index + u64::from(u64::BITS - bits.leading_zeros());
        if session.is_none_or(|session| end <= session.next_sequence + 1) {
            let session = holder.to_session(shard);
            mismatches.push(format!("session={session} has stale sequence_bits at index={index}"));
        }
    });
    let mut stored_accounts = BTreeMap::new();
    visit_rows(reader, |ClientAccountKey(client), row| stored_accounts.extend([(client, row)]));
    if stored_accounts != accounts {
        mismatches.push(format!("shard={shard} has accounts={stored_accounts:?}, but its sessions add up to {accounts:?}"));
    }
    mismatches
}

fn compare_key_counts(shard: ShardId, reader: &dyn StateReader) -> Option<String> {
    let (mut stored_counts, mut counts) = (BTreeMap::new(), BTreeMap::new());
    visit_rows(reader, |KeyCountKey(client), count| stored_counts.extend([(client, count)]));
    visit_rows(reader, |_: UsedKeyKey, row| *counts.entry(row.key.client).or_default() += 1);
    (stored_counts != counts).then(|| {
        format!("shard={shard} has key_counts={stored_counts:?}, but its keys add up to {counts:?}")
    })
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
            add_bytes(Sender::new(shard, holder), usage.queued_bytes);
        });
    }
    visit_items_in_transit(readers, |source, destination, item| {
        if let Some((sender, bytes)) = item.find_queued_bytes(source, destination) {
            add_bytes(sender, bytes);
        }
    });
    differences
}
