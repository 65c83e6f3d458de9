//! Searches the live components and those with dead letters.

use std::{
    cmp::Reverse,
    collections::VecDeque,
    pin::pin,
    sync::{Arc, Mutex},
};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::Instant;
use vatwork_types::{
    ComponentId, ShardId,
    inspect::{ComponentFilter, ComponentStatus, ComponentSummary, ExitFilter},
};

use crate::{
    cache::Cache,
    observer::{Observer, apply_timeout, scan_names},
};

const SCAN_CONCURRENCY: usize = 16;
const MAX_RESULT_COUNT: usize = 100;
/// A scan with at most this many matches keeps them all, so narrowing its search or changing the order needs no other.
const MAX_KEPT_MATCH_COUNT: usize = 10_000;
const MAX_CACHED_SCAN_COUNT: usize = 4;
/// The digits of a module's hash that the pages show.
const SHORT_HASH_LENGTH: usize = 12;

/// The latest searches that needed a scan, oldest first.
#[derive(Default)]
pub struct ComponentScans(Mutex<VecDeque<(SearchParameters, Arc<Cache<Scan>>)>>);

impl ComponentScans {
    /// Returns the cache that answers `search`, with the search that fills it.
    fn select_cache(&self, search: &SearchParameters) -> (SearchParameters, Arc<Cache<Scan>>) {
        let mut caches = self.0.lock().expect("no holder panics");
        let index = caches.iter().position(|(cached, cache)| {
            cached == search
                || (search.is_narrower_than(cached)
                    && cache.get_value().is_some_and(|scan| scan.has_all_matches()))
        });
        let entry = index.and_then(|index| caches.remove(index));
        let entry = entry.unwrap_or_else(|| (search.clone(), Arc::new(Cache::new())));
        if caches.len() == MAX_CACHED_SCAN_COUNT {
            caches.pop_front();
        }
        caches.push_back(entry.clone());
        entry
    }
}

struct Scan {
    /// All matches, or at least those up to the end of the search's page.
    rows: Vec<ComponentRow>,
    match_count: usize,
    total_count: usize,
    /// Of all components, matching or not.
    problems: Problems,
    unavailable_shards: Vec<ShardId>,
    start_time: Instant,
}

#[derive(Default, Serialize)]
struct Problems {
    suspended_count: u64,
    /// In the components' current incarnations.
    trap_count: u64,
    dead_letter_count: u64,
}

impl Scan {
    fn new() -> Self {
        let (rows, match_count, total_count, problems, unavailable_shards) = Default::default();
        Self {
            rows,
            match_count,
            total_count,
            problems,
            unavailable_shards,
            start_time: Instant::now(),
        }
    }

    fn has_all_matches(&self) -> bool {
        self.rows.len() == self.match_count
    }

    fn add_row(&mut self, search: &SearchParameters, row: ComponentRow) {
        self.total_count += 1;
        let (problems, summary) = (&mut self.problems, &row.summary);
        problems.suspended_count +=
            u64::from(matches!(summary.status, ComponentStatus::Suspended { .. }));
        problems.trap_count += summary.incarnation_trap_count;
        problems.dead_letter_count += summary.dead_letter_count;
        if !search.matches(&row) {
            return;
        }
        let page_end = search.offset as usize + MAX_RESULT_COUNT;
        let max_row_count =
            (2 * page_end).max(if self.has_all_matches() { MAX_KEPT_MATCH_COUNT } else { 0 });
        self.match_count += 1;
        self.rows.push(row);
        if self.rows.len() > max_row_count {
            self.rows
                .sort_by(|left, right| search.get_sort_key(left).cmp(&search.get_sort_key(right)));
            self.rows.truncate(page_end);
            self.rows.shrink_to(2 * page_end + 1);
        }
    }
}

#[derive(Serialize)]
struct ComponentRow {
    name: Option<String>,
    module_name: Option<Arc<str>>,
    #[serde(flatten)]
    summary: ComponentSummary,
    #[serde(skip)]
    search_text: String,
}

impl ComponentRow {
    fn new(name: Option<String>, module_name: Option<Arc<str>>, summary: ComponentSummary) -> Self {
        let status = match summary.status {
            ComponentStatus::Running => "running",
            ComponentStatus::Suspended { .. } => "suspended",
            ComponentStatus::Terminated { .. } => "terminated",
        };
        let labels = summary.labels.iter().map(|(key, value)| format!("{key}={value}"));
        let fields = [format!(
            "{} {status} {:.SHORT_HASH_LENGTH$} {}",
            summary.component,
            summary.module,
            module_name.as_deref().unwrap_or_default()
        )];
        let words: Vec<_> = fields.into_iter().chain(name.clone()).chain(labels).collect();
        Self { name, module_name, summary, search_text: words.join(" ").to_lowercase() }
    }
}

#[derive(Clone, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SearchParameters {
    /// Every word must be the ID, start the module's hash, or occur in the ID, name, status, labels, module's name or
    /// short hash, in any case. A whole ID matches no longer one.
    query: String,
    order: Order,
    /// The shard that hosts the components.
    shard: Option<u32>,
    /// Of the page's first row.
    offset: u32,
}

impl SearchParameters {
    /// `query` must be in lower case.
    fn matches(&self, row: &ComponentRow) -> bool {
        let matches_word = |word: &str| match parse_id(word) {
            Some(component) => component == row.summary.component,
            None => {
                row.search_text.contains(word)
                    || (word.len() > SHORT_HASH_LENGTH
                        && row.summary.module.to_string().starts_with(word))
            }
        };
        self.shard.is_none_or(|shard| row.summary.get_host() == ShardId(shard))
            && self.query.split_whitespace().all(matches_word)
    }

    /// Whether each of its matches is one of `other`.
    fn is_narrower_than(&self, other: &Self) -> bool {
        other.shard.is_none_or(|shard| self.shard == Some(shard))
            && self.query.starts_with(&other.query)
            && (self.query == other.query
                || other.query.split_whitespace().all(|word| parse_id(word).is_none()))
    }

    fn get_sort_key<'a>(&self, row: &'a ComponentRow) -> impl Ord + use<'a> {
        (Reverse(self.order.get_rank(row)), &row.name, row.summary.component)
    }
}

/// Most words fail at their first character, which saves building an error for each row.
fn parse_id(word: &str) -> Option<ComponentId> {
    word.starts_with('c').then(|| word.parse().ok())?
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    /// Named components, then labelled ones, then the rest.
    #[default]
    Name,
    Load,
    Failures,
    Queue,
    Traps,
    DeadLetters,
    Incarnation,
}

impl Order {
    /// Rows with a higher rank come first.
    fn get_rank(self, row: &ComponentRow) -> u64 {
        match self {
            Self::Name if row.name.is_some() => 2,
            Self::Name => (!row.summary.labels.is_empty()).into(),
            Self::Load => row.summary.activity.recent_cpu_us_per_s,
            Self::Failures => row.summary.activity.failure_count,
            Self::Queue => row.summary.queued_event_count,
            Self::Traps => row.summary.incarnation_trap_count,
            Self::DeadLetters => row.summary.dead_letter_count,
            Self::Incarnation => row.summary.incarnation.into(),
        }
    }
}

async fn scan_components(observer: Arc<Observer>, search: SearchParameters) -> (Scan, usize) {
    let (operator, mut scan) = (&observer.operator, Scan::new());
    let names = scan_names(operator).await;
    scan.unavailable_shards.extend(names.is_err().then_some(ShardId::CONTROL));
    let (names, scan) = (names.unwrap_or_default(), Mutex::new(scan));
    let filter = ComponentFilter { exits: ExitFilter::WithDeadLetters, ..Default::default() };
    let shards: Vec<_> = operator.get_client().get_topology().iter_kernel_shards().collect();
    let (names, search, filter, shared_scan) = (&names, &search, &filter, &scan);
    let observer = &observer;
    let scan_shard = |shard| async move {
        let mut pages = pin!(operator.search_shard(shard, filter));
        loop {
            let page = apply_timeout(pages.try_next()).await;
            let Ok(Some(page)) = page else {
                let mut scan = shared_scan.lock().expect("no holder panics");
                return scan.unavailable_shards.extend(page.is_err().then_some(shard));
            };
            for summary in page {
                let module_name = observer.find_module_name(&summary).await;
                let row =
                    ComponentRow::new(names.get(&summary.component).cloned(), module_name, summary);
                shared_scan.lock().expect("no holder panics").add_row(search, row);
            }
        }
    };
    stream::iter(shards).for_each_concurrent(SCAN_CONCURRENCY, scan_shard).await;
    let scan = scan.into_inner().expect("no holder panics");
    let row_count = scan.total_count;
    (scan, row_count)
}

pub async fn search_components(observer: &Arc<Observer>, search: &SearchParameters) -> Value {
    let search = SearchParameters { query: search.query.to_lowercase(), ..search.clone() };
    let mut selection = observer.components.select_cache(&search);
    // A refresh can find too many matches for a narrower search.
    let scan = loop {
        let (scanned_search, cache) = selection;
        let is_same_search = scanned_search == search;
        let scan = cache
            .refresh_if_stale(scan_components(observer.clone(), scanned_search))
            .wait_for_value()
            .await;
        if is_same_search || scan.has_all_matches() {
            break scan;
        }
        selection = observer.components.select_cache(&search);
    };
    let mut matches = Vec::from_iter(scan.rows.iter().filter(|row| search.matches(row)));
    matches.sort_by_cached_key(|row| search.get_sort_key(row));
    json!({
        "total_count": scan.total_count,
        "match_count": if scan.has_all_matches() { matches.len() } else { scan.match_count },
        "components": Vec::from_iter(matches.iter().skip(search.offset as usize).take(MAX_RESULT_COUNT)),
        "page_length": MAX_RESULT_COUNT,
        "unavailable_shards": scan.unavailable_shards,
        "age_ms": scan.start_time.elapsed().as_millis(),
    })
}

/// From the latest scan of all components, which this repeats in the background. `null` until the first one ends.
pub fn summarize_problems(observer: &Arc<Observer>) -> Value {
    let (search, cache) = observer.components.select_cache(&SearchParameters::default());
    cache.refresh_if_stale(scan_components(observer.clone(), search)).get_value().map_or(Value::Null, |scan| {
        json!({
            "counts": scan.problems,
            "age_ms": scan.start_time.elapsed().as_millis(),
            "is_partial": scan.unavailable_shards.iter().any(|&shard| shard != ShardId::CONTROL),
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_row(counter: u64) -> ComponentRow {
        let summary = json!({
            "component": format!("c1.1.{counter}"), "module": "0".repeat(64), "incarnation": 1, "status": "running",
            "labels": {"parity": if counter.is_multiple_of(2) { "even" } else { "odd" }}, "queued_event_count": counter * 7919 % 30_011,
            "trap_count": 0, "incarnation_trap_count": 0, "dead_letter_count": 0, "pending_rejection_count": 0,
            "pending_cleanup_count": 0,
        });
        ComponentRow::new(None, None, serde_json::from_value(summary).unwrap())
    }

    #[test]
    fn scan_with_many_matches_keeps_only_the_first_ones() {
        let (search, mut scan) = (
            SearchParameters { query: "even".into(), order: Order::Queue, ..Default::default() },
            Scan::new(),
        );
        (0..30_000).for_each(|counter| scan.add_row(&search, create_row(counter)));
        assert_eq!(
            (scan.total_count, scan.match_count, scan.has_all_matches()),
            (30_000, 15_000, false)
        );
        assert!(scan.rows.capacity() < 3 * MAX_RESULT_COUNT);
        let list_longest_queues = |rows: &[ComponentRow]| {
            let mut lengths =
                Vec::from_iter(rows.iter().map(|row| Reverse(row.summary.queued_event_count)));
            lengths.sort_unstable();
            lengths[..MAX_RESULT_COUNT].to_vec()
        };
        let all_matches = Vec::from_iter((0..30_000).step_by(2).map(create_row));
        assert_eq!(list_longest_queues(&scan.rows), list_longest_queues(&all_matches));
    }

    #[test]
    fn later_page_of_a_large_scan_has_its_rows() {
        let (search, mut scan) =
            (SearchParameters { offset: 12_000, ..Default::default() }, Scan::new());
        (0..30_000).rev().for_each(|counter| scan.add_row(&search, create_row(counter)));
        scan.rows.sort_by_key(|row| row.summary.component);
        assert!(!scan.has_all_matches());
        assert_eq!(scan.rows[12_099].summary.component.counter, 12_099);
    }

    #[test]
    fn whole_id_matches_no_longer_one_and_its_scan_answers_no_longer_one() {
        let [short, long] = ["c1.1.1", "c1.1.11"]
            .map(|id| SearchParameters { query: id.into(), ..Default::default() });
        assert!(short.matches(&create_row(1)) && !short.matches(&create_row(11)));
        assert!(!long.is_narrower_than(&short));
    }

    #[tokio::test]
    async fn narrower_search_reuses_only_a_scan_that_has_all_of_its_matches() {
        for (row_count, is_reused) in [(10, true), (MAX_KEPT_MATCH_COUNT as u64 + 1, false)] {
            let (scans, search, mut scan) =
                (ComponentScans::default(), SearchParameters::default(), Scan::new());
            (0..row_count).for_each(|counter| scan.add_row(&search, create_row(counter)));
            scans
                .select_cache(&search)
                .1
                .refresh_if_stale(async { (scan, 0) })
                .wait_for_value()
                .await;
            let narrower =
                SearchParameters { query: "odd".into(), order: Order::Load, ..Default::default() };
            assert_eq!(scans.select_cache(&narrower).0 == search, is_reused);
        }
    }
}
