//! The operator's connection to the deployed components, shared by set-up, scenario and audit.

use std::fmt::Debug;

use anyhow::{Context as _, Result};
use serde::{Serialize, de::DeserializeOwned};
use settlement::MemberId;
use vatwork_checker::Event;
use vatwork_client::{NoArguments, Operator, Reference};
use vatwork_types::{ComponentId, inspect::ComponentDetails};

use super::{
    SettlementOptions,
    hub_upgrade::{HubTimes, HubUpgrade},
    layout::Layout,
    permits::PermitSample,
};
use crate::{
    HubPlacement,
    workload::{
        Context,
        polling::{run_concurrently, wait_for_value},
    },
};

/// The most requests in flight, for requests that take little work.
pub const REQUEST_CONCURRENCY: usize = 256;

pub struct Controller {
    pub(super) context: Context,
    pub(super) options: SettlementOptions,
    pub(super) hub_placement: HubPlacement,
    pub(super) layout: Layout,
    pub(super) operator: Operator,
    /// Indexed by `MemberId`.
    pub(super) components: Vec<ComponentId>,
    pub(super) permit_samples: Vec<PermitSample>,
    pub(super) hub_upgrade: Option<HubUpgrade>,
    pub(super) hub_termination: Option<HubTimes>,
}

impl Controller {
    pub(super) async fn get_root(&self, member: MemberId) -> Result<Reference> {
        Ok(self.operator.get_pool().get_root(self.components[member as usize]).await?)
    }

    pub(super) async fn call_member<R: DeserializeOwned>(
        &self,
        member: MemberId,
        method: &str,
        arguments: impl Serialize,
    ) -> Result<R> {
        let reply = self.get_root(member).await?.call(method, &arguments).await;
        reply.with_context(|| format!("method={method} of member={member} failed"))
    }

    /// Calls `getter`, a method of the member's root object that returns another of its objects.
    pub(super) async fn get_object(&self, member: MemberId, getter: &str) -> Result<Reference> {
        self.call_member(member, getter, NoArguments {}).await
    }

    pub(super) async fn inspect_member(&self, member: MemberId) -> Result<ComponentDetails> {
        Ok(self.operator.get_component(self.components[member as usize]).await?)
    }

    /// Adds up one of the kernel's counts over `members`.
    pub(super) async fn sum_counts(
        &self,
        members: impl IntoIterator<Item = MemberId>,
        get_count: fn(&ComponentDetails) -> u64,
    ) -> Result<u64> {
        let read_count = async |member| Ok(get_count(&self.inspect_member(member).await?));
        Ok(run_concurrently(members, REQUEST_CONCURRENCY, read_count).await?.into_iter().sum())
    }

    /// Waits until no shard has queued work, and none has made a delivery since the previous poll.
    pub(super) async fn wait_until_idle(&self) -> Result<()> {
        let topology = self.context.client.refresh_topology().await?;
        let mut previous_delivery_count = None;
        wait_for_value("(pending_work_count, has_new_deliveries)", (0, false), async || {
            let read_shard = async |shard| Ok(self.operator.get_shard_statistics(shard).await?);
            let shards = topology.iter_kernel_shards();
            let (mut pending_count, mut delivery_count) = (0, 0);
            for shard in run_concurrently(shards, REQUEST_CONCURRENCY, read_shard).await? {
                pending_count +=
                    shard.queued_event_count + shard.outbox_row_count + shard.pending_sweep_count;
                delivery_count += shard.message_count + shard.notification_count;
            }
            let previous = previous_delivery_count.replace(delivery_count);
            Ok((pending_count, previous != Some(delivery_count)))
        })
        .await
    }

    pub(super) fn record_event(&self, event: Event) {
        self.context.recorder.record(event);
    }

    /// Records a violation unless `actual == expected`.
    pub(super) fn check_value<T: Debug + PartialEq>(&self, name: &str, actual: T, expected: T) {
        self.context.recorder.check_value(name, actual, expected);
    }
}
