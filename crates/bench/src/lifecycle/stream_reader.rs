//! Reads the trades' stream. `scripts/backport-lifecycle-workload` replaces this file.

use std::time::Duration;

use anyhow::Result;
use bench_lifecycle::stream::STREAM_NAME;
use vatwork_client::{Client, StreamOptions, StreamStart};

use super::consumer::{Page, TradeEvent};

/// Without a `cursor`, starts after the newest event.
pub async fn read_page(client: &Client, cursor: Option<String>, wait: Duration) -> Result<Page> {
    let options = StreamOptions { cursor, start: StreamStart::End, wait, ..Default::default() };
    let page = client.read_stream(STREAM_NAME, &options).await?;
    let events = page.events.iter().map(|event| {
        let (component, unix_time_us) = (event.component, event.unix_time_us);
        Ok(TradeEvent { component, unix_time_us, trade: event.decode_body()? })
    });
    Ok(Page {
        events: events.collect::<Result<_>>()?,
        is_at_end: !page.has_more && page.unavailable_partitions.is_empty(),
        cursor: page.cursor,
    })
}
