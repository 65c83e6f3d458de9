//! Takes one consistent cut of all groups. See `journal/design/cuts-without-clocks.md`.
//!
//! Invariant: every group captures before any group releases a response that its capture lacks.
//! Only the order of messages proves that: `Resume` is sent after every answer to `Hold`, and
//! succeeds only at a leader that has held its responses since its capture.
//!
//! Trace: shard A captures, and a withdrawal commits there. Shard B stalls, captures and answers
//! `Hold`. Only then does A get `Resume` and answer the withdrawal, so B's capture lacks the
//! client's deposit. If B stalls for too long, A answers the withdrawal earlier and refuses `Resume`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, timeout};
use vatwork_client::Error;
use vatwork_control::{CONTROL_FORMAT, ClusterOutline};
use vatwork_kernel::{CutChecker, CutError};
use vatwork_types::{
    ShardId,
    backup::{
        BackupRequest, BackupResponse, CutId, CutStatus, CutStep, GroupCapture, MAX_HOLD_DURATION,
        decode_chunk,
    },
    format::FormatVersion,
    request::RequestError,
};

use crate::{
    Cluster,
    archive::Header,
    clock::{choose_clock_offset_us, get_unix_time_us},
    cluster::check_cluster_version,
};

/// A hold lasts until the slowest leader has answered, so it is postponed while one takes this much
/// longer than the median.
const MAX_EXCESS_LATENCY: Duration = Duration::from_millis(10);
/// How often an attempt asks for the leaders' status before it holds regardless of their latency.
const MAX_STATUS_ROUND_COUNT: u32 = 5;
/// An image that is not released by then expires instead.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

/// Why an attempt has failed that a later one may not meet.
#[derive(Debug, thiserror::Error)]
pub(crate) enum AttemptError {
    #[error("a shard was added or abandoned, or a restore ran, during the capture")]
    OutlineChanged,
    #[error(
        "a round trip to the leader of shard={0} takes more than {MAX_HOLD_DURATION:?}; run the \
         command nearer to the cluster"
    )]
    DistantLeader(ShardId),
    #[error(
        "the log of shard={0} lacks the changes since the previous cut, so all its rows are copied"
    )]
    MissingEntries(ShardId),
    #[error(
        "cuts are spaced out, here by {0:?}, because each holds responses for a round trip to the \
         slowest leader, and a backup token may hold them for 31 ms in every 2 s; use an operator \
         token, or run the command nearer to the cluster"
    )]
    Throttled(Duration),
}

/// A restore, a replacement or a forced recovery is unfinished.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct UnfinishedRecovery(String);

/// Whether a change of leader, a failed node or an operator's concurrent command caused `error`.
pub(crate) fn is_transient(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Refused(RequestError::NotFound { .. })))
        || error.is::<AttemptError>()
        || matches!(
            error.downcast_ref(),
            Some(CutError::InvalidChannel { .. } | CutError::InconsistentChannel { .. })
        )
}

/// Unlike a node's copy of the cluster map, this is never out of date.
pub(crate) async fn read_outline(cluster: Cluster<'_>) -> Result<ClusterOutline> {
    let step = CutStep::Capture { window: None, has_image: false };
    let request = BackupRequest::Cut(CutId(rand::random()), step);
    match cluster.send_request(ShardId::CONTROL, request).await? {
        Some(BackupResponse::Captured(capture)) => decode_outline(&capture),
        response => Err(Error::from_unexpected_response(response).into()),
    }
}

fn decode_outline(capture: &GroupCapture) -> Result<ClusterOutline> {
    let rows = decode_chunk(&capture.summary)?;
    // No other row can be interpreted before that of the version.
    if let Some(&(_, &[version])) = rows.iter().find(|(key, _)| *key == CONTROL_FORMAT.version_key)
    {
        check_cluster_version(FormatVersion(version))?;
    }
    Ok(ClusterOutline::from_rows(&rows))
}

pub(crate) fn check_restore(outline: &ClusterOutline) -> Result<()> {
    let reason = outline.restore.and_then(|progress| progress.describe_wait());
    reason.map_or(Ok(()), |reason| Err(UnfinishedRecovery(reason).into()))
}

pub(crate) fn list_groups(shards: &BTreeSet<ShardId>) -> BTreeSet<ShardId> {
    shards | &BTreeSet::from([ShardId::CONTROL])
}

pub(crate) async fn read_status(
    cluster: Cluster<'_>,
    shard: ShardId,
    id: CutId,
) -> Result<CutStatus> {
    match cluster.send_request(shard, BackupRequest::Cut(id, CutStep::GetStatus)).await? {
        Some(BackupResponse::Status(status)) => Ok(status),
        response => Err(Error::from_unexpected_response(response).into()),
    }
}

pub(crate) struct CutPlan<'a> {
    pub shards: &'a BTreeSet<ShardId>,
    pub image_groups: &'a BTreeSet<ShardId>,
    /// The cut need not be consistent for these.
    pub stale_shards: &'a BTreeSet<ShardId>,
    /// Fails with [`AttemptError::Throttled`] before a leader would have to refuse the token.
    pub obeys_throttle: bool,
}

/// One attempt. [`Self::release_groups`] must follow.
pub(crate) struct Cut<'a> {
    pub cluster: Cluster<'a>,
    pub id: CutId,
    pub captures: BTreeMap<ShardId, GroupCapture>,
    /// The groups that may be prepared, be holding or have an image.
    unreleased_groups: BTreeSet<ShardId>,
}

impl<'a> Cut<'a> {
    pub fn new(cluster: Cluster<'a>) -> Self {
        let (captures, unreleased_groups) = Default::default();
        Self { cluster, id: CutId(rand::random()), captures, unreleased_groups }
    }

    /// Succeeds only if the captures are consistent. The header has the instant of the cut.
    pub async fn capture_groups(&mut self, plan: &CutPlan<'_>) -> Result<(Header, ClusterOutline)> {
        let groups = list_groups(plan.shards);
        let unix_time_us = self.prepare_groups(&groups, plan).await?;
        let positions = try_join_all(groups.iter().map(async |&shard| {
            match self.run_step(shard, CutStep::Hold).await? {
                Some(BackupResponse::Holding(position)) => anyhow::Ok((shard, position)),
                response => Err(Error::from_unexpected_response(response).into()),
            }
        }))
        .await?;
        let captures = try_join_all(positions.into_iter().map(async |(shard, position)| {
            match self.run_step(shard, CutStep::Resume(position)).await? {
                Some(BackupResponse::Captured(capture)) => anyhow::Ok((shard, *capture)),
                response => Err(Error::from_unexpected_response(response).into()),
            }
        }))
        .await?;
        self.captures.extend(captures);
        self.unreleased_groups.clone_from(plan.image_groups);

        let outline = decode_outline(&self.captures[&ShardId::CONTROL])?;
        check_restore(&outline)?;
        ensure!(outline.shards == *plan.shards, AttemptError::OutlineChanged);
        self.check_shards(plan)?;
        let (shards, generations) = (outline.shards.clone(), outline.generations.clone());
        Ok((Header { unix_time_us, shards, generations }, outline))
    }

    /// Follows changes of leader, and waits out stalls, while no group holds a response. Returns
    /// the date of the cut.
    async fn prepare_groups(
        &mut self,
        groups: &BTreeSet<ShardId>,
        plan: &CutPlan<'_>,
    ) -> Result<u64> {
        // One reading, so that a step of the clock cannot separate it from the leaders' readings.
        let (origin, origin_time_us) = (Instant::now(), get_unix_time_us());
        let get_own_time_us = |time: Instant| origin_time_us + (time - origin).as_micros() as u64;
        let mut offsets_us = BTreeMap::new();
        for round in 1..=MAX_STATUS_ROUND_COUNT {
            let start_time = Instant::now();
            let mut answers = try_join_all(groups.iter().map(async |&shard| {
                let status = read_status(self.cluster, shard, self.id).await?;
                anyhow::Ok((start_time.elapsed(), shard, status))
            }))
            .await?;
            for &(latency, _, status) in &answers {
                let own_time_us = get_own_time_us(start_time + latency);
                offsets_us.insert(status.leader, status.unix_time_us as i64 - own_time_us as i64);
            }
            let throttle_ms = answers.iter().map(|(.., status)| status.throttle_ms).max();
            if let Some(throttle_ms @ 1..) = throttle_ms.filter(|_| plan.obeys_throttle) {
                bail!(AttemptError::Throttled(Duration::from_millis(throttle_ms.into())));
            }
            answers.sort_by_key(|(latency, ..)| *latency);
            let (max_latency, slowest_shard, _) = answers[answers.len() - 1];
            let expected_latency = answers[(answers.len() - 1) / 2].0 + MAX_EXCESS_LATENCY;
            answers.retain(|(.., status)| !status.is_prepared);
            if answers.is_empty() && max_latency <= expected_latency.min(MAX_HOLD_DURATION) {
                break;
            }
            ensure!(
                round < MAX_STATUS_ROUND_COUNT || max_latency <= MAX_HOLD_DURATION,
                AttemptError::DistantLeader(slowest_shard)
            );
            self.unreleased_groups.clone_from(groups);
            try_join_all(answers.iter().map(|&(_, shard, _)| {
                let has_image = plan.image_groups.contains(&shard);
                let step = if has_image { CutStep::Prepare } else { CutStep::PrepareWithoutImage };
                self.run_step(shard, step)
            }))
            .await?;
        }
        let offset_us = choose_clock_offset_us(offsets_us.into_values());
        Ok(get_own_time_us(Instant::now()).saturating_add_signed(offset_us))
    }

    fn check_shards(&self, plan: &CutPlan<'_>) -> Result<()> {
        let mut checker = CutChecker::new(plan.shards.iter().copied());
        for &shard in plan.shards {
            let GroupCapture { summary, outage, .. } = &self.captures[&shard];
            if let Some(reason) = outage.as_ref().filter(|_| plan.stale_shards.is_empty()) {
                bail!(UnfinishedRecovery(format!("shard={shard} is unavailable: {reason}")));
            }
            checker.add_rows(shard, &decode_chunk(summary)?)?;
        }
        plan.stale_shards.iter().for_each(|shard| checker.exclude_shard(*shard));
        Ok(checker.check_channels()?)
    }

    /// Goes to the holder of a captured group, and otherwise to the leader.
    pub async fn run_step(&self, shard: ShardId, step: CutStep) -> Result<Option<BackupResponse>> {
        let request = match self.captures.get(&shard) {
            Some(capture) => BackupRequest::CapturedCut(capture.holder, self.id, step),
            None => BackupRequest::Cut(self.id, step),
        };
        self.cluster.send_request(shard, request).await
    }

    pub async fn release_groups(&self) {
        let releases =
            self.unreleased_groups.iter().map(|&shard| self.run_step(shard, CutStep::Release));
        let _ = timeout(RELEASE_TIMEOUT, join_all(releases)).await;
    }
}
