//! `vatwork deploy` and `vatwork upload`

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Result, ensure};
use serde_json::json;
use vatwork_abi::services::Placement;
use vatwork_client::{DeploymentOutcome, EncodedArguments, Error, Operator, SpawnOptions};
use vatwork_types::{ComponentId, ShardId, hash_module, request::RequestError};

use crate::{connection::ConnectionOptions, input, output::OutputOptions, run_marker::RunMarker};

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
    /// Create the component in this shard
    #[arg(long)]
    shard: Option<u32>,
    /// Give the component a shard of its own
    #[arg(long, conflicts_with = "shard")]
    dedicated: bool,
}

#[derive(clap::Args)]
pub struct UploadArguments {
    /// A .wasm file
    module: PathBuf,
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

fn collect_labels(pairs: &[(String, String)]) -> Result<BTreeMap<String, String>> {
    let mut labels = BTreeMap::new();
    for (key, value) in pairs {
        ensure!(labels.insert(key.clone(), value.clone()).is_none(), "--label repeats key={key:?}");
    }
    Ok(labels)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { name, upload, labels, .. } = &arguments;
    let labels = collect_labels(labels)?;
    let (wasm, manifest) = input::read_module(&upload.module)?;
    let start_arguments = input::read_arguments(&arguments.arguments)?;
    let (module, placement) = (hash_module(&wasm), (arguments.shard, arguments.dedicated));
    let fingerprint = input::compute_fingerprint(&(module, &start_arguments, &labels, placement));
    let start_deployment = async |operator: &Operator| -> Result<_> {
        match operator.check_name_is_available(name).await {
            Ok(None) => {}
            Ok(Some(_)) => retract_failed_report(operator, name).await?,
            // A repetition continues, so that it finishes the reservation.
            Err(_) if operator.is_deployment_unfinished(name, &fingerprint).await? => {}
            Err(error) => return Err(error.into()),
        }
        operator.upload_module(wasm).await?;
        let shard = arguments.select_shard(operator).await?;
        let session = operator.get_pool().get_session(shard).await?;
        let start_arguments =
            EncodedArguments(input::resolve_references(operator, &session, start_arguments).await?);
        let options =
            SpawnOptions { labels, placement: Placement::Shard(shard.0), session: Some(session) };
        Ok(operator
            .deploy_with_fingerprint(name, module, &start_arguments, options, Some(fingerprint))
            .await?)
    };
    let connection = &upload.connection;
    connection.run_without_timeout(async |operator| {
        let (outcome, reservation) = connection.apply_timeout(start_deployment(operator)).await?;
        let component = match outcome {
            DeploymentOutcome::Created(deployment) => deployment.component,
            DeploymentOutcome::Repeated(component) => {
                eprintln!("Another run of this command has created {component}");
                component
            }
        };
        upload.output.print_summary(
            &json!({"name": name, "component": component, "module": module, "shard": component.shard}),
            format_args!(
                "Deployed {name} as {component}: {} {}, module {module:.12}",
                manifest.name, manifest.version
            ),
        )?;
        let marker = RunMarker::for_deployment(&reservation.key);
        marker.create_file();
        let reservation =
            connection.apply_timeout(operator.mark_deployment_reported(name, reservation)).await?;
        marker.remove_file()?;
        match connection.apply_timeout(operator.finish_deployment(name, reservation)).await {
            // The request may still commit, and a retry would then be a new deployment.
            Err(error) if !is_conflict(&error) => {
                eprintln!(
                    "warning: the deployment is complete, but the next run of this command may \
                     count as its repetition: {error}"
                );
                Ok(())
            }
            result => result,
        }
    })
}

/// Lets this run repeat one of this machine that failed while it marked its reservation as reported.
async fn retract_failed_report(operator: &Operator, name: &str) -> Result<()> {
    let has_failed = |key: &str| RunMarker::for_deployment(key).get_age().is_some();
    match operator.retract_deployment_report(name, has_failed).await? {
        Some(key) => RunMarker::for_deployment(&key).remove_file(),
        None => Ok(()),
    }
}

fn is_conflict(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(RequestError::Conflict { .. })))
}

impl Arguments {
    async fn select_shard(&self, operator: &Operator) -> Result<ShardId> {
        Ok(match self.shard {
            Some(shard) => ShardId(shard),
            // Repeating a failed deployment reuses its shard.
            None if self.dedicated => {
                operator.create_shard(&format!("deploy {}", self.name), true).await?
            }
            None => operator.get_client().get_topology().choose_shard()?,
        })
    }
}

pub fn run_upload(arguments: UploadArguments) -> Result<()> {
    let (wasm, _) = input::read_module(&arguments.module)?;
    arguments.connection.run_command(async |operator| {
        let module = operator.upload_module(wasm).await?;
        arguments.output.print_summary(&json!({"module": module}), module)
    })
}
