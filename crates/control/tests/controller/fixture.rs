//! Drives a controller as the hosts do.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatwork_control::{
    BootstrapConfig, ControlConfig, Controller, MapDelta, MembershipReport, NodeReport,
};
use vatwork_storage::{AppliedState, MemoryState, StateStore};
use vatwork_types::{
    ClientId, NodeId, Now, ShardId, TokenId,
    cluster_map::{ClusterMap, Grant, NodeDescriptor, ShardPlacement, TokenRecord},
    control::ControlRequest,
    module_chunks::MAX_CHUNK_COUNT,
    request::{Principal, ReplyAddress, Response},
    state::{Write, WriteSet},
    state_machine::{LeaderStateMachine, Output, SliceBudget},
};

pub const OPERATOR: Principal =
    Principal { token: TokenId(1), client: ClientId(0), is_operator: true };
const STEP_DURATION: Duration = Duration::from_millis(100);

pub fn create_descriptor(domain: u32) -> NodeDescriptor {
    NodeDescriptor {
        peer_address: "peer".into(),
        client_address: "client".into(),
        failure_domain: domain.to_string(),
    }
}

/// Node `n` is in the failure domain `domains[n - 1]`.
pub fn create_bootstrap(
    domains: impl IntoIterator<Item = u32>,
    shard_count: u32,
) -> BootstrapConfig {
    let token = TokenRecord { label: "root".into(), secret_hash: [0; 32], grant: Grant::Operator };
    BootstrapConfig {
        nodes: (1..).map(NodeId).zip(domains.into_iter().map(create_descriptor)).collect(),
        shard_count,
        replica_count: 3,
        tokens: BTreeMap::from([(OPERATOR.token, token)]),
    }
}

/// The report of a group that has reached `placement`.
pub fn create_membership_report(placement: &ShardPlacement) -> MembershipReport {
    MembershipReport {
        voters: placement.replicas.clone(),
        target_version: placement.target_version,
        history_number: 0,
    }
}

pub struct Fixture {
    pub map: Arc<ClusterMap>,
    controller: Controller,
    bootstrap: BootstrapConfig,
    state: MemoryState,
    now: Now,
    /// Sends the requests. It is the holder of a node's key once every token is revoked.
    operator: Principal,
}

fn create_controller(bootstrap: &BootstrapConfig, state: &MemoryState) -> Controller {
    Controller::new(
        NodeId(1),
        ControlConfig::default(),
        bootstrap,
        state.create_reader(ShardId::CONTROL),
    )
}

impl Fixture {
    pub fn new(bootstrap: BootstrapConfig) -> Self {
        let state = MemoryState::default();
        let controller = create_controller(&bootstrap, &state);
        let mut fixture = Self {
            map: Arc::default(),
            controller,
            bootstrap,
            state,
            now: Now::default(),
            operator: OPERATOR,
        };
        fixture.commit_batch();
        fixture.complete_moves();
        fixture
    }

    pub fn replace_leader(&mut self) {
        self.controller = create_controller(&self.bootstrap, &self.state);
        assert_eq!(self.controller.poll_committed_map().as_ref(), Some(&self.map));
    }

    pub fn delete_row(&mut self, key: &[u8]) {
        let mut write_set = WriteSet::default();
        write_set.push(Write::Delete { key });
        let applied = AppliedState { index: 1, metadata: Default::default() };
        self.state.apply_write_sets(ShardId::CONTROL, &[write_set.into_bytes()], &applied);
    }

    pub fn force_recovery(&mut self) {
        self.replace_leader();
        self.controller.recover_map((self.now, NodeId(1)), 1, &self.map, None);
        self.commit_batch();
    }

    pub fn run_restore_step(&mut self, step: vatwork_types::backup::RestoreStep) {
        let reply_to = ReplyAddress { node: NodeId(1), connection_id: 1, request_id: 1 };
        self.controller.run_restore_step(self.now, reply_to, OPERATOR, [1; 32], step).unwrap();
        self.commit_batch();
    }

    pub fn execute_request_as(
        &mut self,
        principal: Principal,
        request: ControlRequest,
    ) -> Option<Response> {
        let reply_to = ReplyAddress { node: NodeId(1), connection_id: 1, request_id: 1 };
        self.controller.handle_request(self.now, reply_to, principal, request);
        (0..MAX_CHUNK_COUNT).find_map(|_| self.commit_batch())
    }

    pub fn execute_request(&mut self, request: ControlRequest) -> Response {
        self.execute_request_as(self.operator, request).expect("the request has a response")
    }

    pub fn send_report(&mut self, node: NodeId, fill_report: impl FnOnce(&mut NodeReport)) {
        let descriptor =
            self.map.nodes.get(&node).cloned().unwrap_or_else(|| create_descriptor(node.0));
        let mut report = NodeReport::new(node, descriptor);
        fill_report(&mut report);
        self.controller.handle_report(self.now.monotonic, report);
    }

    pub fn admit_second_node(&mut self, domain: u32) {
        self.send_report(NodeId(2), |report| report.descriptor = create_descriptor(domain));
        self.run_for(STEP_DURATION);
        assert_eq!(self.execute_request(ControlRequest::AdmitSecondNode), Response::Done);
        self.operator = Principal { token: TokenId::NODE, ..OPERATOR };
    }

    pub fn report_unreachable(&mut self, node: NodeId, is_reachable_from_leader: bool) {
        self.controller.set_peer_reachability(node, is_reachable_from_leader);
        self.send_report(NodeId(1), |report| report.unreachable_peers.extend([node]));
        self.run_for(STEP_DURATION);
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now.monotonic + duration;
        while self.now.monotonic < end_time {
            self.now.monotonic = self.now.monotonic + STEP_DURATION;
            self.now.unix_us += STEP_DURATION.as_micros() as u64;
            self.controller.run_slice(self.now, SliceBudget::TURN);
            self.commit_batch();
        }
    }

    /// Reports each move as complete until none is left. Returns the moves in each round.
    pub fn complete_moves(&mut self) -> Vec<usize> {
        let mut move_counts = Vec::new();
        loop {
            self.run_for(Duration::from_secs(1));
            let changing_shards = self
                .map
                .shards
                .iter()
                .filter(|(_, placement)| placement.is_moving() || placement.is_forming());
            let memberships: BTreeMap<_, _> = changing_shards
                .map(|(&shard, placement)| (shard, create_membership_report(placement)))
                .collect();
            if memberships.is_empty() {
                return move_counts;
            }
            move_counts.push(memberships.len());
            assert!(move_counts.len() < 200, "the placement does not converge");
            self.send_report(NodeId(1), |report| report.memberships = memberships);
        }
    }

    /// Returns the last response of the batch.
    fn commit_batch(&mut self) -> Option<Response> {
        let mut batch = self.controller.take_batch(self.now)?;
        assert_eq!(self.controller.poll_committed_map(), None, "a map is visible before commit");
        let applied = AppliedState { index: 1, metadata: Default::default() };
        self.state.apply_write_sets(ShardId::CONTROL, &[batch.write_set.into_bytes()], &applied);
        self.controller.handle_applied(self.now, batch.number);
        if let Some(map) = self.controller.poll_committed_map() {
            assert!(MapDelta::from_maps(&self.map, &map).apply_to(Arc::make_mut(&mut self.map)));
            assert_eq!(self.map, map);
        }
        match batch.outputs.pop()? {
            Output::Response { response, .. } => Some(response),
            output => panic!("unexpected output={output:?}"),
        }
    }
}
