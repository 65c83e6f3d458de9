//! The state machine of the control group's leader.

mod administration;
mod audit;
mod backup_time;
mod cluster_version;
mod component_placement;
mod growth;
mod lease_groups;
mod module_tags;
mod names;
mod recovery;
mod registry;
mod restore;
mod rollouts;
mod sequences;
mod token_expiry;
mod tokens;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use vatwork_types::{
    MonotonicTime, NodeId, Now, ShardId,
    cluster_map::ClusterMap,
    control::{ControlRequest, ControlResponse},
    request::{Principal, ReplyAddress, RequestError, Response},
    state::{Overlay, StateReader},
    state_machine::{Batch, LeaderStateMachine, Output, SliceBudget, SliceReport},
};

use crate::{
    BootstrapConfig, ControlConfig, DEFAULT_REPLICA_COUNT, MapDelta, MembershipReport, NodeReport,
    link_health::LinkHealth,
    name_history::{load_history, quote_name, remove_predecessor},
    node_health::NodeHealth,
    placement::DeliveryRates,
    planner::Planner,
    schema,
    space_shortages::SpaceShortages,
    token_history,
};

/// The least time between planning steps, which limits the rate of new map versions.
const PLANNING_INTERVAL: Duration = Duration::from_millis(100);
/// Rates are collected for this long and then take effect together. Otherwise the first node to
/// report would appear to be the only busy one.
const RATE_COLLECTION_DURATION: Duration = Duration::from_secs(30);
const MAX_CHANGES_PER_STEP: usize = 4;
/// Added to the map's version when a cluster gains its second node. However many maps the first node
/// issues if it later runs alone on older files, the real cluster's is then newer.
const GROWTH_VERSION_STEP: u64 = 1 << 32;

pub struct Controller {
    config: ControlConfig,
    last_initial_shard: ShardId,
    founders: BTreeSet<NodeId>,
    state: Overlay,
    /// Runs ahead of commit.
    map: ClusterMap,
    /// Whether `map` may differ from `sealed_map`.
    is_map_dirty: bool,
    /// The map as of the last batch.
    sealed_map: Arc<ClusterMap>,
    /// Maps by the number of the batch that stores them.
    uncommitted_maps: VecDeque<(u64, Arc<ClusterMap>)>,
    sealed_batch_number: u64,
    applied_batch_number: u64,
    outputs: Vec<Output>,
    /// The latest report of each node since the last planning step.
    reports: BTreeMap<NodeId, NodeReport>,
    /// The latest report of a node that waits for `AdmitSecondNode`.
    waiting_node: Option<NodeReport>,
    staged_versions: cluster_version::StagedVersions,
    /// `AddShard` requests whose shard has no leader yet.
    shard_waiters: BTreeMap<ReplyAddress, ShardId>,
    health: NodeHealth,
    links: LinkHealth,
    shortages: SpaceShortages,
    rates: DeliveryRates,
    /// They replace `rates` at `rate_deadline`.
    collected_rates: DeliveryRates,
    rate_deadline: Option<MonotonicTime>,
    /// When to look for expired tokens again.
    expiry_deadline: Option<MonotonicTime>,
    needs_planning: bool,
    earliest_planning_time: MonotonicTime,
    /// When the modules served so far will have been sent at the permitted rate.
    module_transfer_end: MonotonicTime,
    uploads: registry::Uploads,
    /// A map version that enough nodes have confirmed, and when every lease from before it has expired.
    lease_wait: Option<(u64, MonotonicTime)>,
    /// The latest `NodeReport::durable_map_version` of each node.
    durable_map_versions: BTreeMap<NodeId, u64>,
}

/// The time, reply address and caller of the request being handled.
#[derive(Clone, Copy)]
struct RequestContext {
    now: Now,
    reply_to: ReplyAddress,
    principal: Principal,
}

impl Controller {
    /// `node` runs the controller. `bootstrap` is used only by the group's first leader.
    pub fn new(
        node: NodeId,
        config: ControlConfig,
        bootstrap: &BootstrapConfig,
        reader: Box<dyn StateReader>,
    ) -> Self {
        let mut state = Overlay::new(reader);
        let stored_map = schema::load_map(&state).map(Arc::new);
        let mut map =
            stored_map.as_deref().cloned().unwrap_or_else(|| bootstrap.create_initial_map());
        // No node may see a token without its client, so even the stored version gets it.
        bootstrap.assign_first_operator(&mut map);
        let committed_map = stored_map.is_some().then(|| (0, Arc::new(map.clone())));
        if schema::Table::IsReplicaCountChosen.get_row(&state, &[]) != Some(true) {
            // Version 1 allowed no more replicas than founders, so such a count was not a choice.
            if stored_map.is_some() && map.replica_count as usize == bootstrap.nodes.len() {
                map.replica_count = map.replica_count.max(DEFAULT_REPLICA_COUNT);
            }
            schema::Table::IsReplicaCountChosen.put_row(&mut state, &[], &true);
        }
        token_history::store_valid_tokens(&mut state, &map);
        let mut health = NodeHealth::default();
        health.set_reachability(node, true);
        Self {
            config,
            last_initial_shard: ShardId(bootstrap.shard_count),
            founders: bootstrap.nodes.keys().copied().collect(),
            state,
            map,
            is_map_dirty: true,
            sealed_map: stored_map.unwrap_or_default(),
            uncommitted_maps: committed_map.into_iter().collect(),
            sealed_batch_number: 0,
            applied_batch_number: 0,
            outputs: Vec::new(),
            reports: BTreeMap::new(),
            waiting_node: None,
            staged_versions: Default::default(),
            shard_waiters: BTreeMap::new(),
            health,
            links: LinkHealth::default(),
            shortages: SpaceShortages::default(),
            rates: DeliveryRates::new(),
            collected_rates: DeliveryRates::new(),
            rate_deadline: None,
            expiry_deadline: None,
            needs_planning: true,
            earliest_planning_time: MonotonicTime::default(),
            module_transfer_end: MonotonicTime::default(),
            uploads: registry::Uploads::default(),
            lease_wait: None,
            durable_map_versions: BTreeMap::new(),
        }
    }

    pub fn handle_request(
        &mut self,
        now: Now,
        reply_to: ReplyAddress,
        principal: Principal,
        request: ControlRequest,
    ) {
        let result = self.execute_request(RequestContext { now, reply_to, principal }, request);
        if let Some(response) = result.unwrap_or_else(|error| Some(Response::Refused(error))) {
            self.send_response(reply_to, response);
        }
    }

    /// Releases `response` with the next batch.
    pub fn send_response(&mut self, reply_to: ReplyAddress, response: Response) {
        self.outputs.push(Output::Response { reply_to, response });
    }

    /// Refuses the request of `reply_to` if `shard` does not exist. A node cannot decide that from
    /// its own map, which may be out of date.
    pub fn handle_unknown_shard(&mut self, reply_to: ReplyAddress, shard: ShardId) {
        if !self.map.shards.contains_key(&shard) {
            let error = RequestError::NotFound { message: format!("shard={shard} does not exist") };
            self.outputs.push(Output::Response { reply_to, response: Response::Refused(error) });
        }
    }

    pub fn handle_report(&mut self, now: MonotonicTime, mut report: NodeReport) {
        if self.map.removed_nodes.contains(&report.node) {
            return;
        }
        if !report.delivery_rates.is_empty() {
            // A stall lowers a shard's rate, but gives its node no capacity for more replicas.
            for (shard, rate) in mem::take(&mut report.delivery_rates) {
                let highest_rate = self.collected_rates.entry(shard).or_default();
                *highest_rate = rate.max(*highest_rate);
            }
            self.rate_deadline.get_or_insert(now + RATE_COLLECTION_DURATION);
        }
        self.staged_versions.record_report(now, &report);
        self.reports.insert(report.node, report);
        self.needs_planning = true;
    }

    /// The nodes whose liveness the host must monitor for the controller.
    pub fn iter_probed_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.health.iter_probed_nodes()
    }

    /// A peer counts as unreachable until this says otherwise.
    pub fn set_peer_reachability(&mut self, peer: NodeId, is_reachable: bool) {
        self.health.set_reachability(peer, is_reachable);
    }

    /// Returns the next committed version of the map.
    pub fn poll_committed_map(&mut self) -> Option<Arc<ClusterMap>> {
        let committed =
            self.uncommitted_maps.pop_front_if(|(number, _)| *number <= self.applied_batch_number);
        committed.map(|(_, map)| map)
    }

    /// `None` means that the response comes later.
    fn execute_request(
        &mut self,
        context: RequestContext,
        request: ControlRequest,
    ) -> Result<Option<Response>, RequestError> {
        request.check_permission(context.principal)?;
        // A node can report an action after the revocation of its token.
        if !matches!(request, ControlRequest::RecordActions(_)) {
            self.check_token(context)?;
        }
        let mut result = None;
        match request {
            ControlRequest::PutModule { wasm } => {
                return self.put_module(context, wasm).map(|()| None);
            }
            ControlRequest::GetModule { module, chunk_index } => {
                result = Some(self.get_module(context, module, chunk_index)?)
            }
            ControlRequest::BindName { name, component } => {
                self.bind_name(context, &name, component)?
            }
            ControlRequest::UnbindName { name, component } => {
                self.unbind_name(context, &name, component)?
            }
            ControlRequest::ExchangeReservation { name, expected_key, reservation } => {
                result = Some(self.exchange_reservation(&name, expected_key, reservation)?)
            }
            ControlRequest::ResolveName { name } => result = Some(self.resolve_name(&name)?),
            ControlRequest::GetNameHistory { name } => {
                let history = load_history(&self.state, &quote_name(&name));
                result = Some(ControlResponse::NameHistory(history))
            }
            ControlRequest::RemovePredecessor { name, component } => {
                remove_predecessor(&mut self.state, &quote_name(&name), component)
            }
            ControlRequest::ListNames { after, limit } => {
                result = Some(self.list_names(after, limit))
            }
            ControlRequest::AddShard { key, is_dedicated } => {
                return self.add_shard(context, &key, is_dedicated).map(|()| None);
            }
            ControlRequest::PutToken { token, record, client, lifetime_ms } => {
                self.put_token(context, token, record, client, lifetime_ms)?
            }
            ControlRequest::RevokeToken { token } => self.revoke_token(context, token)?,
            ControlRequest::SetDraining { node, is_draining } => {
                self.set_draining(context, node, is_draining)?
            }
            ControlRequest::SetAutomaticPlacement { is_enabled } => {
                self.set_automatic_placement(context, is_enabled)
            }
            ControlRequest::SetShardDraining { shard, is_draining } => {
                self.set_shard_draining(context, shard, is_draining)?
            }
            ControlRequest::SetPrimaryDomain { domain } => {
                self.set_primary_domain(context, domain)?
            }
            ControlRequest::SetReplicaCount { replica_count } => {
                self.set_replica_count(context, replica_count)?
            }
            ControlRequest::RemoveNode { node } => {
                if !self.map.removed_nodes.contains(&node) {
                    self.check_node_exists(node)?;
                }
                self.remove_node(context, node)?
            }
            ControlRequest::RemoveUnjoinedNode { node } => self.remove_node(context, node)?,
            ControlRequest::Rollout(request) => {
                let response = self.execute_rollout_request(context, *request)?;
                result = Some(ControlResponse::Rollout(response))
            }
            ControlRequest::RecordAction { key, action } => {
                self.record_action(context, &key, action)?
            }
            ControlRequest::RecordActions(batch) => self.record_actions(context, batch)?,
            ControlRequest::RecordShardActions(batch) => {
                self.record_shard_actions(context, batch)?
            }
            ControlRequest::ListAuditRecords { after, limit } => {
                result = Some(self.list_audit_records(context, after, limit))
            }
            ControlRequest::RegisterFounder { node, boot_id } => {
                result = Some(self.register_founder(node, boot_id))
            }
            ControlRequest::HoldVersion { is_held } => {
                result = Some(self.hold_version(context, is_held))
            }
            ControlRequest::GetCommittedClusterMap => {
                result = Some(ControlResponse::ClusterMap(Box::new(self.map.clone())))
            }
            ControlRequest::ListShards => {
                result = Some(ControlResponse::Shards(self.map.shards.keys().copied().collect()))
            }
            ControlRequest::AllocateSequence => result = Some(self.allocate_sequence()),
            ControlRequest::Sequenced { sequence, request } => {
                self.admit_sequence(sequence, &request)?;
                return self.execute_request(context, *request);
            }
            ControlRequest::RemoveLostNodes(removal) => self.begin_recovery(context, removal)?,
            ControlRequest::SetModuleTag { tag, module } => {
                self.set_module_tag(context, &tag, module)?
            }
            ControlRequest::RaiseVersion { version } => self.switch_version(context, version)?,
            ControlRequest::ConfirmBackup { unix_time_us } => {
                self.confirm_backup(context, unix_time_us)
            }
            ControlRequest::ClaimBackup { directory, expected } => {
                self.claim_backup(directory, expected)
            }
            ControlRequest::AdmitSecondNode => self.admit_second_node(context)?,
            ControlRequest::GetClusterMap
            | ControlRequest::VouchForDisk { .. }
            | ControlRequest::PreviewRecovery { .. }
            | ControlRequest::StartRecovery { .. } => {
                let message =
                    "this request is served by a node, not by the control group".to_owned();
                return Err(RequestError::Invalid { message });
            }
        }
        Ok(Some(result.map_or(Response::Done, Response::from)))
    }

    fn apply_report(&mut self, now: MonotonicTime, report: NodeReport) {
        let node = report.node;
        if self.map.nodes.insert(node, report.descriptor).is_none() {
            tracing::info!(%node, "node joined");
        }
        if self.map.down_nodes.remove(&node) {
            tracing::info!(%node, "node is up");
        }
        self.record_newest_version(node, report.newest_version);
        self.durable_map_versions.insert(node, report.durable_map_version);
        self.health.reset_node(node);
        for &peer in &report.unreachable_peers {
            if self.map.nodes.contains_key(&peer) && !self.map.down_nodes.contains(&peer) {
                self.health.start_probe(now, peer);
            }
        }
        for shard in report.shards_without_space {
            self.shortages.handle_report(now, shard, node);
        }
        for (shard, membership) in report.memberships {
            let MembershipReport { mut voters, target_version, history_number } = membership;
            let Some(mut placement) = self.map.shards.get(&shard).cloned() else { continue };
            if history_number < self.map.get_history_number(shard) || self.map.is_frozen(shard) {
                continue;
            }
            placement.founders.clear();
            let unreachable_target = (placement.replicas.difference(&voters).copied())
                .find(|target| placement.is_moving() && report.unreachable_peers.contains(target));
            let timeout = self.config.replacement_timeout;
            self.links.handle_report(now, timeout, shard, node, unreachable_target);
            // Until the group has recorded the target, a leader can still adopt an earlier one.
            if placement.replicas == voters && placement.target_version == target_version {
                placement.previous_replicas.clear();
            } else if !self.map.has_quorum(&placement) {
                // The group has a leader after all, so it can be repaired from its actual voters.
                voters.retain(|voter| self.map.nodes.contains_key(voter));
                placement.previous_replicas = voters;
            }
            self.map.shards.insert(shard, placement);
        }
    }

    /// Returns whether more changes may remain.
    fn update_placements(&mut self, now: MonotonicTime) -> bool {
        if self.rate_deadline.is_some_and(|deadline| deadline <= now) {
            self.rates = mem::take(&mut self.collected_rates);
            self.rate_deadline = (!self.rates.is_empty()).then(|| now + RATE_COLLECTION_DURATION);
        }
        let replacement_timeout = self.config.replacement_timeout;
        let failed_nodes =
            self.health.update_down_nodes(now, replacement_timeout, &mut self.map.down_nodes);
        self.links.remove_expired_links(now);
        self.shortages.remove_expired_reports(now);
        for _ in 0..MAX_CHANGES_PER_STEP {
            let planner = Planner::new(
                &self.map,
                &self.rates,
                failed_nodes,
                &self.links,
                &self.shortages,
                &self.config,
            );
            let Some((shard, placement)) = planner.find_next_change() else { return false };
            tracing::info!(%shard, ?placement, "placement changed");
            self.map.shards.insert(shard, placement);
        }
        true
    }
}

impl LeaderStateMachine for Controller {
    fn run_slice(&mut self, now: Now, _budget: SliceBudget) -> SliceReport {
        if self.get_next_deadline().is_none_or(|deadline| deadline > now.monotonic) {
            return SliceReport::default();
        }
        self.expiry_deadline = self.remove_expired_tokens(now);
        self.interrupt_unauthorized_rollouts(now);
        let now = now.monotonic;
        for report in mem::take(&mut self.reports).into_values() {
            match self.map.must_wait_for_admission(report.node) {
                true => self.waiting_node = Some(report),
                false => self.apply_report(now, report),
            }
        }
        self.add_shards_for_new_nodes();
        self.needs_planning = self.update_placements(now);
        self.raise_version();
        self.remove_unusable_lease_groups();
        self.abandon_blocked_shards();
        self.answer_shard_waiters();
        self.is_map_dirty = true;
        self.earliest_planning_time = now + PLANNING_INTERVAL;
        SliceReport::default()
    }

    fn get_next_deadline(&self) -> Option<MonotonicTime> {
        if self.needs_planning {
            return Some(self.earliest_planning_time);
        }
        let deadlines = [
            self.health.get_next_deadline(),
            self.links.get_next_deadline(),
            self.shortages.get_next_deadline(),
            self.rate_deadline,
            self.expiry_deadline,
        ];
        let deadline = deadlines.into_iter().flatten().min()?;
        Some(deadline.max(self.earliest_planning_time))
    }

    fn take_batch(&mut self, _now: Now) -> Option<Batch> {
        self.advance_uploads();
        let number = self.sealed_batch_number + 1;
        if mem::take(&mut self.is_map_dirty) && self.map != *self.sealed_map {
            lease_groups::record_former_groups(&self.sealed_map, &mut self.map);
            let has_grown = self.sealed_map.nodes.len() == 1 && self.map.nodes.len() > 1;
            self.map.version += if has_grown { GROWTH_VERSION_STEP } else { 1 };
            schema::store_map_delta(
                &mut self.state,
                &MapDelta::from_maps(&self.sealed_map, &self.map),
            );
            self.sealed_map = Arc::new(self.map.clone());
            self.uncommitted_maps.push_back((number, self.sealed_map.clone()));
            self.needs_planning = true;
        }
        if self.outputs.is_empty() && self.state.get_unsealed_bytes() == 0 {
            return None;
        }
        self.sealed_batch_number = number;
        Some(Batch {
            number,
            write_set: self.state.seal_batch(number),
            outputs: mem::take(&mut self.outputs),
        })
    }

    fn handle_applied(&mut self, _now: Now, batch_number: u64) {
        self.applied_batch_number = batch_number;
        self.state.handle_applied(batch_number);
    }
}

/// Checks that the value `text` of `parameter` is 1 to `max_bytes` long.
fn check_length(parameter: &str, text: &str, max_bytes: usize) -> Result<(), RequestError> {
    if (1..=max_bytes).contains(&text.len()) {
        return Ok(());
    }
    let message = format!("{parameter} has length={} bytes, expected 1 to {max_bytes}", text.len());
    Err(RequestError::Invalid { message })
}

/// Caps the `limit` of a list request.
fn get_page_size(limit: u32) -> usize {
    limit.min(500) as usize
}
