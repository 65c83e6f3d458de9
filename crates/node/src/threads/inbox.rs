//! A worker's input queue. Its thread waits for it either alone or while it runs the event loop.

use std::{
    mem,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use vatwork_host::WorkerInput;

pub(crate) enum WorkerEvent {
    Inputs(Vec<WorkerInput>),
    /// Causes a turn, and an attempt to take the event loop.
    Wakeup,
    TrimHeap,
    Stop,
}

#[derive(Default)]
pub(crate) struct Inbox(Mutex<InboxState>);

#[derive(Default)]
struct InboxState {
    events: Vec<WorkerEvent>,
    /// When the first of `events` was queued.
    first_time: Option<Instant>,
    /// Present while the worker waits.
    waker: Option<Waker>,
    /// Whether the end of a log sync counts as an event until the next turn.
    awaits_sync: bool,
    has_synced: bool,
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

impl Inbox {
    fn lock_state(&self) -> MutexGuard<'_, InboxState> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub(crate) fn push_event(&self, event: WorkerEvent) {
        let mut state = self.lock_state();
        state.events.push(event);
        state.first_time.get_or_insert_with(Instant::now);
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// One of the worker's log batches has become durable.
    pub(crate) fn report_sync(&self) {
        let mut state = self.lock_state();
        state.has_synced = true;
        if state.awaits_sync {
            drop(state);
            self.push_event(WorkerEvent::Wakeup);
        }
    }

    /// Makes any sync since [`Self::take_events`] an event.
    pub(crate) fn await_sync(&self) {
        let mut state = self.lock_state();
        state.awaits_sync = true;
        if state.has_synced {
            state.events.push(WorkerEvent::Wakeup);
        }
    }

    /// Also returns when the first of them was queued.
    pub(crate) fn take_events(&self) -> (Vec<WorkerEvent>, Option<Instant>) {
        let state = mem::take(&mut *self.lock_state());
        (state.events, state.first_time)
    }

    pub(crate) fn has_events(&self) -> bool {
        !self.lock_state().events.is_empty()
    }

    pub(crate) fn is_worker_waiting(&self) -> bool {
        self.lock_state().waker.is_some()
    }

    pub(crate) fn poll_events(&self, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.lock_state();
        if !state.events.is_empty() {
            return Poll::Ready(());
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// Blocks the calling thread. It may return early.
    pub(crate) fn wait_for_events(&self, timeout: Option<Duration>) {
        // Parking with a timeout of zero would still sleep for the timer slack, about 60 µs.
        if timeout == Some(Duration::ZERO) {
            return;
        }
        thread_local!(static WAKER: Waker = Arc::new(ThreadWaker(thread::current())).into());
        if WAKER.with(|waker| self.poll_events(&mut Context::from_waker(waker))).is_pending() {
            timeout.map_or_else(thread::park, thread::park_timeout);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn worker_whose_next_turn_is_due_does_not_wait() {
        let inbox = Inbox::default();
        inbox.wait_for_events(Some(Duration::ZERO));
        assert!(!inbox.is_worker_waiting());
        inbox.wait_for_events(Some(Duration::from_nanos(1)));
        assert!(inbox.is_worker_waiting());
    }
}
