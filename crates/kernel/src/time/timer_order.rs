//! Keeps a due timer behind the events that were in its component's inbox before it.
//!
//! Lanes take turns, so the inbox has no single order. Each timer therefore marks the last event of every
//! lane that has grown since the previous timer, and gives its turns to those lanes until they have got that
//! far. The marks are stored, so a new leader continues in the same order.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        rows::Lane,
        schema::{LaneKey, TimerPrerequisiteKey},
    },
};

#[derive(Default)]
struct InboxOrder {
    /// Includes the lanes that have grown since the latest timer arrived.
    grown_lanes: BTreeSet<Lane>,
    /// The timer's index, and the lane and index of the event, of each row of `timer_prerequisites`.
    prerequisites: BTreeSet<(u64, Lane, u64)>,
}

/// Has an element for each component with a due timer or a prerequisite.
#[derive(Default)]
pub struct TimerOrder(FxHashMap<HolderId, InboxOrder>);

impl Kernel {
    /// `components` are those with a due timer. Their lanes must be loaded.
    pub(crate) fn load_timer_order(&mut self, components: impl Iterator<Item = HolderId>) {
        components.for_each(|component| self.begin_timer_order(component));
        for key @ TimerPrerequisiteKey(component, lane, index) in self.store.load_table() {
            let timer_index = *self.store.get(key).expect("row was just loaded");
            let order = self.alarms.timer_order.0.entry(component).or_default();
            order.prerequisites.insert((timer_index, lane, index));
        }
    }

    fn begin_timer_order(&mut self, component: HolderId) {
        let lanes = self.scheduler.iter_lanes(component).filter(|lane| lane.precedes_timers());
        self.alarms.timer_order.0.entry(component).or_default().grown_lanes = lanes.collect();
    }

    /// An event has joined `lane` at `index`.
    pub(crate) fn order_pushed_event(&mut self, component: HolderId, lane: Lane, index: u64) {
        if (lane, index) == (Lane::Timers, 0) {
            self.begin_timer_order(component);
        }
        let Some(order) = self.alarms.timer_order.0.get_mut(&component) else { return };
        if lane != Lane::Timers {
            return order.grown_lanes.extend(lane.precedes_timers().then_some(lane));
        }
        for lane in std::mem::take(&mut order.grown_lanes) {
            let Some(bounds) = self.store.get(LaneKey(component, lane)) else { continue };
            let event_index = bounds.events.end - 1;
            let key = TimerPrerequisiteKey(component, lane, event_index);
            if self.store.get(key.clone()).is_none() {
                self.store.insert(key, index);
                order.prerequisites.insert((index, lane, event_index));
            }
        }
    }

    /// The event at `index` has left `lane`.
    pub(crate) fn order_popped_event(&mut self, component: HolderId, lane: Lane, index: u64) {
        let Some(order) = self.alarms.timer_order.0.get_mut(&component) else { return };
        if let Some(timer_index) = self.store.remove(TimerPrerequisiteKey(component, lane, index)) {
            order.prerequisites.remove(&(timer_index, lane, index));
        }
        if order.prerequisites.is_empty()
            && self.store.get_lane_length(component, Lane::Timers) == 0
        {
            self.alarms.timer_order.0.remove(&component);
        }
    }

    /// Finds a lane whose head arrived before the first due timer of `component`.
    pub(crate) fn find_lane_before_timer(&mut self, component: HolderId) -> Option<Lane> {
        let &(timer_index, lane, _) =
            self.alarms.timer_order.0.get(&component)?.prerequisites.first()?;
        (timer_index <= self.store.get(LaneKey(component, Lane::Timers))?.events.start)
            .then_some(lane)
    }
}
