//! Sessions and counter components in a simulated cluster.

use std::{collections::BTreeMap, time::Duration};

use rand::Rng;
use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_types::{
    NodeId, SessionId, ShardId, TraceId,
    abi::{
        LocalName, ModuleHash, Outcome, Value,
        codec::{decode_value, encode_value},
        services::{Placement, SPAWN, SpawnArguments, Spawned},
    },
    control::ControlRequest,
    hash_module,
    inspect::{Query, Report},
    request::{RequestBody, Response, ShardRequest},
    session::{Capability, Command, CommandId, SessionOperation},
};

pub fn read_counter_module() -> Vec<u8> {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/components/counter_v1.wasm");
    std::fs::read(path).expect("run scripts/build-components first")
}

pub fn upload_counter(cluster: &mut Cluster, node: NodeId) -> ModuleHash {
    let wasm = read_counter_module();
    let module = hash_module(&wasm);
    cluster.execute_control(node, ControlRequest::PutModule { wasm: wasm.into() }).unwrap();
    module
}

/// A session whose requests enter the cluster at `node`.
pub struct Session {
    node: NodeId,
    pub id: SessionId,
    last_sequence: u64,
}

impl Session {
    pub fn open(cluster: &mut Cluster, node: NodeId, shard: ShardId) -> Self {
        let request = ShardRequest::OpenSession {
            sheds_load: false,
            key: cluster.random.random::<u64>().to_string(),
            idle_timeout_s: 3600,
            process: Default::default(),
            options: Default::default(),
        };
        match cluster.execute_request(node, OPERATOR, RequestBody::Shard(shard, request)) {
            Response::SessionOpened { session, .. } => Self { node, id: session, last_sequence: 0 },
            response => panic!("unexpected response={response:?}"),
        }
    }

    pub fn submit_operation(&self, cluster: &mut Cluster, operation: SessionOperation) -> u64 {
        let request =
            ShardRequest::Session { session: self.id, options: Default::default(), operation };
        cluster.submit_request(self.node, OPERATOR, RequestBody::Shard(self.id.shard, request))
    }

    fn submit_call(
        &mut self,
        cluster: &mut Cluster,
        target: LocalName,
        method: &str,
        arguments: Value,
    ) -> u64 {
        self.last_sequence += 1;
        let command =
            Command::Call { target, method: method.into(), arguments, names_promise: false };
        let id = CommandId::Sequence(self.last_sequence);
        self.submit_operation(cluster, SessionOperation::Submit { id, trace: TraceId(0), command })
    }

    pub fn spawn_component(
        &mut self,
        cluster: &mut Cluster,
        module: ModuleHash,
        shard: ShardId,
    ) -> Outcome {
        self.spawn_with_placement(cluster, module, Placement::Shard(shard.0))
    }

    pub fn spawn_with_placement(
        &mut self,
        cluster: &mut Cluster,
        module: ModuleHash,
        placement: Placement,
    ) -> Outcome {
        let request_id =
            self.submit_operation(cluster, SessionOperation::Import(Capability::Spawner));
        let (Response::Imported(spawner), _) = cluster.wait_for_response(request_id) else {
            panic!("the spawner was not imported")
        };
        let arguments = SpawnArguments {
            module,
            arguments: encode_value(&BTreeMap::<String, u64>::new()).unwrap(),
            labels: BTreeMap::new(),
            placement,
            key: None,
        };
        let request_id =
            self.submit_call(cluster, spawner, SPAWN, encode_value(&arguments).unwrap());
        unwrap_outcome(cluster.wait_for_response(request_id).0)
    }
}

fn unwrap_outcome(response: Response) -> Outcome {
    match response {
        Response::Settled(outcome) => outcome,
        _ => panic!("unexpected response={response:?}"),
    }
}

/// The only caller of one counter component.
pub struct Counter {
    session: Session,
    shard: ShardId,
    root: LocalName,
    verified_total: u64,
    unverified_request_ids: Vec<u64>,
}

impl Counter {
    pub fn deploy(
        cluster: &mut Cluster,
        node: NodeId,
        session_shard: ShardId,
        component_shard: ShardId,
    ) -> Self {
        let module = upload_counter(cluster, node);
        let mut session = Session::open(cluster, node, session_shard);
        let spawned: Spawned =
            decode_value(&session.spawn_component(cluster, module, component_shard).unwrap())
                .unwrap();
        Self {
            session,
            shard: component_shard,
            root: spawned.root.0,
            verified_total: 0,
            unverified_request_ids: Vec::new(),
        }
    }

    /// Continues from the same total in a new session, as a client does after a forced recovery.
    /// The counter must be the first component of its shard.
    pub fn reopen_session(&mut self, cluster: &mut Cluster, node: NodeId) {
        self.session = Session::open(cluster, node, self.session.id.shard);
        let query = ShardRequest::Inspect(Query::Components { after: None, limit: 1 });
        let Response::Report(report) =
            cluster.execute_request(node, OPERATOR, RequestBody::Shard(self.shard, query))
        else {
            panic!("the components were not listed")
        };
        let Report::Components(summaries) = *report else { panic!("unexpected report={report:?}") };
        let import = SessionOperation::Import(Capability::Root(summaries[0].component));
        let request_id = self.session.submit_operation(cluster, import);
        let (Response::Imported(root), _) = cluster.wait_for_response(request_id) else {
            panic!("the root was not imported")
        };
        self.root = root;
    }

    /// Submits an increment through `node` that is no part of the total, and returns its request ID.
    pub fn submit_untracked_increment(&mut self, cluster: &mut Cluster, node: NodeId) -> u64 {
        self.session.node = node;
        self.submit_increment(cluster);
        self.unverified_request_ids.pop().unwrap()
    }

    pub fn close_session(self, cluster: &mut Cluster) {
        let request_id = self.session.submit_operation(cluster, SessionOperation::Close);
        assert_eq!(cluster.wait_for_response(request_id).0, Response::Done);
    }

    pub fn submit_increment(&mut self, cluster: &mut Cluster) -> u64 {
        let arguments = encode_value(&BTreeMap::from([("amount", 1)])).unwrap();
        let request_id = self.session.submit_call(cluster, self.root, "increment", arguments);
        self.unverified_request_ids.push(request_id);
        request_id
    }

    /// Submits `call_count` increments, one every `interval`, without waiting for their results.
    pub fn submit_increments(
        &mut self,
        cluster: &mut Cluster,
        call_count: u32,
        interval: Duration,
    ) {
        for _ in 0..call_count {
            self.submit_increment(cluster);
            cluster.run_for(interval);
        }
    }

    /// Submits one more increment, and checks that all of them were delivered once and in order.
    /// Returns their latencies in simulated time, in ascending order.
    #[track_caller]
    pub fn verify_increments(&mut self, cluster: &mut Cluster) -> Vec<Duration> {
        self.submit_increment(cluster);
        self.verify_submitted_increments(cluster)
    }

    /// Like [`Self::verify_increments`], without a further increment.
    #[track_caller]
    pub fn verify_submitted_increments(&mut self, cluster: &mut Cluster) -> Vec<Duration> {
        let mut latencies = Vec::new();
        for request_id in self.unverified_request_ids.drain(..) {
            let (response, latency) = cluster.wait_for_response(request_id);
            self.verified_total += 1;
            assert_eq!(decode_value(&unwrap_outcome(response).unwrap()), Ok(self.verified_total));
            latencies.push(latency);
        }
        latencies.sort_unstable();
        latencies
    }
}
