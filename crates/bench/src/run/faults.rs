//! Injects faults into the local cluster under load, one at a time.

use std::time::Duration;

use anyhow::{Context as _, Result};
use clap::{Args, ValueEnum};
use rand::seq::IteratorRandom;
use tokio::time::sleep;
use vatwork_client::Operator;
use vatwork_launcher::LocalCluster;
use vatwork_types::{NodeId, status::ReplicaRole};

use crate::{
    options::parse_seconds,
    run::{spare_shards::choose_spare_majority, target::LocalTarget},
    workload::{Context, Random},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    /// SIGKILL a node, then restart it
    Kill,
    /// SIGSTOP a node, then resume it
    Pause,
    /// Cut a node off from its peers but not from clients, then reconnect it
    Partition,
    /// SIGKILL a node, then restart it with an empty disk
    Wipe,
    /// SIGKILL a node, then restart it with an earlier copy of its disk
    Rollback,
    /// SIGKILL two nodes of a shard in which nothing is deployed, then restart them
    LoseShard,
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Faults")]
pub struct FaultOptions {
    /// Inject these faults in turn into leaders' nodes. The run is extended until each has occurred
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    pub faults: Vec<FaultKind>,
    /// Time from the start of the measured period to the first fault
    #[arg(long, value_name = "SECONDS", default_value = "3", requires = "faults")]
    #[arg(value_parser = |text: &str| parse_seconds(text, 0.0))]
    pub fault_delay: Duration,
    /// Time from each fault to its repair
    #[arg(long, value_name = "SECONDS", default_value = "4", requires = "faults")]
    #[arg(value_parser = |text: &str| parse_seconds(text, 0.0))]
    pub fault_duration: Duration,
    /// Time from the recovery of every node to the next fault
    #[arg(long, value_name = "SECONDS", default_value = "3", requires = "faults")]
    #[arg(value_parser = |text: &str| parse_seconds(text, 0.0))]
    pub fault_interval: Duration,
}

/// Injects each kind of fault once, and then more until `end_us`.
pub(crate) async fn inject_faults(
    context: &Context,
    target: &LocalTarget,
    options: &FaultOptions,
    end_us: u64,
) -> Result<()> {
    let mut random = context.create_random();
    for (index, kind) in options.faults.iter().cycle().enumerate() {
        if index == 0 {
            sleep(options.fault_delay).await;
        } else if index >= options.faults.len() && context.clock.get_time_us() >= end_us {
            break;
        }
        let nodes = match kind {
            FaultKind::LoseShard => {
                let topology = context.client.refresh_topology().await?;
                choose_spare_majority(&topology, &context.spare_shards)?.into()
            }
            _ => vec![choose_leader(context, &mut random).await?],
        };
        let node = nodes[0];
        target.faulty_nodes.replace(nodes);
        let fault = Fault { context, target, node, duration: options.fault_duration };
        fault.inject_and_repair(*kind).await?;
        let recovery = target.run_blocking(LocalCluster::wait_until_ready).await;
        recovery.with_context(|| format!("no recovery from fault={kind:?} of node={node}"))?;
        target.faulty_nodes.take();
        context.report_progress(format!("Node {node} has caught up"));
        sleep(options.fault_interval).await;
    }
    Ok(())
}

/// Chooses the leader of a random shard, or its first replica if it has none. The replicas are
/// asked, because the topology's leader hints can be stale after an earlier fault.
async fn choose_leader(context: &Context, random: &mut Random) -> Result<NodeId> {
    let topology = context.client.refresh_topology().await?;
    let shard = topology.iter_kernel_shards().choose(random).context("the cluster has no shard")?;
    let nodes = &topology.shards[&shard].replicas;
    for &node in nodes {
        let Ok(status) = Operator::new(&context.client).get_node_status(node).await else {
            continue;
        };
        if status
            .replicas
            .iter()
            .any(|replica| (replica.shard, replica.role) == (shard, ReplicaRole::Leader))
        {
            return Ok(node);
        }
    }
    nodes.first().copied().with_context(|| format!("shard={shard} has no replica"))
}

struct Fault<'a> {
    context: &'a Context,
    target: &'a LocalTarget,
    node: NodeId,
    duration: Duration,
}

impl Fault<'_> {
    async fn inject_and_repair(&self, kind: FaultKind) -> Result<()> {
        let Self { target, node, .. } = *self;
        match kind {
            FaultKind::Kill => {
                self.begin_fault("killed", LocalCluster::kill_node).await?;
                self.run_step("restarted", LocalCluster::start_node).await
            }
            FaultKind::Pause => {
                self.begin_fault("paused", LocalCluster::pause_node).await?;
                self.run_step("resumed", LocalCluster::resume_node).await
            }
            FaultKind::Partition => {
                self.begin_fault("partitioned", isolate_node).await?;
                self.run_step("reconnected", |cluster, _| cluster.heal_partitions()).await
            }
            FaultKind::Wipe => {
                self.begin_fault("killed", LocalCluster::kill_node).await?;
                target.run_blocking(move |cluster| cluster.wipe_disk(node)).await?;
                self.run_step("restarted with an empty disk", LocalCluster::start_node).await
            }
            FaultKind::LoseShard => {
                let nodes = target.faulty_nodes.borrow().clone();
                let apply_to_nodes = |operation: fn(&LocalCluster, NodeId) -> Result<()>| {
                    let nodes = nodes.clone();
                    move |cluster: &LocalCluster, _| {
                        nodes.iter().try_for_each(|node| operation(cluster, *node))
                    }
                };
                self.begin_fault("and a peer killed", apply_to_nodes(LocalCluster::kill_node))
                    .await?;
                self.run_step("and a peer restarted", apply_to_nodes(LocalCluster::start_node))
                    .await
            }
            FaultKind::Rollback => {
                let copy =
                    self.begin_fault("paused for a disk copy", LocalCluster::save_disk).await?;
                self.begin_fault("killed", LocalCluster::kill_node).await?;
                target.run_blocking(move |cluster| cluster.roll_back_disk(&copy)).await?;
                self.run_step("restarted with the older disk", LocalCluster::start_node).await
            }
        }
    }

    /// Runs `operation`, then waits for the fault's duration.
    async fn begin_fault<T: Send + 'static>(
        &self,
        description: &str,
        operation: impl FnOnce(&LocalCluster, NodeId) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let output = self.run_step(description, operation).await?;
        sleep(self.duration).await;
        Ok(output)
    }

    async fn run_step<T: Send + 'static>(
        &self,
        description: &str,
        operation: impl FnOnce(&LocalCluster, NodeId) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let node = self.node;
        let time_us = self.context.progress.add_marker(&format!("Node {node} {description}"), true);
        self.context.recorder.record(vatwork_checker::Event::FaultInjected { time_us });
        self.target.run_blocking(move |cluster| operation(cluster, node)).await
    }
}

fn isolate_node(cluster: &LocalCluster, node: NodeId) -> Result<()> {
    let mut peers = cluster.get_node_ids();
    peers.retain(|peer| *peer != node);
    cluster.partition(&[node], &peers)
}
