//! `vatwork cluster down`

use std::path::PathBuf;

use serde_json::json;
use vatwork_launcher::LocalCluster;

use crate::output::OutputOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that was given to `cluster up`
    #[arg(long, value_name = "DIRECTORY")]
    data_dir: PathBuf,
    #[command(flatten)]
    output: OutputOptions,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = LocalCluster::open(&std::env::current_exe()?, &arguments.data_dir)?;
    let node_count = cluster.count_running_nodes();
    cluster.stop()?;
    let total_count = cluster.get_node_ids().len();
    arguments.output.print_summary(
        &json!({ "stopped_node_count": node_count }),
        format_args!("Stopped {node_count} of {total_count} nodes. Their data is kept."),
    )
}
