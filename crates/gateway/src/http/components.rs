//! Requests to a named component's root, without a session.

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use serde_json::json;
use tokio::{sync::OwnedSemaphorePermit, time::Instant};
use vatwork_abi::{LocalName, NameKind, Outcome, Value};
use vatwork_client::{Client, Error, Pending, Reference, generate_single_use_key};
use vatwork_types::{
    TraceId,
    overload::Cause,
    request::RequestError,
    session::{Command, CommandId, RequestOptions},
};

use super::{
    message::{ApiResult, Head, JsonText, build_invocation, render_outcome},
    targets::{KEY_RETENTION, Target},
};
use crate::{http::ApiError, local_client::LocalClient};

/// Estimated memory of a waiting request apart from its arguments.
const REQUEST_OVERHEAD_BYTES: usize = 256;
const TARGET_FULL: RequestError = RequestError::from_overload(Cause::QueueBytes, 100);
/// Stands for each reference in an outcome, since no session of the caller's holds it.
const RELEASED_REFERENCE: &str = "released";

pub(super) async fn invoke_method<const IS_ONE_WAY: bool>(
    Head(context, (name, method)): Head<(String, String)>,
    body: JsonText,
) -> ApiResult {
    context.caller.check_name(&name)?;
    let arguments = body.parse_arguments()?;
    if !arguments.slots.is_empty() {
        return Err(ApiError::from_invalid_input(
            "a $ref requires a session; see POST /v1/sessions",
        ));
    }
    let LocalClient { client, targets, .. } = context.get_local_client().await?;
    let size = (REQUEST_OVERHEAD_BYTES + arguments.body.len()) as u32;
    let invocation = Invocation {
        client,
        is_one_way: IS_ONE_WAY,
        key: context.idempotency_key.clone(),
        size,
        start_time: Instant::now(),
    };
    // The component whose ended session may have saved the command, and the error that says so.
    let mut unknown_outcome = None;
    if let Some(target) = targets.find_cached_target(&name) {
        let result = invocation.submit(&target, true, method.clone(), arguments.clone()).await;
        if !result.as_ref().is_err_and(|error| invocation.can_repeat_after(error)) {
            return invocation.render_result(result?).await;
        }
        let error = result.err().filter(Error::is_outcome_unknown);
        unknown_outcome = error.map(|error| (target.component, error));
        targets.evict_target(&name, &target);
    }
    let may_be_saved = unknown_outcome.is_some();
    let submission = async {
        let target = Box::pin(targets.resolve_target(client, &name)).await?;
        // The key makes a repetition safe only on the same component.
        if let Some((_, error)) =
            unknown_outcome.filter(|(component, _)| *component != target.component)
        {
            return Err(error.into());
        }
        ApiResult::Ok(invocation.submit(&target, false, method, arguments).await?)
    };
    let submission = submission.await.map_err(|error| match may_be_saved {
        true => error.with_unknown_outcome(true),
        false => error,
    });
    invocation.render_result(submission?).await
}

pub(super) async fn get_generation(Head(context, name): Head<String>) -> ApiResult {
    context.caller.check_name(&name)?;
    let client = &context.get_local_client().await?.client;
    let component = client.resolve_name(&name).await?;
    let generation = client.get_generation(component).await?;
    Ok(Json(json!({"component": component, "generation": generation})).into_response())
}

struct Invocation<'a> {
    client: &'a Client,
    is_one_way: bool,
    key: Option<String>,
    /// In bytes.
    size: u32,
    start_time: Instant,
}

impl Invocation<'_> {
    /// Returns once the command is saved, with the root that it was sent to.
    async fn submit(
        &self,
        target: &Target,
        is_target_cached: bool,
        method: String,
        arguments: Value,
    ) -> Result<(Reference, Pending<Outcome>), Error> {
        let root = match self.key {
            Some(_) => target.get_keyed_root(self.client).await?,
            None => &target.root,
        };
        let permit =
            target.unsaved_bytes.clone().try_acquire_many_owned(self.size).or(Err(TARGET_FULL))?;
        let command = build_invocation(self.is_one_way, root.get_name(), method, arguments);
        let options =
            RequestOptions { is_sequential: true, is_target_cached, ..RequestOptions::default() };
        let pending =
            root.get_session().submit_raw_command_with(options, self.key.clone(), command);
        Ok((root.clone(), UnsavedCommand(Some((pending, permit))).wait_for_ack().await?))
    }

    /// A command whose session has ended may have been saved, and only an unexpired key tells.
    fn can_repeat_after(&self, error: &Error) -> bool {
        match error {
            Error::Refused(RequestError::NotFound { .. }) => true,
            Error::Refused(RequestError::UnknownSession { .. }) => {
                self.key.is_some() && self.start_time.elapsed() < KEY_RETENTION / 2
            }
            _ => false,
        }
    }

    async fn render_result(&self, (root, pending): (Reference, Pending<Outcome>)) -> ApiResult {
        let trace = pending.get_trace();
        release_and_render(self.client, &root, self.key.is_some(), pending.await?, Some(trace))
            .await
    }
}

pub(super) async fn fetch_result(Head(context, (name, key)): Head<(String, String)>) -> ApiResult {
    context.caller.check_name(&name)?;
    let LocalClient { client, targets, .. } = context.get_local_client().await?;
    let target = targets.get_verified_target(client, &name).await?;
    let root = target.get_keyed_root(client).await?;
    let outcome = root.get_session().fetch_raw_outcome(CommandId::Key(key)).await?;
    release_and_render(client, root, true, outcome, None).await
}

/// A submitted command cannot be withdrawn, so it keeps its permit even if its caller disconnects.
struct UnsavedCommand(Option<(Pending<Outcome>, OwnedSemaphorePermit)>);

impl UnsavedCommand {
    async fn wait_for_ack(mut self) -> Result<Pending<Outcome>, Error> {
        let result = self.0.as_mut().expect("it is taken only here").0.wait_for_ack().await;
        let (pending, _permit) = self.0.take().expect("it is taken only here");
        result.map(|()| pending)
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
    client: &Client,
    root: &Reference,
    is_keyed: bool,
    outcome: Outcome,
    trace: Option<TraceId>,
) -> ApiResult<Response> {
    let session = root.get_session();
    let upgraded_component = client.identify_upgrade(session.get_id(), &outcome).await;
    let mut names = Vec::new();
    let mut collect_name = |name: LocalName| {
        // A component's name keeps nothing alive, and a concurrent request may be identifying it.
        names.extend((name != root.get_name() && name.kind != NameKind::Component).then_some(name));
        ApiResult::Ok(RELEASED_REFERENCE)
    };
    let outcome = match outcome {
        Ok(value) => Ok(value.try_map_slots(&mut collect_name)?),
        Err(rejection) => Err(rejection.try_map_slots(&mut collect_name)?),
    };
    if is_keyed && !names.is_empty() {
        drop(
            session.submit_raw_command(Some(generate_single_use_key()), Command::Release { names }),
        );
    } else if !names.is_empty() {
        session.release(names).await?;
    }
    Ok(render_outcome(&outcome, upgraded_component, trace))
}
