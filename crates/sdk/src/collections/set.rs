//! The ordered set.

use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};
use vatwork_abi::layout::TypeIndex;

use super::{Key, Map, describe_handle};
use crate::{
    Data, SchemaCollector,
    layout::{Layout, LayoutCollector},
};

/// An ordered set whose elements are read and written one at a time.
#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Set<K, const IS_TRANSIENT: bool = false>(Map<K, (), IS_TRANSIENT>);

impl<K: Key, const IS_TRANSIENT: bool> Set<K, IS_TRANSIENT> {
    pub fn new() -> Self {
        Self(Map::with_schema(None))
    }

    /// Returns whether `element` was absent.
    pub fn insert(&mut self, element: &K) -> bool {
        self.0.insert(element, ())
    }

    /// Returns whether `element` was present.
    pub fn remove(&mut self, element: &K) -> bool {
        self.0.remove(element).is_some()
    }

    pub fn contains(&self, element: &K) -> bool {
        self.0.contains_key(element)
    }

    /// Removes and returns the least element.
    pub fn pop_first(&mut self) -> Option<K> {
        self.0.pop_first().map(|(element, ())| element)
    }

    pub fn len(&self) -> u64 {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = K> {
        self.range(..)
    }

    pub fn range(&self, range: impl RangeBounds<K>) -> impl Iterator<Item = K> {
        self.0.range(range).map(|(element, ())| element)
    }
}

impl<K: Key, const IS_TRANSIENT: bool> Default for Set<K, IS_TRANSIENT> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K: Key, const IS_TRANSIENT: bool> Data for Set<K, IS_TRANSIENT> {
    fn describe_type(collector: &mut SchemaCollector) -> String {
        let template = if IS_TRANSIENT { "TransientSet<\0>" } else { "Set<\0>" };
        collector.fill_template(template, &[K::describe_type])
    }
}

impl<K: Key, const IS_TRANSIENT: bool> Layout for Set<K, IS_TRANSIENT> {
    fn describe_layout(collector: &mut LayoutCollector) -> TypeIndex {
        describe_handle(collector, IS_TRANSIENT, Some(K::describe_key), None)
    }
}
