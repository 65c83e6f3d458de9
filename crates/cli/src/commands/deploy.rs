//! `vatwork deploy` and `vatwork upload`

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use vatwork_abi::ModuleHash;
use vatwork_client::{
    Deployment, DeploymentIdentity, DeploymentOutcome, EncodedArguments, Operator, Placement,
    SpawnOptions,
};
use vatwork_types::{ComponentId, ShardId};

use crate::{
    connection::{ConnectionOptions, resolve_component},
    input,
    output::OutputOptions,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The new component's name
    #[arg(value_parser = parse_name)]
    name: String,
    #[command(flatten)]
    upload: UploadArguments,
    /// Arguments of the component's start: JSON, @FILE, or - for standard input
    #[arg(default_value = "{}")]
    arguments: String,
    /// Attach a label; may be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = input::parse_label)]
    labels: Vec<(String, String)>,
    /// Create the component in this shard, and pin it there
    #[arg(long)]
    shard: Option<u32>,
    /// Create the component in the shard of this one, so that calls between them take one commit
    #[arg(long, value_name = "COMPONENT", conflicts_with_all = ["shard", "dedicated"])]
    near: Option<String>,
    /// Give the component a shard of its own
    #[arg(long, conflicts_with = "shard")]
    dedicated: bool,
    /// Take the name from this terminated or lost component
    #[arg(long, value_name = "COMPONENT_ID")]
    replaces: Option<ComponentId>,
}

#[derive(Serialize)]
struct Report<'a> {
    name: &'a str,
    component: ComponentId,
    module: ModuleHash,
    shard: ShardId,
    /// An earlier, equal run has created `component`.
    is_repetition: bool,
    is_live: bool,
}

impl<'a> Report<'a> {
    fn new(name: &'a str, component: ComponentId, module: ModuleHash) -> Self {
        let shard = component.shard;
        Self { name, component, module, shard, is_repetition: false, is_live: true }
    }
}

#[derive(clap::Args)]
pub struct UploadArguments {
    /// A .wasm file, an uploaded module's hash, or tag:NAME
    module: String,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// A name must be usable as a URL path segment and as a `COMPONENT` argument.
fn parse_name(name: &str) -> Result<String> {
    let is_allowed = |character: char| character.is_alphanumeric() || "-_.".contains(character);
    ensure!(
        name.starts_with(char::is_alphanumeric) && name.chars().all(is_allowed),
        "expected a letter or digit, followed by letters, digits, '-', '_' or '.'"
    );
    ensure!(name.parse::<ComponentId>().is_err(), "a name cannot have the form of a component ID");
    Ok(name.to_owned())
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { name, upload, labels, .. } = &arguments;
    let labels = input::collect_labels(labels)?;
    let source = input::ModuleSource::read(&upload.module)?;
    let start_arguments = input::read_arguments(&arguments.arguments)?;
    let (module, placement) = (source.get_hash(), (arguments.shard, arguments.dedicated));
    let replaces = arguments.replaces;
    let request = (module, &start_arguments, &labels, placement, replaces);
    // Without --near, the fingerprint is the one that earlier releases have stored.
    let fingerprint = match &arguments.near {
        Some(near) => input::compute_fingerprint(&(request, near)),
        None => input::compute_fingerprint(&request),
    };
    let identity = DeploymentIdentity { name, replaces, fingerprint: Some(&fingerprint) };
    upload.connection.run_command(async |operator| {
        // A refused or repeated run uploads nothing, and adds no dedicated shard.
        if let Some(component) = operator.find_deployment(identity).await? {
            return arguments.report_repetition(operator, component, module).await;
        }
        let module = source.store_module(operator).await?;
        let shard = arguments.select_shard(operator).await?;
        let session = operator.get_pool().get_session(shard).await?;
        let start_arguments =
            EncodedArguments(operator.resolve_references(&session, start_arguments).await?);
        let placement = arguments.shard.map_or(Placement::InitialShard(shard.0), Placement::Shard);
        let options = SpawnOptions { labels, placement, session: Some(session) };
        match operator.deploy_once(identity, module, &start_arguments, options).await? {
            DeploymentOutcome::Created(Deployment { component, .. }) => {
                upload.output.print_summary(
                    &Report::new(name, component, module),
                    format_args!(
                        "Deployed {name} as {component}: {}module {module:.12}",
                        source.describe_version()
                    ),
                )
            }
            DeploymentOutcome::Repeated(component) => {
                arguments.report_repetition(operator, component, module).await
            }
        }
    })
}

impl Arguments {
    async fn report_repetition(
        &self,
        operator: &Operator,
        component: ComponentId,
        module: ModuleHash,
    ) -> Result<()> {
        let (name, is_live) = (&self.name, operator.is_live(component).await?);
        let shard = operator.get_client().find_host(component).await?;
        let status = match is_live {
            true => "is live".to_owned(),
            false => format!("has ended; to create another, pass --replaces {component}"),
        };
        self.upload.output.print_summary(
            &Report { is_repetition: true, is_live, shard, ..Report::new(name, component, module) },
            format_args!(
                "Nothing to do: an equal run deployed {name} as {component}, which {status}"
            ),
        )
    }

    async fn select_shard(&self, operator: &Operator) -> Result<ShardId> {
        let placement = match &self.near {
            Some(name) => Placement::Near(resolve_component(operator, name).await?),
            None => self.shard.map_or(Placement::Any, Placement::Shard),
        };
        Ok(match operator.resolve_placement(placement).await? {
            Some(shard) => shard,
            // Repeating a failed deployment reuses its shard.
            None if self.dedicated => {
                operator.create_shard(&format!("deploy {}", self.name), true).await?
            }
            None => operator.choose_shard(self.replaces).await?,
        })
    }
}

pub fn run_upload(arguments: UploadArguments) -> Result<()> {
    let source = input::ModuleSource::read(&arguments.module)?;
    arguments.connection.run_command(async |operator| {
        let module = source.store_module(operator).await?;
        arguments.output.print_summary(&json!({"module": module}), module)
    })
}
