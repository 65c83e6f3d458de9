//! Unix times in microseconds, as archives and reports hold them.

use std::{
    fmt::Display,
    time::{Duration, UNIX_EPOCH},
};

pub fn get_unix_time_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// RFC 3339 in UTC, rounded down to milliseconds.
pub fn format_time(unix_time_us: u64) -> impl Display {
    /// RFC 3339 ends with the year 9999.
    const MAX_UNIX_TIME: Duration = Duration::from_secs(253_402_300_799);
    humantime::format_rfc3339_millis(
        UNIX_EPOCH + Duration::from_micros(unix_time_us).min(MAX_UNIX_TIME),
    )
}
