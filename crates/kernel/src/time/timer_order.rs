//! Keeps a due timer behind the events that were in its component's inbox before it.
//!
//! Lanes take turns, so the inbox has no single order. Each timer therefore lists how far every lane
//! had grown when the timer arrived, and gives its turns to those lanes until they have got that far.
//! This state is volatile: a new leader puts the queued timers behind everything that is queued.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use crate::{identity::HolderId, storage::rows::Lane};

/// The timer at `timer_index` of its lane, and every later one, follows the first `event_count`
/// events of `lane`.
struct Prerequisite {
    timer_index: u64,
    lane: Lane,
    event_count: u64,
}

#[derive(Default)]
struct InboxOrder {
    /// How many events each tracked lane has received. Unlike its indexes, this does not restart
    /// when the lane empties.
    event_counts: FxHashMap<Lane, u64>,
    /// The lanes that have grown since the latest timer arrived.
    grown_lanes: BTreeSet<Lane>,
    /// In the order of the timers.
    prerequisites: VecDeque<Prerequisite>,
}

/// Has an element for each component with a due timer.
#[derive(Default)]
pub struct TimerOrder(FxHashMap<HolderId, InboxOrder>);

impl TimerOrder {
    /// The component's first timer is about to arrive. `lanes` gives the length of each lane.
    pub fn begin_tracking(
        &mut self,
        component: HolderId,
        lanes: impl Iterator<Item = (Lane, u64)>,
    ) {
        self.0.insert(component, InboxOrder::default());
        lanes.for_each(|(lane, length)| self.record_event(component, lane, length));
    }

    /// The component's last timer has left.
    pub fn end_tracking(&mut self, component: HolderId) {
        self.0.remove(&component);
    }

    /// `lane` has grown to `length`.
    pub fn record_event(&mut self, component: HolderId, lane: Lane, length: u64) {
        if let Some(order) = self.0.get_mut(&component)
            && matches!(lane, Lane::Messages(_) | Lane::Notifications | Lane::Rejections)
        {
            order.event_counts.entry(lane).and_modify(|count| *count += 1).or_insert(length);
            order.grown_lanes.insert(lane);
        }
    }

    pub fn record_timer(&mut self, component: HolderId, timer_index: u64) {
        let order = self.0.get_mut(&component).expect("tracking has begun");
        for lane in std::mem::take(&mut order.grown_lanes) {
            let event_count = order.event_counts[&lane];
            order.prerequisites.push_back(Prerequisite { timer_index, lane, event_count });
        }
    }

    /// Finds a lane whose head arrived before the timer at `timer_index`.
    pub fn find_preceding_lane(
        &mut self,
        component: HolderId,
        timer_index: u64,
        mut get_length: impl FnMut(Lane) -> u64,
    ) -> Option<Lane> {
        let order = self.0.get_mut(&component).expect("tracking has begun");
        loop {
            let &Prerequisite { lane, event_count, .. } =
                order.prerequisites.front().filter(|first| first.timer_index <= timer_index)?;
            let total_count = order.event_counts[&lane];
            if total_count - get_length(lane) < event_count {
                return Some(lane);
            }
            if total_count == event_count {
                order.event_counts.remove(&lane);
            }
            order.prerequisites.pop_front();
        }
    }
}
