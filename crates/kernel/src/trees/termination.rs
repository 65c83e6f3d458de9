//! `Admin.terminate_tree`: ends a component and its descendants in every shard.
//!
//! Each shard stores a permanent record of the tree, refuses its spawns from then on, and scans its
//! members. So the tree cannot outgrow the request, however deep it is. Each member then ends like
//! any other component.
//!
//! A member whose image is in transit ends when that has arrived, and its source confirms nothing before the release.
//!
//! The request stays at the head of the admin lane until every shard has confirmed its scan. Orders
//! and confirmations are repeated signals: channel items would wait behind the tree's own traffic.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_abi::{Rejection, Value, services::TerminateArguments};
use vatwork_types::{ComponentId, ShardId};

use super::{Ancestry, MAX_ANCESTOR_COUNT};
use crate::{
    Kernel,
    delivery::routing::create_failure,
    identity::{HolderId, Identity},
    lifecycle::admin::decode_arguments,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange,
        routes::RouteState,
        rows::{Lane, Status},
        schema::{TerminatedTreeKey, TreeMemberKey},
    },
};

const PAGE_ROW_COUNT: usize = 32;
/// Every member's exit record repeats the reason.
const MAX_REASON_LENGTH: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
pub struct TerminatedTree {
    reason: String,
    /// The tree members of this shard that have yet to be examined.
    unscanned: KeyRange,
}

/// Between the host of `tree` and another shard.
#[derive(Debug, Serialize, Deserialize)]
pub enum TreeSignal {
    Terminate {
        tree: ComponentId,
        reason: String,
    },
    /// The sender has no running member. It may have placed some in any of its `shard_count` shards.
    Terminated {
        tree: ComponentId,
        shard_count: usize,
    },
}

#[derive(Default)]
pub(super) struct TreeTerminations {
    /// Those with `unscanned` rows, each with the shard that awaits the confirmation. A new leader is asked again.
    unfinished_trees: BTreeMap<ComponentId, ShardId>,
    /// The shards that have confirmed each request in progress. A new leader asks them again.
    confirmations: BTreeMap<ComponentId, BTreeSet<ShardId>>,
}

impl Kernel {
    pub(crate) fn load_terminated_trees(&mut self) {
        for key in self.store.load_table::<TerminatedTreeKey>() {
            if self.store.get(key.clone()).is_some_and(|row| !row.unscanned.is_empty()) {
                self.start_tree_scan(key.0);
            }
        }
    }

    pub(crate) fn check_ancestors_live(&mut self, ancestry: &Ancestry) -> Result<(), String> {
        match ancestry
            .ancestors
            .iter()
            .any(|tree| self.store.get(TerminatedTreeKey(*tree)).is_some())
        {
            true => Err("the spawner belongs to a terminated tree".to_owned()),
            false => Ok(()),
        }
    }

    /// Serves the request at the head of the admin lane, and again whenever `component` is woken.
    pub(crate) fn run_tree_termination(&mut self, component: HolderId) {
        let reason = match self.validate_tree_termination(component) {
            Ok(reason) => reason,
            Err(rejection) => return self.answer_admin_request(component, Err(rejection)),
        };
        let tree = self.get_component_id(component);
        self.record_terminated_tree(tree, &reason);
        self.terminate_tree_member(component, &reason);
        self.trees.terminations.confirmations.entry(tree).or_default();
        let unconfirmed_shards = self.list_unconfirmed_shards(tree);
        if unconfirmed_shards.is_empty() {
            self.trees.terminations.confirmations.remove(&tree);
            return self.answer_admin_request(component, Ok(Value::null()));
        }
        for shard in unconfirmed_shards.into_iter().filter(|shard| *shard != self.shard) {
            let signal = TreeSignal::Terminate { tree, reason: reason.clone() };
            self.channels.get_signals_mut(shard).trees.push(signal);
        }
        self.scheduler
            .schedule_wake(component, self.now.monotonic + self.config.retransmit_timeout);
        self.scheduler.block_lane(component, Lane::Admin);
    }

    /// Returns the reason.
    fn validate_tree_termination(
        &mut self,
        component: HolderId,
    ) -> Result<String, Rejection<Identity>> {
        let request = self.store.peek_message(component, Lane::Admin);
        let TerminateArguments { reason } = decode_arguments(request)?;
        // It ends components whose `Admin` the caller lacks, and leaves a row in every shard.
        // The session's shard has checked the token only if the command named the `Admin` itself.
        if !request.sender.holder.is_session() || request.forward_count > 0 {
            return Err(create_failure(
                "only an operator can call terminate_tree, and not through a promise or a redelivery",
            ));
        }
        if self.store.get_ancestors(component).len() == MAX_ANCESTOR_COUNT {
            return Err(create_failure(&format!(
                "the component has at least max_ancestor_count={MAX_ANCESTOR_COUNT} ancestors, so \
                 its descendants do not record it: terminate the tree of one of its ancestors"
            )));
        }
        Ok(format!("{reason:.MAX_REASON_LENGTH$}"))
    }

    fn list_unconfirmed_shards(&self, tree: ComponentId) -> BTreeSet<ShardId> {
        let TreeTerminations { unfinished_trees, confirmations } = &self.trees.terminations;
        let peers = self.lifecycle.get_shards().difference(&confirmations[&tree]).copied();
        let own_shard =
            (unfinished_trees.contains_key(&tree) || self.has_held_route()).then_some(self.shard);
        peers.filter(|shard| *shard != self.shard).chain(own_shard).collect()
    }

    fn record_terminated_tree(&mut self, tree: ComponentId, reason: &str) {
        if self.store.get(TerminatedTreeKey(tree)).is_none() {
            let (reason, unscanned) =
                (reason.to_owned(), KeyRange::from_prefix::<TreeMemberKey>(()));
            self.store.insert(TerminatedTreeKey(tree), TerminatedTree { reason, unscanned });
            self.start_tree_scan(tree);
        }
    }

    pub(crate) fn receive_tree_signal(&mut self, peer: ShardId, signal: TreeSignal) {
        match signal {
            TreeSignal::Terminate { tree, reason } if self.find_local_holder(tree).is_none() => {
                self.record_terminated_tree(tree, &reason);
                match self.trees.terminations.unfinished_trees.get_mut(&tree) {
                    Some(host) => *host = peer,
                    None => self.confirm_tree_termination(peer, tree),
                }
            }
            // Otherwise the peer is asked again, until this shard knows every shard that it knows.
            TreeSignal::Terminated { tree, shard_count }
                if shard_count <= self.lifecycle.get_shards().len() =>
            {
                self.receive_tree_confirmation(peer, tree);
            }
            _ => {}
        }
    }

    fn confirm_tree_termination(&mut self, host: ShardId, tree: ComponentId) {
        if host == self.shard {
            return self.receive_tree_confirmation(self.shard, tree);
        }
        if self.has_held_route() {
            return;
        }
        let signal =
            TreeSignal::Terminated { tree, shard_count: self.lifecycle.get_shards().len() };
        self.channels.get_signals_mut(host).trees.push(signal);
    }

    /// Whether a member may have left this shard, and have yet to end in its destination.
    fn has_held_route(&self) -> bool {
        self.store
            .routes
            .iter()
            .any(|(_, route)| matches!(route.state, RouteState::Held | RouteState::InTransfer))
    }

    fn receive_tree_confirmation(&mut self, shard: ShardId, tree: ComponentId) {
        let Some(shards) = self.trees.terminations.confirmations.get_mut(&tree) else { return };
        shards.insert(shard);
        if self.list_unconfirmed_shards(tree).is_empty() {
            self.scheduler.wake_component(self.get_holder_id(tree));
        }
    }

    fn start_tree_scan(&mut self, tree: ComponentId) {
        self.trees.terminations.unfinished_trees.insert(tree, self.shard);
        self.wake_task(Task::for_shard(TaskKind::TreeScan, WorkClass::Foreground));
    }

    /// Examines one page of members.
    pub(crate) fn run_tree_scan_step(&mut self) -> TaskState {
        let Some((&tree, &host)) = self.trees.terminations.unfinished_trees.first_key_value()
        else {
            return TaskState::Idle;
        };
        let row = self.store.get_slot(TerminatedTreeKey(tree)).take();
        let mut row = row.expect("unfinished tree has a row");
        for (TreeMemberKey(component), member) in
            self.store.scan_bounded_page(&mut row.unscanned, PAGE_ROW_COUNT)
        {
            if member.ancestry.ancestors.contains(&tree)
                && self.find_arrival_source(self.get_component_id(component)).is_none()
            {
                self.terminate_tree_member(component, &row.reason);
            }
        }
        if row.unscanned.is_empty() {
            self.trees.terminations.unfinished_trees.remove(&tree);
            self.confirm_tree_termination(host, tree);
        }
        self.store.insert(TerminatedTreeKey(tree), row);
        TaskState::from_readiness(!self.trees.terminations.unfinished_trees.is_empty())
    }

    /// The image of `component` is complete. Ends it if the scan of one of its trees may have missed it.
    pub(crate) fn terminate_late_member(&mut self, component: HolderId) {
        let ancestors = self.store.get_ancestors(component).to_vec();
        let find_reason = |tree| Some(self.store.get(TerminatedTreeKey(tree))?.reason.clone());
        if let Some(reason) = ancestors.into_iter().find_map(find_reason) {
            tracing::info!(shard = %self.shard, "a member of a terminated tree has arrived");
            self.terminate_tree_member(component, &reason);
        }
    }

    fn terminate_tree_member(&mut self, component: HolderId, reason: &str) {
        if self.unpark_delivery(component).is_some() {
            self.reserve_execution_slots();
            self.reexamine_stored_garbage();
        }
        match self.store.get_component(component).status {
            // Its spawn request runs again, and is refused.
            Status::Spawning => self.scheduler.wake_component(component),
            Status::Terminated { .. } => _ = self.end_message_wait(component),
            _ => self.terminate_component(component, reason.to_owned()),
        }
    }
}
