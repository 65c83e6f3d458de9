//! Decides what the gateway does with each request of an authenticated caller.
//!
//! Commands are always forwarded, because only the kernel can consume their sequence numbers.

use vatwork_api::ClientRequest;
use vatwork_client::{Client, Operator};
use vatwork_types::{
    SessionId,
    control::ControlRequest,
    request::{RequestBody, RequestError, ShardRequest},
    session::{Capability, SessionOperation},
};

use crate::authentication::Caller;

pub(crate) enum Admission {
    Forward(RequestBody),
    /// Forward once the control group has answered.
    Prepare(SessionId, Import),
}

pub(crate) enum Import {
    /// The name must be resolved.
    Named(String),
    /// The authority to administer must be recorded in the audit log.
    Audited(Capability),
}

/// Who composed a stream's requests.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Client,
    /// This node's HTTP handlers, which import a root only after resolving a granted name.
    Gateway,
}

pub(crate) fn admit_request(
    caller: &Caller,
    origin: Origin,
    request: ClientRequest,
) -> Result<Admission, RequestError> {
    let body = match request {
        ClientRequest::Routed(body) => body,
        ClientRequest::ImportName { session, name } => {
            caller.check_name(&name)?;
            return Ok(Admission::Prepare(session, Import::Named(name)));
        }
    };
    match &body {
        _ if !caller.can_use_sessions() => {
            if !caller.get_principal_for(&body).is_operator {
                let message = "the token's grant does not cover this request".into();
                return Err(RequestError::PermissionDenied { message });
            }
        }
        RequestBody::Shard(
            _,
            ShardRequest::Session {
                session, operation: SessionOperation::Import(capability), ..
            },
        ) => {
            let is_root = matches!(capability, Capability::Root(_));
            if !is_root || origin == Origin::Client {
                caller.check_operator()?;
            }
            if !is_root {
                return Ok(Admission::Prepare(*session, Import::Audited(*capability)));
            }
        }
        RequestBody::Shard(
            _,
            ShardRequest::Session { .. }
            | ShardRequest::OpenSession { .. }
            | ShardRequest::GetGeneration(_),
        ) => {}
        RequestBody::Control(ControlRequest::ResolveName { name }) => caller.check_name(name)?,
        _ => caller.check_operator()?,
    }
    Ok(Admission::Forward(body))
}

pub(crate) async fn prepare_import(
    client: &Client,
    session: SessionId,
    import: Import,
) -> vatwork_client::Result<RequestBody> {
    let capability = match import {
        Import::Named(name) => Capability::Root(client.resolve_name(&name).await?),
        Import::Audited(capability) => {
            let subject = match capability {
                Capability::Admin(component) | Capability::Root(component) => {
                    format!("admin={component}")
                }
                Capability::Spawner => "spawner".to_owned(),
            };
            let action = format!("import {subject} session={session}");
            let request = ControlRequest::RecordAction { key: action.clone(), action };
            Operator::new(client).send_control(request).await?;
            capability
        }
    };
    let operation = SessionOperation::Import(capability);
    Ok(RequestBody::Shard(
        session.shard,
        ShardRequest::Session { session, options: Default::default(), operation },
    ))
}
