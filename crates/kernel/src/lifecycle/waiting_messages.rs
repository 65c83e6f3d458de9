//! Makes the proof of a component that has exited wait for its messages to unresolved promises. See
//! `journal/bugs/leg-to-unresolved-promise.md`.
//!
//! The job `FinalMessages` has the component's rows of `dependencies` as its range for as long as it waits. Its cursor
//! stops at the first promise that still has a message of the component.
//!
//! That promise can depend on the component itself, through any number of others. So a wait that is *overdue* rejects
//! the component's resolvers and queued calls without a proof. A new leader begins that timeout again.

use std::time::Duration;

use rustc_hash::FxHashSet;
use vatwork_abi::{LocalName, NameKind, Reason};
use vatwork_types::MonotonicTime;

use super::sweeper::WHOLE_HOLDER;
use crate::{
    Kernel,
    delivery::routing::create_failure,
    identity::{HolderId, PromiseId},
    names::has_ended,
    ordering::exits::Dependent,
    scheduler::TaskState,
    storage::{
        Key, KeyRange,
        rows::{Event, Lane, Referent, Sweep, SweepPhase},
        schema::{DependencyKey, EntryKey, SweepKey, WatcherKey},
    },
};

const PAGE_LENGTH: usize = 128;
const OVERDUE_TIMEOUT: Duration = Duration::from_secs(5);

/// The volatile state of an exit that waits.
pub struct ExitWait {
    unread_watchers: KeyRange,
    /// The promises of the component's retried calls, which settle with their attempts, and those of its decisions,
    /// which only a rejection with the proof aborts.
    excluded_promises: FxHashSet<PromiseId>,
    unread_resolvers: KeyRange,
    /// The other promises whose resolvers the component holds. They can never be fulfilled.
    own_promises: FxHashSet<PromiseId>,
    /// Those that may still have a message from before the exit.
    unchecked_promises: Vec<PromiseId>,
    overdue_time: MonotonicTime,
    /// `None` until the wait is overdue.
    unrejected_resolvers: Option<KeyRange>,
}

fn get_resolver_range(component: HolderId) -> KeyRange {
    KeyRange::from_prefix::<EntryKey>((component, NameKind::Resolver))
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
        self.sweeper.exit_waits.remove(&component);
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
            self.sweeper.exit_waits.remove(&component);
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
        if !self.read_own_promises(component) {
            return Some(TaskState::Ready);
        }
        let state = match self.get_exit_wait(component).own_promises.contains(&key.1) {
            true => self.refuse_waiting_messages(component, key.1, ends.message_end),
            false => self.check_next_own_promise(component),
        };
        Some(if state == TaskState::Idle {
            self.reject_overdue_resolvers(component)
        } else {
            state
        })
    }

    fn get_exit_wait(&mut self, component: HolderId) -> &mut ExitWait {
        self.sweeper.exit_waits.entry(component).or_insert_with(|| ExitWait {
            unread_watchers: KeyRange::from_prefix::<WatcherKey>(component),
            excluded_promises: FxHashSet::default(),
            unread_resolvers: get_resolver_range(component),
            own_promises: FxHashSet::default(),
            unchecked_promises: Vec::new(),
            overdue_time: self.now.monotonic + OVERDUE_TIMEOUT,
            unrejected_resolvers: None,
        })
    }

    pub(crate) fn is_exit_waiting(&self, component: HolderId) -> bool {
        self.sweeper.exit_waits.contains_key(&component)
    }

    pub(crate) fn is_exit_overdue(&self, component: HolderId) -> bool {
        let wait = self.sweeper.exit_waits.get(&component);
        wait.is_some_and(|wait| wait.unrejected_resolvers.is_some())
    }

    /// Reads a page of the component's watchers or resolvers. Returns whether all have been read.
    fn read_own_promises(&mut self, component: HolderId) -> bool {
        let mut range = self.get_exit_wait(component).unread_watchers.clone();
        if !range.is_empty() {
            for (key, _) in self.store.scan_bounded_page::<WatcherKey>(&mut range, PAGE_LENGTH) {
                let promise = (self.review_retried_call(component, key.1))
                    .or_else(|| self.find_decision(component, key.1));
                self.get_exit_wait(component).excluded_promises.extend(promise);
            }
            self.get_exit_wait(component).unread_watchers = range;
            return false;
        }
        let wait = self.sweeper.exit_waits.get_mut(&component).expect("wait was just created");
        if !wait.unread_resolvers.is_empty() {
            for (_, entry) in
                self.store.scan_bounded_page::<EntryKey>(&mut wait.unread_resolvers, PAGE_LENGTH)
            {
                if let Referent::Resolver(held) = entry.referent
                    && !wait.excluded_promises.contains(&held.resolver.promise)
                {
                    wait.own_promises.insert(held.resolver.promise);
                    wait.unchecked_promises.push(held.resolver.promise);
                }
            }
        }
        wait.unread_resolvers.is_empty()
    }

    /// The promise of the decision whose deadline is the timer `name`.
    fn find_decision(&mut self, component: HolderId, name: LocalName) -> Option<PromiseId> {
        let schemas = self.store.get_component(component).schemas.clone();
        let watcher = self.store.get(WatcherKey(component, name))?;
        let resolver_name = watcher.find_decision_resolver(&schemas)?;
        match self.store.get(EntryKey(component, resolver_name))?.referent {
            Referent::Resolver(held) => Some(held.resolver.promise),
            _ => None,
        }
    }

    /// Refuses messages at an own promise past the cursor, on whose results the one at the cursor can depend.
    fn check_next_own_promise(&mut self, component: HolderId) -> TaskState {
        let Some(&promise) = self.get_exit_wait(component).unchecked_promises.last() else {
            return TaskState::Idle;
        };
        let end =
            self.store.get(DependencyKey(component, promise)).map_or(0, |ends| ends.message_end);
        if end == 0 || self.refuse_waiting_messages(component, promise, end) == TaskState::Idle {
            self.get_exit_wait(component).unchecked_promises.pop();
        }
        TaskState::Ready
    }

    /// Rejects a page of the component's resolvers, if its wait is overdue.
    fn reject_overdue_resolvers(&mut self, component: HolderId) -> TaskState {
        let now = self.now.monotonic;
        let wait = self.get_exit_wait(component);
        if now < wait.overdue_time {
            return TaskState::IdleUntil(wait.overdue_time);
        }
        let range = wait.unrejected_resolvers.get_or_insert_with(|| get_resolver_range(component));
        if range.is_empty() {
            return TaskState::Idle;
        }
        let mut range = range.clone();
        self.scheduler.wake_component(component);
        let incarnation = self.store.get_component(component).incarnation;
        for (key, entry) in self.store.scan_bounded_page::<EntryKey>(&mut range, PAGE_LENGTH) {
            // An unfinished job of an upgrade rejects its own resolvers.
            if let Referent::Resolver(held) = entry.referent
                && self.get_exit_wait(component).own_promises.contains(&held.resolver.promise)
                && self.store.get(SweepKey::from_resolver(&key)).is_none()
            {
                self.remove_final_resolver(component, key.1);
                if !held.is_durable && has_ended(key.1, incarnation) {
                    self.reject_resolver(component, key.1, held);
                } else {
                    self.record_decider(component, held.resolver);
                    self.resolve_promise(held.resolver, Err(Reason::ResolverDropped.into()));
                }
            }
        }
        self.get_exit_wait(component).unrejected_resolvers = Some(range);
        TaskState::Ready
    }

    /// Removes the resolver `name` of a terminated `component` before the sweeper reaches it.
    pub(crate) fn remove_final_resolver(&mut self, component: HolderId, name: LocalName) {
        self.store.delete(EntryKey(component, name));
        if let Some(job) =
            self.store.get_mut(SweepKey(component, SweepPhase::Resolvers, WHOLE_HOLDER))
        {
            job.remaining_count = job.remaining_count.saturating_sub(1);
        }
    }

    /// Consumes the head of `lane`. The exit of `component` is overdue.
    pub(crate) fn reject_overdue_event(&mut self, component: HolderId, lane: Lane) {
        let reply = match self.store.peek_event(component, lane) {
            // The sweeper removes its watcher.
            Event::Notification { .. } => return drop(self.pop_event(component, lane)),
            Event::Message(message) => message.reply,
            Event::Migration(_) => None,
        };
        if let Some(reply) = reply {
            self.record_decider(component, reply);
        }
        let rejection = create_failure("the target has exited, and its proof waits for a promise");
        self.reject_event(component, lane, rejection);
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
