//! The module registry and the names of components.

use std::time::Duration;

use bytes::Bytes;
use vatwork_types::{
    ComponentId,
    abi::{
        ModuleHash,
        limits::{MAX_IDENTIFIER_BYTES, MAX_MODULE_BYTES},
    },
    control::ControlResponse,
    hash_module,
    request::RequestError,
};

use super::{Controller, RequestContext, check_length, get_page_size};
use crate::schema::Table;

/// Uploads are refused while this much state awaits commit.
const MAX_UNCOMMITTED_BYTES: usize = MAX_MODULE_BYTES;
/// Limits downloads to 64 MB/s, so that a module needed by every node cannot exhaust memory.
const MODULE_BYTES_PER_US: u64 = 64;
const MAX_MODULE_TRANSFER_BACKLOG: Duration = Duration::from_millis(100);
const OVERLOADED: RequestError = RequestError::Overloaded { retry_after_ms: 200 };

impl Controller {
    pub(super) fn put_module(
        &mut self,
        context: RequestContext,
        wasm: Bytes,
    ) -> Result<(), RequestError> {
        let size = wasm.len();
        if !(1..=MAX_MODULE_BYTES).contains(&size) {
            let message = format!("module has size={size} bytes, expected 1 to {MAX_MODULE_BYTES}");
            return Err(RequestError::Invalid { message });
        }
        if self.state.get_unapplied_bytes() > MAX_UNCOMMITTED_BYTES {
            return Err(OVERLOADED);
        }
        let module = hash_module(&wasm);
        if Table::ModuleSizes.get_row::<u64>(&self.state, &module.0).is_none() {
            self.store_module(module, wasm.into());
            self.append_audit_record(context, format!("upload module={module} size={size}"));
        }
        Ok(())
    }

    pub(super) fn store_module(&mut self, module: ModuleHash, wasm: Vec<u8>) {
        Table::ModuleSizes.put_row(&mut self.state, &module.0, &(wasm.len() as u64));
        self.state.put(&Table::ModuleBytes.encode_key(&module.0), wasm);
    }

    pub(super) fn get_module(
        &mut self,
        context: RequestContext,
        module: ModuleHash,
    ) -> Result<ControlResponse, RequestError> {
        let now = context.now.monotonic;
        if self.module_transfer_end.duration_since(now) > MAX_MODULE_TRANSFER_BACKLOG {
            return Err(OVERLOADED);
        }
        let Some(wasm) = self.state.get(&Table::ModuleBytes.encode_key(&module.0)) else {
            let message = format!("module={module} is not in the module registry");
            return Err(RequestError::NotFound { message });
        };
        let transfer_duration = Duration::from_micros(wasm.len() as u64 / MODULE_BYTES_PER_US);
        self.module_transfer_end = self.module_transfer_end.max(now) + transfer_duration;
        Ok(ControlResponse::Module(wasm.into_owned().into()))
    }

    pub(super) fn bind_name(
        &mut self,
        context: RequestContext,
        name: &str,
        component: ComponentId,
    ) -> Result<(), RequestError> {
        match self.get_binding(name)? {
            Some(bound) if bound == component => {}
            Some(bound) => {
                let message = format!("name={name:?} is already bound to component={bound}");
                return Err(RequestError::Conflict { message });
            }
            None => {
                Table::Names.put_row(&mut self.state, name.as_bytes(), &component);
                self.append_audit_record(
                    context,
                    format!("bind name={name:?} component={component}"),
                );
            }
        }
        Ok(())
    }

    pub(super) fn unbind_name(
        &mut self,
        context: RequestContext,
        name: &str,
        component: ComponentId,
    ) -> Result<(), RequestError> {
        if self.get_binding(name)? == Some(component) {
            self.state.delete(&Table::Names.encode_key(name.as_bytes()));
            self.append_audit_record(
                context,
                format!("unbind name={name:?} component={component}"),
            );
        }
        Ok(())
    }

    pub(super) fn resolve_name(&self, name: &str) -> Result<ControlResponse, RequestError> {
        self.get_binding(name)?.map(ControlResponse::Component).ok_or_else(|| {
            RequestError::NotFound { message: format!("no component has name={name:?}") }
        })
    }

    pub(super) fn list_names(&self, after: Option<String>, limit: u32) -> ControlResponse {
        let rows = Table::Names.list_rows(
            &self.state,
            after.unwrap_or_default().as_bytes(),
            get_page_size(limit),
        );
        let names = rows.into_iter().map(|(name, component)| {
            (String::from_utf8(name).expect("names are stored as UTF-8"), component)
        });
        ControlResponse::Names(names.collect())
    }

    fn get_binding(&self, name: &str) -> Result<Option<ComponentId>, RequestError> {
        check_length("name", name, MAX_IDENTIFIER_BYTES)?;
        Ok(Table::Names.get_row(&self.state, name.as_bytes()))
    }
}
