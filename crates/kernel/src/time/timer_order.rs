//! Keeps a due timer behind the events that were in its component's inbox before it.
//!
//! Lanes take turns, so the inbox has no single order. Each timer therefore marks the last event of every
//! lane that has grown since the previous timer of its own lane, and gives its turns to those lanes until they
//! have got that far. An unordered timer passes a lane whose head has to wait. The marks are stored, so a new
//! leader continues in the same order.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        Store,
        rows::Lane,
        schema::{LaneKey, TimerPrerequisiteKey, UnorderedPrerequisiteKey},
    },
};

const TIMER_LANES: [Lane; 2] = [Lane::Timers, Lane::UnorderedTimers];

#[derive(Default)]
struct InboxOrder {
    /// Includes the lanes that have grown since the latest timer arrived.
    grown_lanes: BTreeSet<Lane>,
    /// The timer's index, and the lane and index of the event, of each stored mark.
    prerequisites: BTreeSet<(u64, Lane, u64)>,
}

/// Has an element for each component and timer lane with a due timer or a prerequisite.
#[derive(Default)]
pub struct TimerOrder(FxHashMap<(HolderId, Lane), InboxOrder>);

impl TimerOrder {
    pub(super) fn remove_component(&mut self, component: HolderId) {
        TIMER_LANES.into_iter().for_each(|lane| _ = self.0.remove(&(component, lane)));
    }

    fn add_mark(&mut self, id: (HolderId, Lane), timer_index: u64, (lane, index): (Lane, u64)) {
        self.0.entry(id).or_default().prerequisites.insert((timer_index, lane, index));
    }
}

fn precedes_timer_lane(lane: Lane, timer_lane: Lane) -> bool {
    lane.precedes_timers() || (lane.has_timers() && lane != timer_lane)
}

impl Store {
    /// The index of the first timer in `timer_lane` that follows the event at `index` of `lane`.
    fn get_mark_slot(
        &mut self,
        (component, timer_lane): (HolderId, Lane),
        (lane, index): (Lane, u64),
    ) -> &mut Option<u64> {
        match timer_lane {
            Lane::Timers => self.get_slot(TimerPrerequisiteKey(component, lane, index)),
            _ => self.get_slot(UnorderedPrerequisiteKey(component, lane, index)),
        }
    }

    fn take_mark(
        &mut self,
        (component, timer_lane): (HolderId, Lane),
        (lane, index): (Lane, u64),
    ) -> Option<u64> {
        match timer_lane {
            Lane::Timers => self.remove(TimerPrerequisiteKey(component, lane, index)),
            _ => self.remove(UnorderedPrerequisiteKey(component, lane, index)),
        }
    }
}

impl Kernel {
    /// `lanes` are all those with an event, and must be loaded.
    pub(crate) fn load_timer_order(&mut self, lanes: &[LaneKey]) {
        for &LaneKey(component, lane) in lanes.iter().filter(|key| key.1.has_timers()) {
            self.begin_timer_order(component, lane);
        }
        let mut marks = Vec::new();
        for key @ TimerPrerequisiteKey(component, lane, index) in self.store.load_table() {
            marks.push(((component, Lane::Timers), self.store.get(key).copied(), lane, index));
        }
        for key @ UnorderedPrerequisiteKey(component, lane, index) in self.store.load_table() {
            let timer_index = self.store.get(key).copied();
            marks.push(((component, Lane::UnorderedTimers), timer_index, lane, index));
        }
        for (id, timer_index, lane, index) in marks {
            self.alarms.timer_order.add_mark(
                id,
                timer_index.expect("row was just loaded"),
                (lane, index),
            );
        }
    }

    /// The lanes of `component` must be loaded.
    pub(super) fn load_imported_timer_order(&mut self, component: HolderId) {
        for lane in TIMER_LANES {
            if self.store.get_lane_length(component, lane) > 0 {
                self.begin_timer_order(component, lane);
            }
        }
        let order = &mut self.alarms.timer_order;
        for (TimerPrerequisiteKey(_, lane, index), timer_index) in self.store.scan_prefix(component)
        {
            order.add_mark((component, Lane::Timers), timer_index, (lane, index));
        }
        for (UnorderedPrerequisiteKey(_, lane, index), timer_index) in
            self.store.scan_prefix(component)
        {
            order.add_mark((component, Lane::UnorderedTimers), timer_index, (lane, index));
        }
    }

    fn begin_timer_order(&mut self, component: HolderId, timer_lane: Lane) {
        let lanes = self.scheduler.iter_lanes(component);
        self.alarms.timer_order.0.entry((component, timer_lane)).or_default().grown_lanes =
            lanes.filter(|lane| precedes_timer_lane(*lane, timer_lane)).collect();
    }

    /// An event has joined `lane` at `index`.
    pub(crate) fn order_pushed_event(&mut self, component: HolderId, lane: Lane, index: u64) {
        if lane.has_timers() {
            self.mark_prerequisites(component, lane, index);
        }
        for timer_lane in TIMER_LANES {
            if let Some(order) = self.alarms.timer_order.0.get_mut(&(component, timer_lane)) {
                order.grown_lanes.extend(precedes_timer_lane(lane, timer_lane).then_some(lane));
            }
        }
    }

    fn mark_prerequisites(&mut self, component: HolderId, timer_lane: Lane, timer_index: u64) {
        if timer_index == 0 {
            self.begin_timer_order(component, timer_lane);
        }
        let id = (component, timer_lane);
        let order = self.alarms.timer_order.0.get_mut(&id).expect("lane has a timer");
        for lane in std::mem::take(&mut order.grown_lanes) {
            let Some(bounds) = self.store.get(LaneKey(component, lane)) else { continue };
            let event_index = bounds.events.end - 1;
            let mark = self.store.get_mark_slot(id, (lane, event_index));
            // A mark that a timer has passed can be higher, because indexes restart in an emptied lane.
            let first_index = mark.map_or(timer_index, |index| index.min(timer_index));
            if let Some(index) = mark.replace(first_index) {
                order.prerequisites.remove(&(index, lane, event_index));
            }
            order.prerequisites.insert((first_index, lane, event_index));
        }
    }

    /// The event at `index` has left `lane`.
    pub(crate) fn order_popped_event(&mut self, component: HolderId, lane: Lane, index: u64) {
        for id @ (_, timer_lane) in TIMER_LANES.map(|timer_lane| (component, timer_lane)) {
            let Some(order) = self.alarms.timer_order.0.get_mut(&id) else { continue };
            if let Some(timer_index) = self.store.take_mark(id, (lane, index)) {
                order.prerequisites.remove(&(timer_index, lane, index));
            }
            if order.prerequisites.is_empty()
                && self.store.get_lane_length(component, timer_lane) == 0
            {
                self.alarms.timer_order.0.remove(&id);
            }
        }
    }

    /// The lanes whose heads arrived before the first timer in `timer_lane`.
    pub(crate) fn iter_lanes_before_timer(
        &mut self,
        component: HolderId,
        timer_lane: Lane,
    ) -> impl Iterator<Item = Lane> {
        let head_index =
            self.store.get(LaneKey(component, timer_lane)).map(|bounds| bounds.events.start);
        let order = self.alarms.timer_order.0.get(&(component, timer_lane));
        (order.into_iter().flat_map(|order| &order.prerequisites))
            .take_while(move |(timer_index, ..)| Some(*timer_index) <= head_index)
            .map(|(_, lane, _)| *lane)
    }

    /// Returns the lane that gets the turn of `lane`. An unordered timer gives its turn to an earlier event
    /// that can run now.
    pub(crate) fn redirect_unordered_timer(&mut self, component: HolderId, lane: Lane) -> Lane {
        // An event that has trapped had its turn already, and stays the next one.
        if lane != Lane::UnorderedTimers
            || self.store.get_component(component).trapped_lane == Some(lane)
        {
            return lane;
        }
        let first_lane = self.iter_lanes_before_timer(component, lane).next();
        // The usual case must not list every lane for each event.
        if first_lane.is_none_or(|first_lane| self.can_lane_advance(component, first_lane)) {
            return first_lane.unwrap_or(lane);
        }
        let earlier_lanes = Vec::from_iter(self.iter_lanes_before_timer(component, lane).skip(1));
        (earlier_lanes.into_iter())
            .find(|earlier_lane| self.can_lane_advance(component, *earlier_lane))
            .unwrap_or(lane)
    }

    /// Whether the head of `lane`, or an event that must precede it, can run now.
    fn can_lane_advance(&mut self, component: HolderId, lane: Lane) -> bool {
        self.select_causal_lane(component, lane).is_ok()
    }
}
