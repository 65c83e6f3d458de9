//! A row of `settlements` in format version 2 was only the queued promise.

use crate::{
    identity::{HolderId, PromiseId},
    storage::rows::DependentGroup,
};

impl From<PromiseId> for DependentGroup {
    fn from(promise: PromiseId) -> Self {
        Self { promise, message_end: u64::MAX, subscriber_end: u64::MAX, decider: HolderId::KERNEL }
    }
}
