//! Shards that an operator recovers from one replica. See `failures` for the placement.

use std::{collections::BTreeSet, fmt::Debug, time::Duration};

use vatwork_sim::cluster::{Cluster, KEY_HOLDER, OPERATOR};
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupRequest, RestoreStep},
    cluster_map::Grant,
    control::{ControlRequest, ControlResponse},
    recovery::{NodeRemoval, RecoveryPlan},
    request::{RequestBody, RequestError, Response},
    session::SessionOperation,
    status::ShardHealth,
};

use crate::{
    client::{Counter, Session},
    cuts::create_token,
    setup::start_cluster,
};

pub fn create_nodes(nodes: impl IntoIterator<Item = u32>) -> BTreeSet<NodeId> {
    nodes.into_iter().map(NodeId).collect()
}

/// Destroys the two nodes before `survivor`, and recovers the cluster.
fn force_recovery(cluster: &mut Cluster, survivor: u32) -> RecoveryPlan {
    let lost_nodes = create_nodes(survivor - 2..survivor);
    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(1));
    cluster.network.blocked_links.clear();
    cluster.run_for(Duration::from_secs(30));
    cluster.recover_cluster(NodeId(survivor), &lost_nodes).unwrap()
}

#[track_caller]
pub fn assert_refused<T: Debug>(result: Result<T, RequestError>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected), "message={message}");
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
    force_recovery(&mut cluster, 6);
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
    force_recovery(&mut cluster, 6);
    cluster.run_for(Duration::from_secs(10));

    let summaries = cluster.get_shard_summaries();
    assert_eq!(
        [1, 2, 3, 4].map(|shard| summaries[shard].health),
        [
            ShardHealth::Healthy,
            ShardHealth::Unavailable,
            ShardHealth::Healthy,
            ShardHealth::Unavailable
        ]
    );
    // Shard 4 was forced too, so its lost commits could have caused what shard 1 has received from shard 2.
    assert!(summaries[4].waiting_for.concat().contains("through those of shard=2"));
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
    force_recovery(&mut cluster, 3);
    assert_ne!(add_shard(&mut cluster, "second"), lost_shard);
    cluster.wait_until(|cluster| {
        cluster.processes.values().all(|process| process.map.as_ref().unwrap().shards.len() == 9)
    });
}

#[test]
fn forced_control_group_of_a_grown_cluster_lists_a_shard_that_its_survivor_has_missed() {
    let mut cluster = start_cluster(1);
    let request = ControlRequest::SetReplicaCount { replica_count: 3 };
    cluster.execute_control(NodeId(1), request).unwrap();
    (2..=9).for_each(|node| cluster.start_node(NodeId(node)));
    cluster.admit_second_node();
    cluster.run_for(Duration::from_secs(60));
    let mut lost_nodes = cluster.get_map().shards[&ShardId::CONTROL].replicas.clone();
    let gateway = (1..=9).map(NodeId).find(|node| !lost_nodes.contains(node)).unwrap();
    let survivors @ [survivor, _] = [(); 2].map(|()| lost_nodes.pop_first().unwrap());
    survivors.into_iter().for_each(|node| cluster.isolate_node(node));
    cluster.run_for(Duration::from_secs(4));
    let shard = (0..10)
        .find_map(|index| {
            let request = ControlRequest::AddShard { key: index.to_string(), is_dedicated: false };
            cluster.execute_control(gateway, request).unwrap();
            let map = cluster.get_map();
            let (&shard, placement) = map.shards.last_key_value().unwrap();
            (lost_nodes.intersection(&placement.replicas).count() < 2).then_some(shard)
        })
        .unwrap();
    let mut counter = Counter::deploy(&mut cluster, gateway, shard, shard);
    counter.verify_increments(&mut cluster);
    let lost_version = cluster.get_map().version;

    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(10));
    assert_refused(cluster.recover_cluster(survivor, &lost_nodes), "does not answer");
    cluster.network.blocked_links.clear();
    cluster.recover_cluster(survivor, &lost_nodes).unwrap();
    cluster.wait_until_healthy();
    for process in cluster.processes.values() {
        let map = process.map.as_ref().unwrap();
        assert!(map.version > lost_version && map.shards.contains_key(&shard), "{map:?}");
    }
    counter.reopen_session(&mut cluster, gateway);
    counter.verify_increments(&mut cluster);
}

#[test]
fn recovery_of_the_control_group_needs_a_key_and_revokes_every_token() {
    let mut cluster = start_cluster(4);
    let token = create_token(&mut cluster, Grant::Viewer).token;
    cluster.run_for(Duration::from_secs(3));
    (3..=4).for_each(|node| cluster.isolate_node(NodeId(node)));
    cluster.execute_control(NodeId(1), ControlRequest::RevokeToken { token }).unwrap();
    let (node, lost_nodes) = (NodeId(4), create_nodes([1, 2]));
    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(1));
    cluster.network.blocked_links.clear();
    cluster.run_for(Duration::from_secs(2));
    assert!(cluster.get_map().tokens.contains_key(&token), "the revocation was not lost");

    let ticket = cluster.preview_recovery(node, &lost_nodes).unwrap().ticket;
    let request = ControlRequest::StartRecovery { lost_nodes: lost_nodes.clone(), ticket };
    assert_refused(cluster.execute_control(node, request), "private key");
    cluster.recover_cluster(node, &lost_nodes).unwrap();
    for process in cluster.processes.values() {
        let map = process.map.as_ref().unwrap();
        assert_eq!(map.revoked_tokens, [OPERATOR.token, token].into());
        assert_eq!(map.removed_nodes, lost_nodes);
    }
}

#[test]
fn delayed_copy_of_a_recovery_changes_nothing() {
    let (mut cluster, node, lost_nodes) = (start_cluster(6), NodeId(6), create_nodes([4, 5]));
    let plan = force_recovery(&mut cluster, 6);
    cluster.wait_until_healthy();
    let map = cluster.get_map();
    let request =
        ControlRequest::StartRecovery { lost_nodes: lost_nodes.clone(), ticket: plan.ticket };
    assert_refused(cluster.execute_control(NodeId(1), request), "expired");
    let shards = plan.shards.into_keys().map(|shard| (shard, 0)).collect();
    let removal = NodeRemoval { lost_nodes: lost_nodes.clone(), excused_nodes: [].into(), shards };
    assert_refused(
        cluster.execute_control(node, ControlRequest::RemoveLostNodes(removal)),
        "outdated",
    );
    assert!(cluster.recover_cluster(node, &lost_nodes).unwrap().is_complete());
    assert_eq!(cluster.get_map(), map);
}

#[test]
fn recovery_is_refused_before_any_change_unless_it_knows_the_newest_log() {
    let (mut cluster, node) = (start_cluster(6), NodeId(1));
    assert_refused(
        cluster.recover_cluster(node, &create_nodes([9])),
        "node=9 is not in the cluster",
    );
    assert_refused(cluster.recover_cluster(node, &create_nodes([1])), "node=1 is running");
    assert_refused(cluster.recover_cluster(node, &create_nodes([4])), "node=4 is running");
    (4..=5).for_each(|node| cluster.crash_node(NodeId(node)));
    cluster.run_for(Duration::from_secs(2));
    assert_refused(cluster.recover_cluster(node, &create_nodes([4])), "node=5 does not answer");
    cluster.crash_node(NodeId(6));
    assert_refused(
        cluster.recover_cluster(node, &create_nodes(4..=6)),
        "no remaining node has the data",
    );
    assert_eq!(cluster.get_map().removed_nodes, [].into());

    (4..=6).for_each(|node| cluster.start_node(NodeId(node)));
    cluster.wait_until_healthy();
}

#[test]
fn start_recovers_no_shard_that_its_preview_did_not_show() {
    let (mut cluster, node, lost_nodes) = (start_cluster(6), NodeId(1), create_nodes([4, 5]));
    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(2));
    let mut ticket = cluster.preview_recovery(node, &lost_nodes).unwrap().ticket;
    ticket.shards.pop_first();
    let request = ControlRequest::StartRecovery { lost_nodes, ticket };
    assert_refused(cluster.execute_control(node, request), "than the preview showed");
    assert_eq!(cluster.get_map().removed_nodes, [].into());
}

#[test]
fn lost_minority_is_removed_without_a_new_history() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(2), ShardId(2));
    let lost_nodes = create_nodes([3, 4]);
    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.recover_cluster(NodeId(1), &lost_nodes).unwrap().shards, [].into());
    cluster.wait_until_healthy();
    assert_eq!(cluster.get_map().history_numbers, [].into());
    counter.verify_increments(&mut cluster);
}

#[test]
fn restarted_majority_that_waits_for_a_lost_voter_is_recovered() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(3), ShardId(1), ShardId(1));
    cluster.isolate_node(NodeId(3));
    counter.reopen_session(&mut cluster, NodeId(2));
    counter.verify_increments(&mut cluster);
    (1..=3).for_each(|node| cluster.crash_node(NodeId(node)));
    cluster.network.blocked_links.clear();
    (2..=3).for_each(|node| cluster.start_node(NodeId(node)));
    cluster.run_for(Duration::from_secs(5));
    let plan = cluster.recover_cluster(NodeId(3), &create_nodes([1])).unwrap();
    assert_eq!(plan.shards[&ShardId(1)].survivor, NodeId(2));
    counter.reopen_session(&mut cluster, NodeId(3));
    counter.verify_increments(&mut cluster);
}

#[test]
fn running_nodes_that_have_lost_their_disks_stay_members() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(3), ShardId(1), ShardId(1));
    counter.verify_increments(&mut cluster);
    cluster.run_for(Duration::from_secs(1));
    for node in create_nodes([1, 2]) {
        cluster.crash_node(node);
        cluster.disks.remove(&node);
        cluster.start_node(node);
    }
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.recover_cluster(NodeId(1), &[].into()).unwrap().shards.len(), 4);
    cluster.wait_until_healthy();
    assert_eq!(cluster.get_map().nodes.len(), 3);
    counter.reopen_session(&mut cluster, NodeId(1));
    counter.verify_increments(&mut cluster);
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
fn expired_vouch_is_refused() {
    let (mut cluster, node) = (start_cluster(3), NodeId(3));
    let status = cluster.get_statuses().remove(&node).unwrap();
    let (boot_id, expiry_uptime_ms) = (status.boot_id, Some(status.uptime_ms + 5_000));
    cluster.run_for(Duration::from_secs(6));
    let request = ControlRequest::VouchForDisk { node, boot_id, expiry_uptime_ms };
    assert_refused(cluster.execute_control(node, request), "expired");
}

/// Each new leader repeats the comparison, so an operator can have seen its result already.
#[test]
fn replacement_waits_until_the_leader_has_compared_its_channels() {
    let mut cluster = start_cluster(6);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(2));
    cluster.isolate_node(NodeId(6));
    counter.verify_increments(&mut cluster);
    let lost_nodes = create_nodes([4, 5]);
    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(1));
    cluster.network.blocked_links.clear();
    cluster.run_for(Duration::from_secs(2));
    cluster.advance_recovery(NodeId(6), &lost_nodes).unwrap();
    cluster.poll_condition(Duration::from_micros(100), |cluster| {
        cluster.processes[&NodeId(6)].map.as_ref().unwrap().get_history_number(ShardId(2)) == 1
    });
    cluster.isolate_node(NodeId(6));
    cluster.run_for(Duration::from_millis(500));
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

/// The command was interrupted after it had begun only the first replacement, and the other shard has a new leader.
#[test]
fn lost_shard_is_replaceable_while_another_replacement_is_unfinished() {
    let mut cluster = start_cluster(6);
    let lost_shards = [ShardId(2), ShardId(4)];
    let mut counters =
        lost_shards.map(|shard| Counter::deploy(&mut cluster, NodeId(1), ShardId(1), shard));
    cluster.isolate_node(NodeId(6));
    counters.iter_mut().for_each(|counter| drop(counter.verify_increments(&mut cluster)));
    force_recovery(&mut cluster, 6);
    for shard in lost_shards {
        cluster.run_for(Duration::from_secs(10));
        let begin = BackupRequest::Restore([1; 32], RestoreStep::BeginReplacement);
        let request_id =
            cluster.submit_request(NodeId(1), OPERATOR, RequestBody::Backup(shard, begin));
        assert_eq!(cluster.wait_for_response(request_id).0, Response::Done);
        for node in Vec::from_iter(cluster.processes.keys().copied()) {
            cluster.kill_node(node);
            cluster.start_node(node);
        }
    }
}

#[test]
fn answers_reach_a_forced_shard_whose_preferred_leader_is_lost() {
    let mut cluster = start_cluster(12);
    // Idle peers get no announcement of a new leader.
    cluster.run_for(Duration::from_secs(90));
    force_recovery(&mut cluster, 6);
    cluster.wait_until_healthy();
}

#[test]
fn overrides_reach_the_audit_log_once_although_their_node_loses_power_first() {
    let (mut cluster, node) = (start_cluster(6), NodeId(6));
    force_recovery(&mut cluster, 6);
    let boot_id = cluster.get_statuses()[&node].boot_id;
    cluster.isolate_node(node);
    let request = ControlRequest::VouchForDisk { node, boot_id, expiry_uptime_ms: None };
    cluster.execute_control(node, request).unwrap();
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
    for (action, principal) in [("vouch for the disk", OPERATOR), ("recover shard=2", KEY_HOLDER)] {
        let matches = records.iter().filter(|record| record.action.starts_with(action));
        assert_eq!(
            Vec::from_iter(matches.map(|record| record.token)),
            [principal.token],
            "{action}"
        );
    }
}
