//! Chooses the next component, and the next lane of its inbox. All of this state is volatile; a new
//! leader rebuilds it from the stored lanes.
//!
//! Components take turns [by their ancestry](FairQueue), and so do the senders within one inbox. Background work (upgrade
//! rejections, retries, migrations and long deliveries) gets one turn in [`BACKGROUND_PERIOD`] while
//! foreground work waits, so it neither delays that work much nor starves.

mod fair_queue;
mod round_robin;
mod rounds;

use std::collections::BTreeSet;

pub use fair_queue::FairQueue;
use round_robin::RoundRobin;
use rounds::{Rounds, WaitStart};
use rustc_hash::FxHashMap;
use vatwork_types::MonotonicTime;

use crate::{identity::HolderId, storage::rows::Lane, trees::Owners};

const BACKGROUND_PERIOD: u64 = 8;

/// The scheduling class of a non-empty lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaneClass {
    Admin,
    /// Alternates with all senders together, so started work finishes as fast as new work begins.
    Notifications,
    Messages,
    Background,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Priority {
    Foreground,
    Background,
}

/// What keeps a component with queued events from running normally.
#[derive(Clone, Copy, Default)]
pub struct Holds {
    /// The admin lane waits for a module.
    pub is_admin_blocked: bool,
    /// All other lanes wait: for a module, a resumption, a proof or the end of a pause.
    pub are_events_blocked: bool,
    /// A delivery has yielded and is to be resumed.
    pub is_executing: bool,
}

#[derive(Default)]
struct Inbox {
    owners: Owners,
    lanes: [RoundRobin<Lane>; 4],
    event_count: u64,
    turn: u64,
    holds: Holds,
    /// The run queue that holds this component.
    priority: Option<Priority>,
    /// Background work may wait for any number of rounds.
    foreground_wait: WaitStart,
}

impl Inbox {
    fn has_lanes(&self, class: LaneClass) -> bool {
        !self.lanes[class as usize].is_empty()
    }

    fn is_admin_ready(&self) -> bool {
        self.has_lanes(LaneClass::Admin) && !self.holds.is_admin_blocked
    }

    fn compute_priority(&self) -> Option<Priority> {
        if self.holds.is_executing {
            Some(Priority::Background)
        } else if self.is_admin_ready() {
            Some(Priority::Foreground)
        } else if self.holds.are_events_blocked {
            None
        } else if self.has_lanes(LaneClass::Messages) || self.has_lanes(LaneClass::Notifications) {
            Some(Priority::Foreground)
        } else {
            self.has_lanes(LaneClass::Background).then_some(Priority::Background)
        }
    }
}

#[derive(Default)]
pub struct Scheduler {
    /// Only non-empty inboxes.
    inboxes: FxHashMap<HolderId, Inbox>,
    run_queues: [FairQueue; 2],
    rounds: Rounds,
    wake_times: BTreeSet<(MonotonicTime, HolderId)>,
    turn: u64,
    event_count: u64,
}

impl Scheduler {
    pub fn shrink_to_fit(&mut self) {
        self.inboxes.shrink_to_fit();
    }

    /// Call this before a component's lane becomes non-empty.
    pub fn open_inbox(&mut self, component: HolderId, get_owners: impl FnOnce() -> Owners) {
        self.inboxes
            .entry(component)
            .or_insert_with(|| Inbox { owners: get_owners(), ..Inbox::default() });
    }

    /// Records that `lane` changed from class `old` to `new` (`None` is empty) and by `delta` events.
    pub fn update_lane(
        &mut self,
        component: HolderId,
        lane: Lane,
        (old, new): (Option<LaneClass>, Option<LaneClass>),
        delta: i64,
    ) {
        self.event_count = self.event_count.strict_add_signed(delta);
        let inbox = self.inboxes.get_mut(&component).expect("the inbox is open");
        inbox.event_count = inbox.event_count.strict_add_signed(delta);
        if old == new {
            return;
        }
        if let Some(old) = old {
            inbox.lanes[old as usize].remove(&lane);
        }
        if let Some(new) = new {
            inbox.lanes[new as usize].insert(lane);
        }
        update_run_queues(&mut self.run_queues, &mut self.rounds, component, inbox);
        if inbox.event_count == 0 {
            self.inboxes.remove(&component);
        }
    }

    /// Does nothing if the component's inbox is empty.
    pub fn update_holds(&mut self, component: HolderId, update: impl FnOnce(&mut Holds)) {
        if let Some(inbox) = self.inboxes.get_mut(&component) {
            update(&mut inbox.holds);
            update_run_queues(&mut self.run_queues, &mut self.rounds, component, inbox);
        }
    }

    /// Blocks the admin lane, or all the others, until [`Self::wake_component`].
    pub fn block_lane(&mut self, component: HolderId, lane: Lane) {
        self.update_holds(component, |holds| match lane {
            Lane::Admin => holds.is_admin_blocked = true,
            _ => holds.are_events_blocked = true,
        });
    }

    /// Makes blocked lanes check their conditions again. A spurious call is harmless.
    pub fn wake_component(&mut self, component: HolderId) {
        self.update_holds(component, |holds| {
            *holds = Holds { is_executing: holds.is_executing, ..Holds::default() };
        });
    }

    pub fn schedule_wake(&mut self, component: HolderId, time: MonotonicTime) {
        self.wake_times.insert((time, component));
    }

    pub fn wake_due_components(&mut self, now: MonotonicTime) {
        while let Some(&(_, component)) = self.wake_times.first().filter(|(time, _)| *time <= now) {
            self.wake_times.pop_first();
            self.wake_component(component);
        }
    }

    pub fn get_wake_deadline(&self) -> Option<MonotonicTime> {
        self.wake_times.first().map(|(time, _)| *time)
    }

    pub fn has_runnable_components(&self) -> bool {
        self.run_queues.iter().any(|queue| !queue.is_empty())
    }

    pub fn is_runnable(&self, component: HolderId) -> bool {
        self.inboxes.get(&component).is_some_and(|inbox| inbox.priority.is_some())
    }

    pub fn has_foreground_work(&self) -> bool {
        self.count_foreground_components() > 0
    }

    pub fn count_foreground_components(&self) -> usize {
        self.run_queues[Priority::Foreground as usize].len()
    }

    /// The number of events that share an inbox with an earlier one.
    pub fn get_backlog_length(&self) -> u64 {
        self.event_count - self.inboxes.len() as u64
    }

    pub fn count_background_components(&self) -> usize {
        self.run_queues[Priority::Background as usize].len()
    }

    pub fn select_component(&mut self) -> Option<HolderId> {
        self.turn += 1;
        let order = match self.turn % BACKGROUND_PERIOD {
            0 => [Priority::Background, Priority::Foreground],
            _ => [Priority::Foreground, Priority::Background],
        };
        let component = order
            .into_iter()
            .find_map(|priority| self.run_queues[priority as usize].select_next())?;
        self.rounds.record_turn(|| {
            let inbox = self.inboxes.get_mut(&component).expect("runnable component has an inbox");
            &mut inbox.foreground_wait
        });
        Some(component)
    }

    /// A number that stays the same while a runnable component gets no turn. `None` if idle.
    pub fn sample_round(&mut self) -> Option<u64> {
        self.has_runnable_components().then(|| self.rounds.advance_round())
    }

    /// `component` must be runnable and not executing.
    pub fn select_lane(&mut self, component: HolderId) -> Lane {
        use LaneClass::{Background, Messages, Notifications};
        let inbox = self.inboxes.get_mut(&component).expect("runnable component has an inbox");
        if inbox.is_admin_ready() {
            return Lane::Admin;
        }
        inbox.turn += 1;
        let order = match inbox.turn % BACKGROUND_PERIOD {
            0 => [Background, Notifications, Messages],
            turn if turn % 2 == 0 => [Notifications, Messages, Background],
            _ => [Messages, Notifications, Background],
        };
        let lane = order.into_iter().find_map(|class| inbox.lanes[class as usize].select_next());
        lane.expect("runnable component has a lane")
    }

    /// The component's non-empty lanes.
    pub fn iter_lanes(&self, component: HolderId) -> impl Iterator<Item = Lane> {
        let classes = self.inboxes.get(&component).into_iter().flat_map(|inbox| &inbox.lanes);
        classes.flat_map(RoundRobin::iter)
    }

    pub fn get_queue_length(&self, component: HolderId) -> u64 {
        self.inboxes.get(&component).map_or(0, |inbox| inbox.event_count)
    }

    /// At most how many turns of the shard it takes to empty the component's inbox. 0 if only
    /// background work is queued there, or if the component is blocked.
    pub fn estimate_turn_count(&self, component: HolderId) -> u64 {
        let inbox = self
            .inboxes
            .get(&component)
            .filter(|inbox| inbox.priority == Some(Priority::Foreground));
        let queue = &self.run_queues[Priority::Foreground as usize];
        inbox.map_or(0, |inbox| inbox.event_count.saturating_mul(queue.get_period(&inbox.owners)))
    }

    pub fn get_total_queue_length(&self) -> u64 {
        self.event_count
    }
}

fn update_run_queues(
    queues: &mut [FairQueue; 2],
    rounds: &mut Rounds,
    component: HolderId,
    inbox: &mut Inbox,
) {
    let priority = inbox.compute_priority();
    if priority == inbox.priority {
        return;
    }
    rounds.restart_wait(&mut inbox.foreground_wait, priority == Some(Priority::Foreground));
    if let Some(old) = std::mem::replace(&mut inbox.priority, priority) {
        queues[old as usize].remove(component, &inbox.owners);
    }
    if let Some(new) = priority {
        queues[new as usize].insert(component, &inbox.owners);
    }
}
