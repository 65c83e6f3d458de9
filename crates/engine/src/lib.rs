//! The Wasmtime sandbox: metering, memory reset and the module cache.
//!
//! A process has one [`ModuleCache`] and each kernel thread one [`WasmtimeEngine`]. Instances are
//! shared by all components of a module: after each delivery the engine restores the initial
//! memory and globals, and it refuses modules that have any other mutable state.

mod build_checks;
mod defaults;
mod engine;
mod execution;
mod host_failure;
mod imports;
mod instance;
mod instance_pool;
mod instrument;
mod linking;
mod machine_code;
mod memory_image;
mod module_cache;
pub mod toolchain;

pub use build_checks::add_overflow_section;
pub use engine::WasmtimeEngine;
pub use host_failure::{AddressSpaceError, check_address_space};
pub use instance_pool::get_instance_miss_count;
pub use linking::{InvalidModule, describe_module};
pub use machine_code::{
    COMPILER_FINGERPRINT,
    cache::{Artifact, CodeCache, CodeKey, CodeSource, WasmProvider},
};
pub use module_cache::{CompileMode, ModuleCache, lower_thread_priority};
