//! What one component's samples say: the shard that attracts it, and its local group.
//!
//! A round adds a *weight* of evidence, which is the number of distinct peers up to a small limit, and divides it among
//! their shards by messages. So a burst counts for little. Weights decay with each round that has a sample, and slowly
//! with time, so the evidence of a rarely used component also grows. It is forgotten in an unusual silence, and follows
//! a frequent peer that moves.
//!
//! Moves end under steady traffic for three reasons. A gain must exceed what chance explains. The required gain rises
//! while the component's traffic stays the same. And the minimum stay doubles with each move in a series.
//!
//! A *group* is a set of local components that mostly talk to each other. Each takes the group that is most frequent
//! among its local peers, and leaves it after [`MIN_STAY`] without one.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use vatwork_types::{ComponentId, MonotonicTime, ShardId};

use crate::{
    sampler::{Contact, Peer},
    top_counts::{Entry, TopCounts},
};

/// A component stays for at least this long after its arrival or first sample, which exempts the short-lived ones.
const MIN_STAY: Duration = Duration::from_secs(10);
/// The stay after a series of moves, or of failed moves, is at most about 20 minutes.
const MAX_DOUBLING_COUNT: u8 = 7;
/// After more moves in a series, the stay also applies when its group moves.
const MAX_EARLY_SERIES_LENGTH: u8 = 2;
/// A series of moves ends when the component remains for this long beyond its minimum stay.
const SERIES_TIMEOUT: Duration = Duration::from_secs(300);

const MAX_ROUND_WEIGHT: usize = 4;
/// A sent message counts for less than a received one. That breaks the tie in the middle of a chain of calls.
const OUTBOUND_SIZE: f32 = 0.6;
/// What remains of the earlier weights after a round with a sample.
const DECAY: f32 = 31.0 / 32.0;
/// Evidence also halves in a gap of this length between two rounds with a peer.
const EVIDENCE_TIME_S: f32 = 300.0;
/// A gap of more than this many usual ones suggests that the traffic has ended. The evidence then falls with the square
/// of the gap. So the traffic of a set-up neither attracts nor dilutes later evidence.
const MAX_REGULAR_GAP_RATIO: f32 = 6.0;
const MIN_GAP_S: f32 = 0.5;
/// If a round's local share is lower than the earlier one by more than this, the excess is the share of the local
/// weight that is forgotten. So a rarely used component follows a change within a few rounds.
const MAX_UNSURPRISING_DROP: f32 = 0.5;
/// Forgetting more than this share is a change of the traffic.
const MIN_CHANGE_SHARE: f32 = 0.2;

/// A move must make this share of the component's messages local, beyond those that it makes remote. It rises from the
/// start to the end within `SETTLING_TIME_S` of the last change, and starts higher with each move in a series. Before
/// the first move it rises by at most the destination's chance, or peers that are late to come together never would.
const MIN_GAIN_SHARES: Range<f32> = 0.1..0.35;
const SETTLING_TIME_S: f32 = 240.0;
const SETTLING_TIME_PER_MOVE_S: f32 = 60.0;
/// The gain must also exceed that share by this many standard deviations of what chance gives the destination.
const MIN_DEVIATION_COUNT: f32 = 2.5;
/// No destination's chance counts as lower. So a component that talks to many shards waits until its peers have come
/// together, instead of following each one.
const MIN_CHANCE: f32 = 0.15;
/// The destination needs more contacts than this, after decay. A *contact* is one peer in one round. So it takes four
/// rounds with one peer, or two with several: one burst predicts no other.
const MIN_CONTACT_COUNT: f32 = 3.0;
const MAX_ROUND_CONTACT_COUNT: f32 = 2.0;
/// A component without a peer for this long counts as settled.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A component that no shard has attracted for this long counts as settled.
const ATTRACTION_TIMEOUT: Duration = Duration::from_secs(60);
/// Less evidence does not show that its peers are elsewhere.
const MIN_LOSS_WEIGHT: f32 = 16.0;
/// The time constant of the message rate.
const RATE_TIME_S: f32 = 10.0;

/// The serial number of the profile that has begun the group, and when.
pub type GroupId = (u32, MonotonicTime);

pub struct Profile {
    /// It does not move before this time.
    stay_end: MonotonicTime,
    /// The moves of the series that has brought it here.
    series_length: u8,
    failed_move_count: u8,
    /// When it arrived, or its traffic last changed.
    change_time: MonotonicTime,
    /// Of its last round, and of its last round with a peer.
    pub last_time: MonotonicTime,
    contact_time: MonotonicTime,
    /// The usual time between two rounds with a peer.
    mean_gap_s: f32,
    /// The messages per second that its location affects, until `last_time`.
    message_rate: f32,
    total_weight: f32,
    local_weight: f32,
    remote_weights: TopCounts<ShardId, 4>,
    /// The most frequent peers, each with its last known shard. `None` is a session.
    peer_weights: TopCounts<(Option<ComponentId>, ShardId), 3>,
    /// A peer of its last round that runs in the heaviest of `remote_weights`. Those of earlier rounds may have left.
    attracting_peer: Option<ComponentId>,
    serial_number: u32,
    group_weights: TopCounts<GroupId, 3>,
    /// When its membership lapses, unless it talks to a local component again.
    group_expiry_time: MonotonicTime,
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
    pub cpu_percent: f32,
    /// Its own traffic is unlikely to move it.
    pub is_settled: bool,
    /// The length of its series of moves, if the last one has just brought it here. Otherwise 0.
    pub new_series_length: u8,
    /// A move has brought it here, and hardly any of its peers is here now.
    pub has_lost_peers: bool,
    pub message_rate: f32,
    pub weight: f32,
    /// The share of its messages that would become remote if it left alone.
    pub local_share: f32,
    /// The same if it left with its group.
    pub cut_share: f32,
    /// The share of its messages that is remote, apart from those with the one heaviest shard.
    pub scattered_share: f32,
    /// The other shard with the largest share of its messages, if it has just talked to that.
    pub remote_share: Option<(ShardId, f32)>,
}

pub fn collect_groups(members: &[Member]) -> BTreeMap<GroupId, Vec<&Member>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    members.iter().for_each(|member| groups.entry(member.group).or_default().push(member));
    groups
}

pub fn sum_cpu(members: &[&Member]) -> f32 {
    members.iter().map(|member| member.cpu_percent).sum()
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
    /// `serial_number` must be new in `shard`.
    pub fn new(now: MonotonicTime, shard: ShardId, serial_number: u32, series_length: u8) -> Self {
        Self {
            stay_end: now + get_stay(series_length.saturating_sub(1)),
            series_length,
            failed_move_count: 0,
            change_time: now,
            last_time: now,
            contact_time: now,
            mean_gap_s: MIN_STAY.as_secs_f32(),
            message_rate: 0.0,
            total_weight: 0.0,
            local_weight: 0.0,
            remote_weights: TopCounts::new(shard),
            peer_weights: TopCounts::new((None, shard)),
            attracting_peer: None,
            serial_number,
            group_weights: TopCounts::new((serial_number, now)),
            group_expiry_time: now,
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
        self.record_contact(now);
        observations.iter().for_each(|observation| self.follow_peer(shard, observation));
        let local = observations.iter().filter(|observation| observation.shard == shard);
        let local_weight: f32 = local.map(|observation| observation.weight).sum();
        let total_weight: f32 = observations.iter().map(|observation| observation.weight).sum();
        self.decay_weights(local_weight / total_weight);
        self.local_weight += local_weight;
        self.total_weight += total_weight;
        let mut shard_weights = BTreeMap::<_, (f32, f32)>::new();
        for observation in observations {
            self.peer_weights.add_weight(
                (observation.peer, observation.shard),
                observation.weight,
                1.0,
            );
            if let Some(group) = observation.group {
                if self.group_expiry_time <= now {
                    let weight = self.group_weights.get_heaviest().weight;
                    self.group_weights = TopCounts::new(group);
                    self.group_weights.add_weight(group, weight, 0.0);
                }
                self.group_expiry_time = now + MIN_STAY;
                self.group_weights.add_weight(group, observation.weight, 1.0);
            } else if observation.shard != shard {
                let (weight, count) = shard_weights.entry(observation.shard).or_default();
                *weight += observation.weight;
                *count += 1.0;
            }
        }
        for (remote_shard, (weight, count)) in shard_weights {
            self.remote_weights.add_weight(
                remote_shard,
                weight,
                count.min(MAX_ROUND_CONTACT_COUNT),
            );
        }
        let heaviest = self.remote_weights.get_heaviest().key;
        let mut observations = observations.iter().filter(|observation| observation.shard != shard);
        let observation = observations.find(|observation| observation.shard == heaviest);
        self.attracting_peer = observation.and_then(|observation| observation.peer);
    }

    /// Ages the evidence by the time since the previous round with a peer.
    fn record_contact(&mut self, now: MonotonicTime) {
        let gap_s = now.duration_since(self.contact_time).as_secs_f32();
        let silence_factor = (gap_s / (MAX_REGULAR_GAP_RATIO * self.mean_gap_s)).max(1.0);
        self.scale_weights(1.0 / (silence_factor.powi(2) + gap_s / EVIDENCE_TIME_S));
        if silence_factor > 2.0 {
            self.change_time = now;
        }
        let mean_gap_s = self.mean_gap_s + (gap_s - self.mean_gap_s) / 4.0;
        self.mean_gap_s = mean_gap_s.clamp(MIN_GAP_S, 2.0 * self.mean_gap_s);
        self.contact_time = now;
    }

    /// If the peer of `observation` has moved, its weight counts for its new shard.
    fn follow_peer(&mut self, shard: ShardId, observation: &Observation) {
        let has_moved =
            |(peer, peer_shard)| peer == observation.peer && peer_shard != observation.shard;
        let Some(Entry { key, weight, count }) = self.peer_weights.find_entry(has_moved) else {
            return;
        };
        self.peer_weights.subtract_weight(key, weight);
        self.peer_weights.add_weight((observation.peer, observation.shard), weight, count);
        if key.1 == shard {
            self.local_weight = (self.local_weight - weight).max(0.0);
        } else {
            self.remote_weights.subtract_weight(key.1, weight);
        }
        if observation.shard == shard {
            self.local_weight += weight;
            observation
                .group
                .into_iter()
                .for_each(|group| self.group_weights.add_weight(group, weight, count));
        } else {
            self.remote_weights.add_weight(observation.shard, weight, count);
        }
    }

    fn decay_weights(&mut self, round_local_share: f32) {
        let drop = self.get_share(self.local_weight) - round_local_share;
        let forgotten_share = (drop - MAX_UNSURPRISING_DROP).max(0.0);
        if forgotten_share > MIN_CHANGE_SHARE {
            self.change_time = self.last_time;
        }
        self.total_weight -= forgotten_share * self.local_weight;
        self.local_weight *= 1.0 - forgotten_share;
        self.group_weights.scale_weights(1.0 - forgotten_share);
        self.scale_weights(DECAY);
    }

    fn scale_weights(&mut self, factor: f32) {
        self.total_weight *= factor;
        self.local_weight *= factor;
        self.group_weights.scale_weights(factor);
        self.remote_weights.scale_weights(factor);
        self.peer_weights.scale_weights(factor);
    }

    pub fn record_failed_move(&mut self, now: MonotonicTime) {
        self.stay_end = now + get_stay(self.failed_move_count) / 2;
        self.failed_move_count = self.failed_move_count.saturating_add(1);
    }

    pub fn can_leave(&self, now: MonotonicTime) -> bool {
        self.stay_end <= now
    }

    /// Whether it may follow its group. Holding a young group back would only let it grow before it moves.
    pub fn can_leave_with_group(&self, now: MonotonicTime) -> bool {
        self.can_leave(now)
            || (self.failed_move_count == 0
                && (1..=MAX_EARLY_SERIES_LENGTH).contains(&self.series_length))
    }

    /// The length of its series of moves after one more.
    pub fn get_next_series_length(&self, now: MonotonicTime) -> u8 {
        if now < self.stay_end + SERIES_TIMEOUT { self.series_length.saturating_add(1) } else { 1 }
    }

    pub fn get_message_rate(&self, now: MonotonicTime) -> f32 {
        let idle_s = now.duration_since(self.last_time).as_secs_f32();
        self.message_rate * RATE_TIME_S / (RATE_TIME_S + idle_s)
    }

    /// The group for which a contact with the local `peer` counts: that of `peer`, or else its own, or else a new one.
    /// Without the expiry, all components that have once talked to a hub would pass its group on for ever.
    pub fn find_common_group(&self, now: MonotonicTime, peer: &Self) -> GroupId {
        let member = [peer, self].into_iter().find(|profile| now < profile.group_expiry_time);
        member.map_or((self.serial_number, now), |profile| profile.group_weights.get_heaviest().key)
    }

    fn get_share(&self, weight: f32) -> f32 {
        weight / self.total_weight.max(f32::MIN_POSITIVE)
    }

    pub fn to_member(
        &self,
        now: MonotonicTime,
        component: ComponentId,
        cpu_percent: f32,
    ) -> Member {
        let Entry { key: shard, weight: remote_weight, .. } = self.remote_weights.get_heaviest();
        let is_current = self.attracting_peer.is_some() && now < self.contact_time + MIN_STAY;
        Member {
            component,
            group: self.group_weights.get_heaviest().key,
            cpu_percent,
            is_settled: self.total_weight <= 2.0 * self.local_weight + 1.0
                || self.contact_time + SILENCE_TIMEOUT <= now
                || self.change_time + ATTRACTION_TIMEOUT <= now,
            new_series_length: if now < self.stay_end { self.series_length } else { 0 },
            has_lost_peers: self.series_length > 0
                && self.can_leave(now)
                && self.total_weight > MIN_LOSS_WEIGHT
                && self.get_share(self.local_weight) < MIN_GAIN_SHARES.start,
            message_rate: self.get_message_rate(now),
            weight: self.total_weight,
            local_share: self.get_share(self.local_weight),
            cut_share: self
                .get_share(self.local_weight - self.group_weights.get_heaviest().weight)
                .max(0.0),
            scattered_share: self.get_share(self.total_weight - self.local_weight - remote_weight),
            remote_share: is_current.then(|| (shard, self.get_share(remote_weight))),
        }
    }

    /// The shard that it should move to, a peer there, and the share of its messages that the move gains. `get_chance`
    /// gives the probability that a peer is in a shard by chance.
    pub fn find_attractor(
        &self,
        get_chance: impl Fn(ShardId) -> f32,
    ) -> Option<(ShardId, ComponentId, f32)> {
        let Entry { key: shard, weight, count } = self.remote_weights.get_heaviest();
        let peer = self.attracting_peer.filter(|_| count > MIN_CONTACT_COUNT)?;
        let settled_s = self.last_time.duration_since(self.change_time).as_secs_f32()
            + SETTLING_TIME_PER_MOVE_S * f32::from(self.series_length.saturating_sub(1));
        let Range { start, end } = MIN_GAIN_SHARES;
        let chance = get_chance(shard);
        let max_rise = if self.series_length == 0 { chance.min(end - start) } else { end - start };
        let min_share = start + max_rise * (settled_s / SETTLING_TIME_S).min(1.0);
        let deviation = (self.total_weight * chance.max(MIN_CHANCE)).sqrt();
        let gain = weight - self.local_weight;
        (gain > min_share * self.total_weight + MIN_DEVIATION_COUNT * deviation)
            .then(|| (shard, peer, self.get_share(gain)))
    }
}
