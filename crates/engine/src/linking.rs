//! Turns untrusted bytes into a linked module with a checked manifest.

use std::{
    pin::pin,
    rc::Rc,
    sync::{Arc, LazyLock, OnceLock},
    task::Poll,
};

use vatwork_abi::{Manifest, ModuleHash, limits::MAX_MODULE_BYTES};
use vatwork_types::{
    engine::{Execution, ExecutionLimits, ExecutionStatus, SyscallFlow, SyscallHandler},
    hash_module,
    manifest::decode_manifest,
};
use wasmtime::{InstancePre, Linker, Result, bail};

use crate::{
    execution::{FiberExecution, poll_once},
    imports::{GuestContext, create_linker},
    instance::{EntryPoint, GuestInstance},
    instrument::instrument_module,
    machine_code::{ENGINE, cache::CodeCache, compile_uncached},
    memory_image::MemoryImage,
};

static LINKER: LazyLock<Linker<GuestContext>> =
    LazyLock::new(|| create_linker(&ENGINE).expect("import names are distinct"));

/// Bytes are not a Vatwork component.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid module: {message}")]
pub struct InvalidModule {
    pub message: String,
}

/// Machine code with its imports resolved.
pub(crate) struct LinkedModule {
    pub hash: ModuleHash,
    pub template: InstancePre<GuestContext>,
    pub global_names: Vec<String>,
    /// Captured from the first instance.
    pub initial_memory: OnceLock<Arc<MemoryImage>>,
}

impl LinkedModule {
    pub fn create_instance(&self) -> Result<Box<GuestInstance>> {
        let mut instantiation = pin!(GuestInstance::new(self));
        loop {
            if let Poll::Ready(instance) = poll_once(instantiation.as_mut()) {
                return instance;
            }
        }
    }

    pub fn get_resident_bytes(&self) -> usize {
        let code = self.template.module().image_range();
        code.end.addr() - code.start.addr()
            + self.initial_memory.get().map_or(0, |image| image.data.len())
    }
}

pub(crate) struct CompiledModule {
    pub linked: LinkedModule,
    pub manifest: Arc<Manifest>,
}

/// Validates and compiles `wasm`, and returns its manifest.
pub fn describe_module(wasm: &[u8]) -> Result<Manifest, InvalidModule> {
    compile_module(wasm, None).map(|module| Arc::unwrap_or_clone(module.manifest))
}

pub(crate) fn compile_module(
    wasm: &[u8],
    code_cache: Option<&CodeCache>,
) -> Result<CompiledModule, InvalidModule> {
    link_module(wasm, code_cache)
        .and_then(|linked| check_overflow_traps(&linked).map(|()| linked))
        .and_then(|linked| Ok(CompiledModule { manifest: read_manifest(&linked)?.into(), linked }))
        .map_err(|error| InvalidModule { message: format!("{error:#}") })
}

pub(crate) fn link_module(wasm: &[u8], code_cache: Option<&CodeCache>) -> Result<LinkedModule> {
    if wasm.len() > MAX_MODULE_BYTES {
        bail!("module length={} exceeds the limit of {MAX_MODULE_BYTES} bytes", wasm.len());
    }
    if !wasmparser::Parser::is_core_wasm(wasm) {
        bail!("not a WebAssembly module: the header is missing");
    }
    let instrumented = instrument_module(wasm)?;
    let module = match code_cache {
        Some(code_cache) => code_cache.load_module(instrumented.wasm.into())?,
        None => compile_uncached(&instrumented.wasm)?,
    };
    Ok(LinkedModule {
        hash: hash_module(wasm),
        template: LINKER.instantiate_pre(&module)?,
        global_names: instrumented.global_names,
        initial_memory: OnceLock::new(),
    })
}

/// Returns the output, or the message of the trap.
fn run_export(instance: Box<GuestInstance>, entry_point: EntryPoint) -> Result<Vec<u8>, String> {
    let limits = ExecutionLimits::default();
    let mut execution =
        FiberExecution::new(instance, Rc::default(), entry_point, Vec::new(), limits);
    loop {
        match execution.resume(&mut NoSyscalls) {
            ExecutionStatus::Yielded => {}
            ExecutionStatus::Trapped { message } => return Err(message),
            ExecutionStatus::Finished { output, .. } => return Ok(output),
        }
    }
}

fn read_manifest(module: &LinkedModule) -> Result<Manifest> {
    // This export is optional, and runs the author's default functions, which may trap.
    let result = match run_export(module.create_instance()?, EntryPoint::DescribeDefaults) {
        Ok(output) => Ok(output),
        Err(_) => run_export(module.create_instance()?, EntryPoint::Describe),
    };
    match result {
        Ok(output) => decode_manifest(&output).map_err(wasmtime::Error::msg),
        Err(message) => bail!("vatwork_describe trapped: {message}"),
    }
}

/// Stable Rust cannot read `overflow-checks` at compile time, so the SDK exports an overflow.
fn check_overflow_traps(module: &LinkedModule) -> Result<()> {
    if run_export(module.create_instance()?, EntryPoint::CheckOverflow).is_ok() {
        bail!(
            "it was built without overflow checks, so it would commit wrapped integers: use `vatwork \
             build`, or set `overflow-checks = true` in the Cargo profile"
        );
    }
    Ok(())
}

struct NoSyscalls;

impl SyscallHandler for NoSyscalls {
    fn handle_syscall(&mut self, _: &[u8], _: &mut Vec<u8>) -> SyscallFlow {
        SyscallFlow::Trap { message: "syscalls are not available outside a delivery".to_owned() }
    }
}
