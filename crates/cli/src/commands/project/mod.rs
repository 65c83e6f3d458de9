//! The commands of component authors, which need no cluster.

pub mod build;
pub mod new;
mod sdk;

use std::{fs, path::Path};

use anyhow::{Context, Result};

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
