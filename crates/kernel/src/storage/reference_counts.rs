//! Counts the references to the components of other homes in queues, promises and dead letters.
//!
//! Invariant: the count of a component is the number of its references in the rows of
//! [`COUNTED_TAGS`] that precede the cursor and are not dirty. The cache subtracts a row when it
//! becomes dirty and adds it when it is written back, so a reference that moves between tables cannot
//! escape the cursor, and a row that is never flushed costs nothing. The counts are volatile: a leader
//! reads these tables once, when it first needs a count.

use std::any::Any;

use rustc_hash::FxHashMap;
use vatwork_types::{ComponentId, ShardId};

use super::{
    Key, KeyRange, Store,
    rows::{Event, Promise, StoredDeadLetter},
    schema::{DeadLetterKey, EventKey, FlowItemKey, HeldMessageKey, PipelinedKey, PromiseKey},
};
use crate::{
    channels::frame::Item,
    identity::{Identity, Message, iter_outcome_slots},
};

/// With `import_names`, these are all tables from which a reference can reach a sender.
const COUNTED_TAGS: [u8; 6] = [
    DeadLetterKey::TAG,
    PromiseKey::TAG,
    PipelinedKey::TAG,
    EventKey::TAG,
    FlowItemKey::TAG,
    HeldMessageKey::TAG,
];
const PAGE_ROW_COUNT: usize = 64;

pub const fn is_counted_table<K: Key>() -> bool {
    let mut index = 0;
    while index < COUNTED_TAGS.len() && COUNTED_TAGS[index] != K::TAG {
        index += 1;
    }
    index < COUNTED_TAGS.len()
}

/// Visits the component of each reference in a `row` of a counted table.
pub fn visit_references<K: Key>(row: &K::Row, visit: impl FnMut(ComponentId)) {
    fn find_message(event: &Event) -> Option<&Message> {
        if let Event::Message(message) = event { Some(message) } else { None }
    }
    let row: &dyn Any = row;
    let (message, outcome) = if let Some(promise) = row.downcast_ref::<Promise>() {
        (None, promise.outcome.as_ref())
    } else if let Some(Item::Settle(_, outcome)) = row.downcast_ref() {
        (None, Some(outcome))
    } else {
        let letter = row.downcast_ref::<StoredDeadLetter>();
        let event = row.downcast_ref().or(letter.map(|letter| &letter.event));
        let message = (event.and_then(find_message))
            .or_else(|| row.downcast_ref().and_then(Item::get_message))
            .or_else(|| row.downcast_ref::<Box<Message>>().map(Box::as_ref));
        (message, None)
    };
    (message.into_iter())
        .flat_map(|message| message.arguments.slots.iter().chain([&message.target]))
        .chain(outcome.into_iter().flat_map(iter_outcome_slots))
        .filter_map(Identity::get_receiver)
        .for_each(visit);
}

pub struct ReferenceCounts {
    shard: ShardId,
    /// The encoded key of the first row that is not counted. `None` once all are.
    cursor: Option<Vec<u8>>,
    /// No count is 0.
    counts: FxHashMap<ComponentId, u64>,
    /// The components whose counts have reached 0. They may have risen again.
    released_components: Vec<ComponentId>,
}

impl ReferenceCounts {
    /// Adds the references of `row`, or subtracts them if `delta` is -1.
    pub(super) fn adjust_row<K: Key>(&mut self, key: &K, row: &K::Row, delta: i64) {
        if self.cursor.as_ref().is_some_and(|cursor| key.to_bytes() >= *cursor) {
            return;
        }
        visit_references::<K>(row, |component| {
            if component.shard != self.shard {
                let count = self.counts.entry(component).or_default();
                *count = count.checked_add_signed(delta).expect("a counted row is unchanged");
                if *count == 0 {
                    self.counts.remove(&component);
                    self.released_components.push(component);
                }
            }
        });
    }
}

impl Store {
    /// Counts a page of rows, unless all are counted. Returns whether they were.
    pub fn advance_reference_counts(&mut self, shard: ShardId) -> bool {
        let counts = self.backend.reference_counts.get_or_insert_with(|| ReferenceCounts {
            shard,
            cursor: Some(vec![COUNTED_TAGS[0]]),
            counts: FxHashMap::default(),
            released_components: Vec::new(),
        });
        let Some(cursor) = counts.cursor.clone() else { return true };
        match cursor[0] {
            DeadLetterKey::TAG => self.count_page::<DeadLetterKey>(cursor),
            PromiseKey::TAG => self.count_page::<PromiseKey>(cursor),
            PipelinedKey::TAG => self.count_page::<PipelinedKey>(cursor),
            EventKey::TAG => self.count_page::<EventKey>(cursor),
            FlowItemKey::TAG => self.count_page::<FlowItemKey>(cursor),
            _ => self.count_page::<HeldMessageKey>(cursor),
        }
        false
    }

    /// The scan flushes the table, so the cursor passes no dirty row.
    fn count_page<K: Key>(&mut self, start: Vec<u8>) {
        let mut range = KeyRange { start, ..KeyRange::from_prefix::<K>(()) };
        let page = self.scan_bounded_page::<K>(&mut range, PAGE_ROW_COUNT);
        let counts = self.backend.reference_counts.as_mut().expect("counting has begun");
        counts.cursor = match range.is_empty() {
            true => COUNTED_TAGS.into_iter().find(|tag| *tag > K::TAG).map(|tag| vec![tag]),
            false => Some(range.start),
        };
        page.iter().for_each(|(key, row)| counts.adjust_row(key, row, 1));
    }

    /// [`Self::advance_reference_counts`] must have returned true.
    fn get_exact_counts(&mut self) -> &FxHashMap<ComponentId, u64> {
        self.flush_table::<DeadLetterKey>();
        self.flush_table::<PromiseKey>();
        self.flush_table::<PipelinedKey>();
        self.flush_table::<EventKey>();
        self.flush_table::<FlowItemKey>();
        self.flush_table::<HeldMessageKey>();
        let counts = self.backend.reference_counts.as_ref();
        &counts.filter(|counts| counts.cursor.is_none()).expect("all rows are counted").counts
    }

    pub fn has_counted_references(&mut self, component: ComponentId) -> bool {
        self.get_exact_counts().contains_key(&component)
    }

    pub fn list_counted_components(&mut self) -> Vec<ComponentId> {
        self.get_exact_counts().keys().copied().collect()
    }

    /// The components whose last counted reference may have ended since the previous call.
    pub fn take_released_components(&mut self) -> Vec<ComponentId> {
        let counts = self.backend.reference_counts.as_mut();
        counts.map_or(Vec::new(), |counts| std::mem::take(&mut counts.released_components))
    }
}
