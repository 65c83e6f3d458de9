//! Switches a node to a *staged* binary when the cluster version rises beyond this build. See
//! `journal/design/binary-switch.md`.
//!
//! Invariant: a staged binary opens no store before the control group has committed its version.
//!
//! 1. An operator copies the binary to `vatwork.staged` in each data directory.
//! 2. Each node [runs it](preparation) beside itself, and reports its version to the controller.
//! 3. The controller raises the cluster version on request, if every node has reported it.
//! 4. A node that learns the version, from any source and at any later time, tells its peers, renames
//!    the file to `vatwork.format-VERSION`, and executes it. Its replicas [continue](continuation).
//! 5. An earlier build that a supervisor starts finds that file, and executes it too.

pub(crate) mod continuation;
mod monitor;
mod preparation;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, ensure};
use continuation::Continuation;
pub(crate) use monitor::StagingMonitor;
pub use preparation::prepare_switch;
use vatwork_host::OutdatedBuild;
use vatwork_types::format::FormatVersion;

use crate::{restart::execute_program, signals::is_shutdown_requested};

const STAGED_FILE_NAME: &str = "vatwork.staged";
/// Followed by the format version.
const ACTIVE_FILE_PREFIX: &str = "vatwork.format-";

/// Executes the staged binary if `error` says that the cluster needs a later build.
pub(crate) fn switch_outdated_build(
    data_directory: &Path,
    error: anyhow::Error,
    continuation: Option<&Continuation>,
) -> Result<()> {
    let Some(&OutdatedBuild { version, newest_version }) = error.downcast_ref() else {
        return Err(error);
    };
    activate_staged_binary(data_directory, version).context(error)?;
    tracing::info!(%version, "switching to the staged binary");
    match is_shutdown_requested() {
        true => Ok(()),
        false => execute_later_binary(data_directory, newest_version, continuation),
    }
}

/// Makes the staged binary, which must support `cluster_version`, the one that this node runs.
fn activate_staged_binary(data_directory: &Path, cluster_version: FormatVersion) -> Result<()> {
    let path = data_directory.join(STAGED_FILE_NAME);
    ensure!(path.exists(), "no binary is staged at {path:?}");
    let should_continue = |interval| {
        thread::sleep(interval);
        true
    };
    let version = preparation::run_preparation(&path, &[], should_continue)?.newest_version;
    ensure!(version >= cluster_version, "{path:?} supports only format_version={version}");
    fs::rename(&path, data_directory.join(format!("{ACTIVE_FILE_PREFIX}{version}")))
        .and_then(|()| File::open(data_directory)?.sync_all())
        .with_context(|| format!("cannot rename {path:?}"))
}

/// Replaces this process, whose build supports `own_version`, if the node has switched to a later one.
pub(crate) fn execute_later_binary(
    data_directory: &Path,
    own_version: FormatVersion,
    continuation: Option<&Continuation>,
) -> Result<()> {
    match list_active_binaries(data_directory).max() {
        Some((version, path)) if version > own_version => {
            Err(execute_program(&path, 0, continuation))
                .with_context(|| format!("cannot execute {path:?}"))
        }
        _ => Ok(()),
    }
}

/// Deletes the binaries of earlier switches, which the one that a supervisor starts has superseded.
pub(crate) fn delete_superseded_binaries(data_directory: &Path, own_version: FormatVersion) {
    for (version, path) in list_active_binaries(data_directory) {
        if version <= own_version
            && !is_own_binary(&path)
            && let Err(error) = fs::remove_file(&path)
        {
            tracing::warn!(%error, ?path, "cannot delete a superseded binary");
        }
    }
}

pub(crate) fn is_running_switched_binary(data_directory: &Path) -> bool {
    list_active_binaries(data_directory).any(|(_, path)| is_own_binary(&path))
}

fn is_own_binary(path: &Path) -> bool {
    path.canonicalize().ok() == std::env::current_exe().ok()
}

fn list_active_binaries(data_directory: &Path) -> impl Iterator<Item = (FormatVersion, PathBuf)> {
    fs::read_dir(data_directory).into_iter().flatten().flatten().filter_map(|entry| {
        let version = entry.file_name().to_str()?.strip_prefix(ACTIVE_FILE_PREFIX)?.parse().ok()?;
        Some((FormatVersion(version), entry.path()))
    })
}
