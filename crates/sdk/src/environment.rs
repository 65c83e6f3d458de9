//! Facts about the running delivery, logging and exit.

use std::cell::Cell;

use vatwork_abi::{Incarnation, LocalName, LogLevel, Syscall, SyscallResult};

use crate::runtime::host::{invoke_syscall, report_abi_mismatch};

#[derive(Clone, Copy)]
pub(crate) struct Environment {
    pub incarnation: Incarnation,
    pub unix_time_us: u64,
    pub root: LocalName,
    pub root_kind: &'static str,
}

thread_local! {
    static ENVIRONMENT: Cell<Option<Environment>> = const { Cell::new(None) };
}

impl Environment {
    pub fn install(self) {
        ENVIRONMENT.set(Some(self));
    }
}

/// Outside a delivery, the only code of the author that runs is that of fields' defaults.
pub(crate) fn get_environment() -> Environment {
    ENVIRONMENT.get().expect("a default must not depend on the delivery")
}

/// 1 after spawn, plus 1 for each upgrade.
pub fn get_incarnation() -> Incarnation {
    get_environment().incarnation
}

/// Changes whenever this component's state may have been rewound: by a restore from a backup, or by
/// a forced recovery of its shard. Compare generations only for equality.
pub fn get_generation() -> u32 {
    let SyscallResult::Count(generation) = invoke_syscall(Syscall::GetGeneration) else {
        report_abi_mismatch()
    };
    generation as u32
}

/// The leader's wall clock when this delivery began. It can move backwards between deliveries.
pub fn get_unix_time_us() -> u64 {
    get_environment().unix_time_us
}

/// Terminates this component when the delivery commits, after the delivery's other effects.
pub fn exit(reason: impl Into<String>) {
    invoke_syscall(Syscall::Exit { reason: reason.into() });
}

/// Appends a log record, which commits or rolls back with the delivery.
pub fn write_log(level: LogLevel, message: String) {
    invoke_syscall(Syscall::Log { level, message });
}

/// Formats a log record of level `Debug`.
#[macro_export]
macro_rules! debug {
    ($($format:tt)+) => { $crate::write_log($crate::LogLevel::Debug, format!($($format)+)) };
}

/// Formats a log record of level `Info`.
#[macro_export]
macro_rules! info {
    ($($format:tt)+) => { $crate::write_log($crate::LogLevel::Info, format!($($format)+)) };
}

/// Formats a log record of level `Warn`.
#[macro_export]
macro_rules! warn {
    ($($format:tt)+) => { $crate::write_log($crate::LogLevel::Warn, format!($($format)+)) };
}

/// Formats a log record of level `Error`.
#[macro_export]
macro_rules! error {
    ($($format:tt)+) => { $crate::write_log($crate::LogLevel::Error, format!($($format)+)) };
}
