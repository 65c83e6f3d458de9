//! Schedules one consistent cut of all groups. See `journal/design/scheduled-cuts.md`.

use std::{
    cell::{Cell, RefCell},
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
        BackupRequest, BackupResponse, CutId, CutStep, CutWindow, GroupCapture, MAX_HOLD_DURATION,
        decode_chunk,
    },
    clock_offsets::ClockOffsets,
    format::FormatVersion,
    request::RequestError,
};

use crate::{Cluster, archive::Header, clock::get_unix_time_us, cluster::check_cluster_version};

/// The most by which NTP changes a clock's rate. A larger drift fails cuts once it shows.
const MAX_DRIFT_PPM: u32 = 500;
/// One round trip may have met a stall, which would lengthen the hold.
const MIN_SAMPLE_COUNT: u32 = 3;
const CLOCK_TIMEOUT: Duration = Duration::from_secs(60);
/// How far ahead a cut is scheduled, beyond a round trip. It outlasts a noisy machine's usual stalls.
const LEAD_TIME: Duration = Duration::from_millis(300);
const MAX_LEAD_TIME: Duration = Duration::from_secs(2);
/// A longer lead time does not avoid a change of leader, so it grows only after this many failures.
const MAX_QUICK_FAILURE_COUNT: u32 = 6;
/// An image that is not released by then expires instead.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

/// Why an attempt has failed that a later one may not meet.
#[derive(Debug, thiserror::Error)]
pub(crate) enum AttemptError {
    #[error("a shard was added or abandoned, or a restore ran, during the capture")]
    OutlineChanged,
    #[error(
        "the clock of the leader of shard={0}, or of this machine, stopped or changed its rate"
    )]
    ClockChanged(ShardId),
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
        "cuts are spaced out, because each holds responses for one round trip, here {0} ms, and a \
         backup token may hold them for 31 ms in every 2 s; use an operator token, or run the \
         command nearer to the cluster"
    )]
    Throttled(u128),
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

/// What is known of the leaders' clocks. It outlasts a cut, so that the next needs no round trip.
pub(crate) struct LeaderClocks {
    origin: Instant,
    offsets: RefCell<ClockOffsets>,
    /// The process that has last led each group.
    boot_ids: RefCell<BTreeMap<ShardId, u64>>,
    /// Until then some leader may refuse a cut, because of the token's earlier holds.
    pub throttle_end_time: Cell<Instant>,
}

impl LeaderClocks {
    pub fn new() -> Self {
        let offsets = RefCell::new(ClockOffsets::new(MAX_DRIFT_PPM));
        let origin = Instant::now();
        Self { origin, offsets, boot_ids: RefCell::default(), throttle_end_time: Cell::new(origin) }
    }

    /// Also returns false if the response is a reading that contradicts earlier ones.
    async fn send_request(
        &self,
        cluster: Cluster<'_>,
        shard: ShardId,
        request: BackupRequest,
    ) -> Result<(Option<BackupResponse>, bool)> {
        let send_time = self.origin.elapsed();
        let response = cluster.send_request(shard, request).await?;
        let Some(BackupResponse::Clock(reading)) = response else { return Ok((response, true)) };
        self.boot_ids.borrow_mut().insert(shard, reading.boot_id);
        let receive_time = self.origin.elapsed();
        let end_time = Instant::now() + Duration::from_millis(reading.throttle_ms.into());
        self.throttle_end_time.update(|time| time.max(end_time));
        Ok((response, self.offsets.borrow_mut().add_sample(send_time, reading, receive_time)))
    }

    pub async fn read_clock(&self, cluster: Cluster<'_>, shard: ShardId) -> Result<()> {
        let request = BackupRequest::Cut(CutId(0), CutStep::ReadClock);
        match self.send_request(cluster, shard, request).await? {
            (Some(BackupResponse::Clock(_)), _) => Ok(()),
            (response, _) => Err(Error::from_unexpected_response(response).into()),
        }
    }

    /// Of the most distant leader.
    pub fn estimate_round_trip_time(&self) -> Duration {
        let (offsets, now) = (self.offsets.borrow(), self.origin.elapsed());
        let boot_ids = self.boot_ids.borrow();
        let windows = boot_ids.values().filter_map(|&boot_id| offsets.find_window(boot_id, now));
        windows.map(CutWindow::get_duration).max().unwrap_or_default()
    }

    /// The request for a capture must reach every leader within this time.
    fn choose_lead_time(&self, failure_count: u32) -> Duration {
        let factor = 1 + failure_count.saturating_sub(MAX_QUICK_FAILURE_COUNT);
        (self.estimate_round_trip_time() + LEAD_TIME.saturating_mul(factor)).min(MAX_LEAD_TIME)
    }

    /// Returns the process that is believed to lead `shard`, once its clock has enough samples.
    async fn sample_clock(&self, cluster: Cluster<'_>, shard: ShardId) -> Result<u64> {
        for _ in 0..4 * MIN_SAMPLE_COUNT {
            let boot_id = self.boot_ids.borrow().get(&shard).copied();
            if let Some(boot_id) = boot_id
                && self.offsets.borrow().get_sample_count(boot_id) >= MIN_SAMPLE_COUNT
            {
                return Ok(boot_id);
            }
            self.read_clock(cluster, shard).await?;
        }
        bail!(AttemptError::ClockChanged(shard))
    }
}

pub(crate) struct CutPlan<'a> {
    pub shards: &'a BTreeSet<ShardId>,
    pub image_groups: &'a BTreeSet<ShardId>,
    /// The cut need not be consistent for these.
    pub stale_shards: &'a BTreeSet<ShardId>,
    /// How many attempts in succession have failed.
    pub failure_count: u32,
}

/// One attempt. Unless it has no image, [`Self::release_images`] must follow.
pub(crate) struct Cut<'a> {
    pub cluster: Cluster<'a>,
    pub id: CutId,
    pub captures: BTreeMap<ShardId, GroupCapture>,
}

impl<'a> Cut<'a> {
    pub fn new(cluster: Cluster<'a>) -> Self {
        Self { cluster, id: CutId(rand::random()), captures: BTreeMap::new() }
    }

    /// Succeeds only if the captures are consistent. The header has the instant of the cut.
    pub async fn capture_groups(
        &mut self,
        clocks: &LeaderClocks,
        plan: &CutPlan<'_>,
    ) -> Result<(Header, ClusterOutline)> {
        let groups = list_groups(plan.shards);
        let expiry_time = clocks.origin.elapsed().saturating_sub(CLOCK_TIMEOUT);
        clocks.offsets.borrow_mut().discard_clocks_before(expiry_time);
        try_join_all(groups.iter().map(async |&shard| {
            if plan.image_groups.contains(&shard) {
                self.run_step(shard, CutStep::Prepare).await?;
            }
            clocks.sample_clock(self.cluster, shard).await
        }))
        .await?;

        let lead_time = clocks.choose_lead_time(plan.failure_count);
        let time = clocks.origin.elapsed() + lead_time;
        let unix_time_us = get_unix_time_us() + lead_time.as_micros() as u64;
        let captures = RefCell::new(BTreeMap::new());
        let result = try_join_all(groups.iter().map(async |&shard| {
            let has_image = plan.image_groups.contains(&shard);
            let (capture, boot_id) = self.capture_group(clocks, shard, time, has_image).await?;
            let check = BackupRequest::CapturedCut(capture.holder, self.id, CutStep::ReadClock);
            captures.borrow_mut().insert(shard, capture);
            match clocks.send_request(self.cluster, shard, check).await? {
                (Some(BackupResponse::Clock(reading)), true) if reading.boot_id == boot_id => {
                    Ok(())
                }
                _ => bail!(AttemptError::ClockChanged(shard)),
            }
        }))
        .await;
        self.captures = captures.into_inner();
        result?;

        let outline = decode_outline(&self.captures[&ShardId::CONTROL])?;
        check_restore(&outline)?;
        ensure!(outline.shards == *plan.shards, AttemptError::OutlineChanged);
        self.check_shards(plan)?;
        let (shards, generations) = (outline.shards.clone(), outline.generations.clone());
        Ok((Header { unix_time_us, shards, generations }, outline))
    }

    /// Follows changes of leader until `time`. Also returns the boot ID of the last leader.
    async fn capture_group(
        &self,
        clocks: &LeaderClocks,
        shard: ShardId,
        time: Duration,
        has_image: bool,
    ) -> Result<(GroupCapture, u64)> {
        loop {
            let boot_id = clocks.sample_clock(self.cluster, shard).await?;
            let window = clocks.offsets.borrow().find_window(boot_id, time);
            let is_short = window.is_some_and(|window| window.get_duration() <= MAX_HOLD_DURATION);
            ensure!(is_short, AttemptError::DistantLeader(shard));
            let request = BackupRequest::Cut(self.id, CutStep::Capture { window, has_image });
            match clocks.send_request(self.cluster, shard, request).await?.0 {
                Some(BackupResponse::Captured(capture)) => return Ok((*capture, boot_id)),
                Some(BackupResponse::Clock(_)) if has_image => {
                    self.run_step(shard, CutStep::Prepare).await?;
                }
                Some(BackupResponse::Clock(_)) => {}
                response => return Err(Error::from_unexpected_response(response).into()),
            }
        }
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

    pub async fn release_images(&self, groups: &BTreeSet<ShardId>) {
        let releases = groups.iter().map(|&shard| self.run_step(shard, CutStep::Release));
        let _ = timeout(RELEASE_TIMEOUT, join_all(releases)).await;
    }
}
