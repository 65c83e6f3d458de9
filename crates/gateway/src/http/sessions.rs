//! Requests within a caller's session. Every command has a key, so any node can serve any request.

use std::time::Duration;

use axum::{Json, response::IntoResponse};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::{sync::oneshot, time::sleep};
use vatwork_abi::Value;
use vatwork_api::ClientRequest;
use vatwork_client::{Client, Error, FIRST_KERNEL_SHARD, generate_single_use_key, generate_trace};
use vatwork_types::{
    SessionId, TraceId,
    request::{RequestBody, RequestError, Response, ShardRequest},
    session::{
        Command, CommandId, MIN_EXPIRY_RETENTION, OpenOptions, RequestOptions, SessionOperation,
    },
};

use super::{
    ApiError,
    message::{ApiResult, Context, Head, JsonText, build_invocation, parse_name, render_outcome},
    predecessors::find_session_shard,
};
use crate::local_client::LocalClient;

const DEFAULT_IDLE_TIMEOUT_S: u32 = 3600;
const CANCELLATION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct SessionParameters {
    /// Places the session in this component's shard.
    component: Option<String>,
    idle_timeout_s: Option<u32>,
}

pub(super) async fn open_session(Head(context, ()): Head<()>, body: JsonText) -> ApiResult {
    let SessionParameters { component, idle_timeout_s } = body.parse_parameters()?;
    let client = &context.get_local_client().await?.client;
    let key = match &context.idempotency_key {
        Some(key) => format!("http session {:?} {key}", component.as_deref().unwrap_or_default()),
        None => generate_single_use_key(),
    };
    let shard = match (&component, &context.idempotency_key) {
        (Some(name), Some(_)) => find_session_shard(client, name, &key).await?,
        (Some(name), None) => client.find_host(client.resolve_name(name).await?).await?,
        (None, Some(_)) => FIRST_KERNEL_SHARD,
        (None, None) => context.gateway.get_topology().choose_shard()?,
    };
    let idle_timeout_s = idle_timeout_s.unwrap_or(DEFAULT_IDLE_TIMEOUT_S);
    let request = ShardRequest::OpenSession {
        key,
        idle_timeout_s,
        sheds_load: true,
        process: Default::default(),
        options: OpenOptions {
            submission_time_us: context.times.get_submission_time_us(),
            ..OpenOptions::default()
        },
    };
    let request = ClientRequest::Routed(RequestBody::Shard(shard, request));
    match client.send_request(request).await.map_err(ApiError::from_submission_error)? {
        Response::SessionOpened { idle_timeout_s: stored_s, .. } if stored_s != idle_timeout_s => {
            let message = format!("the key has opened a session with idle_timeout_s={stored_s}");
            Err(ApiError::from(RequestError::Conflict { message }).into_conclusive())
        }
        Response::SessionOpened { session, .. } => {
            Ok(Json(json!({"session": session})).into_response())
        }
        response => Err(Error::from_unexpected_response(response).into()),
    }
}

pub(super) async fn close_session(Head(context, session): Head<SessionId>) -> ApiResult {
    let options = RequestOptions { reads_ended_keys: true, ..RequestOptions::default() };
    let request = ClientRequest::with_options(session, options, SessionOperation::Close);
    perform_request(&context, request, None).await
}

pub(super) async fn import_name(
    Head(context, (session, name)): Head<(SessionId, String)>,
) -> ApiResult {
    // Waiting for the control group in the session's queue would delay its other requests.
    context.get_local_client().await?.client.resolve_name(&name).await?;
    perform_request(&context, ClientRequest::ImportName { session, name }, None).await
}

pub(super) async fn fetch_result(
    Head(context, (session, key)): Head<(SessionId, String)>,
) -> ApiResult {
    let operation = SessionOperation::Fetch(CommandId::Key(key));
    let options = RequestOptions { reads_ended_keys: true, ..RequestOptions::default() };
    perform_request(&context, ClientRequest::with_options(session, options, operation), None).await
}

pub(super) async fn invoke_method<const IS_ONE_WAY: bool>(
    Head(context, (session, target, method)): Head<(SessionId, String, String)>,
    body: JsonText,
) -> ApiResult {
    let command =
        build_invocation(IS_ONE_WAY, parse_name(&target)?, method, body.parse_arguments()?);
    submit_command(context, session, command).await
}

pub(super) async fn watch_promise(
    Head(context, (session, promise)): Head<(SessionId, String)>,
) -> ApiResult {
    submit_command(context, session, Command::Watch { promise: parse_name(&promise)? }).await
}

pub(super) async fn monitor_object(
    Head(context, (session, object)): Head<(SessionId, String)>,
) -> ApiResult {
    submit_command(context, session, Command::Monitor { object: parse_name(&object)? }).await
}

pub(super) async fn check_proof(
    Head(context, (session, object, proof)): Head<(SessionId, String, String)>,
) -> ApiResult {
    let command = Command::CheckProof { proof: parse_name(&proof)?, object: parse_name(&object)? };
    submit_command(context, session, command).await
}

pub(super) async fn release_reference(
    Head(context, (session, name)): Head<(SessionId, String)>,
) -> ApiResult {
    submit_command(context, session, Command::Release { names: vec![parse_name(&name)?] }).await
}

async fn submit_command(mut context: Context, session: SessionId, command: Command) -> ApiResult {
    let (times, reads_ended_keys) = (context.times, context.idempotency_key.is_some());
    let is_cancellable = context.idempotency_key.is_none()
        && matches!(command, Command::Watch { .. } | Command::Monitor { .. });
    let id = CommandId::Key(context.idempotency_key.take().unwrap_or_else(generate_single_use_key));
    let trace = generate_trace();
    let operation = SessionOperation::Submit { id: id.clone(), trace, command };
    let LocalClient { client, key_deadlines, .. } = context.get_local_client().await?;
    let key_deadline = match key_deadlines.get_deadline(client, session).await {
        // The ID is refused for ever, so the command cannot run late.
        Err(Error::Refused(RequestError::UnknownSession { .. })) if reads_ended_keys => 0,
        // The idle timeout may have been raised after the shard forgot the key's expiry. A deadline
        // in the past keeps the command from running again.
        Ok(_) if reads_ended_keys && times.get_age() >= MIN_EXPIRY_RETENTION => 1,
        result => result?,
    };
    let options = RequestOptions {
        is_sequential: true,
        key_deadline,
        // Nobody can have used a single-use key before.
        request_age_us: u64::from(reads_ended_keys) * times.get_age().as_micros() as u64,
        submission_time_us: times.get_submission_time_us(),
        has_unknown_age: times.has_unknown_age(),
        reads_ended_keys,
        ..RequestOptions::default()
    };
    let request = ClientRequest::with_options(session, options, operation);
    let response = match is_cancellable {
        true => perform_watch(client.clone(), request, session, id).await?,
        false => client.try_send_request(request).await.map_err(ApiError::from_submission_error)?,
    };
    render_response(client, Some(session), response, Some(trace)).await
}

/// Cancels the watch `id` if this future is dropped, because nobody else can fetch its outcome.
async fn perform_watch(
    client: Client,
    request: ClientRequest,
    session: SessionId,
    id: CommandId,
) -> Result<Response, Error> {
    let (mut sender, receiver) = oneshot::channel();
    tokio::spawn(async move {
        // A cancellation can overtake the request or one of its resends.
        let cancel_repeatedly = async {
            sender.closed().await;
            let options = RequestOptions { cancels_watch: true, ..RequestOptions::default() };
            loop {
                let operation = SessionOperation::Fetch(id.clone());
                let cancellation = ClientRequest::with_options(session, options, operation);
                client.send_request(cancellation).await?;
                sleep(CANCELLATION_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            result = client.try_send_request(request) => result,
            result = cancel_repeatedly => result,
        };
        let _ = sender.send(result);
    });
    receiver.await.unwrap_or(Err(Error::Closed))
}

async fn perform_request(
    context: &Context,
    request: ClientRequest,
    trace: Option<TraceId>,
) -> ApiResult {
    let (client, session) = (&context.get_local_client().await?.client, request.get_session());
    render_response(client, session, client.try_send_request(request).await?, trace).await
}

async fn render_response(
    client: &Client,
    session: Option<SessionId>,
    response: Response,
    trace: Option<TraceId>,
) -> ApiResult {
    let outcome = match response {
        Response::Settled(outcome) => outcome,
        Response::Imported(name) => Ok(Value::from_slot(name)),
        Response::Done => Ok(Value::null()),
        response => return Err(Error::from_unexpected_response(response).into()),
    };
    let upgraded_component = match session {
        Some(session) => client.identify_upgrade(session, &outcome).await,
        None => None,
    };
    Ok(render_outcome(&outcome, upgraded_component, trace))
}
