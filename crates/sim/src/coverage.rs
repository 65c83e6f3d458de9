//! Counts how often a run reaches each rare path.

use std::{collections::BTreeMap, fmt, sync::Arc};

use parking_lot::Mutex;
use tracing::{Event, Subscriber, field::Field};
use tracing_subscriber::{Layer, layer::Context};

/// Only paths that were reached have an entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(pub BTreeMap<String, u64>);

impl Coverage {
    pub fn add_count(&mut self, path: &str, count: u64) {
        if let Some(total) = self.0.get_mut(path) {
            *total += count;
        } else if count > 0 {
            self.0.insert(path.to_owned(), count);
        }
    }

    pub fn add_counts(&mut self, other: &Self) {
        other.0.iter().for_each(|(path, count)| self.add_count(path, *count));
    }
}

/// Counts log events by their message. The cores log each of their rare paths, so they need no
/// counters for the simulation's sake.
#[derive(Clone, Default)]
pub(crate) struct EventCounter(pub Arc<Mutex<Coverage>>);

impl<S: Subscriber> Layer<S> for EventCounter {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            if field.name() == "message" {
                self.0.lock().add_count(&format!("{value:?}"), 1);
            }
        });
    }
}
