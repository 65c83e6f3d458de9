//! Assembles one page from the partitions.
//!
//! Invariant: in each partition, the page's events are exactly those between the old cursor's position and the
//! new one's. A partition holds all events of its components in order, so a chain of cursors yields each once.
//!
//! Example: the cursor has position 7 in shard 1, and 3 in shard 2. Shard 1 answers with events 8 and 9, and shard
//! 2 is down. The page has both events and the cursor {1: 9, 2: 3}. Had shard 1 reported a new generation, the page
//! would be empty and keep {1: 7, 2: 3}, because the restore may have undone event 3 of shard 2.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque},
    time::Duration,
};

use futures::future::{join_all, select_all};
use tokio::time::{Instant, sleep_until, timeout_at};
use vatwork_types::{
    ShardId,
    request::RequestError,
    streams::{self, StreamPosition, StreamRead},
};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    StreamError, StreamEvent, StreamOptions, StreamPage, StreamStart,
    cursor::Cursor,
    partitions::{POLL_WAIT, PartitionRequests, Poll, PollKey},
};
use crate::Error;

/// A page ends with the event that reaches this size.
const MAX_PAGE_BYTES: usize = 2 << 20;
/// What an event counts besides its body.
const EVENT_OVERHEAD_BYTES: usize = 64;
/// Each pass divides the rest of the page among the partitions that have more events.
const MAX_PASS_COUNT: usize = 3;
/// A waiting consumer that keeps up gets a page no sooner than this for each partition that was read. That
/// bounds its requests to 4,000 a second.
const PACING_INTERVAL: Duration = Duration::from_micros(250);
/// How often a waiting read looks for shards that were added or have become available.
const RECHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The most shards that are asked although only the cursor names them.
const MAX_UNLISTED_SHARD_COUNT: usize = 64;

pub(super) async fn read_page(
    requests: &PartitionRequests,
    stream: &str,
    options: &StreamOptions,
    list_cached_shards: impl Fn() -> Vec<ShardId>,
) -> Result<StreamPage, StreamError> {
    vatwork_abi::check_stream_name(stream).map_err(|message| RequestError::Invalid { message })?;
    options.check_ranges()?;
    let cursor = Cursor::from_options(stream, options)?;
    let deadline = Instant::now() + options.wait;
    let mut reader = Reader { requests, stream, options, cursor, page: StreamPage::default() };
    // A cached map can lack a shard. A page that waits makes no claim to have reached the end, so only
    // its delay depends on the age of the list.
    let needs_all_shards = options.cursor.is_none() || options.wait.is_zero();
    let max_list_age = if needs_all_shards { Duration::ZERO } else { POLL_WAIT };
    let committed_shards = requests.list_committed_shards(max_list_age).await?;
    let list_shards =
        || [list_cached_shards(), committed_shards.clone().unwrap_or_default()].concat();
    if options.cursor.is_none() {
        if options.start == StreamStart::End && committed_shards.is_none() {
            return Err(describe_unknown_end(stream, ShardId::CONTROL));
        }
        reader.set_start(reader.list_partitions(list_shards())).await?;
    }
    let mut uses_polls = !options.wait.is_zero();
    loop {
        let (start_time, shards) = (Instant::now(), reader.list_partitions(list_shards()));
        let (mut polls, mut due_shards) = (Vec::new(), Vec::new());
        for shard in shards {
            match uses_polls.then(|| requests.find_poll(&reader.get_poll_key(shard))).flatten() {
                Some(poll) => polls.push(poll),
                None => due_shards.push(shard),
            }
        }
        let mut batches = reader.read_batches(&due_shards).await?;
        if !reader.verify_generations(&batches) {
            batches.clear();
            if std::mem::take(&mut uses_polls) {
                continue;
            }
        }
        let withheld_times = BTreeMap::from_iter(
            batches.iter().map(|(shard, batch)| (*shard, batch.withheld_unix_time_us)),
        );
        let polled_times = polls.iter().filter_map(|poll| poll.withheld_unix_time_us);
        reader.page.withheld_unix_time_us =
            withheld_times.values().flatten().copied().chain(polled_times).min();
        reader.merge_batches(batches);
        let StreamPage { events, has_more, reset_partitions, .. } = &reader.page;
        if *has_more || !reset_partitions.is_empty() || Instant::now() >= deadline {
            break;
        }
        if !events.is_empty() {
            sleep_until(deadline.min(start_time + PACING_INTERVAL * due_shards.len() as u32)).await;
            break;
        }
        uses_polls = !withheld_times.is_empty() || !polls.is_empty();
        polls.extend(
            withheld_times
                .into_iter()
                .map(|(shard, time)| requests.start_poll(reader.get_poll_key(shard), time)),
        );
        wait_for_polls(polls, deadline.min(Instant::now() + RECHECK_INTERVAL)).await;
    }
    if options.wait.is_zero() && committed_shards.is_none() {
        reader.page.unavailable_partitions.insert(0, ShardId::CONTROL);
    }
    Ok(StreamPage { cursor: reader.cursor.to_text(), ..reader.page })
}

fn describe_unknown_end(stream: &str, shard: ShardId) -> StreamError {
    let group = if shard == ShardId::CONTROL { " (the control group)" } else { "" };
    StreamError::Unavailable(format!(
        "the end of stream={stream:?} is unknown while shard={shard}{group} is unavailable; repeat the \
         read, or start at the oldest event"
    ))
}

async fn wait_for_polls(polls: Vec<Poll>, deadline: Instant) {
    match polls.is_empty() {
        true => sleep_until(deadline).await,
        false => drop(
            timeout_at(deadline, select_all(polls.into_iter().map(|poll| poll.completion))).await,
        ),
    }
}

/// What one partition has returned after the cursor's position.
struct Batch {
    events: VecDeque<(StreamPosition, streams::StreamEvent)>,
    next: StreamPosition,
    is_at_end: bool,
    generation: u32,
    withheld_unix_time_us: Option<u64>,
}

enum Answer {
    Unavailable,
    NoSuchShard,
    Refused(streams::StreamError),
    Page(streams::StreamPage),
}

struct Reader<'a> {
    requests: &'a PartitionRequests,
    stream: &'a str,
    options: &'a StreamOptions,
    cursor: Cursor,
    page: StreamPage,
}

impl Reader<'_> {
    fn list_partitions(&self, shards: Vec<ShardId>) -> Vec<ShardId> {
        let mut shards = BTreeSet::from_iter(shards);
        shards.retain(|shard| self.cursor.member.has_partition(*shard));
        let unlisted_shards = self.cursor.positions.keys().filter(|shard| !shards.contains(shard));
        shards.iter().chain(unlisted_shards.take(MAX_UNLISTED_SHARD_COUNT)).copied().collect()
    }

    fn get_poll_key(&self, shard: ShardId) -> PollKey {
        let (stream, only_backed_up) = (self.stream.to_owned(), self.options.only_backed_up);
        PollKey { shard, stream, position: self.cursor.get_position(shard), only_backed_up }
    }

    /// Divides `max_event_count` and `max_bytes` among the partitions of `starts`.
    async fn request_partitions(
        &self,
        starts: &[(ShardId, streams::StreamStart)],
        max_event_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<(ShardId, Answer)>, Error> {
        let request_partition = |&(shard, start): &(ShardId, _)| async move {
            let read = StreamRead {
                stream: self.stream.to_owned(),
                start,
                max_bytes: max_bytes.div_ceil(starts.len()) as u32,
                max_event_count: max_event_count.div_ceil(starts.len()) as u32,
                only_backed_up: self.options.only_backed_up,
                max_wait_ms: 0,
            };
            let answer = match self.requests.read_partition(shard, read).await {
                None => Answer::Unavailable,
                Some(Ok(Ok(page))) => Answer::Page(page),
                Some(Ok(Err(error))) => Answer::Refused(error),
                Some(Err(Error::Refused(RequestError::NotFound { .. }))) => Answer::NoSuchShard,
                // The shard has lost commits, and waits to be replaced.
                Some(Err(Error::Refused(RequestError::Conflict { .. }))) => Answer::Unavailable,
                Some(Err(error)) => return Err(error),
            };
            Ok((shard, answer))
        };
        join_all(Vec::from_iter(starts.iter().map(request_partition))).await.into_iter().collect()
    }

    async fn set_start(&mut self, shards: Vec<ShardId>) -> Result<(), StreamError> {
        if self.options.start == StreamStart::Oldest {
            self.cursor.unstarted_partitions.extend(shards);
            return Ok(());
        }
        let starts =
            Vec::from_iter(shards.iter().map(|shard| (*shard, streams::StreamStart::Newest)));
        for (shard, answer) in self.request_partitions(&starts, 1, 1).await? {
            match answer {
                Answer::Page(page) => {
                    self.cursor.verified_generations.insert(page.generation);
                    self.cursor.set_position(shard, page.next);
                }
                Answer::NoSuchShard => {}
                // A later answer would skip the events that were appended in between.
                Answer::Unavailable | Answer::Refused(_) => {
                    return Err(describe_unknown_end(self.stream, shard));
                }
            }
        }
        Ok(())
    }

    /// Returns a batch for each of `shards` that is available. The cursor changes only by a reset.
    async fn read_batches(
        &mut self,
        shards: &[ShardId],
    ) -> Result<BTreeMap<ShardId, Batch>, StreamError> {
        use streams::StreamStart::After;
        let _permit = self.requests.acquire_page_permit().await;
        let mut batches = BTreeMap::<ShardId, Batch>::new();
        let mut starts = Vec::from_iter(
            shards.iter().map(|shard| (*shard, After(self.cursor.get_position(*shard)))),
        );
        let (mut event_count, mut byte_count) = (self.options.limit, MAX_PAGE_BYTES);
        self.page.unavailable_partitions.clear();
        for _ in 0..MAX_PASS_COUNT {
            let mut answers = self
                .request_partitions(
                    &std::mem::take(&mut starts),
                    event_count.max(1),
                    byte_count.max(1),
                )
                .await?;
            // A consumer must learn of a rewind before it decides to skip expired events.
            answers.sort_by_key(|(_, answer)| {
                matches!(answer, Answer::Refused(streams::StreamError::Expired { .. }))
            });
            for (shard, answer) in answers {
                match answer {
                    Answer::Page(page) => {
                        event_count = event_count.saturating_sub(page.events.len());
                        byte_count = byte_count.saturating_sub(
                            page.events.iter().map(|(_, event)| measure_event(event)).sum(),
                        );
                        let streams::StreamPage {
                            next,
                            is_at_end,
                            generation,
                            withheld_unix_time_us,
                            ..
                        } = page;
                        let mut events =
                            batches.remove(&shard).map(|batch| batch.events).unwrap_or_default();
                        events.extend(page.events);
                        batches.insert(
                            shard,
                            Batch { events, next, is_at_end, generation, withheld_unix_time_us },
                        );
                        starts.extend((!is_at_end).then_some((shard, After(next))));
                    }
                    // The next page continues after the batch, and gets this answer again.
                    _ if batches.contains_key(&shard) => {}
                    Answer::Unavailable => self.page.unavailable_partitions.push(shard),
                    Answer::NoSuchShard => self.remove_partition(shard)?,
                    Answer::Refused(error) => {
                        starts.push((shard, self.reset_partition(shard, error)?))
                    }
                }
            }
            if event_count <= self.options.limit / 4 || byte_count <= MAX_PAGE_BYTES / 4 {
                starts.retain(|(shard, _)| !batches.contains_key(shard));
            }
        }
        self.page.has_more = starts.iter().any(|(shard, _)| !batches.contains_key(shard));
        Ok(batches)
    }

    fn remove_partition(&mut self, shard: ShardId) -> Result<(), StreamError> {
        // Otherwise the shard was abandoned before it had formed.
        if self.cursor.positions.contains_key(&shard) {
            self.accept_rewind(shard, "it follows events of a shard that this cluster lacks")?;
        }
        self.cursor.remove_partition(shard);
        Ok(())
    }

    /// Moves the cursor past `error` if the consumer has allowed that. Returns where to read next.
    fn reset_partition(
        &mut self,
        shard: ShardId,
        error: streams::StreamError,
    ) -> Result<streams::StreamStart, StreamError> {
        use streams::StreamError::{Expired, Lost, Rewound};
        let (Expired { resume } | Lost { resume } | Rewound { resume }) = error;
        let is_unstarted = self.cursor.unstarted_partitions.contains(&shard);
        match error {
            // Only the first page defines the oldest event. A later one cannot tell whether the missing
            // events preceded it.
            _ if is_unstarted && self.options.cursor.is_none() => {}
            Expired { .. } if self.options.skips_expired => self.record_reset(shard),
            Expired { .. } => {
                return Err(StreamError::CursorExpired(format!(
                    "the cursor has expired: shard={shard} no longer retains all later events of \
                     stream={:?}; read with skips_expired (--skip-expired) to continue without them",
                    self.stream
                )));
            }
            Rewound { .. } => self.accept_rewind(
                shard,
                "it follows events that this cluster lacks, because a restore or a recovery has undone \
                 them or the cursor is another cluster's",
            )?,
            Lost { .. } => {
                self.accept_rewind(shard, "events after it may have been lost when the shard was replaced")?
            }
        }
        match error {
            Rewound { .. } => self.cursor.rewind_position(shard, resume),
            Expired { .. } | Lost { .. } => self.cursor.set_position(shard, resume),
        }
        // More events can expire before the next request arrives.
        Ok(match error {
            Expired { .. } => streams::StreamStart::Oldest,
            Lost { .. } | Rewound { .. } => {
                streams::StreamStart::After(self.cursor.get_position(shard))
            }
        })
    }

    fn accept_rewind(&mut self, shard: ShardId, cause: &str) -> Result<(), StreamError> {
        if !self.options.allows_rewind {
            return Err(StreamError::CursorInvalidated(format!(
                "the cursor is invalidated in shard={shard}: {cause}; reconcile what was done with \
                 stream={:?}, then read with allows_rewind (--allow-rewind)",
                self.stream
            )));
        }
        self.record_reset(shard);
        Ok(())
    }

    fn record_reset(&mut self, shard: ShardId) {
        if let Err(index) = self.page.reset_partitions.binary_search(&shard) {
            self.page.reset_partitions.insert(index, shard);
        }
    }

    /// Returns false if a restore may have invalidated the position of a partition that has no batch.
    fn verify_generations(&mut self, batches: &BTreeMap<ShardId, Batch>) -> bool {
        let generations = BTreeSet::from_iter(batches.values().map(|batch| batch.generation));
        // A restore changes the generation of every shard, and a forced recovery only of some.
        if generations.is_empty()
            || self.cursor.verified_generations.is_empty()
            || !generations.is_disjoint(&self.cursor.verified_generations)
        {
            self.cursor.verified_generations.extend(generations);
            return true;
        }
        let is_verified = self.cursor.positions.keys().all(|shard| batches.contains_key(shard));
        if is_verified {
            self.cursor.verified_generations = generations;
        }
        is_verified
    }

    /// Takes the oldest first event of any batch until the page is full, so that no partition starves.
    fn merge_batches(&mut self, mut batches: BTreeMap<ShardId, Batch>) {
        let get_head = |shard: ShardId, batch: &Batch| {
            batch.events.front().map(|(_, event)| Reverse((event.unix_time_us, shard)))
        };
        let mut heads = BinaryHeap::from_iter(
            batches.iter().filter_map(|(shard, batch)| get_head(*shard, batch)),
        );
        let mut byte_count = 0;
        while self.page.events.len() < self.options.limit
            && byte_count < MAX_PAGE_BYTES
            && let Some(Reverse((_, shard))) = heads.pop()
        {
            let batch = batches.get_mut(&shard).expect("each head has a batch");
            let (position, event) = batch.events.pop_front().expect("each head is an event");
            byte_count += measure_event(&event);
            self.page.events.push(convert_event(shard, position, event));
            self.cursor.set_position(shard, position);
            heads.extend(get_head(shard, batch));
        }
        for (shard, batch) in batches {
            if batch.events.is_empty() {
                self.cursor.set_position(shard, batch.next);
            }
            self.cursor.unstarted_partitions.remove(&shard);
            self.page.has_more |= !batch.events.is_empty() || !batch.is_at_end;
        }
    }
}

fn measure_event(event: &streams::StreamEvent) -> usize {
    EVENT_OVERHEAD_BYTES + event.body.len()
}

fn convert_event(
    shard: ShardId,
    position: StreamPosition,
    event: streams::StreamEvent,
) -> StreamEvent {
    // Other systems store the ID, so its derivation must never change.
    let identity = [shard.0.into(), position.epoch.0, position.sequence].map(u64::to_le_bytes);
    let id = format!("{:032x}", xxh3_128(identity.as_flattened()));
    let streams::StreamEvent {
        component,
        incarnation,
        module,
        trace,
        unix_time_us,
        schema_version,
        body,
    } = event;
    StreamEvent { id, component, incarnation, module, trace, unix_time_us, schema_version, body }
}
