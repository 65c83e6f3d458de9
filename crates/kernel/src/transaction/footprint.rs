//! What a transaction would do if it committed, in a form that two versions' transactions can be compared in.

use std::collections::BTreeMap;

use super::{Effect, Transaction};
use crate::storage::encode;

/// Equal if the guests did the same, and were issued the same names.
#[derive(Default)]
pub struct Footprint {
    /// The promises that it settles or forwards, its own result included.
    pub results: Vec<Vec<u8>>,
    /// Its messages, its events and its exit.
    pub messages: Vec<Vec<u8>>,
    /// The values of the objects and elements that it writes.
    pub writes: Vec<u8>,
}

impl Transaction {
    pub fn get_trace_id(&self) -> vatwork_types::TraceId {
        self.trace.id
    }

    pub fn get_footprint(&self) -> Footprint {
        let (changes, mut footprint) = (&self.changes, Footprint::default());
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
                _ => {}
            }
        }
        footprint.messages.extend(changes.events.encode_events());
        footprint.messages.extend(changes.exit_reason.as_ref().map(encode));
        let objects =
            changes.objects.iter().map(|(name, object)| ((name, None), &object.value.record));
        let elements = changes.elements.iter().flat_map(|(name, elements)| {
            elements.iter().map(move |(key, record)| ((name, Some(key)), record))
        });
        let values = objects
            .chain(elements)
            .map(|(key, record)| (key, record.as_ref().map(|record| &record.value)));
        footprint.writes = encode(&BTreeMap::from_iter(values));
        footprint
    }
}
