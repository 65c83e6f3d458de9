//! The subcommands, one module each.

mod cluster;
mod completions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start, stop, inspect and change a cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Cluster(command) => cluster::run(command),
        Command::Completions(arguments) => completions::run(arguments),
    }
}
