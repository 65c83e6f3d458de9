//! Shards that an operator recovers from one replica. See `failures` for the placement.

use std::time::Duration;

use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupRequest, RestoreStep},
    cluster_map::Grant,
    control::{ControlRequest, ControlResponse},
    request::{RequestBody, RequestError, Response},
    session::SessionOperation,
    status::ShardHealth,
};

use crate::{
    client::{Counter, Session},
    cuts::create_token,
    setup::start_cluster,
};

/// Destroys the two nodes before `survivor`, and recovers `shards` from it.
fn force_recovery(cluster: &mut Cluster, survivor: u32, shards: &[u32]) {
    (survivor - 2..survivor).for_each(|node| cluster.crash_node(NodeId(node)));
    cluster.run_for(Duration::from_secs(1));
    cluster.network.blocked_links.clear();
    cluster.run_for(Duration::from_secs(30));
    let node = NodeId(survivor);
    let boot_id = cluster.get_statuses()[&node].boot_id;
    for shard in shards.iter().copied().map(ShardId) {
        cluster.commit_log.lock().accept_data_loss(shard);
        cluster
            .execute_control(
                node,
                ControlRequest::ForceSoleVoter {
                    node,
                    boot_id,
                    shard,
                    log_position: None,
                    expiry_uptime_ms: None,
                },
            )
            .unwrap();
    }
}

fn get_refusal(cluster: &mut Cluster, session: &Session) -> RequestError {
    let request_id = session.submit_operation(cluster, SessionOperation::KeepAlive);
    match cluster.wait_for_response(request_id).0 {
        Response::Refused(error) => error,
        response => panic!("unexpected response={response:?}"),
    }
}

#[test]
fn a_shard_that_lost_only_local_commits_grows_back_with_new_names() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(2));
    counter.verify_increments(&mut cluster);
    let stored_session = Session::open(&mut cluster, NodeId(1), ShardId(2));
    cluster.run_for(Duration::from_secs(1));
    cluster.isolate_node(NodeId(6));
    let lost_session = Session::open(&mut cluster, NodeId(1), ShardId(2));
    force_recovery(&mut cluster, 6, &[2, 4, 6]);
    cluster.wait_until_healthy();

    counter.verify_increments(&mut cluster);
    let new_session = Session::open(&mut cluster, NodeId(1), ShardId(2));
    assert_ne!(new_session.id.epoch.0 >> 32, lost_session.id.epoch.0 >> 32);
    for session in [stored_session, lost_session] {
        assert_eq!(
            get_refusal(&mut cluster, &session),
            RequestError::UnknownSession { session: session.id }
        );
    }
}

#[test]
fn a_shard_that_lost_an_exchange_with_another_does_not_serve() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(2));
    let session = Session::open(&mut cluster, NodeId(1), ShardId(2));
    cluster.isolate_node(NodeId(6));
    counter.verify_increments(&mut cluster);
    force_recovery(&mut cluster, 6, &[2, 4, 6]);
    cluster.run_for(Duration::from_secs(10));

    let summaries = cluster.get_shard_summaries();
    assert_eq!(
        (summaries[2].health, summaries[4].health),
        (ShardHealth::Unavailable, ShardHealth::Healthy)
    );
    assert!(summaries[2].waiting_for.concat().contains("restore a backup"));
    assert!(get_refusal(&mut cluster, &session).to_string().contains("restore a backup"));
}

#[test]
fn a_control_group_that_lost_map_changes_continues_from_the_newest_map() {
    let mut cluster = start_cluster(6);
    let add_shard = |cluster: &mut Cluster, key: &str| {
        let request = ControlRequest::AddShard { key: key.into(), is_dedicated: false };
        cluster.execute_control(NodeId(4), request).unwrap()
    };
    cluster.isolate_node(NodeId(3));
    let lost_shard = add_shard(&mut cluster, "first");
    force_recovery(&mut cluster, 3, &[0, 1, 3, 5]);
    assert_ne!(add_shard(&mut cluster, "second"), lost_shard);
    cluster.wait_until(|cluster| {
        cluster.processes.values().all(|process| process.map.as_ref().unwrap().shards.len() == 9)
    });
}

/// With `is_cached_map_stale`, the survivor hears from no peer until it leads the control group.
fn recover_control_group_of_grown_cluster(is_cached_map_stale: bool) {
    let mut cluster = start_cluster(1);
    let request = ControlRequest::SetReplicaCount { replica_count: 3 };
    cluster.execute_control(NodeId(1), request).unwrap();
    (2..=6).for_each(|node| cluster.start_node(NodeId(node)));
    cluster.run_for(Duration::from_secs(60));
    let voters = Vec::from_iter(cluster.get_map().shards[&ShardId::CONTROL].replicas.clone());
    let (survivor, lost_nodes) = (voters[0], &voters[1..]);
    let gateway = (1..=6).map(NodeId).find(|node| !voters.contains(node)).unwrap();
    cluster.isolate_node(survivor);
    cluster.run_for(Duration::from_secs(4));
    let shard = (0..10)
        .find_map(|index| {
            let request = ControlRequest::AddShard { key: index.to_string(), is_dedicated: false };
            cluster.execute_control(gateway, request).unwrap();
            let map = cluster.get_map();
            let (&shard, placement) = map.shards.last_key_value().unwrap();
            lost_nodes.iter().any(|node| !placement.replicas.contains(node)).then_some(shard)
        })
        .unwrap();
    let mut counter = Counter::deploy(&mut cluster, gateway, shard, shard);
    let lost_version = cluster.get_map().version;

    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    if !is_cached_map_stale {
        cluster.network.blocked_links.clear();
    }
    cluster.run_for(Duration::from_secs(10));
    cluster.commit_log.lock().accept_data_loss(ShardId::CONTROL);
    let boot_id = cluster.get_statuses()[&survivor].boot_id;
    let request = ControlRequest::ForceSoleVoter {
        node: survivor,
        boot_id,
        shard: ShardId::CONTROL,
        log_position: None,
        expiry_uptime_ms: None,
    };
    cluster.execute_control(survivor, request).unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster.network.blocked_links.clear();
    cluster.run_for(Duration::from_secs(60));

    for process in cluster.processes.values() {
        let map = process.map.as_ref().unwrap();
        assert!(map.version > lost_version && map.shards.contains_key(&shard), "{map:?}");
    }
    counter.verify_increments(&mut cluster);
}

#[test]
fn forced_control_group_of_a_grown_cluster_continues_from_the_cached_map() {
    recover_control_group_of_grown_cluster(false);
}

#[test]
fn shard_that_a_forced_control_group_has_lost_keeps_its_data_and_is_listed_again() {
    recover_control_group_of_grown_cluster(true);
}

#[test]
fn revocation_that_a_forced_control_group_has_lost_is_repeated_by_any_node_that_has_it() {
    let mut cluster = start_cluster(6);
    let token = create_token(&mut cluster, Grant::Viewer).token;
    cluster.run_for(Duration::from_secs(3));
    let (survivor, informed_node, shard) = (NodeId(3), NodeId(4), ShardId::CONTROL);
    [3, 5, 6].into_iter().for_each(|node| cluster.isolate_node(NodeId(node)));
    cluster.execute_control(NodeId(1), ControlRequest::RevokeToken { token }).unwrap();
    cluster.run_for(Duration::from_secs(5));
    [1, 2, 4].into_iter().for_each(|node| cluster.crash_node(NodeId(node)));
    cluster.run_for(Duration::from_secs(1));
    cluster.network.blocked_links.clear();
    cluster.commit_log.lock().accept_data_loss(shard);
    let boot_id = cluster.get_statuses()[&survivor].boot_id;
    let request = ControlRequest::ForceSoleVoter {
        node: survivor,
        boot_id,
        shard,
        log_position: None,
        expiry_uptime_ms: None,
    };
    cluster.execute_control(survivor, request).unwrap();
    cluster.run_for(Duration::from_secs(60));
    assert!(cluster.get_map().tokens.contains_key(&token), "the revocation was not lost");

    cluster.start_node(informed_node);
    for _ in 0..3000 {
        cluster.run_for(Duration::from_millis(1));
        let map = cluster.processes[&informed_node].map.as_ref();
        assert!(map.is_none_or(|map| !map.tokens.contains_key(&token)), "{map:?}");
    }
    for process in cluster.processes.values() {
        let map = process.map.as_ref().unwrap();
        assert!(map.revoked_tokens.contains(&token) && !map.tokens.contains_key(&token), "{map:?}");
        assert!(map.version >= 1 << 40, "{map:?}");
    }
}

#[test]
fn delayed_copy_of_a_forced_recovery_is_refused() {
    for has_position in [false, true] {
        let mut cluster = start_cluster(6);
        let (node, shard) = (NodeId(6), ShardId(2));
        let status = cluster.get_statuses().remove(&node).unwrap();
        let replica = status.replicas.iter().find(|replica| replica.shard == shard).unwrap();
        let log_position = has_position.then_some((replica.last_term, replica.last_index));
        force_recovery(&mut cluster, 6, &[2, 4, 6]);
        cluster.wait_until_healthy();
        cluster.isolate_node(node);
        cluster.run_for(Duration::from_secs(5));
        let boot_id = status.boot_id;
        let request = ControlRequest::ForceSoleVoter {
            node,
            boot_id,
            shard,
            log_position,
            expiry_uptime_ms: None,
        };
        let result = cluster.execute_control(node, request);
        assert!(matches!(result, Err(RequestError::Conflict { .. })), "result={result:?}");
    }
}

#[test]
fn delayed_copy_of_a_vouch_is_refused_and_a_new_vouch_is_not() {
    for has_expiry in [false, true] {
        let (mut cluster, node) = (start_cluster(3), NodeId(2));
        let create_request = |cluster: &Cluster, has_expiry: bool| {
            let status = &cluster.get_statuses()[&node];
            let expiry_uptime_ms = has_expiry.then_some(status.uptime_ms + 60_000);
            ControlRequest::VouchForDisk { node, boot_id: status.boot_id, expiry_uptime_ms }
        };
        let request = create_request(&cluster, has_expiry);
        cluster.execute_control(node, request.clone()).unwrap();
        cluster.run_for(Duration::from_secs(1));
        let result = cluster.execute_control(node, request);
        assert!(matches!(result, Err(RequestError::Conflict { .. })), "result={result:?}");
        cluster.execute_control(node, create_request(&cluster, true)).unwrap();
    }
}

#[test]
fn expired_overrides_are_refused() {
    let (mut cluster, node, shard) = (start_cluster(3), NodeId(3), ShardId(1));
    cluster.isolate_node(node);
    let status = cluster.get_statuses().remove(&node).unwrap();
    let (boot_id, expiry_uptime_ms) = (status.boot_id, Some(status.uptime_ms + 5_000));
    cluster.run_for(Duration::from_secs(6));
    for request in [
        ControlRequest::ForceSoleVoter {
            node,
            boot_id,
            shard,
            log_position: None,
            expiry_uptime_ms,
        },
        ControlRequest::VouchForDisk { node, boot_id, expiry_uptime_ms },
    ] {
        let result = cluster.execute_control(node, request);
        assert!(
            matches!(&result, Err(RequestError::Conflict { message }) if message.contains("expired")),
            "result={result:?}"
        );
    }
}

/// Each new leader repeats the comparison, so an operator can have seen its result already.
#[test]
fn replacement_waits_until_the_leader_has_compared_its_channels() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(2));
    cluster.isolate_node(NodeId(6));
    counter.verify_increments(&mut cluster);
    force_recovery(&mut cluster, 6, &[4, 6, 2]);
    cluster.isolate_node(NodeId(6));
    let begin = BackupRequest::Restore([1; 32], RestoreStep::BeginReplacement);
    let request_id =
        cluster.submit_request(NodeId(6), OPERATOR, RequestBody::Backup(ShardId(2), begin));
    cluster.run_for(Duration::from_secs(1));
    cluster.network.blocked_links.clear();
    assert_eq!(cluster.wait_for_response(request_id).0, Response::Done);

    // No further step follows, as after an interruption.
    let summaries = cluster.get_shard_summaries();
    let summary = summaries.iter().find(|summary| summary.shard == ShardId(2)).unwrap();
    assert_eq!(summary.health, ShardHealth::Unavailable);
    assert!(summary.waiting_for.concat().contains("replacement is unfinished"));
}

/// The map does not list the preferred leaders as down yet, so the first answers go to them.
#[test]
fn answers_reach_a_forced_shard_whose_preferred_leader_is_down() {
    let mut cluster = start_cluster(12);
    // Idle peers get no announcement of a new leader.
    cluster.run_for(Duration::from_secs(90));
    let node = NodeId(6);
    let boot_id = cluster.get_statuses()[&node].boot_id;
    let map = cluster.get_map();
    cluster.crash_node(NodeId(4));
    cluster.crash_node(NodeId(5));
    cluster.wait_until(|cluster| {
        cluster.get_statuses()[&node].replicas.iter().all(|replica| replica.leader.is_none())
    });
    for shard in map.iter_node_shards(node) {
        cluster.commit_log.lock().accept_data_loss(shard);
        let request = ControlRequest::ForceSoleVoter {
            node,
            boot_id,
            shard,
            log_position: None,
            expiry_uptime_ms: None,
        };
        cluster.execute_control(node, request).unwrap();
    }
    assert!(cluster.get_map().down_nodes.is_empty());
    cluster.wait_until_healthy();
}

#[test]
fn overrides_reach_the_audit_log_once_although_their_node_loses_power_first() {
    let (mut cluster, node, shard) = (start_cluster(6), NodeId(6), ShardId(2));
    let boot_id = cluster.get_statuses()[&node].boot_id;
    cluster.isolate_node(node);
    (4..6).for_each(|node| cluster.crash_node(NodeId(node)));
    cluster.run_for(Duration::from_secs(5));
    cluster.commit_log.lock().accept_data_loss(shard);
    cluster
        .execute_control(
            node,
            ControlRequest::VouchForDisk { node, boot_id, expiry_uptime_ms: None },
        )
        .unwrap();
    cluster
        .execute_control(
            node,
            ControlRequest::ForceSoleVoter {
                node,
                boot_id,
                shard,
                log_position: None,
                expiry_uptime_ms: None,
            },
        )
        .unwrap();
    cluster.run_for(Duration::from_millis(10));
    for _ in 0..2 {
        cluster.crash_node(node);
        cluster.network.blocked_links.clear();
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(10));
    }
    let request = ControlRequest::ListAuditRecords { after: None, limit: 100 };
    let Ok(Some(ControlResponse::AuditRecords(records))) =
        cluster.execute_control(NodeId(1), request)
    else {
        panic!("the audit log was not listed");
    };
    for action in ["vouch for the disk", "force the sole voter of shard=2"] {
        let matches = records.iter().filter(|record| record.action.starts_with(action));
        assert_eq!(
            Vec::from_iter(matches.map(|record| record.token)),
            [OPERATOR.token],
            "{action}"
        );
    }
}
