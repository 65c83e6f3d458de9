//! `vatwork cluster`

mod administration;
mod status;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each node and shard, and what an unhealthy shard waits for
    Status(status::Arguments),
    /// Move every replica away from a node
    Drain(administration::DrainArguments),
    /// Let a drained node hold replicas again
    Undrain(administration::NodeArguments),
    /// Remove a drained node permanently
    Remove(administration::NodeArguments),
    /// Add shards for new components
    AddShard(administration::AddShardArguments),
    /// Assert that a restarted node has its latest disk. A false assertion can lose saved data
    Vouch(administration::NodeArguments),
    /// Restart a shard that has lost its majority from one node's replica. This can lose saved data
    ForceRecover(administration::ForceRecoverArguments),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Status(arguments) => status::run(arguments),
        Command::Drain(arguments) => administration::run_drain(arguments),
        Command::Undrain(arguments) => administration::run_undrain(arguments),
        Command::Remove(arguments) => administration::run_remove(arguments),
        Command::AddShard(arguments) => administration::run_add_shard(arguments),
        Command::Vouch(arguments) => administration::run_vouch(arguments),
        Command::ForceRecover(arguments) => administration::run_force_recover(arguments),
    }
}
