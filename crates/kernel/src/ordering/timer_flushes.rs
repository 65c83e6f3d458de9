//! Runs the flushes that a component's ordered timers wait for.
//!
//! Invariant: an ordered timer joins its inbox only after a flush of senders and a flush of watches that both
//! began after it was due. A component runs one pair at a time, which all of its due timers share.

use rustc_hash::FxHashMap;

use super::flushes::FlushTicket;
use crate::{Kernel, identity::HolderId};

struct RunningFlush {
    /// It began after the timers before this service time were due.
    due_end_us: u64,
    watches: FlushTicket,
}

#[derive(Default)]
struct Progress {
    /// The `due_end_us` of the last flush that has ended.
    flushed_end_us: u64,
    running: Option<RunningFlush>,
}

/// Has an element for each component with a due ordered timer.
#[derive(Default)]
pub struct TimerFlushes(FxHashMap<HolderId, Progress>);

impl Kernel {
    /// The ordered timers of `component` before this service time need no further flush.
    pub(crate) fn get_flushed_end_us(&mut self, component: HolderId) -> u64 {
        // The timers of a terminated component are only discarded.
        if self.store.get_live_incarnation(component).is_none() {
            self.end_timer_flushes(component);
            return u64::MAX;
        }
        let has_all_senders = self.find_awaited_sender(component).is_none();
        let Some(progress) = self.ordering.timer_flushes.0.get_mut(&component) else { return 0 };
        if let Some(flush) =
            progress.running.take_if(|flush| has_all_senders && flush.watches.has_ended())
        {
            progress.flushed_end_us = flush.due_end_us;
        }
        progress.flushed_end_us
    }

    pub(crate) fn has_running_timer_flush(&self, component: HolderId) -> bool {
        self.ordering
            .timer_flushes
            .0
            .get(&component)
            .is_some_and(|flushes| flushes.running.is_some())
    }

    /// Returns whether an ordered timer at `time_us`, which precedes `due_end_us`, is flushed. If not, a flush is
    /// running, and its end resumes the timers of `component`.
    pub(crate) fn request_timer_flush(
        &mut self,
        component: HolderId,
        time_us: u64,
        due_end_us: u64,
    ) -> bool {
        if self.get_flushed_end_us(component) <= time_us && !self.has_running_timer_flush(component)
        {
            self.begin_timer_flush(component, due_end_us);
        }
        time_us < self.get_flushed_end_us(component)
    }

    fn begin_timer_flush(&mut self, component: HolderId, due_end_us: u64) {
        self.begin_sender_flush(component);
        let watches = self.request_watch_flush(component);
        let progress = self.ordering.timer_flushes.0.entry(component).or_default();
        progress.running = Some(RunningFlush { due_end_us, watches });
    }

    /// `component` has no due timer left.
    pub(crate) fn end_timer_flushes(&mut self, component: HolderId) {
        if self.ordering.timer_flushes.0.remove(&component).is_some() {
            self.cancel_sender_flush(component);
        }
    }
}
