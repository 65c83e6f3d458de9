//! The first-in, first-out queue.

use serde::{Deserialize, Serialize};
use vatwork_abi::layout::TypeIndex;

use super::{Map, describe_handle};
use crate::{
    Data, SchemaCollector,
    layout::{Layout, LayoutCollector},
};

const FRONT_INDEX_KEY: u8 = 0;

/// A first-in, first-out queue whose elements are read and written one at a time.
#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Queue<V, const IS_TRANSIENT: bool = false> {
    /// The keys are consecutive, starting at the front index.
    elements: Map<u64, V, IS_TRANSIENT>,
    /// Holds the front index. Keeping it in the kernel makes the queue a constant handle, and lets
    /// every operation but `iter` use point reads, which do not scan deleted rows.
    metadata: Map<u8, u64, IS_TRANSIENT>,
}

impl<V: Data, const IS_TRANSIENT: bool> Queue<V, IS_TRANSIENT> {
    pub fn new() -> Self {
        Self { elements: Map::new(), metadata: Map::with_schema(None) }
    }

    pub fn push_back(&mut self, element: V) {
        self.elements.insert(&(self.get_front_index() + self.len()), element);
    }

    pub fn pop_front(&mut self) -> Option<V> {
        let front_index = self.get_front_index();
        let element = self.elements.remove(&front_index)?;
        self.metadata.insert(&FRONT_INDEX_KEY, front_index + 1);
        Some(element)
    }

    /// A copy of the oldest element.
    pub fn front(&self) -> Option<V> {
        self.elements.get(&self.get_front_index())
    }

    pub fn len(&self) -> u64 {
        self.elements.len()
    }

    pub fn is_empty(&self) -> bool {
        self.elements.is_empty()
    }

    /// Copies of the elements, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = V> {
        self.elements.range(self.get_front_index()..).map(|(_, element)| element)
    }

    fn get_front_index(&self) -> u64 {
        self.metadata.get(&FRONT_INDEX_KEY).unwrap_or(0)
    }
}

impl<V: Data, const IS_TRANSIENT: bool> Default for Queue<V, IS_TRANSIENT> {
    fn default() -> Self {
        Self::new()
    }
}

impl<V: Data, const IS_TRANSIENT: bool> Data for Queue<V, IS_TRANSIENT> {
    fn describe_type(collector: &mut SchemaCollector) -> String {
        let template = if IS_TRANSIENT { "TransientQueue<\0>" } else { "Queue<\0>" };
        collector.fill_template(template, &[SchemaCollector::register_entry::<V>])
    }
}

impl<V: Data, const IS_TRANSIENT: bool> Layout for Queue<V, IS_TRANSIENT> {
    fn describe_layout(collector: &mut LayoutCollector) -> TypeIndex {
        describe_handle(
            collector,
            IS_TRANSIENT,
            None,
            Some((SchemaCollector::get_entry_name::<V>(), V::describe_layout)),
        )
    }
}
