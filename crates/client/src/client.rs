//! The handle to one cluster.

use std::{collections::BTreeMap, future::poll_fn, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::mpsc;
use vatwork_abi::{Outcome, limits::MAX_IDENTIFIER_BYTES};
use vatwork_api::{ClientConfig, ClientRequest, Topology};
use vatwork_types::{
    ComponentId, NodeId, ProcessId, SessionId, ShardId, TraceId,
    cluster_map::ClusterMap,
    control::{ControlRequest, ControlResponse, NameHistory},
    request::{RequestBody, RequestError, Response, ShardRequest},
    session::{
        OpenOptions, RequestOptions, SINGLE_USE_KEY_PREFIX, SessionOperation, is_sessionless_key,
    },
    status::NodeStatus,
};

use crate::{
    Cleanup, ClientStatistics, Error, Result, Session, SessionOptions,
    discovery::Discovery,
    dispatch::{Submission, Timing},
    driver::{Driver, SharedState},
    error::check_limit,
    grpc::GrpcTransport,
    moved_names::MovedNames,
    numbering::Origin,
    reply::Reply,
    session::OpenedSession,
    streams::PartitionRequests,
    takeover::take_over_session,
    transport::Transport,
};

/// Holds a session that has a key, unless its options name another shard.
pub const FIRST_KERNEL_SHARD: ShardId = ShardId(1);
const GENERATED_KEY_BYTES: usize = 32;

/// One driver task and at most one connection per node, shared by all clones and sessions.
#[derive(Clone)]
pub struct Client {
    submissions: mpsc::UnboundedSender<Submission>,
    shared: Arc<SharedState>,
    /// A program that opens a session in one of these shards may have chosen it by that name.
    last_resolved_names: Arc<Mutex<BTreeMap<ShardId, String>>>,
    partition_requests: Arc<PartitionRequests>,
}

impl Client {
    /// Fails unless one of the configured endpoints accepts the token.
    pub async fn connect(config: &ClientConfig) -> Result<Self> {
        Self::from_transport(GrpcTransport::new(config)?, config.endpoints.clone()).await
    }

    pub async fn from_transport(transport: impl Transport, endpoints: Vec<String>) -> Result<Self> {
        let discovery = Discovery::new(Box::new(transport), endpoints).await?;
        let (statistics, shedding_bytes, waiting_bytes) = Default::default();
        let shared = Arc::new(SharedState { discovery, statistics, shedding_bytes, waiting_bytes });
        let (submissions, receiver) = mpsc::unbounded_channel();
        tokio::spawn(Driver::run(shared.clone(), receiver));
        let partition_requests = Arc::new(PartitionRequests::from_submissions(submissions.clone()));
        Ok(Self { submissions, shared, last_resolved_names: Arc::default(), partition_requests })
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.shared.discovery.get_topology()
    }

    pub async fn refresh_topology(&self) -> Result<Arc<Topology>> {
        self.shared.discovery.refresh_topology().await?;
        Ok(self.get_topology())
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        *self.shared.statistics.lock()
    }

    pub async fn resolve_name(&self, name: &str) -> Result<ComponentId> {
        let component = self.lookup_name(name).await?;
        self.last_resolved_names.lock().insert(component.shard, name.to_owned());
        Ok(component)
    }

    /// The earlier components of `name`, and their shards.
    pub async fn fetch_name_history(&self, name: &str) -> Result<NameHistory> {
        match self.send_control(ControlRequest::GetNameHistory { name: name.to_owned() }).await? {
            Some(ControlResponse::NameHistory(history)) => Ok(history),
            response => Err(Error::from_unexpected_response(response)),
        }
    }

    pub(crate) async fn lookup_name(&self, name: &str) -> Result<ComponentId> {
        check_limit("name_bytes", name.len(), MAX_IDENTIFIER_BYTES)?;
        match self.send_control(ControlRequest::ResolveName { name: name.to_owned() }).await? {
            Some(ControlResponse::Component(component)) => Ok(component),
            response => Err(Error::from_unexpected_response(response)),
        }
    }

    /// The component whose upgrade marker is in `outcome`, which `session` received. `None` if there
    /// is no marker, or if the session has ended since.
    pub async fn identify_upgrade(
        &self,
        session: SessionId,
        outcome: &Outcome,
    ) -> Option<ComponentId> {
        let operation =
            SessionOperation::Identify(*outcome.as_ref().err()?.get_upgrade()?.component);
        match self.send_request(ClientRequest::from_operation(session, operation)).await {
            Ok(Response::Identified(component)) => Some(component),
            _ => None,
        }
    }

    /// If `options.key` names an existing session, this takes it over: see [`Session`].
    pub async fn open_session(&self, options: SessionOptions) -> Result<Session> {
        let opened = self.send_open_request(&options).await?;
        let moved_names = self.find_moved_names(&options).await?;
        let opened = take_over_session(self, opened, options.cleanup).await?;
        Ok(self.start_session(opened, &options, moved_names))
    }

    /// Like [`Self::open_session`], but leaves an existing session with the process that has it.
    /// Use it for imports and for commands with idempotency keys.
    pub async fn join_session(&self, options: SessionOptions) -> Result<Session> {
        let opened = self.send_open_request(&options).await?;
        let moved_names = self.find_moved_names(&options).await?;
        Ok(self.start_session(opened, &options, moved_names))
    }

    /// `None` if the session's shard cannot depend on a name.
    async fn find_moved_names(&self, options: &SessionOptions) -> Result<Option<MovedNames>> {
        let (Some(shard), Some(key)) = (options.shard, &options.key) else { return Ok(None) };
        if is_sessionless_key(key) {
            return Ok(None);
        }
        let moved_names = MovedNames::new(shard, key.clone());
        let name = self.last_resolved_names.lock().get(&shard).cloned();
        if let Some(name) = name {
            moved_names.add_name(self, &name).await?;
        }
        Ok(Some(moved_names))
    }

    async fn send_open_request(&self, options: &SessionOptions) -> Result<OpenedSession> {
        let shard = match (options.shard, &options.key) {
            (Some(shard), _) => shard,
            (None, Some(_)) => FIRST_KERNEL_SHARD,
            (None, None) => self.get_topology().choose_shard()?,
        };
        let key = options.key.clone().unwrap_or_else(generate_single_use_key);
        check_key(&key)?;
        let (idle_timeout_s, process) = (options.get_idle_timeout_s(), generate_process_id());
        let request = ShardRequest::OpenSession {
            key,
            idle_timeout_s,
            sheds_load: options.sheds_load,
            process,
            options: OpenOptions {
                has_automatic_cleanup: options.cleanup == Cleanup::Automatic,
                ..OpenOptions::default()
            },
        };
        let body = RequestBody::Shard(shard, request);
        OpenedSession::from_response(self.send_request(ClientRequest::Routed(body)).await?, process)
    }

    fn start_session(
        &self,
        opened: OpenedSession,
        options: &SessionOptions,
        moved_names: Option<MovedNames>,
    ) -> Session {
        let windows = self.shared.create_windows(options.sheds_load);
        let origin = if options.key.is_some() { Origin::OpenedByKey } else { Origin::Anonymous };
        Session::new(self, opened, origin, options.cleanup, windows, moved_names)
    }

    /// Takes over a session that another process opened, under [`Cleanup::Manual`].
    pub async fn resume_session(&self, id: SessionId) -> Result<Session> {
        let request = ClientRequest::from_operation(id, SessionOperation::KeepAlive);
        let response = self.send_request(request).await?;
        let opened = OpenedSession::from_response(response, generate_process_id())?;
        let opened = take_over_session(self, opened, Cleanup::Manual).await?;
        let windows = self.shared.create_windows(false);
        Ok(Session::new(self, opened, Origin::Resumed, Cleanup::Manual, windows, None))
    }

    /// Sends a raw request until it is answered, and returns its last response.
    pub async fn send_request(&self, request: ClientRequest) -> Result<Response> {
        self.perform_request(request, Timing::Immediate).await
    }

    /// Like [`Self::send_request`], but a message with an idempotency key can fail with
    /// [`Error::Overloaded`] instead of waiting.
    pub async fn try_send_request(&self, request: ClientRequest) -> Result<Response> {
        self.perform_request(request, Timing::UnlessOverloaded).await
    }

    pub(crate) async fn send_control(
        &self,
        request: ControlRequest,
    ) -> Result<Option<ControlResponse>> {
        match self.send_request(ClientRequest::Routed(RequestBody::Control(request))).await? {
            Response::Done => Ok(None),
            Response::Control(response) => Ok(Some(*response)),
            response => Err(Error::from_unexpected_response(response)),
        }
    }

    pub(crate) async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus> {
        self.shared.discovery.get_node_status(node).await
    }

    pub(crate) fn get_partition_requests(&self) -> &PartitionRequests {
        &self.partition_requests
    }

    pub(crate) fn get_discovery(&self) -> &Discovery {
        &self.shared.discovery
    }

    pub(crate) async fn fetch_cluster_map(&self, node: NodeId) -> Result<ClusterMap> {
        self.shared.discovery.fetch_cluster_map(node).await
    }

    pub(crate) async fn perform_operation(
        &self,
        session: SessionId,
        process: ProcessId,
        operation: SessionOperation,
        timing: Timing,
    ) -> Result<Response> {
        let process = if operation.requires_owner() { process } else { ProcessId::default() };
        let options = RequestOptions { process, ..RequestOptions::default() };
        self.perform_request(ClientRequest::with_options(session, options, operation), timing).await
    }

    pub(crate) async fn perform_request(
        &self,
        request: ClientRequest,
        timing: Timing,
    ) -> Result<Response> {
        let reply = Reply::new(None);
        self.enqueue_request(Submission::new(request, timing, &reply));
        poll_fn(|context| reply.poll_result(context)).await
    }

    pub(crate) fn enqueue_request(&self, submission: Submission) {
        // If the driver has stopped, dropping the submission fails its reply.
        let _ = self.submissions.send(submission);
    }
}

/// Returns a random key for a session or an idempotent command.
pub fn generate_key() -> String {
    format!("{:0GENERATED_KEY_BYTES$x}", rand::random::<u128>())
}

/// Returns a random key for a session or a command that only this client's resending repeats.
pub fn generate_single_use_key() -> String {
    SINGLE_USE_KEY_PREFIX.to_owned() + &generate_key()
}

/// Refuses a key that the cluster would mistake for one from [`generate_single_use_key`], and delete.
pub(crate) fn check_key(key: &str) -> Result<()> {
    check_limit("key_bytes", key.len(), MAX_IDENTIFIER_BYTES)?;
    let is_generated = |suffix: &str| {
        suffix.len() == GENERATED_KEY_BYTES && suffix.bytes().all(|byte| byte.is_ascii_hexdigit())
    };
    if key.strip_prefix(SINGLE_USE_KEY_PREFIX).is_none_or(is_generated) {
        return Ok(());
    }
    let message = format!("key={key:?} starts with U+0000, which is reserved; add a prefix to it");
    Err(RequestError::Invalid { message }.into())
}

/// For [`RequestOptions::submission_time_us`].
pub fn get_unix_time_us() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

pub(crate) fn generate_process_id() -> ProcessId {
    ProcessId(rand::random_range(1..=u64::MAX))
}

/// Returns a random trace ID below 2^53, so that every JSON parser reads it exactly.
pub fn generate_trace() -> TraceId {
    TraceId(rand::random_range(1..1 << 53))
}
