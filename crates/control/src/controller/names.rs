//! The names of components.

use vatwork_types::{
    ComponentId,
    abi::limits::MAX_IDENTIFIER_BYTES,
    control::{ControlResponse, NameReservation},
    request::RequestError,
};

use super::{Controller, RequestContext, check_length, get_page_size};
use crate::{
    name_history::{add_predecessor, quote_name},
    schema::Table,
};

impl Controller {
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
            add_predecessor(&mut self.state, &quote_name(name), component);
            self.append_audit_record(
                context,
                format!("unbind name={name:?} component={component}"),
            );
        }
        Ok(())
    }

    pub(super) fn exchange_reservation(
        &mut self,
        name: &str,
        expected_key: Option<String>,
        reservation: Option<NameReservation>,
    ) -> Result<ControlResponse, RequestError> {
        check_length("name", name, MAX_IDENTIFIER_BYTES)?;
        if let Some(NameReservation { key, fingerprint, .. }) = &reservation {
            check_length("key", key, MAX_IDENTIFIER_BYTES)?;
            if let Some(fingerprint) = fingerprint {
                check_length("fingerprint", fingerprint, MAX_IDENTIFIER_BYTES)?;
            }
        }
        let (table, name) = (Table::NameReservations, name.as_bytes());
        let current: Option<NameReservation> = table.get_row(&self.state, name);
        if current.as_ref().map(|current| &current.key) != expected_key.as_ref() {
            return Ok(ControlResponse::Reservation(current));
        }
        match &reservation {
            Some(reservation) => table.put_row(&mut self.state, name, reservation),
            None => self.state.delete(&table.encode_key(name)),
        }
        Ok(ControlResponse::Reservation(reservation))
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
