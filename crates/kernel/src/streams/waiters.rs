//! Holds a read that has found no event until one may exist, or until its deadline.
//!
//! Waiters are volatile, and bounded in number and time. After a failover the client sends its read again.

use std::{collections::VecDeque, time::Duration};

use vatwork_abi::check_stream_name;
use vatwork_types::{
    MonotonicTime,
    request::{ReplyAddress, RequestError, Response},
    streams::{MAX_WAIT_MS, StreamRead, StreamStart},
};

use crate::{
    Kernel,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
};

const WAITER_TASK: Task = Task::for_shard(TaskKind::StreamWaiters, WorkClass::Foreground);
/// A further read is answered at once.
const MAX_WAITER_COUNT: usize = 1024;

struct Waiter {
    reply_to: ReplyAddress,
    read: Box<StreamRead>,
    deadline: MonotonicTime,
}

#[derive(Default)]
pub(super) struct Waiters {
    blocked: Vec<Waiter>,
    ready: VecDeque<Waiter>,
}

impl Kernel {
    /// Sends the response, now or later, unless it returns an error.
    pub(crate) fn read_stream(
        &mut self,
        reply_to: ReplyAddress,
        read: Box<StreamRead>,
    ) -> Result<(), RequestError> {
        check_stream_name(&read.stream).map_err(|message| RequestError::Invalid { message })?;
        let Waiters { blocked, ready } = &self.streams.waiters;
        let can_wait = matches!(read.start, StreamStart::After(_))
            && blocked.len() + ready.len() < MAX_WAITER_COUNT;
        let wait_ms = if can_wait { read.max_wait_ms.min(MAX_WAIT_MS) } else { 0 };
        let deadline = self.now.monotonic + Duration::from_millis(wait_ms.into());
        self.serve_waiter(Waiter { reply_to, read, deadline });
        Ok(())
    }

    fn serve_waiter(&mut self, waiter: Waiter) {
        match self.read_stream_page(&waiter.read) {
            Ok(page) if page.events.is_empty() && self.now.monotonic < waiter.deadline => {
                self.wake_task_at(WAITER_TASK, waiter.deadline);
                self.streams.waiters.blocked.push(waiter);
            }
            result => self.send_response(waiter.reply_to, Response::Stream(Box::new(result))),
        }
    }

    /// Repeats the waiting reads that `is_affected` selects.
    pub(super) fn wake_waiters(&mut self, is_affected: impl Fn(&StreamRead) -> bool) {
        let Waiters { blocked, ready } = &mut self.streams.waiters;
        ready.extend(blocked.extract_if(.., |waiter| is_affected(&waiter.read)));
        if !ready.is_empty() {
            self.wake_task(WAITER_TASK);
        }
    }

    pub(crate) fn run_stream_waiter_step(&mut self) -> TaskState {
        let (Waiters { blocked, ready }, now) = (&mut self.streams.waiters, self.now.monotonic);
        ready.extend(blocked.extract_if(.., |waiter| waiter.deadline <= now));
        while let Some(waiter) = self.streams.waiters.ready.pop_front() {
            self.serve_waiter(waiter);
            if !self.has_step_budget() {
                return TaskState::Ready;
            }
        }
        let deadlines = self.streams.waiters.blocked.iter().map(|waiter| waiter.deadline);
        TaskState::from_deadline(deadlines.min())
    }
}
