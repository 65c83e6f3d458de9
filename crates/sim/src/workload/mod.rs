//! Client sessions that submit random commands without waiting, and check every response.

mod operations;
mod responses;

use std::{collections::BTreeMap, rc::Rc};

use rand::{Rng, seq::IteratorRandom};
use rustc_hash::FxHashSet;
use vatwork_abi::{Incarnation, LocalName, Value};
use vatwork_checker::Actor;
use vatwork_types::{
    ComponentId, NodeId, SessionId, ShardId, TraceId,
    control::ControlRequest,
    request::{RequestBody, Response, ShardRequest},
    session::{Capability, Command, CommandId, SessionOperation},
};

pub use self::operations::OPERATION_COUNT;
use crate::{
    cluster::{Cluster, OPERATOR},
    model::{Identity, Model, PromiseId},
    program::Modules,
    scenario::Scenario,
};

/// The IDs of sessions and of their steps are above those that guests allocate.
const FIRST_CLIENT_ID: u32 = 4_000_000_000;
const IDLE_TIMEOUT_S: u32 = 3600;

struct Session {
    shard: ShardId,
    /// `None` until it is open, and again once it is being closed.
    id: Option<SessionId>,
    last_sequence: u64,
    spawner: Option<LocalName>,
    names: Vec<LocalName>,
    /// Never used again, because their release can take effect at any later time.
    released_names: FxHashSet<LocalName>,
    /// Answered commands whose results are stored.
    results: Vec<(SessionOperation, Response)>,
}

/// The response that a request must get.
#[derive(Clone, Debug)]
enum Expectation {
    Any,
    ModuleStored,
    SessionOpened,
    Imported(Identity),
    Identified(Actor),
    Outcome(PromiseId),
    Equal(Response),
    /// A resend of an answered command, whose result may have been discarded since.
    Repeated(Response),
    /// A description with at least this incarnation, and with none that is uncommitted.
    Component(Actor, Incarnation),
    /// The log record of a delivery that had committed before the query was sent.
    LogRecord,
}

#[derive(Debug)]
struct PendingRequest {
    expectation: Expectation,
    session: Option<Actor>,
    /// Present for the first submission of a command.
    submission: Option<SessionOperation>,
    is_accepted: bool,
}

pub struct Workload {
    pub cluster: Cluster,
    pub model: Model,
    pub modules: Rc<Modules>,
    pub scenario: Rc<Scenario>,
    /// The components that a session has identified, which any session can then import.
    pub component_ids: BTreeMap<Actor, ComponentId>,
    sessions: BTreeMap<Actor, Session>,
    pending_requests: BTreeMap<u64, PendingRequest>,
    last_id: u32,
}

impl Workload {
    /// Starts uploading the modules. The sessions open once that is done.
    pub fn new(cluster: Cluster, modules: Rc<Modules>, scenario: Rc<Scenario>) -> Self {
        let mut workload = Self {
            cluster,
            model: Model::new(modules.hashes.clone()),
            modules,
            scenario,
            component_ids: BTreeMap::new(),
            sessions: BTreeMap::new(),
            pending_requests: BTreeMap::new(),
            last_id: FIRST_CLIENT_ID,
        };
        for wasm in workload.modules.list_module_bytes() {
            let body = RequestBody::Control(ControlRequest::PutModule { wasm });
            workload.submit_request(body, None, Expectation::ModuleStored);
        }
        workload
    }

    /// Passes everything that has committed, and then everything that was answered, to the model.
    pub fn check_progress(&mut self) {
        let write_sets = self.cluster.commit_log.lock().take_write_sets();
        for write_set in write_sets {
            let executions = self.modules.recorder.borrow_mut().take_executions(&write_set);
            executions.into_iter().for_each(|execution| self.model.replay_execution(execution));
        }
        for event in self.modules.recorder.borrow_mut().forgeries.drain(..) {
            self.model.checker.observe(&event);
        }
        for (request_id, promise) in self.cluster.client.take_acceptances() {
            self.handle_acceptance(request_id, promise);
        }
        for (request_id, (response, _)) in self.cluster.client.take_responses() {
            self.handle_response(request_id, response);
        }
    }

    /// Describes a request whose response is due.
    pub fn find_outstanding_request(&self) -> Option<String> {
        let request = self.pending_requests.values().find(|request| match request.expectation {
            Expectation::Outcome(promise) => {
                !request.is_accepted || self.model.must_settle(promise)
            }
            _ => true,
        });
        request.map(|request| format!("{request:?}"))
    }

    /// A running node, unless none runs.
    pub fn choose_node(&mut self) -> NodeId {
        let nodes = self.cluster.processes.keys().copied();
        nodes.choose(&mut self.cluster.random).unwrap_or(NodeId(1))
    }

    fn allocate_id(&mut self) -> u32 {
        self.last_id += 1;
        self.last_id
    }

    fn get_session(&mut self, session: Actor) -> &mut Session {
        self.sessions.get_mut(&session).expect("sessions are never removed")
    }

    fn submit_request(
        &mut self,
        body: RequestBody,
        session: Option<Actor>,
        expectation: Expectation,
    ) -> &mut PendingRequest {
        // A session stays with one node, or its commands would rarely arrive in sequence.
        let node_count = self.cluster.processes.len().max(1);
        let mut nodes = self.cluster.processes.keys().copied();
        let node =
            nodes.nth(session.unwrap_or(self.last_id) as usize % node_count).unwrap_or(NodeId(1));
        self.submit_to_node(node, body, session, expectation)
    }

    fn submit_to_node(
        &mut self,
        node: NodeId,
        body: RequestBody,
        session: Option<Actor>,
        expectation: Expectation,
    ) -> &mut PendingRequest {
        tracing::trace!(time_us = self.cluster.time.0, %node, session, ?body, "submitting");
        let request_id = self.cluster.submit_request(node, OPERATOR, body);
        let request = PendingRequest { expectation, session, submission: None, is_accepted: false };
        self.pending_requests.entry(request_id).or_insert(request)
    }

    pub fn submit_control_request(&mut self, request: ControlRequest) {
        self.submit_request(RequestBody::Control(request), None, Expectation::Any);
    }

    /// The requests that open each session that was ever used, or return it if it is open.
    pub fn list_session_openings(&self) -> Vec<RequestBody> {
        self.sessions.iter().map(|(actor, session)| create_opening(session.shard, *actor)).collect()
    }

    fn open_session(&mut self) {
        let map = self.cluster.get_map();
        let formed = map.shards.iter().skip(1).filter(|(_, placement)| !placement.is_forming());
        let shard = match formed.choose(&mut self.cluster.random) {
            Some((&shard, _)) => shard,
            None => ShardId(self.cluster.random.random_range(1..=self.scenario.shard_count)),
        };
        let (id, last_sequence, spawner, names, released_names, results) = Default::default();
        let actor = self.allocate_id();
        self.sessions.insert(
            actor,
            Session { shard, id, last_sequence, spawner, names, released_names, results },
        );
        self.submit_request(create_opening(shard, actor), Some(actor), Expectation::SessionOpened);
    }

    fn submit_operation(
        &mut self,
        actor: Actor,
        operation: SessionOperation,
        expectation: Expectation,
    ) -> &mut PendingRequest {
        let session = self.get_session(actor).id.expect("the session is open");
        let body = RequestBody::Shard(session.shard, ShardRequest::Session { session, operation });
        self.submit_request(body, Some(actor), expectation)
    }

    fn import_capability(&mut self, session: Actor, capability: Capability, identity: Identity) {
        self.submit_operation(
            session,
            SessionOperation::Import(capability),
            Expectation::Imported(identity),
        );
    }

    fn allocate_sequence(&mut self, session: Actor) -> CommandId {
        let session = self.get_session(session);
        session.last_sequence += 1;
        CommandId::Sequence(session.last_sequence)
    }

    fn submit_command(&mut self, session: Actor, id: CommandId, command: Command) {
        let is_ordered = matches!(id, CommandId::Sequence(_));
        let model = &mut self.model;
        let expectation = match &command {
            Command::Call { target, method, arguments, .. } => {
                let reply = model.create_result(session);
                model.send_message(
                    session,
                    (*target, method, arguments.clone()),
                    Some(reply),
                    is_ordered,
                );
                Expectation::Outcome(reply)
            }
            Command::Send { target, method, arguments } => {
                model.send_message(session, (*target, method, arguments.clone()), None, is_ordered);
                Expectation::Equal(Response::Done)
            }
            Command::Watch { promise: name } | Command::Monitor { object: name } => {
                Expectation::Outcome(model.get_promise(session, *name))
            }
            Command::CheckProof { proof, object } => {
                let is_match = model.is_proof_of(session, *proof, *object);
                Expectation::Equal(Response::Settled(Ok(vatwork_native_engine::to_value(is_match))))
            }
            Command::Release { .. } => Expectation::Equal(Response::Done),
        };
        let operation = SessionOperation::Submit { id, trace: TraceId(0), command };
        let request = self.submit_operation(session, operation.clone(), expectation);
        request.submission = Some(operation);
    }

    fn submit_next_command(&mut self, session: Actor, command: Command) {
        let id = self.allocate_sequence(session);
        self.submit_command(session, id, command);
    }

    fn submit_call(&mut self, session: Actor, target: LocalName, method: &str, arguments: Value) {
        let names_promise = self.cluster.random.random_bool(0.2);
        self.submit_next_command(
            session,
            Command::Call { target, method: method.into(), arguments, names_promise },
        );
    }

    /// Stops resending the commands whose outcomes are pending.
    pub fn cancel_requests(&mut self, mut predicate: impl FnMut(Option<Actor>) -> bool) {
        for (request_id, _) in
            self.pending_requests.extract_if(.., |_, request| predicate(request.session))
        {
            self.cluster.client.cancel_request(request_id);
        }
    }
}

pub fn create_opening(shard: ShardId, key: impl ToString) -> RequestBody {
    RequestBody::Shard(
        shard,
        ShardRequest::OpenSession {
            key: key.to_string(),
            idle_timeout_s: IDLE_TIMEOUT_S,
            sheds_load: false,
        },
    )
}
