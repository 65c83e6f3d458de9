//! `Admin.skip`: turns the event that keeps a component suspended, or that waits without a time limit, into a dead letter.
//!
//! Invariant: a request without a trap number skips nothing while the letter of the last skip exists. So a repeated
//! request cannot reach the next event, whatever became of the first one's response. See `journal/design/skipping.md`.

use serde::{Deserialize, Serialize};
use vatwork_abi::{
    Reason, Rejection,
    services::{ServiceError, SkipArguments, SkipReport},
};

use super::{dead_letters::truncate_text, routing::create_failure};
use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        rows::{Event, Lane, Status},
        schema::LastSkipKey,
    },
};

/// A waiting event has not trapped. Its number is this plus the sequence number of the letter that it would become.
const WAIT_NUMBER_OFFSET: u64 = 1_000_000_000_000;
/// Begins the reason of a suspension if and only if the delivery of an event has caused that.
const TRAP_PREFIX: &str = "trapped: ";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastSkip {
    trap: u64,
    dead_letter: u64,
}

/// The head of `lane`. Its delivery was the component's trap number `trap`, unless it waits.
pub struct Poison {
    pub lane: Lane,
    pub trap: u64,
    pub cause: String,
}

impl Kernel {
    /// Finds the event that a skip would turn into a dead letter.
    pub(crate) fn find_poison(&mut self, component: HolderId) -> Option<Poison> {
        let poison = self.find_trapped_event(component).or_else(|| {
            let (lane, wait) = (self.find_quota_blocked_lane(component))
                .or_else(|| self.find_join_blocked_lane(component))?;
            let sequence = self.store.get_usage(component).last_dead_letter_sequence + 1;
            let cause = format!("it waits for {wait}");
            Some(Poison { lane, trap: WAIT_NUMBER_OFFSET + sequence, cause })
        })?;
        if let Event::Notification { watcher, .. } = *self.store.peek_event(component, poison.lane)
            && self.is_watcher_cancelled(component, watcher)
        {
            return None;
        }
        Some(poison)
    }

    /// `None` unless the trap of an event has suspended `component`.
    fn find_trapped_event(&mut self, component: HolderId) -> Option<Poison> {
        let row = self.store.find_component(component)?;
        let Status::Suspended { reason, is_caused_by_trap: true } = &row.status else {
            return None;
        };
        // `trapped_lane` outlasts a resumption, after which the restore hook or the module can fail before the event runs.
        let lane = row.trapped_lane.filter(|_| reason.starts_with(TRAP_PREFIX))?;
        let cause = reason.clone();
        Some(Poison { lane, trap: self.store.get_usage(component).trap_count, cause })
    }

    pub(crate) fn skip_poison(
        &mut self,
        component: HolderId,
        SkipArguments { trap }: SkipArguments,
    ) -> Result<SkipReport, ServiceError> {
        let last_skip = self.store.get(LastSkipKey(component)).copied();
        let message = match (self.find_poison(component), trap, last_skip) {
            (poison, trap, Some(last))
                if trap == Some(last.trap) || (trap.is_none() && poison.is_none()) =>
            {
                return Ok(SkipReport { dead_letter: last.dead_letter, is_repetition: true });
            }
            (None, ..) => {
                "no event has suspended the component by a trap, or waits for a join or the storage quota; resume it without a skip".to_owned()
            }
            (Some(poison), None, Some(last)) => format!(
                "an earlier skip has made dead letter {}, and this request may repeat it. Another event has now \
                 stopped the component; to skip that too, pass its trap={1}, as in `--skip={1}`",
                last.dead_letter, poison.trap
            ),
            (Some(poison), Some(trap), _) if trap != poison.trap => {
                format!(
                    "expected trap={trap}, but the event that can be skipped has trap={}",
                    poison.trap
                )
            }
            (Some(poison), ..) => {
                let dead_letter = self.convert_to_dead_letter(component, &poison);
                *self.store.get_slot(LastSkipKey(component)) =
                    Some(LastSkip { trap: poison.trap, dead_letter });
                self.release_join_waiters(component);
                self.set_status(component, Status::Running);
                return Ok(SkipReport { dead_letter, is_repetition: false });
            }
        };
        Err(ServiceError::SkipRefused { message })
    }

    /// Returns the letter's sequence number. A redelivery can still run a skipped call, as a one-way message, so its
    /// caller is told that the outcome is unknown.
    fn convert_to_dead_letter(&mut self, component: HolderId, poison: &Poison) -> u64 {
        let mut event = self.pop_event(component, poison.lane);
        let mut reply = None;
        if let Event::Message(message) = &mut event {
            // This can add other dead letters.
            self.drop_resolvers(&mut message.arguments);
            reply = message.reply.take();
        }
        let sequence = self.store.get_usage(component).last_dead_letter_sequence + 1;
        let cause = poison.cause.strip_prefix(TRAP_PREFIX).unwrap_or(&poison.cause);
        let message = truncate_text(format!(
            "skipped as dead letter {sequence}, which can be redelivered: {cause}"
        ));
        let reason = match poison.trap < WAIT_NUMBER_OFFSET {
            true => Reason::Trapped { message },
            false => create_failure(&message).reason,
        };
        self.record_dead_letter(component, event, &reason);
        if let Some(reply) = reply {
            self.resolve_promise(
                reply,
                Err(Rejection { reason: Reason::ResolverDropped, causes: vec![reason] }),
            );
        }
        sequence
    }

    /// Call this when the dead letter with `sequence` is removed.
    pub(super) fn forget_skip(&mut self, component: HolderId, sequence: u64) {
        if self.store.get(LastSkipKey(component)).is_some_and(|last| last.dead_letter == sequence) {
            self.store.remove(LastSkipKey(component));
        }
    }
}
