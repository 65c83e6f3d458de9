//! The Wasmtime sandbox: metering, memory reset and the module cache.
//!
//! A process has one [`ModuleCache`] and each kernel thread one [`WasmtimeEngine`]. Instances are
//! shared by all components of a module: after each delivery the engine restores the initial
//! memory and globals, and it refuses modules that have any other mutable state.

mod cache;
mod code_cache;
mod code_files;
mod compile;
mod compile_cost;
mod compiler;
mod engine;
mod execution;
mod imports;
mod instance;
mod instrument;
mod memory_image;
mod redundant_marks;
mod write_barrier;

pub use cache::{CompileMode, ModuleCache, lower_thread_priority};
pub use code_cache::{Artifact, CodeCache, CodeKey, CodeSource, WasmProvider};
pub use compile::{InvalidModule, describe_module};
pub use compiler::COMPILER_FINGERPRINT;
pub use engine::WasmtimeEngine;
