//! Module tags. They are part of the cluster map, so each shard resolves them by itself.

use vatwork_types::{abi::ModuleHash, request::RequestError};

use super::{Controller, RequestContext};

const MAX_TAG_COUNT: usize = 1024;

impl Controller {
    pub(super) fn set_module_tag(
        &mut self,
        context: RequestContext,
        tag: &str,
        module: Option<ModuleHash>,
    ) -> Result<(), RequestError> {
        match module {
            Some(module) => {
                self.check_module_tag(tag).and(self.check_module_exists(module))?;
                self.check_pending_tag_moves(tag, module)?;
            }
            None => check_tag_name(tag)?,
        }
        self.store_module_tag(context, tag, module);
        Ok(())
    }

    /// Checks that `tag` exists or can be created.
    fn check_module_tag(&self, tag: &str) -> Result<(), RequestError> {
        if self.map.module_tags.len() >= MAX_TAG_COUNT && !self.map.module_tags.contains_key(tag) {
            let message = format!("the cluster has the maximum tag_count={MAX_TAG_COUNT}");
            return Err(RequestError::Conflict { message });
        }
        check_tag_name(tag)
    }

    pub(super) fn store_module_tag(
        &mut self,
        context: RequestContext,
        tag: &str,
        module: Option<ModuleHash>,
    ) {
        let (previous_module, action) = match module {
            Some(module) => (
                self.map.module_tags.insert(tag.to_owned(), module),
                format!("set tag={tag} module={module}"),
            ),
            None => (self.map.module_tags.remove(tag), format!("delete tag={tag}")),
        };
        if previous_module != module {
            self.is_map_dirty = true;
            self.append_audit_record(context, action);
        }
    }
}

fn check_tag_name(tag: &str) -> Result<(), RequestError> {
    let describe_error = |error| RequestError::Invalid { message: format!("{error:.256}") };
    ModuleHash::from_tag(tag).map(drop).map_err(|error| describe_error(error.to_string()))
}
