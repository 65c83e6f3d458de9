//! Carries requests and frames to leaders, and responses back.

use std::mem;

use vatwork_types::{
    NodeId, Now, ShardId,
    backup::{BackupRequest, CAPTURE_ACTION, CutId, CutStep, FEED_ACTION},
    control::{ControlRequest, ControlResponse},
    recovery::RecoveryTicket,
    request::{ReplyAddress, Request, RequestBody, RequestError, Response},
    state_machine::Output,
};

use super::Host;
use crate::{
    control_client::{ControlResult, HOST_CONNECTION_ID},
    routes::{ResetScope, Target},
    wire::{LeaderInput, PeerMessage},
    worker::{Command, NO_LEASE_MESSAGE, describe_lost_cut, refuse_overload},
};

impl Host {
    /// Takes a request from one of this node's client connections.
    pub fn handle_request(&mut self, now: Now, request: Request) {
        self.counters.request_count += 1;
        self.starvation.count_input(false);
        self.dispatch_request(now, request);
    }

    pub(super) fn dispatch_request(&mut self, now: Now, request: Request) {
        let reply_to = request.reply_to;
        if !self.admit_request(now, &request) {
            return;
        }
        let map = self.map_cache.get_map();
        let unknown_shard = [
            Some(request.body.get_shard()),
            request.body.get_imported_component().map(|id| id.shard),
        ]
        .into_iter()
        .flatten()
        .find(|shard| !map.shards.contains_key(shard))
        .filter(|_| !matches!(request.body, RequestBody::Control(_)));
        match request.body {
            RequestBody::Control(ControlRequest::GetClusterMap) => {
                // An operator needs the map to end an outage, although its token may be revoked too.
                let response =
                    if self.lease.is_held() || !map.is_rate_limited(request.principal.token) {
                        ControlResponse::ClusterMap(Box::new((**map).clone())).into()
                    } else {
                        let message = format!("node={} {NO_LEASE_MESSAGE}", self.config.node);
                        Response::Refused(RequestError::Conflict { message })
                    };
                self.send_response(now, reply_to, response);
            }
            RequestBody::Control(ControlRequest::PreviewRecovery { .. }) => {
                self.route_to_process(now, self.config.node, self.config.boot_id, request)
            }
            RequestBody::Control(
                ControlRequest::VouchForDisk { node, boot_id, .. }
                | ControlRequest::StartRecovery {
                    ticket: RecoveryTicket { node, boot_id, .. }, ..
                },
            ) => self.route_to_process(now, node, boot_id, request),
            _ if let Some(shard) = unknown_shard => {
                self.route_input(
                    now,
                    ShardId::CONTROL,
                    LeaderInput::UnknownShard { reply_to, shard },
                );
            }
            RequestBody::Backup(shard, BackupRequest::CapturedCut(holder, ..)) => {
                self.route_to_cut_holder(now, shard, holder, request)
            }
            RequestBody::Backup(shard, BackupRequest::Feed(holder, ..)) => {
                self.control_client.record_hourly_action(now, request.principal.token, FEED_ACTION);
                self.route_to_cut_holder(now, shard, holder, request)
            }
            // The gateway forwards it even if the control group has not confirmed its record.
            RequestBody::Backup(shard, BackupRequest::Cut(_, CutStep::Prepare))
                if shard != ShardId::CONTROL =>
            {
                self.control_client.record_action(
                    now,
                    request.principal.token,
                    CAPTURE_ACTION.into(),
                );
                self.route_input(now, shard, LeaderInput::Request(request))
            }
            _ => self.route_input(now, request.body.get_shard(), LeaderInput::Request(request)),
        }
    }

    /// Performs or forwards a request to the process `boot_id` of `node`. Naming the process keeps
    /// a repeated request from applying to a disk that the operator has not seen.
    fn route_to_process(&mut self, now: Now, node: NodeId, boot_id: u64, request: Request) {
        let reply_to = request.reply_to;
        let result = if node == self.config.node && boot_id == self.config.boot_id {
            match request.body {
                RequestBody::Control(ControlRequest::VouchForDisk { expiry_uptime_ms, .. }) => {
                    self.start_vouch(now, request, expiry_uptime_ms)
                }
                _ => self.enqueue_recovery_request(request),
            }
        } else if node == self.config.node {
            let message = format!("node={node} has restarted since boot_id={boot_id}");
            Err(RequestError::Conflict { message })
        } else if self.map_cache.get_map().nodes.contains_key(&node) {
            return self.peers.send_message(node, &PeerMessage::NodeRequest(request));
        } else {
            Err(RequestError::NotFound { message: format!("node={node} is not in the cluster") })
        };
        if let Err(error) = result {
            self.send_response(now, reply_to, Response::Refused(error));
        }
    }

    /// Makes clients resend the requests that `holder` may have lost.
    pub(super) fn reset_cut_routes(&mut self, holder: NodeId) {
        for shard in self.cut_holders.remove(&holder).unwrap_or_default() {
            self.routes.reset_route(shard);
        }
    }

    fn route_to_cut_holder(&mut self, now: Now, shard: ShardId, holder: NodeId, request: Request) {
        if holder == self.config.node {
            return self.deliver_input(now, shard, LeaderInput::Request(request));
        }
        let map = self.map_cache.get_map();
        if map.nodes.contains_key(&holder) && !map.down_nodes.contains(&holder) {
            self.peers.expect_reply(holder);
            if !self.peers.is_down(holder) {
                self.cut_holders.entry(holder).or_default().insert(shard);
                return self.peers.send_message(holder, &PeerMessage::NodeRequest(request));
            }
        }
        self.send_response(now, request.reply_to, Response::Refused(describe_lost_cut(shard)));
    }

    /// Returns whether `request` may proceed. Both the accepting node and the leader check this: either
    /// map may be the newer, and requests can reach a leader through many nodes.
    fn admit_request(&mut self, now: Now, request: &Request) -> bool {
        let (map, origin) = (self.map_cache.get_map(), request.reply_to.node);
        // A peer with an older map may relay a removed node's request. A refusal would deny the effect of
        // its earlier attempts, so it gets no response: that node stops, and its clients resend elsewhere.
        if origin != self.config.node && map.removed_nodes.contains(&origin) {
            return false;
        }
        let result = self
            .check_permission(request)
            .and_then(|()| self.request_rates.admit_request(now.monotonic, map, request));
        result
            .map_err(|error| self.send_response(now, request.reply_to, Response::Refused(error)))
            .is_ok()
    }

    fn check_permission(&self, request: &Request) -> Result<(), RequestError> {
        let token = request.principal.token;
        if self.map_cache.get_map().revoked_tokens.contains(&token)
            && request.reply_to.connection_id != HOST_CONNECTION_ID
        {
            return Err(RequestError::TokenRevoked {
                message: format!("token={token} has been revoked"),
            });
        }
        match &request.body {
            RequestBody::Control(body) => body.check_permission(request.principal),
            RequestBody::Backup(..) if !request.principal.is_operator => {
                let message = format!("token={token} is not an operator token");
                Err(RequestError::PermissionDenied { message })
            }
            RequestBody::Shard(..) | RequestBody::Backup(..) => Ok(()),
        }
    }

    /// Sends an input that originates on this node to the leader of `shard`.
    pub(super) fn route_input(&mut self, now: Now, shard: ShardId, input: LeaderInput) {
        let is_client_request = matches!(&input, LeaderInput::Request(request)
            if request.reply_to.connection_id != HOST_CONNECTION_ID);
        let target = self.routes.use_route(shard, is_client_request, || {
            let map = self.map_cache.get_map();
            let leader = match self.replica_leaders.get(&shard) {
                Some(&(leader, _)) => leader,
                None => map.shards.get(&shard)?.preferred_leader,
            };
            let is_down = self.peers.is_down(leader) || map.down_nodes.contains(&leader);
            (leader != self.config.node && !is_down).then_some(leader)
        });
        match target {
            Target::Local => self.deliver_input(now, shard, input),
            Target::Direct(node) if let Some(choice) = self.choose_relay(now, node, &input) => {
                self.send_relayed_frame(choice, node, shard, input)
            }
            Target::Direct(node) | Target::Relay(node) => {
                self.counters.forwarded_request_count += u64::from(is_client_request);
                if !matches!(input, LeaderInput::Frame { expects_reply: false, .. }) {
                    self.peers.expect_reply(node);
                }
                let may_relay = target == Target::Relay(node);
                self.peers.send_message(node, &PeerMessage::Input { shard, input, may_relay });
            }
            Target::Unresolved => {}
        }
    }

    fn deliver_input(&mut self, now: Now, shard: ShardId, input: LeaderInput) {
        if !self.workers.is_overloaded(shard) {
            self.workers.send_command(now, shard, Command::Deliver { shard, input });
        } else if let Some(refusal) = refuse_overload(input) {
            self.send_output(now, shard, refusal, &[]);
        }
    }

    pub(super) fn handle_peer_input(
        &mut self,
        now: Now,
        from: NodeId,
        shard: ShardId,
        input: LeaderInput,
        may_relay: bool,
    ) {
        if let LeaderInput::Request(request) = &input {
            if request.reply_to.node != from {
                self.response_relays.insert(request.reply_to.node, (from, true));
            } else if let Some((_, is_latest)) = self.response_relays.get_mut(&from) {
                *is_latest = false;
            }
            if !self.admit_request(now, request) {
                return;
            }
        }
        // An acknowledgement expects no reply, so it would not reveal that `next_hop` is down.
        if let LeaderInput::Frame { source, expects_reply: true, .. } = input
            && let Some(next_hop) = self.routes.get_target(source).get_next_hop()
            && next_hop != from
        {
            self.peers.expect_reply(next_hop);
        }
        if self.routes.get_target(shard) == Target::Local {
            self.deliver_input(now, shard, input);
        } else if may_relay && let Some((leader, _)) = self.find_live_leader(shard) {
            self.peers.send_message(leader, &PeerMessage::Input { shard, input, may_relay: false });
        } else {
            self.misrouted_inputs.insert((from, shard));
        }
    }

    pub(super) fn send_output(
        &mut self,
        now: Now,
        source: ShardId,
        output: Output,
        cuts: &[CutId],
    ) {
        match output {
            Output::Response { reply_to, response } => self.send_response(now, reply_to, response),
            Output::Frame { destination, payload, expects_reply, is_background } => {
                self.route_input(
                    now,
                    destination,
                    LeaderInput::Frame {
                        source,
                        payload,
                        expects_reply,
                        is_background,
                        cuts: cuts.to_vec(),
                    },
                );
            }
            Output::RecordActions(batch) => self.control_client.record_shard_actions(source, batch),
            Output::FetchModule(module) => self.control_client.fetch_module(source, module),
        }
    }

    pub(super) fn send_response(&mut self, now: Now, reply_to: ReplyAddress, response: Response) {
        if reply_to.node != self.config.node {
            let relay = self.response_relays.get(&reply_to.node).copied();
            // This node may not monitor the origin, which then counts as up despite a failed link.
            let next_hop = match relay {
                Some((relay, is_latest))
                    if self.peers.is_up(relay)
                        && (is_latest || !self.peers.is_up(reply_to.node)) =>
                {
                    relay
                }
                _ => reply_to.node,
            };
            self.peers.send_message(next_hop, &PeerMessage::Response { reply_to, response });
        } else if reply_to.connection_id != HOST_CONNECTION_ID {
            self.outputs.responses.push((reply_to, response));
        } else {
            match self.control_client.handle_response(now.monotonic, reply_to.request_id, response)
            {
                Some(ControlResult::Kernel(shard, answer)) => {
                    self.workers.send_command(now, shard, Command::DeliverAnswer { shard, answer })
                }
                Some(ControlResult::Registration { first_boot_id, last_shard }) => {
                    self.handle_registration(now, first_boot_id, last_shard)
                }
                None => {}
            }
        }
    }

    /// The remote leader of a local replica and its term, if that node is up.
    fn find_live_leader(&self, shard: ShardId) -> Option<(NodeId, u64)> {
        self.replica_leaders.get(&shard).copied().filter(|&(leader, _)| self.peers.is_up(leader))
    }

    /// A node that knows no leader stays silent. If it becomes the leader, it announces that.
    pub(super) fn answer_leader_query(&mut self, from: NodeId, shard: ShardId) {
        let leadership = match self.routes.get_target(shard) {
            Target::Local => self.replica_leaders.get(&shard).copied(),
            _ => self.find_live_leader(shard),
        };
        if let Some((leader, term)) = leadership {
            self.peers.send_message(from, &PeerMessage::Leader { shard, leader, term });
        }
    }

    pub(super) fn handle_leader_answer(
        &mut self,
        from: NodeId,
        shard: ShardId,
        leader: NodeId,
        term: u64,
    ) {
        if leader == self.config.node || !self.peers.is_up(from) {
            return;
        }
        if leader == from {
            self.routes.resolve_route(shard, Target::Direct(leader), term);
        } else if self.routes.get_target(shard) == Target::Unresolved {
            if self.peers.is_down(leader) {
                self.routes.resolve_route(shard, Target::Relay(from), term);
            } else {
                // The leader may be absent from this node's copy of the placement.
                self.peers.send_message(leader, &PeerMessage::LeaderQuery { shard });
                self.peers.expect_reply(leader);
            }
        }
    }

    pub(super) fn handle_leader_ready(&mut self, shard: ShardId, term: u64) {
        tracing::info!(%shard, term, "became the leader");
        let leader = self.config.node;
        self.replica_leaders.insert(shard, (leader, term));
        self.routes.resolve_route(shard, Target::Local, term);
        self.peers.broadcast_message(&PeerMessage::Leader { shard, leader, term });
        self.announce_failover(shard, term);
    }

    pub(super) fn handle_leadership_lost(&mut self, shard: ShardId) {
        tracing::info!(%shard, "lost the leadership");
        self.routes.handle_leadership_lost(shard);
        self.control_client.cancel_requests(shard);
        self.peers.broadcast_message(&PeerMessage::NotLeader { shard });
    }

    pub(super) fn send_route_resets(&mut self, now: Now) {
        for (shard, scope) in self.routes.take_resets() {
            let leader = match self.routes.get_target(shard) {
                Target::Local => Some(self.config.node),
                Target::Direct(node) => Some(node),
                Target::Relay(_) | Target::Unresolved => None,
            };
            self.outputs.route_resets.push((shard, leader));
            self.counters.route_reset_count += 1;
            if scope == ResetScope::Clients {
                continue;
            }
            if shard == ShardId::CONTROL {
                self.control_client.handle_route_reset(now.monotonic);
                self.is_report_due = true;
            } else {
                self.workers.broadcast_command(now, || Command::ResetRoute(shard));
            }
        }
    }

    pub(super) fn send_control_requests(&mut self, now: Now) {
        for request in self.control_client.take_due_requests(now.monotonic) {
            self.route_input(now, ShardId::CONTROL, LeaderInput::Request(request));
        }
    }

    /// Sends this turn's leader queries and redirects, each of them once.
    pub(super) fn send_routing_messages(&mut self) {
        for shard in self.routes.take_queries() {
            let Some(placement) = self.map_cache.get_map().shards.get(&shard) else { continue };
            for node in placement.iter_nodes().filter(|&node| node != self.config.node) {
                self.peers.send_message(node, &PeerMessage::LeaderQuery { shard });
            }
        }
        for (node, shard) in mem::take(&mut self.misrouted_inputs) {
            self.peers.send_message(node, &PeerMessage::NotLeader { shard });
        }
    }
}
