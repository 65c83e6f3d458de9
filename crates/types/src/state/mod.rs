//! A shard's replicated key-value state. Keys are relative to the shard.

mod overlay;
mod range_index;
mod row_map;
mod write_buffer;

use std::ops::ControlFlow;

use bytes::Bytes;
pub use overlay::Overlay;
use serde::{Deserialize, Serialize};
pub use write_buffer::WriteBuffer;

/// Reads the writes that have been applied to one shard.
///
/// Reads cannot fail: an implementation that meets an I/O error or corruption stops the process,
/// because any value that it returned could become a wrong answer.
pub trait StateReader {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;

    /// Like `get`, for a large row that must not displace others from the store's cache.
    fn get_uncached(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.get(key)
    }

    /// Visits the rows with `start <= key < end` in key order, until `visit` breaks.
    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>);

    /// Like `scan` for up to `row_count` rows, but returns false rather than skip many deleted rows.
    /// The caller then discards the visited rows, and uses `find_scan_end`, which costs a second pass.
    fn try_scan(
        &self,
        (start, end): (&[u8], &[u8]),
        row_count: usize,
        visit: &mut RowVisitor<'_>,
    ) -> bool {
        let is_complete = self.find_scan_end(start, end, row_count).is_none();
        if is_complete {
            self.scan(start, end, visit);
        }
        is_complete
    }

    /// A key between `start` and `end` at which a scan of up to `row_count` rows should stop, if it
    /// would otherwise spend a long time skipping deleted rows.
    fn find_scan_end(&self, _start: &[u8], _end: &[u8], _row_count: usize) -> Option<Vec<u8>> {
        None
    }
}

/// Receives a key and its value.
pub type RowVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// One operation of a [`WriteSet`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write<'a> {
    Put {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
    Delete {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
    },
    /// Deletes the rows with `start <= key < end`.
    DeleteRange {
        #[serde(with = "serde_bytes")]
        start: &'a [u8],
        #[serde(with = "serde_bytes")]
        end: &'a [u8],
    },
    /// A `Put` of a key that is absent, so that a store can cancel it against a later `Delete`.
    Insert {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
}

impl<'a> Write<'a> {
    pub fn get_first_key(self) -> &'a [u8] {
        let (Self::Put { key, .. }
        | Self::Insert { key, .. }
        | Self::Delete { key }
        | Self::DeleteRange { start: key, .. }) = self;
        key
    }
}

/// The last version that changed the layout.
const WRITE_SET_VERSION: u8 = crate::format::FormatVersion::V1.0;

/// Writes that apply atomically and in order: the payload of one log entry.
///
/// Layout: no bytes if empty, otherwise a version byte and then each [`Write`] in postcard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteSet(Vec<u8>);

/// Bytes are not an encoded [`WriteSet`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteSetError {
    #[error("write set has version={0}, but this build reads version={WRITE_SET_VERSION}")]
    UnsupportedVersion(u8),
    #[error("malformed write set: {0}")]
    Malformed(#[from] postcard::Error),
}

impl WriteSet {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self(Vec::with_capacity(byte_count))
    }

    pub fn push(&mut self, write: Write<'_>) {
        if self.0.is_empty() {
            self.0.push(WRITE_SET_VERSION);
        }
        vatwork_abi::append_envelope(&write, &mut self.0);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn into_bytes(self) -> Bytes {
        self.0.into()
    }

    /// Passes each write of the `encoded` write set to `visit`, without copying.
    pub fn visit_writes<'a>(
        encoded: &'a [u8],
        mut visit: impl FnMut(Write<'a>),
    ) -> Result<(), WriteSetError> {
        let Some((&version, mut remainder)) = encoded.split_first() else { return Ok(()) };
        if version != WRITE_SET_VERSION {
            return Err(WriteSetError::UnsupportedVersion(version));
        }
        while !remainder.is_empty() {
            let write;
            (write, remainder) = postcard::take_from_bytes(remainder)?;
            visit(write);
        }
        Ok(())
    }
}
