//! Tells a slow link from a silent node.
//!
//! A ping waits behind the frame in transit, so it times out on a slow link too. But then the node
//! accepts a new connection at once, and the repeated transfer gets more time.

use std::time::Duration;

use tokio::time::Instant;

/// A node that connects this soon after a ping's timeout was not silent.
const MAX_RECONNECTION_DELAY: Duration = Duration::from_millis(1500);
const MIN_ALLOWANCE: Duration = Duration::from_millis(500);
const MAX_ALLOWANCE: Duration = Duration::from_secs(64);
/// How long an allowance outlasts the last transfer that needed it. It delays failovers meanwhile.
const RETENTION: Duration = Duration::from_secs(10);

/// Extends the timeouts of pings and acknowledgements, for all nodes.
#[derive(Default)]
pub(super) struct SlowLinkAllowance {
    duration: Duration,
    expires_at: Option<Instant>,
}

impl SlowLinkAllowance {
    pub fn get_duration(&self, now: Instant) -> Duration {
        if self.expires_at.is_some_and(|time| now < time) { self.duration } else { Duration::ZERO }
    }

    /// A node whose ping timed out at `timed_out_at` has accepted a connection.
    pub fn handle_reconnection(&mut self, now: Instant, timed_out_at: Instant) {
        if now <= timed_out_at + MAX_RECONNECTION_DELAY {
            self.set_duration(
                now,
                (2 * self.get_duration(now)).clamp(MIN_ALLOWANCE, MAX_ALLOWANCE),
            );
        }
    }

    /// A frame has arrived that would have been too late without the allowance.
    pub fn renew(&mut self, now: Instant) {
        self.set_duration(now, self.get_duration(now));
    }

    fn set_duration(&mut self, now: Instant, duration: Duration) {
        (self.duration, self.expires_at) = (duration, Some(now + duration + RETENTION));
    }
}

#[cfg(test)]
mod tests {
    use vatwork_api::ServerFrame;
    use vatwork_types::NodeId;

    use super::*;
    use crate::dispatch::connections::Connections;

    const NODE: NodeId = NodeId(1);
    const TICK: Duration = Duration::from_millis(50);

    /// Connects after `delay`, and returns how long the connection can then be silent.
    fn measure_timeout(
        connections: &mut Connections,
        now: &mut Instant,
        delay: Duration,
    ) -> Duration {
        *now += delay;
        connections.request_connection(*now, NODE);
        connections.handle_connected(*now, NODE);
        connections.handle_frame(*now, NODE, &ServerFrame::default());
        let start_time = *now;
        while connections.check_liveness(*now, NODE) {
            *now += TICK;
        }
        assert!(connections.handle_disconnected(*now, NODE));
        *now - start_time
    }

    #[test]
    fn timeout_grows_only_while_the_node_reconnects_at_once() {
        let (mut connections, mut now) = (Connections::default(), Instant::now());
        let timeouts_ms = [0, 3000, 50, 50, 50, 3000, 60_000].map(|delay_ms| {
            measure_timeout(&mut connections, &mut now, Duration::from_millis(delay_ms)).as_millis()
        });
        assert_eq!(timeouts_ms, [600, 600, 1100, 1600, 2600, 2600, 600]);
    }
}
