//! Two kernels with one component each, and an operator's session in the first.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use bytes::Bytes;
use vatwork_abi::{
    Completion, Event, LocalName, Manifest, ModuleHash, Value,
    services::{
        MIGRATE, Placement, SPAWN, SpawnArguments, Spawned, TERMINATE, TerminateArguments, UPGRADE,
        UpgradeArguments, UpgradeOptions,
    },
};
use vatwork_kernel::{Kernel, KernelConfig, audit_shards};
use vatwork_native_engine::{
    Guest, GuestResult, NativeEngine, create_manifest, from_value, to_value,
};
use vatwork_sim::cluster::OPERATOR;
use vatwork_storage::{AppliedState, MemoryState, StateStore};
use vatwork_types::{
    MonotonicTime, NodeId, Now, SessionId, ShardId, TraceId,
    manifest::decode_manifest,
    request::{ReplyAddress, Response, ShardRequest},
    session::{Capability, Command, CommandId, SessionOperation},
    state::StateReader,
    state_machine::{LeaderStateMachine, Output, SliceBudget},
};

use crate::forgery::ItemForger;

pub const SHARDS: [ShardId; 2] = [ShardId(1), ShardId(2)];
/// The only method and the only handler.
pub const ENTRY_POINT: &str = "run";
const ROUND_TIME: Duration = Duration::from_millis(20);

pub struct Kernels {
    pub engine: Rc<NativeEngine>,
    pub components: Vec<Spawned>,
    /// Every name that the session has been given.
    pub names: Vec<LocalName>,
    /// Every frame that the first shard has received.
    pub frames: Vec<Vec<u8>>,
    pub forger: ItemForger,
    kernels: BTreeMap<ShardId, Kernel>,
    state: MemoryState,
    applied_count: u64,
    now: Now,
    session: Option<SessionId>,
    last_sequence: u64,
    last_result: Value,
}

pub fn create_test_manifest(version: u32) -> Manifest {
    create_manifest(&[ENTRY_POINT], &[ENTRY_POINT], version)
}

pub fn encode_spawn(module: ModuleHash, shard: u32) -> Value {
    let (arguments, placement) = (Value::null(), Placement::Shard(shard));
    to_value(SpawnArguments { module, arguments, labels: BTreeMap::new(), placement, key: None })
}

pub fn run_idle_guest(guest: &mut Guest, _: Event) -> GuestResult {
    guest.write_root(())?;
    Ok(Completion::Return(Value::null()))
}

impl Kernels {
    pub fn start_idle() -> Self {
        let engine = NativeEngine::default();
        let module = engine.register_module(create_test_manifest(1), run_idle_guest);
        Self::start(engine, module)
    }

    pub fn start(engine: NativeEngine, module: ModuleHash) -> Self {
        let mut kernels = Self {
            engine: engine.into(),
            components: Vec::new(),
            names: Vec::new(),
            frames: Vec::new(),
            forger: ItemForger::default(),
            kernels: BTreeMap::new(),
            state: MemoryState::default(),
            applied_count: 0,
            now: Now { monotonic: MonotonicTime(0), unix_us: 1 << 50 },
            session: None,
            last_sequence: 0,
            last_result: Value::null(),
        };
        SHARDS.into_iter().for_each(|shard| kernels.restart_leader(shard));
        let request = ShardRequest::OpenSession {
            key: "key".into(),
            idle_timeout_s: 3600,
            sheds_load: false,
            process: Default::default(),
            options: Default::default(),
        };
        kernels.send_request(SHARDS[0], request);
        kernels.run_rounds(3);
        kernels.send_operation(SessionOperation::Import(Capability::Spawner));
        kernels.run_rounds(1);
        for shard in SHARDS {
            kernels.submit_call(kernels.names[0], SPAWN, encode_spawn(module, shard.0));
            kernels.run_rounds(10);
            kernels.components.push(from_value(&kernels.last_result));
        }
        kernels
    }

    pub fn create_reader(&self, shard: ShardId) -> Box<dyn StateReader> {
        self.state.create_reader(shard)
    }

    pub fn restart_leader(&mut self, shard: ShardId) {
        let (reader, engine) = (self.create_reader(shard), self.engine.clone());
        let config = KernelConfig { max_slice_event_count: 4, ..KernelConfig::default() };
        let mut kernel = Kernel::new(shard, 0, config, reader, engine, 0, self.now);
        kernel.set_shards(SHARDS.map(|shard| (shard, false)));
        self.kernels.insert(shard, kernel);
    }

    pub fn send_request(&mut self, shard: ShardId, request: ShardRequest) {
        let reply_to = ReplyAddress { node: NodeId(1), connection_id: 1, request_id: 1 };
        self.kernels.get_mut(&shard).unwrap().handle_request(self.now, reply_to, OPERATOR, request);
    }

    pub fn send_operation(&mut self, operation: SessionOperation) {
        self.send_request(
            SHARDS[0],
            ShardRequest::Session {
                session: self.session.unwrap(),
                options: Default::default(),
                operation,
            },
        );
    }

    pub fn submit_command(&mut self, command: Command) {
        self.last_sequence += 1;
        let id = CommandId::Sequence(self.last_sequence);
        self.send_operation(SessionOperation::Submit { id, trace: TraceId(1), command });
    }

    pub fn submit_call(&mut self, target: LocalName, method: &str, arguments: Value) {
        self.submit_command(Command::Call {
            target,
            method: method.into(),
            arguments,
            names_promise: true,
        });
    }

    /// Uses idempotency keys, because a failover may have left a gap in the sequence numbers.
    pub fn terminate_components(&mut self) {
        for (index, Spawned { admin, .. }) in self.components.clone().into_iter().enumerate() {
            let arguments = to_value(TerminateArguments { reason: String::new() });
            let command = Command::Send { target: admin.0, method: TERMINATE.into(), arguments };
            let id = CommandId::Key(format!("terminate-{index}"));
            self.send_operation(SessionOperation::Submit { id, trace: TraceId(1), command });
        }
        self.run_rounds(5);
    }

    pub fn run_rounds(&mut self, round_count: usize) {
        for _ in 0..round_count {
            self.now.monotonic = self.now.monotonic + ROUND_TIME;
            self.now.unix_us += ROUND_TIME.as_micros() as u64;
            SHARDS.into_iter().for_each(|shard| self.commit_slice(shard));
        }
    }

    fn commit_slice(&mut self, shard: ShardId) {
        let kernel = self.kernels.get_mut(&shard).unwrap();
        kernel.run_slice(self.now, SliceBudget::TURN);
        let Some(batch) = kernel.take_batch(self.now) else { return };
        self.applied_count += 1;
        let applied = AppliedState { index: self.applied_count, metadata: Bytes::new() };
        self.state.apply_write_sets(shard, &[batch.write_set.into_bytes()], &applied);
        kernel.handle_applied(self.now, batch.number);
        batch.outputs.into_iter().for_each(|output| self.handle_output(shard, output));
    }

    fn handle_output(&mut self, source: ShardId, output: Output) {
        let kernel = self.kernels.get_mut(&source).unwrap();
        match output {
            Output::FetchModule(module) => {
                kernel.handle_module(self.now, module, self.engine.find_bytes(module))
            }
            Output::RecordActions(batch) => kernel.handle_recorded_actions(batch.get_last_key()),
            Output::Frame { destination, payload, .. } => {
                let payload = self.forger.edit_frame(payload);
                self.deliver_frame(source, destination, payload)
            }
            Output::Response { response, .. } => match response {
                Response::SessionOpened { session, .. } => self.session = Some(session),
                Response::Imported(name) | Response::Accepted { promise: Some(name), .. } => {
                    self.names.push(name)
                }
                Response::Settled(Ok(value)) => {
                    self.names.extend(&value.slots);
                    self.last_result = value;
                }
                Response::Settled(Err(rejection)) => self.names.extend(rejection.iter_slots()),
                _ => {}
            },
        }
    }

    fn deliver_frame(&mut self, source: ShardId, destination: ShardId, payload: Bytes) {
        self.frames.extend((destination == SHARDS[0]).then(|| payload.to_vec()));
        if let Some(kernel) = self.kernels.get_mut(&destination) {
            kernel.handle_frame(self.now, source, payload);
        }
    }

    pub fn audit_state(&self) {
        let [first, second] = SHARDS.map(|shard| self.create_reader(shard));
        let report = audit_shards(&[(SHARDS[0], &*first), (SHARDS[1], &*second)]);
        assert_eq!(report.mismatches, Vec::<String>::new());
    }
}

pub fn receive_frame(input: &[u8]) {
    let mut kernels = Kernels::start_idle();
    kernels.deliver_frame(SHARDS[1], SHARDS[0], Bytes::copy_from_slice(input));
    kernels.run_rounds(10);
}

/// Decodes a manifest, and compares it with the running one in an upgrade.
pub fn upgrade_to_manifest(input: &[u8]) {
    let Ok(manifest) = decode_manifest(input) else { return };
    let mut kernels = Kernels::start_idle();
    let module = Some(
        kernels.engine.register_module(manifest, |_, _| Ok(Completion::Return(Value::null()))),
    );
    let Spawned { root, admin } = kernels.components[0];
    let upgrade = UpgradeArguments {
        module,
        arguments: Value::null(),
        options: UpgradeOptions::default(),
        key: None,
    };
    kernels.submit_call(admin.0, UPGRADE, to_value(upgrade));
    kernels.submit_call(admin.0, MIGRATE, Value::null());
    kernels.run_rounds(10);
    kernels.submit_call(root.0, ENTRY_POINT, Value::null());
    kernels.run_rounds(5);
    kernels.audit_state();
}

pub fn create_manifests() -> Vec<Vec<u8>> {
    vec![postcard::to_stdvec(&create_test_manifest(2)).unwrap()]
}
