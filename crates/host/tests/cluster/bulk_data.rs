//! Large log entries of one group, on links that other groups share.

use std::time::Duration;

use vatwork_sim::cluster::OPERATOR;
use vatwork_types::{
    NodeId, ShardId,
    control::ControlRequest,
    request::{RequestBody, Response},
};

use crate::{client::Counter, setup::start_cluster};

#[test]
fn calls_do_not_wait_behind_the_large_entries_of_another_group_on_slow_links() {
    let mut cluster = start_cluster(3);
    let mut counters =
        [1, 2, 3].map(|id| Counter::deploy(&mut cluster, NodeId(id), ShardId(id), ShardId(id)));
    // 100 Mbit/s, so each module takes a third of a second on each link.
    cluster.network.link_bytes_per_second = Some(12_500_000);
    let start_time = cluster.time;
    let request_ids = [1, 2, 3].map(|id| {
        let request = ControlRequest::PutModule { wasm: vec![id as u8; 4 << 20].into() };
        cluster.submit_request(NodeId(id), OPERATOR, RequestBody::Control(request))
    });
    for _ in 0..100 {
        for counter in &mut counters {
            counter.submit_increments(&mut cluster, 1, Duration::from_millis(5));
        }
    }
    for request_id in request_ids {
        let (response, latency) = cluster.wait_for_response(request_id);
        assert!(!matches!(response, Response::Refused(_)), "response={response:?}");
        assert!(latency < cluster.time.duration_since(start_time), "the calls ended too early");
    }
    let latencies = counters.iter_mut().flat_map(|counter| counter.verify_increments(&mut cluster));
    let max_latency = latencies.max().unwrap();
    assert!(max_latency <= Duration::from_millis(70), "max_latency={max_latency:?}");
}
