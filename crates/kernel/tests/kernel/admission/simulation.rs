//! The Rust client, connected to in-memory kernels on a simulated clock. A round is a millisecond.

use std::{cell::Cell, collections::BTreeMap, pin::pin, rc::Rc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded},
    future::{BoxFuture, ready},
    stream::BoxStream,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_abi::{codec::Slot, services::Spawned, *};
use vatwork_api::{ClientFrame, ClientRequest, RouteUpdate, ServerFrame, Topology};
use vatwork_client::{
    Capability, Reference, Result, Session, SessionOptions,
    transport::{ServerFrames, Transport},
};
use vatwork_kernel::KernelConfig;
use vatwork_types::{
    ComponentId, NodeId, ShardId,
    request::{Principal, RequestBody, Response, ShardRequest},
    state_machine::SliceBudget,
    status::NodeStatus,
};

use crate::support::*;

const NODE: NodeId = NodeId(1);
/// A shard delivers about 6,500 cheap calls a second, or 1,000 that yield once.
const SLICE_BUDGET: SliceBudget = SliceBudget {
    foreground: Duration::from_micros(100),
    system: Duration::from_micros(100),
    background: Duration::from_micros(100),
};

struct Connection {
    frames: BoxStream<'static, ClientFrame>,
    responses: UnboundedSender<Result<ServerFrame>>,
}

struct MemoryTransport(UnboundedSender<Connection>);

impl Transport for MemoryTransport {
    fn exchange_frames<'a>(
        &'a self,
        _: &'a str,
        _: Option<NodeId>,
        frames: BoxStream<'static, ClientFrame>,
    ) -> BoxFuture<'a, Result<ServerFrames>> {
        let (responses, receiver) = unbounded();
        // After the end of its simulation, the connection closes at once.
        let _ = self.0.unbounded_send(Connection { frames, responses });
        Box::pin(ready(Ok(receiver.boxed())))
    }

    fn get_topology<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Topology>> {
        let nodes = [(NODE, address.to_owned())].into();
        Box::pin(ready(Ok(Topology { source_node: NODE, nodes, ..Topology::default() })))
    }

    fn get_node_status<'a>(&'a self, _: &'a str, _: NodeId) -> BoxFuture<'a, Result<NodeStatus>> {
        unreachable!("no test asks for a node's status")
    }
}

pub struct Simulation {
    /// The kernels, with an operator's session that bypasses the client.
    pub cluster: Client,
    pub client: vatwork_client::Client,
    /// For all of the client's requests.
    pub principal: Principal,
    pub random: ChaCha8Rng,
    /// Of losing each request and each response, which resets the route of its shard.
    pub loss_probability: f64,
    /// Of a lost request arriving after all, up to 300 ms later.
    pub late_arrival_probability: f64,
    /// The frames between shards are delivered only in every round whose number is a multiple of this.
    pub frame_interval_ms: u64,
    /// It receives requests and frames, but gets no slice.
    pub stopped_shard: Option<u32>,
    /// A round takes at most this many frames from each connection.
    pub max_frame_count: usize,
    /// The deliveries of `work` that have finished.
    pub work_count: Rc<Cell<u64>>,
    pub worker_module: ModuleHash,
    new_connections: UnboundedReceiver<Connection>,
    connections: Vec<Connection>,
    /// The connection, the shard and the client's request ID for each request ID of the cluster.
    requests: BTreeMap<u64, (usize, ShardId, u64)>,
    reset_shards: Vec<ShardId>,
    /// By arrival time, each with its connection, its shard and the client's request ID.
    late_requests: BTreeMap<u64, Vec<(usize, ShardId, u64, ShardRequest)>>,
}

/// The arguments of every method are a path and how often the last delivery yields.
///
/// | Method | Effect |
/// |---|---|
/// | `add`, `work` | Counts the delivery, and returns the count. |
/// | `forward` | A tail call along the path, whose last element gets `work`. |
/// | `notify` | The same with one-way messages. |
/// | `identify` | Returns the root, and takes no arguments. |
/// | `defer` | Calls its own `add`, and acts as `notify` in the handler of the result. |
fn run_worker(guest: &mut Guest, event: Event, work_count: &Cell<u64>) -> GuestResult {
    let (method, arguments, count) = match event {
        Event::Message { method, .. } if method == "identify" => {
            return Ok(Completion::Return(Value::from_slot(guest.root)));
        }
        Event::Message { method, arguments, record, .. } => {
            (method, arguments, from_value::<u64>(&record.value))
        }
        Event::Notification { context, .. } => ("notify".into(), context.value, 0),
        _ if guest.incarnation > 1 => return Ok(Completion::Return(Value::null())),
        _ => return guest.write_root(0).map(|()| Completion::Return(Value::null())),
    };
    let (path, yield_count): (Vec<Slot>, u64) = from_value(&arguments);
    let create_send = |target, method: &str, arguments, reply| Syscall::Send {
        target,
        method: method.into(),
        arguments,
        reply,
    };
    match (&method[..], &path[..]) {
        ("add" | "work", _) => {
            (0..yield_count).try_for_each(|_| guest.yield_thread())?;
            guest.write_root(count + 1)?;
            work_count.update(|count| count + u64::from(method == "work"));
            return Ok(Completion::Return(to_value(count + 1)));
        }
        ("defer", _) => {
            let send =
                create_send(guest.root, "add", to_value((&path[..0], 0)), ReplyMode::Promise);
            let (promises, context) =
                (vec![guest.obtain_name(send)?], to_record((path, yield_count)));
            guest.run_syscall(Syscall::Watch { promises, handler: "resume".into(), context })?;
        }
        (_, [target, rest @ ..]) => {
            let reply = match &method[..] {
                "forward" => {
                    ReplyMode::Forward { resolver: guest.obtain_name(Syscall::TakeResolver)? }
                }
                _ => ReplyMode::OneWay,
            };
            let method = if rest.is_empty() { "work" } else { &method };
            guest.run_syscall(create_send(
                target.0,
                method,
                to_value((rest, yield_count)),
                reply,
            ))?;
        }
        _ => unreachable!("method={method} has an empty path"),
    }
    Ok(Completion::Return(to_value(0)))
}

impl Simulation {
    /// The runtime's clock must be paused.
    pub async fn new(shard_count: u32, seed: u64) -> Self {
        Self::from_cluster(Client::new(shard_count), seed).await
    }

    pub async fn with_config(shard_count: u32, config: KernelConfig) -> Self {
        Self::from_cluster(Client::with_config(shard_count, config), 0).await
    }

    async fn from_cluster(mut cluster: Client, seed: u64) -> Self {
        let work_count = Rc::<Cell<u64>>::default();
        cluster.shards.values_mut().for_each(|shard| shard.slice_budget = SLICE_BUDGET);
        let manifest = create_manifest(
            &["add", "work", "forward", "notify", "defer", "identify"],
            &["resume"],
            1,
        );
        let worker_module = cluster.engine.register_module(manifest, {
            let work_count = work_count.clone();
            move |guest, event| run_worker(guest, event, &work_count)
        });
        let (sender, new_connections) = unbounded();
        let transport = MemoryTransport(sender);
        Self {
            cluster,
            client: vatwork_client::Client::from_transport(transport, vec![String::new()])
                .await
                .unwrap(),
            principal: OPERATOR,
            random: ChaCha8Rng::seed_from_u64(seed),
            loss_probability: 0.0,
            late_arrival_probability: 0.0,
            frame_interval_ms: 1,
            stopped_shard: None,
            max_frame_count: usize::MAX,
            work_count,
            worker_module,
            new_connections,
            connections: Vec::new(),
            requests: BTreeMap::new(),
            reset_shards: Vec::new(),
            late_requests: BTreeMap::new(),
        }
    }

    pub fn get_time_ms(&self) -> u64 {
        self.cluster.now.monotonic.0 / 1000
    }

    pub fn spawn_worker(&mut self, shard: u32) -> ComponentId {
        let spawned: Spawned =
            from_value(&self.cluster.try_spawn(shard, self.worker_module, ()).unwrap());
        self.cluster.identify_owner(spawned.root)
    }

    /// Opens a session in `shard` for each list of components, and imports their roots.
    pub async fn import_roots(
        &mut self,
        options: &SessionOptions,
        sessions: impl IntoIterator<Item = (u32, Vec<ComponentId>)>,
    ) -> Vec<Vec<Reference>> {
        let client = self.client.clone();
        let import_all = async |(shard, components): (u32, Vec<ComponentId>)| {
            let options = SessionOptions { shard: Some(ShardId(shard)), ..options.clone() };
            let session: Session = client.open_session(options).await?;
            let imports =
                components.into_iter().map(|component| session.import(Capability::Root(component)));
            futures::future::try_join_all(imports).await
        };
        self.wait_for(futures::future::try_join_all(sessions.into_iter().map(import_all)))
            .await
            .unwrap()
    }

    pub async fn wait_for<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(tokio::task::unconstrained(future));
        for _ in 0..100_000 {
            match (&mut future).now_or_never() {
                Some(output) => return output,
                None => self.run_round().await,
            }
        }
        panic!("the future is not ready after 100 simulated seconds");
    }

    pub fn restart_leader(&mut self, shard: u32) {
        self.cluster.restart_leader(shard);
        self.cluster.get_shard(shard).slice_budget = SLICE_BUDGET;
        self.reset_shards.push(ShardId(shard));
    }

    /// Time passes for the client and the kernels, but no kernel runs and nothing is transmitted.
    pub async fn skip_round(&mut self) {
        self.cluster.advance_time(ROUND_TIME);
        advance_client_time().await;
    }

    pub async fn run_round(&mut self) {
        self.connections
            .extend(std::iter::from_fn(|| self.new_connections.next().now_or_never()?));
        let mut frames = BTreeMap::<usize, ServerFrame>::new();
        for index in 0..self.connections.len() {
            for _ in 0..self.max_frame_count {
                let next_frame = tokio::task::unconstrained(self.connections[index].frames.next());
                let Some(Some(frame)) = next_frame.now_or_never() else { break };
                frames.entry(index).or_default();
                frame.requests.into_iter().for_each(|request| self.forward_request(index, request));
            }
        }
        let time_ms = self.get_time_ms();
        while let Some(entry) =
            self.late_requests.first_entry().filter(|entry| *entry.key() <= time_ms)
        {
            for (index, shard, request_id, request) in entry.remove() {
                self.deliver_request(index, shard, request_id, request);
            }
        }
        let held_frames = match time_ms.is_multiple_of(self.frame_interval_ms) {
            true => Default::default(),
            false => std::mem::take(&mut self.cluster.frames),
        };
        self.cluster.run_round_without(self.stopped_shard);
        let new_frames = std::mem::replace(&mut self.cluster.frames, held_frames);
        self.cluster.frames.extend(new_frames);
        for (id, responses) in std::mem::take(&mut self.cluster.responses) {
            let Some(&(index, shard, request_id)) = self.requests.get(&id) else {
                self.cluster.responses.insert(id, responses);
                continue;
            };
            for response in responses {
                if !matches!(response, Response::Accepted { .. }) {
                    self.requests.remove(&id);
                }
                if !self.draw_loss(shard) {
                    frames.entry(index).or_default().responses.push((request_id, response));
                }
            }
        }
        for shard in self.reset_shards.drain(..) {
            for index in 0..self.connections.len() {
                let update = RouteUpdate { shard, leader: Some(NODE), is_reset: true };
                frames.entry(index).or_default().route_updates.push(update);
            }
        }
        // The client takes its submissions before these frames. See `advance_client_time`.
        tokio::task::yield_now().await;
        for (index, frame) in frames {
            // The client may have closed the connection.
            let _ = self.connections[index].responses.unbounded_send(Ok(frame));
        }
        advance_client_time().await;
    }

    fn forward_request(&mut self, index: usize, (request_id, request): (u64, ClientRequest)) {
        let ClientRequest::Routed(RequestBody::Shard(shard, request)) = request else {
            panic!("request={request:?} is not for a kernel");
        };
        if !self.draw_loss(shard) {
            self.deliver_request(index, shard, request_id, request);
        } else if self.late_arrival_probability > 0.0
            && self.random.random_bool(self.late_arrival_probability)
        {
            let time_ms = self.get_time_ms() + self.random.random_range(1..300);
            self.late_requests
                .entry(time_ms)
                .or_default()
                .push((index, shard, request_id, request));
        }
    }

    fn deliver_request(
        &mut self,
        index: usize,
        shard: ShardId,
        request_id: u64,
        mut request: ShardRequest,
    ) {
        // The client reads the real wall clock, from which the simulated one is any distance away.
        if let ShardRequest::Session { options, .. } = &mut request {
            options.submission_time_us = 0;
        }
        let id = self.cluster.send_request(shard.0, self.principal, request);
        self.requests.insert(id, (index, shard, request_id));
    }

    fn draw_loss(&mut self, shard: ShardId) -> bool {
        let is_lost = self.loss_probability > 0.0 && self.random.random_bool(self.loss_probability);
        self.reset_shards.extend(is_lost.then_some(shard));
        is_lost
    }
}

/// The client's `select!` chooses among ready branches with a generator that only `tokio_unstable` can seed.
/// So the client handles its expired timers here, before the test submits further calls.
async fn advance_client_time() {
    tokio::time::sleep(ROUND_TIME).await;
    tokio::task::yield_now().await;
}

pub fn create_shedding_options() -> SessionOptions {
    SessionOptions { sheds_load: true, ..SessionOptions::default() }
}
