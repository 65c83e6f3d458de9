//! `vatwork cluster drain`, `undrain`, `remove`, `add-shard`, `set-replicas` and `vouch`

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use serde_json::json;
use vatwork_client::{Operator, SHARD_PROPAGATION_TIMEOUT, generate_key};
use vatwork_launcher::ClusterDirectory;
use vatwork_types::{
    NodeId, ShardId,
    cluster_map::CONTROL_REPLICA_COUNT,
    control::{ControlRequest, ControlResponse},
    status::NodeStatus,
};

use super::{
    certificates::REVOCATION_STEPS,
    status::{describe_missing_replicas, fetch_node_status},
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
        let pending_shards = map.shards.iter().filter(|(shard, placement)| {
            let size = placement.replicas.len();
            let has_extra_voters = **shard == ShardId::CONTROL && size == CONTROL_REPLICA_COUNT;
            placement.is_moving() || !(sizes.contains(&size) || has_extra_voters)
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
    let directory = find_cluster_directory(&target.connection);
    // Only the directory can tell a node that has never started from a mistyped ID.
    let issued_nodes = directory.as_ref().and_then(|directory| directory.list_issued_nodes().ok());
    let is_issued = issued_nodes.is_some_and(|nodes| nodes.contains(&node));
    let request = match is_issued {
        true => ControlRequest::RemoveUnjoinedNode { node },
        false => ControlRequest::RemoveNode { node },
    };
    target.run_request(request, "removed")?;
    revoke_certificate(directory.as_ref(), node);
    Ok(())
}

/// The directory of `cluster init` or `cluster up`, if the client's configuration is the one in it.
pub(super) fn find_cluster_directory(connection: &ConnectionOptions) -> Option<ClusterDirectory> {
    let config_path = std::path::absolute(connection.config.as_ref()?).ok()?;
    let directory = ClusterDirectory::new(config_path.parent()?);
    (directory.get_client_config_path() == config_path && directory.is_initialized())
        .then_some(directory)
}

/// Prints what the operator has yet to do, so that clients stop trusting the removed `node`.
fn revoke_certificate(directory: Option<&ClusterDirectory>, node: NodeId) {
    let revocation = match directory {
        Some(directory) => directory.revoke_node(node),
        None => Err(anyhow!("--config is not the client.toml of the cluster's directory")),
    };
    match revocation {
        Ok(()) => eprintln!("{REVOCATION_STEPS}"),
        Err(error) => eprintln!(
            "Warning: clients still trust its certificate: {error:#}. Run `vatwork cluster \
             certificates revoke DIRECTORY {node}`."
        ),
    }
}

/// Also returns the uptime of `node` by which a command that starts now times out. That is `None`
/// for releases 0.1 and 0.2, which accept no expiry.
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
