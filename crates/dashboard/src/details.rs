//! Describes one component, with one page of each of its lists.

use serde::Deserialize;
use serde_json::{Value, json};
use vatwork_client::{Result, collect_pages};
use vatwork_types::{ComponentId, abi::LocalName, inspect::LogRecord};

use crate::observer::{Observer, apply_timeout};

const PAGE_LENGTH: usize = 50;
/// Ends the scan of a log that grows while it is read.
const MAX_LOG_SCAN_COUNT: usize = 1024;

/// Where each list begins.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PageStarts {
    letters_after: Option<u64>,
    logs_before: Option<u64>,
    watchers_after: Option<LocalName>,
}

/// `next` is what `PageStarts` needs for the following page. It is text, because JavaScript rounds large numbers.
fn create_page<T: serde::Serialize>(mut rows: Vec<T>, get_start: fn(&T) -> String) -> Value {
    let next = (rows.len() > PAGE_LENGTH).then(|| get_start(&rows[PAGE_LENGTH - 1]));
    rows.truncate(PAGE_LENGTH);
    json!({"rows": rows, "next": next})
}

pub async fn describe_component(
    observer: &Observer,
    component: ComponentId,
    starts: PageStarts,
) -> Result<Value> {
    let operator = &observer.operator;
    let list_logs = collect_pages(MAX_LOG_SCAN_COUNT, |last: Option<&LogRecord>| {
        operator.list_logs(component, last.map(|record| record.sequence))
    });
    let queries = futures::future::try_join4(
        operator.get_component(component),
        list_logs,
        operator.list_dead_letters(component, starts.letters_after),
        operator.list_watchers(component, starts.watchers_after),
    );
    let (details, mut logs, dead_letters, watchers) = apply_timeout(queries).await?;
    logs.retain(|record| starts.logs_before.is_none_or(|end| record.sequence < end));
    logs.reverse();
    Ok(json!({
        "name": observer.refresh_names().wait_for_value().await.get(&component),
        "leader": observer.find_leader(details.summary.get_host()),
        "details": details,
        "logs": create_page(logs, |record| record.sequence.to_string()),
        "dead_letters": create_page(dead_letters, |letter| letter.sequence.to_string()),
        "watchers": create_page(watchers, |summary| summary.watcher.to_string()),
    }))
}
