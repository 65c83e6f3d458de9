//! Rounds, and the queue of moves.

use std::{collections::BTreeMap, time::Duration};

use vatwork_types::{ComponentId, MonotonicTime, ShardId};

use crate::{
    ShardView,
    merging::Merger,
    pacer::Pacer,
    peers::{LoadReport, Peers, get_load_ceiling},
    profile::{GroupId, Member, Observation, Profile, iter_weights, sum_load, sum_rate},
    random::Random,
    sampler::{Contact, Peer, Sampler},
    shedding::{is_imbalanced, select_members},
};

/// The lengths vary, so that two components that talk rarely move toward each other at the same time.
const MEAN_ROUND_DURATION: Duration = Duration::from_millis(500);
const MEAN_GROUP_REVIEW_INTERVAL: Duration = Duration::from_secs(8);
/// A further component gets a profile only when another's is removed.
const MAX_PROFILE_COUNT: usize = 16_384;
/// A profile is removed after this long without a sample. While there is no room for more, after a tenth of it.
const PROFILE_LIFETIME: Duration = Duration::from_secs(900);
/// The profiles that each round examines for removal.
const REVIEW_COUNT: usize = 64;
/// A group moves toward its traffic only if the members that can leave have this share of its messages.
const MIN_LEAVING_SHARE: f32 = 0.75;
const MAX_PROPOSAL_COUNT: usize = 1024;
const PROPOSAL_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub component: ComponentId,
    pub destination: ShardId,
    pub reason: MoveReason,
    /// For [`Policy::record_arrival`] in `destination`.
    pub series_length: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveReason {
    /// It talks to components in the destination, most recently to `peer`.
    Traffic { peer: ComponentId },
    /// Its group talks to components in the destination.
    GroupTraffic,
    /// The destination is less busy.
    Load,
}

struct Proposal {
    request: Move,
    /// The messages per second that the move concerns. The highest is first.
    priority: f32,
    time: MonotonicTime,
}

/// One shard's decisions.
pub struct Policy {
    shard: ShardId,
    sampler: Sampler,
    /// Present while the round has samples.
    round_end: Option<MonotonicTime>,
    profiles: BTreeMap<ComponentId, Profile>,
    last_group: GroupId,
    review_cursor: Option<ComponentId>,
    peers: Peers,
    merger: Merger,
    proposals: BTreeMap<ComponentId, Proposal>,
    pacer: Pacer,
    group_review_time: MonotonicTime,
    /// The load at the last two reviews of the groups. Only the least of those and the current one counts, so that a
    /// burst sheds nothing.
    previous_percents: [u8; 2],
    random: Random,
}

impl Policy {
    pub fn new(shard: ShardId, seed: u64) -> Self {
        let seed = seed ^ u64::from(shard.0);
        Self {
            shard,
            sampler: Sampler::new(Random::new(!seed)),
            round_end: None,
            profiles: BTreeMap::new(),
            last_group: 0,
            review_cursor: None,
            peers: Peers::default(),
            merger: Merger::default(),
            proposals: BTreeMap::new(),
            pacer: Pacer::default(),
            group_review_time: MonotonicTime::default(),
            previous_percents: [0; 2],
            random: Random::new(seed),
        }
    }

    /// Counts one end of a message. If this returns `true`, pass it to [`Self::add_sample`].
    #[inline]
    pub fn should_sample(&mut self) -> bool {
        self.sampler.should_sample()
    }

    /// Returns whether [`Self::get_deadline`] may have changed.
    pub fn add_sample(&mut self, now: MonotonicTime, contact: Contact) -> bool {
        self.sampler.add_sample(contact);
        let is_first = self.round_end.is_none();
        self.round_end.get_or_insert_with(|| now + self.random.draw_duration(MEAN_ROUND_DURATION));
        is_first
    }

    pub fn record_report(&mut self, now: MonotonicTime, shard: ShardId, report: LoadReport) {
        self.peers.record_report(now, shard, report);
    }

    /// The `component_count` of this shard's [`LoadReport`].
    pub fn count_components(&self) -> u32 {
        self.profiles.len() as u32
    }

    /// Another shard's policy has moved `component` here.
    pub fn record_arrival(
        &mut self,
        now: MonotonicTime,
        component: ComponentId,
        series_length: u8,
    ) {
        self.add_profile(now, component, series_length);
    }

    /// `component` has terminated or left.
    pub fn remove_component(&mut self, component: ComponentId) {
        self.profiles.remove(&component);
        self.proposals.remove(&component);
    }

    /// When to call [`Self::poll_move`]. An idle shard has no deadline.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.round_end.into_iter().chain(self.pacer.find_start_time(self.proposals.len())).min()
    }

    /// The caller must answer each move with [`Self::record_move_end`], even if it does not start it.
    pub fn poll_move(&mut self, now: MonotonicTime, view: &mut impl ShardView) -> Option<Move> {
        if self.round_end.take_if(|time| *time <= now).is_some() {
            self.end_round(now, view);
        }
        let queue_length = self.proposals.len();
        self.pacer.find_start_time(queue_length).filter(|time| *time <= now)?;
        let mut proposals = Vec::from_iter(self.proposals.values());
        proposals.sort_by(|left, right| right.priority.total_cmp(&left.priority));
        let index = proposals.iter().position(|proposal| self.is_valid(now, proposal, view));
        let examined = proposals.iter().take(index.map_or(usize::MAX, |index| index + 1));
        let requests = Vec::from_iter(examined.map(|proposal| proposal.request));
        for request in &requests {
            self.proposals.remove(&request.component);
        }
        let request = requests[index?];
        self.peers.add_load(request.destination, view.get_cpu_percent(request.component));
        self.pacer.record_start(now, request.component, queue_length);
        if request.is_for_group() {
            self.group_review_time = now + MEAN_GROUP_REVIEW_INTERVAL;
        }
        Some(request)
    }

    /// For how long the next move may stop its component before it is aborted.
    pub fn get_move_timeout(&self) -> Duration {
        self.pacer.get_timeout()
    }

    /// A move of `component` from this shard has ended. It need not be one of this policy.
    pub fn record_move_end(&mut self, now: MonotonicTime, component: ComponentId, has_left: bool) {
        if has_left {
            self.remove_component(component);
        } else if let Some(profile) = self.profiles.get_mut(&component) {
            profile.record_failed_move(now);
        }
        self.pacer.record_end(now, component);
    }

    fn is_valid(&self, now: MonotonicTime, proposal: &Proposal, view: &mut impl ShardView) -> bool {
        let Move { component, destination, reason, .. } = proposal.request;
        now < proposal.time + PROPOSAL_LIFETIME
            && !self.pacer.is_moving(component)
            && self.has_room(now, destination, (1, view.get_cpu_percent(component)), view)
            // If the peer has come here meanwhile, the two would only swap.
            && !matches!(reason, MoveReason::Traffic { peer } if view.is_hosted(peer))
            && view.is_movable(component)
    }

    /// Whether `destination` can take `added_count` components that use `added_percent` together.
    fn has_room(
        &self,
        now: MonotonicTime,
        destination: ShardId,
        (added_count, added_percent): (usize, f32),
        view: &impl ShardView,
    ) -> bool {
        let shards = view.get_destinations();
        let max_count = self.peers.get_component_limit(self.count_components(), shards.len());
        shards.binary_search(&destination).is_ok()
            && self.peers.has_room(
                now,
                destination,
                max_count.saturating_sub(added_count as u32),
                get_load_ceiling(view.get_load_percent()) - added_percent,
            )
    }

    fn end_round(&mut self, now: MonotonicTime, view: &mut impl ShardView) {
        let (samples, period) = self.sampler.take_samples();
        for samples in samples.chunk_by(|left, right| left.component == right.component) {
            let component = samples[0].component;
            if self.ensure_profile(now, component, view) {
                self.update_profile(now, samples, period);
                self.update_proposal(now, component, view.get_destinations().len());
            }
        }
        self.peers.end_round();
        self.review_profiles(now, view);
        if self.group_review_time <= now {
            self.review_groups(now, view);
        }
    }

    /// Returns whether `component` has a profile.
    fn ensure_profile(
        &mut self,
        now: MonotonicTime,
        component: ComponentId,
        view: &mut impl ShardView,
    ) -> bool {
        if self.profiles.contains_key(&component) {
            return true;
        }
        view.is_hosted(component) && self.add_profile(now, component, 0)
    }

    /// Returns whether there was room.
    fn add_profile(
        &mut self,
        now: MonotonicTime,
        component: ComponentId,
        series_length: u8,
    ) -> bool {
        let has_room = self.profiles.len() < MAX_PROFILE_COUNT;
        if has_room {
            self.last_group = self.last_group.wrapping_add(1);
            let profile = Profile::new(now, self.shard, self.last_group, series_length);
            self.profiles.insert(component, profile);
        }
        has_room
    }

    /// `samples` are those of one component, and each stands for `period` messages.
    fn update_profile(&mut self, now: MonotonicTime, samples: &[Contact], period: f32) {
        let observations = Vec::from_iter(iter_weights(samples).map(|(peer, weight)| {
            let (peer, shard) = match peer {
                Peer::Component(peer, shard) => (Some(peer), shard),
                _ => (None, self.shard),
            };
            self.peers.add_traffic(shard, weight);
            let profile =
                peer.filter(|_| shard == self.shard).and_then(|peer| self.profiles.get(&peer));
            Observation { peer, shard, group: profile.map(Profile::get_group), weight }
        }));
        let sample_count =
            samples.iter().filter(|contact| contact.peer != Peer::OtherSession).count();
        let profile = self.profiles.get_mut(&samples[0].component).expect("profile was ensured");
        profile.add_round(now, self.shard, period * sample_count as f32, &observations);
    }

    fn update_proposal(&mut self, now: MonotonicTime, component: ComponentId, shard_count: usize) {
        if self.proposals.get(&component).is_some_and(|proposal| proposal.request.is_for_group()) {
            return;
        }
        self.proposals.remove(&component);
        let profile = &self.profiles[&component];
        let get_chance =
            |shard| self.peers.get_traffic_share(shard).max(1.0 / shard_count.max(1) as f32);
        if profile.can_leave(now)
            && let Some((destination, peer, gain_share)) = profile.find_attractor(get_chance)
        {
            let priority = gain_share * profile.get_message_rate(now);
            self.add_proposal(now, component, destination, MoveReason::Traffic { peer }, priority);
        }
    }

    /// A proposal that finds no room is made again by a later round, which is soon for a busy component.
    fn add_proposal(
        &mut self,
        time: MonotonicTime,
        component: ComponentId,
        destination: ShardId,
        reason: MoveReason,
        priority: f32,
    ) {
        if self.proposals.len() < MAX_PROPOSAL_COUNT {
            let series_length = self.profiles[&component].get_next_series_length(time);
            let request = Move { component, destination, reason, series_length };
            self.proposals.insert(component, Proposal { request, priority, time });
        }
    }

    fn propose_group(
        &mut self,
        now: MonotonicTime,
        mut members: Vec<&Member>,
        destination: ShardId,
        reason: MoveReason,
    ) {
        members.sort_by(|left, right| right.message_rate.total_cmp(&left.message_rate));
        for member in members {
            self.add_proposal(now, member.component, destination, reason, member.message_rate);
        }
    }

    fn review_profiles(&mut self, now: MonotonicTime, view: &mut impl ShardView) {
        let is_full = self.profiles.len() == MAX_PROFILE_COUNT;
        let lifetime = if is_full { PROFILE_LIFETIME / 10 } else { PROFILE_LIFETIME };
        let mut profiles = match self.review_cursor {
            Some(cursor) => self.profiles.range(cursor..),
            None => self.profiles.range(..),
        };
        let is_obsolete = |(component, profile): &(&ComponentId, &Profile)| {
            profile.last_time + lifetime <= now || !view.is_hosted(**component)
        };
        let obsolete = profiles.by_ref().take(REVIEW_COUNT).filter(is_obsolete);
        let components = Vec::from_iter(obsolete.map(|(component, _)| *component));
        self.review_cursor = profiles.next().map(|(component, _)| *component);
        components.into_iter().for_each(|component| self.remove_component(component));
    }

    fn review_groups(&mut self, now: MonotonicTime, view: &mut impl ShardView) {
        let ([older, newer], current) = (self.previous_percents, view.get_load_percent());
        let load_percent = f32::from(current.min(older).min(newer));
        self.previous_percents = [newer, current];
        self.group_review_time = now + self.random.draw_duration(MEAN_GROUP_REVIEW_INTERVAL);
        let members = self.list_members(now, load_percent, view);
        for (destination, mut members) in self.merger.review_groups(self.shard, &members) {
            let message_rate = sum_rate(&members);
            members.retain(|member| self.can_leave(now, member, view));
            if sum_rate(&members) >= MIN_LEAVING_SHARE * message_rate
                && self.has_room(now, destination, (members.len(), sum_load(&members)), view)
            {
                self.propose_group(now, members, destination, MoveReason::GroupTraffic);
            }
        }
        self.shed_load(now, &members, load_percent, view);
    }

    fn can_leave(&self, now: MonotonicTime, member: &Member, view: &mut impl ShardView) -> bool {
        self.profiles[&member.component].can_leave(now) && view.is_movable(member.component)
    }

    fn shed_load(
        &mut self,
        now: MonotonicTime,
        members: &[Member],
        load_percent: f32,
        view: &mut impl ShardView,
    ) {
        let shards = view.get_destinations().iter().copied().filter(|shard| *shard != self.shard);
        let Some(destination) = self.peers.find_least_loaded(now, shards, &mut self.random) else {
            return;
        };
        let destination_percent = self.peers.estimate_load(now, destination);
        if !is_imbalanced(load_percent, destination_percent) {
            return;
        }
        let can_leave = |member: &Member| self.can_leave(now, member, view);
        let members = select_members(members, load_percent, destination_percent, can_leave);
        if self.peers.has_recent_report(now, destination) {
            self.propose_group(now, members, destination, MoveReason::Load);
        } else if !members.is_empty() {
            view.request_report(destination);
        }
    }

    /// Divides `load_percent` among the components by their CPU time.
    fn list_members(
        &self,
        now: MonotonicTime,
        load_percent: f32,
        view: &impl ShardView,
    ) -> Vec<Member> {
        let mut members = Vec::from_iter(self.profiles.iter().map(|(&component, profile)| {
            profile.to_member(now, component, view.get_cpu_percent(component))
        }));
        let cpu_percent: f32 = members.iter().map(|member| member.load_percent).sum();
        let factor = load_percent / cpu_percent.max(0.001);
        members.iter_mut().for_each(|member| member.load_percent *= factor);
        members
    }
}

impl Move {
    fn is_for_group(&self) -> bool {
        !matches!(self.reason, MoveReason::Traffic { .. })
    }
}
