//! The end of a component that is not in its home.
//!
//! The home has the record of its monitor, and keeps its exit bits. The last host keeps its exit record. A
//! termination dissolves the tree and with it the other shards' routes, so they send to the home, which passes their
//! messages on. Once the exit record is collected, neither shard has a route, and the home rejects them itself.

use std::time::Duration;

use vatwork_abi::Value;
use vatwork_types::ComponentId;

use super::MoveSignal;
use crate::{
    Kernel,
    identity::{HolderId, Identity, Message, PromiseId},
    keys::{ALARM_HOLDER, KeyClaim},
    storage::{KeyRange, rows::Alarm, schema::DependencyKey},
};

/// How often an exit record that only keys or waiting messages need is examined again.
const RECORD_REVIEW_DELAY: Duration = Duration::from_secs(3600);

impl Kernel {
    /// `component` has got its `proof` in this shard.
    pub(crate) fn report_exit_to_home(&mut self, component: ComponentId, proof: Identity) {
        if component.shard != self.shard {
            let is_private = matches!(proof, Identity::PrivateProof(_));
            self.send_move_signal(component.shard, component, MoveSignal::Exit { is_private });
        }
    }

    pub(super) fn receive_exit(&mut self, component: ComponentId, is_private: bool) {
        let holder = self.get_holder_id(component);
        self.record_exit_bits(holder, is_private);
        self.dissolve_reference_tree(component);
        let proof = self.get_proof(holder);
        self.settle_promise(PromiseId::from_monitored(component), Ok(Value::from_slot(proof)));
    }

    /// Returns whether the exit record of `component` has to stay, and is to be reviewed later. Outside the home, no
    /// exit bits could lead to its keys, or refuse its messages that still wait for a promise.
    pub(crate) fn postpone_foreign_collection(&mut self, component: HolderId) -> bool {
        let id = self.get_component_id(component);
        if id.shard == self.shard {
            return false;
        }
        let scope = self.get_key_scope(id);
        let mut dependencies = KeyRange::from_prefix::<DependencyKey>(component);
        let is_needed = self.has_scope_keys(scope)
            || !self.store.scan_page::<DependencyKey>(&mut dependencies, 1).is_empty();
        if is_needed {
            self.schedule_alarm(
                ALARM_HOLDER,
                RECORD_REVIEW_DELAY,
                Alarm::ReviewExitRecord(component),
            );
        }
        is_needed
    }

    /// This shard has deleted the exit record of `component`.
    pub(crate) fn remove_last_route(&mut self, component: ComponentId) {
        self.store.remove_route(component);
        if component.shard != self.shard {
            self.send_rollout_exit_to_home(component);
            self.send_move_signal(component.shard, component, MoveSignal::Collection);
        }
    }

    pub(super) fn receive_collection(&mut self, component: ComponentId) {
        self.store.remove_route(component);
        self.schedule_spawn_key_removal(self.get_holder_id(component));
    }

    /// The component of the target of `message`, if this shard is not its host.
    pub(crate) fn find_absent_target(&self, message: &Message) -> Option<ComponentId> {
        message
            .target
            .get_component()
            .filter(|component| self.get_location(*component) != self.shard)
    }

    /// Passes on a `message` that a peer has sent for a terminated `component` of another host. Its slots have counts.
    pub(crate) fn pass_message_to_host(
        &mut self,
        component: ComponentId,
        mut message: Box<Message>,
        claim: Option<KeyClaim>,
    ) {
        // This shard has no count of the target, and all objects of a terminated component behave alike.
        if let Identity::Object(_) = message.target {
            message.target = Identity::from_root(component);
        }
        claim.into_iter().for_each(|claim| self.attach_claim(&message, claim));
        self.send_to_host(component, message);
    }
}
