//! The rule for a handler of the root's kind that gains a receiver.
//!
//! A context that names no object runs on the root. That is right only if the root built it.

use vatwork_abi::SchemaOwner;

use super::{RecordCheck, Result};
use crate::description::ModuleDescription;

/// The search for the declaration only tests each type's prefix, and each handler's name.
const ELEMENTS_PER_STEP: usize = 64;

impl RecordCheck<'_> {
    /// `None` if `module` does not declare it, or `owner` is no handler of the root's kind.
    fn has_receiver(
        &self,
        module: &ModuleDescription,
        owner: &SchemaOwner,
    ) -> Result<Option<bool>> {
        let Some(name) = self.find_root_handler(owner) else { return Ok(None) };
        let (layouts, handlers) = (module.get_layouts(), &module.manifest.handlers);
        self.budget.add_steps((layouts.types.len() + handlers.len()) / ELEMENTS_PER_STEP)?;
        let index = handlers.iter().position(|handler| handler.name == name);
        let digit = layouts
            .find_receivers()
            .zip(index)
            .and_then(|(digits, index)| digits.as_bytes().get(index));
        Ok(digit.map(|digit| *digit == b'1'))
    }

    /// The SDK names a handler `KIND.NAME`.
    fn find_root_handler<'a>(&self, owner: &'a SchemaOwner) -> Option<&'a str> {
        let SchemaOwner::Handler(name) = owner else { return None };
        let suffix = name.strip_prefix(&self.new.manifest.root_kind)?;
        suffix.starts_with('.').then_some(name)
    }

    /// Why the new module might run a pending handler of `writer` on the root instead of its object.
    pub(super) fn find_added_receiver(
        &self,
        owner: &SchemaOwner,
        writer: &ModuleDescription,
    ) -> Result<Option<String>> {
        let root_kind = SchemaOwner::Kind(self.new.manifest.root_kind.clone());
        // Releases 0.1 and 0.2 did not record it.
        let may_have_freed = self.has_freed_root_kind || writer.is_of_old_sdk();
        if self.find_root_handler(owner).is_none()
            || self.running.hash == self.new.hash
            || (self.count_live_records(&root_kind) <= 1 && !may_have_freed)
        {
            return Ok(None);
        }
        let [written, running, new] =
            [writer, self.running, self.new].map(|module| self.has_receiver(module, owner));
        Ok(match (written?, running?, new?) {
            (Some(true), _, _) | (_, Some(true), _) | (_, _, Some(false)) => None,
            (_, Some(false), Some(true)) => Some(
                "`self` is added, but the contexts name no object, and the root's kind may have had \
                 other objects: keep the handler as it is, and add one with another name",
            ),
            _ if self.allows_broken_callers => None,
            _ => Some(
                "a module of an earlier SDK does not declare whether it takes `self`, and the root's \
                 kind may have had other objects: confirm that `self` is not added with \
                 --allow-removed-methods",
            ),
        }
        .map(String::from))
    }

    /// Whether `owner` takes `self` in the running module, and not in the new one.
    pub(crate) fn removes_receiver(&self, owner: &SchemaOwner) -> Result<bool> {
        Ok(self.has_receiver(self.running, owner)? == Some(true)
            && self.has_receiver(self.new, owner)? == Some(false))
    }

    /// If so, the stamp must keep `writer`, because it decides whether a later module may have a receiver.
    pub(super) fn may_remove_receiver(
        &self,
        owner: &SchemaOwner,
        writer: &ModuleDescription,
    ) -> Result<bool> {
        let is_hidden = self.find_root_handler(owner).is_some() && writer.is_of_old_sdk();
        Ok((is_hidden || self.has_receiver(writer, owner)? == Some(true))
            && self.has_receiver(self.new, owner)? != Some(true))
    }
}
