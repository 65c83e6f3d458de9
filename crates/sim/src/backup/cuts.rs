//! Takes cuts, and reads their images.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    time::Duration,
};

use bytes::Bytes;
use futures::future::{Either, select, try_join_all};
use rand::Rng;
use vatwork_control::ClusterOutline;
use vatwork_types::{
    ShardId,
    backup::{
        BackupRequest::{self, CapturedCut, Cut},
        BackupResponse, CutId, CutStep, GroupCapture,
    },
    request::Response,
};

use super::{TransientError, broadcast_step, capture::decode_rows, chain::CommandChain, send_step};
use crate::{
    cluster::Delay,
    workload::{TaskContext, Workload},
};

/// Before a group's capture.
const TRAFFIC_LEAD: Delay = Delay::from_micros(100, 30_000);
/// Of an attempt whose requests are slow and uneven, as those of a distant or delayed command.
const SLOW_ATTEMPT_PROBABILITY: f64 = 0.5;
/// Precedes each `Hold` and `Resume` of such an attempt. Two of them can outlast a hold.
const STEP_DELAY: Delay = Delay::new(Duration::from_millis(1), Duration::from_millis(300));

pub(super) struct Image {
    pub capture: GroupCapture,
    pub chunks: Vec<Bytes>,
}

pub(super) async fn generate_id(context: &TaskContext) -> u64 {
    context.access_workload(|workload| workload.cluster.random.random()).await
}

async fn capture_group(
    context: &TaskContext,
    shard: ShardId,
    id: CutId,
    step: CutStep,
) -> Result<GroupCapture, TransientError> {
    match send_step(context, shard, Cut(id, step)).await? {
        Response::Backup(BackupResponse::Captured(capture)) => Ok(*capture),
        response => panic!("step={step:?} got response={response:?}"),
    }
}

pub(super) async fn read_outline(context: &TaskContext) -> Result<ClusterOutline, TransientError> {
    let id = CutId(generate_id(context).await);
    let step = CutStep::Capture { window: None, has_image: false };
    let capture = capture_group(context, ShardId::CONTROL, id, step).await?;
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

/// `chain` runs during the holds. Without it, each group captures when its request arrives.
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
                let step = CutStep::Capture { window: None, has_image: true };
                let captures = groups.iter().map(|&shard| capture_group(context, shard, id, step));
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
    let is_slow = context.sample_bool(SLOW_ATTEMPT_PROBABILITY).await;
    let delay_step = async || {
        if is_slow {
            context.sleep_for(STEP_DELAY).await;
        }
    };
    let captures = async {
        let positions = try_join_all(groups.iter().map(async |&shard| {
            delay_step().await;
            context.access_workload(add_traffic).await;
            context.sleep_for(TRAFFIC_LEAD).await;
            match send_step(context, shard, Cut(id, CutStep::Hold)).await? {
                Response::Backup(BackupResponse::Holding(position)) => Ok((shard, position)),
                response => panic!("Hold got response={response:?}"),
            }
        }))
        .await?;
        try_join_all(positions.into_iter().map(async |(shard, position)| {
            delay_step().await;
            capture_group(context, shard, id, CutStep::Resume(position)).await
        }))
        .await
    };
    match select(pin!(captures), pin!(chain.send_commands(context))).await {
        Either::Left((captures, _)) => captures,
        Either::Right(((), captures)) => captures.await,
    }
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
