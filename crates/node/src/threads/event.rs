//! The event loop's single input queue.
//!
//! The channel is unbounded, and each source bounds its own share: packets and requests hold
//! permits, and the host limits the work that it gives to the log and the workers.

use std::{collections::BTreeSet, time::Instant};

use tokio::sync::{mpsc, oneshot};
use vatwork_gateway::RequestBatch;
use vatwork_host::WorkerOutput;
use vatwork_types::{
    NodeId, ShardId,
    status::{NodeStatus, StagedBinary},
};

use crate::peer::{LinkEvent, QueuedPacket};

pub(crate) enum Event {
    Packet {
        peer: NodeId,
        packet: QueuedPacket,
    },
    Link(LinkEvent),
    Requests(RequestBatch),
    WorkerOutputs(Vec<WorkerOutput>),
    /// Causes a turn.
    Wakeup,
    StatusRequested(oneshot::Sender<NodeStatus>),
    DiskMeasured(vatwork_types::DiskSpace),
    /// The argument of `Host::set_store_damage`.
    StoreDamage(Option<BTreeSet<ShardId>>),
    StagedBinary(Option<StagedBinary>),
    ShutdownRequested,
    /// The process must exit with this error.
    Failed(anyhow::Error),
}

/// An event and when it was queued.
pub(crate) type QueuedEvent = (Instant, Event);

#[derive(Clone)]
pub(crate) struct EventSender(mpsc::UnboundedSender<QueuedEvent>);

pub(crate) fn create_event_queue() -> (EventSender, mpsc::UnboundedReceiver<QueuedEvent>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    (EventSender(sender), receiver)
}

impl EventSender {
    /// Drops `event` if the event loop has ended.
    pub(crate) fn send(&self, event: Event) {
        let _ = self.0.send((Instant::now(), event));
    }

    /// Never completes once the event loop has ended; the connection that asked closes with it.
    pub(crate) async fn fetch_status(&self) -> NodeStatus {
        let (sender, receiver) = oneshot::channel();
        self.send(Event::StatusRequested(sender));
        match receiver.await {
            Ok(report) => report,
            Err(_) => std::future::pending().await,
        }
    }
}
