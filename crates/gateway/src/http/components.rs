//! Requests to a named component's root, without a session.

use axum::response::Response;
use tokio::sync::OwnedSemaphorePermit;
use vatwork_abi::{LocalName, Outcome};
use vatwork_client::{Pending, Reference, generate_key};
use vatwork_types::{
    TraceId,
    session::{Command, CommandId},
};

use super::message::{ApiResult, Head, JsonText, build_invocation, render_outcome};
use crate::{exchange::OVERLOADED, http::ApiError};

/// Estimated memory of a waiting request apart from its arguments.
const REQUEST_OVERHEAD_BYTES: usize = 256;
/// Stands for each reference in an outcome, since no session of the caller's holds it.
const RELEASED_REFERENCE: &str = "released";

pub(super) async fn invoke_method<const IS_ONE_WAY: bool>(
    Head(context, (name, method)): Head<(String, String)>,
    body: JsonText,
) -> ApiResult {
    context.caller.check_name(&name)?;
    let arguments = body.parse_arguments(&context)?;
    if !arguments.slots.is_empty() {
        return Err(ApiError::from_invalid_input(
            "a $ref requires a session; see POST /v1/sessions",
        ));
    }
    let local = context.get_local_client().await?;
    let target = local.targets.get_target(&local.client, &name).await?;
    let key = context.idempotency_key.clone();
    let is_keyed = key.is_some();
    let root = if is_keyed { target.get_keyed_root(&local.client).await? } else { &target.root };
    let size = (REQUEST_OVERHEAD_BYTES + arguments.body.len()) as u32;
    let permit = target.unsaved_bytes.clone().try_acquire_many_owned(size).or(Err(OVERLOADED))?;
    let command = build_invocation(IS_ONE_WAY, root.get_name(), method, arguments);
    let pending = root.get_session().submit_raw_command(key, command);
    let pending = UnsavedCommand(Some((pending, permit))).wait_for_ack().await;
    let trace = pending.get_trace();
    release_and_render(root, is_keyed, pending.await?, Some(trace)).await
}

pub(super) async fn fetch_result(Head(context, (name, key)): Head<(String, String)>) -> ApiResult {
    context.caller.check_name(&name)?;
    let local = context.get_local_client().await?;
    let target = local.targets.get_target(&local.client, &name).await?;
    let root = target.get_keyed_root(&local.client).await?;
    let outcome = root.get_session().fetch_raw_outcome(CommandId::Key(key)).await?;
    release_and_render(root, true, outcome, None).await
}

/// A submitted command cannot be withdrawn, so it keeps its permit even if its caller disconnects.
struct UnsavedCommand(Option<(Pending<Outcome>, OwnedSemaphorePermit)>);

impl UnsavedCommand {
    async fn wait_for_ack(mut self) -> Pending<Outcome> {
        // The outcome repeats any error.
        let _ = self.0.as_mut().expect("it is taken only here").0.wait_for_ack().await;
        self.0.take().expect("it is taken only here").0
    }
}

impl Drop for UnsavedCommand {
    fn drop(&mut self) {
        if let Some((mut pending, permit)) = self.0.take() {
            tokio::spawn(async move { (pending.wait_for_ack().await, permit) });
        }
    }
}

async fn release_and_render(
    root: &Reference,
    is_keyed: bool,
    outcome: Outcome,
    trace: Option<TraceId>,
) -> ApiResult<Response> {
    let mut names = Vec::new();
    let mut collect_name = |name: LocalName| {
        names.extend((name != root.get_name()).then_some(name));
        ApiResult::Ok(RELEASED_REFERENCE)
    };
    let outcome = match outcome {
        Ok(value) => Ok(value.try_map_slots(&mut collect_name)?),
        Err(rejection) => Err(rejection.try_map_slots(&mut collect_name)?),
    };
    let session = root.get_session();
    if is_keyed && !names.is_empty() {
        drop(session.submit_raw_command(Some(generate_key()), Command::Release { names }));
    } else if !names.is_empty() {
        session.release(names).await?;
    }
    Ok(render_outcome(&outcome, trace))
}
