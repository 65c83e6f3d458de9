//! Searches a cached list of all components, and describes single ones.

use std::{cmp::Reverse, sync::Arc};

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::Instant;
use vatwork_client::{Result, collect_pages};
use vatwork_types::{
    ComponentId, ShardId,
    inspect::{ComponentStatus, ComponentSummary, LogRecord},
};

use crate::observer::{Observer, apply_timeout, scan_names};

const SCAN_CONCURRENCY: usize = 16;
const MAX_RESULT_COUNT: usize = 100;
/// Rows of each list in a component's description.
const MAX_DETAIL_COUNT: usize = 50;
/// Ends the scan of a log that grows while it is read.
const MAX_LOG_SCAN_COUNT: usize = 1024;

pub struct ComponentIndex {
    rows: Vec<ComponentRow>,
    unavailable_shards: Vec<ShardId>,
    scan_time: Instant,
}

#[derive(Serialize)]
struct ComponentRow {
    name: Option<String>,
    #[serde(flatten)]
    summary: ComponentSummary,
    #[serde(skip)]
    search_text: String,
}

impl ComponentRow {
    fn new(name: Option<String>, summary: ComponentSummary) -> Self {
        let status = match summary.status {
            ComponentStatus::Running => "running",
            ComponentStatus::Suspended { .. } => "suspended",
            ComponentStatus::Terminated { .. } => "terminated",
        };
        let labels = summary.labels.iter().map(|(key, value)| format!("{key}={value}"));
        let fields = [format!("{} {status} {:.12}", summary.component, summary.module)];
        let words: Vec<_> = fields.into_iter().chain(name.clone()).chain(labels).collect();
        Self { name, summary, search_text: words.join(" ").to_lowercase() }
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SearchParameters {
    /// Every word must occur in the ID, name, status, module hash or labels, in any case.
    query: String,
    order: Order,
}

#[derive(Clone, Copy, Default, Deserialize)]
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
            Self::Traps => row.summary.trap_count,
            Self::DeadLetters => row.summary.dead_letter_count,
            Self::Incarnation => row.summary.incarnation.into(),
        }
    }
}

async fn scan_components(observer: Arc<Observer>) -> (ComponentIndex, usize) {
    let (operator, scan_time) = (&observer.operator, Instant::now());
    let names = scan_names(operator).await;
    let mut unavailable_shards = Vec::from_iter(names.is_err().then_some(ShardId::CONTROL));
    let names = names.unwrap_or_default();
    let shards: Vec<_> = operator.get_client().get_topology().iter_kernel_shards().collect();
    let mut lists =
        stream::iter(shards)
            .map(|shard| async move {
                (shard, apply_timeout(operator.list_shard_components(shard)).await)
            })
            .buffer_unordered(SCAN_CONCURRENCY);
    let mut rows = Vec::new();
    while let Some((shard, list)) = lists.next().await {
        unavailable_shards.extend(list.is_err().then_some(shard));
        for summary in list.unwrap_or_default() {
            rows.push(ComponentRow::new(names.get(&summary.component).cloned(), summary));
        }
    }
    let row_count = rows.len();
    (ComponentIndex { rows, unavailable_shards, scan_time }, row_count)
}

pub async fn search_components(observer: &Arc<Observer>, search: &SearchParameters) -> Value {
    let cache = observer.components.refresh_if_stale(scan_components(observer.clone()));
    let (index, query) = (cache.wait_for_value().await, search.query.to_lowercase());
    let terms: Vec<_> = query.split_whitespace().collect();
    let mut matches: Vec<_> = (index.rows.iter())
        .filter(|row| terms.iter().all(|term| row.search_text.contains(term)))
        .collect();
    matches.sort_by_cached_key(|&row| {
        (Reverse(search.order.get_rank(row)), &row.name, row.summary.component)
    });
    json!({
        "total_count": index.rows.len(),
        "match_count": matches.len(),
        "components": matches[..matches.len().min(MAX_RESULT_COUNT)],
        "unavailable_shards": index.unavailable_shards,
        "age_ms": index.scan_time.elapsed().as_millis(),
    })
}

pub async fn describe_component(observer: &Observer, component: ComponentId) -> Result<Value> {
    let operator = &observer.operator;
    let list_logs = collect_pages(MAX_LOG_SCAN_COUNT, |last: Option<&LogRecord>| {
        operator.list_logs(component, last.map(|record| record.sequence))
    });
    let queries = futures::future::try_join4(
        operator.get_component(component),
        list_logs,
        operator.list_dead_letters(component, None),
        operator.list_watchers(component, None),
    );
    let (details, logs, mut dead_letters, mut watchers) = apply_timeout(queries).await?;
    dead_letters.truncate(MAX_DETAIL_COUNT);
    watchers.truncate(MAX_DETAIL_COUNT);
    Ok(json!({
        "name": observer.refresh_names().wait_for_value().await.get(&component),
        "details": details,
        "logs": logs[logs.len().saturating_sub(MAX_DETAIL_COUNT)..],
        "dead_letters": dead_letters,
        "watchers": watchers,
    }))
}
