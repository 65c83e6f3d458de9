//! Finds the Rust toolchain that compiles guests.

use std::{
    env, io, iter,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

pub const WASM_TARGET: &str = "wasm32-unknown-unknown";
/// Below the user's cache directory. `scripts/setup` installs it where it does not use rustup.
const GUEST_TOOLCHAIN_DIRECTORY: &str = "vatwork/guest-toolchain/bin";

#[derive(Debug, thiserror::Error)]
pub enum ToolchainError {
    #[error(
        "cannot run rustc (install Rust {} or later from https://rustup.rs)",
        env!("CARGO_PKG_RUST_VERSION")
    )]
    MissingCompiler(#[from] io::Error),
    #[error("Rust's Wasm target is not installed: run `rustup target add {WASM_TARGET}`")]
    MissingTarget,
    #[error(transparent)]
    InvalidSearchPath(#[from] env::JoinPathsError),
}

/// Returns a command that runs `program` from a toolchain that has [`WASM_TARGET`].
pub fn create_guest_command(program: &str) -> Result<Command, ToolchainError> {
    let mut command = Command::new(program);
    let arguments = ["--print=target-libdir", "--target", WASM_TARGET];
    let output = Command::new("rustc").args(arguments).stderr(Stdio::inherit()).output()?;
    if Path::new(String::from_utf8_lossy(&output.stdout).trim_end_matches('\n')).is_dir() {
        return Ok(command);
    }
    let cache_directory = env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let toolchain = cache_directory
        .or_else(|| Some(env::home_dir()?.join(".cache")))
        .map(|directory| directory.join(GUEST_TOOLCHAIN_DIRECTORY))
        .filter(|directory| directory.is_dir())
        .ok_or(ToolchainError::MissingTarget)?;
    let search_path = env::var_os("PATH").unwrap_or_default();
    let directories = iter::once(toolchain).chain(env::split_paths(&search_path));
    command.env("PATH", env::join_paths(directories)?);
    Ok(command)
}
