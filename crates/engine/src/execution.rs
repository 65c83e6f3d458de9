//! One delivery, run on a fiber so that it can yield.

use std::{
    pin::Pin,
    rc::Rc,
    task::{Context, Poll, Waker},
};

use vatwork_abi::limits::MAX_BODY_BYTES;
use vatwork_types::engine::{
    Execution, ExecutionLimits, ExecutionStatus, SyscallFlow, SyscallHandler,
};
use wasmtime::Trap;

use crate::{
    host_failure::describe_guest_error,
    imports::SYSCALL_HANDLER,
    instance::{EntryPoint, GuestInstance},
    instance_pool::InstancePool,
};

/// Fuel for one syscall, on top of one unit for each byte of its request and result.
const SYSCALL_FUEL: u64 = 2_000;
/// A slice is longer by this much for each byte of input, up to the size of one body. Merely
/// reading a large message would otherwise yield, which puts the message into the log.
const SLICE_FUEL_PER_INPUT_BYTE: u64 = 12;

type CallFuture = Pin<Box<dyn Future<Output = (Box<GuestInstance>, wasmtime::Result<u64>)>>>;

pub(crate) struct FiberExecution {
    call: CallFuture,
    pool: Rc<InstancePool>,
    limits: ExecutionLimits,
    /// Counted apart from instruction fuel, against the same limits: changing the store's fuel
    /// would restart its yield interval.
    syscall_fuel: u64,
}

impl FiberExecution {
    pub fn new(
        mut instance: Box<GuestInstance>,
        pool: Rc<InstancePool>,
        entry_point: EntryPoint,
        input: Vec<u8>,
        mut limits: ExecutionLimits,
    ) -> Self {
        let input_fuel = SLICE_FUEL_PER_INPUT_BYTE * input.len().min(MAX_BODY_BYTES) as u64;
        limits.slice_fuel = limits.slice_fuel.saturating_add(input_fuel);
        let call = Box::pin(async move {
            let result = instance.call_export(entry_point, input, limits).await;
            (instance, result)
        });
        Self { call, pool, limits, syscall_fuel: 0 }
    }

    fn finish_call(
        &self,
        result: wasmtime::Result<u64>,
        output: Option<Vec<u8>>,
    ) -> ExecutionStatus {
        match (result, output) {
            (Ok(instruction_fuel), Some(output)) => ExecutionStatus::Finished {
                output,
                fuel_used: instruction_fuel + self.syscall_fuel,
            },
            (Ok(_), None) => ExecutionStatus::Trapped {
                message: "the guest returned without calling write_output".to_owned(),
            },
            (Err(error), _) if error.downcast_ref() == Some(&Trap::OutOfFuel) => {
                ExecutionStatus::Trapped { message: self.limits.describe_fuel_limit() }
            }
            // A guest's own stack has no other guard than the lower bound of its memory.
            (Err(error), _) if error.downcast_ref() == Some(&Trap::MemoryOutOfBounds) => {
                let message = format!("{error:#} (in safe Rust, this is a stack overflow)");
                ExecutionStatus::Trapped { message }
            }
            (Err(error), _) => ExecutionStatus::Trapped { message: describe_guest_error(&error) },
        }
    }
}

/// Charges fuel for the syscalls of one slice.
struct MeteredHandler<'a> {
    handler: &'a mut dyn SyscallHandler,
    used_fuel: &'a mut u64,
    slice_end_fuel: u64,
    limits: &'a ExecutionLimits,
}

impl SyscallHandler for MeteredHandler<'_> {
    fn handle_syscall(&mut self, request: &[u8], response: &mut Vec<u8>) -> SyscallFlow {
        let flow = self.handler.handle_syscall(request, response);
        *self.used_fuel += SYSCALL_FUEL + (request.len() + response.len()) as u64;
        match flow {
            SyscallFlow::Trap { .. } => flow,
            _ if *self.used_fuel > self.limits.total_fuel => {
                SyscallFlow::Trap { message: self.limits.describe_fuel_limit() }
            }
            _ if *self.used_fuel >= self.slice_end_fuel => SyscallFlow::Yield,
            _ => flow,
        }
    }
}

impl Execution for FiberExecution {
    fn resume(&mut self, syscalls: &mut dyn SyscallHandler) -> ExecutionStatus {
        let mut handler = MeteredHandler {
            handler: syscalls,
            slice_end_fuel: self.syscall_fuel.saturating_add(self.limits.slice_fuel),
            used_fuel: &mut self.syscall_fuel,
            limits: &self.limits,
        };
        let poll = SYSCALL_HANDLER.set(&mut handler, || poll_once(self.call.as_mut()));
        let Poll::Ready((mut instance, result)) = poll else { return ExecutionStatus::Yielded };
        let status = self.finish_call(result, instance.take_output());
        self.pool.release_instance(instance);
        status
    }
}

/// Wasmtime's futures wait for nothing but the next poll, so they need no waker.
pub(crate) fn poll_once<F: Future + ?Sized>(future: Pin<&mut F>) -> Poll<F::Output> {
    future.poll(&mut Context::from_waker(Waker::noop()))
}
