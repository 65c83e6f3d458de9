//! `vatwork node`

use std::{fs::DirBuilder, os::unix::fs::DirBuilderExt, path::PathBuf};

use anyhow::ensure;
use vatwork_node::{
    BuildFormats, ClusterFile, NodeConfig, NodeSettings, prepare_switch, run_node,
    write_bootstrap_permit,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one node in the foreground, until SIGTERM or SIGINT
    Run(Box<RunArguments>),
    /// Let a founder create the cluster at its next start. Never use it for a replacement
    Bootstrap(Box<BootstrapArguments>),
}

#[derive(clap::Args)]
pub struct BootstrapArguments {
    /// TOML file with the founder's settings; flags override it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    settings: NodeSettings,
}

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct RunArguments {
    /// TOML file with the node's settings; flags override it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    settings: NodeSettings,
    /// Exit if standard input ends before its first byte
    #[arg(long, hide = true)]
    supervised: bool,
    /// Only check the settings and compile modules, for the running node that has staged this binary
    #[arg(long, hide = true)]
    prepare_switch: bool,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    run_with_formats(command, BuildFormats::CURRENT)
}

fn permit_bootstrap(arguments: BootstrapArguments) -> anyhow::Result<()> {
    let config = NodeConfig::load(arguments.config.as_deref(), arguments.settings)?;
    let (node, cluster) = (config.get_node(), ClusterFile::load(&config.cluster_file)?);
    ensure!(
        cluster.nodes.iter().any(|member| member.id == node),
        "node={node} is not in cluster_file={:?}, so it can only join the cluster",
        config.cluster_file
    );
    DirBuilder::new().recursive(true).mode(0o700).create(&config.data_dir)?;
    write_bootstrap_permit(&config.data_dir)?;
    eprintln!(
        "Node {node} may create the cluster at its next start, unless it finds that one exists"
    );
    Ok(())
}

pub fn run_with_formats(command: Command, formats: BuildFormats) -> anyhow::Result<()> {
    let arguments = match command {
        Command::Run(arguments) => arguments,
        Command::Bootstrap(arguments) => return permit_bootstrap(*arguments),
    };
    let config = NodeConfig::load(arguments.config.as_deref(), arguments.settings)?;
    if arguments.prepare_switch {
        return prepare_switch(&config, formats);
    }
    run_node(&config, formats, arguments.supervised)
}
