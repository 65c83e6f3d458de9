//! `vatwork cluster upgrade`

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use tokio::time::{Instant, sleep};
use vatwork_client::{ClusterSurvey, Error, Operator};
use vatwork_types::{
    control::ControlRequest,
    format::FormatVersion,
    request::RequestError,
    status::{NodeStatus, ShardHealth, StagedBinary, summarize_shards},
};

use super::status::NODE_STATUS_TIMEOUT;
use crate::{
    connection::ConnectionOptions,
    output::{OutputOptions, format_list},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A node notices within this time that its file was removed or replaced.
const FILE_CHANGE_DELAY: Duration = Duration::from_secs(2);
/// A node finds a new file, and its report reaches the control group, within this time.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// Only check that every node is ready to switch
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// Why a step cannot end yet.
struct Obstacle {
    description: String,
    /// It ends by itself, unless a node has failed.
    is_transient: bool,
}

pub fn run(Arguments { dry_run, output, connection }: Arguments) -> Result<()> {
    let timeout = Duration::from_secs(connection.timeout);
    connection.run_without_timeout(async |operator| {
        sleep(FILE_CHANGE_DELAY).await;
        let version = poll_step("cannot raise the cluster version", timeout, async || {
            let survey = connection.apply_timeout(survey_cluster(operator)).await?;
            if !dry_run && has_switch_begun(&survey) {
                return Ok(Ok(survey.map.format.version));
            }
            let version = match find_staged_version(&survey) {
                Ok(version) if !dry_run => version,
                result => return Ok(result),
            };
            let request = operator.send_control(ControlRequest::RaiseVersion { version });
            match connection.apply_timeout(async { anyhow::Ok(request.await) }).await? {
                Err(Error::Refused(RequestError::Conflict { message })) => {
                    Ok(Err(Obstacle { description: message, is_transient: true }))
                }
                result => Ok(Ok(result.map(|_| version)?)),
            }
        })
        .await?;
        let report = json!({"cluster_version": version, "is_switched": !dry_run});
        if dry_run {
            let summary = format!("Every node is ready to switch to format version {version}");
            return output.print_summary(&report, summary);
        }
        let failure = "the switch has begun, and each node completes it once it is running";
        poll_step(failure, timeout, async || {
            Ok(match survey_cluster(operator).await {
                Ok(survey) => check_completion(&survey, version),
                Err(error) => Err(Obstacle { description: error.to_string(), is_transient: true }),
            })
        })
        .await?;
        output.print_summary(
            &report,
            format_args!(
                "The cluster version is {version}. Install that binary in place of the old one, \
                 and update the `vatwork` command"
            ),
        )
    })
}

async fn survey_cluster(operator: &Operator) -> Result<ClusterSurvey, Error> {
    operator.survey_cluster(None, NODE_STATUS_TIMEOUT).await
}

async fn poll_step<T>(
    failure: &str,
    timeout: Duration,
    mut run_step: impl AsyncFnMut() -> Result<Result<T, Obstacle>>,
) -> Result<T> {
    let start = Instant::now();
    loop {
        let Obstacle { description, is_transient } = match run_step().await? {
            Ok(result) => return Ok(result),
            Err(obstacle) => obstacle,
        };
        if !is_transient && start.elapsed() > DISCOVERY_TIMEOUT {
            bail!("{failure}:\n{description}");
        }
        ensure!(
            start.elapsed() < timeout,
            "{failure}, after --timeout={timeout:?}:\n{description}"
        );
        sleep(POLL_INTERVAL).await;
    }
}

/// Whether an earlier run of this command has raised the version, and nothing later is staged.
fn has_switch_begun(ClusterSurvey { map, statuses }: &ClusterSurvey) -> bool {
    let binaries =
        || statuses.values().filter_map(|status| status.installation.staged_binary.as_ref());
    let is_running = |binary: &StagedBinary| *binary == StagedBinary::Running;
    binaries().any(is_running)
        && binaries()
            .all(|binary| is_running(binary) || binary.get_version() == Some(map.format.version))
}

/// The later format version to which every node can switch.
fn find_staged_version(survey: &ClusterSurvey) -> Result<FormatVersion, Obstacle> {
    let ClusterSurvey { map, statuses } = survey;
    let get_staged_version =
        |status: &NodeStatus| status.installation.staged_binary.as_ref()?.get_version();
    let staged_version = statuses.values().filter_map(get_staged_version).max();
    let version = staged_version.unwrap_or(map.format.version);
    let (mut lines, mut is_transient) = (Vec::new(), true);
    for &node in map.nodes.keys() {
        let staged_binary = statuses.get(&node).map(|status| &status.installation.staged_binary);
        let problem = match staged_binary {
            None => "it is unreachable; start or remove it".to_owned(),
            Some(None)
                if version > map.format.version
                    && map.format.get_newest_version(node) == version =>
            {
                continue;
            }
            Some(None | Some(StagedBinary::Running)) => format!(
                "it has no binary of a version after {}; copy one to vatwork.staged in its data directory",
                map.format.version
            ),
            Some(Some(StagedBinary::Verifying)) => "it is verifying the binary".to_owned(),
            Some(Some(StagedBinary::Refused { reason })) => reason.clone(),
            Some(Some(StagedBinary::Ready { release, newest_version })) => {
                if *newest_version <= map.format.version {
                    format!(
                        "release {release} has no later format version than the cluster's; \
                         install it, and restart the nodes in turn"
                    )
                } else if *newest_version < version {
                    format!("release {release} lacks format_version={version} of other nodes")
                } else {
                    continue;
                }
            }
        };
        is_transient &= staged_binary == Some(&Some(StagedBinary::Verifying));
        lines.push(format!("node={node}: {problem}"));
    }
    if map.format.is_held {
        lines.push("the version is held; run `vatwork cluster version --release`".to_owned());
        is_transient = false;
    }
    match lines.is_empty() {
        true => check_shards(survey).map(|()| version),
        false => Err(Obstacle { description: lines.join("\n"), is_transient }),
    }
}

fn check_completion(survey: &ClusterSurvey, version: FormatVersion) -> Result<(), Obstacle> {
    let ClusterSurvey { map, statuses } = survey;
    let is_switched = |status: &NodeStatus| {
        map.format.version >= version && status.map_version >= map.version && status.is_ready
    };
    let nodes = map.nodes.keys().filter(|node| !statuses.get(node).is_some_and(is_switched));
    match format_list(nodes) {
        nodes if nodes.is_empty() => check_shards(survey),
        nodes => {
            let description = format!("these nodes are not ready: {nodes}");
            Err(Obstacle { description, is_transient: true })
        }
    }
}

fn check_shards(ClusterSurvey { map, statuses }: &ClusterSurvey) -> Result<(), Obstacle> {
    let shards = summarize_shards(map, statuses).into_iter();
    let shards = shards.filter(|shard| shard.health != ShardHealth::Healthy);
    match format_list(shards.map(|shard| shard.shard)) {
        shards if shards.is_empty() => Ok(()),
        shards => {
            let description = format!("these shards are not healthy: {shards}");
            Err(Obstacle { description, is_transient: true })
        }
    }
}
