//! `vatwork rollout`

mod cluster;
mod driver;
mod planning;
mod report;
mod search;

use anyhow::{Result, bail};
use vatwork_types::{
    RolloutId,
    rollout::{RolloutState, Transition},
};

use self::{cluster::Cluster, driver::Driver};
use crate::{connection::ConnectionOptions, output::OutputOptions};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Upgrade the selected components: canaries first, then the rest in batches
    Start(planning::StartArguments),
    /// Continue a rollout whose command has ended
    Resume {
        #[command(flatten)]
        options: RolloutOptions,
        /// Continue a halted rollout, accepting the failures and traps so far, or idle canaries
        #[arg(long)]
        force: bool,
    },
    /// End a rollout permanently; upgraded components stay upgraded
    Abort(RolloutOptions),
    /// Abort a rollout, and start another that restores its components' previous modules
    Rollback(planning::RollbackArguments),
    /// Show a rollout's progress, failures and skipped components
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

impl CommonOptions {
    fn run_command(&self, command: impl AsyncFnOnce(Cluster<'_>) -> Result<()>) -> Result<()> {
        let connection = &self.connection;
        connection
            .run_without_timeout(async |operator| command(Cluster { operator, connection }).await)
    }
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
        Command::Resume { options: RolloutOptions { id, common }, force } => {
            common.run_command(async |cluster| {
                let mut driver = Driver::load(cluster, id).await?;
                if force {
                    driver.end_halt().await?;
                }
                finish_rollout(cluster, driver, &common.output).await
            })
        }
        Command::Abort(RolloutOptions { id, common }) => common.run_command(async |cluster| {
            cluster.apply_transition(&cluster.get_rollout(id).await?, Transition::Abort).await?;
            report::print_status(cluster, id, &common.output).await
        }),
        Command::Status(RolloutOptions { id, common }) => common
            .run_command(async |cluster| report::print_status(cluster, id, &common.output).await),
        Command::List(common) => common.run_command(async |cluster| {
            report::print_rollouts(&cluster.list_rollouts().await?, &common.output)
        }),
    }
}

/// Drives a rollout until it stops, prints its status, and fails unless it has completed.
async fn finish_rollout(
    cluster: Cluster<'_>,
    driver: Driver<'_>,
    output: &OutputOptions,
) -> Result<()> {
    let rollout = driver.run().await?;
    let id = rollout.id;
    report::print_status(cluster, id, output).await?;
    match rollout.state {
        RolloutState::Completed => Ok(()),
        RolloutState::Halted { reason } => bail!(
            "rollout={id} is halted: {reason}; undo it with `vatwork rollout rollback {id}`, or \
             continue with `vatwork rollout resume {id} --force`"
        ),
        RolloutState::Planning => bail!(
            "rollout={id} has an incomplete plan and has upgraded nothing; abort it and start another"
        ),
        state => bail!("rollout={id} is {}", report::get_state_name(&state)),
    }
}
