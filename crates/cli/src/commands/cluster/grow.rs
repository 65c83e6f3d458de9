//! `vatwork cluster grow`. Any run can continue an interrupted one.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde_json::json;
use vatwork_api::token::hash_token;
use vatwork_client::{Error, Operator};
use vatwork_types::{TokenId, control::ControlRequest, request::RequestError};

use super::token_renewal::{TokenRenewal, fetch_map, load_node_config};
use crate::{
    commands::token::load_key_config, connection::ConnectionOptions, output::OutputOptions,
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node.toml of the cluster's only node. Its private key is needed, unless --config is in
    /// the cluster's directory
    #[arg(long, value_name = "FILE")]
    node_config: Option<PathBuf>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub fn run(Arguments { node_config, output, connection }: Arguments) -> Result<()> {
    let labels = grow_cluster(node_config, &connection)?;
    let report = json!({ "other_revoked_tokens": labels });
    output.print_summary(&report, "The cluster has several nodes, and others join by themselves")
}

/// Returns the label of each token that it has revoked without renewing it.
pub fn grow_cluster(
    node_config: Option<PathBuf>,
    connection: &ConnectionOptions,
) -> Result<BTreeMap<TokenId, String>> {
    let config = connection.load_config()?;
    let config_path = connection.config.as_deref().expect("the configuration was loaded");
    // An interrupted run may have revoked the token.
    let members = connection.run_with_config(&config, async |operator| {
        Ok(Vec::from_iter(operator.get_client().get_topology().nodes.keys().copied()))
    });
    let node_config =
        load_node_config(node_config, connection, members.unwrap_or_default(), &BTreeSet::new())?;
    connection.run_with_config(&load_key_config(&node_config)?, async |operator| {
        let node = node_config.get_node();
        let map = connection.apply_timeout(fetch_map(operator, node)).await?;
        let has_one_node = map.nodes.len() == 1;
        let renewal = TokenRenewal::prepare(operator, node, &config, config_path, has_one_node);
        let Some(renewal) = connection.apply_timeout(renewal).await? else {
            return Ok(BTreeMap::new());
        };
        if let Some(refusal) = request_admission(operator, connection).await? {
            renewal.cancel()?;
            return Err(refusal).context("nothing has changed");
        }
        let mut tokens = map.tokens;
        tokens.retain(|_, record| has_one_node && record.secret_hash != hash_token(&config.token));
        eprintln!("Every token is revoked, because an image of the first node would accept it");
        for (token, record) in &tokens {
            let label = &record.label;
            eprintln!("Give {label:?} a new one with `vatwork token create --replaces {token}`");
        }
        let result = connection.apply_timeout(renewal.renew_token(operator)).await;
        result.context("--config has no valid token; repeat `vatwork cluster grow`")?;
        Ok(tokens.into_iter().map(|(token, record)| (token, record.label)).collect())
    })
}

/// Returns the refusal if no node has asked to join within the timeout.
async fn request_admission(
    operator: &Operator,
    connection: &ConnectionOptions,
) -> Result<Option<Error>> {
    let deadline = Instant::now() + Duration::from_secs(connection.timeout);
    let mut has_announced_wait = false;
    loop {
        let request = async {
            match operator.send_control(ControlRequest::AdmitSecondNode).await {
                Err(error @ Error::Refused(RequestError::Conflict { .. })) => Ok(Some(error)),
                result => result.map(|_| None),
            }
        };
        let refusal = connection.apply_timeout(request).await;
        match refusal.context("the tokens may be revoked; repeat `vatwork cluster grow`")? {
            Some(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            refusal => return Ok(refusal),
        }
        if !std::mem::replace(&mut has_announced_wait, true) {
            eprintln!("Waiting for an added node to start");
        }
    }
}
