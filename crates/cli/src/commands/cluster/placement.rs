//! `vatwork cluster placement`, `drain-shard` and `undrain-shard`

use std::{
    cell::RefCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use futures::future::{join_all, try_join_all};
use serde::Serialize;
use serde_json::json;
use vatwork_abi::services::{MoveArguments, ServiceError};
use vatwork_client::{Error, Operator};
use vatwork_types::{
    ComponentId, ShardId,
    control::ControlRequest,
    inspect::{ComponentFilter, ComponentSummary, PendingArrivals, Query, Report},
};

use crate::{
    connection::ConnectionOptions,
    output::{OutputOptions, format_list},
};

/// A destination gets components until it would exceed this load. Those of one shard thus mostly stay together.
const MAX_DESTINATION_PERCENT: f64 = 50.0;
/// A shard that takes longer to report its load is no destination.
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// Separates two passes over a shard, so that a spawn from before the drain is seen by the last.
const PASS_DELAY: Duration = Duration::from_secs(1);
/// The drain fails after this many passes in a row that have moved nothing.
const MAX_FAILED_PASS_COUNT: u32 = 5;
/// The drain fails if its shard has no component and still expects one after this many passes.
const MAX_WAITING_PASS_COUNT: u32 = 30;
/// A pass ends after this many aborted moves in a row, since each has paused a component in vain.
const MAX_ABORT_COUNT: u32 = 3;
/// A pass checks after this many components whether its shard is still draining.
const MAP_CHECK_PERIOD: usize = 16;
/// How many of the longest pauses are printed.
const LISTED_PAUSE_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct PlacementArguments {
    /// Turn automatic placement on or off [default: show the setting]
    #[arg(value_name = "on|off", value_parser = clap::builder::BoolishValueParser::new())]
    #[arg(hide_possible_values = true)]
    is_enabled: Option<bool>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
pub struct ShardArguments {
    #[arg(value_name = "SHARD", required = true)]
    shards: Vec<u32>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
pub struct DrainArguments {
    #[command(flatten)]
    target: ShardArguments,
    /// The longest pause to accept for one component. Larger components stay, and the command fails
    #[arg(long, value_name = "DURATION", default_value = "250ms")]
    max_pause: humantime::Duration,
    /// Only list the components with their estimated pauses
    #[arg(long)]
    dry_run: bool,
}

#[derive(Serialize)]
struct PauseEstimate {
    component: ComponentId,
    shard: ShardId,
    estimated_pause_ms: u64,
}

impl ShardArguments {
    fn list_shards(&self) -> Vec<ShardId> {
        let shards = BTreeSet::from_iter(&self.shards);
        shards.into_iter().map(|shard| ShardId(*shard)).collect()
    }

    /// Each shard takes a request of its own, so this refuses the whole command before the first.
    async fn check_shards(&self, operator: &Operator, is_draining: bool) -> Result<()> {
        let (map, shards) = (
            self.connection.apply_timeout(operator.get_committed_cluster_map()).await?,
            self.list_shards(),
        );
        for shard in &shards {
            ensure!(
                *shard != ShardId::CONTROL && map.shards.contains_key(shard),
                "shard={shard} is not a shard that holds components"
            );
        }
        ensure!(
            !is_draining || map.iter_shared_shards().any(|shard| !shards.contains(&shard)),
            "draining these shards would leave no shard for components: add or undrain one first"
        );
        Ok(())
    }

    async fn set_draining(&self, operator: &Operator, is_draining: bool) -> Result<()> {
        for shard in self.list_shards() {
            let request = ControlRequest::SetShardDraining { shard, is_draining };
            self.connection.apply_timeout(operator.send_control(request)).await?;
        }
        Ok(())
    }
}

pub fn run_placement(arguments: PlacementArguments) -> Result<()> {
    arguments.connection.run_command(async |operator| {
        if let Some(is_enabled) = arguments.is_enabled {
            operator.send_control(ControlRequest::SetAutomaticPlacement { is_enabled }).await?;
        }
        let settings = operator.get_committed_cluster_map().await?.placement;
        let (is_automatic, shards) = (settings.is_automatic(), settings.draining_shards);
        let mut summary =
            format!("Automatic placement is {}", if is_automatic { "on" } else { "off" });
        if !shards.is_empty() {
            summary += &format!(". Draining shards: {}", format_list(&shards));
        }
        let report = json!({"is_automatic": is_automatic, "draining_shards": shards});
        arguments.output.print_summary(&report, summary)
    })
}

pub fn run_undrain(target: ShardArguments) -> Result<()> {
    target.connection.run_without_timeout(async |operator| {
        target.check_shards(operator, false).await?;
        target.set_draining(operator, false).await?;
        let shards = target.list_shards();
        let summary = format!("These shards get components again: {}", format_list(&shards));
        target.output.print_summary(&json!({"shards": shards}), summary)
    })
}

pub fn run_drain(DrainArguments { target, max_pause, dry_run }: DrainArguments) -> Result<()> {
    let (shards, connection) = (target.list_shards(), &target.connection);
    let max_pause_ms = max_pause.as_millis().try_into().unwrap_or(u64::MAX);
    connection.run_without_timeout(async |operator| {
        let drain = Drain { operator, connection, max_pause_ms, loads: Default::default() };
        target.check_shards(operator, !dry_run).await?;
        if !dry_run {
            target.set_draining(operator, true).await?;
        }
        let lists = try_join_all(shards.iter().map(|shard| drain.list_components(*shard))).await?;
        let estimates = list_estimates(&lists);
        let lines = describe_estimates(&estimates);
        if dry_run {
            let report = json!({"components": estimates});
            return target.output.print_report(&report, |text| lines.for_each(|line| text.add_line(line)));
        }
        lines.for_each(|line| eprintln!("{line}"));
        drain.read_loads().await?;
        let results = join_all(shards.iter().map(|shard| drain.empty_shard(*shard))).await;
        let move_count = results.into_iter().sum::<Result<usize>>().context(
            "the drain is unfinished: repeat this command to continue it, or run `vatwork cluster undrain-shard`",
        )?;
        let summary = format!("Moved {move_count} components. These shards are empty: {}", format_list(&shards));
        target.output.print_summary(&json!({"shards": shards, "move_count": move_count}), summary)
    })
}

/// The longest pause is first.
fn list_estimates(lists: &[Vec<ComponentSummary>]) -> Vec<PauseEstimate> {
    let mut estimates = Vec::from_iter(lists.iter().flatten().map(|summary| PauseEstimate {
        component: summary.component,
        shard: summary.get_host(),
        estimated_pause_ms: summary.estimated_pause_ms,
    }));
    estimates.sort_by_key(|estimate| Reverse(estimate.estimated_pause_ms));
    estimates
}

fn describe_estimates(estimates: &[PauseEstimate]) -> impl Iterator<Item = String> {
    let lines = estimates.iter().take(LISTED_PAUSE_COUNT).map(|estimate| {
        let PauseEstimate { component, shard, estimated_pause_ms } = estimate;
        format!("{estimated_pause_ms:>8} ms  {component} in shard {shard}")
    });
    let heading = if estimates.is_empty() { "" } else { ". The longest estimated pauses:" };
    std::iter::once(format!("Components to move: {}{heading}", estimates.len())).chain(lines)
}

/// The load of each destination in percent, with what this drain has added, and the sources that it has been given to.
#[derive(Default)]
struct Loads(BTreeMap<ShardId, (f64, u32)>);

impl Loads {
    /// Keeps `previous` if it has room for `added_percent`, and otherwise takes the least loaded shard.
    fn choose_destination(
        &mut self,
        previous: Option<ShardId>,
        added_percent: f64,
    ) -> Option<ShardId> {
        let has_room = |shard: &ShardId| self.0[shard].0 + added_percent <= MAX_DESTINATION_PERCENT;
        // Small differences of load matter less than giving each source a destination of its own.
        let get_rank = |shard: &ShardId| {
            (self.0[shard].0 as u32 / 10, self.0[shard].1, self.0[shard].0 as u32)
        };
        let shard =
            previous.filter(has_room).or_else(|| self.0.keys().copied().min_by_key(get_rank))?;
        let (load_percent, source_count) = self.0.get_mut(&shard)?;
        *load_percent += added_percent;
        *source_count += u32::from(previous != Some(shard));
        Some(shard)
    }
}

struct Drain<'a> {
    operator: &'a Operator,
    connection: &'a ConnectionOptions,
    max_pause_ms: u64,
    loads: RefCell<Loads>,
}

impl Drain<'_> {
    /// The live components that `shard` hosts, the busiest first.
    async fn list_components(&self, shard: ShardId) -> Result<Vec<ComponentSummary>> {
        let (mut summaries, mut next_cursor) = (Vec::new(), Some(Vec::new()));
        while let Some(cursor) = next_cursor {
            let query = Query::ComponentSearch { filter: ComponentFilter::default(), cursor };
            let report = self.connection.apply_timeout(self.operator.inspect(shard, query)).await?;
            let Report::ComponentSearch(page) = report else {
                anyhow::bail!("unexpected report {report:?}")
            };
            summaries.extend(page.components);
            next_cursor = page.cursor;
        }
        summaries.sort_by_key(|summary| Reverse(summary.activity.recent_cpu_us_per_s));
        Ok(summaries)
    }

    async fn read_pending_arrivals(&self, shard: ShardId) -> Result<PendingArrivals> {
        let request = self.operator.inspect(shard, Query::PendingArrivals);
        match self.connection.apply_timeout(request).await? {
            Report::PendingArrivals(arrivals) => Ok(arrivals),
            report => anyhow::bail!("unexpected report {report:?}"),
        }
    }

    async fn read_loads(&self) -> Result<()> {
        let map = self.connection.apply_timeout(self.operator.get_committed_cluster_map()).await?;
        let loads = map.iter_shared_shards().map(async |shard| {
            let statistics =
                tokio::time::timeout(LOAD_TIMEOUT, self.operator.get_shard_statistics(shard));
            Some((shard, (f64::from(statistics.await.ok()?.ok()?.load_percent), 0)))
        });
        let loads = Loads(join_all(loads).await.into_iter().flatten().collect());
        self.loads.replace(loads);
        Ok(())
    }

    /// Moves one component at a time, and returns how many. It ends when two passes in a row find none, and the shard
    /// expects none.
    async fn empty_shard(&self, shard: ShardId) -> Result<usize> {
        let (mut move_count, mut failed_pass_count, mut was_empty, mut destination) =
            (0, 0, false, None);
        loop {
            // A component that arrives between the two queries is in the list.
            let arrivals = self.read_pending_arrivals(shard).await?;
            let summaries = self.list_components(shard).await?;
            if summaries.is_empty() && was_empty {
                if arrivals.is_final() {
                    return Ok(move_count);
                }
                let PendingArrivals { is_draining, source_shards, spawn_count } = arrivals;
                let source_shards = format_list(source_shards);
                ensure!(
                    failed_pass_count < MAX_WAITING_PASS_COUNT,
                    "shard={shard} can still get components: is_draining={is_draining} spawn_count={spawn_count}, \
                     and it has accepted moves from source_shards=[{source_shards}]"
                );
            }
            was_empty = summaries.is_empty();
            eprintln!("Components in shard {shard}: {}", summaries.len());
            let (pass_move_count, error) =
                self.run_pass(shard, &summaries, &mut destination).await?;
            move_count += pass_move_count;
            failed_pass_count = if pass_move_count == 0 { failed_pass_count + 1 } else { 0 };
            match error {
                Some((
                    component,
                    Error::Service(ServiceError::PauseTooLong { estimated_ms, .. }),
                )) if pass_move_count == 0 => {
                    anyhow::bail!(
                        "component={component} of shard={shard} would pause for estimated_ms={estimated_ms}: accept that with --max-pause"
                    )
                }
                Some((component, error)) if failed_pass_count >= MAX_FAILED_PASS_COUNT => {
                    return Err(error)
                        .context(format!("cannot move component={component} from shard={shard}"));
                }
                _ => tokio::time::sleep(PASS_DELAY).await,
            }
        }
    }

    /// Returns the number of moves, and the last component that has stayed.
    async fn run_pass(
        &self,
        shard: ShardId,
        summaries: &[ComponentSummary],
        destination: &mut Option<ShardId>,
    ) -> Result<(usize, Option<(ComponentId, Error)>)> {
        let (mut move_count, mut abort_count, mut failure) = (0, 0, None);
        for (index, summary) in summaries.iter().enumerate() {
            if index % MAP_CHECK_PERIOD == 0 {
                let map = self
                    .connection
                    .apply_timeout(self.operator.get_committed_cluster_map())
                    .await?;
                ensure!(
                    map.placement.draining_shards.contains(&shard),
                    "shard={shard} has been undrained"
                );
            }
            let cpu_percent = summary.activity.recent_cpu_us_per_s as f64 / 10_000.0;
            *destination = self.loads.borrow_mut().choose_destination(*destination, cpu_percent);
            let ShardId(shard) =
                destination.context("no shard that could get components has answered")?;
            let arguments = MoveArguments {
                shard,
                max_pause_ms: Some(self.max_pause_ms),
                pin: summary.is_pinned,
            };
            match self.move_component(summary, arguments).await? {
                Ok(()) => (move_count, abort_count) = (move_count + 1, 0),
                Err(Error::Service(ServiceError::AlreadyTerminated)) => {}
                Err(error @ Error::Service(ServiceError::PauseTooLong { .. })) => {
                    failure = Some((summary.component, error))
                }
                Err(error) => {
                    (failure, *destination) = (Some((summary.component, error)), None);
                    abort_count += 1;
                }
            }
            if abort_count == MAX_ABORT_COUNT {
                break;
            }
        }
        Ok((move_count, failure))
    }

    /// The outer error is a timeout, after which the move may still happen.
    async fn move_component(
        &self,
        summary: &ComponentSummary,
        arguments: MoveArguments,
    ) -> Result<Result<(), Error>> {
        let (component, timeout) =
            (summary.component, Duration::from_secs(self.connection.timeout));
        let timeout = timeout.saturating_add(Duration::from_millis(self.max_pause_ms));
        let result =
            tokio::time::timeout(timeout, self.operator.move_component(component, arguments)).await;
        Ok(result
            .with_context(|| {
                format!("the move of component={component} exceeded timeout={timeout:?}")
            })?
            .map(drop))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_source_fills_a_destination_of_its_own_up_to_the_ceiling() {
        let mut loads = Loads(
            [(1, 45.0), (2, 3.0), (3, 1.0)]
                .map(|(shard, percent)| (ShardId(shard), (percent, 0)))
                .into(),
        );
        let [first, second] = [(); 2].map(|()| loads.choose_destination(None, 0.0));
        assert_eq!([first, second], [Some(ShardId(3)), Some(ShardId(2))]);
        assert_eq!(loads.choose_destination(first, 40.0), first);
        assert_eq!(loads.choose_destination(first, 10.0), second);
        assert_eq!(Loads::default().choose_destination(None, 0.0), None);
    }
}
