//! Compares each response with its expectation, and collects the names in it.

use std::time::Duration;

use vatwork_abi::{LocalName, Outcome};
use vatwork_checker::Actor;
use vatwork_types::{
    inspect::Report,
    request::{RequestError, Response},
    session::{Capability, Command, CommandId, SessionOperation},
};

use super::{Expectation, PendingRequest, Workload};
use crate::model::{Identity, Input, PromiseId, find_step_id};

/// The step ID of `submission`, if it is a message that has one.
fn find_message(submission: Option<&SessionOperation>) -> Option<u32> {
    match submission? {
        SessionOperation::Submit {
            command:
                Command::Call { method, arguments, .. } | Command::Send { method, arguments, .. },
            ..
        } => find_step_id(method, arguments),
        _ => None,
    }
}

impl Workload {
    pub(super) fn handle_acceptance(&mut self, request_id: u64, name: Option<LocalName>) {
        let request = self.pending_requests.get_mut(&request_id).expect("the request is pending");
        request.is_accepted = true;
        if let (Some(name), Some(session), &Expectation::Outcome(promise)) =
            (name, request.session, &request.expectation)
        {
            self.model.apply_input(Input::Name(session, name, Identity::Promise(promise)));
            self.hold_name(session, name);
        }
    }

    pub(super) fn handle_response(
        &mut self,
        request_id: u64,
        response: Response,
        latency: Duration,
    ) {
        let mut request =
            self.pending_requests.remove(&request_id).expect("the request is pending");
        tracing::trace!(time_us = self.cluster.time.0, ?request, ?response, "answered");
        if let Some(observer) = request.observer.take() {
            _ = observer.send(response.clone());
        }
        if let Some(actor) = request.session {
            if let Response::Refused(RequestError::UnknownSession { .. }) = response {
                self.handle_session_expiry(actor, request.start_time + latency);
                if let Some(step_id) = find_message(request.submission.as_ref())
                    && !request.is_accepted
                {
                    self.model.mark_unconfirmed(step_id);
                }
                self.model
                    .coverage
                    .add_count("a saved command outlived its session", request.is_accepted.into());
                return;
            }
            let session = self.get_session(actor);
            session.last_served_time = session.last_served_time.max(request.start_time);
            // The target refuses a resend after the result's expiry if a wall clock says that it is not yet due.
            if let (Response::Refused(error @ RequestError::Conflict { .. }), Some(operation)) =
                (&response, &request.submission)
                && matches!(operation, SessionOperation::Submit { id: CommandId::Key(_), .. })
                && error.is_outcome_unknown()
            {
                tracing::info!(actor, "a resend outlived its key's result");
                return self.check_expiry_time("key", latency);
            }
        }
        self.check_response(request, response);
    }

    fn check_response(&mut self, request: PendingRequest, response: Response) {
        let PendingRequest { expectation, session, submission, is_accepted, .. } = request;
        let is_keyed =
            matches!(submission, Some(SessionOperation::Submit { id: CommandId::Key(_), .. }));
        match (expectation, session, &response) {
            (Expectation::Any, ..)
            | (Expectation::Repeated(_), _, Response::Refused(RequestError::NoStoredResult)) => {}
            (
                Expectation::Equal(_) | Expectation::Outcome(_),
                _,
                Response::Refused(RequestError::Invalid { message }),
            ) if message.starts_with("promise_queue_length=") => {
                let queue_limit = self.scenario.kernel.max_promise_queue_length;
                self.handle_refusal(submission.as_ref(), is_accepted, Some(queue_limit));
            }
            (
                Expectation::Equal(_) | Expectation::Outcome(_),
                Some(actor),
                Response::Refused(RequestError::LoadShed { .. }),
            ) if self.sessions[&actor].sheds_load && !is_keyed => {
                self.handle_refusal(submission.as_ref(), is_accepted, None);
            }
            (Expectation::Equal(expected) | Expectation::Repeated(expected), ..) => {
                assert_eq!(response, expected, "G1: wrong response to submission={submission:?}");
            }
            (Expectation::ModuleStored, _, Response::Done) => self.handle_stored_module(),
            (Expectation::SessionOpened, Some(actor), Response::SessionOpened { session, .. }) => {
                self.get_session(actor).id = Some(*session);
                self.import_capability(actor, Capability::Spawner, Identity::Spawner);
            }
            (Expectation::Imported(identity), Some(session), Response::Imported(name)) => {
                self.model.apply_input(Input::Name(session, *name, identity));
                self.hold_name(session, *name);
            }
            (Expectation::Identified(component), _, Response::Identified(id)) => {
                let first_id = self.component_ids.entry(component).or_insert(*id);
                assert_eq!(first_id, id, "component={component} has two IDs");
            }
            (Expectation::Outcome(promise), Some(session), Response::Settled(outcome)) => {
                self.handle_outcome(session, promise, outcome);
            }
            (Expectation::Component(component, min_incarnation), _, Response::Report(report)) => {
                let expected = min_incarnation..=self.model.components[&component].incarnation;
                let Report::Component(details) = &**report else { panic!("report={report:?}") };
                let actual = details.summary.incarnation;
                assert!(expected.contains(&actual), "incarnation={actual} is not in {expected:?}");
            }
            (Expectation::LogRecord, _, Response::Report(report)) => {
                assert_ne!(**report, Report::Logs(Vec::new()), "a read missed an earlier commit");
            }
            (expectation, ..) => panic!("expected {expectation:?}, but got response={response:?}"),
        }
        if let Some((session, operation)) = session.zip(submission)
            && !(is_keyed && self.scenario.has_expiry())
        {
            self.get_session(session).results.push((operation, response));
        }
    }

    fn handle_refusal(
        &mut self,
        submission: Option<&SessionOperation>,
        is_accepted: bool,
        queue_limit: Option<u64>,
    ) {
        assert!(!is_accepted, "G1: submission={submission:?} was accepted, then refused");
        let Some(step_id) = find_message(submission) else {
            panic!("submission={submission:?} is exempt from backpressure, but was refused");
        };
        self.model.apply_input(Input::Refusal(step_id, queue_limit));
    }

    fn handle_stored_module(&mut self) {
        let mut requests = self.pending_requests.values();
        if !requests.any(|request| matches!(request.expectation, Expectation::ModuleStored)) {
            self.start_sessions();
        }
    }

    fn handle_outcome(&mut self, session: Actor, promise: PromiseId, outcome: &Outcome) {
        self.model.apply_input(Input::Outcome(session, promise, outcome.clone()));
        let names = match outcome {
            Ok(value) => &value.slots,
            Err(rejection) => rejection.reason.get_slots(),
        };
        names.iter().for_each(|name| self.hold_name(session, *name));
    }

    fn hold_name(&mut self, actor: Actor, name: LocalName) {
        let identity = self.model.get_identity(actor, name);
        let session = self.get_session(actor);
        if identity == Identity::Spawner {
            session.spawner = Some(name);
        } else if !session.released_names.contains(&name) && !session.names.contains(&name) {
            session.names.push(name);
            if let (Identity::Root(component), Some(_)) = (identity, session.id) {
                self.submit_operation(
                    actor,
                    SessionOperation::Identify(name),
                    Expectation::Identified(component),
                );
            }
        }
    }
}
