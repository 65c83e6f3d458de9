//! The sequence numbers that an application sees, each of which identifies one command for ever.
//!
//! Within one session ID the kernel never reuses a number, because a takeover skips
//! [`TAKEOVER_SEQUENCE_GAP`]. But a key can open a session under a new ID, which has none of the
//! earlier results and may start at 1 again. A number that can reach such a session therefore
//! includes an offset that depends on the ID.

use std::ops::Range;

use vatwork_types::{
    SessionId,
    session::{MAX_TAKEOVER_SEQUENCE, TAKEOVER_SEQUENCE_GAP},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result};

/// Above every number of the kernel.
const MIN_OFFSET: u64 = 2 * MAX_TAKEOVER_SEQUENCE;

/// How the application obtained a session.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// It is new, and only its ID leads to it.
    Anonymous,
    OpenedByKey,
    Resumed,
}

pub(crate) struct Numbering {
    session: SessionId,
    offset: u64,
    /// Whether the application has chosen the session's ID, so that a number needs no offset.
    is_id_verified: bool,
}

impl Numbering {
    pub fn new(session: SessionId, origin: Origin) -> Self {
        // Applications store the numbers, so this formula must never change.
        let offset = MIN_OFFSET + xxh3_64(session.to_string().as_bytes()) % MIN_OFFSET;
        let offset = if origin == Origin::Anonymous { 0 } else { offset };
        Self { session, offset, is_id_verified: origin != Origin::OpenedByKey }
    }

    pub fn to_application_sequence(&self, kernel_sequence: u64) -> u64 {
        kernel_sequence + self.offset
    }

    /// Fails unless this session can have issued `sequence`, given the kernel's `next_sequence`.
    pub fn to_kernel_sequence(&self, sequence: u64, next_sequence: u64) -> Result<u64> {
        (self.remove_offset(sequence))
            .filter(|sequence| *sequence < next_sequence + TAKEOVER_SEQUENCE_GAP)
            .ok_or(Error::ForeignSequence { sequence, session: self.session })
    }

    /// The part of `sequences` that belongs to this session. An end that another session issued
    /// covers nothing.
    pub fn to_kernel_range(&self, sequences: Range<u64>, next_sequence: u64) -> Range<u64> {
        let start = match sequences.start {
            start @ ..MIN_OFFSET => start,
            start => self.to_kernel_sequence(start, next_sequence).unwrap_or(0),
        };
        let end = match sequences.end {
            // No session issues such a number.
            end if end >= 3 * MIN_OFFSET => next_sequence,
            end => self.to_kernel_sequence(end, next_sequence).unwrap_or(0),
        };
        start..end.max(start)
    }

    fn remove_offset(&self, sequence: u64) -> Option<u64> {
        match sequence < MIN_OFFSET {
            true => self.is_id_verified.then_some(sequence),
            false => sequence.checked_sub(self.offset),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_numbering(session: &str, origin: Origin) -> Numbering {
        Numbering::new(session.parse().unwrap(), origin)
    }

    #[test]
    fn a_number_is_valid_only_for_the_session_id_that_issued_it() {
        let sequence = create_numbering("s1.1.1", Origin::OpenedByKey).to_application_sequence(7);
        assert_eq!(sequence, 3_860_120_962_348_942_428, "applications have stored such numbers");
        for origin in [Origin::OpenedByKey, Origin::Resumed] {
            let numbering = create_numbering("s1.1.1", origin);
            assert_eq!(numbering.to_kernel_sequence(sequence, 1).unwrap(), 7);
            assert_eq!(numbering.to_kernel_range(0..sequence, 10), 0..7);
            assert_eq!(numbering.to_kernel_range(sequence..u64::MAX, 10), 7..10);
            for counter in 2..100 {
                let successor = create_numbering(&format!("s1.1.{counter}"), origin);
                let error = successor.to_kernel_sequence(sequence, 10).unwrap_err();
                assert!(error.is_outcome_unknown(), "{error}");
                for start in [0, sequence] {
                    assert!(successor.to_kernel_range(start..sequence + 1, 10).is_empty());
                }
            }
        }
    }

    #[test]
    fn a_number_without_an_offset_requires_the_session_id() {
        let sequence = create_numbering("s1.1.1", Origin::Anonymous).to_application_sequence(7);
        let convert = |origin| create_numbering("s1.1.1", origin).to_kernel_sequence(sequence, 10);
        assert_eq!(convert(Origin::Resumed).unwrap(), 7);
        assert!(matches!(convert(Origin::OpenedByKey), Err(Error::ForeignSequence { .. })));
    }
}
