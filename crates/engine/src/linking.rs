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
    manifest::{decode_manifest, describe_old_module, is_of_old_sdk},
};
use wasmtime::{InstancePre, Linker, Result, bail};

use crate::{
    build_checks::check_build,
    defaults::DefaultCollector,
    execution::{FiberExecution, poll_once},
    host_failure::describe_guest_error,
    imports::{GuestContext, create_linker},
    instance::{EntryPoint, GuestInstance},
    instrument::instrument_module,
    machine_code::{ENGINE, cache::CodeCache, compile_uncached},
    memory_image::MemoryImage,
};

/// Each costs one more run of `vatwork_describe_defaults`.
const MAX_TRAPPING_DEFAULT_COUNT: usize = 128;

static LINKER: LazyLock<Linker<GuestContext>> =
    LazyLock::new(|| create_linker(&ENGINE).expect("import names are distinct"));

/// Bytes are not a Vatwork component.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid module: {message}")]
pub struct InvalidModule {
    pub message: String,
    /// Present if only the way in which the module was built is refused.
    pub manifest: Option<Arc<Manifest>>,
}

/// Machine code with its imports resolved.
pub(crate) struct LinkedModule {
    pub hash: ModuleHash,
    /// Lets an instance know whether this still exists.
    pub token: Arc<()>,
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
    let create_error =
        |error, manifest| InvalidModule { message: describe_guest_error(&error), manifest };
    let linked = link_module(wasm, code_cache).map_err(|error| create_error(error, None))?;
    let manifest = Arc::new(read_manifest(&linked).map_err(|error| create_error(error, None))?);
    match check_overflow_traps(&linked).and_then(|()| check_build(wasm, manifest.layouts.as_ref()))
    {
        Ok(()) => Ok(CompiledModule { linked, manifest }),
        Err(error) => Err(create_error(error, Some(manifest))),
    }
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
        token: Arc::default(),
        template: LINKER.instantiate_pre(&module)?,
        global_names: instrumented.global_names,
        initial_memory: OnceLock::new(),
    })
}

/// Returns the output, or the message of the trap.
fn run_export(
    instance: Box<GuestInstance>,
    entry_point: EntryPoint,
    syscalls: &mut dyn SyscallHandler,
) -> Result<Vec<u8>, String> {
    let limits = ExecutionLimits::default();
    let mut execution =
        FiberExecution::new(instance, Rc::default(), entry_point, Vec::new(), limits);
    loop {
        match execution.resume(syscalls) {
            ExecutionStatus::Yielded => {}
            ExecutionStatus::Trapped { message } => return Err(message),
            ExecutionStatus::Finished { output, .. } => return Ok(output),
        }
    }
}

/// Runs the optional export that evaluates the author's default functions. After a trap in one of
/// them, it starts again for the rest. `None` if the export is missing or traps elsewhere.
fn describe_defaults(
    module: &LinkedModule,
    defaults: &mut DefaultCollector,
) -> Result<Option<Vec<u8>>> {
    for _ in 0..=MAX_TRAPPING_DEFAULT_COUNT {
        let result = run_export(module.create_instance()?, EntryPoint::DescribeDefaults, defaults);
        if !defaults.abandon_running_default() {
            return Ok(result.ok());
        }
    }
    bail!(
        "the defaults of more than field_count={MAX_TRAPPING_DEFAULT_COUNT} fields trap outside a \
         delivery: use constant defaults or `Option`"
    )
}

fn read_manifest(module: &LinkedModule) -> Result<Manifest> {
    let mut defaults = DefaultCollector::default();
    let result = match describe_defaults(module, &mut defaults)? {
        Some(output) => Ok(output),
        None => run_export(module.create_instance()?, EntryPoint::Describe, &mut NoSyscalls),
    };
    let mut manifest = match result {
        Ok(output) => decode_manifest(&output).map_err(wasmtime::Error::msg)?,
        Err(message) => bail!("vatwork_describe trapped: {message}"),
    };
    if is_of_old_sdk(&manifest, manifest.layouts.as_ref()) {
        bail!(describe_old_module(module.hash));
    }
    if let Some(layouts) = &mut manifest.layouts {
        defaults.declare_values(layouts);
    }
    Ok(manifest)
}

/// Stable Rust cannot read `overflow-checks` at compile time, so the SDK exports an overflow.
fn check_overflow_traps(module: &LinkedModule) -> Result<()> {
    if run_export(module.create_instance()?, EntryPoint::CheckOverflow, &mut NoSyscalls).is_ok() {
        bail!(
            "it was built without overflow checks, so it would commit wrapped integers: use `vatwork \
             build`"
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
