//! Follows a rollout until it stops advancing, and turns its state into the command's result.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use vatwork_client::{Operator, ROLLOUT_POLL_INTERVAL};
use vatwork_types::{
    RolloutId,
    rollout::{Rollout, RolloutState},
};

use super::{CommonOptions, report};

/// Fails unless the rollout has completed or awaits its promotion.
pub async fn watch_rollout(
    operator: &Operator,
    id: RolloutId,
    options: &CommonOptions,
) -> Result<()> {
    let CommonOptions { output, connection } = options;
    let rollout = wait_for_rollout(operator, id, options).await?;
    let Rollout { state, plan, progress, halt_reason, .. } = &rollout;
    if *state == RolloutState::Completed && progress.target_count == 0 && rollout.tag_move.is_none()
    {
        return output.print_summary(&(), format_args!("Nothing to upgrade: {}", plan.description));
    }
    connection.apply_timeout(report::print_status(operator, &rollout, output)).await?;
    let is_halted_without_upgrades = matches!(state, RolloutState::Halted { .. })
        && !rollout
            .may_have_upgrades(connection.apply_timeout(operator.list_rollout_targets(id)).await?);
    match (state, halt_reason, rollout.rollback) {
        (RolloutState::Completed, ..) => {
            let count = progress.failed_count;
            ensure!(
                count == 0 || !plan.is_rollback(),
                "failed_count={count} components were not rolled back; see `vatwork rollout status {id}`"
            );
            Ok(())
        }
        (RolloutState::AwaitingPromotion, ..) => {
            eprintln!("Continue with `vatwork rollout promote {id}`");
            Ok(())
        }
        (RolloutState::Halted { .. }, Some(reason), _) if is_halted_without_upgrades => {
            bail!("rollout={id} is halted, and has upgraded nothing: {reason}")
        }
        (RolloutState::Halted { reason }, ..) => bail!(
            "rollout={id} is halted: {reason}; undo it with `vatwork rollout rollback {id}`, or \
             continue with `vatwork rollout resume {id} --force`"
        ),
        (RolloutState::Aborted, Some(reason), Some(rollback)) if plan.rollback_on_halt => {
            let rollback = wait_for_rollout(operator, rollback, options).await?;
            if !output.json {
                println!();
                connection.apply_timeout(report::print_status(operator, &rollback, output)).await?;
            }
            let (restored_count, failed_count) =
                (rollback.progress.upgraded_count, rollback.progress.failed_count);
            bail!(
                "rollout={id} halted: {reason}; its rollback={} is {}, with \
                 restored_count={restored_count} and failed_count={failed_count}",
                rollback.id,
                rollback.state.get_name()
            )
        }
        (RolloutState::Aborted, Some(reason), _) if progress.target_count == 0 => bail!("{reason}"),
        (RolloutState::Aborted, Some(reason), _) => bail!("rollout={id} is aborted: {reason}"),
        (RolloutState::Interrupted, ..) => {
            bail!("rollout={id} is interrupted; continue with `vatwork rollout resume {id}`")
        }
        _ => bail!("rollout={id} is {}", state.get_name()),
    }
}

async fn wait_for_rollout(
    operator: &Operator,
    id: RolloutId,
    CommonOptions { connection, .. }: &CommonOptions,
) -> Result<Rollout> {
    let describe_interruption = || {
        format!(
            "this command is interrupted, but rollout={id} continues; see `vatwork rollout watch {id}`"
        )
    };
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} {elapsed} {msg}");
    // The bar is hidden unless standard error is a terminal.
    let bar = ProgressBar::no_length().with_style(style?).with_finish(ProgressFinish::AndClear);
    let mut rollout = connection.apply_timeout(operator.get_rollout(id)).await?;
    let (mut progress_time, mut announced_revision) = (Instant::now(), None);
    while rollout.state.is_advancing() {
        let Rollout { plan, progress, observation, .. } = &rollout;
        bar.set_length(progress.target_count.into());
        bar.set_position((progress.target_count - progress.get_pending_count()).into());
        bar.set_message(report::describe_state(&rollout));
        if rollout.state == RolloutState::Soaking
            && plan.soak_duration_ms > 0
            && announced_revision.replace(rollout.revision) != Some(rollout.revision)
        {
            let duration = humantime::format_duration(Duration::from_millis(plan.soak_duration_ms));
            bar.suspend(|| {
                eprintln!(
                    "Observing the canaries for {duration}: {} upgraded",
                    progress.upgraded_count
                )
            });
        }
        let awaited_shards = rollout.list_awaited_shards();
        if awaited_shards.is_empty() || observation.soak_remaining_ms > 0 {
            progress_time = Instant::now();
        } else if progress_time.elapsed().as_secs() >= connection.timeout {
            bail!(
                "{}: {}",
                describe_interruption(),
                report::describe_silent_shards(&awaited_shards)
            );
        }
        tokio::time::sleep(ROLLOUT_POLL_INTERVAL).await;
        let next = connection
            .apply_timeout(operator.get_rollout(id))
            .await
            .with_context(describe_interruption)?;
        if (next.revision, next.progress) != (rollout.revision, rollout.progress) {
            progress_time = Instant::now();
        }
        rollout = next;
    }
    Ok(rollout)
}
