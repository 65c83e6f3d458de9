//! Notices within 100 ms that a peer which replicates with this node has fallen silent. See
//! `journal/design/failover-time.md`.
//!
//! A suspicion only lets the peer's followers vote for another leader. Unlike a peer that is
//! [down](crate::peers), a suspected one keeps its routes and its appends, so a wrong suspicion costs
//! nothing unless most voters share it. A link with regular packets gets no probe, and neither does an
//! idle one. Silence is counted in steps, so a pause of this node counts as one step.

use std::{collections::BTreeMap, mem, time::Duration};

use vatwork_types::{MonotonicTime, NodeId};

/// The silence before the first probe, and between probes. A spare voter's appends are closer together.
const PROBE_INTERVAL_MS: u32 = 60;
const STEP_MS: u32 = 10;
/// The least silence that causes a suspicion, without the round trip.
const MIN_TIMEOUT_MS: u32 = 100;
/// By how much a silence must exceed the longest recent one.
const MARGIN_MS: u32 = 20;
/// A longer silence is an outage, which says nothing about the next stall.
const MAX_SILENCE_MS: u32 = 600;
/// The longest recent silence loses this fraction at each tick, and so halves in 53 s.
const PEAK_DECAY_DIVISOR: u32 = 512;
/// A link is busy from this `activity` on, which about 17 messages a second sustain.
const BUSY_ACTIVITY: u32 = 6;
/// A link stays busy for at most five ticks after its last message.
const MAX_ACTIVITY: u32 = 24;

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    ProbeDue,
    Suspected,
}

#[derive(Default)]
struct Link {
    /// Rises by one for each replication message, and loses a quarter at each tick.
    activity: u32,
    /// When the silence reaches its next step. `None` unless the link was busy at its last packet.
    step_time: Option<MonotonicTime>,
    silence_ms: u32,
    /// Set at the first step of a silence.
    timeout_ms: u32,
    /// The longest recent silence after which the peer sent a packet.
    peak_silence: Duration,
    is_suspected: bool,
}

#[derive(Default)]
pub struct Suspicions {
    links: BTreeMap<NodeId, Link>,
}

impl Suspicions {
    pub fn is_suspected(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_suspected)
    }

    pub fn count_replication_message(&mut self, peer: NodeId) {
        let link = self.links.entry(peer).or_default();
        link.activity = MAX_ACTIVITY.min(link.activity + 1);
    }

    /// Returns whether the packet ends a suspicion.
    pub fn handle_packet(&mut self, now: MonotonicTime, peer: NodeId) -> bool {
        let Some(link) = self.links.get_mut(&peer) else { return false };
        let silence_ms = mem::take(&mut link.silence_ms);
        if silence_ms < MAX_SILENCE_MS {
            link.peak_silence = link.peak_silence.max(Duration::from_millis(silence_ms.into()));
        }
        link.step_time = (link.activity >= BUSY_ACTIVITY)
            .then(|| now + Duration::from_millis(PROBE_INTERVAL_MS.into()));
        mem::take(&mut link.is_suspected)
    }

    /// Follows the first packet of a new process, whose start was no stall.
    pub fn handle_restart(&mut self, peer: NodeId) {
        self.links.remove(&peer);
    }

    pub fn handle_tick(&mut self) {
        self.links.retain(|_, link| {
            link.activity = link.activity * 3 / 4;
            link.peak_silence -= link.peak_silence / PEAK_DECAY_DIVISOR;
            let is_quiet = link.activity == 0 && link.step_time.is_none() && !link.is_suspected;
            !is_quiet || link.peak_silence.as_millis() > PROBE_INTERVAL_MS.into()
        });
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.links.values().filter_map(|link| link.step_time).min()
    }

    pub fn take_verdicts(
        &mut self,
        now: MonotonicTime,
        get_round_trip_time: impl Fn(NodeId) -> Duration,
    ) -> Vec<(NodeId, Verdict)> {
        let mut verdicts = Vec::new();
        for (&peer, link) in &mut self.links {
            if link.step_time.take_if(|time| *time <= now).is_none() {
                continue;
            }
            if link.silence_ms == 0 {
                // A silence that the peer has survived includes the round trip of the probe.
                let round_trip_ms = get_round_trip_time(peer).as_millis() as u32;
                let peak_ms = link.peak_silence.as_millis() as u32;
                link.timeout_ms = (MIN_TIMEOUT_MS + round_trip_ms).max(peak_ms + MARGIN_MS);
            }
            link.silence_ms = PROBE_INTERVAL_MS.max(link.silence_ms + STEP_MS);
            link.step_time = (link.silence_ms < MAX_SILENCE_MS)
                .then(|| now + Duration::from_millis(STEP_MS.into()));
            if link.silence_ms >= link.timeout_ms {
                let was_suspected = mem::replace(&mut link.is_suspected, true);
                verdicts.extend((!was_suspected).then_some((peer, Verdict::Suspected)));
            } else if link.silence_ms.is_multiple_of(PROBE_INTERVAL_MS) {
                verdicts.push((peer, Verdict::ProbeDue));
            }
        }
        verdicts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(2);

    #[derive(Default)]
    struct Fixture {
        suspicions: Suspicions,
        now: MonotonicTime,
        round_trip_time: Duration,
    }

    impl Fixture {
        /// Returns the time of each verdict, from the start of the call.
        fn run_for(&mut self, duration_ms: u64, message_interval_ms: u64) -> Vec<(u64, Verdict)> {
            let mut verdicts = Vec::new();
            for time_ms in 1..=duration_ms {
                self.now = self.now + Duration::from_millis(1);
                if time_ms % message_interval_ms == 0 {
                    self.suspicions.handle_packet(self.now, PEER);
                    self.suspicions.count_replication_message(PEER);
                }
                if self.now.0.is_multiple_of(150_000) {
                    self.suspicions.handle_tick();
                }
                let due = self.suspicions.take_verdicts(self.now, |_| self.round_trip_time);
                verdicts.extend(due.into_iter().map(|(_, verdict)| (time_ms, verdict)));
            }
            verdicts
        }

        /// Returns when a busy peer is suspected, in a silence of `duration_ms`.
        fn find_suspicion(&mut self, duration_ms: u64) -> Option<u64> {
            self.run_for(1000, 1);
            let mut verdicts = self.run_for(duration_ms, u64::MAX).into_iter();
            verdicts.find(|(_, verdict)| *verdict == Verdict::Suspected).map(|(time, _)| time)
        }
    }

    #[test]
    fn busy_and_idle_links_get_no_probe() {
        for message_interval_ms in [1, 50, 100, 1000] {
            assert_eq!(Fixture::default().run_for(10_000, message_interval_ms), []);
        }
    }

    #[test]
    fn timeout_follows_the_round_trip_and_recent_stalls_but_not_outages() {
        let mut fixture = Fixture::default();
        assert_eq!(fixture.find_suspicion(2000), Some(100));
        assert_eq!(fixture.find_suspicion(200), Some(100));
        assert_eq!(fixture.find_suspicion(200), None);
        assert_eq!(fixture.find_suspicion(2000), Some(220));
        fixture.run_for(90_000, 1);
        fixture.round_trip_time = Duration::from_millis(30);
        assert_eq!(fixture.find_suspicion(2000), Some(130));
    }

    #[test]
    fn pause_of_the_observer_is_no_silence_of_the_peer() {
        let mut fixture = Fixture::default();
        fixture.run_for(1000, 1);
        fixture.now = fixture.now + Duration::from_millis(500);
        assert_eq!(fixture.run_for(30, u64::MAX), [(1, Verdict::ProbeDue)]);
    }
}
