//! A machine whose load changes at random, which makes its node switch the pipeline depth and the batching of appends
//! and frames. The host takes a plain function, so the reading of the running node belongs to the thread.

use std::{cell::Cell, time::Duration};

use rand::{Rng, seq::IndexedRandom};
use vatwork_host::MachineTimes;
use vatwork_types::{
    MonotonicTime, NodeId,
    control::ControlRequest,
    request::{ReplyAddress, Request, RequestBody},
};

use super::{Delay, OPERATOR};

/// The loads at which a node batches the appends of a spare voter, and has one entry in flight.
const THRESHOLD_PERCENTS: [u8; 2] = [25, 60];
const BUSY_PERCENTS: [u32; 6] = [0, 10, 30, 65, 100, 100];
const LOAD_DURATION: Delay = Delay::new(Duration::from_millis(500), Duration::from_secs(6));
/// Shorter than a host's tick.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    static READING: Cell<Option<MachineTimes>> = const { Cell::new(None) };
}

/// The totals of the machine whose node runs its turn.
pub fn read_machine_times() -> Option<MachineTimes> {
    READING.get()
}

#[derive(Default)]
pub(super) struct Machine {
    times: MachineTimes,
    /// The time up to which `times` are counted.
    reading_time: MonotonicTime,
    busy_percent: u32,
    change_time: MonotonicTime,
    request_time: MonotonicTime,
    /// The host's moving average of `busy_percent`, after its previous turn.
    measured_percent: u8,
}

impl Machine {
    /// Returns a request of an unrelated client if one is due, because a host without work takes no reading.
    pub fn begin_turn(
        &mut self,
        time: MonotonicTime,
        node: NodeId,
        random: &mut impl Rng,
    ) -> Option<Request> {
        let one_percent = time.duration_since(self.reading_time) / 100;
        self.times.busy += one_percent * self.busy_percent;
        self.times.idle += one_percent * (100 - self.busy_percent);
        self.reading_time = time;
        READING.set(Some(self.times));
        if self.change_time <= time {
            self.busy_percent = *BUSY_PERCENTS.choose(random).expect("the array has elements");
            self.change_time = time + LOAD_DURATION.sample(random);
        }
        (self.busy_percent > 0 && self.request_time <= time).then(|| {
            self.request_time = time + REQUEST_INTERVAL;
            // No client has this request ID, so the response is dropped.
            let reply_to = ReplyAddress { node, connection_id: 0, request_id: 0 };
            let body = RequestBody::Control(ControlRequest::GetClusterMap);
            Request { reply_to, principal: OPERATOR, body }
        })
    }

    /// Logs each threshold that the host's `measured_percent` has crossed.
    pub fn end_turn(&mut self, measured_percent: u8) {
        let previous_percent = std::mem::replace(&mut self.measured_percent, measured_percent);
        for threshold in THRESHOLD_PERCENTS {
            if (previous_percent < threshold) != (measured_percent < threshold) {
                tracing::info!(measured_percent, "machine load: crossed {threshold}%");
            }
        }
    }
}
