//! Bounds the time for which an upgrade's `start` pauses the old version.
//!
//! Ordinary code meets the limits of fuel and syscalls first, which depend on neither the machine nor
//! its load. The limit of CPU time stops the rest, such as a loop of cache misses.

use std::{rc::Rc, sync::Arc, time::Duration};

use vatwork_abi::Manifest;
use vatwork_types::engine::{
    Execution, ExecutionLimits, ExecutionStatus, GuestModule, SyscallFlow, SyscallHandler,
};

use crate::transaction::check_limit;

const MIN_FUEL: u64 = 100_000_000;
/// Every `start` decodes the root's record and its arguments, and encodes the record again. Without
/// this allowance, a component with a large root could never be upgraded.
const FUEL_PER_INPUT_BYTE: u64 = 1_000;

/// A syscall that misses the cache takes about 4 µs, which is several times what its fuel stands for.
const MAX_SYSCALL_COUNT: u32 = 20_000;

/// Ordinary code reaches one of the other limits sooner, even if all of its reads miss the cache.
const BASE_CPU_TIME: Duration = Duration::from_millis(150);
const CPU_NS_PER_INPUT_BYTE: u64 = 150;

const BACKGROUND_HINT: &str = "The old version is paused while `start` runs, so a large migration \
    belongs in the background: declare a migration step and run `vatwork migrate`, or let \
    #[on_upgrade] set a timer whose handler converts a batch and sets the timer again";

/// Returns `module` with the limits of an upgrade's `start`. `root_bytes` is the size of the
/// root's record.
pub fn limit_start(
    module: Rc<dyn GuestModule>,
    root_bytes: usize,
    read_cpu_time: fn() -> Duration,
) -> Rc<dyn GuestModule> {
    Rc::new(LimitedModule { module, root_bytes, read_cpu_time })
}

struct LimitedModule {
    module: Rc<dyn GuestModule>,
    root_bytes: usize,
    read_cpu_time: fn() -> Duration,
}

impl GuestModule for LimitedModule {
    fn get_manifest(&self) -> &Arc<Manifest> {
        self.module.get_manifest()
    }

    fn begin_execution(&self, delivery: Vec<u8>, limits: ExecutionLimits) -> Box<dyn Execution> {
        let input_bytes = (self.root_bytes + delivery.len()) as u64;
        let total_fuel = (FUEL_PER_INPUT_BYTE * input_bytes).max(MIN_FUEL).min(limits.total_fuel);
        let limits = ExecutionLimits { total_fuel, ..limits };
        let execution = self.module.begin_execution(delivery, limits);
        Box::new(LimitedExecution {
            execution,
            limits,
            syscall_count: 0,
            read_cpu_time: self.read_cpu_time,
            cpu_time: Duration::ZERO,
            max_cpu_time: BASE_CPU_TIME + Duration::from_nanos(CPU_NS_PER_INPUT_BYTE * input_bytes),
        })
    }
}

struct LimitedExecution {
    execution: Box<dyn Execution>,
    limits: ExecutionLimits,
    syscall_count: u32,
    read_cpu_time: fn() -> Duration,
    /// The sum over its slices, which excludes the time that it waited for the thread.
    cpu_time: Duration,
    max_cpu_time: Duration,
}

impl Execution for LimitedExecution {
    fn resume(&mut self, syscalls: &mut dyn SyscallHandler) -> ExecutionStatus {
        let mut handler = CountingHandler { syscalls, count: &mut self.syscall_count };
        let start_time = (self.read_cpu_time)();
        let status = self.execution.resume(&mut handler);
        self.cpu_time += (self.read_cpu_time)().saturating_sub(start_time);
        let message = match status {
            ExecutionStatus::Yielded if self.cpu_time > self.max_cpu_time => format!(
                "cpu_time_ms={} exceeds limit={}",
                self.cpu_time.as_micros().div_ceil(1000),
                self.max_cpu_time.as_millis()
            ),
            ExecutionStatus::Trapped { message }
                if message == self.limits.describe_fuel_limit() =>
            {
                message
            }
            status => return status,
        };
        ExecutionStatus::Trapped { message: format!("{message}. {BACKGROUND_HINT}") }
    }
}

struct CountingHandler<'a> {
    syscalls: &'a mut dyn SyscallHandler,
    count: &'a mut u32,
}

impl SyscallHandler for CountingHandler<'_> {
    fn handle_syscall(&mut self, request: &[u8], response: &mut Vec<u8>) -> SyscallFlow {
        *self.count += 1;
        match check_limit("syscall_count", *self.count, MAX_SYSCALL_COUNT) {
            Ok(()) => self.syscalls.handle_syscall(request, response),
            Err(message) => SyscallFlow::Trap { message: format!("{message}. {BACKGROUND_HINT}") },
        }
    }
}
