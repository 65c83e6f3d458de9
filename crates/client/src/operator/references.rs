//! Imports what the `$ref` texts of JSON arguments designate.

use futures::future::try_join_all;
use vatwork_abi::Value;
use vatwork_types::{ComponentId, request::RequestError, session::Capability};

use super::Operator;
use crate::{Reference, Result, Session};

impl Operator {
    /// Accepts a component's name or its ID.
    pub async fn resolve_component(&self, name_or_id: &str) -> Result<ComponentId> {
        match name_or_id.parse() {
            Ok(component) => Ok(component),
            Err(_) => self.client.resolve_name(name_or_id).await,
        }
    }

    /// Imports each slot into `session`. A slot is `root:COMPONENT`, `admin:COMPONENT`, `spawner` or a local name.
    pub async fn resolve_references(
        &self,
        session: &Session,
        Value { body, slots }: Value<String>,
    ) -> Result<Value<Reference>> {
        let slots = Vec::from_iter(slots.iter().map(|text| self.resolve_reference(session, text)));
        Ok(Value { body, slots: try_join_all(slots).await? })
    }

    async fn resolve_reference(&self, session: &Session, text: &str) -> Result<Reference> {
        let capability = match (text.split_once(':'), text.parse()) {
            (_, Ok(local_name)) => return Ok(session.restore_reference(local_name)),
            (Some(("root", component)), _) => return session.import_root(component).await,
            (Some(("admin", component)), _) => {
                Capability::Admin(self.resolve_component(component).await?)
            }
            _ if text == "spawner" => Capability::Spawner,
            _ => {
                let message = format!(
                    "invalid $ref {text:?}: expected root:COMPONENT, admin:COMPONENT, spawner, or a \
                     local name such as object:3.17"
                );
                return Err(RequestError::Invalid { message }.into());
            }
        };
        session.import(capability).await
    }
}

impl Session {
    /// Accepts a component's name or its ID. A client token can import a root by name only.
    pub async fn import_root(&self, name_or_id: &str) -> Result<Reference> {
        match name_or_id.parse() {
            Ok(component) => self.import(Capability::Root(component)).await,
            Err(_) => self.import_name(name_or_id).await,
        }
    }
}
