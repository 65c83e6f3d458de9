//! Ends a component. It [flushes](crate::ordering::exits) the promises that it follows or has sent to, and serves
//! the promises that it has settled in its own shard. Its proof exists once its messages and results are then saved
//! in the receiving shards. Until then its monitors stay pending and its inbox is held.
//!
//! After an exit, the proof also [waits](super::waiting_messages) for the messages whose target promise is unresolved.
//! That promise may never settle, so `Admin.terminate` does not wait for them. Such a message is refused when its
//! promise settles, so that none follows the proof.

use vatwork_abi::{Rejection, Value};

use crate::{
    Kernel,
    channels::AcknowledgementStatus,
    delivery::routing::create_failure,
    identity::{HolderId, Identity, PromiseId, Sender},
    lifecycle::sweeper::WHOLE_HOLDER,
    storage::{
        rows::{Status, Sweep, SweepPhase},
        schema::{FreedRootKindKey, LiveComponentKey, StampsKey, SweepKey},
    },
};

/// The end of a channel that some of the component's items have yet to enter.
const UNKNOWN_END: u64 = u64::MAX;

impl Kernel {
    pub(crate) fn terminate_component(&mut self, component: HolderId, reason: String) {
        self.abort_move(component, "the component has terminated");
        self.set_status(component, Status::Terminated { reason, has_proof: false });
        let incarnation = self.store.get_component(component).incarnation;
        self.record_final_traps(component, incarnation);
        let row = self.store.get_component_mut(component);
        let (module, previous_module) = (row.module, row.previous_module.take());
        self.end_placement(component, module);
        self.release_modules(component, module, previous_module);
        self.remove_name_origin(component);
        self.store.delete(StampsKey(component));
        self.store.remove(FreedRootKindKey(component));
        self.remove_restore_hook(component);
        self.store.delete(LiveComponentKey(component));
        self.store_rollout_exit(component, self.activity.has_incarnation_delivery(component));
        self.lifecycle.remove_component(component);
        self.mark_trapped_watcher(component);
        self.sweep_holder(component);
        self.end_ordering(component, false);
    }

    /// Issues the proof if every peer has acknowledged the component's messages and results.
    pub(super) fn await_final_messages(
        &mut self,
        component: HolderId,
        job: &mut Sweep,
    ) -> AcknowledgementStatus {
        let sender = self.get_sender(component);
        if !self.flush_exit(component)
            || self.forwarding.get_first_promise(sender).is_some()
            || self.settlements.has_groups(component)
            || self.has_held_messages(sender)
        {
            job.unacknowledged.clear();
            return AcknowledgementStatus::Awaited;
        }
        if let Some(peer) = self.find_backlogged_peer(component) {
            job.unacknowledged = vec![(peer, UNKNOWN_END)];
            return AcknowledgementStatus::Awaited;
        }
        if job.unacknowledged.first().is_none_or(|(_, end)| *end == UNKNOWN_END) {
            self.store_open_segments();
            job.unacknowledged = self.channels.list_unacknowledged_ends();
        }
        let mut status = AcknowledgementStatus::Complete;
        job.unacknowledged.retain_mut(|(peer, end)| {
            let peer_status = self.check_acknowledged(*peer, end, component);
            status = status.max(peer_status);
            peer_status != AcknowledgementStatus::Complete
        });
        if status == AcknowledgementStatus::Complete {
            self.issue_proof(component);
        }
        status
    }

    /// Names a promise, or a shard whose acknowledgement, the proof of `component` waits for.
    pub(crate) fn describe_exit_wait(&mut self, component: HolderId) -> Option<String> {
        if let Some(wait) = self.describe_message_wait(component) {
            return Some(wait);
        }
        let job = self.store.get(SweepKey(component, SweepPhase::FinalMessages, WHOLE_HOLDER))?;
        Some(format!("shard={}, to acknowledge its last messages", job.unacknowledged.first()?.0))
    }

    /// Decides whether a message of `sender` that has waited for a promise can go on to its target.
    pub(crate) fn admit_forwarded_message(
        &mut self,
        sender: Sender,
    ) -> Result<(), Rejection<Identity>> {
        let Some(holder) = self.find_local_component(sender) else { return Ok(()) };
        match self.store.get_component(holder).status {
            Status::Terminated { has_proof: true, .. } => {
                Err(create_failure("the sender terminated before the target promise was resolved"))
            }
            Status::Terminated { has_proof: false, .. } => {
                let key = SweepKey(holder, SweepPhase::FinalMessages, WHOLE_HOLDER);
                let job = self.store.get_mut(key).expect("a job issues the proof");
                job.unacknowledged.clear();
                job.restart_message_scan();
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn issue_proof(&mut self, holder: HolderId) {
        if let Status::Terminated { has_proof, .. } =
            &mut self.store.get_component_mut(holder).status
        {
            *has_proof = true;
        }
        self.end_ordering(holder, true);
        self.scheduler.wake_component(holder);
        let component = self.get_component_id(holder);
        let proof = self.get_proof(holder);
        self.report_exit_to_home(component, proof);
        self.settle_promise(PromiseId::from_monitored(component), Ok(Value::from_slot(proof)));
    }
}
