//! The guest side of the ABI: memory, host calls, dispatch and the manifest.

#[cfg(target_arch = "wasm32")]
mod allocator;
pub mod component;
pub mod dispatch;
pub mod host;
mod input;
