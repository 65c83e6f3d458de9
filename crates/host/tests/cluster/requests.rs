//! Routing and refusal of requests in a healthy cluster.

use std::{rc::Rc, time::Duration};

use bytes::Bytes;
use vatwork_host::{Host, PacketError, StartError};
use vatwork_sim::cluster::{Cluster, OPERATOR};
use vatwork_storage::StateStore;
use vatwork_types::{
    ClientId, NodeId, ShardId, TokenId,
    abi::{ModuleHash, Reason, codec::decode_value, services::ServiceError},
    cluster_map::{Grant, TokenRecord},
    control::{ControlRequest, ControlResponse},
    engine::{Engine, ModuleStatus},
    format::FormatVersion,
    hash_module,
    inspect::Query,
    module_chunks::{get_chunk, get_next_chunk_index},
    request::{Principal, RequestBody, RequestError, Response, ShardRequest},
    session::{Capability, SessionOperation},
};

use crate::{
    client::{Counter, Session, upload_counter},
    setup::{start_cluster, start_configured_cluster},
};

#[test]
fn a_single_node_serves_calls_and_keeps_them_across_a_restart() {
    let mut cluster = start_cluster(1);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
    counter.verify_increments(&mut cluster);
    cluster.crash_node(NodeId(1));
    cluster.start_node(NodeId(1));
    counter.verify_increments(&mut cluster);
}

#[test]
fn calls_reach_every_shard_from_every_node_with_any_worker_count() {
    for mut cluster in
        [start_cluster(6), start_configured_cluster(6, |config| config.worker_count = 3)]
    {
        for index in 1..=6 {
            let mut counter =
                Counter::deploy(&mut cluster, NodeId(index), ShardId(index), ShardId(7 - index));
            counter.submit_increments(&mut cluster, 20, Duration::from_micros(300));
            counter.verify_increments(&mut cluster);
        }
    }
}

#[test]
fn no_response_is_released_until_a_majority_has_synced() {
    let mut cluster = start_cluster(3);
    let mut counter = Counter::deploy(&mut cluster, NodeId(1), ShardId(1), ShardId(1));
    cluster.stalled_disks.extend([NodeId(2), NodeId(3)]);
    let request_id = counter.submit_increment(&mut cluster);
    cluster.run_for(Duration::from_secs(1));
    assert!(!cluster.has_response(request_id));
    cluster.stalled_disks.clear();
    counter.verify_increments(&mut cluster);
}

#[test]
fn an_isolated_leader_answers_no_read() {
    let mut cluster = start_cluster(3);
    cluster.isolate_node(NodeId(1));
    let read = RequestBody::Control(ControlRequest::ResolveName { name: "counter".into() });
    let request_id = cluster.submit_request(NodeId(1), OPERATOR, read);
    cluster.run_for(Duration::from_secs(5));
    assert!(!cluster.has_response(request_id));
    cluster.network.blocked_links.clear();
    assert!(matches!(
        cluster.wait_for_response(request_id).0,
        Response::Refused(RequestError::NotFound { .. })
    ));
}

#[test]
fn followers_compile_stored_modules_also_after_a_restart() {
    let mut cluster = start_cluster(6);
    Counter::deploy(&mut cluster, NodeId(1), ShardId(2), ShardId(2));
    let module = upload_counter(&mut cluster, NodeId(1));
    let is_compiled = |cluster: &Cluster, node| {
        matches!(
            cluster.processes[&NodeId(node)].engine.get_module_status(module),
            ModuleStatus::Ready(_)
        )
    };
    cluster.wait_until(|cluster| is_compiled(cluster, 5) && is_compiled(cluster, 6));
    assert!(!is_compiled(&cluster, 2));
    cluster.disks[&NodeId(5)].state.request_flush();
    cluster.run_for(Duration::from_secs(1));
    cluster.crash_node(NodeId(5));
    cluster.start_node(NodeId(5));
    assert!(is_compiled(&cluster, 5));
}

#[test]
fn spawning_an_unregistered_module_is_refused() {
    let mut cluster = start_cluster(3);
    let module = ModuleHash([9; 32]);
    let outcome = Session::open(&mut cluster, NodeId(2), ShardId(2)).spawn_component(
        &mut cluster,
        module,
        ShardId(3),
    );
    let Reason::Failed { error } = outcome.unwrap_err().reason else { panic!("expected Failed") };
    assert_eq!(decode_value(&error), Ok(ServiceError::UnknownModule { module }));
}

#[test]
fn a_request_for_a_shard_without_a_kernel_is_refused() {
    let mut cluster = start_cluster(3);
    for shard in [ShardId(99), ShardId::CONTROL] {
        let body = RequestBody::Shard(shard, ShardRequest::Inspect(Query::Statistics));
        let response = cluster.execute_request(NodeId(2), OPERATOR, body);
        assert!(
            matches!(response, Response::Refused(RequestError::NotFound { .. })),
            "{response:?}"
        );
    }
}

#[test]
fn an_import_from_a_shard_that_does_not_exist_is_refused() {
    let mut cluster = start_cluster(3);
    let (key, process) = ("key".to_owned(), Default::default());
    let request = ShardRequest::OpenSession {
        key,
        idle_timeout_s: 600,
        sheds_load: false,
        process,
        options: Default::default(),
    };
    let response =
        cluster.execute_request(NodeId(2), OPERATOR, RequestBody::Shard(ShardId(1), request));
    let Response::SessionOpened { session, .. } = response else { panic!("response={response:?}") };
    let component = "c99.1.1".parse().unwrap();
    for capability in [Capability::Root(component), Capability::Admin(component)] {
        let operation = SessionOperation::Import(capability);
        let request = ShardRequest::Session { session, options: Default::default(), operation };
        let response =
            cluster.execute_request(NodeId(2), OPERATOR, RequestBody::Shard(ShardId(1), request));
        let message = "shard=99 does not exist".to_owned();
        assert_eq!(response, Response::Refused(RequestError::NotFound { message }));
    }
}

#[test]
fn a_revoked_token_is_refused_by_every_node() {
    let mut cluster = start_cluster(9);
    let token = TokenId(8);
    let record =
        TokenRecord { label: "second".into(), secret_hash: [1; 32], grant: Grant::Operator };
    cluster
        .execute_control(
            NodeId(9),
            ControlRequest::PutToken {
                token,
                record,
                client: Default::default(),
                lifetime_ms: None,
            },
        )
        .unwrap();
    let principal = Principal { token, client: ClientId(0), is_operator: true };
    let body = RequestBody::Shard(ShardId(2), ShardRequest::Inspect(Query::Statistics));
    assert!(matches!(
        cluster.execute_request(NodeId(9), principal, body.clone()),
        Response::Report(_)
    ));

    cluster.execute_control(NodeId(9), ControlRequest::RevokeToken { token }).unwrap();
    cluster.wait_until_healthy();
    for node in (1..=9).map(NodeId) {
        let response = cluster.execute_request(node, principal, body.clone());
        assert!(matches!(response, Response::Refused(RequestError::TokenRevoked { .. })));
    }
}

#[test]
fn a_malformed_packet_is_refused_without_effect() {
    let mut cluster = start_cluster(3);
    let now = cluster.get_now(NodeId(1));
    let host = cluster.get_host(NodeId(1));
    let status = host.get_status(now);
    let mut handle_packet =
        |packet: Vec<u8>| host.handle_packet(now, NodeId(2), Bytes::from(packet));
    assert_eq!(handle_packet(vec![9; 40]), Err(PacketError::UnsupportedVersion(FormatVersion(9))));
    assert!(matches!(handle_packet(Vec::new()), Err(PacketError::Malformed(_))));
    let bad_message = [&[FormatVersion::CURRENT.0; 2][..], &[0; 26], &[0xff; 8]].concat();
    assert!(matches!(handle_packet(bad_message), Err(PacketError::Malformed(_))));
    assert_eq!(host.get_status(now), status);
}

#[test]
fn a_node_refuses_the_disk_of_another_node() {
    let mut cluster = start_cluster(3);
    let engine: Rc<dyn Engine> = cluster.processes[&NodeId(1)].engine.clone();
    let stores = cluster.disks[&NodeId(1)].clone_durable().into();
    let result =
        Host::new(cluster.create_config(NodeId(2)), stores, engine, cluster.get_now(NodeId(1)));
    assert!(matches!(
        result,
        Err(StartError::WrongNode { stored: NodeId(1), configured: NodeId(2) })
    ));
}

#[test]
fn a_burst_of_large_requests_is_refused_in_part_and_then_completes() {
    let mut cluster = start_cluster(3);
    let modules: Vec<_> = (0..8).map(|byte| Bytes::from(vec![byte; 4 << 20])).collect();
    let bodies = modules
        .iter()
        .map(|wasm| RequestBody::Control(ControlRequest::PutModule { wasm: wasm.clone() }));
    let request_ids: Vec<_> =
        bodies.map(|body| cluster.submit_request(NodeId(2), OPERATOR, body)).collect();
    for (request_id, wasm) in request_ids.into_iter().zip(modules) {
        assert_eq!(cluster.wait_for_response(request_id).0, Response::Done);
        for chunk_index in 0..=get_next_chunk_index(&wasm) {
            let request = ControlRequest::GetModule { module: hash_module(&wasm), chunk_index };
            let expected = ControlResponse::Module(wasm.slice_ref(get_chunk(&wasm, chunk_index)));
            assert!(cluster.execute_control(NodeId(3), request) == Ok(Some(expected)));
        }
    }
    assert!(cluster.client.overload_refusal_count >= 4);
}
