//! Ends a component. Its proof exists only once everything that it sent is saved in the receiving
//! shards, and its results have [reached their waiters](crate::promises::propagation).
//! It may then wait for an [outcome barrier](crate::channels::barriers). That brings its results to the followers
//! that began after they had settled, and the outcome of each resolved promise to the component's messages for it.
//! Until then its monitors stay pending and its inbox is held.
//!
//! The proof does not wait for messages whose target promise is unresolved, because that promise
//! may never settle. Such a message is refused when it does, so that none follows the proof.

use rustc_hash::FxHashMap;
use vatwork_abi::{Rejection, Value};

use crate::{
    Kernel,
    channels::AcknowledgementStatus,
    delivery::routing::create_failure,
    identity::{HolderId, Identity, Message, PromiseId, Resolver, Sender},
    lifecycle::sweeper::WHOLE_HOLDER,
    promises::propagation::UNKNOWN_DECIDER,
    storage::{
        rows::{Status, Sweep, SweepPhase},
        schema::{DeciderKey, FreedRootKindKey, StampsKey, SweepKey},
    },
};

/// The end of a channel that some of the component's items have yet to enter.
const UNKNOWN_END: u64 = u64::MAX;

/// The barriers of a terminated component under this leader.
#[derive(Default)]
struct BarrierProgress {
    completed_count: u8,
    /// One of its messages has moved on to another promise during the current barrier.
    needs_repetition: bool,
}

/// Has no element for a component with a proof.
#[derive(Default)]
pub struct TerminationBarriers(FxHashMap<HolderId, BarrierProgress>);

impl Kernel {
    pub(crate) fn terminate_component(&mut self, component: HolderId, reason: String) {
        self.set_status(component, Status::Terminated { reason, has_proof: false });
        let incarnation = self.store.get_component(component).incarnation;
        self.record_final_traps(component, incarnation);
        let row = self.store.get_component_mut(component);
        for module in [Some(row.module), row.previous_module.take()].into_iter().flatten() {
            self.adjust_module_use(module, -1);
        }
        self.store.delete(StampsKey(component));
        self.store.remove(FreedRootKindKey(component));
        self.prune_modules(component);
        self.remove_restore_hook(component);
        self.activity.record_termination(component);
        self.failed_migrations.remove(&component);
        self.mark_trapped_watcher(component);
        self.sweep_holder(component);
    }

    /// Issues the proof if every peer has acknowledged the component's messages and passed on its results.
    pub(super) fn await_final_messages(
        &mut self,
        component: HolderId,
        job: &mut Sweep,
    ) -> AcknowledgementStatus {
        let sender = self.get_sender(component);
        if self.channels.barriers.has_component(component)
            || self.forwarding.get_first_promise(sender).is_some()
            || self.settlements.has_groups(component)
            || self.settlements.has_groups(UNKNOWN_DECIDER)
            || self.propagations.is_reported(component)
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
        if status != AcknowledgementStatus::Complete {
            return status;
        }
        // The barrier comes last, so that it also covers the followers that began during the other waits.
        if self.store.get(DeciderKey(component)).is_some() {
            self.request_barrier(component);
            return AcknowledgementStatus::Awaited;
        }
        self.issue_proof(component);
        status
    }

    /// `component` uses up `resolver`.
    pub(crate) fn record_decider(&mut self, component: HolderId, resolver: Resolver) {
        if resolver.may_have_followers() {
            self.require_termination_poll(component);
        }
    }

    /// `message` begins to wait for a promise. Another shard may have resolved that, even if it is a promise of
    /// this shard. So each link of a chain needs a barrier that begins after the message has reached it.
    ///
    /// Each barrier moves a message past at least one link that was resolved before the termination. One that has
    /// passed no more links than there were barriers has thus waited for a later resolution, and needs no further barrier.
    pub(crate) fn record_waiting_message(&mut self, message: &Message) {
        let Some(holder) = self.find_local_component(message.sender) else { return };
        match self.store.find_component(holder).map(|row| &row.status) {
            None | Some(Status::Terminated { has_proof: true, .. }) => {}
            Some(Status::Terminated { has_proof: false, .. }) => {
                let progress = self.termination_barriers.0.entry(holder).or_default();
                if message.forward_count.max(1) > progress.completed_count {
                    progress.needs_repetition |= self.channels.barriers.has_started(holder);
                    self.require_termination_poll(holder);
                }
            }
            Some(_) => self.require_termination_poll(holder),
        }
    }

    fn require_termination_poll(&mut self, component: HolderId) {
        if self.store.get(DeciderKey(component)).is_none() {
            self.store.insert(DeciderKey(component), ());
        }
    }

    pub(crate) fn finish_termination_barrier(&mut self, component: HolderId) {
        let progress = self.termination_barriers.0.entry(component).or_default();
        progress.completed_count = progress.completed_count.saturating_add(1);
        if !std::mem::take(&mut progress.needs_repetition) {
            self.store.remove(DeciderKey(component));
        }
        self.resume_waiting_sweep(component);
    }

    /// Decides whether a message of `sender` that has waited for a promise can go on to its target.
    pub(crate) fn admit_forwarded_message(
        &mut self,
        sender: Sender,
    ) -> Result<(), Rejection<Identity>> {
        if self.find_local_component(sender).is_none() {
            return Ok(());
        }
        match self.store.get_component(sender.holder).status {
            Status::Terminated { has_proof: true, .. } => {
                Err(create_failure("the sender terminated before the target promise was resolved"))
            }
            Status::Terminated { has_proof: false, .. } => {
                let key = SweepKey(sender.holder, SweepPhase::FinalMessages, WHOLE_HOLDER);
                self.store.get_mut(key).expect("a job issues the proof").unacknowledged.clear();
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
        self.termination_barriers.0.remove(&holder);
        self.scheduler.wake_component(holder);
        let component = self.get_component_id(holder);
        let proof = Value::from_slot(Identity::Proof(component));
        self.settle_promise(PromiseId::from_monitored(component), Ok(proof));
    }
}
