//! Replaces shards whose state is lost, while the other shards keep running.
//!
//! A replacement has no components. Its rows are those that the lost shard would have if it had
//! dropped everything but its [idempotency keys and events](retained) and its audit records: the counts that other shards rely on, and outboxes that release all others
//! and reject each promise that it could have settled. The other shards need no repair of their own,
//! except that they build their [reference trees](crate::ordering::reference_tree::registration) anew, and give up the
//! components that had [moved] to a lost shard.
//!
//! The rows follow from a consistent cut of the survivors. They stay valid after the cut, because a
//! lost shard sends nothing, and whatever the survivors send it later waits in their outboxes.
//! See `journal/design/lost-shards.md`.

mod losses;
mod moved;
mod retained;
mod rows;
mod survey;

use std::collections::{BTreeMap, BTreeSet};

use losses::Losses;
pub use losses::{LossReport, describe_lost_message};
use rows::Replacements;
use survey::Survey;
use vatwork_abi::{Reason, Rejection};
use vatwork_types::{
    ComponentId, ShardId,
    state::{StateReader, WriteSet},
};

use crate::{
    Kernel, Sorter,
    audit::{list_orphaned_promises, moves::MoveIndex},
    delivery::routing::create_failure,
    identity::Identity,
    storage::{
        rows::ShardOrigin,
        schema::{HeaderKey, LostComponentKey},
    },
};

pub struct ReplacementPlan {
    /// The writes that turn each stale replica into its replacement, in order.
    pub chunks: BTreeMap<ShardId, Vec<WriteSet>>,
    pub reports: BTreeMap<ShardId, LossReport>,
}

/// `shards` holds the stale rows of `lost_shards`, and a consistent cut of all others, captured at
/// `unix_time_us`.
pub fn plan_replacements(
    shards: &[(ShardId, &dyn StateReader)],
    lost_shards: &BTreeSet<ShardId>,
    sorter: Box<dyn Sorter>,
    unix_time_us: u64,
) -> ReplacementPlan {
    let (stale_replicas, survivors) =
        shards.iter().copied().partition(|(shard, _)| lost_shards.contains(shard));
    let moves = MoveIndex::read(&survivors);
    let mut survey = Survey::read_survivors(&survivors, &moves, lost_shards);
    survey.routed_components = moved::list_routed_components(&survivors, &moves, lost_shards);
    survey.orphaned_promises =
        list_orphaned_promises(&survivors, &moves, &survey.skipped_resolvers, sorter);
    let find_losses = |(shard, replica)| (shard, Losses::find(shard, replica, &mut survey));
    let all_losses = Vec::from_iter(stale_replicas.into_iter().map(find_losses));
    let mut replacements = Replacements::build(survey, lost_shards, unix_time_us);
    let (mut reports, mut chunks) = (BTreeMap::new(), BTreeMap::new());
    for (shard, losses) in all_losses {
        reports.insert(shard, losses.report.clone());
        chunks.insert(shard, replacements.take_chunks(shard, losses, unix_time_us));
    }
    ReplacementPlan { chunks, reports }
}

/// The rejection of whatever depended on a lost shard. Both its reason and its innermost cause, which
/// survives any wrapping, mean that the outcome is unknown.
pub fn create_loss_rejection() -> Rejection<Identity> {
    let explanation = create_failure("a shard lost its state").reason;
    Rejection {
        reason: Reason::ResolverDropped,
        causes: vec![explanation, Reason::ResolverDropped],
    }
}

impl Kernel {
    /// Whether `component`, which has no row, was lost with another shard, or may have existed before this one was replaced.
    pub(crate) fn is_lost_component(&mut self, component: ComponentId) -> bool {
        let Some(holder) = self.find_local_holder(component) else { return false };
        let header = self.store.get(HeaderKey(()));
        (header.is_some_and(|header| header.origin != ShardOrigin::Original)
            && self.is_restored_holder(holder))
            || self.store.get(LostComponentKey(component)).is_some()
    }

    /// Says why `component` has no row. Only an operator's import can name one that never existed.
    pub(crate) fn describe_absent_component(&mut self, component: ComponentId) -> String {
        if !self.is_lost_component(component) {
            return format!("component={component} does not exist in shard={}", self.shard);
        }
        match self.store.get(LostComponentKey(component)) {
            Some(()) => format!(
                "component={component} was lost with the state of a shard to which it had moved"
            ),
            None => {
                format!("component={component} was lost with the state of shard={}", self.shard)
            }
        }
    }

    /// The outcome of a call to, or a monitor of, a component without a row.
    pub(crate) fn reject_absent_component(
        &mut self,
        component: ComponentId,
    ) -> Rejection<Identity> {
        match self.is_lost_component(component) {
            true => create_loss_rejection(),
            false => create_failure(&self.describe_absent_component(component)),
        }
    }
}
