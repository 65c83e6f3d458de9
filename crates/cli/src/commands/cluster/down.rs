//! `vatwork cluster down`

use std::path::PathBuf;

use serde_json::json;
use vatwork_launcher::LocalCluster;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that was given to `cluster up`
    #[arg(long, value_name = "DIRECTORY")]
    data_dir: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = LocalCluster::open(&std::env::current_exe()?, &arguments.data_dir)?;
    let node_count = cluster.count_running_nodes();
    cluster.stop()?;
    if arguments.json {
        println!("{}", json!({ "stopped_node_count": node_count }));
    } else {
        println!(
            "Stopped {node_count} of {} nodes. Their data is kept.",
            cluster.get_node_ids().len()
        );
    }
    Ok(())
}
