//! Schedules cuts on the simulated clock, and reads their images.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    time::Duration,
};

use bytes::Bytes;
use futures::future::{select, try_join_all};
use rand::Rng;
use vatwork_control::ClusterOutline;
use vatwork_types::{
    ShardId,
    backup::{
        BackupRequest::{self, CapturedCut, Cut},
        BackupResponse, CutId, CutStep, CutWindow, GroupCapture, MAX_HOLD_DURATION,
    },
    clock_offsets::ClockOffsets,
    request::Response,
};

use super::{TransientError, broadcast_step, capture::decode_rows, chain::CommandChain, send_step};
use crate::{
    cluster::Delay,
    workload::{TaskContext, Workload},
};

/// Added to the duration of a round of requests, to give the lead time of a cut.
const LEAD_MARGIN: Delay = Delay::new(Duration::from_millis(1), Duration::from_millis(300));
/// Before the instant of a cut.
const TRAFFIC_LEAD: Delay = Delay::from_micros(100, 30_000);
/// Of an attempt whose round trips are slow and uneven, as those of a distant or delayed command.
const WIDE_WINDOW_PROBABILITY: f64 = 0.5;
/// The most by which such an attempt extends each end of a window.
const MAX_WINDOW_EXTENSION: Duration = Duration::from_millis(240);

pub(super) struct Image {
    pub capture: GroupCapture,
    pub chunks: Vec<Bytes>,
}

async fn get_time(context: &TaskContext) -> Duration {
    context.access_workload(|workload| Duration::from_micros(workload.cluster.time.0)).await
}

async fn sample_delay(context: &TaskContext, delay: Delay) -> Duration {
    context.access_workload(move |workload| delay.sample(&mut workload.cluster.random)).await
}

pub(super) async fn generate_id(context: &TaskContext) -> u64 {
    context.access_workload(|workload| workload.cluster.random.random()).await
}

async fn capture_group(
    context: &TaskContext,
    shard: ShardId,
    id: CutId,
    window: Option<CutWindow>,
    has_image: bool,
) -> Result<GroupCapture, TransientError> {
    match send_step(context, shard, Cut(id, CutStep::Capture { window, has_image })).await? {
        Response::Backup(BackupResponse::Captured(capture)) => Ok(*capture),
        Response::Backup(BackupResponse::Clock(_)) => Err(TransientError),
        response => panic!("Capture got response={response:?}"),
    }
}

pub(super) async fn read_outline(context: &TaskContext) -> Result<ClusterOutline, TransientError> {
    let id = CutId(generate_id(context).await);
    let capture = capture_group(context, ShardId::CONTROL, id, None, false).await?;
    Ok(ClusterOutline::from_rows(&decode_rows(&capture.summary)))
}

/// Captures `shards` and the control group at one instant.
pub(super) async fn read_cut(
    context: &TaskContext,
    shards: &BTreeSet<ShardId>,
    chain: &mut CommandChain,
) -> Result<BTreeMap<ShardId, Image>, TransientError> {
    let groups = shards | &BTreeSet::from([ShardId::CONTROL]);
    let images = read_images(context, &groups, Some(chain)).await?;
    let summary = decode_rows(&images[&ShardId::CONTROL].capture.summary);
    (ClusterOutline::from_rows(&summary).shards == *shards).then_some(images).ok_or(TransientError)
}

/// `chain` runs during the windows. Without it, each group captures when its request arrives.
pub(super) async fn read_images(
    context: &TaskContext,
    groups: &BTreeSet<ShardId>,
    chain: Option<&mut CommandChain>,
) -> Result<BTreeMap<ShardId, Image>, TransientError> {
    let id = CutId(generate_id(context).await);
    let read = async {
        broadcast_step(context, groups, Cut(id, CutStep::Prepare)).await?;
        let captures = match chain {
            Some(chain) => capture_at_one_instant(context, id, groups, chain).await?,
            None => {
                let captures =
                    groups.iter().map(|&shard| capture_group(context, shard, id, None, true));
                try_join_all(captures).await?
            }
        };
        try_join_all(groups.iter().zip(captures).map(async |(&shard, capture)| {
            let holder = capture.holder;
            let create_request =
                |chunk_index| CapturedCut(holder, id, CutStep::Read { chunk_index });
            Ok((
                shard,
                Image { capture, chunks: read_chunks(context, shard, create_request).await? },
            ))
        }))
        .await
    };
    let images = read.await;
    _ = broadcast_step(context, groups, Cut(id, CutStep::Release)).await;
    Ok(images?.into_iter().collect())
}

async fn capture_at_one_instant(
    context: &TaskContext,
    id: CutId,
    groups: &BTreeSet<ShardId>,
    chain: &mut CommandChain,
) -> Result<Vec<GroupCapture>, TransientError> {
    chain.open_sessions(context, groups).await;
    let drift_percent = context
        .access_workload(|workload| workload.cluster.config.timing.max_clock_drift_percent)
        .await;
    let mut offsets = ClockOffsets::new(drift_percent as u32 * 10_000);
    let send_time = get_time(context).await;
    let samples = try_join_all(groups.iter().map(async |&shard| {
        match send_step(context, shard, Cut(id, CutStep::ReadClock)).await? {
            Response::Backup(BackupResponse::Clock(reading)) => {
                Ok((reading, get_time(context).await))
            }
            response => panic!("ReadClock got response={response:?}"),
        }
    }))
    .await?;
    for &(reading, receive_time) in &samples {
        assert!(offsets.add_sample(send_time, reading, receive_time), "reading={reading:?}");
    }
    let now = get_time(context).await;
    let is_wide = context.sample_bool(WIDE_WINDOW_PROBABILITY).await;
    let max_extension = if is_wide { MAX_WINDOW_EXTENSION } else { Duration::ZERO };
    let lead_time = now - send_time + max_extension + sample_delay(context, LEAD_MARGIN).await;
    let windows = samples.iter().map(|(reading, _)| {
        let window = offsets.find_window(reading.boot_id, now + lead_time);
        window.filter(|window| window.get_duration() <= MAX_HOLD_DURATION).ok_or(TransientError)
    });
    let windows: Vec<_> = windows.collect::<Result<_, _>>()?;
    let sleep_for = |duration| context.sleep_for(Delay::new(duration, duration));
    let captures = groups.iter().zip(windows).map(async |(&shard, window)| {
        let extended_window = context
            .access_workload(move |workload| {
                extend_window(window, max_extension, &mut workload.cluster.random)
            })
            .await;
        let traffic = async {
            let extension = Duration::from_micros(window.earliest_us - extended_window.earliest_us);
            let traffic_lead = extension + sample_delay(context, TRAFFIC_LEAD).await;
            sleep_for(lead_time.saturating_sub(traffic_lead)).await;
            context.access_workload(add_traffic).await;
            Ok(())
        };
        let capture = capture_group(context, shard, id, Some(extended_window), true);
        Ok(futures::try_join!(capture, traffic)?.0)
    });
    let commands = async {
        select(pin!(chain.send_commands(context)), pin!(sleep_for(lead_time + max_extension)))
            .await;
        Ok(())
    };
    Ok(futures::try_join!(try_join_all(captures), commands)?.0)
}

/// The result contains `window`, and so the instant of the cut.
fn extend_window(window: CutWindow, max_extension: Duration, random: &mut impl Rng) -> CutWindow {
    let max_us = max_extension.min((MAX_HOLD_DURATION - window.get_duration()) / 2).as_micros();
    let [start_us, end_us] = [(); 2].map(|()| random.random_range(0..=max_us as u64));
    let earliest_us = window.earliest_us.saturating_sub(start_us);
    CutWindow { earliest_us, latest_us: window.latest_us + end_us, ..window }
}

/// Makes it likely that the cut holds work in progress.
pub(super) fn add_traffic(workload: &mut Workload) {
    (0..2).for_each(|_| _ = workload.submit_random_operation());
}

pub(super) async fn read_chunks(
    context: &TaskContext,
    shard: ShardId,
    create_request: impl Fn(u64) -> BackupRequest,
) -> Result<Vec<Bytes>, TransientError> {
    let mut chunks = Vec::new();
    loop {
        match send_step(context, shard, create_request(chunks.len() as u64)).await? {
            Response::Backup(BackupResponse::Chunk(chunk)) => chunks.push(chunk),
            Response::Backup(BackupResponse::MissingEntries) => return Err(TransientError),
            Response::Done => return Ok(chunks),
            response => panic!("a read of shard={shard} got response={response:?}"),
        }
    }
}
