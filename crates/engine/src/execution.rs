//! One delivery, run on a fiber so that it can yield.

use std::{
    pin::Pin,
    rc::Rc,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use parking_lot::Mutex;
use vatwork_types::engine::{
    Execution, ExecutionLimits, ExecutionStatus, SyscallFlow, SyscallHandler,
};
use wasmtime::Trap;

use crate::{
    imports::SharedBuffers,
    instance::{EntryPoint, GuestInstance, InstancePool},
};

/// Fuel for one syscall, on top of one unit for each byte of its request and result.
const SYSCALL_FUEL: u64 = 2_000;

type CallFuture = Pin<Box<dyn Future<Output = (Box<GuestInstance>, wasmtime::Result<u64>)>>>;

pub(crate) struct FiberExecution {
    call: CallFuture,
    buffers: Arc<Mutex<SharedBuffers>>,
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
        limits: ExecutionLimits,
    ) -> Self {
        let buffers = instance.get_buffers();
        let call = Box::pin(async move {
            let result = instance.call_export(entry_point, input, limits).await;
            (instance, result)
        });
        Self { call, buffers, pool, limits, syscall_fuel: 0 }
    }

    fn finish_call(&self, result: wasmtime::Result<u64>) -> ExecutionStatus {
        match (result, self.buffers.lock().output.take()) {
            (Ok(instruction_fuel), Some(output)) => ExecutionStatus::Finished {
                output,
                fuel_used: instruction_fuel + self.syscall_fuel,
            },
            (Ok(_), None) => ExecutionStatus::Trapped {
                message: "the guest returned without calling write_output".to_owned(),
            },
            (Err(error), _) if error.downcast_ref() == Some(&Trap::OutOfFuel) => {
                self.create_fuel_trap()
            }
            (Err(error), _) => ExecutionStatus::Trapped { message: format!("{error:#}") },
        }
    }

    fn create_fuel_trap(&self) -> ExecutionStatus {
        let message = format!("out of fuel: the limit is total_fuel={}", self.limits.total_fuel);
        ExecutionStatus::Trapped { message }
    }
}

impl Execution for FiberExecution {
    fn resume(&mut self, syscalls: &mut dyn SyscallHandler) -> ExecutionStatus {
        let slice_end_fuel = self.syscall_fuel.saturating_add(self.limits.slice_fuel);
        loop {
            if let Poll::Ready((instance, result)) = poll_once(self.call.as_mut()) {
                let status = self.finish_call(result);
                self.pool.release_instance(instance);
                return status;
            }
            let buffers = &mut *self.buffers.lock();
            if !std::mem::take(&mut buffers.has_request) {
                return ExecutionStatus::Yielded;
            }
            buffers.input.clear();
            let flow = syscalls.handle_syscall(&buffers.request, &mut buffers.input);
            self.syscall_fuel +=
                SYSCALL_FUEL + (buffers.request.len() + buffers.input.len()) as u64;
            match flow {
                SyscallFlow::Trap { message } => return ExecutionStatus::Trapped { message },
                _ if self.syscall_fuel > self.limits.total_fuel => return self.create_fuel_trap(),
                SyscallFlow::Continue if self.syscall_fuel < slice_end_fuel => {}
                SyscallFlow::Continue | SyscallFlow::Yield => return ExecutionStatus::Yielded,
            }
        }
    }
}

/// Wasmtime's futures wait for nothing but the next poll, so they need no waker.
pub(crate) fn poll_once<F: Future + ?Sized>(future: Pin<&mut F>) -> Poll<F::Output> {
    future.poll(&mut Context::from_waker(Waker::noop()))
}
