//! Brings the results that another shard's records have to a component that has moved away from them.
//!
//! When a [private proof](super::exits) exists, each result of its component is in a record that the watcher created.
//! So the watcher's flush needs no probe for each watch. It sends one query to each shard with such records, whose
//! answer follows the outcomes that have left them, and lists the settled promises whose outcomes have not.
//!
//! Invariant: once the answer has arrived, each watched promise that its owner created in that shard, and that was
//! settled when the query left, is settled in the proxy or listed, unless an upgrade has rejected it.
//!
//! An escrow has called a bank from shard 1, and has moved to shard 2. The bank pays and terminates.
//!
//! 1. Shard 1 stores the result and acknowledges it. The bank's proof reaches shard 2.
//! 2. Shard 2 queries shard 1, where the result still waits in the settlement queue. The answer lists its promise.
//! 3. The flush awaits that promise. Its watcher runs, and then the proof.

use serde::{Deserialize, Serialize};
use vatwork_types::ShardId;

use super::flushes::FlushId;
use crate::{
    Kernel,
    channels::{flows::Destination, frame::Item},
    identity::{HolderId, PromiseId, Sender},
    promises::settlements::find_upgraded_component,
};

/// A shard with more promises in its settlement queues lists none, and the flush probes each of its watches there.
const MAX_EXAMINED_COUNT: usize = 1024;
const EXAMINED_PROMISE_COST_NS: u64 = 50;

#[derive(Debug, Serialize, Deserialize)]
pub struct RecordQuery {
    pub(super) owner: Sender,
    pub(super) flush: FlushId,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RecordAnswer {
    pub(super) query: RecordQuery,
    /// The settled promises that have yet to serve a subscriber. `None` stands for all promises of the sender.
    pub(super) unserved_promises: Option<Vec<PromiseId>>,
}

impl Kernel {
    /// The query follows the subscriptions of this shard's proxies.
    pub(super) fn query_records(&mut self, shard: ShardId, component: HolderId, flush: FlushId) {
        let query = RecordQuery { owner: self.get_sender(component), flush };
        self.send_item(shard, Item::RecordQuery(Box::new(query)));
    }

    pub(super) fn answer_record_query(&mut self, host: ShardId, query: RecordQuery) {
        let unserved_promises = self.list_unserved_promises(query.owner.to_holder(self.shard));
        let answer = Item::RecordAnswer(Box::new(RecordAnswer { query, unserved_promises }));
        self.send_behind_flows(host, Destination::Subscribers, answer);
    }

    fn list_unserved_promises(&mut self, creator: HolderId) -> Option<Vec<PromiseId>> {
        let queued_promises = self.settlements.iter_queued_promises();
        (queued_promises.len() <= MAX_EXAMINED_COUNT).then_some(())?;
        let mut promises = Vec::from_iter(queued_promises);
        self.store.add_cost(EXAMINED_PROMISE_COST_NS * promises.len() as u64);
        promises.retain(|promise| {
            let row = self.store.get_promise(*promise);
            // The records of a replacement name no creator.
            promise.shard == self.shard
                && row.creator.is_none_or(|holder| holder == creator)
                && find_upgraded_component(row).is_none()
        });
        promises.sort_unstable();
        Some(promises)
    }
}
