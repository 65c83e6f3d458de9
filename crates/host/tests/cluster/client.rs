//! A client without timeouts. It resends only after a route reset or an overload refusal, so a test
//! fails if a host drops a request or response without a reset.

use std::{collections::BTreeMap, time::Duration};

use vatwork_types::{
    MonotonicTime, NodeId, SessionId, ShardId, TraceId,
    abi::{
        LocalName, ModuleHash, Outcome, Value,
        codec::{decode_value, encode_value},
        services::{Placement, SPAWN, SpawnArguments, Spawned},
    },
    control::{ControlRequest, ControlResponse},
    hash_module,
    request::{
        Principal, ReplyAddress, Request, RequestBody, RequestError, Response, ShardRequest,
    },
    session::{Capability, Command, CommandId, SessionOperation},
};

use crate::network::{Cluster, OPERATOR_TOKEN};

pub const OPERATOR: Principal = Principal { token: OPERATOR_TOKEN, is_operator: true };

#[derive(Default)]
pub struct Client {
    pub overload_refusal_count: u64,
    last_request_id: u64,
    pending_requests: BTreeMap<u64, (MonotonicTime, Request)>,
    resend_times: BTreeMap<u64, MonotonicTime>,
    /// Final responses, with their latencies.
    responses: BTreeMap<u64, (Response, Duration)>,
}

impl Client {
    pub fn handle_outputs(
        &mut self,
        now: MonotonicTime,
        node: NodeId,
        responses: Vec<(ReplyAddress, Response)>,
        route_resets: &[(ShardId, Option<NodeId>)],
    ) {
        for (ReplyAddress { request_id, .. }, response) in responses {
            match response {
                Response::Accepted { .. }
                | Response::Refused(RequestError::OutOfSequence { .. }) => {}
                Response::Refused(RequestError::Overloaded { retry_after_ms }) => {
                    self.overload_refusal_count += 1;
                    self.resend_times
                        .insert(request_id, now + Duration::from_millis(retry_after_ms.into()));
                }
                _ => {
                    if let Some((start_time, _)) = self.pending_requests.remove(&request_id) {
                        self.responses
                            .insert(request_id, (response, now.duration_since(start_time)));
                    }
                }
            }
        }
        for (shard, _) in route_resets {
            for (&request_id, (_, request)) in &self.pending_requests {
                if request.reply_to.node == node && request.body.get_shard() == *shard {
                    self.resend_times.insert(request_id, now);
                }
            }
        }
    }
}

impl Cluster {
    pub fn resend_due_requests(&mut self) {
        let now = self.get_now();
        let due: Vec<_> =
            self.client.resend_times.extract_if(.., |_, time| *time <= now.monotonic).collect();
        for (request_id, _) in due {
            if let Some((_, request)) = self.client.pending_requests.get(&request_id).cloned() {
                self.get_host(request.reply_to.node).handle_request(now, request);
            }
        }
    }

    /// Returns the request ID.
    pub fn submit_request(&mut self, node: NodeId, principal: Principal, body: RequestBody) -> u64 {
        self.client.last_request_id += 1;
        let (now, request_id) = (self.get_now(), self.client.last_request_id);
        let request = Request {
            reply_to: ReplyAddress { node, connection_id: 1, request_id },
            principal,
            body,
        };
        self.client.pending_requests.insert(request_id, (self.time, request.clone()));
        self.get_host(node).handle_request(now, request);
        request_id
    }

    pub fn has_response(&self, request_id: u64) -> bool {
        self.client.responses.contains_key(&request_id)
    }

    #[track_caller]
    pub fn wait_for_response(&mut self, request_id: u64) -> (Response, Duration) {
        self.poll_condition(Duration::from_millis(1), |cluster| cluster.has_response(request_id));
        self.client.responses.remove(&request_id).unwrap()
    }

    #[track_caller]
    pub fn execute_request(
        &mut self,
        node: NodeId,
        principal: Principal,
        body: RequestBody,
    ) -> Response {
        let request_id = self.submit_request(node, principal, body);
        self.wait_for_response(request_id).0
    }

    #[track_caller]
    pub fn execute_control(
        &mut self,
        node: NodeId,
        request: ControlRequest,
    ) -> Result<Option<ControlResponse>, RequestError> {
        match self.execute_request(node, OPERATOR, RequestBody::Control(request)) {
            Response::Done => Ok(None),
            Response::Control(response) => Ok(Some(*response)),
            Response::Refused(error) => Err(error),
            response => panic!("unexpected response={response:?}"),
        }
    }

    pub fn upload_counter(&mut self, node: NodeId) -> ModuleHash {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/components/counter_v1.wasm");
        let wasm = std::fs::read(path).expect("run scripts/build-components first");
        let module = hash_module(&wasm);
        self.execute_control(node, ControlRequest::PutModule { wasm: wasm.into() }).unwrap();
        module
    }
}

/// A session whose requests enter the cluster at `node`.
pub struct Session {
    node: NodeId,
    id: SessionId,
    last_sequence: u64,
}

impl Session {
    pub fn open(cluster: &mut Cluster, node: NodeId, shard: ShardId) -> Self {
        let request = ShardRequest::OpenSession {
            key: cluster.client.last_request_id.to_string(),
            idle_timeout_s: 3600,
        };
        match cluster.execute_request(node, OPERATOR, RequestBody::Shard(shard, request)) {
            Response::SessionOpened { session, .. } => Self { node, id: session, last_sequence: 0 },
            response => panic!("unexpected response={response:?}"),
        }
    }

    fn submit_operation(&self, cluster: &mut Cluster, operation: SessionOperation) -> u64 {
        let request = ShardRequest::Session { session: self.id, operation };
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
        let request_id =
            self.submit_operation(cluster, SessionOperation::Import(Capability::Spawner));
        let (Response::Imported(spawner), _) = cluster.wait_for_response(request_id) else {
            panic!("the spawner was not imported")
        };
        let arguments = SpawnArguments {
            module,
            arguments: encode_value(&BTreeMap::<String, u64>::new()).unwrap(),
            labels: BTreeMap::new(),
            placement: Placement::Shard(shard.0),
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
        let module = cluster.upload_counter(node);
        let mut session = Session::open(cluster, node, session_shard);
        let spawned: Spawned =
            decode_value(&session.spawn_component(cluster, module, component_shard).unwrap())
                .unwrap();
        Self {
            session,
            root: spawned.root.0,
            verified_total: 0,
            unverified_request_ids: Vec::new(),
        }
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
