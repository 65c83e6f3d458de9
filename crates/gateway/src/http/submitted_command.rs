//! A sessionless request's command, which goes on if its caller disconnects.

use tokio::sync::OwnedSemaphorePermit;
use vatwork_abi::{LocalName, NameKind, Outcome};
use vatwork_client::{Client, Pending, Reference, Result, Session};
use vatwork_types::{TraceId, session::CommandId};

use super::message::{ApiResult, render_outcome};

/// Stands for each reference in an outcome, since no session of the caller's holds it.
const RELEASED_REFERENCE: &str = "released";

/// Dropping it before the command is saved leaves that wait to a task.
pub(super) struct SubmittedCommand(Option<UnfinishedCommand>);

struct UnfinishedCommand {
    session: Session,
    /// `None` for a fetch.
    root: Option<Reference>,
    /// Whether `session` is the one that all nodes share, which holds no name of an outcome.
    is_keyed: bool,
    pending: Pending<Outcome>,
    /// Held until the command is saved.
    permit: Option<OwnedSemaphorePermit>,
}

impl SubmittedCommand {
    pub fn new(
        root: &Reference,
        is_keyed: bool,
        pending: Pending<Outcome>,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Self {
        let (session, root) = (root.get_session().clone(), Some(root.clone()));
        Self(Some(UnfinishedCommand { session, root, is_keyed, pending, permit }))
    }

    /// Needs no root, so it also works after the component was lost with its shard.
    pub fn fetch_outcome(session: Session, key: String) -> Self {
        let pending = session.fetch_raw_outcome(CommandId::Key(key));
        Self(Some(UnfinishedCommand { session, root: None, is_keyed: true, pending, permit: None }))
    }

    pub async fn wait_for_ack(&mut self) -> Result<()> {
        self.0.as_mut().expect("the command is unfinished").wait_for_ack().await
    }

    pub async fn wait_for_outcome(&mut self) -> Result<Outcome> {
        (&mut self.0.as_mut().expect("the command is unfinished").pending).await
    }

    pub async fn render_result(mut self, client: &Client, outcome: Result<Outcome>) -> ApiResult {
        let command = self.0.take().expect("the command is unfinished");
        let outcome = outcome?;
        let session = command.session.get_id();
        let upgraded_component = client.identify_upgrade(session, &outcome).await;
        let outcome = command.release_names(outcome).await?;
        // A fetch has no trace ID.
        let trace = Some(command.pending.get_trace()).filter(|trace| *trace != TraceId(0));
        Ok(render_outcome(&outcome, upgraded_component, trace))
    }
}

impl Drop for SubmittedCommand {
    fn drop(&mut self) {
        let Some(mut command) = self.0.take() else { return };
        tokio::spawn(async move { command.wait_for_ack().await });
    }
}

impl UnfinishedCommand {
    async fn wait_for_ack(&mut self) -> Result<()> {
        let result = self.pending.wait_for_ack().await;
        self.permit = None;
        result
    }

    async fn release_names(&self, outcome: Outcome) -> Result<Outcome<&'static str>> {
        let (session, root_name) = (&self.session, self.root.as_ref().map(Reference::get_name));
        let mut names = Vec::new();
        let mut collect_name = |name: LocalName| {
            // A component's name keeps nothing alive, and a concurrent request may be identifying it.
            names.extend(
                (Some(name) != root_name && name.kind != NameKind::Component).then_some(name),
            );
            Result::Ok(RELEASED_REFERENCE)
        };
        let outcome = match outcome {
            Ok(value) => Ok(value.try_map_slots(&mut collect_name)?),
            Err(rejection) => Err(rejection.try_map_slots(&mut collect_name)?),
        };
        if !self.is_keyed && !names.is_empty() {
            session.release(names).await?;
        }
        Ok(outcome)
    }
}
