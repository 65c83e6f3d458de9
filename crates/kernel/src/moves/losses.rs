//! Ends a component whose host, or one end of whose transfer, has been [replaced](crate::replacement).
//!
//! A loss takes the path of an [exit](super::exits): the home deletes the route, dissolves the tree and then rejects
//! the component's messages itself. But it stores no exit bits, and rejects the monitor instead of issuing a proof.
//!
//! Invariant: the home learns of a loss only once no survivor has a row of the component. A partial image is
//! [discarded](super::image) first, and the routes stay held until then.

use vatwork_types::{ComponentId, ShardId};

use super::MoveSignal;
use crate::{
    Kernel,
    identity::PromiseId,
    replacement::create_loss_rejection,
    storage::{
        routes::{Route, RouteState},
        schema::{ArrivalKey, LostComponentKey, LostImageKey},
    },
};

impl Kernel {
    /// The replacement of `source` will not send the rest of the image of `component`.
    pub(super) fn cancel_arrival(&mut self, source: ShardId, component: ComponentId) {
        tracing::warn!(shard = %self.shard, %component, %source, "discarding the image from a lost shard");
        self.store.delete(ArrivalKey(component));
        let holder = self.get_holder_id(component);
        match self.is_importing(holder) {
            true => self.discard_import(holder, source),
            false => self.finish_discard(component),
        }
    }

    /// This shard was receiving the image of `component`, and no longer has any of its rows.
    pub(crate) fn finish_discard(&mut self, component: ComponentId) {
        let route = Route { state: RouteState::Held, ..self.store.routes.get_route(component) };
        self.store.set_route(component, route);
        self.moves.stopped.remove(&self.get_holder_id(component));
        // The import has postponed the component's garbage.
        self.reexamine_stored_garbage();
        self.report_loss(component);
    }

    /// Whether `source` is sending the rest of an image whose first pages were lost with this shard's state.
    pub(crate) fn is_lost_image(&mut self, source: ShardId, component: ComponentId) -> bool {
        self.store.get(LostImageKey(component)) == Some(&source)
    }

    /// The source of such an image has sent its last page.
    pub(super) fn end_lost_image(&mut self, component: ComponentId) {
        tracing::warn!(shard = %self.shard, %component, "discarded the image that a lost shard was receiving");
        self.store.delete(LostImageKey(component));
        self.report_loss(component);
    }

    fn report_loss(&mut self, component: ComponentId) {
        match component.shard == self.shard {
            true => self.receive_loss(component),
            false => self.send_move_signal(component.shard, component, MoveSignal::Loss),
        }
    }

    /// A component whose proof has reached this shard stays terminated, and loses only its exit record.
    pub(super) fn receive_loss(&mut self, component: ComponentId) {
        // Several replacements can report one loss.
        if self.store.routes.find_route(component).is_none() {
            return;
        }
        self.receive_collection(component);
        let holder = self.get_holder_id(component);
        if self.store.find_collected_exit(holder).is_none() {
            *self.store.get_slot(LostComponentKey(component)) = Some(());
            self.record_stream_gap(self.names.get_epoch());
            self.settle_promise(PromiseId::from_monitored(component), Err(create_loss_rejection()));
        }
        self.dissolve_reference_tree(component);
        self.begin_release(component);
    }
}
