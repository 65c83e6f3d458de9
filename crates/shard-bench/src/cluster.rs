//! Two nodes that run in alternating rounds of simulated time, and one client session.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use vatwork_abi::ModuleHash;
use vatwork_engine::{CompileMode, ModuleCache};
use vatwork_sdk::{AnyRef, Call, Data, HandlerInput, Outcome, Reference};
use vatwork_types::{
    ClientId, MonotonicTime, NodeId, Now, SessionId, ShardId, TokenId, TraceId, hash_module,
    request::{Principal, ReplyAddress, Response, ShardRequest},
    session::{Capability, Command, CommandId, SessionOperation},
    state_machine::Output,
};

use crate::node::{Node, NodeThread};

/// The session's shard, which the measured node leads.
pub const FIRST_SHARD: ShardId = ShardId(1);
const OPERATOR: Principal = Principal { token: TokenId(1), client: ClientId(0), is_operator: true };
const ROUND_TIME: Duration = Duration::from_millis(1);

#[expect(
    clippy::large_enum_variant,
    reason = "a box would add an allocation to each measured request"
)]
enum Input {
    Request(ReplyAddress, ShardRequest),
    Frame(ShardId, Bytes),
    Module(ModuleHash, Option<Bytes>),
}

pub struct Cluster {
    pub measured_node: NodeThread,
    pub other_node: NodeThread,
    measured_shard_count: u32,
    inputs: Vec<(ShardId, Input)>,
    registry: BTreeMap<ModuleHash, Bytes>,
    now: Now,
    session: Option<SessionId>,
    next_sequence: u64,
    /// Final responses by request ID, which is the sequence number of a command and otherwise 0.
    responses: Vec<(u64, Response)>,
}

impl Cluster {
    /// If the other node has shards, automatic placement uses only those.
    pub fn start(measured_shard_count: u32, other_shard_count: u32) -> Self {
        let now = Now { monotonic: MonotonicTime(0), unix_us: 1_800_000_000_000_000 };
        let modules = ModuleCache::new(CompileMode::Blocking);
        let all_shards = (1..=measured_shard_count + other_shard_count).map(ShardId);
        let is_measured = move |shard: &ShardId| shard.0 <= measured_shard_count;
        let start_node = |name, shards| {
            let (modules, all_shards) = (modules.clone(), all_shards.clone());
            NodeThread::start(name, move || {
                let mut node = Node::new(shards, modules, now);
                let directory =
                    all_shards.map(|shard| (shard, is_measured(&shard) && other_shard_count > 0));
                node.kernels.values_mut().for_each(|kernel| kernel.set_shards(directory.clone()));
                node
            })
        };
        let (measured_shards, other_shards) = all_shards.clone().partition(is_measured);
        let mut cluster = Self {
            measured_node: start_node("measured", measured_shards),
            other_node: start_node("other", other_shards),
            measured_shard_count,
            inputs: Vec::new(),
            registry: BTreeMap::new(),
            now,
            session: None,
            next_sequence: 1,
            responses: Vec::new(),
        };
        let (key, idle_timeout_s) = ("benchmark".to_owned(), 24 * 60 * 60);
        cluster.send_request(
            0,
            ShardRequest::OpenSession {
                key,
                idle_timeout_s,
                sheds_load: false,
                process: Default::default(),
                options: Default::default(),
            },
        );
        let Response::SessionOpened { session, .. } = cluster.wait_for_response() else {
            panic!("the session did not open");
        };
        cluster.session = Some(session);
        cluster
    }

    pub fn run_round(&mut self) {
        self.now.monotonic = self.now.monotonic + ROUND_TIME;
        self.now.unix_us += ROUND_TIME.as_micros() as u64;
        let (measured_inputs, other_inputs) =
            self.inputs.drain(..).partition(|(shard, _)| shard.0 <= self.measured_shard_count);
        let now = self.now;
        let mut outputs =
            self.measured_node.run_job(move |node| run_node(node, now, measured_inputs));
        outputs.extend(self.other_node.run_job(move |node| run_node(node, now, other_inputs)));
        for (shard, output) in outputs {
            match output {
                Output::Response {
                    response: Response::Accepted { .. } | Response::Done, ..
                }
                | Output::RecordActions(..) => {}
                Output::Response { reply_to, response } => {
                    self.responses.push((reply_to.request_id, response));
                }
                Output::Frame { destination, payload, .. } => {
                    self.inputs.push((destination, Input::Frame(shard, payload)));
                }
                Output::FetchModule(module) => {
                    let wasm = self.registry.get(&module).cloned();
                    self.inputs.push((shard, Input::Module(module, wasm)));
                }
            }
        }
    }

    fn send_request(&mut self, request_id: u64, request: ShardRequest) {
        let reply_to = ReplyAddress { node: NodeId(1), connection_id: 1, request_id };
        self.inputs.push((FIRST_SHARD, Input::Request(reply_to, request)));
    }

    fn send_operation(&mut self, request_id: u64, operation: SessionOperation) {
        let session = self.session.expect("the session is open");
        self.send_request(
            request_id,
            ShardRequest::Session { session, options: Default::default(), operation },
        );
    }

    fn wait_for_response(&mut self) -> Response {
        loop {
            match self.responses.pop() {
                Some((_, response)) => return response,
                None => self.run_round(),
            }
        }
    }

    pub fn upload_module(&mut self, name: &str) -> ModuleHash {
        let wasm = vatwork_testkit::read_module(name);
        let module = hash_module(&wasm);
        self.registry.insert(module, wasm.into());
        module
    }

    pub fn import_capability<R: Reference>(&mut self, capability: Capability) -> R {
        self.send_operation(0, SessionOperation::Import(capability));
        match self.wait_for_response() {
            Response::Imported(name) => AnyRef::from_name(name).into(),
            response => panic!("unexpected response={response:?}"),
        }
    }

    pub fn start_call<T: Data, const IS_IDEMPOTENT: bool, E>(
        &mut self,
        call: Call<T, IS_IDEMPOTENT, E>,
    ) {
        let (target, method, arguments) = call.into_parts();
        let command = Command::Call { target, method, arguments, names_promise: false };
        let (id, trace) = (CommandId::Sequence(self.next_sequence), TraceId(rand::random()));
        self.send_operation(self.next_sequence, SessionOperation::Submit { id, trace, command });
        self.next_sequence += 1;
    }

    /// Returns the results that have arrived, in call order, and discards their stored copies.
    pub fn take_results<T: Data>(&mut self) -> Vec<T> {
        let mut responses = std::mem::take(&mut self.responses);
        responses.sort_unstable_by_key(|(sequence, _)| *sequence);
        if !responses.is_empty() {
            let ranges = responses.iter().map(|(sequence, _)| *sequence..sequence + 1);
            self.send_operation(0, SessionOperation::DiscardResults(ranges.collect()));
        }
        let decode_result = |(_, response)| match response {
            Response::Settled(outcome) => {
                Outcome::from_outcomes(vec![outcome]).expect("no call of a workload is rejected")
            }
            response => panic!("unexpected response={response:?}"),
        };
        responses.into_iter().map(decode_result).collect()
    }

    /// Starts `calls_per_round` of `calls` in each round, and returns the results as they arrived.
    pub fn run_calls<T: Data, const IS_IDEMPOTENT: bool, E>(
        &mut self,
        calls_per_round: usize,
        mut calls: impl ExactSizeIterator<Item = Call<T, IS_IDEMPOTENT, E>>,
    ) -> Vec<T> {
        let (call_count, mut results) = (calls.len(), Vec::new());
        while results.len() < call_count {
            calls.by_ref().take(calls_per_round).for_each(|call| self.start_call(call));
            self.run_round();
            results.extend(self.take_results());
        }
        results
    }

    pub fn run_call<T: Data, const IS_IDEMPOTENT: bool, E>(
        &mut self,
        call: Call<T, IS_IDEMPOTENT, E>,
    ) -> T {
        self.run_calls(1, [call].into_iter()).remove(0)
    }
}

fn run_node(node: &mut Node, now: Now, inputs: Vec<(ShardId, Input)>) -> Vec<(ShardId, Output)> {
    for (shard, input) in inputs {
        let kernel = node.get_kernel(shard);
        match input {
            Input::Request(reply_to, request) => {
                kernel.handle_request(now, reply_to, OPERATOR, request)
            }
            Input::Frame(source, payload) => kernel.handle_frame(now, source, payload),
            Input::Module(module, wasm) => kernel.handle_module(now, module, wasm),
        }
    }
    node.run_round(now)
}
