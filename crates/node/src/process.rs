//! Process-wide resources: the pid file and the file descriptor limit.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::Path,
};

use anyhow::{Context, bail};
use rustix::{
    fs::{FlockOperation, fcntl_lock},
    io::Errno,
    process::{Flock, FlockType, Pid, Resource, Rlimit, fcntl_getlk, getrlimit, setrlimit},
};
use vatwork_gateway::ConnectionLimits;

const PID_FILE_NAME: &str = "pid";

/// Exclusive ownership of a data directory: a POSIX record lock on its pid file. The operating
/// system releases the lock when the process ends, so it is never stale.
pub(crate) struct DirectoryLock(File);

impl DirectoryLock {
    pub(crate) fn acquire(data_directory: &Path) -> anyhow::Result<Self> {
        let describe_failure = || format!("cannot lock data_dir={data_directory:?}");
        let mut file = open_pid_file(data_directory).with_context(describe_failure)?;
        match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::AGAIN | Errno::ACCESS) => {
                let owner = io::read_to_string(&file).with_context(describe_failure)?;
                bail!("data_dir={data_directory:?} is in use by pid={}", owner.trim())
            }
            result => result.with_context(describe_failure)?,
        }
        let line = format!("{}\n", std::process::id());
        file.set_len(0)
            .and_then(|()| file.write_all(line.as_bytes()))
            .with_context(describe_failure)?;
        Ok(Self(file))
    }
}

impl Drop for DirectoryLock {
    /// Empties the file, so that no script signals a reused process ID.
    fn drop(&mut self) {
        if let Err(error) = self.0.set_len(0) {
            tracing::warn!(%error, "cannot truncate the pid file");
        }
    }
}

fn open_pid_file(data_directory: &Path) -> io::Result<File> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(data_directory)?;
    let path = data_directory.join(PID_FILE_NAME);
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// The node process that owns `data_directory`, if any.
///
/// The owner must not call this: closing any descriptor of the pid file would release its lock.
pub fn find_directory_owner(data_directory: &Path) -> Option<Pid> {
    let file = File::open(data_directory.join(PID_FILE_NAME)).ok()?;
    fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)).ok()??.pid
}

/// How many connections the current limit on open files allows.
pub(crate) fn compute_connection_limits() -> ConnectionLimits {
    let file_limit = getrlimit(Resource::Nofile).current;
    ConnectionLimits::from_file_limit(file_limit.map_or(usize::MAX, |limit| limit as usize))
}

/// Raises the soft limit on open files, often 1,024, to the hard limit.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, ?maximum, "cannot raise the limit on open files");
    }
}
