//! Chooses the shard of a spawn that names none. See `journal/design/spawn-placement.md`.
//!
//! Shards take turns, and one that is unavailable or overloaded misses its turn. Both are known from the frames that
//! flow anyway. A spawn is placed once: it stays in the channel of a shard that fails, which may have started it.
//! All of this state is volatile, and affects only where a component runs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rustc_hash::FxHashMap;
use vatwork_types::{MonotonicTime, ShardId};

use crate::{Kernel, flow_control::shard_load::OVERLOAD_PERCENT, identity::HolderId};

/// A shard reports full load while a spawn has waited there for this long, as for its module or for disk space.
const MAX_START_DELAY: Duration = Duration::from_millis(500);
/// An overloaded shard that misses its turn is asked for its load, if it has reported none for this long.
const LOAD_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// If this many shards in a row are overloaded, the first one keeps its turn.
const MAX_OVERLOADED_TURN_COUNT: usize = 4;

struct LoadReport {
    percent: u8,
    /// When it arrived, or when a newer one was requested.
    time: MonotonicTime,
}

#[derive(Default)]
pub struct Placer {
    all_shards: BTreeSet<ShardId>,
    /// The shards that are not dedicated, in order.
    shared_shards: Vec<ShardId>,
    /// The shards without a majority, according to the cluster map.
    down_shards: BTreeSet<ShardId>,
    turn: usize,
    loads: FxHashMap<ShardId, LoadReport>,
    /// The spawns in this shard whose `start` has yet to end, each with the time of its first attempt.
    pending_starts: BTreeMap<HolderId, MonotonicTime>,
}

impl Placer {
    /// `seed` selects the first turn.
    pub fn new(seed: u64) -> Self {
        Self { turn: seed as u32 as usize, ..Self::default() }
    }

    pub fn get_shards(&self) -> &BTreeSet<ShardId> {
        &self.all_shards
    }

    fn get_turn_shard(&self, turn: usize) -> ShardId {
        self.shared_shards[turn % self.shared_shards.len()]
    }
}

impl Kernel {
    /// Sets the shards that new components can be placed in, each with whether it is dedicated.
    pub fn set_shards(&mut self, shards: impl IntoIterator<Item = (ShardId, bool)>) {
        let mut shards = BTreeMap::from_iter(shards);
        shards.remove(&ShardId::CONTROL);
        let placer = &mut self.lifecycle.placer;
        placer.all_shards = shards.keys().copied().collect();
        shards.retain(|_, is_dedicated| !*is_dedicated);
        placer.shared_shards = shards.into_keys().collect();
    }

    /// Sets the shards that have no majority according to the cluster map, so that no spawn has to discover that.
    pub fn set_down_shards(&mut self, shards: impl IntoIterator<Item = ShardId>) {
        self.lifecycle.placer.down_shards = shards.into_iter().collect();
    }

    /// The load that this shard's frames report.
    pub(crate) fn get_reported_load(&self) -> u8 {
        let oldest_start = self.lifecycle.placer.pending_starts.first_key_value();
        match oldest_start.is_some_and(|(_, time)| *time + MAX_START_DELAY <= self.now.monotonic) {
            true => 100,
            false => self.get_load_percent(),
        }
    }

    pub(crate) fn receive_load_report(&mut self, peer: ShardId, percent: u8) {
        self.lifecycle.placer.loads.insert(peer, LoadReport { percent, time: self.now.monotonic });
    }

    pub(super) fn record_start_attempt(&mut self, component: HolderId) {
        self.lifecycle.placer.pending_starts.entry(component).or_insert(self.now.monotonic);
    }

    pub(super) fn record_start_end(&mut self, component: HolderId) {
        self.lifecycle.placer.pending_starts.remove(&component);
    }

    /// Takes the next turn.
    pub(super) fn select_shard(&mut self) -> ShardId {
        let Placer { turn, shared_shards, .. } = &self.lifecycle.placer;
        if shared_shards.is_empty() {
            return self.shard;
        }
        let turn = self.find_turn(*turn + 1..*turn + 1 + shared_shards.len());
        self.lifecycle.placer.turn = turn;
        self.lifecycle.placer.get_turn_shard(turn)
    }

    /// The first of `turns` whose shard is neither overloaded nor unavailable, or else only overloaded.
    fn find_turn(&mut self, turns: std::ops::Range<usize>) -> usize {
        let mut overloaded_turns = Vec::new();
        for turn in turns.clone() {
            match self.find_load(self.lifecycle.placer.get_turn_shard(turn)) {
                Some(..OVERLOAD_PERCENT) => return turn,
                Some(_) => overloaded_turns.push(turn),
                None => {}
            }
            if overloaded_turns.len() == MAX_OVERLOADED_TURN_COUNT {
                break;
            }
        }
        overloaded_turns.first().copied().unwrap_or(turns.start)
    }

    /// The load of `shard`, or `None` if it is unavailable.
    fn find_load(&mut self, shard: ShardId) -> Option<u8> {
        if shard == self.shard {
            return Some(self.get_reported_load());
        }
        let (placer, now) = (&mut self.lifecycle.placer, self.now.monotonic);
        if placer.down_shards.contains(&shard) || self.channels.is_stalled(shard, now) {
            return None;
        }
        let Some(report) = placer.loads.get_mut(&shard) else { return Some(0) };
        if report.percent >= OVERLOAD_PERCENT && report.time + LOAD_QUERY_INTERVAL <= now {
            report.time = now;
            self.channels.get_signals_mut(shard).needs_prompt_ack = true;
        }
        Some(report.percent)
    }
}
