//! The CPU clock by which the kernel limits an upgrade's `start`.
//!
//! It advances only during a guest's slices without a syscall. Those run the same machine code as on a node,
//! whereas the kernel and the sandbox are far slower in an unoptimized test. So it never exceeds a node's reading.

use std::{cell::Cell, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use vatwork_types::engine::{Execution, ExecutionStatus, SyscallFlow, SyscallHandler};

thread_local! {
    static GUEST_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub(crate) fn read_guest_time() -> Duration {
    GUEST_TIME.get()
}

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

pub(crate) struct TimedExecution(pub Box<dyn Execution>);

impl Execution for TimedExecution {
    fn resume(&mut self, syscalls: &mut dyn SyscallHandler) -> ExecutionStatus {
        let mut detector = SyscallDetector { syscalls, has_syscall: false };
        let start_time = read_thread_time();
        let status = self.0.resume(&mut detector);
        if !detector.has_syscall {
            GUEST_TIME.set(GUEST_TIME.get() + (read_thread_time() - start_time));
        }
        status
    }
}

struct SyscallDetector<'a> {
    syscalls: &'a mut dyn SyscallHandler,
    has_syscall: bool,
}

impl SyscallHandler for SyscallDetector<'_> {
    fn handle_syscall(&mut self, request: &[u8], response: &mut Vec<u8>) -> SyscallFlow {
        self.has_syscall = true;
        self.syscalls.handle_syscall(request, response)
    }
}
