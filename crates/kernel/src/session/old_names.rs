//! Replaces the names that sessions received before format version 3.
//!
//! Those were allocated from a counter, so two sessions can have equal names for different objects.
//! A command that uses one is refused, and the session gets the derived name in a second entry. The
//! old entry keeps its counts until it is released, because stored results can contain its name.
//! Until then, a keyed command with the derived name also matches one that was stored with the old.

use vatwork_abi::LocalName;
use vatwork_types::session::Command;

use crate::{
    Kernel,
    identity::{HolderId, Identity},
    storage::schema::{ImportNameKey, ReplacedNameKey},
};

impl Kernel {
    /// The identity that a command's `name` designates.
    pub(super) fn resolve_command_name(
        &mut self,
        session: HolderId,
        name: LocalName,
    ) -> Result<Identity, String> {
        let identity = self.get_held_identity(session, name)?;
        if !self.is_allocated_name(session, name, identity) {
            return Ok(identity);
        }
        Err(format!(
            "name={name} was issued before 0.3, when sessions could have equal names; if \
             session={} is the one that received it, use name={} instead",
            self.get_session_id(session),
            self.hold_identity(session, identity)
        ))
    }

    /// Removes the reverse entry of an allocated name, so that the derived one can replace it.
    pub(super) fn find_current_name(
        &mut self,
        session: HolderId,
        identity: Identity,
    ) -> Option<LocalName> {
        let name = *self.store.get(ImportNameKey(identity, session))?;
        if self.is_allocated_name(session, name, identity) {
            self.store.delete(ImportNameKey(identity, session));
            self.store.insert(ReplacedNameKey(session, identity), name);
            return None;
        }
        Some(name)
    }

    /// `command` with the names that its own have replaced. `None` if there are none.
    pub(super) fn restore_old_names(
        &mut self,
        session: HolderId,
        command: &Command,
    ) -> Option<Command> {
        let mut old_command = command.clone();
        let (Command::Call { target, arguments, .. } | Command::Send { target, arguments, .. }) =
            &mut old_command
        else {
            return None;
        };
        for name in arguments.slots.iter_mut().chain([target]) {
            let identity = self.get_held_identity(session, *name).ok()?;
            *name = self.store.get(ReplacedNameKey(session, identity)).copied().unwrap_or(*name);
        }
        (old_command != *command).then_some(old_command)
    }

    /// The epoch of a derived name is a hash, so it nearly always exceeds the shard's.
    fn is_allocated_name(&self, session: HolderId, name: LocalName, identity: Identity) -> bool {
        name.epoch <= self.names.get_epoch() && name != self.derive_name(session, identity)
    }
}
