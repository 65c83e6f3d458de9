//! Resumes a component, and reports whether it stays running.

use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, sleep};
use vatwork_abi::services::{self, SkipArguments, SkipReport};
use vatwork_types::{
    ComponentId,
    inspect::{ComponentStatus, ComponentSummary},
};

use super::Operator;
use crate::Result;

/// How long to wait for the first delivery, which can wait for another shard.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Serialize)]
pub struct Resumption {
    pub component: ComponentId,
    /// `running`, `suspended` or `terminated`, after the next delivery.
    pub status: &'static str,
    /// Why it is suspended again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    #[serde(flatten)]
    pub skip: Option<SkipReport>,
}

impl Operator {
    /// Turns the event whose trap has suspended `component` into a dead letter, and resumes the component.
    pub async fn skip(
        &self,
        component: ComponentId,
        arguments: SkipArguments,
    ) -> Result<SkipReport> {
        self.call_admin(component, services::SKIP, &arguments).await
    }

    /// Runs [`Self::resume`], or with `skip` [`Self::skip`], and waits until a delivery has followed or none is due.
    pub async fn resume_and_observe(
        &self,
        component: ComponentId,
        skip: Option<SkipArguments>,
    ) -> Result<Resumption> {
        let previous = self.get_component(component).await?.summary;
        let skip = match skip {
            Some(arguments) => Some(self.skip(component, arguments).await?),
            None => self.resume(component).await.map(|()| None)?,
        };
        let (status, reason) = match self.wait_for_next_delivery(&previous).await? {
            ComponentStatus::Running => ("running", None),
            ComponentStatus::Terminated { .. } => ("terminated", None),
            ComponentStatus::Suspended { reason } => ("suspended", Some(reason)),
        };
        Ok(Resumption { component, status, reason, skip })
    }

    /// An event that has trapped runs first.
    async fn wait_for_next_delivery(&self, previous: &ComponentSummary) -> Result<ComponentStatus> {
        let deadline = Instant::now() + DELIVERY_TIMEOUT;
        loop {
            let summary = self.get_component(previous.component).await?.summary;
            if summary.status != ComponentStatus::Running
                || summary.activity.delivery_count != previous.activity.delivery_count
                || summary.queued_event_count == 0
                || Instant::now() >= deadline
            {
                return Ok(summary.status);
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
