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

/// A [`Map`] that is empty after each upgrade.
pub type TransientMap<K, V> = Map<K, V, true>;
/// A [`Set`] that is empty after each upgrade.
pub type TransientSet<K> = Set<K, true>;
/// A [`Queue`] that is empty after each upgrade.
pub type TransientQueue<V> = Queue<V, true>;
