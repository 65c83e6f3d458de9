//! Replaces the process with a new run of the same command, so that neither a repair nor a switch of
//! binaries needs a supervisor.

use std::{
    env,
    io::{self, Read},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    sync::{
        LazyLock,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use vatwork_storage::rocks::{exit_immediately, set_damage_handler};

use crate::monitoring::logging::flush_log;
use crate::signals::is_shutdown_requested;
use crate::switch::continuation::{CONTINUATION_VARIABLE, Continuation};

/// Both variables pass state from one run to the next, and are not settings.
const RESTART_COUNT_VARIABLE: &str = "VATWORK_INTERNAL_RESTART_COUNT";
const DETACHED_VARIABLE: &str = "VATWORK_INTERNAL_IS_DETACHED";
/// After this many consecutive runs that are shorter than [`STABLE_UPTIME`], the node exits.
const MAX_RESTART_COUNT: u32 = 5;
const STABLE_UPTIME: Duration = Duration::from_secs(60);

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
/// Whether the supervisor has let the node outlive it.
static IS_DETACHED: AtomicBool = AtomicBool::new(false);

/// Exits the process if standard input ends before its first byte. A launcher holds the other end
/// of the pipe, and writes a byte to let the node outlive it.
pub(crate) fn exit_with_supervisor() {
    if env::var_os(DETACHED_VARIABLE).is_some() {
        return;
    }
    std::thread::spawn(|| {
        if io::stdin().read_exact(&mut [0]).is_err() {
            tracing::warn!("stopping because the supervising process has exited");
            flush_log();
            exit_immediately(1);
        }
        IS_DETACHED.store(true, Ordering::Relaxed);
    });
}

/// A read that meets damage cannot return, so it restarts the node, whose start repairs the store.
pub(crate) fn restart_on_damage() {
    LazyLock::force(&START_TIME);
    set_damage_handler(restart_process);
}

/// Keeps the process ID and the standard streams. Returns only if it cannot restart, or if a
/// shutdown has been requested.
pub(crate) fn restart_process() {
    if is_shutdown_requested() {
        return;
    }
    let restart_count = env::var(RESTART_COUNT_VARIABLE).ok().and_then(|text| text.parse().ok());
    let restart_count = restart_count.filter(|_| START_TIME.elapsed() < STABLE_UPTIME).unwrap_or(0);
    if restart_count >= MAX_RESTART_COUNT {
        return tracing::error!(restart_count, "the store is damaged again after each repair");
    }
    tracing::warn!("restarting to repair the store");
    // On Linux the path ends with " (deleted)" once another build has been installed.
    let program = env::current_exe().ok().filter(|path| path.exists());
    let program = program.unwrap_or_else(|| PathBuf::from("/proc/self/exe"));
    let error = execute_program(&program, restart_count + 1, None);
    tracing::error!(%error, "cannot restart");
}

/// Replaces the process by `program` with the same arguments.
pub(crate) fn execute_program(
    program: &Path,
    restart_count: u32,
    continuation: Option<&Continuation>,
) -> io::Error {
    let mut command = Command::new(program);
    let mut arguments = env::args_os();
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    command.env(RESTART_COUNT_VARIABLE, restart_count.to_string());
    match continuation {
        Some(continuation) => command.env(CONTINUATION_VARIABLE, continuation.to_json()),
        None => command.env_remove(CONTINUATION_VARIABLE),
    };
    if IS_DETACHED.load(Ordering::Relaxed) {
        command.env(DETACHED_VARIABLE, "1");
    }
    flush_log();
    command.exec()
}
