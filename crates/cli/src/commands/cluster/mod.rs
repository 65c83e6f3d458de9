//! `vatwork cluster`

mod administration;
mod certificates;
mod domains;
mod down;
mod grow;
mod init;
mod placement;
mod recover;
mod status;
mod token_renewal;
mod up;
mod upgrade;
mod version;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster on this machine, or restart its stopped nodes, and wait until it is ready
    Up(up::Arguments),
    /// Stop the cluster on this machine, keeping its data
    Down(down::Arguments),
    /// Generate credentials and configuration files for nodes on separate machines
    Init(init::Arguments),
    /// Let a one-node cluster admit the added nodes. This revokes every token, and renews that of --config
    Grow(grow::Arguments),
    /// Renew the nodes' certificates, or replace their authority
    #[command(subcommand)]
    Certificates(certificates::Command),
    /// Show each node and shard, and what an unhealthy shard waits for
    Status(status::Arguments),
    /// Show the version of the formats that the nodes use, or keep it from rising
    Version(version::Arguments),
    /// Switch every node to the binary that is staged in its data directory. This cannot be undone
    Upgrade(upgrade::Arguments),
    /// Move every replica away from a node
    Drain(administration::DrainArguments),
    /// Let a drained node hold replicas again
    Undrain(administration::NodeArguments),
    /// Remove a drained node permanently
    Remove(administration::NodeArguments),
    /// Add shards
    AddShard(administration::AddShardArguments),
    /// Move every component out of shards, which then get no new ones
    DrainShard(placement::DrainArguments),
    /// Let drained shards get components again
    UndrainShard(placement::ShardArguments),
    /// Show whether shards move components by themselves, or turn that on or off
    Placement(placement::PlacementArguments),
    /// Change the number of replicas of every shard
    SetReplicas(administration::SetReplicasArguments),
    /// Make the nodes of one failure domain lead every shard while they can
    SetPrimaryDomain(domains::Arguments),
    /// Assert that a waiting node has its latest disk. A false assertion can lose saved data
    Vouch(administration::VouchArguments),
    /// Remove lost nodes, and restart each shard that has lost its majority. This can lose saved data
    Recover(recover::Arguments),
    /// Give up the components of shards that cannot be recovered, and keep those of all others
    ReplaceShards(super::backup::ReplaceShardsArguments),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Up(arguments) => up::run(arguments),
        Command::Down(arguments) => down::run(arguments),
        Command::Init(arguments) => init::run(arguments),
        Command::Grow(arguments) => grow::run(arguments),
        Command::Certificates(command) => certificates::run(command),
        Command::Status(arguments) => status::run(arguments),
        Command::Version(arguments) => version::run(arguments),
        Command::Upgrade(arguments) => upgrade::run(arguments),
        Command::Drain(arguments) => administration::run_drain(arguments),
        Command::Undrain(arguments) => administration::run_undrain(arguments),
        Command::Remove(arguments) => administration::run_remove(arguments),
        Command::AddShard(arguments) => administration::run_add_shard(arguments),
        Command::DrainShard(arguments) => placement::run_drain(arguments),
        Command::UndrainShard(arguments) => placement::run_undrain(arguments),
        Command::Placement(arguments) => placement::run_placement(arguments),
        Command::SetReplicas(arguments) => administration::run_set_replicas(arguments),
        Command::SetPrimaryDomain(arguments) => domains::run_set_primary_domain(arguments),
        Command::Vouch(arguments) => administration::run_vouch(arguments),
        Command::Recover(arguments) => recover::run(arguments),
        Command::ReplaceShards(arguments) => super::backup::run_replace_shards(arguments),
    }
}
