//! A client's `Close`, which frees everything but the idempotency keys.

use serde::{Deserialize, Serialize};

use super::claims::find_repeatable_key;
use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        KeyRange,
        schema::{ClosingSessionKey, EntryKey, ResultKey},
    },
};

const PAGE_ROW_COUNT: usize = 256;

/// The rows of a closed session that are yet to be released. A result holds its names, so the
/// results come first.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClosingSession {
    results: KeyRange,
    entries: KeyRange,
}

impl Kernel {
    /// An HTTP call without a key has a single-use key, which only a scan of all keys finds.
    pub(super) fn close_keeping_keys(&mut self, session: HolderId, is_http: bool) {
        let row = ClosingSession {
            results: match is_http {
                true => KeyRange::from_prefix::<ResultKey>(session),
                false => KeyRange::from_prefix::<ResultKey>((session, false)),
            },
            entries: KeyRange::from_prefix::<EntryKey>(session),
        };
        self.store.insert(ClosingSessionKey(session), row);
        self.end_session(session);
    }

    /// Releases a page of what a closed session holds. Returns whether more remains.
    pub(super) fn release_closed_rows(&mut self, session: HolderId) -> bool {
        let Some(mut row) = self.store.remove(ClosingSessionKey(session)) else { return false };
        let results = self.store.scan_bounded_page(&mut row.results, PAGE_ROW_COUNT);
        for (ResultKey(_, id), _) in results {
            if find_repeatable_key(&id).is_none() {
                self.discard_result(session, id);
            }
        }
        if row.results.is_empty() {
            for (EntryKey(_, name), _) in self.store.scan_page(&mut row.entries, PAGE_ROW_COUNT) {
                self.release_name(session, name);
            }
        }
        self.update_account(session);
        let has_more = !row.entries.is_empty();
        if has_more {
            self.store.insert(ClosingSessionKey(session), row);
        }
        has_more
    }
}
