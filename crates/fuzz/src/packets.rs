//! Packets from a peer to a running host.

use std::{rc::Rc, time::Duration};

use bytes::Bytes;
use vatwork_host::Host;
use vatwork_native_engine::NativeEngine;
use vatwork_sim::cluster::{Cluster, ClusterConfig, Disk, OPERATOR, Timing};
use vatwork_types::{
    MonotonicTime, NodeId, Now, ShardId,
    control::ControlRequest,
    request::{ReplyAddress, Request, RequestBody, ShardRequest},
};

const SENDER: NodeId = NodeId(2);

fn create_cluster(node_count: u32) -> Cluster {
    Cluster::new(ClusterConfig {
        seed: 1,
        node_count,
        shard_count: 2,
        replica_count: node_count,
        timing: Timing::default(),
        configure_host: Box::new(|_| {}),
        create_engine: Box::new(|| Rc::new(NativeEngine::default())),
    })
}

/// The receiver is the only node of its cluster, so it leads every group.
pub fn receive_packet(input: &[u8]) {
    let get_time = |turn: u64| Now { monotonic: MonotonicTime(turn * 20_000), unix_us: 1 << 50 };
    let (config, disk) = (create_cluster(1).create_config(NodeId(1)), Disk::default());
    let mut host =
        Host::new(config, disk.clone().into(), Rc::new(NativeEngine::default()), get_time(0))
            .unwrap();
    for turn in 0..40 {
        if turn == 24
            && host.handle_packet(get_time(turn), SENDER, Bytes::copy_from_slice(input)).is_err()
        {
            return;
        }
        host.run_turn(|| get_time(turn));
        disk.log.sync_all();
    }
}

/// Takes the packets of some of the sender's turns, which the other nodes see as losses.
pub fn capture_packets() -> Vec<Vec<u8>> {
    let (mut cluster, mut packets) = (create_cluster(3), Vec::new());
    for index in 0..60 {
        let key = index.to_string();
        let body = match index % 4 {
            0 => RequestBody::Control(ControlRequest::AddShard { key, is_dedicated: false }),
            1 => RequestBody::Control(ControlRequest::ResolveName { name: key }),
            remainder => RequestBody::Shard(
                ShardId(remainder - 1),
                ShardRequest::OpenSession {
                    key,
                    idle_timeout_s: 60,
                    sheds_load: false,
                    process: Default::default(),
                    options: Default::default(),
                },
            ),
        };
        cluster.run_for(Duration::from_millis(37));
        let now = cluster.get_now(SENDER);
        let reply_to = ReplyAddress { node: SENDER, connection_id: 1, request_id: 0 };
        let host = cluster.get_host(SENDER);
        host.handle_request(now, Request { reply_to, principal: OPERATOR, body });
        packets.extend(host.run_turn(|| now).packets.into_iter().map(|(_, packet)| packet.into()));
    }
    packets
}
