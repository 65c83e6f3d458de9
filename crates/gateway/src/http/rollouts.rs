//! Uploads, rollouts and module tags. The control group checks the caller's authority.

use std::collections::BTreeMap;

use axum::{
    Json, Router,
    body::Bytes,
    extract::DefaultBodyLimit,
    response::IntoResponse,
    routing::{get, post, put},
};
use serde::{Deserialize, Serialize};
use serde_json::{json, value::RawValue};
use vatwork_abi::{LocalName, ModuleHash, codec::NoArguments, limits::MAX_MODULE_BYTES};
use vatwork_api::json::parse_json;
use vatwork_client::generate_key;
use vatwork_types::{
    RolloutId,
    control::ControlRequest,
    rollout::{RolloutCommand, RolloutPlan, RolloutRequest},
};

use super::{
    ApiError,
    message::{ApiResult, Head, JsonText},
    operations::create_operator,
};
use crate::Gateway;

/// The only path whose body can exceed `MAX_JSON_BYTES`.
pub(super) const MODULES_PATH: &str = "/v1/modules";

pub(super) fn build_routes() -> Router<Gateway> {
    Router::new()
        .route(MODULES_PATH, post(upload_module).layer(DefaultBodyLimit::max(MAX_MODULE_BYTES)))
        .route("/v1/rollouts", get(list_rollouts).post(start_rollout))
        .route("/v1/rollouts/dry-run", post(preview_rollout))
        .route("/v1/rollouts/shadow", post(shadow_rollout))
        .route("/v1/rollouts/{rollout}", get(get_rollout))
        .route("/v1/rollouts/{rollout}/targets", get(list_targets))
        .route("/v1/rollouts/{rollout}/promote", post(promote_rollout))
        .route("/v1/rollouts/{rollout}/resume", post(resume_rollout))
        .route("/v1/rollouts/{rollout}/abort", post(abort_rollout))
        .route("/v1/tags", get(list_tags))
        .route("/v1/tags/{tag}", put(set_tag).delete(delete_tag))
}

fn render_json(value: impl Serialize) -> ApiResult {
    Ok(Json(value).into_response())
}

/// The fields are those of [`RolloutPlan`], except that `arguments` is any JSON value.
fn parse_plan(body: &[u8]) -> ApiResult<RolloutPlan> {
    let parse = || -> Result<RolloutPlan, axum::BoxError> {
        // It refuses duplicate keys.
        parse_json(body)?;
        let mut fields: BTreeMap<String, &RawValue> = serde_json::from_slice(body)?;
        let arguments =
            parse_json(fields.remove("arguments").map_or("{}", RawValue::get).as_bytes())?;
        if let Some(name) = arguments.slots.iter().find(|text| text.parse::<LocalName>().is_ok()) {
            return Err(
                format!("local name {name} is valid only in the session that received it").into()
            );
        }
        let plan = serde_json::from_str(&serde_json::to_string(&fields)?)?;
        Ok(RolloutPlan { arguments, ..plan })
    };
    parse().map_err(ApiError::from_invalid_input)
}

async fn upload_module(Head(context, ()): Head<()>, wasm: Bytes) -> ApiResult {
    if !wasm.starts_with(b"\0asm") {
        return Err(ApiError::from_invalid_input("the body must be the bytes of a .wasm file"));
    }
    render_json(json!({"module": create_operator(&context).await?.upload_module(wasm).await?}))
}

async fn start_rollout(Head(mut context, ()): Head<()>, body: Bytes) -> ApiResult {
    let key = context.idempotency_key.take().unwrap_or_else(generate_key);
    let request = RolloutRequest::Start { key, plan: parse_plan(&body)? };
    render_json(create_operator(&context).await?.request_rollout(request).await?)
}

async fn preview_rollout(Head(context, ()): Head<()>, body: Bytes) -> ApiResult {
    render_json(create_operator(&context).await?.preview_rollout(parse_plan(&body)?).await?)
}

async fn shadow_rollout(Head(context, ()): Head<()>, body: Bytes) -> ApiResult {
    render_json(create_operator(&context).await?.shadow_rollout(parse_plan(&body)?).await?)
}

async fn list_rollouts(Head(context, ()): Head<()>) -> ApiResult {
    render_json(json!({"rollouts": create_operator(&context).await?.list_rollouts().await?}))
}

async fn get_rollout(Head(context, id): Head<RolloutId>) -> ApiResult {
    render_json(create_operator(&context).await?.get_rollout(id).await?)
}

async fn list_targets(Head(context, id): Head<RolloutId>) -> ApiResult {
    render_json(
        json!({"targets": create_operator(&context).await?.list_rollout_targets(id).await?}),
    )
}

async fn send_command(Head(context, id): Head<RolloutId>, command: RolloutCommand) -> ApiResult {
    render_json(create_operator(&context).await?.command_rollout(id, command).await?)
}

async fn promote_rollout(head: Head<RolloutId>, body: JsonText) -> ApiResult {
    let NoArguments {} = body.parse_parameters()?;
    send_command(head, RolloutCommand::Promote).await
}

async fn abort_rollout(head: Head<RolloutId>, body: JsonText) -> ApiResult {
    let NoArguments {} = body.parse_parameters()?;
    send_command(head, RolloutCommand::Abort).await
}

async fn resume_rollout(head: Head<RolloutId>, body: JsonText) -> ApiResult {
    #[derive(Serialize, Deserialize)]
    struct Parameters {
        #[serde(default)]
        force: bool,
    }
    let Parameters { force } = body.parse_parameters()?;
    send_command(head, RolloutCommand::Resume { force }).await
}

async fn list_tags(Head(context, ()): Head<()>) -> ApiResult {
    render_json(json!({"tags": create_operator(&context).await?.list_module_tags().await?}))
}

async fn set_tag(Head(context, tag): Head<String>, body: JsonText) -> ApiResult {
    #[derive(Serialize, Deserialize)]
    struct Parameters {
        module: ModuleHash,
    }
    let Parameters { module } = body.parse_parameters()?;
    let handle = ModuleHash::from_tag(&tag).map_err(ApiError::from_invalid_input)?;
    let request = ControlRequest::SetModuleTag { tag: tag.clone(), module: Some(module) };
    create_operator(&context).await?.send_control(request).await?;
    render_json(json!({"tag": tag, "module": module, "handle": handle}))
}

async fn delete_tag(Head(context, tag): Head<String>) -> ApiResult {
    let request = ControlRequest::SetModuleTag { tag: tag.clone(), module: None };
    create_operator(&context).await?.send_control(request).await?;
    render_json(json!({"tag": tag}))
}
