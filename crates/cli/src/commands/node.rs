//! `vatwork node`

use std::path::PathBuf;

use vatwork_node::{BuildFormats, NodeConfig, NodeSettings, exit_with_supervisor, run_node};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one node in the foreground, until SIGTERM or SIGINT
    Run(Box<RunArguments>),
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
}

pub fn run(command: Command) -> anyhow::Result<()> {
    run_with_formats(command, BuildFormats::CURRENT)
}

pub fn run_with_formats(
    Command::Run(arguments): Command,
    formats: BuildFormats,
) -> anyhow::Result<()> {
    if arguments.supervised {
        exit_with_supervisor();
    }
    run_node(&NodeConfig::load(arguments.config.as_deref(), arguments.settings)?, formats)
}
