//! `vatwork cluster version`

use anyhow::Result;
use vatwork_client::Error;
use vatwork_types::{
    cluster_map::ClusterMap,
    control::{ControlRequest, ControlResponse},
};

use crate::{
    connection::ConnectionOptions,
    output::{OutputOptions, format_list},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// Keep the version from rising, so that upgraded nodes can be rolled back
    #[arg(long, conflicts_with = "release")]
    hold: bool,
    /// Let the version rise once every node supports a later one. A rise cannot be undone
    #[arg(long)]
    release: bool,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub fn run(Arguments { hold, release, output, connection }: Arguments) -> Result<()> {
    connection.run_command(async |operator| {
        let map = match hold || release {
            true => {
                match operator.send_control(ControlRequest::HoldVersion { is_held: hold }).await? {
                    Some(ControlResponse::ClusterMap(map)) => *map,
                    response => return Err(Error::from_unexpected_response(response).into()),
                }
            }
            false => operator.get_committed_cluster_map().await?,
        };
        output.print_summary(&map.format, describe_version(&map))
    })
}

/// The cluster version, and what keeps it from rising.
pub fn describe_version(ClusterMap { format, nodes, down_nodes, .. }: &ClusterMap) -> String {
    let hold = if format.is_held { ", and is held" } else { "" };
    let summary = format!("The cluster version is {}{hold}", format.version);
    if format.upgraded_nodes.is_empty() {
        return summary;
    }
    let is_awaited =
        |node: &&_| !format.upgraded_nodes.contains_key(node) || down_nodes.contains(node);
    match format_list(nodes.keys().filter(is_awaited)) {
        awaited_nodes if awaited_nodes.is_empty() => {
            format!("{summary}; every node supports a later one")
        }
        awaited_nodes => {
            format!("{summary}; a later one needs these nodes up and upgraded: {awaited_nodes}")
        }
    }
}
