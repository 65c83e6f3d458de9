//! Requests to a named component's root, without a session.

use std::time::Duration;

use axum::{Json, http::StatusCode, response::IntoResponse};
use serde_json::json;
use vatwork_abi::{Outcome, Value};
use vatwork_client::{Client, Error};
use vatwork_types::{ComponentId, ShardId, request::RequestError, session::RequestOptions};

use super::{
    keyed_sessions::KEY_RETENTION,
    message::{ApiResult, Context, Head, JsonText, RequestTimes, build_invocation},
    submitted_command::SubmittedCommand,
    targets::Target,
};
use crate::{http::ApiError, local_client::LocalClient};

/// Estimated memory of a waiting request apart from its arguments.
const REQUEST_OVERHEAD_BYTES: usize = 256;
/// Of a caller's `Vatwork-First-Attempt`.
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(600);
/// A refused key stays a plain `conflict` if the shard of its first session has not answered within this time.
const CONFLICT_LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

type Submission = (SubmittedCommand, Result<Outcome, Error>);

pub(super) async fn invoke_method<const IS_ONE_WAY: bool>(
    Head(context, (name, method)): Head<(String, String)>,
    body: JsonText,
) -> ApiResult {
    perform_invocation(&context, &name, method, body, IS_ONE_WAY).await
}

pub(super) async fn perform_invocation(
    context: &Context,
    name: &str,
    method: String,
    body: JsonText,
    is_one_way: bool,
) -> ApiResult {
    context.caller.check_name(name)?;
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
        is_one_way,
        key: context.idempotency_key.clone(),
        method,
        arguments,
        size,
        times: context.times,
    };
    // The component whose ended session may have saved the command, and the error that says so.
    let mut unknown_outcome = None;
    let submission = async {
        let mut cached_target = targets.find_cached_target(client, name, size).await?;
        while let Some(target) = cached_target {
            invocation.check_key(name, &target).await?;
            let error = match invocation.perform(&target, true).await {
                Err(failure) if invocation.can_repeat_after(&failure.error) => failure.error,
                result => return invocation.check_conflict(name, &target, result).await,
            };
            if error.is_outcome_unknown() {
                unknown_outcome = Some((target.component, error.clone()));
            }
            cached_target = Box::pin(targets.replace_target(client, name, &target, &error)).await?;
        }
        let component = Box::pin(client.resolve_name(name)).await?;
        let target = Box::pin(targets.get_or_open_target(client, name, component)).await?;
        // The key makes a repetition safe only on the same component.
        if let Some((_, error)) =
            unknown_outcome.as_ref().filter(|(component, _)| *component != target.component)
        {
            return Err(error.clone().into());
        }
        invocation.check_key(name, &target).await?;
        let result = Box::pin(invocation.perform(&target, false)).await;
        invocation.check_conflict(name, &target, result).await
    };
    let (command, outcome) = submission.await.map_err(|error| match unknown_outcome {
        Some(_) => error.with_unknown_outcome(true),
        None => error,
    })?;
    command.render_result(client, outcome).await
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
    method: String,
    arguments: Value,
    /// In bytes.
    size: u32,
    times: RequestTimes,
}

/// A repeat of a request to a predecessor has the same bytes as a new request that reuses its
/// key. Running it is wrong for the former, and the stored outcome is wrong for the latter.
fn create_predecessor_error(name: &str, key: &str, predecessor: ComponentId) -> ApiError {
    let message = format!(
        "idempotency key={key:?} was used for component={predecessor}, which had name={name:?} \
         before; GET results/{key} returns that outcome, and a new request needs a new key"
    );
    ApiError::new(StatusCode::CONFLICT, "key_of_predecessor", message).with_unknown_outcome(true)
}

impl Invocation<'_> {
    async fn check_key(&self, name: &str, target: &Target) -> ApiResult<()> {
        let Some(key) = &self.key else { return Ok(()) };
        match target.keyed_sessions.find_predecessor(self.client, target.host, key).await? {
            Some(predecessor) => Err(create_predecessor_error(name, key, predecessor)),
            None => Ok(()),
        }
    }

    /// Passes `result` on, unless the host has refused a key that it has inherited with its result.
    async fn check_conflict(
        &self,
        name: &str,
        target: &Target,
        result: Result<Submission, SubmissionFailure>,
    ) -> ApiResult<Submission> {
        if let Err(SubmissionFailure { error, .. }) | Ok((_, Err(error))) = &result
            && matches!(error, Error::Refused(RequestError::Conflict { .. }))
            && let Some(key) = &self.key
            && let search = target.keyed_sessions.find_own_result(self.client, target.host, key)
            && let Ok(Ok(Some(location))) =
                Box::pin(tokio::time::timeout(CONFLICT_LOOKUP_TIMEOUT, search)).await
            && location.component != target.component
        {
            return Err(create_predecessor_error(name, key, location.component));
        }
        Ok(result?)
    }

    /// Submits the command in the target's host, or in the shard that stores its key, and waits for its outcome. Fails
    /// if it was not saved.
    async fn perform(
        &self,
        target: &Target,
        mut is_target_cached: bool,
    ) -> Result<Submission, SubmissionFailure> {
        let mut shard = target.host;
        if let Some(key) = &self.key
            && target
                .keyed_sessions
                .is_unclaimed_key(self.client, shard, key, self.times.get_age())
                .await?
        {
            if is_target_cached {
                Box::pin(target.verify_binding(self.client)).await?;
            }
            (shard, is_target_cached) = (target.component.shard, false);
        }
        loop {
            shard = match self.submit(target, shard, is_target_cached).await {
                Err(SubmissionFailure {
                    error: Error::Refused(RequestError::Moved { shard }),
                    ..
                }) => shard,
                Err(failure) => return Err(failure),
                Ok(mut command) => match command.wait_for_outcome().await {
                    Err(Error::Refused(RequestError::Moved { shard })) => shard,
                    outcome => return Ok((command, outcome)),
                },
            };
            // The host has checked the target before the key.
            is_target_cached = false;
        }
    }

    /// Returns once the command is saved.
    async fn submit(
        &self,
        target: &Target,
        shard: ShardId,
        is_target_cached: bool,
    ) -> Result<SubmittedCommand, SubmissionFailure> {
        let root = match self.key {
            Some(_) if shard == target.host => target.get_keyed_root(self.client).await?,
            Some(_) => &Box::pin(target.keyed_sessions.get_root(self.client, shard)).await?,
            None => &target.root,
        };
        let permit = target.reserve_bytes(self.size)?;
        let command = build_invocation(
            self.is_one_way,
            root.get_name(),
            self.method.clone(),
            self.arguments.clone(),
        );
        let options = RequestOptions {
            is_sequential: true,
            is_target_cached,
            follows_moves: true,
            key_deadline: root.get_session().get_key_deadline(),
            request_age_us: self.times.get_age().as_micros() as u64,
            submission_time_us: self.get_submission_time_us(),
            has_unknown_age: self.times.has_unknown_age(),
            ..RequestOptions::default()
        };
        let pending =
            root.get_session().submit_raw_command_with(options, self.key.clone(), command);
        let mut command = SubmittedCommand::new(root, self.key.is_some(), pending, Some(permit));
        let result = command.wait_for_ack().await;
        result.map(|()| command).map_err(|error| SubmissionFailure { error, is_submitted: true })
    }

    /// The arrival, but no later than a retention after the first attempt. So a host that may have forgotten that attempt
    /// refuses the request, even if its own session has never had the key.
    fn get_submission_time_us(&self) -> u64 {
        let excess_age = self.times.get_age().saturating_sub(KEY_RETENTION - MAX_CLOCK_ERROR);
        self.times.get_submission_time_us().saturating_sub(excess_age.as_micros() as u64)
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
    let session = target.keyed_sessions.find_result_session(client, target.host, &key).await?;
    let mut command = SubmittedCommand::fetch_outcome(session, key);
    let outcome = command.wait_for_outcome().await;
    command.render_result(client, outcome).await
}
