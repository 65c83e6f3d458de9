//! The task that connects the [`Dispatcher`] to callers, connections and the clock.

use std::{
    collections::HashMap,
    pin::pin,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc},
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep},
};
use vatwork_api::{ClientFrame, MAX_FRAME_REQUEST_COUNT, ServerFrame};
use vatwork_types::NodeId;

use crate::{
    ClientStatistics, Error, Result,
    discovery::{Discovery, apply_connect_timeout},
    dispatch::{Action, Dispatcher, Submission},
    window::Windows,
};

const EVENT_QUEUE_CAPACITY: usize = 64;
const MIN_TOPOLOGY_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct SharedState {
    pub discovery: Discovery,
    pub statistics: Mutex<ClientStatistics>,
    /// The unacknowledged messages of the sessions that shed load.
    pub shedding_bytes: Arc<AtomicUsize>,
    /// Those of the other sessions.
    pub waiting_bytes: Arc<AtomicUsize>,
}

impl SharedState {
    pub fn create_windows(&self, sheds_load: bool) -> Windows {
        let client_bytes = if sheds_load { &self.shedding_bytes } else { &self.waiting_bytes };
        Windows::new(sheds_load, client_bytes.clone())
    }
}

/// Distinguishes successive connections to one node.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ConnectionId {
    node: NodeId,
    serial_number: u64,
}

enum Event {
    Connected,
    Received(ServerFrame),
    Disconnected(Error),
}

type EventSender = mpsc::Sender<(ConnectionId, Event)>;

struct Connection {
    id: ConnectionId,
    /// The queues' windows bound what this holds.
    frames: mpsc::UnboundedSender<ClientFrame>,
    task: AbortHandle,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub(crate) struct Driver {
    shared: Arc<SharedState>,
    dispatcher: Dispatcher,
    connections: HashMap<NodeId, Connection>,
    connection_count: u64,
    events: EventSender,
    tasks: JoinSet<()>,
    refresh_signal: Arc<Notify>,
}

impl Driver {
    /// Returns once the last client handle is dropped and every command is saved or refused.
    pub async fn run(
        shared: Arc<SharedState>,
        mut submissions: mpsc::UnboundedReceiver<Submission>,
    ) {
        let mut topology = shared.discovery.topology.subscribe();
        let (event_sender, mut events) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        let mut driver = Self::new(shared, event_sender);
        let mut timer = pin!(sleep(Duration::ZERO));
        let mut batch = Vec::new();
        let mut has_handles = true;
        while has_handles || driver.dispatcher.has_unsaved_commands() {
            let deadline = driver.dispatcher.get_next_deadline();
            if let Some(deadline) = deadline.filter(|deadline| *deadline != timer.deadline()) {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                Some((id, event)) = events.recv() => driver.handle_event(id, event),
                count = submissions.recv_many(&mut batch, MAX_FRAME_REQUEST_COUNT), if has_handles => {
                    has_handles = count > 0;
                    driver.dispatcher.submit_requests(Instant::now(), batch.drain(..));
                }
                Ok(()) = topology.changed() => {
                    driver.dispatcher.set_topology(Instant::now(), topology.borrow_and_update().clone());
                }
                () = &mut timer, if deadline.is_some() => {}
            }
            driver.perform_actions();
        }
    }

    fn new(shared: Arc<SharedState>, events: EventSender) -> Self {
        let refresh_signal = Arc::<Notify>::default();
        let mut tasks = JoinSet::new();
        tasks.spawn(refresh_topology_on_signal(shared.clone(), refresh_signal.clone()));
        let dispatcher = Dispatcher::new(Instant::now(), shared.discovery.get_topology());
        let connections = HashMap::new();
        Self { shared, dispatcher, connections, connection_count: 0, events, tasks, refresh_signal }
    }

    fn handle_event(&mut self, id: ConnectionId, event: Event) {
        let (now, node) = (Instant::now(), id.node);
        if self.connections.get(&node).is_none_or(|connection| connection.id != id) {
            return;
        }
        match event {
            Event::Connected => self.dispatcher.handle_connected(now, node),
            Event::Received(frame) => self.dispatcher.handle_frame(now, node, frame),
            Event::Disconnected(error) => {
                tracing::debug!(%node, %error, "connection lost");
                self.connections.remove(&node);
                self.dispatcher.handle_disconnected(now, node, error);
            }
        }
    }

    fn perform_actions(&mut self) {
        for action in self.dispatcher.poll_actions(Instant::now()) {
            match action {
                Action::Connect(node) => self.start_connection(node),
                Action::Disconnect(node) => drop(self.connections.remove(&node)),
                Action::Send(node, frame) => {
                    // If the connection has failed, its task reports that.
                    let _ = self.connections[&node].frames.send(frame);
                }
                Action::RefreshTopology => self.refresh_signal.notify_one(),
            }
        }
        *self.shared.statistics.lock() = self.dispatcher.get_statistics();
    }

    fn start_connection(&mut self, node: NodeId) {
        while self.tasks.try_join_next().is_some() {}
        self.connection_count += 1;
        let id = ConnectionId { node, serial_number: self.connection_count };
        let (frames, receiver) = mpsc::unbounded_channel();
        let (shared, events) = (self.shared.clone(), self.events.clone());
        let task = self.tasks.spawn(async move {
            let Err(error) = run_connection(&shared.discovery, id, receiver, &events).await;
            let _ = events.send((id, Event::Disconnected(error))).await;
        });
        self.connections.insert(node, Connection { id, frames, task });
    }
}

async fn run_connection(
    discovery: &Discovery,
    id: ConnectionId,
    mut client_frames: mpsc::UnboundedReceiver<ClientFrame>,
    events: &EventSender,
) -> Result<std::convert::Infallible> {
    let address = discovery.get_address(id.node)?;
    let client_frames = stream::poll_fn(move |context| client_frames.poll_recv(context));
    // Any node forwards these requests, so the address may lead to another one than `id.node`.
    let exchange = discovery.transport.exchange_frames(&address, None, client_frames.boxed());
    let mut server_frames = apply_connect_timeout(&address, exchange).await?;
    events.send((id, Event::Connected)).await.map_err(|_| Error::Closed)?;
    while let Some(frame) = server_frames.next().await {
        events.send((id, Event::Received(frame?))).await.map_err(|_| Error::Closed)?;
    }
    Err(Error::Unreachable(format!("{address}: the node ended the stream")))
}

async fn refresh_topology_on_signal(shared: Arc<SharedState>, signal: Arc<Notify>) {
    loop {
        signal.notified().await;
        if let Err(error) = shared.discovery.refresh_topology().await {
            tracing::debug!(%error, "cannot refresh the topology");
        }
        sleep(MIN_TOPOLOGY_REFRESH_INTERVAL).await;
    }
}
