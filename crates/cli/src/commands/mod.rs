//! The subcommands, one module each.

mod audit;
mod backup;
mod bench;
mod call;
mod check;
mod cluster;
mod completions;
mod contents;
mod continuous_backup;
mod dead_letters;
mod demo;
mod deploy;
mod generation;
mod inspect;
mod lifecycle;
mod list;
mod logs;
mod move_component;
mod node;
mod project;
mod rollout;
mod session;
mod stream;
mod tag;
mod token;
mod trace;
mod upgrade;
mod upgrade_impact;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a component project with an upgrade test
    New(project::new::Arguments),
    /// Build the project in the working directory into target/components/
    Build(project::build::Arguments),
    /// Build the project in the working directory and run its tests
    Test(project::build::TestArguments),
    /// Create a named component from a module
    Deploy(deploy::Arguments),
    /// Call a method and print its result as JSON
    Call(call::Arguments),
    /// Replace a component's module, keeping its durable state and references
    Upgrade(upgrade::Arguments),
    /// Upgrade a component to its previous module
    Rollback(upgrade::RollbackArguments),
    /// Upgrade many components in stages
    #[command(subcommand)]
    Rollout(rollout::Command),
    /// Rewrite a component's records in their current schema versions
    Migrate(crate::connection::ComponentOptions),
    /// Move a running component to another shard
    Move(move_component::Arguments),
    /// Hold a component's queue; no message is lost
    Suspend(crate::connection::ComponentOptions),
    /// Continue deliveries to a suspended component
    Resume(lifecycle::ResumeArguments),
    /// End a component permanently and delete its state
    Terminate(lifecycle::TerminateArguments),
    /// Store a module for components to spawn, and print its hash
    Upload(deploy::UploadArguments),
    /// Set, list and delete the module tags through which new components get the released version
    #[command(subcommand)]
    Tag(tag::Command),
    /// List components
    List(list::Arguments),
    /// Show a component's version, tables, interface and history
    Inspect(inspect::Arguments),
    /// Show a component's generation, which changes whenever its state may have been rewound
    Generation(crate::connection::ComponentOptions),
    /// Print a component's records as JSON, also while it is suspended
    State(contents::Arguments),
    /// List the messages and notifications that wait for a component
    Queue(contents::Arguments),
    /// Print a component's log
    Logs(logs::Arguments),
    /// Read the events that components append to a stream
    #[command(subcommand)]
    Stream(stream::Command),
    /// Follow one call across components: its log records, dead letters and pending handlers
    Trace(trace::Arguments),
    /// List, redeliver or discard a component's failed one-way messages
    DeadLetters(dead_letters::Arguments),
    /// Create, list and revoke access tokens
    #[command(subcommand)]
    Token(token::Command),
    /// List and close clients' sessions
    #[command(subcommand)]
    Session(session::Command),
    /// Print the log of operators' actions
    Audit(audit::Arguments),
    /// Save a consistent copy of a running cluster to a file
    Backup(backup::BackupArguments),
    /// Load a backup into a new cluster of any size
    Restore(backup::RestoreArguments),
    /// Recompute every reference count of a cluster or a backup, and find leaked cycles
    Recount(backup::RecountArguments),
    /// Start, stop, inspect and change a cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run a node
    #[command(subcommand)]
    Node(node::Command),
    /// Upgrade a hub and kill a node under load, on a temporary local cluster
    Demo(demo::Arguments),
    /// Run a workload, measure it and check its history
    Bench(bench::Arguments),
    /// Check a saved history against the guarantees
    Check(check::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::New(arguments) => project::new::run(arguments),
        Command::Build(arguments) => project::build::run(arguments),
        Command::Test(arguments) => project::build::run_test(arguments),
        Command::Deploy(arguments) => deploy::run(arguments),
        Command::Call(arguments) => call::run(arguments),
        Command::Upgrade(arguments) => upgrade::run(arguments),
        Command::Rollback(arguments) => upgrade::run_rollback(arguments),
        Command::Rollout(command) => rollout::run(command),
        Command::Migrate(arguments) => lifecycle::run_migrate(arguments),
        Command::Move(arguments) => move_component::run(arguments),
        Command::Suspend(arguments) => lifecycle::run_suspend(arguments),
        Command::Resume(arguments) => lifecycle::run_resume(arguments),
        Command::Terminate(arguments) => lifecycle::run_terminate(arguments),
        Command::Upload(arguments) => deploy::run_upload(arguments),
        Command::Tag(command) => tag::run(command),
        Command::List(arguments) => list::run(arguments),
        Command::Inspect(arguments) => inspect::run(arguments),
        Command::Generation(options) => generation::run(options),
        Command::State(arguments) => contents::run_state(arguments),
        Command::Queue(arguments) => contents::run_queue(arguments),
        Command::Logs(arguments) => logs::run(arguments),
        Command::Stream(command) => stream::run(command),
        Command::Trace(arguments) => trace::run(arguments),
        Command::DeadLetters(arguments) => dead_letters::run(arguments),
        Command::Token(arguments) => token::run(arguments),
        Command::Session(command) => session::run(command),
        Command::Audit(arguments) => audit::run(arguments),
        Command::Backup(arguments) => backup::run_backup(arguments),
        Command::Restore(arguments) => backup::run_restore(arguments),
        Command::Recount(arguments) => backup::run_recount(arguments),
        Command::Cluster(command) => cluster::run(command),
        Command::Node(command) => node::run(command),
        Command::Demo(arguments) => demo::run(arguments),
        Command::Bench(arguments) => bench::run(arguments),
        Command::Check(arguments) => check::run(arguments),
        Command::Completions(arguments) => completions::run(arguments),
    }
}
