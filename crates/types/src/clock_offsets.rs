//! Bounds the monotonic clocks of other processes by round trips, to schedule a cut.
//!
//! Invariant: a process reads its clock between the local send and receive times of a round trip.
//! A request sent at 10 and answered at 12 with the reading 500 gives an offset of 488 to 490, so
//! the local time 100 lies in that process's window from 588 to 590.

use std::{collections::BTreeMap, time::Duration};

use crate::backup::{ClockReading, CutWindow};

/// Bounds of the remote time minus the local time, in microseconds, at `local_time`.
#[derive(Clone, Copy)]
struct Offset {
    min_us: i128,
    max_us: i128,
    local_time: Duration,
    /// Overlapping round trips count once, because they meet the same stall.
    sample_count: u32,
    /// When the last round trip that has counted ended.
    counted_time: Duration,
}

/// Local times are durations since any fixed origin.
pub struct ClockOffsets {
    max_drift_ppm: u32,
    /// By boot ID.
    offsets: BTreeMap<u64, Offset>,
}

impl ClockOffsets {
    /// The rate of each remote clock may differ from the local rate by `max_drift_ppm`.
    pub fn new(max_drift_ppm: u32) -> Self {
        Self { max_drift_ppm, offsets: BTreeMap::new() }
    }

    /// Includes the rounding of both clocks.
    fn get_max_drift_us(&self, duration: Duration) -> i128 {
        (duration.as_micros() * u128::from(self.max_drift_ppm) / 1_000_000) as i128 + 2
    }

    fn extrapolate_offset(&self, offset: Offset, local_time: Duration) -> Offset {
        let drift_us = self.get_max_drift_us(local_time.abs_diff(offset.local_time));
        let (min_us, max_us) = (offset.min_us - drift_us, offset.max_us + drift_us);
        Offset { min_us, max_us, local_time, ..offset }
    }

    /// Returns false, and discards the earlier samples, if they contradict this one: one of the
    /// clocks has stopped or has changed its rate.
    pub fn add_sample(
        &mut self,
        send_time: Duration,
        reading: ClockReading,
        receive_time: Duration,
    ) -> bool {
        let get_offset_us = |time: Duration| i128::from(reading.time_us) - time.as_micros() as i128;
        let drift_us = self.get_max_drift_us(receive_time - send_time);
        let mut offset = Offset {
            min_us: get_offset_us(receive_time) - 2,
            max_us: get_offset_us(send_time) + drift_us,
            local_time: receive_time,
            sample_count: 1,
            counted_time: receive_time,
        };
        let mut is_consistent = true;
        if let Some(&earlier) = self.offsets.get(&reading.boot_id) {
            let earlier = self.extrapolate_offset(earlier, receive_time);
            is_consistent = earlier.min_us <= offset.max_us && offset.min_us <= earlier.max_us;
            if is_consistent {
                offset.min_us = offset.min_us.max(earlier.min_us);
                offset.max_us = offset.max_us.min(earlier.max_us);
                (offset.sample_count, offset.counted_time) = match send_time < earlier.counted_time
                {
                    true => (earlier.sample_count, earlier.counted_time),
                    false => (earlier.sample_count.saturating_add(1), receive_time),
                };
            }
        }
        self.offsets.insert(reading.boot_id, offset);
        is_consistent
    }

    pub fn get_sample_count(&self, boot_id: u64) -> u32 {
        self.offsets.get(&boot_id).map_or(0, |offset| offset.sample_count)
    }

    /// The readings that the clock of `boot_id` can have at `local_time`. `None` without a sample.
    pub fn find_window(&self, boot_id: u64, local_time: Duration) -> Option<CutWindow> {
        let offset = self.extrapolate_offset(*self.offsets.get(&boot_id)?, local_time);
        let [earliest_us, latest_us] = [offset.min_us, offset.max_us].map(|offset_us| {
            (local_time.as_micros() as i128 + offset_us).clamp(0, u64::MAX.into()) as u64
        });
        Some(CutWindow { boot_id, earliest_us, latest_us })
    }

    /// Discards the clocks whose latest sample precedes `local_time`.
    pub fn discard_clocks_before(&mut self, local_time: Duration) {
        self.offsets.retain(|_, offset| offset.local_time >= local_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_sample(offsets: &mut ClockOffsets, [send_us, time_us, receive_us]: [u64; 3]) -> bool {
        let [send_time, receive_time] = [send_us, receive_us].map(Duration::from_micros);
        let reading = ClockReading { boot_id: 1, time_us, throttle_ms: 0 };
        offsets.add_sample(send_time, reading, receive_time)
    }

    #[test]
    fn window_contains_the_remote_time_and_follows_the_shortest_delays() {
        for drift_ppm in [-500, 0, 500] {
            let read_clock = |local_us: u64| {
                (7_000_000 + local_us).strict_add_signed(local_us as i64 * drift_ppm / 1_000_000)
            };
            let mut offsets = ClockOffsets::new(500);
            for [send_us, read_us, receive_us] in
                [[0, 100, 90_000], [100_000, 199_900, 200_000], [200_000, 300_000, 400_000]]
            {
                assert!(add_sample(&mut offsets, [send_us, read_clock(read_us), receive_us]));
            }
            let window = offsets.find_window(1, Duration::from_secs(1)).unwrap();
            assert!((window.earliest_us..=window.latest_us).contains(&read_clock(1_000_000)));
            assert!(window.get_duration() < Duration::from_millis(2), "window={window:?}");
        }
    }

    #[test]
    fn overlapping_round_trips_count_as_one_sample() {
        let mut offsets = ClockOffsets::new(500);
        for (sample, sample_count) in [([0, 5, 10], 1), ([1, 6, 11], 1), ([10, 15, 20], 2)] {
            assert!(add_sample(&mut offsets, sample));
            assert_eq!(offsets.get_sample_count(1), sample_count);
        }
    }

    #[test]
    fn clock_that_has_stopped_or_jumped_contradicts_its_samples() {
        for (time_us, is_consistent) in [(990_000, false), (1_000_500, true), (1_010_000, false)] {
            let mut offsets = ClockOffsets::new(500);
            add_sample(&mut offsets, [0, 500, 1000]);
            assert_eq!(add_sample(&mut offsets, [1_000_000, time_us, 1_001_000]), is_consistent);
            assert_eq!(offsets.get_sample_count(1), 1 + u32::from(is_consistent));
        }
    }
}
