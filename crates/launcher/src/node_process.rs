//! The operating-system process of one local node.
//!
//! The lock on the node's pid file is the only record of whether it runs, so a signal never
//! reaches an unrelated process that reused the ID.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::{
    io::Errno,
    process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid},
};
use vatwork_node::find_directory_owner;

const PROCESS_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const REPORTED_LOG_LINE_COUNT: usize = 20;

pub(crate) struct NodeProcess {
    directory: PathBuf,
    state: Mutex<ProcessState>,
}

#[derive(Default)]
struct ProcessState {
    /// Present if this launcher started the process and has not stopped it.
    child: Option<Child>,
    is_paused: bool,
}

impl NodeProcess {
    pub(crate) fn new(directory: PathBuf) -> Self {
        Self { directory, state: Mutex::default() }
    }

    pub(crate) fn get_pid(&self) -> Option<Pid> {
        find_directory_owner(&self.directory)
    }

    pub(crate) fn get_log_path(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.state.lock().is_paused
    }

    /// The node's standard input is a pipe, whose closure stops it unless it was detached. So no
    /// node outlives a launcher that was killed.
    pub(crate) fn spawn_command(&self, command: &mut Command) -> Result<()> {
        self.wait_until_exited()?;
        let log = File::options().create(true).append(true).open(self.get_log_path())?;
        command.arg("--supervised").stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        let child = command
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot run binary={:?}", command.get_program()))?;
        *self.state.lock() = ProcessState { child: Some(child), is_paused: false };
        Ok(())
    }

    pub(crate) fn detach_child(&self) {
        if let Some(mut stdin) = self.state.lock().child.take().and_then(|child| child.stdin) {
            // This fails only if the node has already exited.
            let _ = stdin.write_all(b"\n");
        }
    }

    /// Does nothing if the node is not running.
    pub(crate) fn send_signal(&self, signal: Signal) -> Result<()> {
        let Some(pid) = self.get_pid() else { return Ok(()) };
        let mut state = self.state.lock();
        match kill_process(pid, signal) {
            Err(Errno::SRCH) => return Ok(()),
            result => result.with_context(|| format!("cannot send {signal:?} to pid={pid}"))?,
        }
        state.is_paused = signal == Signal::STOP;
        if state.is_paused && state.child.is_some() {
            let events = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(pid), events)?;
        }
        Ok(())
    }

    /// Whether the process has exited by itself with code 0, as a removed node does. Any other
    /// exit that this launcher did not cause is an error that quotes the log.
    fn has_exited_cleanly(&self) -> Result<bool> {
        let status = self.state.lock().child.as_mut().map(Child::try_wait).transpose()?;
        let Some(status) = status.flatten() else { return Ok(false) };
        ensure!(status.success(), "node process ended with {status}; {}", self.quote_log());
        Ok(true)
    }

    /// False for a node that was stopped, paused or removed on purpose.
    pub(crate) fn is_expected_to_respond(&self) -> Result<bool> {
        if self.has_exited_cleanly()? {
            return Ok(false);
        }
        let state = self.state.lock();
        Ok(!state.is_paused && (state.child.is_some() || self.get_pid().is_some()))
    }

    /// Whether the node is down, and this launcher has not started it.
    pub(crate) fn needs_start(&self) -> bool {
        !self.has_child() && self.get_pid().is_none()
    }

    fn has_child(&self) -> bool {
        self.state.lock().child.is_some()
    }

    /// Does nothing unless this launcher started the process.
    pub(crate) fn wait_until_started(&self) -> Result<()> {
        self.wait_until("start", || {
            Ok(!self.has_child() || self.has_exited_cleanly()? || self.get_pid().is_some())
        })
    }

    pub(crate) fn wait_until_exited(&self) -> Result<()> {
        self.wait_until("exit", || Ok(self.get_pid().is_none()))?;
        if let Some(mut child) = self.state.lock().child.take() {
            child.wait()?;
        }
        Ok(())
    }

    fn wait_until(&self, event: &str, has_occurred: impl Fn() -> Result<bool>) -> Result<()> {
        let start_time = Instant::now();
        while !has_occurred()? {
            ensure!(
                start_time.elapsed() < PROCESS_TIMEOUT,
                "node process did not {event} within timeout={PROCESS_TIMEOUT:?}; {}",
                self.quote_log()
            );
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    pub(crate) fn quote_log(&self) -> String {
        let path = self.get_log_path();
        let text = fs::read_to_string(&path).unwrap_or_else(|error| error.to_string());
        let mut lines: Vec<&str> = text.lines().rev().take(REPORTED_LOG_LINE_COUNT).collect();
        lines.reverse();
        format!("end of log={path:?}:\n{}", lines.join("\n"))
    }
}
