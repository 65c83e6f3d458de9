//! Decides which groups this node may create.
//!
//! The founders of a group confirm to each other that it has no history, which is not enough if all
//! of them have lost their disks. So a kernel shard is founded only from a committed map, which
//! lists founders only until the shard has formed. The control group is founded from the computed
//! map, once a sample of the whole cluster, the witnesses, has shown that it has no committed one.
//!
//! A process that cannot have lost a replica needs only a majority of the founders. Each
//! process registers with the control group before it founds an initial shard, so the first one of
//! a node knows that, and any process knows it of the shards that are added after it registered.
//! For the control group itself, only an operator can. See `journal/design/founding.md`.
//!
//! Reinstalled witnesses look new too. So the first founder also needs a one-time permit from an
//! operator, and the control group's other founders wait for it. A sole founder's witnesses are its
//! seeds. A founder that an operator lets go on without the others needs a permit of its own.
//! See `journal/bugs/reinstalled-founders.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatwork_control::INITIAL_MAP_VERSION;
use vatwork_replication::WaitReason;
use vatwork_types::{
    NodeId, Now, ShardId,
    cluster_map::ClusterMap,
    status::{ReplicaRole, ReplicaSummary},
};

use super::Host;
use crate::{HostConfig, count_ticks, worker::Command};

const MAX_WITNESS_COUNT: usize = 20;
/// With this many confirmations, witnesses that are down are not awaited.
const SUFFICIENT_CONFIRMATION_COUNT: usize = 16;
pub(super) const WARNING_TICK_COUNT: u32 = count_ticks(Duration::from_secs(10));
pub(super) const PERMIT_WAIT_MESSAGE: &str = "waiting for a node of the existing cluster; if the \
    cluster has never run, run `vatwork node bootstrap` on this machine and restart the node";

/// What this process knows about the replicas of its node's earlier processes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Registration {
    #[default]
    NotRequested,
    Requested,
    Answered {
        is_first_process: bool,
        last_shard: ShardId,
    },
}

#[derive(Default)]
pub(super) struct Founding {
    /// The founders that have yet to show that the cluster is new.
    unconfirmed_witnesses: BTreeSet<NodeId>,
    confirmation_count: usize,
    is_permit_missing: bool,
    registration: Registration,
    is_disk_vouched_for: bool,
}

impl Founding {
    /// There are no witnesses unless the node is to found the control group.
    pub(super) fn new(config: &HostConfig, map: &ClusterMap) -> Self {
        if map.version != INITIAL_MAP_VERSION
            || !map.shards[&ShardId::CONTROL].founders.contains(&config.node)
        {
            return Self::default();
        }
        let nodes = Vec::from_iter(map.nodes.keys().copied());
        let sample =
            (0..MAX_WITNESS_COUNT).map(|index| nodes[index * nodes.len() / MAX_WITNESS_COUNT]);
        let seeds = config.seeds.keys().copied().filter(|_| nodes.len() == 1);
        let unconfirmed_witnesses =
            sample.chain(seeds).filter(|&node| node != config.node).collect();
        let is_permit_missing = nodes[0] == config.node && !config.has_bootstrap_permit;
        Self { unconfirmed_witnesses, is_permit_missing, ..Self::default() }
    }
}

impl Host {
    pub(super) fn found_groups(&mut self, now: Now) {
        let (config, map, founding) = (&self.config, self.map_cache.get_map(), &mut self.founding);
        if map.version > INITIAL_MAP_VERSION && founding.registration == Registration::NotRequested
        {
            founding.registration = Registration::Requested;
            self.control_client.register_founder(config.boot_id);
        }
        for (&shard, placement) in &map.shards {
            let is_new = match shard {
                ShardId::CONTROL => {
                    map.version == INITIAL_MAP_VERSION
                        && founding.unconfirmed_witnesses.is_empty()
                        && !founding.is_permit_missing
                }
                _ => map.version > INITIAL_MAP_VERSION,
            };
            let is_initial = config.bootstrap.is_initial_shard(shard);
            let may_be_lost = config.has_lost_store && is_initial;
            if !is_new || may_be_lost || !placement.founders.contains(&config.node) {
                continue;
            }
            let is_disk_current = match founding.registration {
                _ if shard == ShardId::CONTROL => false,
                Registration::Answered { is_first_process, last_shard } => {
                    shard > last_shard || (is_initial && is_first_process)
                }
                _ if is_initial => continue,
                _ => false,
            } || (founding.is_disk_vouched_for
                && (shard != ShardId::CONTROL || config.has_bootstrap_permit));
            self.workers.send_command(
                now,
                shard,
                Command::BootstrapGroup { shard, is_disk_current },
            );
        }
    }

    pub(super) fn handle_registration(
        &mut self,
        now: Now,
        first_boot_id: u64,
        last_shard: ShardId,
    ) {
        let is_first_process = first_boot_id == self.config.boot_id;
        self.founding.registration = Registration::Answered { is_first_process, last_shard };
        self.found_groups(now);
    }

    /// An operator has asserted that this process started from its node's latest disk. Returns the
    /// groups that stop waiting for a founder, and those that refuse, each with its reason.
    pub(super) fn vouch_for_founding(
        &mut self,
        now: Now,
        replicas: &[ReplicaSummary],
    ) -> (BTreeSet<ShardId>, BTreeMap<ShardId, String>) {
        let bootstrapping_replicas =
            replicas.iter().filter(|replica| replica.role == ReplicaRole::Bootstrapping);
        let mut shards = BTreeSet::from_iter(bootstrapping_replicas.map(|replica| replica.shard));
        if self.is_control_group_delayed() {
            shards.insert(ShardId::CONTROL);
        }
        let is_permit_missing = shards.contains(&ShardId::CONTROL)
            && self.map_cache.get_map().version == INITIAL_MAP_VERSION
            && !self.config.has_bootstrap_permit;
        let refusal = if self.config.has_lost_store || self.config.is_disk_copied {
            Some("the store was lost or copied, so the shard may exist; start its other nodes")
        } else {
            is_permit_missing.then_some(PERMIT_WAIT_MESSAGE)
        };
        if let Some(reason) = refusal {
            return (
                BTreeSet::new(),
                shards.into_iter().map(|shard| (shard, reason.into())).collect(),
            );
        }
        self.founding.is_disk_vouched_for = true;
        self.founding.unconfirmed_witnesses.clear();
        if self.map_cache.has_stored_map() {
            self.found_groups(now);
        }
        (shards, BTreeMap::new())
    }

    pub(super) fn is_witness(&self, peer: NodeId) -> bool {
        self.founding.unconfirmed_witnesses.contains(&peer)
    }

    /// `peer` has no committed map.
    pub(super) fn confirm_witness(&mut self, now: Now, peer: NodeId) {
        if self.founding.unconfirmed_witnesses.remove(&peer) {
            self.founding.confirmation_count += 1;
            self.found_groups(now);
        }
    }

    fn is_waiting_for_witnesses(&self) -> bool {
        !self.founding.unconfirmed_witnesses.is_empty()
            && self.map_cache.get_map().version == INITIAL_MAP_VERSION
    }

    pub(super) fn is_waiting_for_permit(&self) -> bool {
        self.founding.is_permit_missing
            && self.map_cache.get_map().version == INITIAL_MAP_VERSION
            && !self.has_control_replica()
    }

    /// A node that stopped just after founding has one, although its stored map is the initial one.
    pub(super) fn has_control_replica(&self) -> bool {
        let replicas = self.workers.get_summary().replicas;
        replicas.iter().any(|replica| replica.shard == ShardId::CONTROL)
    }

    fn is_control_group_delayed(&self) -> bool {
        self.is_waiting_for_permit()
            || (self.is_waiting_for_witnesses() && !self.has_control_replica())
    }

    pub(super) fn probe_witnesses(&mut self, now: Now) {
        let is_warning_due =
            self.tick_count > 0 && self.tick_count.is_multiple_of(WARNING_TICK_COUNT);
        if is_warning_due && self.is_waiting_for_permit() {
            tracing::warn!("{PERMIT_WAIT_MESSAGE}");
        }
        if !self.is_waiting_for_witnesses() {
            return;
        }
        let Founding { unconfirmed_witnesses: nodes, confirmation_count, .. } = &mut self.founding;
        if *confirmation_count >= SUFFICIENT_CONFIRMATION_COUNT
            && nodes.iter().all(|&node| self.peers.is_down(node))
        {
            nodes.clear();
            return self.found_groups(now);
        }
        nodes.iter().for_each(|&node| self.peers.send_probe(node));
        if is_warning_due {
            tracing::warn!(
                ?nodes,
                "waiting for these nodes to start; see `vatwork cluster status`"
            );
        }
    }

    /// The status of the control group's replica while the permit or the witnesses delay its creation.
    pub(super) fn summarize_witness_wait(&self) -> Option<ReplicaSummary> {
        (self.map_cache.has_stored_map() && self.is_control_group_delayed()).then(|| {
            let nodes = self.founding.unconfirmed_witnesses.clone();
            let waiting_for = Some(match self.is_waiting_for_permit() {
                true => PERMIT_WAIT_MESSAGE.to_owned(),
                false => WaitReason::BootstrapAnswers { nodes }.to_string(),
            });
            ReplicaSummary { shard: ShardId::CONTROL, waiting_for, ..ReplicaSummary::default() }
        })
    }
}
