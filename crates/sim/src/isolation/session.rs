//! A client session of a scenario. It sheds load and orders its calls by target, as the client
//! libraries do by default.

use std::{collections::BTreeMap, num::NonZeroU32};

use vatwork_abi::{Value, codec::Slot};
use vatwork_types::{
    NodeId, SessionId, ShardId, TraceId,
    request::{RequestBody, Response, ShardRequest},
    session::{Capability, Command, CommandId, RequestOptions, SessionOperation, get_order_group},
};

use crate::cluster::{Cluster, OPERATOR};

pub struct Session {
    id: SessionId,
    /// The first leader of the session's shard, unless that has been lost.
    pub node: NodeId,
    last_sequence: u64,
    /// The last call to each order group.
    group_sequences: BTreeMap<NonZeroU32, u64>,
}

impl Session {
    pub fn open(cluster: &mut Cluster, shard: ShardId, key: &str) -> Self {
        let node = cluster.get_leader(shard).expect("the cluster is healthy");
        let request = ShardRequest::OpenSession {
            key: key.into(),
            idle_timeout_s: 3600,
            sheds_load: true,
            process: Default::default(),
            options: Default::default(),
        };
        match cluster.execute_request(node, OPERATOR, RequestBody::Shard(shard, request)) {
            Response::SessionOpened { session, .. } => {
                Self { id: session, node, last_sequence: 0, group_sequences: BTreeMap::new() }
            }
            response => panic!("cannot open a session: response={response:?}"),
        }
    }

    /// Each `submit_` method returns the request ID.
    fn submit_operation(
        &self,
        cluster: &mut Cluster,
        predecessor: Option<u64>,
        operation: SessionOperation,
    ) -> u64 {
        let options = RequestOptions { predecessor, ..RequestOptions::default() };
        let request = ShardRequest::Session { session: self.id, options, operation };
        cluster.submit_request(self.node, OPERATOR, RequestBody::Shard(self.id.shard, request))
    }

    pub fn submit_call(
        &mut self,
        cluster: &mut Cluster,
        target: Slot,
        method: &str,
        arguments: Value,
    ) -> u64 {
        self.last_sequence += 1;
        let command = Command::Call {
            target: target.0,
            method: method.into(),
            arguments,
            names_promise: false,
        };
        let id = CommandId::Sequence(self.last_sequence);
        let group = get_order_group(target.0).expect("the target is an object");
        let predecessor = self.group_sequences.insert(group, self.last_sequence).unwrap_or(0);
        self.submit_operation(
            cluster,
            Some(predecessor),
            SessionOperation::Submit { id, trace: TraceId(0), command },
        )
    }

    pub fn execute_operation(
        &self,
        cluster: &mut Cluster,
        operation: SessionOperation,
    ) -> Response {
        let request_id = self.submit_operation(cluster, None, operation);
        cluster.wait_for_response(request_id).0
    }

    pub fn import_capability(&self, cluster: &mut Cluster, capability: Capability) -> Slot {
        match self.execute_operation(cluster, SessionOperation::Import(capability)) {
            Response::Imported(name) => Slot(name),
            response => panic!("cannot import capability={capability:?}: response={response:?}"),
        }
    }
}
