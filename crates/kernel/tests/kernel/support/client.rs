//! A cluster together with one operator session in shard 1.

use std::ops::{Deref, DerefMut};

use serde::{Serialize, de::DeserializeOwned};
use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::{inspect::*, request::*, session::*, *};

use super::*;

pub struct Client {
    cluster: Cluster,
    pub session: SessionId,
    pub next_sequence: u64,
    /// The module of [`run_service`].
    pub service_module: ModuleHash,
}

impl Deref for Client {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Client {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Cluster {
    pub fn find_final_response(&self, request_id: u64) -> Option<&Response> {
        self.responses
            .get(&request_id)?
            .iter()
            .find(|response| !matches!(response, Response::Accepted { .. }))
    }

    pub fn wait_for_response(&mut self, request_id: u64) -> Response {
        if self.find_final_response(request_id).is_none() {
            self.run_until(|cluster| cluster.find_final_response(request_id).is_some());
        }
        self.find_final_response(request_id).unwrap().clone()
    }

    /// Returns the session and its next sequence number.
    fn open_test_session(&mut self) -> (SessionId, u64) {
        let request = ShardRequest::OpenSession {
            key: "test".into(),
            idle_timeout_s: 3600,
            sheds_load: false,
            process: Default::default(),
            options: Default::default(),
        };
        let Response::SessionOpened { session, next_sequence, .. } = self.run_request(1, request)
        else {
            panic!("the session did not open");
        };
        (session, next_sequence)
    }

    pub fn run_request(&mut self, shard: u32, request: ShardRequest) -> Response {
        let request_id = self.send_request(shard, OPERATOR, request);
        self.wait_for_response(request_id)
    }
}

pub fn create_call(target: Slot, method: &str, arguments: impl Serialize) -> Command {
    Command::Call {
        target: target.0,
        method: method.into(),
        arguments: to_value(arguments),
        names_promise: false,
    }
}

pub fn create_upgrade(module: ModuleHash, arguments: impl Serialize) -> UpgradeArguments {
    UpgradeArguments {
        module: Some(module),
        arguments: to_value(arguments),
        options: Default::default(),
        key: None,
    }
}

impl Client {
    pub fn new(shard_count: u32) -> Self {
        Self::with_config(shard_count, KernelConfig::default())
    }

    pub fn with_config(shard_count: u32, config: KernelConfig) -> Self {
        let mut cluster = Cluster::new(shard_count, config);
        let service_module =
            cluster.engine.register_module(create_service_manifest(1), run_service);
        let (session, next_sequence) = cluster.open_test_session();
        Self { cluster, session, next_sequence, service_module }
    }

    /// Replaces the session that a restore or a forced recovery has ended.
    pub fn open_session(&mut self) {
        (self.session, self.next_sequence) = self.open_test_session();
    }

    pub fn import_root(&mut self, component: ComponentId) -> Slot {
        match self.run_operation(SessionOperation::Import(Capability::Root(component))) {
            Response::Imported(name) => Slot(name),
            response => panic!("component={component} was not imported: {response:?}"),
        }
    }

    pub fn identify_owner(&mut self, object: Slot) -> ComponentId {
        match self.run_operation(SessionOperation::Identify(object.0)) {
            Response::Identified(component) => component,
            response => panic!("object={object:?} has no owner: {response:?}"),
        }
    }

    pub fn send_operation(&mut self, operation: SessionOperation) -> u64 {
        self.cluster.send_request(
            1,
            OPERATOR,
            ShardRequest::Session { session: self.session, options: Default::default(), operation },
        )
    }

    pub fn run_operation(&mut self, operation: SessionOperation) -> Response {
        let request_id = self.send_operation(operation);
        self.wait_for_response(request_id)
    }

    pub fn submit_command(&mut self, command: Command) -> u64 {
        let (id, trace) = (CommandId::Sequence(self.next_sequence), TraceId(self.next_sequence));
        self.next_sequence += 1;
        self.send_operation(SessionOperation::Submit { id, trace, command })
    }

    /// Like [`Self::submit_command`], for a command that follows no earlier one.
    pub fn submit_unordered_command(&mut self, command: Command) -> u64 {
        let (id, trace) = (CommandId::Sequence(self.next_sequence), TraceId(self.next_sequence));
        self.next_sequence += 1;
        let options = RequestOptions { predecessor: Some(0), ..Default::default() };
        let (session, operation) = (self.session, SessionOperation::Submit { id, trace, command });
        self.cluster.send_request(
            1,
            OPERATOR,
            ShardRequest::Session { session, options, operation },
        )
    }

    pub fn run_command(&mut self, command: Command) -> Response {
        let request_id = self.submit_command(command);
        self.wait_for_response(request_id)
    }

    pub fn try_call(&mut self, target: Slot, method: &str, arguments: impl Serialize) -> Outcome {
        match self.run_command(create_call(target, method, arguments)) {
            Response::Settled(outcome) => outcome,
            response => panic!("method={method} got {response:?}"),
        }
    }

    pub fn call_method<T: DeserializeOwned>(
        &mut self,
        target: Slot,
        method: &str,
        arguments: impl Serialize,
    ) -> T {
        from_value(&self.try_call(target, method, arguments).unwrap())
    }

    pub fn try_spawn(
        &mut self,
        shard: u32,
        module: ModuleHash,
        arguments: impl Serialize,
    ) -> Outcome {
        self.try_spawn_with_key(shard, module, arguments, None)
    }

    pub fn try_spawn_with_key(
        &mut self,
        shard: u32,
        module: ModuleHash,
        arguments: impl Serialize,
        key: Option<String>,
    ) -> Outcome {
        let Response::Imported(spawner) =
            self.run_operation(SessionOperation::Import(Capability::Spawner))
        else {
            panic!("the Spawner was not imported");
        };
        let (arguments, placement) = (to_value(arguments), Placement::Shard(shard));
        self.try_call(
            Slot(spawner),
            SPAWN,
            SpawnArguments { module, arguments, labels: Default::default(), placement, key },
        )
    }

    pub fn spawn_service(&mut self, shard: u32) -> Spawned {
        from_value(&self.try_spawn(shard, self.service_module, ()).unwrap())
    }

    /// Returns the request's ID.
    pub fn submit_move(&mut self, admin: Slot, shard: u32, max_pause_ms: u64) -> u64 {
        let arguments = MoveArguments { shard, max_pause_ms: Some(max_pause_ms), pin: false };
        self.submit_command(create_call(admin, MOVE, arguments))
    }

    /// Moves a component from shard 2 to 3, and breaks that link before the image has passed. Shard 1 then holds its
    /// messages. Returns the request's ID.
    pub fn begin_stalled_move(&mut self, admin: Slot) -> u64 {
        const ROUTES_TAG: u8 = 70;
        let request_id = self.submit_move(admin, 3, 5000);
        self.run_until(|cluster| {
            cluster.shards[&1].state.rows.borrow().keys().any(|key| key[0] == ROUTES_TAG)
        });
        self.broken_links.insert((2, 3));
        request_id
    }

    pub fn wait_for_move(&mut self, request_id: u64) -> Result<MoveReport, ServiceError> {
        match self.wait_for_response(request_id) {
            Response::Settled(Ok(report)) => Ok(from_value(&report)),
            Response::Settled(Err(Rejection { reason: Reason::Failed { error }, .. })) => {
                Err(from_value(&error))
            }
            response => panic!("the move got {response:?}"),
        }
    }

    pub fn move_component(&mut self, admin: Slot, shard: u32) -> Result<MoveReport, ServiceError> {
        let request_id = self.submit_move(admin, shard, 5000);
        self.wait_for_move(request_id)
    }

    pub fn discard_all_results(&mut self) {
        let ranges = std::iter::once(0..self.next_sequence).collect();
        assert_eq!(self.run_operation(SessionOperation::DiscardResults(ranges)), Response::Done);
    }

    /// Sends the query that `create_query` builds for the owner of `object` to that owner's shard.
    pub fn query_owner(
        &mut self,
        object: Slot,
        create_query: impl FnOnce(ComponentId) -> Query,
    ) -> Report {
        let component = self.identify_owner(object);
        let (mut shard, query) = (component.shard, create_query(component));
        loop {
            match self.run_request(shard.0, ShardRequest::Inspect(query.clone())) {
                Response::Report(report) => return *report,
                Response::Refused(RequestError::Moved { shard: host }) => shard = host,
                response => panic!("expected a report, not {response:?}"),
            }
        }
    }

    pub fn inspect_owner(&mut self, object: Slot) -> ComponentDetails {
        match self.query_owner(object, |component| Query::Component { component }) {
            Report::Component(details) => *details,
            report => panic!("expected a component, not {report:?}"),
        }
    }

    /// What `vatwork list --problems` gets from `shard`.
    pub fn list_problems(&mut self, shard: u32) -> Vec<ComponentSummary> {
        let (mut summaries, mut next_cursor) = (Vec::new(), Some(Vec::new()));
        while let Some(cursor) = next_cursor {
            let exits = ExitFilter::WithDeadLetters;
            let filter = ComponentFilter { exits, has_problem: true, ..Default::default() };
            let request = ShardRequest::Inspect(Query::ComponentSearch { filter, cursor });
            let Response::Report(report) = self.run_request(shard, request) else {
                panic!("expected a report");
            };
            let Report::ComponentSearch(page) = *report else { panic!("report={report:?}") };
            summaries.extend(page.components);
            next_cursor = page.cursor;
        }
        summaries
    }

    pub fn list_dead_letters(&mut self, object: Slot) -> Vec<DeadLetter> {
        match self.query_owner(object, |component| Query::DeadLetters {
            component,
            after: None,
            limit: 1000,
        }) {
            Report::DeadLetters(letters) => letters,
            report => panic!("expected dead letters, not {report:?}"),
        }
    }
}
