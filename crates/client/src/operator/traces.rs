//! Searches every shard for the events of one trace, and tells what the search may have missed.

use std::time::Duration;

use futures::future::try_join_all;
use serde::Serialize;
use tokio::time::timeout;
use vatwork_types::{
    ComponentId, ShardId, TraceId,
    inspect::{Query, Report, TraceEvent, TraceGap},
};

use super::Operator;
use crate::{Error, Result, get_unix_time_us};

/// For each request. It outlasts an election.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A trace does not record its start. It is assumed to be at most this long before its oldest event.
const START_MARGIN_US: u64 = 60_000_000;
/// Between this process and a node.
const MAX_CLOCK_ERROR_US: u64 = 1_000_000;

/// An event as the command line and the HTTP API show it.
#[derive(Clone, Debug, Serialize)]
pub struct TraceRow {
    pub component: ComponentId,
    pub name: Option<String>,
    #[serde(flatten)]
    pub event: TraceEvent,
}

impl Operator {
    /// Returns what carries `trace` in any component: oldest first, then pending watchers, and then a
    /// [`TraceEvent::Incomplete`] for each log or shard that may lack some.
    pub async fn list_trace_events(
        &self,
        trace: TraceId,
    ) -> Result<Vec<(ComponentId, TraceEvent)>> {
        let shards = self.list_kernel_shards().await?;
        let search_time_us = get_unix_time_us().saturating_sub(MAX_CLOCK_ERROR_US);
        let searches = shards.into_iter().map(|shard| self.search_trace(shard, trace));
        let mut events = try_join_all(searches).await?.concat();
        let oldest_time_us = events.iter().filter_map(|(_, event)| event.get_unix_time_us()).min();
        let start_time_us = oldest_time_us.unwrap_or(0).saturating_sub(START_MARGIN_US);
        events.retain(|(_, event)| match *event {
            TraceEvent::Incomplete(
                TraceGap::OverwrittenLog { before_unix_us }
                | TraceGap::DeletedLogs { before_unix_us },
            ) => before_unix_us >= start_time_us,
            TraceEvent::Incomplete(TraceGap::Move { unix_us }) => unix_us >= search_time_us,
            _ => true,
        });
        events.sort_by_key(|(_, event)| {
            (
                matches!(event, TraceEvent::Incomplete(_)),
                event.get_unix_time_us().unwrap_or(u64::MAX),
            )
        });
        Ok(events)
    }

    /// Like [`Self::list_trace_events`], with the components' names if the control group answers.
    pub async fn list_trace_rows(&self, trace: TraceId) -> Result<Vec<TraceRow>> {
        let (names, events) = tokio::join!(
            timeout(ANSWER_TIMEOUT, self.list_names_by_component()),
            self.list_trace_events(trace)
        );
        let names = names.unwrap_or(Ok(Default::default()))?;
        let create_row = |(component, event)| TraceRow {
            component,
            name: names.get(&component).cloned(),
            event,
        };
        Ok(events?.into_iter().map(create_row).collect())
    }

    async fn search_trace(
        &self,
        shard: ShardId,
        trace: TraceId,
    ) -> Result<Vec<(ComponentId, TraceEvent)>> {
        let (mut events, mut next_cursor) = (Vec::new(), Some(Vec::new()));
        while let Some(cursor) = next_cursor.take() {
            match timeout(ANSWER_TIMEOUT, self.inspect(shard, Query::Trace { trace, cursor })).await
            {
                Ok(Ok(Report::Trace(page))) => {
                    events.extend(page.events);
                    next_cursor = page.cursor;
                }
                Ok(report) => return Err(Error::from_unexpected_response(report?)),
                Err(_) => {
                    let component =
                        ComponentId { shard, epoch: vatwork_types::Epoch(0), counter: 0 };
                    events.push((component, TraceEvent::Incomplete(TraceGap::UnavailableShard {})));
                }
            }
        }
        Ok(events)
    }
}
