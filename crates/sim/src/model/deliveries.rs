//! Checks the event that a committed delivery received.

use vatwork_abi::{Durability, Event, LocalName, Outcome, Value};
use vatwork_checker::{Actor, Event as Observation, Version};

use super::{
    Component, Identity, Model, PromiseId,
    messages::{MessageIndex, MessageKind},
    promises::{Destination, PromiseState},
    state::{ComponentState, ObjectState},
};
use crate::program::{Execution, Step};

impl Model {
    pub(super) fn replay_execution(&mut self, execution: Execution) {
        tracing::trace!(?execution, "committed");
        self.check_quota(&execution);
        let Execution { component, version, root, event, syscalls, result, .. } = execution;
        let mut reply = None;
        match event {
            Event::Start { arguments } => self.replay_start(component, version, root, &arguments),
            Event::Message { object, record, arguments, .. } => {
                self.coverage.add_count("delivery: message", 1);
                self.components[&component].state.check_record(object, Some(&record.value));
                let index = self.find_message(&arguments);
                self.check_message_order(component, version, index);
                self.receive_message(self.get_identity(component, object), component, &arguments);
                reply = self.messages[index].reply;
            }
            Event::Notification { context, outcomes, .. } => {
                self.replay_notification(component, &context.value, &outcomes);
            }
            Event::Migration { .. } => self.coverage.add_count("delivery: migration", 1),
        }
        let current = self.get_component_mut(component);
        current.delivery_count += 1;
        assert!(!current.is_termination_proven, "G6: component={component} ran after its proof");
        assert_eq!(
            version.incarnation, current.incarnation,
            "G4: component={component} ran another version"
        );
        self.checker.observe(&Observation::VersionObserved { component, version, is_final: false });
        self.replay_syscalls(component, reply, syscalls, result);
    }

    fn find_message(&self, arguments: &Value) -> MessageIndex {
        let id = Step::from_value(arguments).id;
        match self.message_indexes.get(&id) {
            Some(index) => *index,
            None => panic!("G1: message={id} was delivered, but its sending never committed"),
        }
    }

    fn replay_start(&mut self, actor: Actor, version: Version, root: LocalName, arguments: &Value) {
        let (target, module) = match &self.messages[self.find_message(arguments)].kind {
            &MessageKind::Spawn(module) => {
                self.create_component(
                    actor,
                    root,
                    self.messages[self.find_message(arguments)].sender,
                );
                (Identity::Spawner, Some(module))
            }
            MessageKind::Upgrade(module, options) => {
                let previous = version.incarnation - 1;
                let is_permitted = !options.dry_run
                    && options.expected_incarnation.is_none_or(|expected| expected == previous);
                assert!(is_permitted, "G4: {version:?} committed despite {options:?}");
                self.coverage.add_count(
                    if module.is_some() { "delivery: upgrade" } else { "delivery: rollback" },
                    1,
                );
                let previous_index = self.components[&actor].modules.iter().nth_back(1);
                let previous_module =
                    previous_index.map(|index| self.module_hashes[*index as usize]);
                (Identity::Admin(actor), module.or(previous_module))
            }
            kind => panic!("G4: start ran for a message of kind={kind:?}"),
        };
        assert_eq!(Some(self.module_hashes[version.module as usize]), module, "G4: wrong module");
        let component = self.get_component_mut(actor);
        component.state.end_incarnation(component.incarnation);
        component.incarnation += 1;
        component.modules.push(version.module);
        self.checker.observe(&Observation::Started { component: actor, version });
        self.receive_message(target, actor, arguments);
    }

    fn create_component(&mut self, actor: Actor, root: LocalName, spawner: Actor) {
        self.coverage.add_count("delivery: spawn", 1);
        let mut state = ComponentState::default();
        state.objects.insert(root, ObjectState::Live(Durability::Durable, Value::null()));
        let component = Component {
            incarnation: 0,
            delivery_count: 0,
            is_termination_requested: self.is_in_terminated_tree(spawner),
            is_tree_termination_requested: self.is_in_terminated_tree(spawner),
            spawner,
            is_termination_proven: false,
            modules: Vec::new(),
            monitor: self.create_promise(actor, false),
            state,
            received_proofs: Default::default(),
            ordered_delivery_count: 0,
        };
        let previous = self.components.insert(actor, component);
        assert!(previous.is_none(), "G1: spawn={actor} created two components");
        self.bind_name(actor, root, Identity::Root(actor));
    }

    fn receive_message(&mut self, target: Identity, component: Actor, arguments: &Value) {
        let index = self.find_message(arguments);
        let message = &self.messages[index];
        assert!(message.delivery_incarnation.is_none(), "G1: second delivery of {message:?}");
        let is_intact = self.find_destination(message.target) == Destination::Object(target)
            && message.arguments.body == arguments.body
            && message.arguments.slots.len() == arguments.slots.len();
        assert!(is_intact, "G1: {message:?} arrived at {target:?} as {arguments:?}");
        let rejection = message.reply.and_then(|reply| self.promises[reply].kernel_rejection);
        assert_eq!(rejection, None, "G1: {message:?} was delivered despite its rejection");
        for (name, identity) in arguments.slots.iter().zip(message.arguments.slots.clone()) {
            match identity {
                Identity::Resolver(Some(promise)) => self.hold_resolver(component, *name, promise),
                _ => self.bind_name(component, *name, identity),
            }
        }
        self.messages[index].delivery_incarnation = Some(self.components[&component].incarnation);
    }

    fn check_message_order(&mut self, component: Actor, version: Version, index: MessageIndex) {
        let message = &self.messages[index];
        if !message.keeps_order() {
            return;
        }
        let receiver = self.components.get_mut(&component).expect("the component exists");
        let is_overtaken = receiver.received_proofs.contains(&message.sender);
        assert!(!is_overtaken, "G6: a proof overtook {message:?}");
        let stream = self.streams.entry((message.sender, component)).or_default();
        if let Some(id) = message.stream_position {
            stream.last_delivered_sequence = id.sequence;
            receiver.ordered_delivery_count += 1;
            let position = receiver.ordered_delivery_count;
            self.checker.observe(&Observation::Delivered { message: id, position, version });
        }
        if let Identity::Promise(promise) = message.target {
            self.coverage.add_count("delivery: message sent to a promise", 1);
            let previous = self.last_pipelined_messages.insert((message.sender, promise), index);
            let max_sequence = message.max_preceding_sequence.unwrap_or(u32::MAX);
            let is_in_order =
                previous < Some(index) && stream.last_delivered_sequence <= max_sequence;
            assert!(is_in_order, "G1: a later message overtook {message:?}");
        }
        if self.components.get(&message.sender).is_some_and(|sender| sender.is_termination_proven) {
            self.coverage.add_count("delivery: message of a sender whose proof exists", 1);
        }
    }

    fn replay_notification(&mut self, component: Actor, context: &Value, outcomes: &[Outcome]) {
        self.coverage.add_count(
            if outcomes.is_empty() { "delivery: timer" } else { "delivery: notification" },
            1,
        );
        let id = Step::from_value(context).id;
        let Some(watcher) = self.watchers.remove(&id) else {
            panic!("G1: watcher={id} ran twice, or after its cancellation");
        };
        assert_eq!(
            (component, context, outcomes.len()),
            (watcher.component, &watcher.context, watcher.promises.len()),
            "watcher={id} got the wrong notification"
        );
        if watcher.awaits_own_result
            && let PromiseState::Resolved { decider, outcome: Ok(_) } =
                self.promises[watcher.promises[0]].state
        {
            let is_overtaken = self.components[&component].received_proofs.contains(&decider);
            assert!(!is_overtaken, "G6: the proof of decider={decider} overtook {watcher:?}");
        }
        for (promise, outcome) in watcher.promises.into_iter().zip(outcomes) {
            self.check_outcome(component, promise, outcome);
        }
    }

    /// `sender` has learned that `promise` is `object`, so what it sent to the promise precedes
    /// whatever it sends to the object's owner from now on.
    pub(super) fn order_pipelined_messages(
        &mut self,
        sender: Actor,
        promise: PromiseId,
        object: Identity,
    ) {
        let Some(owner) = object.get_component() else { return };
        let sent_count = self.streams.entry((sender, owner)).or_default().sent_count;
        for message in &mut self.messages {
            if message.sender == sender && message.target == Identity::Promise(promise) {
                message.max_preceding_sequence.get_or_insert(sent_count);
            }
        }
    }
}
