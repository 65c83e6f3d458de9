//! `vatwork cluster up`

use std::path::PathBuf;

use anyhow::Context;
use serde_json::json;
use vatwork_launcher::{AdmissionRequired, ClusterDirectory, ClusterOptions, LocalCluster};

use super::{grow::grow_cluster, init::ShapeArguments};
use crate::{connection::ConnectionOptions, output::OutputOptions};

#[derive(clap::Args)]
pub struct Arguments {
    /// Directory for the cluster's configuration, credentials and data
    #[arg(long, value_name = "DIRECTORY")]
    data_dir: PathBuf,
    /// Number of nodes; an existing cluster grows to it, and growth from one node revokes every
    /// token and renews that of client.toml [default: 3, or the existing number]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    nodes: Option<u32>,
    #[command(flatten)]
    shape: ShapeArguments,
    #[command(flatten)]
    output: OutputOptions,
    /// Flags of `vatwork node run`, for every node that this command starts
    #[arg(last = true, value_name = "NODE_FLAGS")]
    node_arguments: Vec<String>,
}

const DEFAULT_NODE_COUNT: u32 = 3;
const GROWTH_TIMEOUT_S: u64 = 60;

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let binary = std::env::current_exe()?;
    let is_new = LocalCluster::open(&binary, &arguments.data_dir).is_err();
    if is_new {
        arguments.shape.inherit_authority(&ClusterDirectory::new(&arguments.data_dir))?;
    }
    let node_count = arguments.nodes.unwrap_or(if is_new { DEFAULT_NODE_COUNT } else { 1 });
    let cluster = LocalCluster::create(ClusterOptions {
        shard_count: arguments.shape.shards,
        replica_count: arguments.shape.replicas,
        node_arguments: arguments.node_arguments,
        ..ClusterOptions::new(binary, arguments.data_dir, node_count)
    })?;
    let result = cluster.start_all_nodes().or_else(|error| {
        error.downcast::<AdmissionRequired>()?;
        let config = Some(cluster.get_client_config_path());
        grow_cluster(None, &ConnectionOptions { config, timeout: GROWTH_TIMEOUT_S })?;
        cluster.start_all_nodes()
    });
    let node_count = cluster.count_running_nodes();
    let client_config = cluster.get_client_config_path().display().to_string();
    // `cluster status` and the recovery commands need the nodes of a cluster that is not ready.
    let address = cluster.get_client_address(cluster.get_node_ids()[0])?;
    cluster.detach();
    result.context("the cluster is not ready; the nodes that started are left running")?;
    let quoted_path = shlex::try_quote(&client_config)?;
    let report = json!({ "node_count": node_count, "client_config": client_config });
    arguments.output.print_report(&report, |text| {
        text.add_line(format_args!("The {node_count}-node cluster is ready. To use it:"));
        text.add_line(format_args!("  export VATWORK_CONFIG={quoted_path}"));
        text.add_line(format_args!("Its dashboard is at https://{address}/dashboard"));
    })
}
