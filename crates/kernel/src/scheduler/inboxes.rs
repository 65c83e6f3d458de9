//! Makes a component's delivery tasks runnable as its lanes fill, and chooses its next lane.
//!
//! A component has two such tasks. The one of the class `Retry` serves upgrade rejections, retries
//! and migrations, and the one of the class `Foreground` all other lanes.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    slice,
};

use rustc_hash::FxHashMap;
use vatwork_types::{ComponentId, MonotonicTime};

use super::{FairTree, RunQueue, Scheduler, Task, TaskKind, WorkClass};
use crate::{identity::HolderId, storage::rows::Lane, trees::Owners};

/// The scheduling class of a non-empty lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaneClass {
    Admin,
    /// Alternates with all senders together, so started work finishes as fast as new work begins.
    Notifications,
    Messages,
    Background,
}

#[derive(Default)]
pub(super) struct Inbox {
    owners: Owners,
    lanes: [FairTree<Lane>; 4],
    /// The non-empty lanes that [share their turns](crate::quota::payers) with others.
    shares: FxHashMap<Lane, ComponentId>,
    /// The lanes that are not in `lanes`, each with the index of its class.
    held_lanes: BTreeMap<Lane, usize>,
    event_count: u64,
    /// The part of `event_count` in the lanes that have foreground notifications.
    notification_count: u64,
    is_notification_next: bool,
    /// The admin lane waits for a module.
    is_admin_blocked: bool,
    /// All other lanes wait: for a module, a resumption, a proof or the end of a pause.
    are_events_blocked: bool,
    /// A delivery has yielded and is to be resumed.
    is_executing: bool,
    /// Whether the tasks of the classes `Foreground` and `Retry` have work.
    readiness: [bool; 2],
}

impl Inbox {
    fn has_lanes(&self, class: LaneClass) -> bool {
        !self.lanes[class as usize].is_empty()
    }

    fn is_admin_ready(&self) -> bool {
        self.has_lanes(LaneClass::Admin) && !self.is_admin_blocked
    }

    fn compute_readiness(&self) -> [bool; 2] {
        let has_events =
            self.has_lanes(LaneClass::Messages) || self.has_lanes(LaneClass::Notifications);
        if self.is_executing {
            // A delivery in progress is foreground work if any foreground lane waits for it.
            let is_foreground = has_events || self.has_lanes(LaneClass::Admin);
            return [is_foreground, !is_foreground];
        }
        [
            self.is_admin_ready() || (has_events && !self.are_events_blocked),
            self.has_lanes(LaneClass::Background) && !self.are_events_blocked,
        ]
    }

    fn update_tasks(&mut self, component: HolderId, run_queue: &mut RunQueue) {
        let readiness = self.compute_readiness();
        for class in [WorkClass::Foreground, WorkClass::Retry] {
            let task = Task::new(TaskKind::Deliveries, component, class);
            match (self.readiness[class as usize], readiness[class as usize]) {
                (false, true) => run_queue.wake_task(task, || self.owners.clone()),
                (true, false) => _ = run_queue.remove_task(task),
                _ => {}
            }
        }
        self.readiness = readiness;
    }

    fn select_lane(&mut self, class: WorkClass) -> Option<Lane> {
        use LaneClass::{Background, Messages, Notifications};
        // An admin request precedes the deliveries of both classes.
        if self.is_admin_ready() {
            return Some(Lane::Admin);
        }
        if class != WorkClass::Foreground {
            return self.lanes[Background as usize].get_first();
        }
        let mut order = [Messages, Notifications];
        order.rotate_left(self.is_notification_next.into());
        self.is_notification_next ^= true;
        order.into_iter().find_map(|class| self.lanes[class as usize].get_first())
    }
}

impl Scheduler {
    /// Call this before a component's lane becomes non-empty.
    pub fn open_inbox(&mut self, component: HolderId, get_owners: impl FnOnce() -> Owners) {
        self.inboxes.entry(component).or_insert_with(|| {
            let mut inbox = self.spare_inbox.take().unwrap_or_default();
            inbox.owners = get_owners();
            inbox
        });
    }

    /// Until `lane` is empty, it and all other lanes with `share` get the turns of one. The inbox must be open.
    pub fn assign_share(&mut self, component: HolderId, lane: Lane, share: ComponentId) {
        let inbox = self.inboxes.get_mut(&component).expect("the inbox is open");
        if let Entry::Vacant(entry) = inbox.shares.entry(lane) {
            let share = slice::from_ref(entry.insert(share));
            for lanes in inbox.lanes.iter_mut().filter(|lanes| !lanes.is_empty()) {
                if lanes.remove(lane, &[]) {
                    lanes.insert(lane, share);
                }
            }
        }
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
        if lane.has_foreground_notifications() {
            inbox.notification_count = inbox.notification_count.strict_add_signed(delta);
        }
        if old == new {
            return;
        }
        let is_held = inbox.held_lanes.remove(&lane).is_some();
        let share = match new {
            Some(_) => inbox.shares.get(&lane).copied(),
            None => inbox.shares.remove(&lane),
        };
        if let Some(old) = old {
            inbox.lanes[old as usize].remove(lane, share.as_slice());
        }
        match new {
            Some(new) if is_held => _ = inbox.held_lanes.insert(lane, new as usize),
            Some(new) => _ = inbox.lanes[new as usize].insert(lane, share.as_slice()),
            None => {}
        }
        if inbox.event_count == 0 {
            inbox.lanes.iter_mut().for_each(FairTree::clear);
            (inbox.is_admin_blocked, inbox.are_events_blocked) = (false, false);
            (inbox.is_executing, inbox.is_notification_next) = (false, false);
        }
        inbox.update_tasks(component, &mut self.run_queue);
        if inbox.event_count == 0 {
            self.spare_inbox = self.inboxes.remove(&component);
        }
    }

    /// Does nothing if the component's inbox is empty.
    fn update_inbox(&mut self, component: HolderId, update: impl FnOnce(&mut Inbox)) {
        if let Some(inbox) = self.inboxes.get_mut(&component) {
            update(inbox);
            inbox.update_tasks(component, &mut self.run_queue);
        }
    }

    pub fn set_executing(&mut self, component: HolderId, is_executing: bool) {
        self.update_inbox(component, |inbox| inbox.is_executing = is_executing);
    }

    /// Blocks the admin lane, or all the others, until [`Self::wake_component`].
    pub fn block_lane(&mut self, component: HolderId, lane: Lane) {
        self.update_inbox(component, |inbox| match lane {
            Lane::Admin => inbox.is_admin_blocked = true,
            _ => inbox.are_events_blocked = true,
        });
    }

    /// Makes blocked lanes check their conditions again. A spurious call is harmless.
    pub fn wake_component(&mut self, component: HolderId) {
        self.update_inbox(component, |inbox| {
            (inbox.is_admin_blocked, inbox.are_events_blocked) = (false, false);
        });
    }

    pub fn schedule_wake(&mut self, component: HolderId, time: MonotonicTime) {
        self.wake_times.insert((time, component));
    }

    pub fn is_delivery_ready(&self, component: HolderId, class: WorkClass) -> bool {
        self.inboxes.get(&component).is_some_and(|inbox| inbox.readiness[class as usize])
    }

    /// Begins a turn of a component whose delivery of `class` is ready. A delivery that is resumed
    /// or restarted passes its `fixed_lane`.
    pub fn select_lane(
        &mut self,
        component: HolderId,
        class: WorkClass,
        fixed_lane: Option<Lane>,
    ) -> Lane {
        let inbox = self.inboxes.get_mut(&component).expect("ready component has an inbox");
        let lane =
            fixed_lane.or_else(|| inbox.select_lane(class)).expect("ready component has a lane");
        self.turn_count += 1;
        self.step_lane = Some((component, lane, inbox.shares.get(&lane).copied()));
        lane
    }

    /// Whether nothing has to precede a delivery from one of the component's other lanes.
    pub fn can_begin_event(&self, component: HolderId) -> bool {
        self.inboxes.get(&component).is_none_or(|inbox| {
            !(inbox.is_executing || inbox.are_events_blocked || inbox.is_admin_ready())
        })
    }

    /// For a turn whose event has bypassed the inbox.
    pub fn count_turn(&mut self) {
        self.turn_count += 1;
    }

    /// The number of turns that have begun.
    pub fn get_turn_count(&self) -> usize {
        self.turn_count
    }

    /// Charges the lane that the step served, and makes `task` runnable if it has more lanes.
    pub(super) fn end_delivery_step(&mut self, task: Task, cost_ns: u64) {
        let Some((component, lane, share)) = self.step_lane.take() else { return };
        let Some(inbox) = self.inboxes.get_mut(&component) else { return };
        let share = share.or_else(|| inbox.shares.get(&lane).copied());
        inbox.lanes.iter_mut().for_each(|lanes| lanes.charge(lane, share.as_slice(), cost_ns));
        if task.kind == TaskKind::Deliveries && inbox.readiness[task.class as usize] {
            self.run_queue.wake_task(task, || inbox.owners.clone());
        }
    }

    /// Keeps one lane from being selected until [`Self::release_lane`], or until it is empty.
    pub fn hold_lane(&mut self, component: HolderId, lane: Lane) {
        self.update_inbox(component, |inbox| {
            let share = inbox.shares.get(&lane).copied();
            let class_index =
                inbox.lanes.iter_mut().position(|lanes| lanes.remove(lane, share.as_slice()));
            inbox.held_lanes.extend(class_index.map(|index| (lane, index)));
        });
    }

    /// Does nothing if `lane` is not held.
    pub fn release_lane(&mut self, component: HolderId, lane: Lane) {
        self.update_inbox(component, |inbox| {
            if let Some(class_index) = inbox.held_lanes.remove(&lane) {
                inbox.lanes[class_index].insert(lane, inbox.shares.get(&lane).copied().as_slice());
            }
        });
    }

    /// The component's non-empty lanes.
    pub fn iter_lanes(&self, component: HolderId) -> impl Iterator<Item = Lane> {
        self.inboxes.get(&component).into_iter().flat_map(|inbox| {
            inbox.lanes.iter().flat_map(FairTree::iter).chain(inbox.held_lanes.keys().copied())
        })
    }

    pub fn get_queue_length(&self, component: HolderId) -> u64 {
        self.inboxes.get(&component).map_or(0, |inbox| inbox.event_count)
    }

    pub fn get_notification_count(&self, component: HolderId) -> u64 {
        self.inboxes.get(&component).map_or(0, |inbox| inbox.notification_count)
    }

    pub fn get_total_queue_length(&self) -> u64 {
        self.event_count
    }
}
