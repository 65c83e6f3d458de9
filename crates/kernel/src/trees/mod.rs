//! Spawn trees: a component, and all that descend from it by spawning.
//!
//! Each descendant stores its ancestors, so every decision about it is local to its shard, whether
//! or not they still run. A component that a session spawned is a *root*, and has no such row.
//! See `journal/design/spawn-trees.md`.
//!
//! | Module | Job |
//! |---|---|
//! | `limits` | Bounds the number and the storage of a component's descendants. |
//! | `termination` | Ends a tree in every shard. |

pub mod limits;
pub mod termination;

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, MonotonicTime};

use crate::{
    Kernel,
    identity::{HolderId, Sender},
    storage::{Store, schema::TreeMemberKey},
};

/// A chain of spawns can have any length, but only this many ancestors are recorded.
pub const MAX_ANCESTOR_COUNT: usize = 16;
/// Each owner divides a share of the turns, so more would starve the leaves of a deep, busy tree.
const MAX_OWNER_COUNT: usize = 4;

/// The volatile state of a shard's trees.
#[derive(Default)]
pub struct Trees {
    terminations: termination::TreeTerminations,
    next_limit_warning_time: MonotonicTime,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ancestry {
    pub parent: ComponentId,
    /// From the root on. It ends with `parent`, unless that would exceed [`MAX_ANCESTOR_COUNT`].
    pub ancestors: Rc<[ComponentId]>,
}

impl Ancestry {
    fn new(parent: ComponentId, parent_ancestors: &[ComponentId]) -> Self {
        let ancestors = parent_ancestors.iter().copied().chain([parent]);
        Self { parent, ancestors: ancestors.take(MAX_ANCESTOR_COUNT).collect() }
    }

    /// See [`Owners`].
    pub fn get_owners(&self) -> &[ComponentId] {
        select_owners(&self.ancestors)
    }

    pub fn is_valid(&self) -> bool {
        (1..=MAX_ANCESTOR_COUNT).contains(&self.ancestors.len())
    }
}

/// A component that another one spawned. The row lasts as long as the component's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TreeMember {
    pub ancestry: Ancestry,
    pub charge: limits::TreeUsage,
}

/// The ancestors that a holder's turns, number and storage count toward, from its root on.
#[derive(Clone, Default)]
pub struct Owners(Option<Rc<[ComponentId]>>);

impl std::ops::Deref for Owners {
    type Target = [ComponentId];

    fn deref(&self) -> &[ComponentId] {
        self.0.as_deref().map_or(&[], select_owners)
    }
}

fn select_owners(ancestors: &[ComponentId]) -> &[ComponentId] {
    &ancestors[..ancestors.len().min(MAX_OWNER_COUNT)]
}

impl Store {
    pub fn get_ancestors(&mut self, component: HolderId) -> &[ComponentId] {
        self.get(TreeMemberKey(component)).map_or(&[], |member| &member.ancestry.ancestors)
    }

    pub fn get_owners(&mut self, holder: HolderId) -> Owners {
        let member = (!holder.is_session()).then(|| self.get(TreeMemberKey(holder))).flatten();
        Owners(member.map(|member| member.ancestry.ancestors.clone()))
    }
}

impl Kernel {
    /// The owners of `component` in a backlog for its first `start`. Admitted work goes first: the pending spawns
    /// among siblings have one share together, while each running sibling has its own.
    pub(crate) fn get_spawn_owners(&mut self, component: HolderId) -> Owners {
        let owners = self.store.get_owners(component);
        let owners = owners.iter().copied().take(MAX_OWNER_COUNT - 1);
        Owners(Some(owners.chain([self.get_component_id(HolderId::KERNEL)]).collect()))
    }

    /// The ancestry of a component that `parent` spawns. Only its own shard knows its ancestors.
    pub(crate) fn derive_ancestry(&mut self, parent: Sender) -> Option<Ancestry> {
        let ancestors = match parent {
            _ if parent.holder.is_session() => return None,
            _ if let Some(holder) = self.find_local_sender(parent) => {
                self.store.get_ancestors(holder)
            }
            _ => &[],
        };
        Some(Ancestry::new(parent.to_component(), ancestors))
    }
}
