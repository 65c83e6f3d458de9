//! Chooses the shard of a spawn that names none. See `journal/design/spawn-placement.md`.
//!
//! Shards take turns, and one that is unavailable or overloaded misses its turn. Both are known from the frames that
//! flow anyway. A [short-lived](lifetimes) child starts beside its *parties* instead, which are its spawner and the
//! references in its arguments, unless their shards are much busier than the one whose turn it is.
//!
//! A spawn is placed once: it stays in the channel of a shard that fails, which may have started it. All of this state
//! is volatile, and affects only where a component runs.
//!
//! `automatic` moves components afterwards, by the messages that `contacts` samples.

mod automatic;
mod contacts;
pub mod lifetimes;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) use automatic::OfferRefusal;
use lifetimes::{Lifetimes, ModuleTag};
use rustc_hash::FxHashMap;
use vatwork_abi::ModuleHash;
use vatwork_types::{MonotonicTime, ShardId, cluster_map::PlacementSettings};

use crate::{
    Kernel,
    flow_control::shard_load::OVERLOAD_PERCENT,
    identity::{HolderId, Identity, Message, Sender},
    storage::schema::PinnedComponentKey,
};

/// A shard reports full load while a spawn has waited there for this long, as for its module or for disk space.
const MAX_START_DELAY: Duration = Duration::from_millis(500);
/// An overloaded shard that misses its turn is asked for its load, if it has reported none for this long.
const LOAD_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// If this many shards in a row are overloaded, the first one keeps its turn.
const MAX_OVERLOADED_TURN_COUNT: usize = 4;

/// A party's shard gets a short-lived child unless its load exceeds that of the shard in turn by more than this.
const MAX_EXCESS_LOAD_PERCENT: u8 = 25;
/// Further references in a spawn's arguments do not count as parties.
const MAX_PARTY_COUNT: usize = 16;

struct LoadReport {
    percent: u8,
    /// When it arrived, or when a newer one was requested.
    time: MonotonicTime,
}

#[derive(Default)]
pub struct Placer {
    all_shards: BTreeSet<ShardId>,
    /// The shards that are neither dedicated nor draining, in order.
    shared_shards: Vec<ShardId>,
    draining_shards: BTreeSet<ShardId>,
    /// The shards without a majority, according to the cluster map.
    down_shards: BTreeSet<ShardId>,
    /// The last turn of long-lived and of short-lived children. With one counter, a fixed ratio of the two could
    /// give all long-lived ones to one shard.
    turns: [usize; 2],
    lifetimes: Lifetimes,
    loads: FxHashMap<ShardId, LoadReport>,
    /// The spawns in this shard whose `start` has yet to end, each with the time of its first attempt.
    pending_starts: BTreeMap<HolderId, MonotonicTime>,
    /// Present while placement is automatic in this shard.
    policy: Option<Box<vatwork_placement::Policy>>,
    seed: u64,
}

impl Placer {
    /// `seed` selects the first turn, and seeds the policy.
    pub fn new(seed: u64) -> Self {
        Self { turns: [seed as u32 as usize; 2], seed, ..Self::default() }
    }

    pub fn get_shards(&self) -> &BTreeSet<ShardId> {
        &self.all_shards
    }

    pub fn is_draining(&self, shard: ShardId) -> bool {
        self.draining_shards.contains(&shard)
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

    /// Must follow each [`Self::set_shards`], unless `settings` are the default ones.
    pub fn set_placement_settings(&mut self, settings: &PlacementSettings) {
        let placer = &mut self.lifecycle.placer;
        placer.draining_shards.clone_from(&settings.draining_shards);
        placer.shared_shards.retain(|shard| !settings.draining_shards.contains(shard));
        self.set_automatic_placement(settings.is_automatic());
        if self.is_draining() {
            self.schedule_withdrawals();
        }
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.lifecycle.placer.is_draining(self.shard)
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

    /// `component` is an instance of `module`, for which `spawner` has asked.
    pub(super) fn record_spawn_arrival(
        &mut self,
        component: HolderId,
        module: ModuleHash,
        spawner: Sender,
    ) {
        let id = (!spawner.holder.is_session()).then(|| spawner.to_component());
        let source = id.map_or(spawner.shard, |id| self.get_location(id));
        let lifetimes = &mut self.lifecycle.placer.lifetimes;
        let spawner =
            id.filter(|_| source == self.shard && lifetimes.is_short_lived(module.into()));
        lifetimes.record_arrival(component, source, spawner, self.now.monotonic);
    }

    pub(crate) fn is_pinned(&mut self, component: HolderId) -> bool {
        self.store.get(PinnedComponentKey(component)).is_some()
    }

    /// Automatic placement does not move a pinned component.
    pub(crate) fn set_pinned(&mut self, component: HolderId, is_pinned: bool) {
        match is_pinned {
            true => *self.store.get_slot(PinnedComponentKey(component)) = Some(()),
            false => _ = self.store.remove(PinnedComponentKey(component)),
        }
    }

    /// `component` has terminated.
    pub(super) fn end_placement(&mut self, component: HolderId, module: ModuleHash) {
        self.set_pinned(component, false);
        let id = self.get_component_id(component);
        self.lifecycle.placer.policy.iter_mut().for_each(|policy| policy.remove_component(id));
        self.report_early_exit(component, module);
    }

    fn report_early_exit(&mut self, component: HolderId, module: ModuleHash) {
        let now = self.now.monotonic;
        match self.lifecycle.placer.lifetimes.record_exit(component, now) {
            Some(source) if source == self.shard => self.receive_early_exits(module.into(), 1),
            Some(source) => {
                let counts = &mut self.channels.get_lazy_signals_mut(source, now).early_exit_counts;
                *counts.entry(module.into()).or_default() += 1;
            }
            None => {}
        }
    }

    pub(crate) fn receive_early_exits(&mut self, module: ModuleTag, exit_count: u32) {
        self.lifecycle.placer.lifetimes.add_early_exits(module, exit_count);
    }

    /// `request` spawns an instance of `module`.
    pub(super) fn select_shard(&mut self, request: &Message, module: ModuleHash) -> ShardId {
        let placer = &mut self.lifecycle.placer;
        if placer.shared_shards.is_empty() {
            return self.shard;
        }
        let is_short_lived = placer.lifetimes.record_spawn(module.into());
        let first_turn = placer.turns[usize::from(is_short_lived)] + 1;
        let turns = first_turn..first_turn + placer.shared_shards.len();
        let turn = self.find_turn(turns);
        self.lifecycle.placer.turns[usize::from(is_short_lived)] = turn;
        let turn_shard = self.lifecycle.placer.get_turn_shard(turn);
        is_short_lived
            .then(|| self.find_party_shard(request, turn_shard))
            .flatten()
            .unwrap_or(turn_shard)
    }

    /// Prefers the shard with the most parties, and then this one, where the spawn takes no further commit.
    fn find_party_shard(&mut self, request: &Message, turn_shard: ShardId) -> Option<ShardId> {
        let parties = request.arguments.slots.iter().filter_map(Identity::get_receiver);
        let shards = parties.take(MAX_PARTY_COUNT).map(|party| self.get_location(party));
        let party_shards = Vec::from_iter([self.shard].into_iter().chain(shards));
        let mut shards = party_shards.clone();
        shards.retain(|shard| self.lifecycle.placer.shared_shards.binary_search(shard).is_ok());
        shards.sort_by_cached_key(|shard| {
            Reverse(party_shards.iter().filter(|other| *other == shard).count())
        });
        let turn_percent = self.find_load(turn_shard).unwrap_or(u8::MAX);
        let max_percent = turn_percent
            .saturating_add(MAX_EXCESS_LOAD_PERCENT)
            .min(turn_percent.max(OVERLOAD_PERCENT - 1));
        shards
            .into_iter()
            .find(|shard| self.find_load(*shard).is_some_and(|percent| percent <= max_percent))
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
