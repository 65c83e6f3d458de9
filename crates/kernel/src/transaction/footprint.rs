//! What a transaction would do if it committed, in a form that two versions' transactions can be compared in.

use std::collections::BTreeMap;

use vatwork_abi::{LocalName, Record, SchemaOwner};

use super::{Effect, Transaction};
use crate::{
    promises::watchers::Trigger,
    storage::{encode, rows::SchemaIndex},
};

/// The encoded values of the written records, by the name of their object, collection or watcher, and an element's key.
type Writes = BTreeMap<(LocalName, Option<Vec<u8>>), Vec<u8>>;

/// Equal if the guests did the same, and were issued the same names.
#[derive(Default)]
pub struct Footprint {
    /// The promises that it settles or forwards, its own result included.
    pub results: Vec<Vec<u8>>,
    /// Its messages, watchers, timers, cancellations, events and exit.
    pub messages: Vec<Vec<u8>>,
    /// The objects, elements and contexts of the types that both versions share.
    pub writes: Writes,
    /// Those of the other types.
    pub changed_type_writes: Writes,
    new_collection_count: usize,
}

impl Footprint {
    /// Whether a collection that both transactions create can have another name in each.
    pub fn has_shifted_collection_names(&self, other: &Self) -> bool {
        let counts = [self.new_collection_count, other.new_collection_count];
        counts[0] != counts[1] && !counts.contains(&0)
    }
}

impl Transaction {
    /// See [`Trace::is_late`](crate::flow_control::downstream::Trace::is_late).
    pub fn mark_late(&mut self) {
        self.trace.is_late = true;
    }

    pub fn get_trace_id(&self) -> vatwork_types::TraceId {
        self.trace.id
    }

    /// The two versions differ in the records of `changed_owners`.
    pub fn get_footprint(&self, changed_owners: &[SchemaOwner]) -> Footprint {
        let (changes, mut footprint) = (&self.changes, Footprint::default());
        let mut add_write = |key, schema: Option<SchemaIndex>, record: Option<&Record>| {
            let owner = schema.map(|schema| &self.version.schemas[schema.0]);
            let writes = match owner.is_some_and(|owner| changed_owners.contains(owner)) {
                true => &mut footprint.changed_type_writes,
                false => &mut footprint.writes,
            };
            writes.insert(key, encode(&record.map(|record| &record.value)));
        };
        for effect in &changes.effects {
            match effect {
                Effect::Resolve(resolver, outcome) => {
                    footprint.results.push(encode(&(resolver, outcome)))
                }
                Effect::Follow(resolver, promise) => {
                    footprint.results.push(encode(&(resolver, promise)))
                }
                Effect::Send(message) => footprint.messages.push(encode(&(
                    message.target,
                    &message.method,
                    &message.arguments,
                ))),
                Effect::Watch { name, handler, context, trigger } => {
                    footprint.messages.push(match trigger {
                        Trigger::Promises(promises) => encode(&(handler, Some(promises))),
                        Trigger::Delay { delay, is_ordered } => {
                            encode(&(handler, None::<()>, delay, is_ordered))
                        }
                    });
                    add_write((*name, None), Some(*handler), Some(context));
                }
                Effect::CancelTimer(name) => footprint.messages.push(encode(name)),
                // Only a migration replaces a context.
                Effect::ReplaceContext(..) | Effect::Log(..) => {}
            }
        }
        footprint.messages.extend(changes.events.encode_events());
        footprint.messages.extend(changes.exit_reason.as_ref().map(encode));
        for (name, object) in &changes.objects {
            add_write((*name, None), Some(object.value.kind), object.value.record.as_ref());
        }
        for (name, elements) in &changes.elements {
            let schema = changes.collections[name].value.schema;
            for (key, record) in elements {
                add_write((*name, Some(key.clone())), schema, record.as_ref());
            }
        }
        footprint.new_collection_count =
            changes.collections.values().filter(|collection| collection.is_new).count();
        footprint
    }
}
