//! Requests to a named component's root, without a session.

use axum::{Json, http::StatusCode, response::IntoResponse};
use serde_json::json;
use vatwork_abi::Value;
use vatwork_client::{Client, Error};
use vatwork_types::{overload::Cause, request::RequestError, session::RequestOptions};

use super::{
    message::{ApiResult, Head, JsonText, RequestTimes, build_invocation},
    submitted_command::SubmittedCommand,
    targets::{KEY_RETENTION, Target, join_keyed_session},
};
use crate::{http::ApiError, local_client::LocalClient};

/// Estimated memory of a waiting request apart from its arguments.
const REQUEST_OVERHEAD_BYTES: usize = 256;
const TARGET_FULL: RequestError = RequestError::from_overload(Cause::QueueBytes, 100);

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
        times: context.times,
    };
    // The component whose ended session may have saved the command, and the error that says so.
    let mut unknown_outcome = None;
    if let Some(target) = targets.find_cached_target(&name) {
        invocation.check_key(&name, &target).await?;
        let result = invocation.submit(&target, true, method.clone(), arguments.clone()).await;
        if !result.as_ref().is_err_and(|failure| invocation.can_repeat_after(&failure.error)) {
            return result?.render_result(client).await;
        }
        let error = result.err().map(|failure| failure.error).filter(Error::is_outcome_unknown);
        unknown_outcome = error.map(|error| (target.component, error));
        targets.evict_target(&name, &target);
    }
    let may_be_saved = unknown_outcome.is_some();
    let submission = async {
        let component = Box::pin(client.resolve_name(&name)).await?;
        let target = Box::pin(targets.get_or_open_target(client, &name, component)).await?;
        // The key makes a repetition safe only on the same component.
        if let Some((_, error)) =
            unknown_outcome.filter(|(component, _)| *component != target.component)
        {
            return Err(error.into());
        }
        invocation.check_key(&name, &target).await?;
        ApiResult::Ok(invocation.submit(&target, false, method, arguments).await?)
    };
    let submission = submission.await.map_err(|error| match may_be_saved {
        true => error.with_unknown_outcome(true),
        false => error,
    });
    submission?.render_result(client).await
}

pub(super) async fn get_generation(Head(context, name): Head<String>) -> ApiResult {
    context.caller.check_name(&name)?;
    let client = &context.get_local_client().await?.client;
    let component = client.resolve_name(&name).await?;
    let generation = client.get_generation(component).await?;
    Ok(Json(json!({"component": component, "generation": generation})).into_response())
}

struct SubmissionFailure {
    error: Error,
    /// Whether the command was sent to the session, which looks up its key.
    is_submitted: bool,
}

impl From<Error> for SubmissionFailure {
    fn from(error: Error) -> Self {
        Self { error, is_submitted: false }
    }
}

impl From<SubmissionFailure> for ApiError {
    fn from(SubmissionFailure { error, is_submitted }: SubmissionFailure) -> Self {
        if is_submitted { Self::from_submission_error(error) } else { error.into() }
    }
}

struct Invocation<'a> {
    client: &'a Client,
    is_one_way: bool,
    key: Option<String>,
    /// In bytes.
    size: u32,
    times: RequestTimes,
}

impl Invocation<'_> {
    /// A repeat of a request to a predecessor has the same bytes as a new request that reuses its
    /// key. Running it is wrong for the former, and the stored outcome is wrong for the latter.
    async fn check_key(&self, name: &str, target: &Target) -> ApiResult<()> {
        let Some(key) = &self.key else { return Ok(()) };
        let Some(predecessor) = target.find_predecessor(self.client, key).await? else {
            return Ok(());
        };
        let message = format!(
            "idempotency key={key:?} was used for component={predecessor}, which had name={name:?} \
             before; GET results/{key} returns that outcome, and a new request needs a new key"
        );
        Err(ApiError::new(StatusCode::CONFLICT, "key_of_predecessor", message)
            .with_unknown_outcome(true))
    }

    /// Returns once the command is saved.
    async fn submit(
        &self,
        target: &Target,
        is_target_cached: bool,
        method: String,
        arguments: Value,
    ) -> Result<SubmittedCommand, SubmissionFailure> {
        let root = match self.key {
            Some(_) => target.get_keyed_root(self.client).await?,
            None => &target.root,
        };
        let permit = target
            .unsaved_bytes
            .clone()
            .try_acquire_many_owned(self.size)
            .or(Err(Error::from(TARGET_FULL)))?;
        let command = build_invocation(self.is_one_way, root.get_name(), method, arguments);
        let options = RequestOptions {
            is_sequential: true,
            is_target_cached,
            key_deadline: root.get_session().get_key_deadline(),
            request_age_us: self.times.get_age().as_micros() as u64,
            submission_time_us: self.times.get_submission_time_us(),
            ..RequestOptions::default()
        };
        let pending =
            root.get_session().submit_raw_command_with(options, self.key.clone(), command);
        let mut command = SubmittedCommand::new(root, self.key.is_some(), pending, Some(permit));
        let result = command.wait_for_ack().await;
        result.map(|()| command).map_err(|error| SubmissionFailure { error, is_submitted: true })
    }

    /// A command whose session has ended may have been saved, and only an unexpired key tells.
    fn can_repeat_after(&self, error: &Error) -> bool {
        match error {
            Error::Refused(RequestError::NotFound { .. }) => true,
            Error::Refused(RequestError::UnknownSession { .. }) => {
                self.key.is_some() && self.times.get_age() < KEY_RETENTION / 2
            }
            _ => false,
        }
    }
}

pub(super) async fn fetch_result(Head(context, (name, key)): Head<(String, String)>) -> ApiResult {
    context.caller.check_name(&name)?;
    let LocalClient { client, targets, .. } = context.get_local_client().await?;
    let target = targets.get_verified_target(client, &name).await?;
    let session = match target.find_predecessor(client, &key).await? {
        Some(predecessor) => join_keyed_session(client, predecessor).await?,
        None => target.get_keyed_root(client).await?.get_session().clone(),
    };
    SubmittedCommand::fetch_outcome(session, key).render_result(client).await
}
