//! Bounds the time for which an upgrade's `start` pauses the old version.
//!
//! The bound is in fuel, so whether a `start` fits depends on neither the machine nor its load.

use std::{rc::Rc, sync::Arc};

use vatwork_abi::Manifest;
use vatwork_types::engine::{
    Execution, ExecutionLimits, ExecutionStatus, GuestModule, SyscallHandler,
};

const MIN_FUEL: u64 = 100_000_000;
/// Every `start` decodes the root's record and its arguments, and encodes the record again. Without
/// this allowance, a component with a large root could never be upgraded.
const FUEL_PER_INPUT_BYTE: u64 = 1_000;

const BACKGROUND_HINT: &str = "The old version is paused while `start` runs, so a large migration \
    belongs in the background: declare a migration step and run `vatwork migrate`, or let \
    #[on_upgrade] set a timer whose handler converts a batch and sets the timer again";

/// Returns `module` with the fuel limit of an upgrade's `start`. `root_bytes` is the size of the
/// root's record.
pub fn limit_start(module: Rc<dyn GuestModule>, root_bytes: usize) -> Rc<dyn GuestModule> {
    Rc::new(LimitedModule { module, root_bytes })
}

struct LimitedModule {
    module: Rc<dyn GuestModule>,
    root_bytes: usize,
}

impl GuestModule for LimitedModule {
    fn get_manifest(&self) -> &Arc<Manifest> {
        self.module.get_manifest()
    }

    fn begin_execution(&self, delivery: Vec<u8>, limits: ExecutionLimits) -> Box<dyn Execution> {
        let allowance = FUEL_PER_INPUT_BYTE * (self.root_bytes + delivery.len()) as u64;
        let total_fuel = allowance.max(MIN_FUEL).min(limits.total_fuel);
        let limits = ExecutionLimits { total_fuel, ..limits };
        let execution = self.module.begin_execution(delivery, limits);
        Box::new(LimitedExecution { execution, limits })
    }
}

struct LimitedExecution {
    execution: Box<dyn Execution>,
    limits: ExecutionLimits,
}

impl Execution for LimitedExecution {
    fn resume(&mut self, syscalls: &mut dyn SyscallHandler) -> ExecutionStatus {
        match self.execution.resume(syscalls) {
            ExecutionStatus::Trapped { message }
                if message == self.limits.describe_fuel_limit() =>
            {
                ExecutionStatus::Trapped { message: format!("{message}. {BACKGROUND_HINT}") }
            }
            status => status,
        }
    }
}
