//! Makes the proof of a component that has exited wait for its messages to unresolved promises. See
//! `journal/bugs/leg-to-unresolved-promise.md`.
//!
//! The job `FinalMessages` has the component's rows of `dependencies` as its range for as long as it waits. Its cursor
//! stops at the first promise that still has a message of the component.

use rustc_hash::FxHashSet;
use vatwork_abi::NameKind;

use super::sweeper::WHOLE_HOLDER;
use crate::{
    Kernel,
    delivery::routing::create_failure,
    identity::{HolderId, PromiseId},
    ordering::exits::Dependent,
    scheduler::TaskState,
    storage::{
        Key, KeyRange,
        rows::{Referent, Sweep, SweepPhase},
        schema::{DependencyKey, EntryKey, SweepKey},
    },
};

const PAGE_LENGTH: usize = 128;

/// The promises whose resolvers a component held at its exit. Only its proof can reject them.
pub struct OwnPromises {
    /// The resolvers that have yet to be read.
    unread: KeyRange,
    promises: FxHashSet<PromiseId>,
}

fn get_job_key(component: HolderId) -> SweepKey {
    SweepKey(component, SweepPhase::FinalMessages, WHOLE_HOLDER)
}

impl Sweep {
    /// For `FinalMessages`: a message has moved on, perhaps to a promise before the cursor.
    pub(super) fn restart_message_scan(&mut self) {
        self.remaining.start.clone_from(&self.first_key);
    }
}

impl Kernel {
    /// `component` has just terminated itself.
    pub(crate) fn begin_message_wait(&mut self, component: HolderId) {
        if self.may_have_dependencies(component) {
            let job = self.store.get_mut(get_job_key(component)).expect("a job issues the proof");
            job.remaining = KeyRange::from_prefix::<DependencyKey>(component);
            job.first_key = job.remaining.start.clone();
        }
    }

    /// Lets the proof of a terminated `component` pass its messages to unresolved promises, which are then refused.
    /// Returns whether it was waiting for one.
    pub(crate) fn end_message_wait(&mut self, component: HolderId) -> bool {
        let was_waiting = self.describe_message_wait(component).is_some();
        if let Some(job) = self.store.get_mut(get_job_key(component)) {
            (job.first_key, job.remaining) = Default::default();
        }
        self.sweeper.own_promises.remove(&component);
        self.resume_waiting_sweep(component);
        was_waiting
    }

    /// Does a bounded amount of work. Returns `None` once no message of `component` waits for a promise.
    pub(super) fn await_waiting_messages(
        &mut self,
        component: HolderId,
        job: &mut Sweep,
    ) -> Option<TaskState> {
        if job.remaining.is_empty() {
            self.sweeper.own_promises.remove(&component);
            return None;
        }
        let page = self.store.scan_bounded_page::<DependencyKey>(&mut job.remaining, PAGE_LENGTH);
        let Some((key, ends)) = page.into_iter().find(|(_, ends)| ends.message_end > 0) else {
            return match job.remaining.is_empty() {
                true => self.await_waiting_messages(component, job),
                false => Some(TaskState::Ready),
            };
        };
        job.remaining.start = key.to_bytes();
        Some(match self.is_own_promise(component, key.1) {
            Some(false) => TaskState::Idle,
            Some(true) => self.refuse_waiting_messages(component, key.1, ends.message_end),
            None => TaskState::Ready,
        })
    }

    /// Returns `None` if it has read a page of the component's resolvers, and others remain.
    fn is_own_promise(&mut self, component: HolderId, promise: PromiseId) -> Option<bool> {
        let own = self.sweeper.own_promises.entry(component).or_insert_with(|| OwnPromises {
            unread: KeyRange::from_prefix::<EntryKey>((component, NameKind::Resolver)),
            promises: FxHashSet::default(),
        });
        if !own.unread.is_empty() {
            for (_, entry) in self.store.scan_bounded_page::<EntryKey>(&mut own.unread, PAGE_LENGTH)
            {
                if let Referent::Resolver(held) = entry.referent {
                    own.promises.insert(held.resolver.promise);
                }
            }
        }
        own.unread.is_empty().then(|| own.promises.contains(&promise))
    }

    /// `promise` can never be fulfilled. Refuses some of the messages of `component` before the index `end`.
    fn refuse_waiting_messages(
        &mut self,
        component: HolderId,
        promise: PromiseId,
        end: u64,
    ) -> TaskState {
        if self.store.get_promise(promise).outcome.is_some() {
            return TaskState::Idle;
        }
        let sender = self.get_sender(component);
        let (messages, is_last) = self.take_pipelined_messages(promise, sender, end);
        if is_last {
            self.remove_dependent(sender, promise, Dependent::Message(end - 1));
        }
        for message in messages {
            let rejection =
                create_failure("the sender terminated without resolving the target promise");
            self.return_to_sender(Box::new(message), rejection);
        }
        TaskState::Ready
    }

    /// Names a promise for which a message of the terminated `component`, and so its proof, waits.
    pub(crate) fn describe_message_wait(&mut self, component: HolderId) -> Option<String> {
        let mut range = self.store.get(get_job_key(component))?.remaining.clone();
        if range.is_empty() {
            return None;
        }
        let page = self.store.scan_bounded_page::<DependencyKey>(&mut range, PAGE_LENGTH);
        let (DependencyKey(_, promise), _) = page.iter().find(|(_, ends)| ends.message_end > 0)?;
        Some(format!(
            "the target of a saved message, promise={promise}; `vatwork terminate` cancels the message"
        ))
    }
}
