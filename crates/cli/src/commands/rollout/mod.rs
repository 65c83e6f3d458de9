//! `vatwork rollout`. The cluster performs a rollout; these commands start, watch and control it.

mod planning;
mod report;
mod watch;

use anyhow::Result;
use vatwork_types::{RolloutId, rollout::RolloutCommand};

use self::watch::watch_rollout;
use crate::{connection::ConnectionOptions, output::OutputOptions};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Upgrade the selected components in stages, and halt if the new version is worse
    Start(planning::StartArguments),
    /// Wait until a rollout has ended, has halted or awaits its promotion
    Watch(RolloutOptions),
    /// Start the next stage of a rollout with --manual-promotion
    Promote(RolloutOptions),
    /// Continue an interrupted or halted rollout
    Resume {
        #[command(flatten)]
        options: RolloutOptions,
        /// End a halt, accepting the failures, traps and worse methods so far, or idle canaries
        #[arg(long)]
        force: bool,
    },
    /// End a rollout permanently; upgraded components stay upgraded
    Abort(RolloutOptions),
    /// Abort a rollout, and start another that restores its components' previous modules
    Rollback(planning::RollbackArguments),
    /// Show a rollout's progress, its canaries' methods, and what it has not upgraded
    Status(RolloutOptions),
    /// List rollouts, oldest first
    List(CommonOptions),
}

#[derive(clap::Args)]
pub struct CommonOptions {
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
pub struct RolloutOptions {
    /// The rollout's number
    #[arg(value_name = "ROLLOUT", value_parser = |text: &str| text.parse().map(RolloutId))]
    id: RolloutId,
    #[command(flatten)]
    common: CommonOptions,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Start(arguments) => planning::run_start(arguments),
        Command::Rollback(arguments) => planning::run_rollback(arguments),
        Command::Watch(options) => command_and_watch(options, None),
        Command::Promote(options) => command_and_watch(options, Some(RolloutCommand::Promote)),
        Command::Resume { options, force } => {
            command_and_watch(options, Some(RolloutCommand::Resume { force }))
        }
        Command::Abort(RolloutOptions { id, common }) => {
            common.connection.run_command(async |operator| {
                let rollout = operator.command_rollout(id, RolloutCommand::Abort).await?;
                report::print_status(operator, &rollout, &common.output).await
            })
        }
        Command::Status(RolloutOptions { id, common }) => {
            common.connection.run_command(async |operator| {
                report::print_status(operator, &operator.get_rollout(id).await?, &common.output)
                    .await
            })
        }
        Command::List(common) => common.connection.run_command(async |operator| {
            report::print_rollouts(&operator.list_rollouts().await?, &common.output)
        }),
    }
}

fn command_and_watch(
    RolloutOptions { id, common }: RolloutOptions,
    command: Option<RolloutCommand>,
) -> Result<()> {
    common.connection.run_without_timeout(async |operator| {
        if let Some(command) = command {
            common.connection.apply_timeout(operator.command_rollout(id, command)).await?;
        }
        watch_rollout(operator, id, &common).await
    })
}
