//! Ordered collections of any size, stored by the kernel one entry at a time.
//!
//! A collection value is a handle: it never changes, and its operations take effect directly. The
//! kernel frees the entries when no record holds the handle. A handle cannot be sent.

mod key;
mod map;
mod queue;
mod set;

pub use key::{Key, KeyWriter};
pub use map::Map;
pub use queue::Queue;
pub use set::Set;
use vatwork_abi::{
    Durability,
    layout::{CollectionType, TypeIndex},
};

use crate::layout::{DescribeLayout, LayoutCollector};

/// A [`Map`] that is empty after each upgrade.
pub type TransientMap<K, V> = Map<K, V, true>;
/// A [`Set`] that is empty after each upgrade.
pub type TransientSet<K> = Set<K, true>;
/// A [`Queue`] that is empty after each upgrade.
pub type TransientQueue<V> = Queue<V, true>;

const fn get_durability(is_transient: bool) -> Durability {
    if is_transient { Durability::Transient } else { Durability::Durable }
}

fn describe_handle(
    collector: &mut LayoutCollector,
    is_transient: bool,
    describe_key: Option<DescribeLayout>,
    entry: Option<(String, DescribeLayout)>,
) -> TypeIndex {
    let (entry_schema, describe_value) = entry.unzip();
    let (durability, key) = (get_durability(is_transient), describe_key.map(|key| key(collector)));
    collector.add_handle(CollectionType { durability, key, entry_schema }, describe_value)
}
