//! Runs the dry runs of rollouts. One outlasts many of its client's resends, so the client polls it by a key.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};
use vatwork_client::{Client, Error, Operator, Result, get_unix_time_us};
use vatwork_types::{
    control::{ActionBatch, ControlRequest},
    request::RequestError,
    rollout::{PreviewRequest, RolloutPreview, RolloutRequest, RolloutResponse},
};

use crate::Gateway;

/// A poll waits this long for the result, which is less than a client waits before a resend.
const POLL_DURATION: Duration = Duration::from_millis(500);
/// A preview ends, and its result is dropped, after this long without a poll.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PREVIEW_COUNT: usize = 64;

#[derive(Clone)]
struct Preview {
    result: watch::Receiver<Option<Result<RolloutPreview>>>,
    polls: Arc<Notify>,
}

/// By the key of their request.
#[derive(Default)]
pub(crate) struct Previews(Mutex<HashMap<String, Preview>>);

impl Gateway {
    /// The control group checks the plan and the authority of the caller, whose client is `client`.
    pub(crate) async fn poll_preview(
        &self,
        client: &Client,
        request: PreviewRequest,
    ) -> Result<RolloutResponse> {
        let check = RolloutRequest::CheckPlan { plan: request.plan };
        let operator = Operator::new(client);
        let plan = match operator.send_rollout_request(check).await? {
            RolloutResponse::Plan(plan) => *plan,
            response => return Err(Error::from_unexpected_response(response)),
        };
        let request = PreviewRequest { plan, ..request };
        let running_preview = self.0.previews.0.lock().get(&request.key).cloned();
        let Preview { mut result, polls } = match running_preview {
            Some(preview) => preview,
            None => {
                // It runs the caller's module on real state, and shards record it as the driver's action.
                let batch = ActionBatch::from_repeatable_action(
                    describe_action(&request),
                    get_unix_time_us(),
                );
                operator.send_control(ControlRequest::RecordActions(batch)).await?;
                self.find_or_start_preview(request)?
            }
        };
        polls.notify_one();
        _ = timeout(POLL_DURATION, result.wait_for(Option::is_some)).await;
        let preview = result.borrow().clone().transpose()?;
        Ok(RolloutResponse::Preview(preview.map(Box::new)))
    }

    fn find_or_start_preview(
        &self,
        PreviewRequest { key, plan, is_shadow }: PreviewRequest,
    ) -> Result<Preview> {
        let mut previews = self.0.previews.0.lock();
        if let Some(preview) = previews.get(&key) {
            return Ok(preview.clone());
        }
        if previews.len() >= MAX_PREVIEW_COUNT {
            let message =
                format!("node={} has the maximum dry_run_count={MAX_PREVIEW_COUNT}", self.0.node);
            return Err(RequestError::Conflict { message }.into());
        }
        let ((sender, result), polls) = (watch::channel(None), Arc::new(Notify::new()));
        let (preview, gateway) = (Preview { result, polls: polls.clone() }, self.clone());
        previews.insert(key.clone(), preview.clone());
        tokio::spawn(async move {
            let run = async {
                let task = |operator| async move {
                    vatwork_rollouts::preview_rollout(&operator, plan, is_shadow).await
                };
                sender.send_replace(Some(gateway.run_as_driver(task).await));
                std::future::pending().await
            };
            let wait_until_idle =
                async { while timeout(IDLE_TIMEOUT, polls.notified()).await.is_ok() {} };
            tokio::select! {
                () = run => {}
                () = wait_until_idle => {}
            }
            gateway.0.previews.0.lock().remove(&key);
        });
        Ok(preview)
    }
}

/// The text of the preview's audit record. A long selector can displace the module from the plan's description.
fn describe_action(PreviewRequest { plan, is_shadow, .. }: &PreviewRequest) -> String {
    let kind = if *is_shadow { "shadow" } else { "dry_run" };
    let module = plan.module.map(|module| format!(" module={module}")).unwrap_or_default();
    format!("{kind} rollout{module} description={:?}", plan.description)
}
