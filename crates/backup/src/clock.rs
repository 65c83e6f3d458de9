//! Unix times in microseconds, as archives and reports hold them.

use std::{
    fmt::Display,
    time::{Duration, UNIX_EPOCH},
};

pub fn get_unix_time_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// Within this, the command's own clock dates a cut, because the others' readings include a delay.
const MAX_CLOCK_ERROR_US: u64 = 1_000_000;

/// What to add to the command's clock to date a cut. `node_offsets_us` are the leaders' clocks minus
/// the command's. The lower median of all clocks decides, so no single one can date a cut in the
/// future, which would delete the retained cuts and misdate every later one.
pub(crate) fn choose_clock_offset_us(node_offsets_us: impl IntoIterator<Item = i64>) -> i64 {
    let mut offsets_us = Vec::from_iter(node_offsets_us.into_iter().chain([0]));
    offsets_us.sort_unstable();
    let median_us = offsets_us[(offsets_us.len() - 1) / 2];
    if median_us.unsigned_abs() <= MAX_CLOCK_ERROR_US { 0 } else { median_us }
}

/// RFC 3339 in UTC, rounded down to milliseconds.
pub fn format_time(unix_time_us: u64) -> impl Display {
    /// RFC 3339 ends with the year 9999.
    const MAX_UNIX_TIME: Duration = Duration::from_secs(253_402_300_799);
    humantime::format_rfc3339_millis(
        UNIX_EPOCH + Duration::from_micros(unix_time_us).min(MAX_UNIX_TIME),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_single_clock_dates_a_cut_in_the_future() {
        const DAY_US: i64 = 86_400_000_000;
        for (node_offsets_us, expected) in [
            (&[-300, 200, -5000][..], 0),
            (&[-DAY_US], -DAY_US),
            (&[DAY_US], 0),
            (&[-DAY_US, -DAY_US, -DAY_US], -DAY_US),
            (&[DAY_US, DAY_US, DAY_US], DAY_US),
            (&[DAY_US, 0, 0], 0),
            (&[-DAY_US, 0, 0], 0),
        ] {
            let actual = choose_clock_offset_us(node_offsets_us.iter().copied());
            assert_eq!(actual, expected, "node_offsets_us={node_offsets_us:?}");
        }
    }
}
