//! The commands of component authors, which need no cluster.

pub mod build;
pub mod new;
mod sdk;
mod workspace;

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};

/// Creates the parent directories too.
fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let result = path.parent().map_or(Ok(()), fs::create_dir_all);
    result
        .and_then(|()| fs::write(path, contents))
        .with_context(|| format!("cannot write {path:?}"))
}

/// Creates `directory` with what `write_contents` writes, or on failure not at all.
fn create_directory(
    directory: &Path,
    write_contents: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    let describe_failure = || format!("cannot create {directory:?}");
    let parent = directory.parent().with_context(describe_failure)?;
    fs::create_dir_all(parent).with_context(describe_failure)?;
    let staging_directory = tempfile::tempdir_in(parent).with_context(describe_failure)?;
    let contents = staging_directory.path().join("contents");
    write_contents(&contents)?;
    fs::rename(contents, directory).with_context(describe_failure)
}

/// Returns the standard output of `command`, and lets its diagnostics through.
fn run_tool(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.stderr(Stdio::inherit()).output().with_context(|| {
        let version = env!("CARGO_PKG_RUST_VERSION");
        format!("cannot run {program} (install Rust {version} or later from https://rustup.rs)")
    })?;
    ensure!(output.status.success(), "{program} failed ({})", output.status);
    Ok(String::from_utf8(output.stdout)?.trim_end_matches('\n').to_owned())
}
