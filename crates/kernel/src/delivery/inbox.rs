//! The durable queues of events that await delivery. An event stays at the head of its lane until
//! its delivery has ended, so a crash or a suspension loses nothing.

mod bypass;

use crate::{
    Kernel,
    flow_control::requests::count_foreground_messages,
    identity::{HolderId, Identity, Message},
    quota::get_message_charge,
    scheduler::LaneClass,
    storage::{
        Store,
        rows::{Event, Lane, LaneBounds, push_index},
        schema::{EventKey, LaneKey},
    },
};

fn classify_lane(lane: Lane, bounds: &LaneBounds) -> Option<LaneClass> {
    (!bounds.events.is_empty()).then_some(match lane {
        Lane::Admin => LaneClass::Admin,
        Lane::UnorderedTimers | Lane::Deadlines | Lane::Redeliveries => LaneClass::Notifications,
        Lane::Notifications | Lane::HeldResults | Lane::Held(_) | Lane::Timers => {
            LaneClass::Notifications
        }
        Lane::Messages(_) if bounds.events.start < bounds.foreground_end => LaneClass::Messages,
        Lane::Messages(_) | Lane::Rejections | Lane::Migrations => LaneClass::Background,
    })
}

impl Store {
    pub fn get_lane_length(&mut self, component: HolderId, lane: Lane) -> u64 {
        self.get(LaneKey(component, lane))
            .map_or(0, |bounds| bounds.events.end - bounds.events.start)
    }

    fn get_head_key(&mut self, component: HolderId, lane: Lane) -> EventKey {
        let bounds = self.get(LaneKey(component, lane)).expect("lane is not empty");
        EventKey(component, lane, bounds.events.start)
    }

    pub fn peek_event(&mut self, component: HolderId, lane: Lane) -> &Event {
        if self.inbox_bypass.get_event(component, lane).is_some() {
            return self.inbox_bypass.get_event(component, lane).expect("event was just found");
        }
        let key = self.get_head_key(component, lane);
        self.get(key).expect("lane is dense")
    }

    pub fn peek_event_mut(&mut self, component: HolderId, lane: Lane) -> &mut Event {
        let key = self.get_head_key(component, lane);
        self.get_mut(key).expect("lane is dense")
    }

    /// The head of the admin lane or of a sender's lane.
    pub fn peek_message(&mut self, component: HolderId, lane: Lane) -> &Message {
        match self.peek_event(component, lane) {
            Event::Message(message) => message,
            event => unreachable!("lane={lane:?} holds event={event:?}"),
        }
    }
}

impl Kernel {
    pub(crate) fn load_lanes(&mut self) {
        let keys = self.store.load_table();
        keys.iter().for_each(|&LaneKey(component, lane)| self.load_lane(component, lane));
        self.load_held_results(&keys);
        self.load_timer_order(&keys);
    }

    /// Schedules a stored `lane`. Its events have left already if `component` is being exported.
    pub(crate) fn load_lane(&mut self, component: HolderId, lane: Lane) {
        let bounds = self.store.get(LaneKey(component, lane)).expect("lane has a row").clone();
        let request = (lane == Lane::Admin)
            .then(|| self.store.get(EventKey(component, lane, bounds.events.start)));
        let parent = match request.flatten() {
            Some(Event::Message(request)) if request.target == Identity::Spawner => {
                Some(request.sender)
            }
            _ => None,
        };
        if let Some(parent) = parent {
            self.admission.spawns.add_entries(parent, 1, self.now.monotonic);
        }
        self.open_inbox(component, parent.is_some());
        self.replace_lane(component, lane, [&LaneBounds::default(), &bounds]);
    }

    /// The row of `lane`, which had `bounds`, has been exported.
    pub(crate) fn unload_lane(&mut self, component: HolderId, lane: Lane, bounds: &LaneBounds) {
        self.replace_lane(component, lane, [bounds, &LaneBounds::default()]);
    }

    /// Tells admission and the scheduler the old and the new `bounds` of `lane`.
    fn replace_lane(&mut self, component: HolderId, lane: Lane, bounds: [&LaneBounds; 2]) {
        let counts = bounds.map(|bounds| count_foreground_messages(lane, bounds));
        self.admission.update_lane(component, counts.into(), self.now.monotonic);
        let classes = bounds.map(|bounds| classify_lane(lane, bounds));
        let [old_length, length] =
            bounds.map(|bounds| (bounds.events.end - bounds.events.start) as i64);
        self.scheduler.update_lane(component, lane, classes.into(), length - old_length);
    }

    fn open_inbox(&mut self, component: HolderId, is_spawning: bool) {
        let yields = is_spawning && self.admission.spawns.has_backlog();
        let spawn_owners = yields.then(|| self.get_spawn_owners(component));
        let get_owners = || spawn_owners.unwrap_or_else(|| self.store.get_owners(component));
        self.scheduler.open_inbox(component, get_owners);
    }

    pub(crate) fn push_event(&mut self, component: HolderId, lane: Lane, event: Event) {
        self.report_queued_resolvers(&event);
        let Some(event) = self.offer_bypass(component, lane, event) else { return };
        let message = if let Event::Message(message) = &event { Some(message) } else { None };
        let is_retry = message.is_some_and(|message| message.retry.length > 0);
        self.open_inbox(
            component,
            message.is_some_and(|message| message.target == Identity::Spawner),
        );
        self.assign_share(component, lane, &event);
        let bounds = self.store.get_slot(LaneKey(component, lane)).get_or_insert_default();
        let (old_class, old_count) =
            (classify_lane(lane, bounds), count_foreground_messages(lane, bounds));
        let index = push_index(&mut bounds.events);
        if !is_retry {
            bounds.foreground_end = index + 1;
        }
        self.scheduler.update_lane(component, lane, (old_class, classify_lane(lane, bounds)), 1);
        let new_count = count_foreground_messages(lane, bounds);
        self.admission.update_lane(component, (old_count, new_count), self.now.monotonic);
        let lane_length = index + 1 - bounds.events.start;
        self.order_pushed_event(component, lane, index);
        self.add_to_proof_order(component, (lane, index), &event);
        if is_retry {
            self.adjust_queued_retries(component, 1);
        }
        if let Some(message) = message {
            match message.target {
                Identity::Spawner => self.record_queued_spawn(message),
                _ => self.record_queued_message(component, new_count, message),
            }
            self.add_charge(get_message_charge(message));
        }
        self.check_lane_credit(component, lane, lane_length, &event);
        self.store.insert(EventKey(component, lane, index), event);
    }

    /// `event` is or was in `lane`, which is not empty or about to get it. Retries take turns by sender alone.
    fn assign_share(&mut self, component: HolderId, lane: Lane, event: &Event) {
        if let (Lane::Messages(_), Event::Message(message)) = (lane, event)
            && let Some(share) = message.payer.get_share().filter(|_| message.retry.length == 0)
        {
            self.scheduler.assign_share(component, lane, share);
        }
    }

    pub(crate) fn pop_event(&mut self, component: HolderId, lane: Lane) -> Event {
        let event = self.take_bypassed_event(component, lane);
        let event = event.unwrap_or_else(|| self.pop_stored_event(component, lane));
        if matches!(&event, Event::Message(message) if message.retry.length > 0) {
            self.record_served_retry(component);
        }
        event
    }

    fn pop_stored_event(&mut self, component: HolderId, lane: Lane) -> Event {
        if self.store.get_component(component).trapped_lane == Some(lane) {
            self.store.get_component_mut(component).trapped_lane = None;
        }
        let bounds = self.store.get_mut(LaneKey(component, lane)).expect("lane is not empty");
        let (old_class, old_count) =
            (classify_lane(lane, bounds), count_foreground_messages(lane, bounds));
        let index = bounds.events.next().expect("stored lane is not empty");
        let new_class = classify_lane(lane, bounds);
        self.scheduler.update_lane(component, lane, (old_class, new_class), -1);
        let new_count = count_foreground_messages(lane, bounds);
        self.admission.update_lane(component, (old_count, new_count), self.now.monotonic);
        if new_class.is_none() {
            self.store.delete(LaneKey(component, lane));
        }
        self.order_popped_event(component, lane, index);
        self.remove_from_proof_order(component, (lane, index), new_class.is_none());
        let event = self.store.remove(EventKey(component, lane, index)).expect("lane is dense");
        if new_class.is_some() {
            // A new leader loads the lanes without reading their events.
            self.assign_share(component, lane, &event);
        }
        if let Event::Message(message) = &event {
            self.remove_charge(get_message_charge(message));
            if message.target == Identity::Spawner {
                self.record_spawn_departure(component, message.sender);
            }
            if message.retry.length > 0 {
                self.adjust_queued_retries(component, -1);
            }
        }
        event
    }

    pub(crate) fn pop_message(&mut self, component: HolderId, lane: Lane) -> Box<Message> {
        match self.pop_event(component, lane) {
            Event::Message(message) => message,
            event => unreachable!("lane={lane:?} holds event={event:?}"),
        }
    }

    /// Ends the counts of a consumed event.
    pub(crate) fn release_event(&mut self, component: HolderId, event: Event) {
        match event {
            Event::Message(message) => self.release_message(&message),
            Event::Notification { watcher, .. } => self.remove_watcher(component, watcher),
            Event::Migration(_) => {}
        }
    }
}
