//! Deliveries that have yielded. Each holds a guest instance, so their number is bounded: one that
//! yields without a free slot is discarded, and starts again when a slot is reserved for it.

use rustc_hash::{FxHashMap, FxHashSet};
use vatwork_abi::LocalName;

use crate::{
    Kernel,
    delivery::ActiveDelivery,
    identity::HolderId,
    scheduler::FairTree,
    storage::{rows::Lane, schema::LaneKey},
    transaction::Changes,
    trees::Owners,
};

#[derive(Default)]
pub struct Executions {
    pub yielded: FxHashMap<HolderId, ActiveDelivery>,
    /// The components whose deliveries were discarded, and the lanes of those.
    discarded: FairTree<HolderId>,
    discarded_lanes: FxHashMap<HolderId, (Lane, Owners)>,
    /// Slots held until each component's next turn.
    reserved: FxHashMap<HolderId, Lane>,
    /// The watchers that run again, because the guest could not decode their value within its limits.
    pub undecodable_watchers: FxHashSet<(HolderId, LocalName)>,
    /// The emptied tables of the latest committed transaction.
    pub spare_changes: Option<Box<Changes>>,
    pub(super) shadows: super::shadow::Shadows,
}

impl Executions {
    /// Whether a delivery of `component` has yielded, or waits for a slot.
    pub fn has_delivery(&self, component: HolderId) -> bool {
        self.yielded.contains_key(&component)
            || self.discarded_lanes.contains_key(&component)
            || self.has_reserved_slot(component)
    }

    pub fn has_reserved_slot(&self, component: HolderId) -> bool {
        self.reserved.contains_key(&component)
    }
}

impl Kernel {
    fn has_free_execution_slot(&self) -> bool {
        let Executions { yielded, reserved, .. } = &self.executions;
        yielded.len() + reserved.len() < self.config.max_yielded_execution_count.max(1)
    }

    pub(crate) fn park_delivery(&mut self, component: HolderId, delivery: ActiveDelivery) {
        self.close_bypass();
        if self.has_free_execution_slot() {
            self.scheduler.set_executing(component, true);
            self.executions.yielded.insert(component, delivery);
        } else {
            let owners = self.store.get_owners(component);
            self.wait_for_slot(component, delivery.lane, owners);
        }
    }

    fn wait_for_slot(&mut self, component: HolderId, lane: Lane, owners: Owners) {
        self.scheduler.block_lane(component, lane);
        let (_, owners) =
            self.executions.discarded_lanes.entry(component).or_insert((lane, owners));
        self.executions.discarded.insert(component, owners);
    }

    /// Returns true if `component` is spawning, and has joined deliveries of its spawn tree that wait for a slot.
    pub(super) fn queue_spawn_for_slot(&mut self, component: HolderId) -> bool {
        if self.executions.discarded.is_empty() || self.store.find_component(component).is_some() {
            return false;
        }
        let owners = self.get_spawn_owners(component);
        let must_wait = owners.len() > 1 && self.executions.discarded.has_descendants(owners[0]);
        if must_wait {
            self.wait_for_slot(component, Lane::Admin, owners);
        }
        must_wait
    }

    pub(crate) fn unpark_delivery(&mut self, component: HolderId) -> Option<ActiveDelivery> {
        let delivery = self.executions.yielded.remove(&component)?;
        self.scheduler.set_executing(component, false);
        Some(delivery)
    }

    /// Frees the component's reserved slot for this turn, and returns the lane to serve in it.
    pub(crate) fn claim_execution_slot(&mut self, component: HolderId) -> Option<Lane> {
        let lane = self.executions.reserved.remove(&component)?;
        self.store.get(LaneKey(component, lane)).map(|_| lane)
    }

    /// Call it between turns, so that no new delivery takes a slot ahead of a discarded one.
    pub(crate) fn reserve_execution_slots(&mut self) {
        while self.has_free_execution_slot()
            && let Some(component) = self.executions.discarded.select_next()
        {
            let entry = self.executions.discarded_lanes.remove(&component);
            let (lane, owners) = entry.expect("discarded delivery has a lane");
            self.executions.discarded.remove(component, &owners);
            if self.scheduler.get_queue_length(component) > 0 {
                self.executions.reserved.insert(component, lane);
                self.scheduler.wake_component(component);
            }
        }
    }
}
