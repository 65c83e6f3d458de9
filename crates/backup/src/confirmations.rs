//! Tells the cluster what a continuous backup holds durably: each shard the end of its streams, and
//! the control group the time of the cut. No group waits for another.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::watch,
    time::{interval, sleep},
};
use vatwork_api::ClientRequest;
use vatwork_client::Error;
use vatwork_types::{
    ShardId,
    control::ControlRequest,
    request::{RequestBody, RequestError, ShardRequest},
    streams::StreamPosition,
};

use crate::Cluster;

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A forced recovery can lose a confirmation without changing the position that it confirms.
const REPETITION_INTERVAL: Duration = Duration::from_secs(60);

/// The request for each group.
pub type Confirmations = BTreeMap<ShardId, RequestBody>;

pub fn create_confirmations(
    unix_time_us: u64,
    stream_ends: &BTreeMap<ShardId, StreamPosition>,
) -> Confirmations {
    let requests = stream_ends.iter().map(|(&shard, &end)| {
        (shard, RequestBody::Shard(shard, ShardRequest::ConfirmStreamBackup(end)))
    });
    let report = RequestBody::Control(ControlRequest::ConfirmBackup { unix_time_us });
    requests.chain([(ShardId::CONTROL, report)]).collect()
}

/// Keeps one request in transit to each group that has not answered its latest one.
pub async fn send_confirmations(cluster: Cluster<'_>, mut latest: watch::Receiver<Confirmations>) {
    let (mut answered, mut busy_groups) = (Confirmations::new(), BTreeSet::new());
    let (mut requests, mut repetitions) = (FuturesUnordered::new(), interval(REPETITION_INTERVAL));
    loop {
        for (&shard, body) in &*latest.borrow_and_update() {
            if answered.get(&shard) != Some(body) && busy_groups.insert(shard) {
                requests.push(send_confirmation(cluster, shard, body.clone()));
            }
        }
        tokio::select! {
            Some((shard, body)) = requests.next() => {
                busy_groups.remove(&shard);
                answered.extend(body.map(|body| (shard, body)));
            }
            _ = repetitions.tick() => answered.clear(),
            result = latest.changed() => if result.is_err() { return },
        }
    }
}

/// Returns `body` unless it must be sent again.
async fn send_confirmation(
    cluster: Cluster<'_>,
    shard: ShardId,
    body: RequestBody,
) -> (ShardId, Option<RequestBody>) {
    match cluster.operator.get_client().send_request(ClientRequest::Routed(body.clone())).await {
        // A shard that was rewound no longer has the position.
        Ok(_) | Err(Error::Refused(RequestError::Conflict { .. })) => (shard, Some(body)),
        Err(_) => {
            sleep(RETRY_DELAY).await;
            (shard, None)
        }
    }
}
