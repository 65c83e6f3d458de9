//! The kernel's view of the sandbox. The engine moves encoded ABI envelopes without reading them.

use std::sync::Arc;

use bytes::Bytes;
use vatwork_abi::{Manifest, ModuleHash};

/// Runs guest code for the kernels of one thread.
pub trait Engine {
    /// Starts compiling `wasm` off this thread, unless `module` is already known.
    fn prepare_module(&self, module: ModuleHash, wasm: Bytes);

    /// A hint that some node is about to prepare `wasm`. It changes no status.
    fn precompile_module(&self, _wasm: Bytes) {}

    /// Never blocks. A caller polls this while the module is `Compiling`.
    fn get_module_status(&self, module: ModuleHash) -> ModuleStatus;

    /// Frees the instances that are kept only to start later deliveries sooner.
    fn release_idle_instances(&self) {}
}

#[derive(Clone)]
pub enum ModuleStatus {
    /// Never prepared, or evicted from the cache.
    Unknown,
    Compiling,
    Ready(std::rc::Rc<dyn GuestModule>),
    /// The bytes are not a component. The result is the same on every node.
    Invalid {
        message: String,
        /// Present if the module describes itself, but must not run.
        manifest: Option<Arc<Manifest>>,
    },
}

/// A compiled module. It stays usable for as long as it is held.
pub trait GuestModule {
    fn get_manifest(&self) -> &Arc<Manifest>;

    /// Sets up one delivery on the module's initial memory. No guest code runs until `resume`.
    fn begin_execution(&self, delivery: Vec<u8>, limits: ExecutionLimits) -> Box<dyn Execution>;
}

/// A delivery in progress. Dropping it cancels the delivery.
pub trait Execution {
    /// Runs until the guest finishes, traps or yields. Call it again only after `Yielded`.
    fn resume(&mut self, syscalls: &mut dyn SyscallHandler) -> ExecutionStatus;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExecutionStatus {
    /// `output` is what the guest wrote: an encoded `Completion`, if the guest is well-formed.
    Finished {
        output: Vec<u8>,
        fuel_used: u64,
    },
    Trapped {
        message: String,
    },
    /// The guest used `slice_fuel`, or the handler returned [`SyscallFlow::Yield`].
    Yielded,
}

pub trait SyscallHandler {
    /// Performs the encoded `Syscall` in `request`, which is untrusted, and appends the encoded
    /// `SyscallResult` to the empty `response`.
    fn handle_syscall(&mut self, request: &[u8], response: &mut Vec<u8>) -> SyscallFlow;
}

/// What the execution does after a syscall.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SyscallFlow {
    Continue,
    /// Yield the thread. The guest receives the response at the next `resume`.
    Yield,
    Trap {
        message: String,
    },
}

/// Limits of one delivery. One unit of fuel is about one Wasm instruction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExecutionLimits {
    pub total_fuel: u64,
    pub slice_fuel: u64,
    pub memory_bytes: usize,
}

impl ExecutionLimits {
    /// The message of the trap that ends a delivery at `total_fuel`.
    pub fn describe_fuel_limit(&self) -> String {
        format!("out of fuel: the limit is total_fuel={}", self.total_fuel)
    }
}

impl Default for ExecutionLimits {
    fn default() -> Self {
        Self { total_fuel: 1_000_000_000, slice_fuel: 1_000_000, memory_bytes: 32 << 20 }
    }
}
