//! Wasmtime's settings, and the translation of instrumented Wasm to serialized machine code.

pub mod cache;
mod compile_cost;
mod file_writer;
mod files;

use std::{
    hash::{Hash, Hasher},
    num::NonZeroUsize,
    sync::LazyLock,
};

use wasmtime::{Config, Engine, Module, Result};

use crate::machine_code::compile_cost::check_compile_cost;

const MAX_WASM_STACK_BYTES: usize = 512 << 10;
const MAX_THREADS_PER_MODULE: usize = 8;
/// They speed up only a few SIMD instructions, and would keep nodes from sharing machine code.
const UNUSED_X86_FEATURES: [&str; 7] = [
    "has_avx_vnni",
    "has_avx512bitalg",
    "has_avx512dq",
    "has_avx512f",
    "has_avx512vbmi",
    "has_avx512vl",
    "has_avx512vnni",
];

/// Runs all guests, and compiles nothing.
pub(crate) static ENGINE: LazyLock<Engine> = LazyLock::new(create_engine);

/// Equal in two processes if each can run the other's machine code. It covers Wasmtime's version,
/// its settings and the processor features in use.
pub static COMPILER_FINGERPRINT: LazyLock<[u8; 32]> = LazyLock::new(|| {
    let mut hasher = FingerprintHasher::default();
    ENGINE.precompile_compatibility_hash().hash(&mut hasher);
    hasher.0.finalize().into()
});

#[derive(Default)]
struct FingerprintHasher(blake3::Hasher);

impl Hasher for FingerprintHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    fn finish(&self) -> u64 {
        unreachable!("the fingerprint is the whole hash")
    }
}

#[expect(unsafe_code, reason = "Wasmtime cannot tell which compiler flags are harmless")]
fn create_engine() -> Engine {
    let mut config = Config::new();
    config
        .consume_fuel(true)
        .max_wasm_stack(MAX_WASM_STACK_BYTES)
        .async_stack_size(2 * MAX_WASM_STACK_BYTES)
        .wasm_memory64(false)
        .wasm_relaxed_simd(false)
        .wasm_backtrace_max_frames(None)
        .generate_address_map(false)
        // Copy-on-write images cost a file descriptor for each module, and instances are reused.
        .memory_init_cow(false);
    if cfg!(target_arch = "x86_64") {
        for feature in UNUSED_X86_FEATURES {
            // SAFETY: code that avoids a processor feature runs with or without it.
            unsafe { config.cranelift_flag_set(feature, "false") };
        }
    }
    Engine::new(&config).expect("the Wasmtime configuration is constant")
}

/// Compiles `wasm` on up to `core_count` new threads, which inherit the caller's priority.
pub(crate) fn generate_code(wasm: &[u8], core_count: NonZeroUsize) -> Result<Vec<u8>> {
    let thread_count = check_compile_cost(wasm)?.min(core_count.get()).min(MAX_THREADS_PER_MODULE);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build();
    // An engine keeps the compiler's working memory until it is dropped.
    pool.expect("cannot spawn compiler threads").install(|| create_engine().precompile_module(wasm))
}

/// # Safety
///
/// `code` must be an unchanged result of [`generate_code`], in any process.
#[expect(unsafe_code, reason = "Wasmtime cannot validate machine code")]
pub(crate) unsafe fn load_code(code: &[u8]) -> Result<Module> {
    // SAFETY: the caller's condition is Wasmtime's.
    unsafe { Module::deserialize(&ENGINE, code) }
}

/// Compiles and loads `wasm` without any cache.
#[expect(unsafe_code, reason = "Wasmtime cannot validate machine code")]
pub(crate) fn compile_uncached(wasm: &[u8]) -> Result<Module> {
    let core_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let code = generate_code(wasm, core_count)?;
    // SAFETY: `code` was just generated.
    unsafe { load_code(&code) }
}
