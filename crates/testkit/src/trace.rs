//! Records what crosses the guest ABI, including deliveries that never commit.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use bytes::Bytes;
use vatwork_abi::{Delivery, Manifest, ModuleHash, Syscall, SyscallResult};
use vatwork_engine::WasmtimeEngine;
use vatwork_types::engine::{
    Engine, Execution, ExecutionLimits, ExecutionStatus, GuestModule, ModuleStatus, SyscallFlow,
    SyscallHandler,
};

use crate::{TestCluster, guest_clock::TimedExecution};

/// One execution of a delivery, whether or not it finished or committed.
#[derive(Clone, Debug)]
pub struct DeliveryTrace {
    pub delivery: Delivery,
    pub syscalls: Vec<(Syscall, SyscallResult)>,
    /// About one unit for each Wasm instruction. `None` unless the guest returned.
    pub fuel_used: Option<u64>,
}

/// `None` until tracing starts.
pub(crate) type TraceBuffer = Rc<RefCell<Option<Vec<Rc<RefCell<DeliveryTrace>>>>>>;

impl TestCluster {
    /// Records every delivery that begins from now on, discarding any earlier records.
    pub fn start_tracing(&mut self) {
        self.trace.replace(Some(Vec::new()));
    }

    /// The deliveries since [`start_tracing`](Self::start_tracing), in the order that they began.
    pub fn get_trace(&self) -> Vec<DeliveryTrace> {
        self.trace.borrow().iter().flatten().map(|trace| trace.borrow().clone()).collect()
    }
}

/// Wraps an engine, a module, an execution or a syscall handler.
pub(crate) struct Tracing<Inner, Destination> {
    inner: Inner,
    destination: Destination,
}

pub(crate) type TracingEngine = Tracing<WasmtimeEngine, TraceBuffer>;

impl<Inner, Destination> Tracing<Inner, Destination> {
    pub fn new(inner: Inner, destination: Destination) -> Self {
        Self { inner, destination }
    }
}

impl Engine for TracingEngine {
    fn prepare_module(&self, module: ModuleHash, wasm: Bytes) {
        self.inner.prepare_module(module, wasm);
    }

    fn get_module_status(&self, module: ModuleHash) -> ModuleStatus {
        match self.inner.get_module_status(module) {
            ModuleStatus::Ready(module) => {
                ModuleStatus::Ready(Rc::new(Tracing::new(module, self.destination.clone())))
            }
            status => status,
        }
    }
}

impl GuestModule for Tracing<Rc<dyn GuestModule>, TraceBuffer> {
    fn get_manifest(&self) -> &Arc<Manifest> {
        self.inner.get_manifest()
    }

    fn begin_execution(&self, input: Vec<u8>, limits: ExecutionLimits) -> Box<dyn Execution> {
        let trace = self.destination.borrow_mut().as_mut().map(|traces| {
            let delivery = postcard::from_bytes(&input).expect("the kernel encodes a Delivery");
            let trace = DeliveryTrace { delivery, syscalls: Vec::new(), fuel_used: None };
            let trace = Rc::new(RefCell::new(trace));
            traces.push(trace.clone());
            trace
        });
        let execution: Box<dyn Execution> =
            Box::new(TimedExecution(self.inner.begin_execution(input, limits)));
        match trace {
            Some(trace) => Box::new(Tracing::new(execution, trace)),
            None => execution,
        }
    }
}

impl Execution for Tracing<Box<dyn Execution>, Rc<RefCell<DeliveryTrace>>> {
    fn resume(&mut self, syscalls: &mut dyn SyscallHandler) -> ExecutionStatus {
        let trace = &mut *self.destination.borrow_mut();
        let status = self.inner.resume(&mut Tracing::new(syscalls, &mut *trace));
        if let ExecutionStatus::Finished { fuel_used, .. } = status {
            trace.fuel_used = Some(fuel_used);
        }
        status
    }
}

impl SyscallHandler for Tracing<&mut (dyn SyscallHandler + '_), &mut DeliveryTrace> {
    fn handle_syscall(&mut self, request: &[u8], response: &mut Vec<u8>) -> SyscallFlow {
        let flow = self.inner.handle_syscall(request, response);
        let decoded = postcard::from_bytes(request).ok().zip(postcard::from_bytes(response).ok());
        self.destination.syscalls.extend(decoded);
        flow
    }
}
