//! `vatwork cluster init`

use std::{num::NonZeroU16, path::PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use vatwork_launcher::{ClusterDirectory, ClusterShape, NodeSpecification};
use vatwork_node::{Address, Member};
use vatwork_types::NodeId;

use crate::output::OutputOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// One DNS name or IP address per node; `@DOMAIN` names its failure domain, such as a rack
    #[arg(required = true, value_name = "HOST[@DOMAIN]")]
    hosts: Vec<String>,
    /// Directory for the generated files
    #[arg(long, value_name = "DIRECTORY")]
    output_dir: PathBuf,
    /// Add the hosts to the cluster that is already in the output directory
    #[arg(long, conflicts_with_all = ["shards", "replicas", "successor_of"])]
    add: bool,
    /// Port for gRPC and HTTP
    #[arg(long, value_name = "PORT", default_value = "7400")]
    client_port: NonZeroU16,
    /// Port for other nodes
    #[arg(long, value_name = "PORT", default_value = "7401")]
    peer_port: NonZeroU16,
    /// Address that each node binds, such as 0.0.0.0 [default: its HOST]
    #[arg(long, value_name = "HOST")]
    listen_host: Option<String>,
    #[command(flatten)]
    shape: ShapeArguments,
    #[command(flatten)]
    output: OutputOptions,
}

#[derive(clap::Args)]
pub(super) struct ShapeArguments {
    /// Kernel shards of a new cluster [default: 2 per node up to 8 nodes, otherwise 1 per node]
    #[arg(long, value_name = "COUNT")]
    pub shards: Option<u32>,
    /// Replicas per shard of a new cluster, once it has that many nodes, at most 5 [default: 3]
    #[arg(long, value_name = "COUNT")]
    pub replicas: Option<u32>,
    /// The directory of an earlier cluster, with its ca-key.pem. That cluster's clients then trust
    /// the new one, and the new one refuses its nodes
    #[arg(long, value_name = "DIRECTORY")]
    successor_of: Option<PathBuf>,
}

impl ShapeArguments {
    /// Precedes the creation of a cluster in `directory`.
    pub fn inherit_authority(&self, directory: &ClusterDirectory) -> Result<()> {
        let Some(path) = &self.successor_of else { return Ok(()) };
        (directory.inherit_authority(&ClusterDirectory::new(path)))
            .with_context(|| format!("cannot use --successor-of={path:?}"))
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let directory = ClusterDirectory::new(&arguments.output_dir);
    arguments.shape.inherit_authority(&directory)?;
    let node_ids = (directory.get_next_node_id()?.0..).map(NodeId);
    let nodes = std::iter::zip(&arguments.hosts, node_ids)
        .map(|(host, id)| {
            specify_node(&arguments, id, host).with_context(|| format!("invalid host={host:?}"))
        })
        .collect::<Result<Vec<_>>>()?;
    if arguments.add {
        directory.add_nodes(&nodes)?;
    } else {
        let shape = ClusterShape {
            shard_count: arguments.shape.shards,
            replica_count: arguments.shape.replicas,
        };
        directory.initialize_cluster(shape, &nodes)?;
    }
    print_result(&directory, &nodes, !arguments.add, &arguments.output)
}

fn specify_node(arguments: &Arguments, id: NodeId, text: &str) -> Result<NodeSpecification> {
    let (host, failure_domain) = text.split_once('@').unwrap_or((text, text));
    ensure!(!text.trim_end().ends_with('@'), "the failure domain after `@` is empty");
    let member = Member {
        id,
        peer_address: join_address(host, arguments.peer_port)?,
        client_address: join_address(host, arguments.client_port)?,
        failure_domain: failure_domain.to_owned(),
    };
    let get_listen_address =
        |port| arguments.listen_host.as_deref().map(|host| join_address(host, port)).transpose();
    Ok(NodeSpecification {
        member,
        peer_listen_address: get_listen_address(arguments.peer_port)?,
        client_listen_address: get_listen_address(arguments.client_port)?,
    })
}

fn join_address(host: &str, port: NonZeroU16) -> Result<Address> {
    let address =
        if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") };
    Ok(address.try_into()?)
}

fn print_result(
    directory: &ClusterDirectory,
    nodes: &[NodeSpecification],
    is_new_cluster: bool,
    output: &OutputOptions,
) -> Result<()> {
    let client_config = directory.get_client_config_path().display().to_string();
    let added_count = nodes.len();
    let rows = nodes.iter().map(|NodeSpecification { member, .. }| {
        let path = directory.get_node_directory(member.id).display().to_string();
        (member.id, member.peer_address.get_host(), path)
    });
    let nodes =
        rows.clone().map(|(id, host, path)| json!({"node": id, "host": host, "directory": path}));
    let report = json!({"client_config": client_config, "nodes": Vec::from_iter(nodes)});
    let replica_count = directory.load_cluster_file()?.replica_count as usize;
    let missing_count = replica_count.saturating_sub(directory.list_nodes().len());
    output.print_report(&report, |text| {
        text.add_line("Copy each directory to its machine:");
        rows.for_each(|(_, host, path)| text.add_line(format_args!("  {path} -> {host}")));
        if is_new_cluster {
            text.add_line("On the first one, run `vatwork node bootstrap --config DIRECTORY/node.toml` once.");
        }
        text.add_line("Then run `vatwork node run --config DIRECTORY/node.toml` on each.");
        if !is_new_cluster && directory.list_nodes().len() == added_count + 1 {
            text.add_line("The cluster has one node, so then run `vatwork cluster grow`. That revokes every token.");
        }
        text.add_line(format_args!("Clients use {client_config}, which holds the operator token."));
        if missing_count > 0 {
            text.add_line(format_args!(
                "Warning: shards have fewer than {replica_count} replicas until `cluster init --add` adds {missing_count} more."
            ));
        }
    })
}
