//! Serves the changes between two cuts from the logs of a worker's replicas, and retains those logs.
//! See `journal/design/change-feed.md`.

use std::{collections::BTreeMap, time::Duration};

use vatwork_replication::{ChangesError, Replicator};
use vatwork_storage::{SnapshotReader, StateStore};
use vatwork_types::{
    MonotonicTime, ShardId, TokenId,
    backup::{BackupResponse, FEED_TIMEOUT, FeedId, FeedStep, LogPosition},
    request::{RequestError, Response},
    token_debts::TokenDebts,
};

use super::{chunk_source::ChunkSource, cuts::CutClient, describe_lost_cut};

/// Of each token in each shard. A further feed replaces the least recently used.
const MAX_FEED_COUNT: usize = 4;
/// Larger than an image's chunk, because a feed must keep up with the writes at any round-trip time.
const CHUNK_BYTES: usize = 256 << 10;
/// Reading this much takes less time than starting a thread.
const MAX_INLINE_BYTES: u64 = 16 << 10;
/// A rate-limited token opens one reader of a shard in this time, after a burst of `MAX_DEBT`.
const READER_INTERVAL: Duration = Duration::from_millis(200);
const MAX_DEBT: Duration = Duration::from_secs(1);

const MISSING_ENTRIES: Response = Response::Backup(BackupResponse::MissingEntries);

struct Feed {
    expiry_time: MonotonicTime,
    retained_index: u64,
    reader: Option<((LogPosition, LogPosition), ChunkSource)>,
}

#[derive(Default)]
struct ShardFeeds {
    feeds: BTreeMap<(TokenId, FeedId), Feed>,
    debts: TokenDebts,
}

impl ShardFeeds {
    fn list_retained_indexes(&self) -> Vec<u64> {
        self.feeds.values().map(|feed| feed.retained_index).collect()
    }

    fn renew_feed(&mut self, now: MonotonicTime, key: (TokenId, FeedId), retained_index: u64) {
        let reader = self.feeds.remove(&key).and_then(|feed| feed.reader);
        let siblings = self.feeds.iter().filter(|((token, _), _)| *token == key.0);
        if siblings.clone().count() == MAX_FEED_COUNT
            && let Some((&oldest_key, _)) = siblings.min_by_key(|(_, feed)| feed.expiry_time)
        {
            self.feeds.remove(&oldest_key);
        }
        self.feeds.insert(key, Feed { expiry_time: now + FEED_TIMEOUT, retained_index, reader });
    }
}

#[derive(Default)]
pub struct Feeds(BTreeMap<ShardId, ShardFeeds>);

impl Feeds {
    pub fn run_step(
        &mut self,
        now: MonotonicTime,
        (shard, id): (ShardId, FeedId),
        client: CutClient,
        step: FeedStep,
        (replicator, state): (&mut Replicator, &dyn StateStore),
    ) -> Result<Response, RequestError> {
        let (feeds, key) = (self.0.entry(shard).or_default(), (client.token, id));
        let (FeedStep::RetainLog { index }
        | FeedStep::Read { from: LogPosition { index, .. }, .. }) = step;
        feeds.renew_feed(now, key, index);
        replicator.set_feed_indexes(shard, feeds.list_retained_indexes());
        let FeedStep::Read { from, to, chunk_index } = step else { return Ok(Response::Done) };

        let reader = &mut feeds.feeds.get_mut(&key).expect("it has been renewed").reader;
        let is_open = reader
            .as_ref()
            .is_some_and(|(range, source)| *range == (from, to) && source.has_chunk(chunk_index));
        if !is_open {
            if chunk_index > 0 {
                return Err(describe_lost_cut(shard));
            }
            feeds.debts.check_debt(now, client.token, MAX_DEBT)?;
            let changes = match replicator.open_changes(shard, from, to) {
                Ok(changes) => changes,
                Err(ChangesError::MissingEntries) => return Ok(MISSING_ENTRIES),
                Err(ChangesError::NotApplied) => return Err(describe_lagging_replica(shard, to)),
            };
            if client.is_rate_limited {
                feeds.debts.add_debt(now, client.token, READER_INTERVAL);
            }
            let changes: Box<dyn SnapshotReader> = match changes.max_entry_bytes {
                ..=MAX_INLINE_BYTES => Box::new(changes),
                _ => state.add_prefetching(Box::new(changes)),
            };
            *reader = Some(((from, to), ChunkSource::new(changes, CHUNK_BYTES)));
        }
        let (_, source) = reader.as_mut().expect("it is open");
        Ok(source.read_chunk(chunk_index).unwrap_or_else(|_| {
            *reader = None;
            MISSING_ENTRIES
        }))
    }

    pub fn expire_feeds(&mut self, now: MonotonicTime, replicator: &mut Replicator) {
        self.0.retain(|&shard, feeds| {
            if feeds.feeds.extract_if(.., |_, feed| feed.expiry_time <= now).count() > 0 {
                replicator.set_feed_indexes(shard, feeds.list_retained_indexes());
            }
            !feeds.feeds.is_empty()
        });
    }
}

fn describe_lagging_replica(shard: ShardId, position: LogPosition) -> RequestError {
    let message = format!("the replica of shard={shard} has not applied index={}", position.index);
    RequestError::NotFound { message }
}
