//! Client sessions that submit random commands without waiting, and check every response.

mod expiry;
mod operations;
mod responses;
mod takeover;
mod tasks;

use std::{collections::BTreeMap, rc::Rc};

use futures::channel::oneshot;
use rand::{Rng, seq::IteratorRandom};
use rustc_hash::FxHashSet;
use vatwork_abi::{Incarnation, LocalName, Value};
use vatwork_checker::Actor;
use vatwork_types::{
    ComponentId, MonotonicTime, NodeId, SessionId, ShardId, TraceId,
    control::ControlRequest,
    request::{Principal, RequestBody, Response, ShardRequest},
    session::{Capability, Command, CommandId, SessionOperation},
};

use self::tasks::Tasks;
pub use self::{
    operations::OPERATION_COUNT,
    takeover::{Process, open_session, run_takeovers},
    tasks::TaskContext,
};
use crate::{
    backup::{Archive, run_restore},
    cluster::{Cluster, OPERATOR},
    consumer::Consumer,
    model::{Identity, Input, Model, PromiseId},
    program::Modules,
    scenario::Scenario,
};

/// The IDs of sessions and of their steps are above those that guests allocate.
const FIRST_CLIENT_ID: u32 = 4_000_000_000;

#[derive(Default)]
struct Session {
    shard: ShardId,
    sheds_load: bool,
    /// `None` until it is open, and again once it is being closed or has expired.
    id: Option<SessionId>,
    /// When the latest request that the kernel has served was first sent.
    last_served_time: MonotonicTime,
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
    start_time: MonotonicTime,
    observer: Option<oneshot::Sender<Response>>,
}

impl PendingRequest {
    /// Passes the response to a task, after it has been checked.
    fn observe_response(&mut self) -> oneshot::Receiver<Response> {
        let (sender, receiver) = oneshot::channel();
        self.observer = Some(sender);
        receiver
    }
}

pub struct Workload {
    pub cluster: Cluster,
    pub model: Model,
    pub modules: Rc<Modules>,
    pub scenario: Rc<Scenario>,
    /// The components that a session has identified, which any session can then import.
    pub component_ids: BTreeMap<Actor, ComponentId>,
    /// While set, the shards hold parts of an archive, and no session is open.
    pub is_restoring: bool,
    /// Once set, the model no longer follows the run.
    pub has_lost_commits: bool,
    /// The completed backup, from which the run continues on another cluster.
    pub archive: Option<Archive>,
    pub consumer: Consumer,
    tasks: Tasks,
    sessions: BTreeMap<Actor, Session>,
    pending_requests: BTreeMap<u64, PendingRequest>,
    last_id: u32,
}

impl Workload {
    pub fn new(cluster: Cluster, modules: Rc<Modules>, scenario: Rc<Scenario>) -> Self {
        let mut model = Model::new(modules.hashes.clone(), scenario.backup_step.is_some());
        model.quota_bytes = scenario.program.storage_quota_bytes;
        Self {
            cluster,
            model,
            modules,
            scenario,
            component_ids: BTreeMap::new(),
            is_restoring: false,
            has_lost_commits: false,
            archive: None,
            consumer: Consumer::default(),
            tasks: Tasks::default(),
            sessions: BTreeMap::new(),
            pending_requests: BTreeMap::new(),
            last_id: FIRST_CLIENT_ID,
        }
    }

    /// The sessions open once the modules are stored.
    pub fn upload_modules(&mut self) {
        for wasm in self.modules.list_module_bytes() {
            let body = RequestBody::Control(ControlRequest::PutModule { wasm });
            self.submit_request(body, None, Expectation::ModuleStored);
        }
    }

    /// Continues `original` from the cut of `archive`. The sessions open once that is restored.
    pub fn begin_restore(&mut self, original: &mut Self, archive: Archive) {
        let execution_ids = self.model.replay_history(&mut original.model, &archive.cut);
        self.model.coverage = Default::default();
        self.modules.recorder.borrow_mut().begin_restore(execution_ids);
        let has_pending_work = self.model.find_outstanding_delivery().is_some();
        self.model
            .coverage
            .add_count("backup: holds a delivery that is due", has_pending_work.into());
        self.component_ids = original.component_ids.clone();
        self.consumer = std::mem::take(&mut original.consumer);
        self.consumer.allow_rewinds();
        self.component_ids.retain(|actor, _| self.model.components.contains_key(actor));
        (self.last_id, self.is_restoring) = (original.last_id, true);
        let old_sessions = original.sessions.values().filter_map(|session| session.id).collect();
        self.spawn_task("restore", async |context| {
            run_restore(context, archive, old_sessions).await
        });
    }

    pub fn start_sessions(&mut self) {
        self.is_restoring = false;
        (0..self.scenario.session_count).for_each(|_| self.open_session());
    }

    /// Passes everything that has committed, and then everything that was answered, to the model.
    pub fn check_progress(&mut self) {
        self.model
            .finished_steps
            .extend(self.modules.recorder.borrow_mut().finished_steps.drain(..));
        let write_sets = self.cluster.commit_log.lock().take_write_sets();
        for (position, write_set) in write_sets.into_iter().filter(|_| !self.has_lost_commits) {
            for execution in self.modules.recorder.borrow_mut().take_executions(&write_set) {
                self.model.apply_input(Input::Execution(execution.into(), position));
            }
        }
        for event in self.modules.recorder.borrow_mut().forgeries.drain(..) {
            self.model.checker.observe(&event);
        }
        for (request_id, promise) in self.cluster.client.take_acceptances() {
            self.handle_acceptance(request_id, promise);
        }
        for (request_id, (response, latency)) in self.cluster.client.take_responses() {
            self.handle_response(request_id, response, latency);
        }
        self.poll_tasks();
    }

    /// Describes a request whose response is due.
    pub fn find_outstanding_request(&self) -> Option<String> {
        let request = self.pending_requests.values().find(|request| match request.expectation {
            Expectation::Outcome(promise) => {
                !request.is_accepted || self.model.must_settle(promise)
            }
            _ => true,
        });
        request.map(|request| format!("{request:?}")).or(self.find_running_task().map(String::from))
    }

    /// A running node, unless none runs.
    pub fn choose_node(&mut self) -> NodeId {
        let nodes = self.cluster.processes.keys().copied();
        nodes.choose(&mut self.cluster.random).unwrap_or(NodeId(1))
    }

    pub fn allocate_id(&mut self) -> u32 {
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
        self.submit_to_node(node, OPERATOR, body, session, expectation)
    }

    fn submit_to_node(
        &mut self,
        node: NodeId,
        principal: Principal,
        body: RequestBody,
        session: Option<Actor>,
        expectation: Expectation,
    ) -> &mut PendingRequest {
        tracing::trace!(time_us = self.cluster.time.0, %node, session, ?body, "submitting");
        let request_id = self.cluster.submit_request(node, principal, body);
        let request = PendingRequest {
            expectation,
            session,
            submission: None,
            is_accepted: false,
            start_time: self.cluster.time,
            observer: None,
        };
        self.pending_requests.entry(request_id).or_insert(request)
    }

    pub fn submit_control_request(&mut self, request: ControlRequest) {
        self.submit_request(RequestBody::Control(request), None, Expectation::Any);
    }

    /// Cancels every request. Returns the requests that open each session that does not expire soon,
    /// or return it if it is open. A session that waits for an outcome has a longer timeout.
    pub fn disconnect_sessions(&mut self) -> Vec<RequestBody> {
        let is_waiting =
            |actor| self.pending_requests.values().any(|request| request.session == Some(actor));
        let sessions = self
            .sessions
            .iter()
            .filter(|(actor, _)| !self.scenario.has_expiry() || is_waiting(**actor));
        let timeout_s = self.scenario.idle_timeout_s;
        let openings = sessions
            .map(|(actor, session)| create_opening(session.shard, *actor, timeout_s, false))
            .collect();
        self.cancel_requests(|_| true);
        openings
    }

    fn choose_session(&mut self) -> Option<Actor> {
        let open_sessions = self.sessions.iter().filter(|(_, session)| session.id.is_some());
        open_sessions.map(|(actor, _)| *actor).choose(&mut self.cluster.random)
    }

    fn open_session(&mut self) {
        let map = self.cluster.get_map();
        let formed = map.shards.iter().skip(1).filter(|(_, placement)| !placement.is_forming());
        let shard = match formed.choose(&mut self.cluster.random) {
            Some((&shard, _)) => shard,
            None => ShardId(self.cluster.random.random_range(1..=self.scenario.shard_count)),
        };
        let actor = self.allocate_id();
        let sheds_load = self.cluster.random.random();
        self.sessions.insert(actor, Session { shard, sheds_load, ..Session::default() });
        let opening = create_opening(shard, actor, self.scenario.idle_timeout_s, sheds_load);
        self.submit_request(opening, Some(actor), Expectation::SessionOpened);
    }

    fn submit_operation(
        &mut self,
        actor: Actor,
        operation: SessionOperation,
        expectation: Expectation,
    ) -> &mut PendingRequest {
        let session = self.get_session(actor).id.expect("the session is open");
        self.submit_request(create_session_request(session, operation), Some(actor), expectation)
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

    fn submit_command(
        &mut self,
        session: Actor,
        id: CommandId,
        command: Command,
    ) -> &mut PendingRequest {
        let session_id = self.get_session(session).id.expect("the session is open");
        let input = Input::Command(session, command.clone(), (session_id, id.clone()));
        let expectation = match (self.model.apply_input(input), &command) {
            (Some(promise), _) => Expectation::Outcome(promise),
            (None, Command::CheckProof { proof, object }) => {
                let is_match = self.model.is_proof_of(session, *proof, *object);
                Expectation::Equal(Response::Settled(Ok(vatwork_native_engine::to_value(is_match))))
            }
            (None, _) => Expectation::Equal(Response::Done),
        };
        let operation = SessionOperation::Submit { id, trace: TraceId(0), command };
        let request = self.submit_operation(session, operation.clone(), expectation);
        request.submission = Some(operation);
        request
    }

    fn submit_next_command(&mut self, session: Actor, command: Command) -> &mut PendingRequest {
        let id = self.allocate_sequence(session);
        self.submit_command(session, id, command)
    }

    fn submit_call(
        &mut self,
        session: Actor,
        target: LocalName,
        method: &str,
        arguments: Value,
    ) -> &mut PendingRequest {
        let names_promise = self.cluster.random.random_bool(0.2);
        self.submit_next_command(
            session,
            Command::Call { target, method: method.into(), arguments, names_promise },
        )
    }

    /// Stops resending the commands whose outcomes are pending.
    fn cancel_requests(&mut self, predicate: impl Fn(&PendingRequest) -> bool) {
        for (request_id, _) in self.pending_requests.extract_if(.., |_, request| predicate(request))
        {
            self.cluster.client.cancel_request(request_id);
        }
    }
}

pub fn create_opening(
    shard: ShardId,
    key: impl ToString,
    idle_timeout_s: u32,
    sheds_load: bool,
) -> RequestBody {
    RequestBody::Shard(
        shard,
        ShardRequest::OpenSession {
            key: key.to_string(),
            idle_timeout_s,
            sheds_load,
            process: Default::default(),
            options: Default::default(),
        },
    )
}

pub fn create_session_request(session: SessionId, operation: SessionOperation) -> RequestBody {
    RequestBody::Shard(
        session.shard,
        ShardRequest::Session { session, options: Default::default(), operation },
    )
}
