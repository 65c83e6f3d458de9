//! Who an upgrade would affect: the waiters of the promises that it rejects, and the holders of
//! the objects that it abandons. The component keeps running, so this is not one snapshot.

use std::{cmp::Reverse, collections::BTreeMap};

use anyhow::Result;
use serde::Serialize;
use vatwork_abi::Incarnation;
use vatwork_client::{Operator, collect_pages};
use vatwork_types::{ComponentId, inspect::DecidedPromise};

use crate::output::Text;

const DESCRIBED_HOLDER_COUNT: usize = 20;

#[derive(Serialize)]
pub struct Impact {
    /// The most affected first.
    holders: Vec<Holder>,
    rejected_promises: Vec<DecidedPromise>,
}

#[derive(Default, Serialize)]
struct Holder {
    /// The ID of a component or a session.
    holder: String,
    name: Option<String>,
    rejected_promise_count: u64,
    abandoned_object_count: u64,
}

impl Impact {
    /// Finds what ending `incarnation` of `component` would reject and abandon.
    pub async fn fetch(
        operator: &Operator,
        component: ComponentId,
        incarnation: Incarnation,
    ) -> Result<Self> {
        let (mut rejected_promises, reference_counts, mut names) = tokio::try_join!(
            collect_pages(usize::MAX, |last: Option<&DecidedPromise>| {
                operator.list_decided_promises(component, last.map(|promise| promise.resolver))
            }),
            operator.count_transient_references(component, incarnation),
            operator.list_names_by_component(),
        )?;
        rejected_promises
            .retain(|promise| !promise.is_durable && promise.incarnation == incarnation);
        let mut holders = BTreeMap::<String, Holder>::new();
        for promise in &rejected_promises {
            holders.entry(promise.creator.clone()).or_default().rejected_promise_count += 1;
        }
        for (holder, count) in reference_counts {
            holders.entry(holder).or_default().abandoned_object_count = count;
        }
        let holders = holders.into_iter().map(|(holder, counts)| {
            let name = holder.parse().ok().and_then(|component| names.remove(&component));
            Holder { holder, name, ..counts }
        });
        let mut holders: Vec<_> = holders.collect();
        holders.sort_by_key(|holder| {
            Reverse(holder.rejected_promise_count + holder.abandoned_object_count)
        });
        Ok(Self { holders, rejected_promises })
    }

    pub fn describe_holders(&self, text: &mut Text) {
        if !self.holders.is_empty() {
            text.add_header(&["HOLDER", "NAME", "REJECTED PROMISES", "ABANDONED OBJECTS"]);
        }
        for holder in self.holders.iter().take(DESCRIBED_HOLDER_COUNT) {
            text.add_row(&[
                &holder.holder,
                &holder.name.as_deref().unwrap_or("-"),
                &holder.rejected_promise_count,
                &holder.abandoned_object_count,
            ]);
        }
        if self.holders.len() > DESCRIBED_HOLDER_COUNT {
            text.add_line(format_args!("--json lists all {} holders", self.holders.len()));
        }
    }
}
