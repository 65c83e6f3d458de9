//! Requests the outcomes that the moves of format version 4 did not bring along.
//!
//! Those left a stored promise unsettled in the destination, even if its component had handled the resolution. The
//! conversion lists each unsubscribed proxy that a moved component stores, and the leader subscribes them.

use super::MOVE_TASK;
use crate::{
    Kernel,
    storage::{KeyRange, schema::MissingOutcomeKey},
};

const PAGE_LENGTH: usize = 128;

impl Kernel {
    pub(super) fn load_missing_outcomes(&mut self) {
        let range = KeyRange::from_prefix::<MissingOutcomeKey>(());
        if !self.store.scan_page::<MissingOutcomeKey>(&mut range.clone(), 1).is_empty() {
            self.moves.missing_outcomes = range;
            self.wake_task(MOVE_TASK);
        }
    }

    /// Handles one page. Returns whether more are left.
    pub(super) fn request_missing_outcomes(&mut self) -> bool {
        if self.moves.missing_outcomes.is_empty() {
            return false;
        }
        let range = &mut self.moves.missing_outcomes;
        for (key, ()) in self.store.scan_bounded_page::<MissingOutcomeKey>(range, PAGE_LENGTH) {
            self.subscribe_proxy(key.0);
            self.store.delete(key);
        }
        !self.moves.missing_outcomes.is_empty()
    }
}
