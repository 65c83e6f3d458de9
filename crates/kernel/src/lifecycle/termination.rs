//! Ends a component. Its proof exists only once everything that it sent is saved in the receiving
//! shards; until then its monitors stay pending and its inbox is held.

use vatwork_abi::Value;

use crate::{
    Kernel,
    channels::AcknowledgementStatus,
    identity::{HolderId, Identity, PromiseId},
    storage::rows::{Status, Sweep},
};

impl Kernel {
    pub(crate) fn terminate_component(&mut self, component: HolderId, reason: String) {
        self.set_status(component, Status::Terminated { reason, has_proof: false });
        let row = self.store.get_component_mut(component);
        for module in [Some(row.module), row.previous_module.take()].into_iter().flatten() {
            self.adjust_module_use(module, -1);
        }
        self.prune_modules(component);
        self.sweep_holder(component);
    }

    /// Issues the proof if every peer has acknowledged the component's messages.
    pub(super) fn await_final_messages(
        &mut self,
        component: HolderId,
        job: &mut Sweep,
    ) -> AcknowledgementStatus {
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

    fn issue_proof(&mut self, holder: HolderId) {
        if let Status::Terminated { has_proof, .. } =
            &mut self.store.get_component_mut(holder).status
        {
            *has_proof = true;
        }
        self.scheduler.wake_component(holder);
        let component = holder.to_component(self.shard);
        let proof = Value::from_slot(Identity::Proof(component));
        self.settle_promise(PromiseId::from_monitored(component), Ok(proof));
    }
}
