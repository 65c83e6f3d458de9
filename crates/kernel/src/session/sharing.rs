//! Keeps one process's automatic cleanup from releasing what another process holds.
//!
//! A session counts a name once for all of its processes. Only the owner reads numbered results, but
//! an import or a keyed result can reach any of them. A keyed result is also not discarded by its
//! reader, so even a session's only process may not have read it yet.

use vatwork_abi::LocalName;
use vatwork_types::session::SINGLE_USE_KEY_PREFIX;

use crate::{
    Kernel,
    identity::{HolderId, Identity},
    storage::schema::{ImportNameKey, RepeatedImportKey, SharedImportKey},
};

impl Kernel {
    pub(super) fn mark_imported_name(&mut self, session: HolderId, name: LocalName) {
        if !self.get_session(session).key.starts_with(SINGLE_USE_KEY_PREFIX) {
            self.mark_shared_name(session, name);
        }
    }

    pub(super) fn mark_shared_name(&mut self, session: HolderId, name: LocalName) {
        if let Ok(identity) = self.get_held_identity(session, name)
            && self.store.get(SharedImportKey(session, identity)).is_none()
        {
            self.store.insert(SharedImportKey(session, identity), ());
        }
    }

    /// An import has no order with releases, so a later `Release` may have been sent before this one.
    /// What can be imported keeps no object alive, so the name can stay until the session is closed.
    pub(super) fn mark_repeated_import(&mut self, session: HolderId, identity: Identity) {
        if self.store.get(ImportNameKey(identity, session)).is_some()
            && self.store.get(RepeatedImportKey(session, identity)).is_none()
        {
            self.store.insert(RepeatedImportKey(session, identity), ());
        }
    }

    /// With `keeps_shared_names`, this skips a marked name. Otherwise it removes the mark. It always
    /// skips a repeated import.
    pub(super) fn release_unless_shared(
        &mut self,
        session: HolderId,
        name: LocalName,
        keeps_shared_names: bool,
    ) {
        let Ok(identity) = self.get_held_identity(session, name) else { return };
        if self.store.get(RepeatedImportKey(session, identity)).is_some() {
            return;
        }
        if !keeps_shared_names {
            self.store.remove(SharedImportKey(session, identity));
        } else if self.store.get(SharedImportKey(session, identity)).is_some() {
            return;
        }
        self.release_name(session, name);
    }
}
