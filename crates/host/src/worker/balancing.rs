//! Collects the inputs of [`choose_transfer`], and paces its transfers.

use std::{collections::BTreeMap, time::Duration};

use vatwork_replication::TransferReason;
use vatwork_types::{MonotonicTime, NodeId, ShardId};

use super::{Event, Worker};
use crate::{
    count_ticks,
    leader_choice::{LedShard, MIN_ACTIVE_PERCENT, Transfer, Voter, choose_transfer},
    starvation::MIN_STARVED_PERCENT,
    wire::ReplicaLoad,
};

const REPORT_INTERVAL: Duration = Duration::from_millis(400);
/// A worker with less load sends no report, so an idle cluster has none.
const MIN_REPORTED_PERCENT: u8 = 3;
const REPORT_LIFETIME: Duration = Duration::from_millis(1500);
/// Until then, a new leader lacks its followers' reports, and its own load does not show the shard.
const MIN_LEADERSHIP_TIME: Duration = Duration::from_secs(1);
/// After a leadership has arrived or left, the workers' averages need this long to show the effect.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// A shard that has left this worker counts as [returned](LedShard::has_returned) for this long, which doubles
/// with each transfer. Twice the longest interval without one resets it.
const MIN_TRANSFER_INTERVAL: Duration = Duration::from_secs(30);
const MAX_TRANSFER_INTERVAL: Duration = Duration::from_secs(240);
/// The time constant of [`Voter::past_lost_percent`], which halves in 90 s.
const PAST_TICK_COUNT: u32 = count_ticks(Duration::from_secs(130));
/// A shard does not return to a worker whose other shards have this much more load than the leader's.
const MAX_FAILBACK_EXCESS_PERCENT: u8 = 10;

#[derive(Default)]
pub struct Balancing {
    report_time: MonotonicTime,
    /// The latest report of each follower, and when it expires.
    reports: BTreeMap<(ShardId, NodeId), (ReplicaLoad, MonotonicTime)>,
    /// The load that each node has been handed, and when its reports will include that.
    transferred_loads: Vec<(NodeId, f32, MonotonicTime)>,
    past_lost_percents: BTreeMap<NodeId, f32>,
    /// No transfer for load starts before this.
    settled_time: MonotonicTime,
    /// When each shard last left this worker, and its interval.
    intervals: BTreeMap<ShardId, (MonotonicTime, Duration)>,
}

impl Balancing {
    pub fn handle_report(&mut self, now: MonotonicTime, key: (ShardId, NodeId), load: ReplicaLoad) {
        self.reports.insert(key, (load, now + REPORT_LIFETIME));
    }

    pub fn handle_leadership_change(&mut self, now: MonotonicTime) {
        self.settled_time = now + SETTLING_TIME;
    }

    fn record_leader_starvation(&mut self, node: NodeId, peak_percent: u8) {
        let percent = self.past_lost_percents.entry(node).or_default();
        *percent = percent.max(peak_percent.into());
    }

    fn expire_records(&mut self, now: MonotonicTime) {
        self.reports.retain(|_, (_, expiry)| now < *expiry);
        self.transferred_loads.retain(|(_, _, expiry)| now < *expiry);
        self.intervals.retain(|_, (time, _)| now < *time + 2 * MAX_TRANSFER_INTERVAL);
        self.past_lost_percents.retain(|_, percent| {
            *percent -= *percent / PAST_TICK_COUNT as f32;
            *percent >= 0.5
        });
    }

    fn get_report(&self, shard: ShardId, node: NodeId) -> ReplicaLoad {
        self.reports.get(&(shard, node)).map(|(load, _)| *load).unwrap_or_default()
    }

    fn sum_transferred_load(&self, node: NodeId) -> f32 {
        let loads = self.transferred_loads.iter().filter(|(successor, ..)| *successor == node);
        loads.map(|(_, percent, _)| percent).sum()
    }

    fn has_returned(&self, now: MonotonicTime, shard: ShardId) -> bool {
        self.intervals.get(&shard).is_some_and(|&(time, interval)| now < time + interval)
    }

    fn record_transfer(&mut self, now: MonotonicTime, shard: ShardId, transfer: &Transfer) {
        self.handle_leadership_change(now);
        let expiry = now + REPORT_LIFETIME;
        self.transferred_loads.push((transfer.successor.node, transfer.shard_percent, expiry));
        let interval =
            self.intervals.get(&shard).map_or(MIN_TRANSFER_INTERVAL, |(_, last)| 2 * *last);
        self.intervals.insert(shard, (now, interval.min(MAX_TRANSFER_INTERVAL)));
    }
}

impl Worker {
    pub(super) fn handle_balancing_tick(&mut self, now: MonotonicTime) {
        self.balancing.expire_records(now);
        for shard in self.replicator.list_shards() {
            if let Some(node) = self.replicator.get_leader(shard) {
                let peak_percent = self.replicator.get_starvation_percent(node);
                self.balancing.record_leader_starvation(node, peak_percent);
            }
        }
        self.report_load(now);
    }

    /// Tells the leader of each shard that this worker follows how busy it is.
    fn report_load(&mut self, now: MonotonicTime) {
        let load = self.get_replica_load();
        if now < self.balancing.report_time || load.worker_percent < MIN_REPORTED_PERCENT {
            return;
        }
        self.balancing.report_time = now + REPORT_INTERVAL;
        for shard in self.replicator.list_shards() {
            let leader = self.replicator.get_leader(shard).filter(|&node| node != self.config.node);
            self.events.extend(leader.map(|leader| Event::LoadMeasured { leader, shard, load }));
        }
    }

    fn get_replica_load(&self) -> ReplicaLoad {
        let own_percents = self.leaders.values().map(|leader| leader.load.own_percent);
        ReplicaLoad {
            worker_percent: self.load.meter.to_shard_load(0.0).sustained_percent,
            leading_percent: own_percents.fold(0, u8::saturating_add),
        }
    }

    /// Whether the load allows a failback of `shard` to `node`. A return to the primary domain saves more
    /// than any load costs.
    pub(super) fn permits_failback(&self, shard: ShardId, node: NodeId) -> bool {
        if self.map.is_in_primary_domain(node) && !self.map.is_in_primary_domain(self.config.node) {
            return true;
        }
        let own_percent = self.leaders[&shard].load.own_percent;
        let other_percent = self.get_replica_load().leading_percent - own_percent;
        let target_percent = self.balancing.get_report(shard, node).leading_percent;
        // An active shard that has left a slow machine gains nothing by its return. On a node with several
        // worker threads it does, because it shares the event loop with shards that this worker does not see.
        let is_needless = f32::from(own_percent) >= MIN_ACTIVE_PERCENT
            && self.failback.was_starved(shard, node)
            && self.config.worker_count <= 2;
        !is_needless && target_percent.saturating_sub(other_percent) <= MAX_FAILBACK_EXCESS_PERCENT
    }

    /// Starts each transfer that [`choose_transfer`] proposes. The least busy shard is considered first
    /// on a healthy node, because it is the cheapest to move, and last on a starved one.
    pub(super) fn balance_leaderships(&mut self, now: MonotonicTime, recent_lost_percent: u8) {
        let mut load_percent = f32::from(self.get_replica_load().worker_percent);
        let is_starved = recent_lost_percent >= MIN_STARVED_PERCENT;
        if !is_starved && (self.leaders.len() < 2 || load_percent < MIN_ACTIVE_PERCENT) {
            return;
        }
        let mut shards = Vec::from_iter(self.leaders.keys().copied());
        shards.sort_by_key(|shard| self.leaders[shard].load.own_percent);
        if is_starved {
            shards.reverse();
        }
        for shard in shards {
            let leader = &self.leaders[&shard];
            if now < leader.load.start_time + MIN_LEADERSHIP_TIME {
                continue;
            }
            let led_shard = LedShard {
                leader: self.describe_voter(self.config.node, load_percent, false),
                recent_lost_percent: recent_lost_percent.into(),
                own_percent: leader.load.own_percent.into(),
                work_share: leader.load.work_share,
                has_returned: self.balancing.has_returned(now, shard),
            };
            let Some(transfer) = choose_transfer(&led_shard, &self.list_followers(now, shard))
            else {
                continue;
            };
            let Transfer { successor, reason, shard_percent, gain } = transfer;
            if self.replicator.yield_leadership(now, shard, successor.node, reason) {
                tracing::info!(
                    %shard,
                    successor = %successor.node,
                    ?reason,
                    gain = format_args!("{gain:.2}"),
                    shard_percent = shard_percent as u8,
                    load_percent = load_percent as u8,
                    successor_load_percent = successor.load_percent as u8,
                    lost_percent = recent_lost_percent,
                    successor_lost_percent = successor.peak_lost_percent as u8,
                    "found a faster leader"
                );
                self.balancing.record_transfer(now, shard, &transfer);
                load_percent -= shard_percent;
            }
        }
    }

    pub(super) fn yield_leaderships(&mut self, now: MonotonicTime) {
        for shard in self.replicator.list_shards() {
            let nodes = self.replicator.list_successors(shard).into_iter();
            if let Some(node) =
                nodes.min_by_key(|&node| self.replicator.get_starvation_percent(node))
            {
                self.replicator.yield_leadership(now, shard, node, TransferReason::Storage);
            }
        }
    }

    fn describe_voter(&self, node: NodeId, load_percent: f32, accepts_load: bool) -> Voter {
        let peak_lost_percent = f32::from(self.replicator.get_starvation_percent(node));
        let past_percent = self.balancing.past_lost_percents.get(&node).copied().unwrap_or(0.0);
        let past_lost_percent = past_percent.max(peak_lost_percent);
        Voter { node, load_percent, peak_lost_percent, past_lost_percent, accepts_load }
    }

    /// Load moves no shard out of the primary domain, and leaves a dedicated shard and its node alone.
    fn list_followers(&self, now: MonotonicTime, shard: ShardId) -> Vec<Voter> {
        let map = &self.map;
        let can_move = self.balancing.settled_time <= now
            && shard != ShardId::CONTROL
            && map.shards.get(&shard).is_some_and(|placement| !placement.is_dedicated)
            && !self.replicator.has_live_learner(shard);
        let is_reserved = |node| {
            let mut placements = map.shards.values();
            placements.any(|placement| placement.is_dedicated && placement.preferred_leader == node)
        };
        let describe_follower = |node| {
            let load_percent = f32::from(self.balancing.get_report(shard, node).worker_percent)
                + self.balancing.sum_transferred_load(node);
            let accepts_load = can_move
                && map.is_in_primary_domain(node) >= map.is_in_primary_domain(self.config.node)
                && !is_reserved(node);
            self.describe_voter(node, load_percent, accepts_load)
        };
        self.replicator.list_successors(shard).into_iter().map(describe_follower).collect()
    }
}
