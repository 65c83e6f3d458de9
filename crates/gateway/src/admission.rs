//! Decides what the gateway does with each request of an authenticated caller.
//!
//! A current client's commands are always forwarded, because only the kernel can consume their sequence numbers.

use std::{sync::Arc, time::Duration};

use vatwork_api::{ClientRequest, KeyCheck};
use vatwork_client::{Client, Operator, get_unix_time_us};
use vatwork_types::{
    ComponentId, ProcessId, SessionId, ShardId,
    backup::{BackupRequest, CAPTURE_ACTION, CutStep, RestoreStep},
    control::{ActionBatch, ControlRequest, ControlResponse},
    inspect::{Query, Report},
    request::{RequestBody, RequestError, Response, ShardRequest},
    rollout::{PreviewRequest, RolloutRequest},
    session::{Capability, CommandId, SessionOperation},
};

use crate::{Gateway, authentication::Caller, http::may_store_keys, key_check::check_other_shards};

/// How long a shard's capture waits for the control group to confirm its audit record.
const CAPTURE_RECORD_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) enum Admission {
    Forward(RequestBody),
    /// Forward once another group has answered.
    Prepare(Preparation),
}

pub(crate) enum Prepared {
    Forward(RequestBody),
    Answer(Response),
}

pub(crate) enum Preparation {
    /// For a client that does not follow moves itself.
    GetGeneration(ComponentId),
    ResolveName {
        session: SessionId,
        name: String,
    },
    CheckAndRecord {
        /// It must exist, or the import would designate the component that later gets its ID.
        imported_component: Option<ComponentId>,
        action: Option<String>,
        body: Box<RequestBody>,
    },
    CheckKey {
        check: Arc<KeyCheck>,
        key: String,
        body: Box<RequestBody>,
    },
    /// Nodes cache names, and rely on a name moving only after its component has ended.
    UnbindName {
        name: String,
        component: ComponentId,
    },
    /// This node answers it.
    PreviewRollout(Box<PreviewRequest>),
}

/// Who composed a stream's requests.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Client,
    /// This node, which imports a root only after resolving a granted name, and records actions.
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
            return Ok(Admission::Prepare(Preparation::ResolveName { session, name }));
        }
        ClientRequest::CheckKey { check, session, options, operation } => {
            let key = match &operation {
                SessionOperation::Submit { id: CommandId::Key(key), .. } => Some(key.clone()),
                _ => None,
            };
            let request = ClientRequest::with_options(session, options, operation);
            return Ok(match (admit_request(caller, origin, request)?, key) {
                (Admission::Forward(body), Some(key)) => {
                    Admission::Prepare(Preparation::CheckKey { check, key, body: body.into() })
                }
                (admission, _) => admission,
            });
        }
    };
    if let (RequestBody::Shard(_, request), Origin::Client) = (&body, origin) {
        check_client_protocol(request)?;
    }
    match &body {
        RequestBody::Control(
            ControlRequest::RecordActions(_)
            | ControlRequest::RecordShardActions(_)
            | ControlRequest::RegisterFounder { .. }
            | ControlRequest::RemoveLostNodes(_)
            | ControlRequest::RemovePredecessor { .. },
        ) if origin == Origin::Client => {
            let message = "only a node can send this request".into();
            return Err(RequestError::PermissionDenied { message });
        }
        RequestBody::Control(ControlRequest::Rollout(request))
            if matches!(**request, RolloutRequest::Step { .. }) && origin == Origin::Client =>
        {
            let message = "only a node can send this request".into();
            return Err(RequestError::PermissionDenied { message });
        }
        RequestBody::Shard(_, ShardRequest::ReadStream(read)) => {
            caller.check_stream(&read.stream)?
        }
        // A stream's reader needs it, and the topology gives every token the same list.
        RequestBody::Control(ControlRequest::ListShards) => {}
        _ if !caller.can_use_sessions() => {
            if !caller.get_principal_for(&body).is_operator {
                let message = caller.describe_refusal(&body);
                return Err(RequestError::PermissionDenied { message });
            }
        }
        RequestBody::Shard(
            _,
            ShardRequest::Session { operation: SessionOperation::Import(capability), .. },
        ) => {
            let is_root = matches!(capability, Capability::Root(_));
            if !is_root || origin == Origin::Client {
                caller.check_operator()?;
            }
        }
        // An omitted field is empty, so unrelated processes would share one session.
        RequestBody::Shard(_, ShardRequest::OpenSession { key, .. }) if key.is_empty() => {
            let message = "the session's key is empty; use a random key for a new session".into();
            return Err(RequestError::Invalid { message });
        }
        RequestBody::Shard(
            _,
            ShardRequest::Session { .. }
            | ShardRequest::OpenSession { .. }
            | ShardRequest::GetGeneration(_),
        ) => {}
        RequestBody::Shard(_, ShardRequest::Inspect(query))
            if query.is_key_lookup() && origin == Origin::Gateway => {}
        RequestBody::Control(
            ControlRequest::ResolveName { name }
            | ControlRequest::GetNameHistory { name }
            | ControlRequest::RemovePredecessor { name, .. },
        ) => caller.check_name(name)?,
        RequestBody::Control(ControlRequest::UnbindName { name, component })
            if origin == Origin::Client =>
        {
            caller.check_operator()?;
            let (name, component) = (name.clone(), *component);
            return Ok(Admission::Prepare(Preparation::UnbindName { name, component }));
        }
        _ => caller.check_operator()?,
    }
    if let RequestBody::Shard(ShardId::CONTROL, ShardRequest::GetGeneration(component)) = body
        && origin == Origin::Client
    {
        return Ok(Admission::Prepare(Preparation::GetGeneration(component)));
    }
    if let RequestBody::Control(ControlRequest::Rollout(request)) = &body
        && let RolloutRequest::Preview(request) = &**request
    {
        return Ok(Admission::Prepare(Preparation::PreviewRollout(request.clone().into())));
    }
    // The session's shard checks its own components. This node imports others only in their hosts.
    let imported_component = (body.get_imported_component())
        .filter(|component| component.shard != body.get_shard() && origin == Origin::Client);
    Ok(match (imported_component, describe_audited_action(&body)) {
        (None, None) => Admission::Forward(body),
        (_, action) => Admission::Prepare(Preparation::CheckAndRecord {
            imported_component,
            action,
            body: body.into(),
        }),
    })
}

/// Refuses a request that lacks a field without which a call can run twice. Clients before 0.3 omit
/// those.
fn check_client_protocol(request: &ShardRequest) -> Result<(), RequestError> {
    let describe_omission = |field: &str| {
        format!("a client that omits `{field}` can repeat a call: upgrade the client library")
    };
    let field = match request {
        ShardRequest::OpenSession { process: ProcessId(0), .. } => "process",
        ShardRequest::Session { options, operation, .. } => match operation {
            SessionOperation::TakeOver { skips_sequences: false, .. } => "skips_sequences",
            SessionOperation::Submit { id: CommandId::Key(key), .. }
                if options.key_deadline == 0 =>
            {
                // This can be the resend of a command that ran before the node's upgrade.
                let advice = describe_omission("key_deadline") + "; this command is refused as if";
                return Err(RequestError::from_key_conflict(&advice, key));
            }
            _ if operation.requires_owner() && options.process == ProcessId(0) => {
                // A `conflict` with an unknown outcome, for the same reason.
                return Err(RequestError::ShardLost { message: describe_omission("process") });
            }
            _ => return Ok(()),
        },
        _ => return Ok(()),
    };
    Err(RequestError::Invalid { message: describe_omission(field) })
}

/// What the audit log must hold before `body` is forwarded. The group that performs any other
/// privileged request records it.
fn describe_audited_action(body: &RequestBody) -> Option<String> {
    match body {
        RequestBody::Shard(
            _,
            ShardRequest::Session {
                session, operation: SessionOperation::Import(capability), ..
            },
        ) => match capability {
            Capability::Root(_) => None,
            Capability::Admin(component) => {
                Some(format!("import admin={component} session={session}"))
            }
            Capability::Spawner => Some(format!("import spawner session={session}")),
        },
        RequestBody::Backup(_, BackupRequest::Cut(_, CutStep::Prepare)) => {
            Some(CAPTURE_ACTION.to_owned())
        }
        RequestBody::Backup(
            _,
            BackupRequest::BeginRestore { generation, .. }
            | BackupRequest::Restore(_, RestoreStep::Begin { generation }),
        ) => Some(format!("begin a restore in generation={generation}")),
        RequestBody::Backup(shard, BackupRequest::Restore(_, RestoreStep::BeginReplacement)) => {
            Some(format!("begin to replace shard={shard}"))
        }
        _ => None,
    }
}

pub(crate) async fn prepare_request(
    gateway: &Gateway,
    client: &Client,
    preparation: Preparation,
) -> vatwork_client::Result<Prepared> {
    let body = match preparation {
        Preparation::GetGeneration(component) => {
            let request = ShardRequest::GetGeneration(component);
            return client.send_to_host(component.shard, request).await.map(Prepared::Answer);
        }
        Preparation::PreviewRollout(request) => {
            let response = gateway.poll_preview(client, *request).await?;
            return Ok(Prepared::Answer(ControlResponse::Rollout(response).into()));
        }
        Preparation::CheckKey { check, key, body } => {
            check_other_shards(client, &check, body.get_shard(), &key).await.map(|()| *body)
        }
        Preparation::UnbindName { name, component } => {
            let operator = Operator::new(client);
            if operator.is_live(component).await? {
                let message = format!(
                    "name={name:?} cannot be unbound until component={component} has terminated"
                );
                return Err(RequestError::Conflict { message }.into());
            }
            let unbind = ControlRequest::UnbindName { name: name.clone(), component };
            if may_store_keys(client, component).await? {
                return Ok(Prepared::Forward(RequestBody::Control(unbind)));
            }
            // Otherwise the name's first keyed request would need the shard of `component`.
            operator.send_control(unbind).await?;
            Ok(RequestBody::Control(ControlRequest::RemovePredecessor { name, component }))
        }
        Preparation::ResolveName { session, name } => {
            let operation =
                SessionOperation::Import(Capability::Root(client.resolve_name(&name).await?));
            let request = ShardRequest::Session { session, options: Default::default(), operation };
            Ok(RequestBody::Shard(session.shard, request))
        }
        Preparation::CheckAndRecord { imported_component, action, body } => {
            // The control group answers no query, and the kernel refuses its shard ID.
            if let Some(component) = imported_component.filter(|id| id.shard != ShardId::CONTROL) {
                let query = Query::IsAllocated { component };
                let report = Operator::new(client).inspect(component.shard, query).await?;
                if report != Report::IsAllocated(true) {
                    let message = format!(
                        "component={component} does not exist in shard={}",
                        component.shard
                    );
                    return Err(RequestError::NotFound { message }.into());
                }
            }
            let Some(action) = action else { return Ok(Prepared::Forward(*body)) };
            let batch = ActionBatch::from_repeatable_action(action, get_unix_time_us());
            let operator = Operator::new(client);
            let record = operator.send_control(ControlRequest::RecordActions(batch));
            match *body {
                // A backup needs no link between this shard and the control group. The host keeps
                // the same record on its disk until it has one.
                RequestBody::Backup(shard, BackupRequest::Cut(..)) if shard != ShardId::CONTROL => {
                    tokio::time::timeout(CAPTURE_RECORD_TIMEOUT, record)
                        .await
                        .unwrap_or(Ok(None))?
                }
                _ => record.await?,
            };
            Ok(*body)
        }
    };
    body.map(Prepared::Forward)
}
