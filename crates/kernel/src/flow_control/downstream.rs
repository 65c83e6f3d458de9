//! Carries the refusal by an inner component's queue back to the calls that feed it.
//!
//! A component's message is never refused. If admission would have refused it, its sender's shard
//! gets a *level*: calls of that method are refused until the queue is short again. That shard learns
//! which methods send such calls. It refuses clients' calls of those, and answers components' calls
//! of them with a level of its own. All of this state is volatile. See `journal/design/admission.md`.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatwork_types::{
    ComponentId, MonotonicTime,
    overload::{Cause, Overload},
};

use super::{admission::Refusal, pruning::Pruner};
use crate::{
    identity::HolderId,
    tuning::{FEEDER_LIFETIME, MAX_REFUSAL_DURATION},
};

/// Ends a level that travels around a cycle of components.
const MAX_HOP_COUNT: u8 = 32;
/// For one entry point. Further endpoints replace those that it fed longest ago.
const MAX_FED_ENDPOINT_COUNT: usize = 16;

/// The hash of a method's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MethodId(u64);

impl MethodId {
    pub fn from_name(name: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    pub component: ComponentId,
    pub method: MethodId,
}

/// What a delivery runs.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum EntryPoint {
    Method(MethodId),
    /// The index of its schema.
    Handler(usize),
}

/// The endpoint, and the one sender whose messages to it are refused. `None` is all of the shard's.
pub type LevelKey = (Endpoint, Option<HolderId>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Level {
    overload: Overload,
    duration_us: u64,
    /// The components between the endpoint and the overloaded queue.
    hop_count: u8,
}

impl Level {
    /// For the queue of the endpoint itself.
    pub fn from_refusal(Refusal { overload, duration }: Refusal) -> Self {
        Self { overload, duration_us: duration.as_micros() as u64, hop_count: 0 }
    }

    pub fn to_refusal(self) -> Refusal {
        Refusal { overload: self.overload, duration: Duration::from_micros(self.duration_us) }
    }
}

#[derive(Default)]
pub struct Downstream {
    /// With the time of each one's arrival.
    levels: FxHashMap<LevelKey, (Level, MonotonicTime)>,
    level_pruner: Pruner,
    /// The endpoints with a level that each entry point has sent to, and when it last did.
    feeders: FxHashMap<(HolderId, EntryPoint), Vec<(Endpoint, MonotonicTime)>>,
    feeder_pruner: Pruner,
    last_level_time: Option<MonotonicTime>,
}

fn is_recent(time: MonotonicTime, now: MonotonicTime) -> bool {
    now.duration_since(time) < FEEDER_LIFETIME
}

impl Downstream {
    /// While this is false, the methods below find and record nothing, so callers can skip them.
    pub fn has_levels(&mut self, now: MonotonicTime) -> bool {
        if self.last_level_time.is_some_and(|time| !is_recent(time, now)) {
            *self = Self::default();
        }
        self.last_level_time.is_some()
    }

    pub fn set_level(&mut self, key: LevelKey, mut level: Level, now: MonotonicTime) {
        level.duration_us = level.duration_us.min(MAX_REFUSAL_DURATION.as_micros() as u64);
        self.level_pruner.prune_map(&mut self.levels, |(_, time)| !is_recent(*time, now));
        self.levels.insert(key, (level, now));
        self.last_level_time = Some(now);
    }

    /// The unexpired level for the messages of `sender` to `endpoint`, with its remaining duration.
    pub fn find_level(
        &self,
        sender: HolderId,
        endpoint: Endpoint,
        now: MonotonicTime,
    ) -> Option<Level> {
        let find_for = |sender| {
            let (level, time) = self.levels.get(&(endpoint, sender))?;
            let duration_us = level.duration_us.saturating_sub(now.0.saturating_sub(time.0));
            (duration_us > 0).then_some(Level { duration_us, ..*level })
        };
        [None, Some(sender)].into_iter().filter_map(find_for).max_by_key(|level| level.duration_us)
    }

    /// The level that `method` of `component` inherits from the endpoints that it feeds.
    pub fn find_fed_level(
        &self,
        component: HolderId,
        method: MethodId,
        now: MonotonicTime,
    ) -> Option<Level> {
        let endpoints = self.feeders.get(&(component, EntryPoint::Method(method)))?.iter();
        let level = (endpoints.filter(|(_, time)| is_recent(*time, now)))
            .filter_map(|(endpoint, _)| self.find_level(component, *endpoint, now))
            .filter(|level| level.hop_count < MAX_HOP_COUNT)
            .max_by_key(|level| level.duration_us)?;
        let overload = Overload { cause: Cause::DownstreamQueue, ..level.overload };
        Some(Level { overload, hop_count: level.hop_count + 1, ..level })
    }

    /// A delivery to `entry_point` has sent a foreground message to `endpoint`.
    pub fn record_message(
        &mut self,
        component: HolderId,
        entry_point: EntryPoint,
        endpoint: Endpoint,
        now: MonotonicTime,
    ) {
        let has_level = |sender| self.levels.contains_key(&(endpoint, sender));
        if has_level(None) || has_level(Some(component)) {
            self.add_fed_endpoint((component, entry_point), (endpoint, now), now);
        }
    }

    /// A delivery to `entry_point` has scheduled `handler`, so it feeds whatever that feeds.
    pub fn record_continuation(
        &mut self,
        component: HolderId,
        entry_point: EntryPoint,
        handler: usize,
        now: MonotonicTime,
    ) {
        let endpoints = self.feeders.get(&(component, EntryPoint::Handler(handler))).cloned();
        for fed_endpoint in endpoints.into_iter().flatten() {
            self.add_fed_endpoint((component, entry_point), fed_endpoint, now);
        }
    }

    fn add_fed_endpoint(
        &mut self,
        feeder: (HolderId, EntryPoint),
        (endpoint, time): (Endpoint, MonotonicTime),
        now: MonotonicTime,
    ) {
        self.feeder_pruner.prune_map(&mut self.feeders, |endpoints| {
            !endpoints.iter().any(|(_, time)| is_recent(*time, now))
        });
        let endpoints = self.feeders.entry(feeder).or_default();
        if let Some((_, last_time)) = endpoints.iter_mut().find(|(known, _)| *known == endpoint) {
            *last_time = time.max(*last_time);
        } else if endpoints.len() < MAX_FED_ENDPOINT_COUNT {
            endpoints.push((endpoint, time));
        } else if let Some(oldest) = endpoints.iter_mut().min_by_key(|(_, time)| *time) {
            *oldest = (endpoint, time);
        }
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::ShardId;

    use super::*;

    const RELAY: HolderId = HolderId { counter: 1, ..HolderId::KERNEL };
    const OTHER_RELAY: HolderId = HolderId { counter: 2, ..HolderId::KERNEL };
    const START: MonotonicTime = MonotonicTime(0);

    fn create_endpoint(holder: HolderId, method: &str) -> Endpoint {
        Endpoint { component: holder.to_component(ShardId(1)), method: MethodId::from_name(method) }
    }

    fn create_level(duration_ms: u64) -> Level {
        let overload = Overload::from_cause(Cause::TargetQueue);
        Level::from_refusal(Refusal { overload, duration: Duration::from_millis(duration_ms) })
    }

    #[test]
    fn level_reaches_only_the_methods_that_feed_it_directly_or_through_a_handler() {
        let (mut downstream, hub) =
            (Downstream::default(), create_endpoint(HolderId::KERNEL, "compute"));
        let [forward, start, increment] =
            ["forward", "start", "increment"].map(MethodId::from_name);
        downstream.set_level((hub, Some(RELAY)), create_level(50), START);
        for relay in [RELAY, OTHER_RELAY] {
            downstream.record_message(relay, EntryPoint::Method(forward), hub, START);
        }
        let other_endpoint = create_endpoint(HolderId::KERNEL, "read");
        downstream.record_message(RELAY, EntryPoint::Method(increment), other_endpoint, START);
        downstream.record_message(RELAY, EntryPoint::Handler(3), hub, START);
        downstream.record_continuation(RELAY, EntryPoint::Method(start), 3, START);
        downstream.record_continuation(RELAY, EntryPoint::Method(increment), 4, START);

        let find_duration_ms = |relay, method, time_ms: u64| {
            let level = downstream.find_fed_level(relay, method, MonotonicTime(1000 * time_ms))?;
            assert_eq!(level.overload.cause, Cause::DownstreamQueue);
            Some(level.duration_us / 1000)
        };
        assert_eq!(find_duration_ms(RELAY, forward, 20), Some(30));
        assert_eq!(find_duration_ms(RELAY, start, 20), Some(30));
        assert_eq!(find_duration_ms(RELAY, forward, 50), None);
        assert_eq!(find_duration_ms(RELAY, increment, 20), None);
        assert_eq!(find_duration_ms(OTHER_RELAY, forward, 20), None);
    }

    #[test]
    fn level_does_not_sustain_itself_in_a_cycle() {
        let (mut downstream, endpoint) = (Downstream::default(), create_endpoint(RELAY, "loop"));
        downstream.set_level((endpoint, None), create_level(50), START);
        // Each hop spends a millisecond in transit, during which the level does not age.
        let mut times = (0..1000).map(|time_ms| MonotonicTime(1000 * time_ms));
        let end_time = times.find(|&now| {
            downstream.record_message(RELAY, EntryPoint::Method(endpoint.method), endpoint, now);
            let level = downstream.find_fed_level(RELAY, endpoint.method, now);
            level.inspect(|level| {
                downstream.set_level((endpoint, None), *level, now + Duration::from_millis(1))
            });
            downstream.find_level(RELAY, endpoint, now).is_none()
        });
        assert!(end_time.is_some());
        assert!(!downstream.has_levels(MonotonicTime(1_000_000) + FEEDER_LIFETIME));
        assert!(downstream.feeders.is_empty());
    }
}
