//! What one component's samples say: the shard that attracts it, and its local group.
//!
//! A round adds a *weight* of evidence, which is the number of distinct peers up to a small limit, and divides it among
//! their shards by messages. So a burst counts for little. Weights decay with each round that has a sample and not with
//! time, so the evidence of a rarely used component also grows.
//!
//! Moves end under steady traffic for three reasons. A gain must exceed what chance explains. The required gain rises
//! while the component's traffic stays the same. And the minimum stay doubles with each move in a series.
//!
//! A *group* is a set of local components that mostly talk to each other. Each takes the group that is most frequent
//! among its local peers.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use vatwork_types::{ComponentId, MonotonicTime, ShardId};

use crate::{
    sampler::{Contact, Peer},
    top_counts::TopCounts,
};

/// A component stays for at least this long after its arrival or first sample, which exempts the short-lived ones.
const MIN_STAY: Duration = Duration::from_secs(10);
/// The stay after a series of moves, or of failed moves, is at most about 20 minutes.
const MAX_DOUBLING_COUNT: u8 = 7;
/// A series of moves ends when the component remains for this long beyond its minimum stay.
const SERIES_TIMEOUT: Duration = Duration::from_secs(300);

const MAX_ROUND_WEIGHT: usize = 4;
/// A sent message counts for less than a received one. That breaks the tie in the middle of a chain of calls.
const OUTBOUND_SIZE: f32 = 0.6;
/// What remains of the earlier weights after a round with a sample.
const DECAY: f32 = 31.0 / 32.0;
/// If a round's local share is lower than the earlier one by more than this, the excess is the share of the local
/// weight that is forgotten. So a rarely used component follows a change within a few rounds.
const MAX_UNSURPRISING_DROP: f32 = 0.5;
/// Forgetting more than this share is a change of the traffic.
const MIN_CHANGE_SHARE: f32 = 0.2;

/// A move must make this share of the component's messages local, beyond those that it makes remote. It rises from the
/// start to the end within `SETTLING_TIME_S` of the last change, and starts higher with each move in a series.
const MIN_GAIN_SHARES: Range<f32> = 0.1..0.35;
const SETTLING_TIME_S: f32 = 240.0;
const SETTLING_TIME_PER_MOVE_S: f32 = 60.0;
/// The gain must also exceed that share by this many standard deviations of what chance gives the destination.
const MIN_DEVIATION_COUNT: f32 = 2.5;
/// The time constant of the message rate.
const RATE_TIME_S: f32 = 10.0;

pub type GroupId = u32;

pub struct Profile {
    /// It does not move before this time.
    stay_end: MonotonicTime,
    /// The moves of the series that has brought it here.
    series_length: u8,
    failed_move_count: u8,
    /// When it arrived, or its traffic last changed.
    change_time: MonotonicTime,
    pub last_time: MonotonicTime,
    /// The messages per second that its location affects, until `last_time`.
    message_rate: f32,
    total_weight: f32,
    local_weight: f32,
    remote_weights: TopCounts<ShardId, 4>,
    /// A peer of its last round that runs in the heaviest of `remote_weights`. Those of earlier rounds may have left.
    attracting_peer: Option<ComponentId>,
    group_weights: TopCounts<GroupId, 3>,
}

/// One round's evidence about one peer.
pub struct Observation {
    /// `None` for a session.
    pub peer: Option<ComponentId>,
    pub shard: ShardId,
    /// Absent unless the peer is a local component with a profile.
    pub group: Option<GroupId>,
    pub weight: f32,
}

/// A component, as the decisions about groups see it.
pub struct Member {
    pub component: ComponentId,
    pub group: GroupId,
    /// Its part of the shard's load.
    pub load_percent: f32,
    pub message_rate: f32,
    pub weight: f32,
    /// The share of its messages that would become remote if it left alone.
    pub local_share: f32,
    /// The same if it left with its group.
    pub cut_share: f32,
    /// The other shard with the largest share of its messages, if it has just talked to that.
    pub remote_share: Option<(ShardId, f32)>,
}

pub fn collect_groups(members: &[Member]) -> BTreeMap<GroupId, Vec<&Member>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    members.iter().for_each(|member| groups.entry(member.group).or_default().push(member));
    groups
}

pub fn sum_load(members: &[&Member]) -> f32 {
    members.iter().map(|member| member.load_percent).sum()
}

pub fn sum_rate(members: &[&Member]) -> f32 {
    members.iter().map(|member| member.message_rate).sum()
}

/// Each peer among one component's `samples` of a round, with its weight.
pub fn iter_weights(samples: &[Contact]) -> impl Iterator<Item = (Peer, f32)> {
    let get_size = |contact: &Contact| if contact.is_inbound { 1.0 } else { OUTBOUND_SIZE };
    let peers = (samples.chunk_by(|left, right| left.peer == right.peer))
        .map(move |samples| (samples[0].peer, samples.iter().map(get_size).sum::<f32>()))
        .filter(|(peer, _)| *peer != Peer::OtherSession);
    let round_weight = peers.clone().count().min(MAX_ROUND_WEIGHT) as f32;
    let factor = round_weight / peers.clone().map(|(_, size)| size).sum::<f32>();
    peers.map(move |(peer, size)| (peer, factor * size))
}

fn get_stay(doubling_count: u8) -> Duration {
    MIN_STAY * (1 << doubling_count.min(MAX_DOUBLING_COUNT))
}

impl Profile {
    /// `group` must be new in `shard`.
    pub fn new(now: MonotonicTime, shard: ShardId, group: GroupId, series_length: u8) -> Self {
        Self {
            stay_end: now + get_stay(series_length.saturating_sub(1)),
            series_length,
            failed_move_count: 0,
            change_time: now,
            last_time: now,
            message_rate: 0.0,
            total_weight: 0.0,
            local_weight: 0.0,
            remote_weights: TopCounts::new(shard),
            attracting_peer: None,
            group_weights: TopCounts::new(group),
        }
    }

    /// `observations` stand for `message_count` messages of this component of `shard`.
    pub fn add_round(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
        message_count: f32,
        observations: &[Observation],
    ) {
        self.message_rate = self.get_message_rate(now) + message_count / RATE_TIME_S;
        self.last_time = now;
        if observations.is_empty() {
            return;
        }
        let local = observations.iter().filter(|observation| observation.shard == shard);
        let local_weight: f32 = local.map(|observation| observation.weight).sum();
        let total_weight: f32 = observations.iter().map(|observation| observation.weight).sum();
        self.decay_weights(local_weight / total_weight);
        self.local_weight += local_weight;
        self.total_weight += total_weight;
        for observation in observations {
            if let Some(group) = observation.group {
                self.group_weights.add_weight(group, observation.weight);
            } else if observation.shard != shard {
                self.remote_weights.add_weight(observation.shard, observation.weight);
            }
        }
        let (heaviest, _) = self.remote_weights.get_heaviest();
        let mut observations = observations.iter().filter(|observation| observation.shard != shard);
        let observation = observations.find(|observation| observation.shard == heaviest);
        self.attracting_peer = observation.and_then(|observation| observation.peer);
    }

    fn decay_weights(&mut self, round_local_share: f32) {
        let drop = self.get_share(self.local_weight) - round_local_share;
        let forgotten_share = (drop - MAX_UNSURPRISING_DROP).max(0.0);
        if forgotten_share > MIN_CHANGE_SHARE {
            self.change_time = self.last_time;
        }
        self.total_weight = DECAY * (self.total_weight - forgotten_share * self.local_weight);
        self.local_weight *= DECAY * (1.0 - forgotten_share);
        self.group_weights.scale_weights(DECAY * (1.0 - forgotten_share));
        self.remote_weights.scale_weights(DECAY);
    }

    pub fn record_failed_move(&mut self, now: MonotonicTime) {
        self.stay_end = now + get_stay(self.failed_move_count) / 2;
        self.failed_move_count = self.failed_move_count.saturating_add(1);
    }

    pub fn can_leave(&self, now: MonotonicTime) -> bool {
        self.stay_end <= now
    }

    /// The length of its series of moves after one more.
    pub fn get_next_series_length(&self, now: MonotonicTime) -> u8 {
        if now < self.stay_end + SERIES_TIMEOUT { self.series_length.saturating_add(1) } else { 1 }
    }

    pub fn get_message_rate(&self, now: MonotonicTime) -> f32 {
        let idle_s = now.duration_since(self.last_time).as_secs_f32();
        self.message_rate * RATE_TIME_S / (RATE_TIME_S + idle_s)
    }

    pub fn get_group(&self) -> GroupId {
        self.group_weights.get_heaviest().0
    }

    fn get_share(&self, weight: f32) -> f32 {
        weight / self.total_weight.max(f32::MIN_POSITIVE)
    }

    pub fn to_member(
        &self,
        now: MonotonicTime,
        component: ComponentId,
        load_percent: f32,
    ) -> Member {
        let (shard, remote_weight) = self.remote_weights.get_heaviest();
        let is_current = self.attracting_peer.is_some() && now < self.last_time + MIN_STAY;
        Member {
            component,
            group: self.get_group(),
            load_percent,
            message_rate: self.get_message_rate(now),
            weight: self.total_weight,
            local_share: self.get_share(self.local_weight),
            cut_share: self.get_share(self.local_weight - self.group_weights.get_heaviest().1),
            remote_share: is_current.then(|| (shard, self.get_share(remote_weight))),
        }
    }

    /// The shard that it should move to, a peer there, and the share of its messages that the move gains. `get_chance`
    /// gives the probability that a peer is in a shard by chance.
    pub fn find_attractor(
        &self,
        get_chance: impl Fn(ShardId) -> f32,
    ) -> Option<(ShardId, ComponentId, f32)> {
        let (peer, (shard, weight)) = (self.attracting_peer?, self.remote_weights.get_heaviest());
        let settled_s = self.last_time.duration_since(self.change_time).as_secs_f32()
            + SETTLING_TIME_PER_MOVE_S * f32::from(self.series_length.saturating_sub(1));
        let Range { start, end } = MIN_GAIN_SHARES;
        let min_share = start + (end - start) * (settled_s / SETTLING_TIME_S).min(1.0);
        let deviation = (self.total_weight * get_chance(shard)).sqrt();
        let gain = weight - self.local_weight;
        (gain > min_share * self.total_weight + MIN_DEVIATION_COUNT * deviation)
            .then(|| (shard, peer, self.get_share(gain)))
    }
}
