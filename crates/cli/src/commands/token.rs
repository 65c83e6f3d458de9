//! `vatwork token`

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use serde_json::json;
use vatwork_api::token::{REVOKED_TOKEN_MESSAGE, generate_token, hash_token};
use vatwork_client::{Client, ClientConfig, Error, Operator, RevocationStatus, TokenSummary};
use vatwork_node::{NodeConfig, NodeSettings, load_recovery_token};
use vatwork_types::{
    NodeId, RolloutId, TokenId,
    cluster_map::{ClusterMap, ConsumerScope, Grant, ReleaseScope},
    control::ClientChoice,
    recovery::LEASE_WAIT_DURATION,
    request::RequestError,
    rollout::RolloutState,
};

use crate::{
    connection::ConnectionOptions,
    input::parse_label,
    output::{OutputOptions, format_list, format_time},
};

const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(5);
const PROPAGATION_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CONCURRENT_POLL_COUNT: usize = 32;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a token and print it. The cluster keeps only its hash
    Create(CreateArguments),
    /// Create an operator token without another one, from the private key of a running node
    Recover(RecoverArguments),
    /// List the valid tokens
    List(CommonArguments),
    /// Revoke a token, end its open streams and interrupt its rollouts
    Revoke {
        /// The ID that `token list` shows
        id: u64,
        #[command(flatten)]
        common: CommonArguments,
    },
}

#[derive(clap::Args)]
pub struct CommonArguments {
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
struct NewTokenArguments {
    /// Identifies the token's holder in the audit log
    label: String,
    /// Share the sessions and idempotency keys of this token, which must have the same label and
    /// grant, or fewer roots; streams can differ. It can be valid, revoked or in a restored backup, and is not revoked
    /// by this command
    #[arg(long, value_name = "ID")]
    replaces: Option<u64>,
    /// Share nothing with earlier tokens that have the same label and grant
    #[arg(long, conflicts_with = "replaces")]
    new_client: bool,
    /// Refuse the token after this time, such as 1h or 90d, and end its streams and sessions
    #[arg(long, value_name = "DURATION")]
    expires: Option<humantime::Duration>,
    /// Also write a new client configuration that uses the token
    #[arg(long, value_name = "FILE")]
    write_config: Option<PathBuf>,
    #[command(flatten)]
    output: OutputOptions,
}

#[derive(clap::Args)]
pub struct CreateArguments {
    #[command(flatten)]
    grant: GrantArguments,
    #[command(flatten)]
    scope: ScopeArguments,
    #[command(flatten)]
    token: NewTokenArguments,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
pub struct RecoverArguments {
    /// The node.toml of a running node, whose private key must be readable
    #[arg(long, value_name = "FILE")]
    node_config: PathBuf,
    #[command(flatten)]
    token: NewTokenArguments,
    /// How long to wait for the cluster
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    timeout: u64,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
#[command(group = clap::ArgGroup::new("role")
    .args(["operator", "viewer", "backup", "monitoring", "release"])
    .conflicts_with_all(["roots", "streams"]))]
struct GrantArguments {
    /// Grant the root object of the component with this name; may be repeated
    #[arg(long = "root", value_name = "NAME")]
    roots: Vec<String>,
    /// Grant reading the stream with this name; may be repeated, and combined with --root
    #[arg(long = "stream", value_name = "NAME")]
    streams: Vec<String>,
    /// Grant everything
    #[arg(long)]
    operator: bool,
    /// Grant the dashboard and the commands that only inspect
    #[arg(long)]
    viewer: bool,
    /// Grant `backup` and `recount`, which read all data
    #[arg(long)]
    backup: bool,
    /// Grant only health checks and metrics
    #[arg(long)]
    monitoring: bool,
    /// Grant uploading modules, and the rollouts of the components that have each --label
    #[arg(long, requires = "labels")]
    release: bool,
}

/// Each of these modifies one grant.
#[derive(clap::Args)]
struct ScopeArguments {
    /// With --release: a label that the components must have; may be repeated
    #[arg(long = "label", id = "labels", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
    /// With --release: a module tag that its rollouts may move; may be repeated
    #[arg(long = "tag", value_name = "NAME")]
    tags: Vec<String>,
    /// With --viewer: also grant `state`, and the arguments of messages
    #[arg(long)]
    read_state: bool,
    /// With --operator: leave the token's calls to components out of the audit log
    #[arg(long)]
    unaudited_calls: bool,
}

impl GrantArguments {
    fn to_grant(&self, scope: ScopeArguments) -> Result<Grant> {
        let ScopeArguments { labels, tags, read_state, unaudited_calls } = scope;
        ensure!(
            labels.len() + tags.len() == 0 || self.release,
            "--label and --tag require --release"
        );
        ensure!(!read_state || self.viewer, "--read-state requires --viewer");
        ensure!(!unaudited_calls || self.operator, "--unaudited-calls requires --operator");
        Ok(match self {
            Self { release: true, .. } => {
                let scope = BTreeMap::from_iter(labels.iter().cloned());
                ensure!(
                    scope.len() == labels.len(),
                    "--label repeats a key; a component has one value for each"
                );
                Grant::Release(ReleaseScope { labels: scope, tags: tags.into_iter().collect() })
            }
            _ if read_state => Grant::StateViewer,
            _ if unaudited_calls => Grant::UnauditedOperator,
            Self { operator: true, .. } => Grant::Operator,
            Self { viewer: true, .. } => Grant::Viewer,
            Self { backup: true, .. } => Grant::Backup,
            Self { roots, streams, .. } if !streams.is_empty() => Grant::Consumer(ConsumerScope {
                streams: streams.iter().cloned().collect(),
                roots: roots.iter().cloned().collect(),
            }),
            Self { roots, .. } => Grant::Roots(roots.iter().cloned().collect()),
        })
    }
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Create(arguments) => create_token(arguments),
        Command::Recover(arguments) => recover_token(arguments),
        Command::List(common) => list_tokens(common),
        Command::Revoke { id, common } => revoke_token(TokenId(id), common),
    }
}

/// Other refusals can come from a node whose map is older than the token.
fn confirms_revocation(error: &Error) -> bool {
    match error {
        Error::Unauthenticated(message) => message == REVOKED_TOKEN_MESSAGE,
        error => matches!(error, Error::Refused(RequestError::TokenRevoked { .. })),
    }
}

fn revoke_token(
    id: TokenId,
    CommonArguments { output, connection }: CommonArguments,
) -> Result<()> {
    let config = connection.load_config()?;
    connection.run_with_config(&config, async |operator| {
        let revocation = async {
            let map = operator.get_committed_cluster_map().await?;
            let is_own_token = map
                .tokens
                .get(&id)
                .is_some_and(|record| record.secret_hash == hash_token(&config.token));
            match operator.revoke_token(id).await {
                // The revocation ends the stream before its response.
                Err(error) if is_own_token && confirms_revocation(&error) => {}
                result => result?,
            }
            anyhow::Ok((is_own_token, map.active_rollouts))
        };
        let (is_own_token, rollouts) = connection.apply_timeout(revocation).await?;
        output.print_summary(&json!({"id": id}), format_args!("Revoked token {id}"))?;
        if is_own_token {
            eprintln!(
                "warning: the command used token={id}, so it cannot check that every node refuses \
                 it; repeat the command with another operator token to check"
            );
        } else if let Ok(map) = connection.apply_timeout(operator.get_committed_cluster_map()).await
        {
            wait_for_revocation(operator, &map).await;
            connection.apply_timeout(report_interrupted_rollouts(operator, id, rollouts)).await?;
        }
        Ok(())
    })
}

async fn wait_for_revocation(operator: &Operator, map: &ClusterMap) {
    let report_lease_wait = |nodes: &BTreeSet<NodeId>| {
        eprintln!("Waiting {LEASE_WAIT_DURATION:?} for the leases of nodes {}", format_list(nodes));
    };
    let RevocationStatus { unconfirmed_nodes, is_enforced } =
        operator.wait_for_revocation(map, None, report_lease_wait).await;
    let effect = if is_enforced { "the token for their status and metrics" } else { "the token" };
    if !unconfirmed_nodes.is_empty() {
        let nodes = format_list(unconfirmed_nodes);
        eprintln!("warning: these nodes may accept {effect} until they reach the cluster: {nodes}");
    }
}

async fn report_interrupted_rollouts(
    operator: &Operator,
    token: TokenId,
    rollouts: BTreeSet<RolloutId>,
) -> Result<()> {
    for id in rollouts {
        let rollout = operator.get_rollout(id).await?;
        if rollout.starter == Some(token) && rollout.state == RolloutState::Interrupted {
            eprintln!(
                "The token's rollout={id} is interrupted; run `vatwork rollout resume {id}` or \
                 `vatwork rollout rollback {id}`"
            );
        }
    }
    Ok(())
}

fn create_token(
    CreateArguments { grant, scope, token, connection }: CreateArguments,
) -> Result<()> {
    let (roots, grant) = (&grant.roots, grant.to_grant(scope)?);
    let config = connection.load_config()?;
    connection.run_command(async |operator| {
        for root in roots {
            if let Err(Error::Refused(error)) = operator.get_client().resolve_name(root).await {
                eprintln!("warning: {error}");
            }
        }
        issue_token(operator, &config, grant, token).await
    })
}

/// A configuration for one node, whose token proves possession of that node's private key.
pub fn load_key_config(node: &NodeConfig) -> Result<ClientConfig> {
    let ca_file = &node.ca_certificate_file;
    Ok(ClientConfig {
        endpoints: vec![node.client_address.to_string()],
        token: load_recovery_token(node)?,
        ca_certificate: vatwork_api::read_text_file(ca_file)
            .with_context(|| format!("cannot read ca_certificate_file={ca_file:?}"))?,
    })
}

fn recover_token(RecoverArguments { node_config, token, timeout }: RecoverArguments) -> Result<()> {
    let node = NodeConfig::load(Some(&node_config), NodeSettings::default())?;
    let config = load_key_config(&node)?;
    // Recovery must not depend on knowing the lost token's ID.
    let token = NewTokenArguments { new_client: true, ..token };
    let connection = ConnectionOptions { config: None, timeout };
    let result = connection.run_with_config(&config, async |operator| {
        connection.apply_timeout(issue_token(operator, &config, Grant::Operator, token)).await
    });
    result.with_context(|| {
        format!("cannot recover with private_key_file={:?}", node.private_key_file)
    })
}

async fn issue_token(
    operator: &Operator,
    config: &ClientConfig,
    grant: Grant,
    NewTokenArguments { label, replaces, new_client, expires, write_config, output }: NewTokenArguments,
) -> Result<()> {
    if let Some(path) = &write_config {
        ensure!(!path.exists(), "--write-config={path:?} already exists");
    }
    let client = match replaces {
        Some(predecessor) => ClientChoice::Replaces(TokenId(predecessor)),
        None if new_client => ClientChoice::New,
        None => ClientChoice::Automatic,
    };
    let token = generate_token(&label, grant);
    operator.register_token(&token, client, expires.map(Into::into)).await?;
    let config = ClientConfig { token: token.text.clone(), ..config.clone() };
    // A token that has expired meanwhile is refused for ever.
    let timeout = expires.map_or(PROPAGATION_TIMEOUT, Into::into);
    let _ = tokio::time::timeout(timeout, wait_for_propagation(&config)).await;
    let report = json!({"id": token.id, "label": label, "token": token.text});
    output.print_summary(&report, &token.text)?;
    write_config.map_or(Ok(()), |path| config.save(&path)).context("the token was created")
}

/// Returns once no configured endpoint refuses the token. A node that is cut off learns it later.
pub async fn wait_for_propagation(config: &ClientConfig) {
    let wait_for_endpoint = async |endpoint: &String| {
        let config = ClientConfig { endpoints: vec![endpoint.clone()], ..config.clone() };
        while let Err(Error::Unauthenticated(_)) = Client::connect(&config).await {
            tokio::time::sleep(PROPAGATION_POLL_INTERVAL).await;
        }
    };
    let endpoints = stream::iter(&config.endpoints);
    let waits = endpoints.for_each_concurrent(MAX_CONCURRENT_POLL_COUNT, wait_for_endpoint);
    let _ = tokio::time::timeout(PROPAGATION_TIMEOUT, waits).await;
}

fn list_tokens(CommonArguments { output, connection }: CommonArguments) -> Result<()> {
    connection.run_command(async |operator| {
        let tokens = operator.list_tokens().await?;
        output.print_report(&tokens, |text| {
            text.add_header(&["ID", "LABEL", "GRANT", "EXPIRES"]);
            for TokenSummary { id, label, grant, expiry_unix_time_us } in &tokens {
                let expiry = expiry_unix_time_us
                    .map_or("never".into(), |time| format_time(time).to_string());
                text.add_row(&[id, label, &describe_grant(grant), &expiry]);
            }
        })
    })
}

fn describe_grant(grant: &Grant) -> String {
    match grant {
        Grant::Operator => "operator".to_owned(),
        Grant::UnauditedOperator => "operator, calls not audited".to_owned(),
        Grant::Viewer => "viewer".to_owned(),
        Grant::StateViewer => "viewer, reads state".to_owned(),
        Grant::Backup => "backup".to_owned(),
        Grant::Release(ReleaseScope { labels, tags }) => {
            let labels = labels.iter().map(|(key, value)| format!("{key}={value}"));
            format!(
                "release: {}",
                format_list(labels.chain(tags.iter().map(|tag| format!("tag {tag}"))))
            )
        }
        Grant::Consumer(ConsumerScope { streams, roots }) if roots.is_empty() => {
            format!("streams: {}", format_list(streams))
        }
        Grant::Consumer(ConsumerScope { streams, roots }) => {
            format!("roots: {}; streams: {}", format_list(roots), format_list(streams))
        }
        Grant::Roots(names) if names.is_empty() => "monitoring".to_owned(),
        Grant::Roots(names) => format!("roots: {}", format_list(names)),
    }
}
