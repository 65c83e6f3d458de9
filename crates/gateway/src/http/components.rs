//! Requests to a named component's root, without a session.

use axum::{Json, http::StatusCode, response::IntoResponse};
use serde_json::json;
use tokio::time::Instant;
use vatwork_abi::Value;
use vatwork_client::{Client, Error};
use vatwork_types::{overload::Cause, request::RequestError, session::RequestOptions};

use super::{
    message::{ApiResult, Head, JsonText, build_invocation},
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
        arrival_time: context.arrival_time,
    };
    // The component whose ended session may have saved the command, and the error that says so.
    let mut unknown_outcome = None;
    if let Some(target) = targets.find_cached_target(&name) {
        invocation.check_key(&name, &target).await?;
        let result = invocation.submit(&target, true, method.clone(), arguments.clone()).await;
        if !result.as_ref().is_err_and(|error| invocation.can_repeat_after(error)) {
            return result?.render_result(client).await;
        }
        let error = result.err().filter(Error::is_outcome_unknown);
        unknown_outcome = error.map(|error| (target.component, error));
        targets.evict_target(&name, &target);
    }
    let may_be_saved = unknown_outcome.is_some();
    let submission = async {
        let component = Box::pin(client.resolve_name(&name)).await;
        let component = component.map_err(|error| invocation.convert_preparation_error(error))?;
        let target = Box::pin(targets.get_or_open_target(client, &name, component)).await;
        let target = target.map_err(|error| invocation.convert_import_error(error))?;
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

/// A shard that has lost commits refuses an open or a query as a `Conflict`. Those have no effect,
/// but the shard can no longer tell whether a request with the key has run.
fn convert_key_lookup_error(error: Error) -> Error {
    match error {
        Error::Refused(RequestError::Conflict { message }) => {
            RequestError::ShardLost { message }.into()
        }
        error => error,
    }
}

struct Invocation<'a> {
    client: &'a Client,
    is_one_way: bool,
    key: Option<String>,
    /// In bytes.
    size: u32,
    arrival_time: Instant,
}

impl Invocation<'_> {
    fn convert_preparation_error(&self, error: Error) -> Error {
        if self.key.is_some() { convert_key_lookup_error(error) } else { error }
    }

    /// A named component without a row may have run this key before its shard was replaced.
    fn convert_import_error(&self, error: Error) -> ApiError {
        match error {
            Error::Refused(RequestError::NotFound { .. }) if self.key.is_some() => {
                ApiError::from(error).with_unknown_outcome(true)
            }
            error => self.convert_preparation_error(error).into(),
        }
    }

    /// A repeat of a request to a predecessor has the same bytes as a new request that reuses its
    /// key. Running it is wrong for the former, and the stored outcome is wrong for the latter.
    async fn check_key(&self, name: &str, target: &Target) -> ApiResult<()> {
        let Some(key) = &self.key else { return Ok(()) };
        let predecessor = target.find_predecessor(self.client, key).await;
        let Some(predecessor) =
            predecessor.map_err(|error| self.convert_preparation_error(error))?
        else {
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
    ) -> Result<SubmittedCommand, Error> {
        let root = match self.key {
            Some(_) => (target.get_keyed_root(self.client).await)
                .map_err(|error| self.convert_preparation_error(error))?,
            None => &target.root,
        };
        let permit =
            target.unsaved_bytes.clone().try_acquire_many_owned(self.size).or(Err(TARGET_FULL))?;
        let command = build_invocation(self.is_one_way, root.get_name(), method, arguments);
        let options = RequestOptions {
            is_sequential: true,
            is_target_cached,
            key_deadline: root.get_session().get_key_deadline(),
            request_age_us: self.arrival_time.elapsed().as_micros() as u64,
            ..RequestOptions::default()
        };
        let pending =
            root.get_session().submit_raw_command_with(options, self.key.clone(), command);
        let mut command = SubmittedCommand::new(root, self.key.is_some(), pending, Some(permit));
        command.wait_for_ack().await.map(|()| command)
    }

    /// A command whose session has ended may have been saved, and only an unexpired key tells.
    fn can_repeat_after(&self, error: &Error) -> bool {
        match error {
            Error::Refused(RequestError::NotFound { .. }) => true,
            Error::Refused(RequestError::UnknownSession { .. }) => {
                self.key.is_some() && self.arrival_time.elapsed() < KEY_RETENTION / 2
            }
            _ => false,
        }
    }
}

pub(super) async fn fetch_result(Head(context, (name, key)): Head<(String, String)>) -> ApiResult {
    context.caller.check_name(&name)?;
    let LocalClient { client, targets, .. } = context.get_local_client().await?;
    let find_session = async {
        let target = targets.get_verified_target(client, &name).await?;
        match target.find_predecessor(client, &key).await? {
            Some(predecessor) => join_keyed_session(client, predecessor).await,
            None => Ok(target.get_keyed_root(client).await?.get_session().clone()),
        }
    };
    let session = find_session.await.map_err(|error| match error {
        // The component may have run this key before its shard was replaced.
        Error::Refused(RequestError::NotFound { .. }) => {
            ApiError::from(error).with_unknown_outcome(true)
        }
        error => convert_key_lookup_error(error).into(),
    })?;
    SubmittedCommand::fetch_outcome(session, key).render_result(client).await
}
