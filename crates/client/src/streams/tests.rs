//! The reader against a model of the partitions, on a paused clock.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};
use vatwork_abi::codec::encode_value;
use vatwork_types::{
    Epoch,
    streams::{self, StreamPosition, StreamRead},
};

use super::{partitions::PartitionResult, *};

const STREAM: &str = "trades";

#[derive(Clone, Default)]
struct Partition {
    events: Vec<(StreamPosition, streams::StreamEvent)>,
    expired_count: usize,
    is_down: bool,
    needs_replacement: bool,
    /// Overrides that of the cluster, as after a forced recovery.
    generation: Option<u32>,
    latency: Duration,
}

#[derive(Clone, Default)]
struct State {
    partitions: BTreeMap<ShardId, Partition>,
    is_control_down: bool,
    /// The shards that the reader's cached map lacks.
    uncached_shards: BTreeSet<ShardId>,
    generation: u32,
    time_us: u64,
    request_count: usize,
    open_request_count: usize,
}

impl State {
    /// `None` while the shard is down.
    fn answer_read(&self, shard: ShardId, read: &StreamRead) -> Option<PartitionResult> {
        let Some(partition) = self.partitions.get(&shard) else {
            return Some(Err(RequestError::NotFound { message: "no such shard".into() }.into()));
        };
        if partition.needs_replacement {
            return Some(Err(RequestError::Conflict { message: "lost commits".into() }.into()));
        }
        let Partition { events, expired_count, is_down: false, .. } = partition else {
            return None;
        };
        let get_position =
            |count: usize| events[..count].last().map_or(StreamPosition::START, |event| event.0);
        let start = match read.start {
            streams::StreamStart::Oldest => *expired_count,
            streams::StreamStart::Newest => events.len(),
            streams::StreamStart::After(position) => {
                let start = position.sequence as usize;
                if start > events.len() || get_position(start) != position {
                    let index = events.iter().rposition(|event| event.0.epoch == position.epoch);
                    let count = index.map_or(0, |index| index + 1);
                    return Some(Ok(Err(streams::StreamError::Rewound {
                        resume: get_position(count),
                    })));
                } else if start < *expired_count {
                    let resume = get_position(*expired_count);
                    return Some(Ok(Err(streams::StreamError::Expired { resume })));
                }
                start
            }
        };
        let (mut end, mut byte_count) = (start, 0);
        while end < events.len().min(start + read.max_event_count as usize)
            && byte_count < read.max_bytes
        {
            byte_count += events[end].1.body.len() as u32;
            end += 1;
        }
        let (next, is_at_end, generation) = (
            get_position(end),
            end == events.len(),
            partition.generation.unwrap_or(self.generation),
        );
        Some(Ok(Ok(streams::StreamPage {
            events: events[start..end].to_vec(),
            next,
            is_at_end,
            generation,
            withheld_unix_time_us: None,
        })))
    }
}

struct Cluster {
    state: Arc<Mutex<State>>,
    requests: PartitionRequests,
}

impl Cluster {
    fn new(shard_count: u32) -> Self {
        let partitions =
            (1..=shard_count).map(|shard| (ShardId(shard), Partition::default())).collect();
        let state = Arc::new(Mutex::new(State { partitions, ..State::default() }));
        let (read_state, list_state) = (state.clone(), state.clone());
        let requests = PartitionRequests::new(
            move |shard, read| Box::pin(serve_read(read_state.clone(), shard, read)),
            move || Box::pin(serve_list(list_state.clone())),
        );
        Self { state, requests }
    }

    fn update_partition(&self, shard: u32, update: impl FnOnce(&mut Partition)) {
        update(self.state.lock().partitions.entry(ShardId(shard)).or_default());
    }

    fn append_event(&self, shard: u32, body: impl Serialize) {
        let state = &mut *self.state.lock();
        state.time_us += 1;
        let event = streams::StreamEvent {
            component: format!("c{shard}.1.1").parse().unwrap(),
            incarnation: 1,
            module: ModuleHash([0; 32]),
            trace: TraceId(0),
            unix_time_us: state.time_us,
            schema_version: 0,
            body: encode_value(&body).unwrap().body.into(),
        };
        let events = &mut state.partitions.entry(ShardId(shard)).or_default().events;
        let epoch = Epoch(u64::from(state.generation) << 32 | 1 << 27);
        events.push((StreamPosition { epoch, sequence: events.len() as u64 + 1 }, event));
    }

    fn restore_state(&self, backup: &State) {
        let state = &mut *self.state.lock();
        (state.partitions, state.generation) = (backup.partitions.clone(), state.generation + 1);
    }

    async fn read_page(&self, options: &StreamOptions) -> Result<StreamPage, StreamError> {
        let list_shards = || {
            let state = self.state.lock();
            let shards = state.partitions.keys().copied();
            shards.filter(|shard| !state.uncached_shards.contains(shard)).collect()
        };
        reader::read_page(&self.requests, STREAM, options, list_shards).await
    }

    /// Advances the cursor in `options`.
    async fn read_numbers(&self, options: &mut StreamOptions) -> Vec<u32> {
        let page = self.read_page(options).await.unwrap();
        options.cursor = Some(page.cursor);
        page.events.iter().map(|event| event.decode_body().unwrap()).collect()
    }
}

async fn serve_list(state: Arc<Mutex<State>>) -> Result<Vec<ShardId>, Error> {
    while state.lock().is_control_down {
        sleep(Duration::from_millis(20)).await;
    }
    Ok(state.lock().partitions.keys().copied().collect())
}

async fn serve_read(state: Arc<Mutex<State>>, shard: ShardId, read: StreamRead) -> PartitionResult {
    let deadline = Instant::now() + Duration::from_millis(read.max_wait_ms.into());
    state.lock().request_count += 1;
    state.lock().open_request_count += 1;
    let latency = state.lock().partitions.get(&shard).map(|partition| partition.latency);
    sleep(latency.unwrap_or_default()).await;
    loop {
        let answer = state.lock().answer_read(shard, &read);
        match answer {
            Some(Ok(Ok(page))) if page.events.is_empty() && Instant::now() < deadline => {}
            Some(result) => {
                state.lock().open_request_count -= 1;
                return result;
            }
            None => {}
        }
        sleep(Duration::from_millis(20)).await;
    }
}

fn create_follower_options() -> StreamOptions {
    StreamOptions { wait: Duration::from_secs(1), ..StreamOptions::default() }
}

#[tokio::test(start_paused = true)]
async fn members_get_each_event_once_and_in_order_despite_outages_lost_pages_and_new_shards() {
    for seed in 0..50 {
        let (cluster, mut random) = (Cluster::new(3), StdRng::seed_from_u64(seed));
        let count = random.random_range(1..4);
        let mut members = Vec::from_iter((0..count).map(|index| StreamOptions {
            member: Some(StreamMember { index, count }),
            ..StreamOptions::default()
        }));
        let mut expected = BTreeMap::<u32, Vec<u32>>::new();
        let (mut actual, mut ids) = (expected.clone(), BTreeSet::new());
        for step in 0..300 {
            let (shard, is_draining) = (random.random_range(1..8), step >= 200);
            if is_draining {
                (1..8).for_each(|shard| {
                    cluster.update_partition(shard, |partition| partition.is_down = false)
                });
                sleep(Duration::from_millis(100)).await;
            } else {
                for number in 0..random.random_range(0..6) {
                    cluster.append_event(shard, step * 10 + number);
                    expected.entry(shard).or_default().push(step * 10 + number);
                }
                cluster.update_partition(shard, |partition| {
                    partition.is_down = random.random_bool(0.2)
                });
            }
            let options = &mut members[random.random_range(0..count) as usize];
            options.limit = if is_draining { 1000 } else { random.random_range(1..8) };
            options.wait = Duration::from_millis(random.random_range(0..2) * 50);
            let page = cluster.read_page(options).await.unwrap();
            assert!(page.events.len() <= options.limit);
            if random.random_bool(0.8) {
                options.cursor = Some(page.cursor);
                for event in page.events {
                    actual
                        .entry(event.component.shard.0)
                        .or_default()
                        .push(event.decode_body().unwrap());
                    assert!(ids.insert(event.id), "seed={seed}");
                }
            }
        }
        assert_eq!(actual, expected, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn unavailable_shard_delays_one_page_and_gets_one_request() {
    let (cluster, options) = (Cluster::new(2), &mut StreamOptions::default());
    cluster.append_event(2, 1000);
    cluster.update_partition(2, |partition| partition.is_down = true);
    assert_eq!(cluster.read_page(options).await.unwrap().unavailable_partitions, [ShardId(2)]);
    let start_time = Instant::now();
    for number in 0..100 {
        cluster.append_event(1, number);
        assert_eq!(cluster.read_numbers(options).await, [number]);
    }
    assert!(start_time.elapsed() < Duration::from_secs(1));
    assert_eq!(cluster.state.lock().open_request_count, 1);
    let from_end = StreamOptions { start: StreamStart::End, ..StreamOptions::default() };
    assert!(matches!(cluster.read_page(&from_end).await, Err(StreamError::Unavailable(_))));

    cluster.update_partition(2, |partition| partition.is_down = false);
    options.wait = Duration::from_secs(1);
    assert_eq!(cluster.read_numbers(options).await, [1000]);
}

#[tokio::test(start_paused = true)]
async fn shard_that_waits_for_its_replacement_delays_neither_an_intact_nor_a_recovered_one() {
    let (cluster, options) = (Cluster::new(3), &mut create_follower_options());
    (1..=3).for_each(|shard| cluster.append_event(shard, shard));
    assert_eq!(cluster.read_numbers(options).await, [1, 2, 3]);
    cluster.update_partition(2, |partition| partition.generation = Some(7));
    cluster.update_partition(3, |partition| partition.needs_replacement = true);
    (1..=2).for_each(|shard| cluster.append_event(shard, shard));
    let page = cluster.read_page(options).await.unwrap();
    assert_eq!((page.events.len(), page.unavailable_partitions), (2, vec![ShardId(3)]));
}

#[tokio::test(start_paused = true)]
async fn shard_that_is_slower_than_the_timeout_is_still_read() {
    let cluster = Cluster::new(2);
    cluster.append_event(2, 7);
    cluster.update_partition(2, |partition| partition.latency = Duration::from_secs(3));
    let options = &mut StreamOptions { wait: Duration::from_secs(30), ..StreamOptions::default() };
    assert_eq!(cluster.read_numbers(options).await, [7]);
}

#[tokio::test(start_paused = true)]
async fn follower_of_80_shards_asks_only_those_with_events_and_leaves_no_request() {
    let (cluster, options) = (Cluster::new(80), &mut create_follower_options());
    for _ in 0..60 {
        assert_eq!(cluster.read_numbers(options).await, [0; 0]);
    }
    let idle_count = std::mem::take(&mut cluster.state.lock().request_count);
    assert!(idle_count <= 60 * 25, "idle_count={idle_count}");
    for number in 0..50 {
        cluster.append_event(number % 80 + 1, number);
        assert_eq!(cluster.read_numbers(options).await, [number]);
        assert!(cluster.state.lock().open_request_count <= 80);
    }
    assert!(cluster.state.lock().request_count <= 50 * 3);
    sleep(POLL_WAIT * 2).await;
    assert_eq!(cluster.state.lock().open_request_count, 0);
}

#[tokio::test(start_paused = true)]
async fn page_is_bounded_and_one_busy_partition_can_fill_it() {
    let (cluster, options) = (Cluster::new(80), &mut StreamOptions::default());
    (0..15_000).for_each(|number| cluster.append_event(1, number));
    assert_eq!(cluster.read_numbers(options).await, Vec::from_iter(0..10_000));
    assert_eq!(cluster.read_numbers(options).await.len(), 5000);
    (0..400).for_each(|index| cluster.append_event(index % 80 + 1, "x".repeat(60_000)));
    let page = cluster.read_page(options).await.unwrap();
    assert_eq!((page.events.len(), page.has_more), (35, true));
    assert!(page.cursor.len() < 1000, "cursor={}", page.cursor);
}

#[tokio::test(start_paused = true)]
async fn concurrent_reads_take_turns_to_fetch_events() {
    let (cluster, options) = (Cluster::new(1), StreamOptions::default());
    cluster.update_partition(1, |partition| partition.latency = Duration::from_millis(100));
    let reads = futures::future::try_join_all((0..100).map(|_| cluster.read_page(&options)));
    let count_requests = async {
        sleep(Duration::from_millis(50)).await;
        cluster.state.lock().open_request_count
    };
    let (pages, request_count) = tokio::join!(reads, count_requests);
    assert_eq!((pages.unwrap().len(), request_count), (100, partitions::MAX_CONCURRENT_PAGE_COUNT));
}

#[tokio::test(start_paused = true)]
async fn restore_withholds_all_events_until_each_position_is_verified() {
    let (cluster, options) = (Cluster::new(2), &mut create_follower_options());
    cluster.append_event(2, 1);
    assert_eq!(cluster.read_numbers(options).await, [1]);
    let (backup, mut earlier_options) = (cluster.state.lock().clone(), options.clone());
    cluster.append_event(2, 2);
    let undone_page = cluster.read_page(options).await.unwrap();
    assert_eq!(cluster.read_numbers(options).await, [2]);
    // This leaves a poll in each shard.
    assert_eq!(cluster.read_numbers(options).await, [0; 0]);

    cluster.restore_state(&backup);
    cluster.update_partition(2, |partition| partition.is_down = true);
    cluster.append_event(1, 3);
    cluster.append_event(2, 4);
    let page = cluster.read_page(options).await.unwrap();
    assert_eq!((page.events.len(), page.unavailable_partitions), (0, vec![ShardId(2)]));
    assert_eq!(Some(page.cursor), options.cursor);

    cluster.update_partition(2, |partition| partition.is_down = false);
    options.skips_expired = true;
    assert!(matches!(cluster.read_page(options).await, Err(StreamError::CursorInvalidated(_))));
    assert_eq!(cluster.read_numbers(&mut earlier_options).await, [3, 4]);
    options.allows_rewind = true;
    let page = cluster.read_page(options).await.unwrap();
    assert_eq!((page.events.len(), page.reset_partitions), (2, vec![ShardId(2)]));
    assert_ne!(page.events[1].id, undone_page.events[0].id);
}

#[tokio::test(start_paused = true)]
async fn rewind_past_whole_generations_repeats_and_skips_no_event() {
    for (backup_index, expected) in [(0, &[9][..]), (1, &[9]), (2, &[3, 9])] {
        let (cluster, options) = (Cluster::new(1), &mut StreamOptions::default());
        let backups = [1, 2, 3].map(|number| {
            cluster.append_event(1, number);
            cluster.state.lock().clone()
        });
        cluster.restore_state(&backups[1]);
        for (number, expected) in [(4, &[1, 2, 4][..]), (5, &[5])] {
            cluster.append_event(1, number);
            assert_eq!(cluster.read_numbers(options).await, expected);
            let backup = cluster.state.lock().clone();
            cluster.restore_state(&backup);
        }

        cluster.restore_state(&backups[backup_index]);
        cluster.append_event(1, 9);
        assert!(matches!(cluster.read_page(options).await, Err(StreamError::CursorInvalidated(_))));
        options.allows_rewind = true;
        let mut numbers = cluster.read_numbers(options).await;
        numbers.extend(cluster.read_numbers(options).await);
        assert_eq!(numbers, expected, "backup_index={backup_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn cursor_with_a_shard_that_the_cluster_lacks_is_invalidated() {
    let (cluster, options) = (Cluster::new(1), &mut StreamOptions::default());
    let backup = cluster.state.lock().clone();
    cluster.append_event(2, 1);
    assert_eq!(cluster.read_numbers(options).await, [1]);
    cluster.restore_state(&backup);
    cluster.append_event(1, 2);
    assert!(matches!(cluster.read_page(options).await, Err(StreamError::CursorInvalidated(_))));
    options.allows_rewind = true;
    assert_eq!(cluster.read_numbers(options).await, [2]);
}

#[tokio::test(start_paused = true)]
async fn only_a_consumer_with_a_cursor_is_told_of_expired_events() {
    let (cluster, options) = (Cluster::new(1), &mut StreamOptions::default());
    assert_eq!(cluster.read_numbers(options).await, [0; 0]);
    (0..4).for_each(|number| cluster.append_event(1, number));
    cluster.update_partition(1, |partition| partition.expired_count = 2);
    let page = cluster.read_page(&StreamOptions::default()).await.unwrap();
    assert_eq!((page.events.len(), page.reset_partitions), (2, vec![]));
    options.allows_rewind = true;
    assert!(matches!(cluster.read_page(options).await, Err(StreamError::CursorExpired(_))));
    options.skips_expired = true;
    let page = cluster.read_page(options).await.unwrap();
    assert_eq!((page.events.len(), page.reset_partitions), (2, vec![ShardId(1)]));
}

#[tokio::test(start_paused = true)]
async fn events_expire_with_an_error_in_a_shard_that_was_unavailable_for_the_first_page() {
    let (cluster, options) = (Cluster::new(2), &mut StreamOptions::default());
    cluster.update_partition(2, |partition| partition.is_down = true);
    assert_eq!(cluster.read_numbers(options).await, [0; 0]);
    (0..4).for_each(|number| cluster.append_event(2, number));
    cluster.update_partition(2, |partition| {
        (partition.is_down, partition.expired_count) = (false, 2);
    });
    sleep(Duration::from_secs(1)).await;
    assert!(matches!(cluster.read_page(options).await, Err(StreamError::CursorExpired(_))));
    options.skips_expired = true;
    assert_eq!(cluster.read_numbers(options).await, [2, 3]);
}

#[tokio::test(start_paused = true)]
async fn shard_that_the_cached_map_lacks_is_part_of_the_end_and_of_every_final_page() {
    let (cluster, follower) = (Cluster::new(1), &mut create_follower_options());
    assert_eq!(cluster.read_numbers(follower).await, [0; 0]);
    cluster.state.lock().uncached_shards.insert(ShardId(3));
    cluster.append_event(3, 1);
    let from_end = &mut StreamOptions { start: StreamStart::End, ..StreamOptions::default() };
    assert_eq!(cluster.read_numbers(from_end).await, [0; 0]);
    cluster.append_event(3, 2);
    assert_eq!(cluster.read_numbers(from_end).await, [2]);
    assert_eq!(cluster.read_numbers(&mut StreamOptions::default()).await, [1, 2]);

    cluster.state.lock().uncached_shards.insert(ShardId(4));
    cluster.append_event(4, 3);
    sleep(POLL_WAIT).await;
    assert_eq!(cluster.read_numbers(follower).await, [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn without_the_control_group_events_are_read_but_the_end_is_unknown() {
    let cluster = Cluster::new(1);
    cluster.append_event(1, 1);
    cluster.state.lock().is_control_down = true;
    let page = cluster.read_page(&StreamOptions::default()).await.unwrap();
    assert_eq!((page.events.len(), page.unavailable_partitions), (1, vec![ShardId::CONTROL]));
    let start_time = Instant::now();
    assert_eq!(cluster.read_numbers(&mut create_follower_options()).await, [1]);
    assert!(start_time.elapsed() < Duration::from_millis(100));
    let from_end = StreamOptions { start: StreamStart::End, ..StreamOptions::default() };
    assert!(matches!(cluster.read_page(&from_end).await, Err(StreamError::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn cursor_serves_the_members_whose_partitions_it_covers() {
    let cluster = Cluster::new(4);
    (1..=4).for_each(|shard| cluster.append_event(shard, 0));
    let member = Some(StreamMember { index: 1, count: 2 });
    let mut options = StreamOptions { start: StreamStart::End, member, ..StreamOptions::default() };
    assert_eq!(cluster.read_numbers(&mut options).await, [0; 0]);
    (1..=4).for_each(|shard| cluster.append_event(shard, shard));
    options.member = None;
    assert_eq!(cluster.read_numbers(&mut options.clone()).await, [1, 3]);
    options.member = Some(StreamMember { index: 3, count: 4 });
    assert_eq!(cluster.read_numbers(&mut options.clone()).await, [3]);
    for (index, count) in [(0, 2), (0, 1), (1, 3), (2, 4)] {
        options.member = Some(StreamMember { index, count });
        assert!(matches!(cluster.read_page(&options).await, Err(StreamError::InvalidCursor(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn saved_cursor_keeps_its_meaning_and_a_damaged_one_is_refused() {
    let cluster = Cluster::new(1);
    cluster.append_event(1, 1);
    let page = cluster.read_page(&StreamOptions::default()).await.unwrap();
    // Consumers store both.
    assert_eq!(
        (&*page.cursor, &*page.events[0].id),
        ("vc1_BnRyYWRlcwABAQABAYCAgEABAP05b2o0P4f8", "0577cfa411cfb4c00213a12160698719")
    );
    cluster.append_event(1, 2);
    let create_options =
        |text: &str| StreamOptions { cursor: Some(text.into()), ..StreamOptions::default() };
    let cursor = page.cursor;
    assert_eq!(
        cluster.read_numbers(&mut create_options(&format!("\u{feff}{cursor} \r\n"))).await,
        [2]
    );
    let mut texts = vec![format!("\"{cursor}\""), cursor.repeat(2), "é".repeat(1 << 20)];
    for index in 0..cursor.len() {
        let character = if cursor[index..].starts_with('A') { 'B' } else { 'A' };
        texts.extend([
            cursor[..index].into(),
            format!("{}{character}{}", &cursor[..index], &cursor[index + 1..]),
        ]);
    }
    for text in texts {
        let result = cluster.read_page(&create_options(&text)).await;
        assert!(matches!(result, Err(StreamError::InvalidCursor(_))), "text={text:.99}");
    }
    let result =
        reader::read_page(&cluster.requests, "other", &create_options(&cursor), Vec::new).await;
    assert!(result.unwrap_err().to_string().contains("belongs to stream=\"trades\""));
}
