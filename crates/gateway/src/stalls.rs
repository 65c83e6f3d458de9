//! Detects pauses of this process, during which requests wait unread in its sockets.
//! See `journal/bugs/repeat-after-key-expiry.md`.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A longer gap between two ticks is a stall.
const MAX_TICK_GAP: Duration = Duration::from_millis(500);
/// The ticks after a stall within which its backlog is read. A further stall uses up only one.
const BACKLOG_TICK_COUNT: u64 = 100;

#[derive(Default)]
pub(crate) struct StallDetector(Mutex<Ticks>);

#[derive(Default)]
struct Ticks {
    count: u64,
    last_time: Option<Instant>,
    /// The number and the time of the last tick before each recent stall, oldest first.
    stalls: VecDeque<(u64, Instant)>,
}

impl Ticks {
    fn find_stall_start(&self, now: Instant) -> Option<Instant> {
        self.last_time.filter(|time| now > *time + MAX_TICK_GAP)
    }
}

impl StallDetector {
    pub async fn run_ticks(&self) -> ! {
        loop {
            self.record_tick(Instant::now());
            sleep(TICK_INTERVAL).await;
        }
    }

    fn record_tick(&self, now: Instant) {
        let ticks = &mut *self.0.lock();
        if let Some(start_time) = ticks.find_stall_start(now) {
            ticks.stalls.push_back((ticks.count, start_time));
        }
        (ticks.count, ticks.last_time) = (ticks.count + 1, Some(now));
        ticks.stalls.retain(|(number, _)| ticks.count - number <= BACKLOG_TICK_COUNT);
    }

    /// The earliest time at which a request that is read at `now` can have reached this machine.
    pub fn estimate_arrival_time(&self, now: Instant) -> Instant {
        let ticks = self.0.lock();
        let recent_start = ticks.stalls.front().map(|(_, start_time)| *start_time);
        recent_start.or(ticks.find_stall_start(now)).unwrap_or(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_dates_from_the_start_of_each_stall_whose_backlog_may_be_unread() {
        let (detector, start_time) = (StallDetector::default(), Instant::now());
        detector.record_tick(start_time);
        let now = start_time + MAX_TICK_GAP;
        assert_eq!(detector.estimate_arrival_time(now), now);

        let [resume_time, mut now] = [60, 120].map(|s| start_time + Duration::from_secs(s));
        assert_eq!(detector.estimate_arrival_time(resume_time), start_time);
        detector.record_tick(resume_time);
        for expected in [start_time; BACKLOG_TICK_COUNT as usize - 1].iter().chain([&resume_time]) {
            detector.record_tick(now);
            assert_eq!(detector.estimate_arrival_time(now), *expected);
            now += TICK_INTERVAL;
        }
        detector.record_tick(now);
        assert_eq!(detector.estimate_arrival_time(now), now);
    }
}
