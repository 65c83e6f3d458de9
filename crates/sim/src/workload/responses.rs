//! Compares each response with its expectation, and collects the names in it.

use vatwork_abi::{LocalName, Outcome};
use vatwork_checker::Actor;
use vatwork_types::{
    inspect::Report,
    request::{RequestError, Response},
    session::{Capability, Command, SessionOperation},
};

use super::{Expectation, PendingRequest, Workload};
use crate::model::{Identity, PromiseId};

impl Workload {
    pub(super) fn handle_acceptance(&mut self, request_id: u64, name: Option<LocalName>) {
        let request = self.pending_requests.get_mut(&request_id).expect("the request is pending");
        request.is_accepted = true;
        if let (Some(name), Some(session), &Expectation::Outcome(promise)) =
            (name, request.session, &request.expectation)
        {
            self.model.bind_name(session, name, Identity::Promise(promise));
            self.hold_name(session, name);
        }
    }

    pub(super) fn handle_response(&mut self, request_id: u64, response: Response) {
        let request = self.pending_requests.remove(&request_id).expect("the request is pending");
        tracing::trace!(time_us = self.cluster.time.0, ?request, ?response, "answered");
        let PendingRequest { expectation, session, submission, is_accepted } = request;
        match (expectation, session, &response) {
            (Expectation::Any, ..)
            | (Expectation::Repeated(_), _, Response::Refused(RequestError::NoStoredResult)) => {}
            (
                Expectation::Equal(_) | Expectation::Outcome(_),
                _,
                Response::Refused(RequestError::Invalid { message }),
            ) if message.starts_with("promise_queue_length=") => {
                assert!(!is_accepted, "G1: submission={submission:?} was accepted, then refused");
                self.handle_full_promise_queue(submission.as_ref());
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
                self.model.bind_name(session, *name, identity);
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
        if let Some((session, operation)) = session.zip(submission) {
            self.get_session(session).results.push((operation, response));
        }
    }

    fn handle_full_promise_queue(&mut self, submission: Option<&SessionOperation>) {
        let Some(SessionOperation::Submit {
            command: Command::Call { arguments, .. } | Command::Send { arguments, .. },
            ..
        }) = submission
        else {
            panic!("submission={submission:?} is not a message, but was refused as one");
        };
        self.model.refuse_message(arguments, self.scenario.kernel.max_component_queue_length);
    }

    fn handle_stored_module(&mut self) {
        let mut requests = self.pending_requests.values();
        if !requests.any(|request| matches!(request.expectation, Expectation::ModuleStored)) {
            (0..self.scenario.session_count).for_each(|_| self.open_session());
        }
    }

    fn handle_outcome(&mut self, session: Actor, promise: PromiseId, outcome: &Outcome) {
        self.model.check_outcome(session, promise, outcome);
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
            if let Identity::Root(component) = identity {
                self.submit_operation(
                    actor,
                    SessionOperation::Identify(name),
                    Expectation::Identified(component),
                );
            }
        }
    }
}
