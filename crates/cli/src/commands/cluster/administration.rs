//! `vatwork cluster drain`, `undrain`, `remove`, `add-shard`, `set-replicas`, `vouch` and `force-recover`

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail};
use serde_json::json;
use vatwork_client::{Operator, SHARD_PROPAGATION_TIMEOUT, generate_key};
use vatwork_launcher::ClusterDirectory;
use vatwork_types::{
    NodeId, ShardId,
    control::{ControlRequest, ControlResponse},
    status::{NodeStatus, ReplicaSummary},
};

use super::{
    certificates::REVOCATION_STEPS,
    status::{NODE_STATUS_TIMEOUT, describe_missing_replicas, fetch_node_status},
};
use crate::{
    connection::ConnectionOptions,
    output::{OutputOptions, format_list},
};

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's ID
    node: u32,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
pub struct DrainArguments {
    #[command(flatten)]
    target: NodeArguments,
    /// Return without waiting for the replicas to move
    #[arg(long)]
    no_wait: bool,
}

#[derive(clap::Args)]
pub struct AddShardArguments {
    /// How many shards to add
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1024))]
    count: u32,
    /// Reserve the shards for components deployed with --shard
    #[arg(long)]
    dedicated: bool,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
pub struct SetReplicasArguments {
    /// Replicas per shard, from 1 to 5
    count: u32,
    /// Return without waiting for the replicas to be added or removed
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
pub struct VouchArguments {
    #[command(flatten)]
    target: NodeArguments,
    /// Confirm that saved messages can be lost if the node's disk was wiped or rolled back
    #[arg(long, required = true)]
    accept_data_loss: bool,
}

#[derive(clap::Args)]
pub struct ForceRecoverArguments {
    /// The shard whose other replicas are permanently lost
    shard: u32,
    #[command(flatten)]
    survivor: NodeArguments,
    /// Confirm that saved messages which the node's replica lacks will be lost
    #[arg(long, required = true)]
    accept_data_loss: bool,
}

impl NodeArguments {
    fn print_state(&self, state: &str) -> Result<()> {
        let report = json!({"node": self.node, "state": state});
        self.output.print_summary(&report, format_args!("Node {} is {state}", self.node))
    }

    fn run_request(&self, request: ControlRequest, new_state: &str) -> Result<()> {
        self.connection.run_command(async |operator| {
            operator.send_control(request).await?;
            self.print_state(new_state)
        })
    }
}

pub fn run_drain(DrainArguments { target, no_wait }: DrainArguments) -> Result<()> {
    let (node, connection) = (NodeId(target.node), &target.connection);
    let request = ControlRequest::SetDraining { node, is_draining: true };
    if no_wait {
        return target.run_request(request, "draining");
    }
    connection.run_without_timeout(async |operator| {
        connection.apply_timeout(operator.send_control(request)).await?;
        let mut replica_count = usize::MAX;
        while replica_count > 0 {
            let progress = wait_for_fewer_replicas(operator, node, replica_count);
            replica_count = connection.apply_timeout(progress).await?;
            eprintln!("Replicas on node {node}: {replica_count}");
        }
        target.print_state("drained")
    })
}

/// Returns the number of replicas on `node` once it is below `limit`.
async fn wait_for_fewer_replicas(operator: &Operator, node: NodeId, limit: usize) -> Result<usize> {
    loop {
        let replica_count =
            operator.get_committed_cluster_map().await?.iter_node_shards(node).count();
        if replica_count < limit {
            return Ok(replica_count);
        }
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
    }
}

pub fn run_set_replicas(arguments: SetReplicasArguments) -> Result<()> {
    let SetReplicasArguments { count: replica_count, no_wait, output, connection } = arguments;
    connection.run_without_timeout(async |operator| {
        let request = ControlRequest::SetReplicaCount { replica_count };
        connection.apply_timeout(operator.send_control(request)).await?;
        let (mut pending_count, mut warning) = (usize::MAX, None);
        while !no_wait && pending_count > 0 {
            let progress = wait_for_resized_shards(operator, replica_count, pending_count);
            (pending_count, warning) = connection.apply_timeout(progress).await?;
            eprintln!("Shards left to change: {pending_count}");
        }
        warning.inspect(|warning| eprintln!("Warning: {warning}"));
        let summary = format_args!("The replica count is {replica_count}");
        output.print_summary(&json!({"replica_count": replica_count}), summary)
    })
}

/// Returns the number of shards that have yet to reach `replica_count`, as far as the nodes allow,
/// once it is below `limit`, and any warning about missing replicas.
async fn wait_for_resized_shards(
    operator: &Operator,
    replica_count: u32,
    limit: usize,
) -> Result<(usize, Option<String>)> {
    loop {
        let map = operator.get_committed_cluster_map().await?;
        let sizes = map.get_attainable_replica_count()..=replica_count as usize;
        let pending_shards = map.shards.values().filter(|placement| {
            placement.is_moving() || !sizes.contains(&placement.replicas.len())
        });
        let pending_count = pending_shards.count();
        if map.replica_count == replica_count && pending_count < limit {
            return Ok((pending_count, describe_missing_replicas(&map)));
        }
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
    }
}

pub fn run_undrain(target: NodeArguments) -> Result<()> {
    let request = ControlRequest::SetDraining { node: NodeId(target.node), is_draining: false };
    target.run_request(request, "active")
}

/// Also revokes the node's certificate, if the client's configuration is in the cluster's directory.
pub fn run_remove(target: NodeArguments) -> Result<()> {
    let node = NodeId(target.node);
    let config_path = std::path::absolute(target.connection.config.clone().unwrap_or_default())?;
    let directory = ClusterDirectory::new(config_path.parent().unwrap_or(&config_path));
    let is_own_directory =
        directory.get_client_config_path() == config_path && directory.is_initialized();
    // Only the directory can tell a node that has never started from a mistyped ID.
    let is_issued = is_own_directory
        && directory.get_next_node_id().is_ok_and(|next_node| (1..next_node.0).contains(&node.0));
    let request = match is_issued {
        true => ControlRequest::RemoveUnjoinedNode { node },
        false => ControlRequest::RemoveNode { node },
    };
    target.run_request(request, "removed")?;
    let revocation = match is_own_directory {
        true => directory.revoke_node(node),
        false => Err(anyhow!("--config is not the client.toml of the cluster's directory")),
    };
    match revocation {
        Ok(()) => eprintln!("{REVOCATION_STEPS}"),
        Err(error) => eprintln!(
            "Warning: clients still trust its certificate: {error:#}. Run `vatwork cluster \
             certificates revoke DIRECTORY {node}`."
        ),
    }
    Ok(())
}

/// Also returns the uptime of `node` by which a command that starts now times out. That is `None`
/// for releases 0.1 and 0.2, which accept neither an expiry nor a log position.
async fn fetch_status_and_expiry(
    connection: &ConnectionOptions,
    operator: &Operator,
    node: NodeId,
) -> Result<(NodeStatus, Option<u64>)> {
    let start_time = Instant::now();
    let status = fetch_node_status(operator, node).await?;
    let remaining_ms = connection
        .timeout
        .saturating_mul(1000)
        .saturating_sub(start_time.elapsed().as_millis() as u64);
    let is_old_release =
        ["0.1.", "0.2."].iter().any(|prefix| status.installation.version.starts_with(prefix));
    let expiry_uptime_ms = (!is_old_release).then(|| status.uptime_ms.saturating_add(remaining_ms));
    Ok((status, expiry_uptime_ms))
}

pub fn run_vouch(arguments: VouchArguments) -> Result<()> {
    let NodeArguments { node, output, connection } = arguments.target;
    let node = NodeId(node);
    connection.run_command(async |operator| {
        let (NodeStatus { boot_id, .. }, expiry_uptime_ms) =
            fetch_status_and_expiry(&connection, operator, node).await?;
        let request = ControlRequest::VouchForDisk { node, boot_id, expiry_uptime_ms };
        let shards = match operator.send_control_to_node(node, request).await? {
            Some(ControlResponse::VouchedShards(shards)) => shards,
            response => bail!("unexpected response {response:?}"),
        };
        let summary = match shards.is_empty() {
            true => format!("Node {node} resumed no replica"),
            false => format!("Node {node} resumed its replicas of shards {}", format_list(&shards)),
        };
        output.print_summary(&json!({"node": node, "shards": shards}), summary)
    })
}

/// The node whose replica has rows and the shard's newest log, if that is newer than `survivor`'s.
/// A fenced replica counts, because it can be of the same history as a `survivor` that is not fenced.
fn find_newer_replica(
    statuses: &BTreeMap<NodeId, NodeStatus>,
    survivor: &ReplicaSummary,
) -> Option<NodeId> {
    let replicas = statuses.iter().flat_map(|(&node, status)| {
        (status.replicas.iter())
            .filter(|replica| replica.shard == survivor.shard && replica.has_state)
            .map(move |replica| ((replica.last_term, replica.last_index), node))
    });
    let (position, node) = replicas.max()?;
    (position > (survivor.last_term, survivor.last_index)).then_some(node)
}

pub fn run_force_recover(arguments: ForceRecoverArguments) -> Result<()> {
    let NodeArguments { node, output, connection } = arguments.survivor;
    let (node, shard) = (NodeId(node), ShardId(arguments.shard));
    connection.run_command(async |operator| {
        let (NodeStatus { boot_id, replicas, .. }, expiry_uptime_ms) = fetch_status_and_expiry(&connection, operator, node).await?;
        let replica = replicas.iter().find(|replica| replica.shard == shard);
        let statuses = operator.survey_cluster(None, NODE_STATUS_TIMEOUT).await?.statuses;
        let all_replicas = statuses.values().flat_map(|status| &status.replicas).chain(replica);
        if let Some(leader) =
            all_replicas.filter(|replica| replica.shard == shard).find_map(|replica| replica.leader)
        {
            bail!("shard={shard} is unchanged: it has a leader on node={leader}");
        }
        if let Some(newer_node) = replica.and_then(|replica| find_newer_replica(&statuses, replica)) {
            let is_fenced = statuses[&newer_node].replicas.iter().any(|replica| replica.shard == shard && replica.is_fenced());
            let alternative = if is_fenced { ". Its replica is fenced: to keep another history instead, stop that node first" } else { "" };
            bail!("shard={shard} is unchanged: node={newer_node} has a newer log, so recover from that node{alternative}");
        }
        let log_position = expiry_uptime_ms.and(replica).map(|replica| (replica.last_term, replica.last_index));
        let request = ControlRequest::ForceSoleVoter { node, boot_id, shard, log_position, expiry_uptime_ms };
        operator.send_control_to_node(node, request).await?;
        let summary = format!(
            "Node {node} is now the only voter of shard {shard}. The shard serves once every other \
             shard has confirmed its state; see `vatwork cluster status`"
        );
        output.print_summary(&json!({"node": node, "shard": shard}), summary)
    })
}

pub fn run_add_shard(arguments: AddShardArguments) -> Result<()> {
    arguments.connection.run_command(async |operator| {
        let mut shards = Vec::new();
        for _ in 0..arguments.count {
            shards.push(operator.create_shard(&generate_key(), arguments.dedicated).await?);
        }
        if let Some(&last_shard) = shards.last() {
            operator.wait_for_shard_propagation(last_shard, SHARD_PROPAGATION_TIMEOUT).await?;
        }
        let summary = format!("Added shards: {}", format_list(&shards));
        arguments.output.print_summary(&json!({"shards": shards}), summary)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fenced_replica_is_newer_than_any_survivor_with_a_shorter_log() {
        let create_replica = |last_index, is_fenced: bool| ReplicaSummary {
            last_index,
            has_state: true,
            waiting_for: is_fenced.then(|| "This replica is fenced".to_owned()),
            ..Default::default()
        };
        let status = NodeStatus { replicas: vec![create_replica(9, true)], ..Default::default() };
        let statuses = BTreeMap::from([(NodeId(1), status)]);
        assert_eq!(find_newer_replica(&statuses, &create_replica(5, false)), Some(NodeId(1)));
        assert_eq!(find_newer_replica(&statuses, &create_replica(5, true)), Some(NodeId(1)));
    }
}
