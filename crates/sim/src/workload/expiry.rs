//! Sessions and idempotency keys that expire during the run: never early, and always in the end.

use std::time::Duration;

use vatwork_checker::Actor;
use vatwork_types::{
    MonotonicTime,
    request::{RequestError, Response},
    session::{Command, CommandId, SessionOperation},
};

use super::{Expectation, Workload};
use crate::cluster::Delay;

const FETCH_INTERVAL: Delay = Delay::new(Duration::from_millis(100), Duration::from_secs(1));

impl Workload {
    /// Handles an `UnknownSession` that arrived at `time`, and replaces the session.
    pub(super) fn handle_session_expiry(&mut self, actor: Actor, time: MonotonicTime) {
        let session = self.get_session(actor);
        if session.id.take().is_some() {
            let idle_time = time.duration_since(session.last_served_time);
            self.check_expiry_time("session", idle_time);
            tracing::info!(actor, "a session expired");
            self.open_session();
        }
    }

    pub(super) fn check_expiry_time(&self, subject: &str, elapsed: Duration) {
        let max_rate_percent = 100 + self.scenario.timing.max_clock_drift_percent as u32;
        let timeout = Duration::from_secs(self.scenario.idle_timeout_s.into());
        assert!(
            elapsed * max_rate_percent / 100 >= timeout,
            "a {subject} expired after elapsed={elapsed:?}, despite idle_timeout={timeout:?}"
        );
    }

    /// Submits `command`, and then fetches its result until that has expired.
    pub(super) fn submit_expiring_command(
        &mut self,
        session: Actor,
        id: CommandId,
        command: Command,
    ) {
        let start_time = self.cluster.time;
        let first_response = self.submit_command(session, id.clone(), command).observe_response();
        self.spawn_task("expiry of an idempotency key", async move |context| {
            let Ok(expected @ Response::Settled(_)) = first_response.await else { return };
            let changed_response = loop {
                context.sleep_for(FETCH_INTERVAL).await;
                let fetch = SessionOperation::Fetch(id.clone());
                match context.send_operation(session, fetch, Expectation::Any).await {
                    None | Some(Response::Refused(RequestError::UnknownSession { .. })) => return,
                    Some(response) if response == expected => {}
                    Some(response) => break response,
                }
            };
            // Any other response is that of a delayed duplicate, which ran after the expiry.
            if changed_response == Response::Refused(RequestError::NoStoredResult) {
                tracing::info!(session, "an idempotency key expired");
            }
            let check = context.access_workload(move |workload| {
                workload.check_expiry_time("key", workload.cluster.time.duration_since(start_time));
            });
            check.await;
        });
    }
}
