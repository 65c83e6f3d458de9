//! A sequence of consistent cuts, each read as the changes since the previous one.
//! See `journal/design/change-feed.md`.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::{
    FutureExt, Stream, TryStreamExt,
    future::{LocalBoxFuture, join_all, try_join_all},
    stream::{select_all, try_unfold},
};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until, timeout},
};
use vatwork_client::Error;
use vatwork_control::ClusterOutline;
use vatwork_kernel::CutError;
use vatwork_types::{
    NodeId, ShardId,
    backup::{
        BackupDirectoryId, BackupRequest, BackupResponse, CutId, FEED_TIMEOUT, FeedId, FeedStep,
        LogPosition,
    },
    request::RequestError,
};

use crate::{
    Cluster, Progress,
    archive::Header,
    capture::ChunkSink,
    cluster::RequestTimeout,
    cut::{
        AttemptError, Cut, CutPlan, UnfinishedRecovery, check_restore, is_transient, list_groups,
        read_outline, read_status,
    },
    images::ImageReader,
};

/// An attempt fails if a group has not answered a step of the capture by then.
const CAPTURE_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(FEED_TIMEOUT.as_secs() / 4);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds memory on a large cluster.
const MAX_CONCURRENT_READ_COUNT: usize = 128;

/// Identifies a cut, so that a later process can continue from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCheckpoint {
    feed: FeedId,
    /// One of the cluster's founding nodes, with the boot ID of its first process.
    founder: Option<(NodeId, u64)>,
    generations: BTreeSet<u32>,
    pub positions: BTreeMap<ShardId, LogPosition>,
    /// The nodes that retain each group's log from its position on.
    holders: BTreeMap<ShardId, NodeId>,
}

impl FeedCheckpoint {
    fn check_cluster(&self, outline: &ClusterOutline) -> Result<()> {
        let has_founder = |(node, boot_id)| outline.first_boot_ids.get(&node) == Some(&boot_id);
        ensure!(
            self.generations == outline.generations && self.founder.is_none_or(has_founder),
            "the backup is of another cluster, or of this one before it was restored or \
             installed again; use a new directory"
        );
        Ok(())
    }
}

pub struct CutDescription {
    pub header: Header,
    /// Their chunks are puts in key order, and replace all earlier rows. Those of any other group
    /// are write sets that apply in order.
    pub image_groups: BTreeSet<ShardId>,
    pub checkpoint: FeedCheckpoint,
    pub primary_backup: Option<BackupDirectoryId>,
}

/// Whether a later call of [`ChangeFeed::capture_cut`] can succeed.
pub fn is_retryable(error: &anyhow::Error) -> bool {
    is_transient(error)
        || error.is::<RequestTimeout>()
        || error.is::<UnfinishedRecovery>()
        || matches!(error.downcast_ref(), Some(CutError::IncompleteShard { .. }))
        || matches!(
            error.downcast_ref(),
            Some(
                Error::Refused(RequestError::Conflict { .. })
                    | Error::ResendRefused(
                        RequestError::Conflict { .. } | RequestError::NotFound { .. }
                    )
            )
        )
}

/// Reads the outline, and then the status of each group's leader.
struct Probe<'a> {
    outline: LocalBoxFuture<'a, Result<ClusterOutline>>,
    awaited_groups: Rc<RefCell<BTreeSet<ShardId>>>,
}

pub struct ChangeFeed<'a> {
    cluster: Cluster<'a>,
    /// Until a checkpoint has one.
    new_id: FeedId,
    /// The shards of the latest cut. `None` after a failure.
    shards: Option<BTreeSet<ShardId>>,
    /// It outlasts an attempt, so that an unavailable group accumulates no requests.
    probe: Option<Probe<'a>>,
    /// The groups whose logs lack the changes since the previous cut.
    truncated_groups: BTreeSet<ShardId>,
    next_attempt_time: Instant,
    next_renewal_time: Instant,
}

impl<'a> ChangeFeed<'a> {
    pub async fn open(cluster: Cluster<'a>) -> Result<Self> {
        cluster.record_action("start a continuous backup").await?;
        Ok(Self {
            cluster,
            new_id: FeedId(rand::random()),
            shards: None,
            probe: None,
            truncated_groups: BTreeSet::new(),
            next_attempt_time: Instant::now(),
            next_renewal_time: Instant::now() + RENEWAL_INTERVAL,
        })
    }

    /// Fails unless `checkpoint` is of this cluster. It needs only the control group.
    pub async fn check_checkpoint(&self, checkpoint: &FeedCheckpoint) -> Result<()> {
        checkpoint.check_cluster(&read_outline(self.cluster).await?)
    }

    /// Makes one attempt to pass a sink what has changed since `previous`, which must be durable.
    /// The control group's rows are not filtered. See [`is_retryable`] for errors.
    pub async fn capture_cut<S: ChunkSink>(
        &mut self,
        previous: Option<&FeedCheckpoint>,
        create_sink: impl FnOnce(&CutDescription) -> Result<S>,
    ) -> Result<(S, CutDescription)> {
        sleep_until(self.next_attempt_time).await;
        self.next_attempt_time = Instant::now() + MIN_ATTEMPT_INTERVAL;
        if let Some(previous) = previous.filter(|_| self.next_renewal_time <= Instant::now()) {
            retain_logs(self.cluster, previous.feed, &previous.holders, &previous.positions).await;
            self.next_renewal_time = Instant::now() + RENEWAL_INTERVAL;
        }
        let shards = match self.shards.take() {
            Some(shards) => shards,
            None => self.probe_groups(previous).await?,
        };
        let mut image_groups = list_groups(&shards);
        image_groups.retain(|shard| {
            self.truncated_groups.contains(shard)
                || previous.is_none_or(|previous| !previous.positions.contains_key(shard))
        });
        let mut cut = Cut::new(self.cluster);
        let result =
            self.attempt_cut(&mut cut, (&shards, &image_groups), previous, create_sink).await;
        cut.release_groups().await;
        match &result {
            Ok(_) => {
                self.shards = Some(shards);
                self.truncated_groups.clear();
                self.next_renewal_time = Instant::now() + RENEWAL_INTERVAL;
            }
            Err(error) => {
                if let Some(&AttemptError::Throttled(duration)) = error.downcast_ref() {
                    self.next_attempt_time = Instant::now() + duration;
                }
            }
        }
        result
    }

    /// Returns the shards once every group has a leader. Until then no cut holds any response.
    async fn probe_groups(
        &mut self,
        previous: Option<&FeedCheckpoint>,
    ) -> Result<BTreeSet<ShardId>> {
        let cluster = Cluster { request_timeout: FEED_TIMEOUT, ..self.cluster };
        let probe = self.probe.get_or_insert_with(|| {
            let awaited_groups = Rc::new(RefCell::new(BTreeSet::from([ShardId::CONTROL])));
            let groups = awaited_groups.clone();
            let outline = async move {
                let outline = read_outline(cluster).await?;
                *groups.borrow_mut() = outline.shards.clone();
                try_join_all(outline.shards.iter().map(async |shard| {
                    read_status(cluster, *shard, CutId(0)).await?;
                    anyhow::Ok(groups.borrow_mut().remove(shard))
                }))
                .await?;
                Ok(outline)
            };
            Probe { outline: outline.boxed_local(), awaited_groups }
        });
        let Ok(outline) = timeout(CAPTURE_TIMEOUT, &mut probe.outline).await else {
            let shard = probe.awaited_groups.borrow().first().copied().unwrap_or(ShardId::CONTROL);
            bail!(RequestTimeout { shard, timeout: CAPTURE_TIMEOUT });
        };
        self.probe = None;
        let outline = outline?;
        previous.map_or(Ok(()), |previous| previous.check_cluster(&outline))?;
        check_restore(&outline)?;
        Ok(outline.shards)
    }

    async fn attempt_cut<S: ChunkSink>(
        &mut self,
        cut: &mut Cut<'a>,
        (shards, image_groups): (&BTreeSet<ShardId>, &BTreeSet<ShardId>),
        previous: Option<&FeedCheckpoint>,
        create_sink: impl FnOnce(&CutDescription) -> Result<S>,
    ) -> Result<(S, CutDescription)> {
        let plan =
            CutPlan { shards, image_groups, stale_shards: &BTreeSet::new(), obeys_throttle: true };
        // A rate-limited token may have to wait for each of many images.
        if image_groups.is_empty() {
            cut.cluster.request_timeout = CAPTURE_TIMEOUT;
        }
        let result = cut.capture_groups(&plan).await;
        cut.cluster = self.cluster;
        let (header, outline) = result?;
        previous.map_or(Ok(()), |previous| previous.check_cluster(&outline))?;
        let captures = cut.captures.iter();
        let checkpoint = FeedCheckpoint {
            feed: previous.map_or(self.new_id, |previous| previous.feed),
            founder: outline.first_boot_ids.into_iter().next(),
            generations: outline.generations,
            positions: captures
                .clone()
                .map(|(&shard, capture)| (shard, capture.position))
                .collect(),
            holders: captures.map(|(&shard, capture)| (shard, capture.holder)).collect(),
        };
        let primary_backup = outline.primary_backup;
        let description = CutDescription {
            header,
            image_groups: image_groups.clone(),
            checkpoint,
            primary_backup,
        };
        let mut sink = create_sink(&description)?;
        let changes = ChangeReader {
            cluster: self.cluster,
            checkpoint: &description.checkpoint,
            permits: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
            truncated_groups: RefCell::new(&mut self.truncated_groups),
        };
        read_groups(cut, changes, (previous, image_groups), &mut sink).await?;
        Ok((sink, description))
    }
}

async fn read_groups(
    cut: &Cut<'_>,
    changes: ChangeReader<'_>,
    (previous, image_groups): (Option<&FeedCheckpoint>, &BTreeSet<ShardId>),
    sink: &mut impl ChunkSink,
) -> Result<()> {
    let FeedCheckpoint { feed, positions, holders, .. } = changes.checkpoint;
    let (mut retained_positions, mut streams) = (positions.clone(), Vec::new());
    for &shard in positions.keys().filter(|shard| !image_groups.contains(shard)) {
        let previous = previous.expect("a group without a previous position has an image");
        retained_positions.insert(shard, previous.positions[&shard]);
        streams.push(Box::pin(changes.stream_chunks(shard, previous)));
    }
    let mut add_chunk = |(shard, chunk): (ShardId, Bytes)| {
        (cut.cluster.report_progress)(Progress::Transferred(chunk.len()));
        sink.add_chunk(shard, chunk)
    };
    let images = ImageReader::new(cut);
    let read = async {
        if !image_groups.is_empty() {
            retain_logs(cut.cluster, *feed, holders, &retained_positions).await;
        }
        // One attempt finds all truncated logs, before it spends time on images.
        let mut change_chunks = select_all(streams);
        while let Some(chunk) = change_chunks.try_next().await? {
            add_chunk(chunk)?;
        }
        if let Some(&shard) = changes.truncated_groups.borrow().difference(image_groups).next() {
            bail!(AttemptError::MissingEntries(shard));
        }
        let mut image_chunks = images.stream_chunks(image_groups);
        while let Some(chunk) = image_chunks.try_next().await? {
            add_chunk(chunk)?;
        }
        Ok(())
    };
    let renew = async {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            retain_logs(cut.cluster, *feed, holders, &retained_positions).await;
        }
    };
    tokio::select! {
        result = read => result,
        result = renew => result,
    }
}

/// A failure is ignored, because it only risks that a group needs an image.
async fn retain_logs(
    cluster: Cluster<'_>,
    feed: FeedId,
    holders: &BTreeMap<ShardId, NodeId>,
    positions: &BTreeMap<ShardId, LogPosition>,
) {
    let requests = holders.iter().map(|(&shard, &holder)| {
        let step = FeedStep::RetainLog { index: positions[&shard].index };
        cluster.send_request(shard, BackupRequest::Feed(holder, feed, step))
    });
    let _ = timeout(RENEWAL_TIMEOUT, join_all(requests)).await;
}

/// Reads the changes up to `checkpoint`.
struct ChangeReader<'a> {
    cluster: Cluster<'a>,
    checkpoint: &'a FeedCheckpoint,
    permits: Semaphore,
    truncated_groups: RefCell<&'a mut BTreeSet<ShardId>>,
}

impl ChangeReader<'_> {
    /// Ends early, and adds `shard` to `truncated_groups`, if no holder has the entries.
    fn stream_chunks(
        &self,
        shard: ShardId,
        previous: &FeedCheckpoint,
    ) -> impl Stream<Item = Result<(ShardId, Bytes)>> {
        let (from, to) = (previous.positions[&shard], self.checkpoint.positions[&shard]);
        let previous_holder = previous.holders[&shard];
        let read_chunk = move |holder, chunk_index| {
            let step = FeedStep::Read { from, to, chunk_index };
            self.cluster
                .send_request(shard, BackupRequest::Feed(holder, self.checkpoint.feed, step))
        };
        try_unfold((self.checkpoint.holders[&shard], 0), move |(mut holder, index)| async move {
            let _permit = self.permits.acquire().await?;
            let mut response = read_chunk(holder, index).await?;
            // A new leader was not asked to retain its log, but its predecessor was.
            if response == Some(BackupResponse::MissingEntries)
                && index == 0
                && holder != previous_holder
            {
                holder = previous_holder;
                response = read_chunk(holder, index).await.unwrap_or(response);
            }
            match response {
                Some(BackupResponse::Chunk(chunk)) => {
                    Ok(Some(((shard, chunk), (holder, index + 1))))
                }
                Some(BackupResponse::MissingEntries) => {
                    self.truncated_groups.borrow_mut().insert(shard);
                    Ok(None)
                }
                None => Ok(None),
                Some(response) => Err(Error::from_unexpected_response(response).into()),
            }
        })
    }
}
