//! `vatwork cluster recover`. The nodes plan and decide; the command only asks, so any run can
//! continue an interrupted one.

mod preview;

use std::{
    collections::BTreeSet,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use tokio::time::{sleep, timeout};
use vatwork_client::{ClientConfig, Error, Operator};
use vatwork_types::{
    NodeId,
    control::{ControlRequest, ControlResponse},
    recovery::{LEASE_WAIT_DURATION, RecoveryPlan},
    request::RequestError,
};

use super::token_renewal::{TokenRenewal, load_node_config};
use crate::{
    commands::token::load_key_config,
    connection::ConnectionOptions,
    output::{OutputOptions, format_list},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Longer than a node waits for the others' answers, for the previous request and then for this one.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
/// A node that has just failed can still count as a leader, and one that has just started as silent.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    /// The nodes that will never return. Omit it if all run, but most have lost a shard's data
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    lost_nodes: Vec<u32>,
    /// Perform the plan, and lose what only the lost nodes had saved. Without it, only show the plan
    #[arg(long)]
    accept_data_loss: bool,
    /// The node.toml of a remaining node. Its private key is needed if the control group has lost
    /// its majority, unless --config is in the cluster's directory
    #[arg(long, value_name = "FILE")]
    node_config: Option<PathBuf>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// A recovery through one connection.
struct Recovery<'a> {
    arguments: &'a Arguments,
    operator: &'a Operator,
    /// They are asked in turn, starting with the last one that answered.
    nodes: Vec<NodeId>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (connection, lost_nodes) = (&arguments.connection, arguments.list_lost_nodes());
    let config = connection.load_config()?;
    let mut candidates = Vec::new();
    let is_interrupted = connection.config.as_deref().is_some_and(TokenRenewal::is_unfinished);
    if arguments.node_config.is_none() && !is_interrupted {
        let result = connection.run_with_config(&config, async |operator| {
            let nodes =
                BTreeSet::from_iter(operator.get_client().get_topology().nodes.keys().copied());
            let nodes = Vec::from_iter(&nodes - &lost_nodes);
            let mut recovery = Recovery { arguments: &arguments, operator, nodes };
            let plan = recovery.fetch_plan(REFUSAL_TIMEOUT).await?;
            if plan.has_lost_control_quorum() && arguments.accept_data_loss {
                return Ok(Some(plan.ticket.node));
            }
            recovery.perform_plan(plan, None).await.map(|()| None)
        });
        // Another run may have revoked the token, or only lost commits may have created it.
        match result {
            Ok(None) => return Ok(()),
            Ok(Some(node)) => candidates.push(node),
            Err(error) if is_token_refused(&error) => eprintln!("Warning: {error:#}"),
            Err(error) => return Err(error),
        }
    }
    let node =
        load_node_config(arguments.node_config.clone(), connection, candidates, &lost_nodes)?;
    connection.run_with_config(&load_key_config(&node)?, async |operator| {
        let mut recovery =
            Recovery { arguments: &arguments, operator, nodes: vec![node.get_node()] };
        let plan = recovery.fetch_plan(REFUSAL_TIMEOUT).await?;
        recovery.perform_plan(plan, Some(&config)).await
    })
}

fn is_token_refused(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(Error::Unauthenticated(_) | Error::Refused(RequestError::TokenRevoked { .. }))
    )
}

impl Arguments {
    fn list_lost_nodes(&self) -> BTreeSet<NodeId> {
        self.lost_nodes.iter().copied().map(NodeId).collect()
    }
}

impl Recovery<'_> {
    async fn send_request(
        &self,
        node: NodeId,
        request: ControlRequest,
    ) -> Result<Option<ControlResponse>, Error> {
        let response =
            timeout(REQUEST_TIMEOUT, self.operator.send_control_to_node(node, request)).await;
        response.unwrap_or_else(|_| Err(Error::Unreachable(format!("node={node} did not answer"))))
    }

    /// Returns a refusal only if it persists for `refusal_timeout`.
    async fn fetch_plan(&mut self, refusal_timeout: Duration) -> Result<RecoveryPlan> {
        let start_time = Instant::now();
        loop {
            let node = *self.nodes.first().context("--lost-nodes names every node")?;
            let request =
                ControlRequest::PreviewRecovery { lost_nodes: self.arguments.list_lost_nodes() };
            let (error, timeout) = match self.send_request(node, request).await {
                Ok(Some(ControlResponse::RecoveryPlan(plan))) => return Ok(*plan),
                Ok(response) => bail!("unexpected response {response:?}"),
                Err(error @ Error::Refused(RequestError::Conflict { .. })) => {
                    (error, refusal_timeout)
                }
                Err(
                    error @ (Error::Unreachable(_)
                    | Error::Refused(RequestError::Overloaded { .. })),
                ) => {
                    self.nodes.rotate_left(1);
                    (error, Duration::from_secs(self.arguments.connection.timeout))
                }
                Err(error) => return Err(error.into()),
            };
            if start_time.elapsed() >= timeout {
                return Err(error.into());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// With a node's key, `config` is the configuration whose token the recovery may revoke.
    async fn perform_plan(
        &mut self,
        plan: RecoveryPlan,
        config: Option<&ClientConfig>,
    ) -> Result<()> {
        let Arguments { accept_data_loss, output, connection, .. } = self.arguments;
        let description = preview::describe_plan(&plan);
        if !accept_data_loss {
            return output.print_report(&preview::create_report(&plan, false), |text| {
                description.iter().for_each(|line| text.add_line(line));
                if !plan.is_complete() {
                    text.add_line(
                        "Nothing has changed. To perform this plan, add --accept-data-loss.",
                    );
                }
            });
        }
        description.iter().for_each(|line| eprintln!("{line}"));
        let renewal = match config.zip(connection.config.as_deref()) {
            Some((config, path)) => {
                let revokes_tokens = plan.has_lost_control_quorum();
                let renewal = TokenRenewal::prepare(
                    self.operator,
                    self.nodes[0],
                    config,
                    path,
                    revokes_tokens,
                );
                connection.apply_timeout(renewal).await?
            }
            None => None,
        };
        let duration = Duration::from_secs(connection.timeout) + LEASE_WAIT_DURATION;
        let mut final_plan = plan.clone();
        let mut last_error = None;
        let result =
            timeout(duration, self.wait_until_complete(&mut final_plan, renewal, &mut last_error))
                .await;
        result
            .unwrap_or_else(|_| {
                Err(last_error.unwrap_or_else(|| anyhow!("the leader of shard 0 must reach every remaining node; see `vatwork cluster status`")))
            })
            .context("the recovery is unfinished, and may go on by itself; repeat this command")?;
        let summary = match final_plan.shards.is_empty() {
            true => "No shard needs a recovery".to_owned(),
            false => format!(
                "Recovered shards: {}. Each serves once every other shard has confirmed its state; \
                 see `vatwork cluster status`",
                format_list(final_plan.shards.keys())
            ),
        };
        for node in &plan.unremoved_nodes {
            eprintln!(
                "Node {node} is removed. Run `vatwork cluster certificates revoke DIRECTORY {node}`."
            );
        }
        output.print_summary(&preview::create_report(&final_plan, true), summary)
    }

    /// Adds each shard that a later plan names to `final_plan`.
    async fn wait_until_complete(
        &mut self,
        final_plan: &mut RecoveryPlan,
        mut renewal: Option<TokenRenewal>,
        last_error: &mut Option<anyhow::Error>,
    ) -> Result<()> {
        let (mut plan, mut has_announced_wait) = (final_plan.clone(), false);
        loop {
            if plan.needs_start {
                let (lost_nodes, ticket) = (self.arguments.list_lost_nodes(), plan.ticket.clone());
                let request = ControlRequest::StartRecovery { lost_nodes, ticket };
                // The next plan shows whether it took effect.
                match self.send_request(plan.ticket.node, request).await {
                    Err(error @ Error::Refused(RequestError::PermissionDenied { .. })) => {
                        bail!(error)
                    }
                    result => *last_error = result.err().map(Into::into),
                }
            }
            if let Some(renewal) = renewal.take_if(|_| !plan.has_lost_control_quorum()) {
                renewal.renew_token(self.operator).await?;
            }
            if plan.is_complete() {
                return Ok(());
            }
            if !plan.needs_start && !plan.has_lost_control_quorum() && !has_announced_wait {
                eprintln!(
                    "Waiting up to {LEASE_WAIT_DURATION:?} for the lost nodes' leases to expire"
                );
                has_announced_wait = true;
            }
            sleep(POLL_INTERVAL).await;
            plan = self.fetch_plan(Duration::from_secs(self.arguments.connection.timeout)).await?;
            for (&shard, shard_plan) in &plan.shards {
                final_plan.shards.entry(shard).or_insert_with(|| shard_plan.clone());
            }
        }
    }
}
