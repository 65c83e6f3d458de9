//! What the host samples to detect that the kernel's work does not advance.

use vatwork_types::progress::{QueueHead, WorkQueue};

use crate::Kernel;

impl Kernel {
    /// Call this periodically.
    pub fn sample_queue_heads(&mut self) -> impl Iterator<Item = QueueHead> {
        let requests = self.ingress.get_head().map(|head| (WorkQueue::Requests, head));
        let deliveries = self.scheduler.sample_round().map(|head| (WorkQueue::Deliveries, head));
        let channels =
            self.channels.iter_heads().map(|(peer, head)| (WorkQueue::Channel(peer), head));
        requests.into_iter().chain(deliveries).chain(channels)
    }
}
