//! Holds a session's import of another shard's component until its home has introduced this shard.
//!
//! An import is the only reference that no other shard has sent. The requests are volatile: their clients
//! resend them after a failover.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry};

use vatwork_types::{
    ComponentId,
    overload::Cause,
    request::{RequestError, Response},
};

use super::TreeChange;
use crate::{Kernel, session::ImportRequest};

/// One more import of the same component displaces the oldest, whose client may have given up.
const MAX_WAITING_COUNT: usize = 1024;
const RETRY_DELAY_MS: u32 = 1000;

const MAX_DISSOLVED_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct WaitingImports {
    /// Each component has a `Join` in transit.
    requests: BTreeMap<ComponentId, VecDeque<ImportRequest>>,
    /// Some components whose home has answered a `Join` without an introduction.
    dissolved_components: BTreeSet<ComponentId>,
}

impl Kernel {
    /// Returns whether this shard is in the tree of `component`. If not, resumes `request` once it is.
    pub(crate) fn join_reference_tree(
        &mut self,
        component: ComponentId,
        request: ImportRequest,
    ) -> bool {
        if component.shard == self.shard || self.find_local_holder(component).is_some() {
            return true;
        }
        if self.find_node(component).is_some() {
            self.review_if_independent(component);
            return true;
        }
        let requests =
            self.ordering.reference_trees.waiting_imports.requests.entry(component).or_default();
        requests.push_back(request);
        if requests.len() == 1 {
            self.send_tree_change(component.shard, component, TreeChange::Join);
        } else if requests.len() > MAX_WAITING_COUNT
            && let Some(oldest) = requests.pop_front()
        {
            let error = RequestError::from_overload(Cause::NotReady, RETRY_DELAY_MS);
            self.send_response(oldest.context.reply_to, Response::Refused(error));
        }
        false
    }

    /// Asks the home of `component` to make this shard a member of its tree, unless it is one.
    pub(crate) fn request_introduction(&mut self, component: ComponentId) {
        if component.shard != self.shard && self.find_node(component).is_none() {
            self.send_tree_change(component.shard, component, TreeChange::Join);
        }
    }

    /// Returns whether this shard may send to `component`. If not, asks for an introduction.
    pub(crate) fn rejoin_reference_tree(&mut self, component: ComponentId) -> bool {
        if component.shard == self.shard
            || self.find_local_holder(component).is_some()
            || self.has_tree_node(component)
        {
            return true;
        }
        let imports = &mut self.ordering.reference_trees.waiting_imports;
        if imports.dissolved_components.contains(&component) {
            return true;
        }
        if let Entry::Vacant(entry) = imports.requests.entry(component) {
            entry.insert(VecDeque::new());
            self.send_tree_change(component.shard, component, TreeChange::Join);
        }
        false
    }

    pub(super) fn resume_waiting_imports(&mut self, component: ComponentId) {
        if !self.has_tree_node(component) {
            let components =
                &mut self.ordering.reference_trees.waiting_imports.dissolved_components;
            if components.len() == MAX_DISSOLVED_COUNT {
                components.clear();
            }
            components.insert(component);
        }
        let requests = self.ordering.reference_trees.waiting_imports.requests.remove(&component);
        requests.into_iter().flatten().for_each(|request| self.resume_import(request));
    }

    /// The `Join` items of an earlier registration round have no effect.
    pub(super) fn repeat_joins(&mut self) {
        let components = self.ordering.reference_trees.waiting_imports.requests.keys();
        for component in Vec::from_iter(components.copied()) {
            self.send_tree_change(component.shard, component, TreeChange::Join);
        }
    }
}
