//! Large log entries of one group, on links that other groups share or that are long.

use std::time::Duration;

use rand::Rng;
use vatwork_sim::cluster::OPERATOR;
use vatwork_types::{
    NodeId, ShardId,
    control::ControlRequest,
    request::{RequestBody, Response},
};

use crate::{client::Counter, setup::start_cluster};

#[test]
fn calls_do_not_wait_behind_the_large_entries_of_another_group_on_slow_links() {
    check_call_latency_on_slow_links(None);
}

/// An upload on fast links enlarges their send windows, by an amount that depends on its size.
#[test]
fn calls_do_not_wait_on_slow_links_after_an_upload_of_any_size_on_fast_links() {
    for module_kib in [1, 70, 100, 130, 160, 161, 200, 300, 500, 1024, 4096] {
        check_call_latency_on_slow_links(Some(module_kib << 10));
    }
}

fn check_call_latency_on_slow_links(earlier_module_bytes: Option<usize>) {
    let mut cluster = start_cluster(3);
    if let Some(byte_count) = earlier_module_bytes {
        for id in 1..=3 {
            let request = ControlRequest::PutModule { wasm: vec![0; byte_count].into() };
            cluster.execute_control(NodeId(id), request).unwrap();
        }
    }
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
    assert!(
        max_latency <= Duration::from_millis(70),
        "max_latency={max_latency:?}, earlier_module_bytes={earlier_module_bytes:?}"
    );
}

#[test]
fn an_empty_replica_catches_up_quickly_over_a_long_link_with_jitter() {
    let mut cluster = start_cluster(3);
    for id in 0..8 {
        let request = ControlRequest::PutModule { wasm: vec![id; 4 << 20].into() };
        cluster.execute_control(NodeId(1), request).unwrap();
    }
    let node = NodeId(3);
    cluster.kill_node(node);
    cluster.disks.remove(&node);
    cluster.run_for(Duration::from_secs(1));
    cluster.network.link_bytes_per_second = Some(37_500_000);
    cluster.start_node(node);
    for _ in 0..3500 {
        let delay = Duration::from_micros(cluster.random.random_range(80_000..=110_000));
        cluster.network.send_delays.insert(node, delay);
        cluster.run_for(Duration::from_millis(1));
    }
    assert!(cluster.is_healthy(), "{}", cluster.describe_state());
    let received_bytes = cluster.get_statuses()[&node].counters.received_bytes;
    assert!((32 << 20..34 << 20).contains(&received_bytes), "received_bytes={received_bytes}");
}
