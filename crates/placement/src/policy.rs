//! Rounds, offers, and the moves of single components.

mod groups;

use std::{collections::BTreeMap, time::Duration};

use vatwork_types::{ComponentId, MonotonicTime, ShardId};

use crate::{
    ShardView,
    arrivals::{Arrivals, MAX_DELAY, MIN_REFUSAL_DELAY, Offer},
    budget::get_move_interval,
    merging::Merger,
    peers::{LoadReport, Peers, get_load_ceiling},
    profile::{Observation, Profile, iter_weights},
    queue::{Move, MoveQueue, MoveReason, Proposal},
    random::Random,
    sampler::{Contact, Peer, Sampler},
    shedding::{GROWING_GROUP_PERCENT, Shedder},
};

/// The lengths vary, so that two components that talk rarely move toward each other at the same time.
const MEAN_ROUND_DURATION: Duration = Duration::from_millis(500);
/// A further component gets a profile only when another's is removed.
const MAX_PROFILE_COUNT: usize = 16_384;
/// A profile is removed after this long without a sample. While there is no room for more, after a tenth of it.
const PROFILE_LIFETIME: Duration = Duration::from_secs(900);
/// The profiles that each round examines for removal.
const REVIEW_COUNT: usize = 64;
/// A component's own proposal expires this long after the traffic that has caused it.
const TRAFFIC_PROPOSAL_LIFETIME: Duration = Duration::from_secs(10);
const GROUP_PROPOSAL_LIFETIME: Duration = Duration::from_secs(90);
/// A shard that has had no round for this long reports no CPU time.
const CPU_TIME_LIFETIME: Duration = Duration::from_secs(10);
/// A new leader has yet to sample most components, so for this long it reports its worker's load as their CPU time.
const WARM_UP_TIME: Duration = Duration::from_secs(15);

/// One shard's decisions.
pub struct Policy {
    shard: ShardId,
    sampler: Sampler,
    /// Present while the round has samples.
    round_end: Option<MonotonicTime>,
    profiles: BTreeMap<ComponentId, Profile>,
    last_serial_number: u32,
    review_cursor: Option<ComponentId>,
    peers: Peers,
    merger: Merger,
    shedder: Shedder,
    queue: MoveQueue,
    arrivals: Arrivals,
    group_review_time: MonotonicTime,
    growth_review_time: MonotonicTime,
    /// The CPU time of all components at the last review.
    cpu_percent: f32,
    start_time: MonotonicTime,
    last_round_time: MonotonicTime,
    random: Random,
}

impl Policy {
    pub fn new(now: MonotonicTime, shard: ShardId, seed: u64) -> Self {
        let seed = seed ^ u64::from(shard.0);
        Self {
            shard,
            sampler: Sampler::new(Random::new(!seed)),
            round_end: None,
            profiles: BTreeMap::new(),
            last_serial_number: 0,
            review_cursor: None,
            peers: Peers::default(),
            merger: Merger::default(),
            shedder: Shedder::default(),
            queue: MoveQueue::default(),
            arrivals: Arrivals::default(),
            group_review_time: MonotonicTime::default(),
            growth_review_time: MonotonicTime::default(),
            cpu_percent: 0.0,
            start_time: now,
            last_round_time: MonotonicTime::default(),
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

    /// `load_percent` is [`ShardView::get_load_percent`].
    pub fn create_report(&self, now: MonotonicTime, load_percent: u8) -> LoadReport {
        let is_active = now < self.last_round_time + CPU_TIME_LIFETIME;
        let mut cpu_percent = if is_active { self.cpu_percent } else { 0.0 };
        if now < self.start_time + WARM_UP_TIME {
            cpu_percent = cpu_percent.max(load_percent.into());
        }
        if self.arrivals.has_recent_acceptances(now, 2) {
            cpu_percent = cpu_percent.max(GROWING_GROUP_PERCENT);
        }
        let cpu_permille = (10.0 * cpu_percent) as u16;
        LoadReport { load_percent, cpu_permille, component_count: self.profiles.len() as u32 }
    }

    /// Accepts another shard's automatic move, or returns the delay for its [`Self::record_deferral`].
    /// `load_percent` is that of this shard's worker.
    pub fn admit_offer(
        &mut self,
        now: MonotonicTime,
        offer: Offer,
        load_percent: u8,
    ) -> Result<(), Duration> {
        // An arrival could belong to the group that is leaving.
        if self.resolve_swap(offer)
            || self.queue.is_group_leaving(now)
            || f32::from(load_percent) > get_load_ceiling(offer.source_percent)
        {
            return Err(MIN_REFUSAL_DELAY + self.random.draw_duration(MIN_REFUSAL_DELAY));
        }
        self.arrivals.admit_offer(now, offer, load_percent)
    }

    /// Of two components or groups that are offered to each other's shards at once, only one may move. Returns whether
    /// `offer` has to yield.
    fn resolve_swap(&mut self, offer: Offer) -> bool {
        if self.shard > offer.source {
            return self.queue.has_merge(offer.source);
        }
        self.queue.cancel_merge(offer.source);
        let reason = MoveReason::Traffic { peer: offer.component };
        self.queue.iter_active_moves().any(|request| request.reason == reason)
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
        self.queue.remove_proposal(component);
    }

    /// When to call [`Self::poll_move`]. An idle shard has no deadline.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.round_end.into_iter().chain(self.queue.find_start_time()).min()
    }

    /// The caller must answer each move with [`Self::record_move_end`] or [`Self::record_deferral`], even if it does not start it.
    pub fn poll_move(&mut self, now: MonotonicTime, view: &mut impl ShardView) -> Option<Move> {
        if self.round_end.take_if(|time| *time <= now).is_some() {
            self.end_round(now, view);
        }
        let proposal = self.queue.list_due_proposals(now).into_iter().find(|proposal| {
            self.queue.remove_proposal(proposal.request.component);
            self.is_valid(now, proposal, view)
        })?;
        let request = proposal.request;
        let cost = view.estimate_move_cost(request.component);
        self.queue.record_start(now, proposal, get_move_interval(cost, view.get_load_percent()));
        self.peers.add_load(request.destination, proposal.cpu_percent);
        if request.is_for_group() {
            self.group_review_time = now + groups::MEAN_GROUP_REVIEW_INTERVAL;
        }
        Some(request)
    }

    /// For how long the next move may stop its component before it is aborted.
    pub fn get_move_timeout(&self) -> Duration {
        self.queue.get_timeout()
    }

    /// A move of `component` from this shard has ended. Returns it, if it is one of this policy.
    pub fn record_move_end(
        &mut self,
        now: MonotonicTime,
        component: ComponentId,
        has_left: bool,
    ) -> Option<Move> {
        if has_left {
            self.remove_component(component);
        } else if let Some(profile) = self.profiles.get_mut(&component) {
            profile.record_failed_move(now);
        }
        self.queue.record_end(now, component)
    }

    /// The destination of `component` takes no offer for `delay`. That does not count as a failed move.
    pub fn record_deferral(&mut self, now: MonotonicTime, component: ComponentId, delay: Duration) {
        if let Some(proposal) = self.queue.record_deferral(component, now + delay.min(MAX_DELAY)) {
            self.peers.add_load(proposal.request.destination, -proposal.cpu_percent);
        }
    }

    fn is_valid(&self, now: MonotonicTime, proposal: &Proposal, view: &mut impl ShardView) -> bool {
        let Move { component, destination, reason, .. } = proposal.request;
        let is_attracted = match reason {
            // If the peer comes here meanwhile, the two would only swap.
            MoveReason::Traffic { peer } => {
                !view.is_hosted(peer)
                    && !self.arrivals.is_recently_accepted(now, peer)
                    && self.find_attractor(component, view).is_some()
            }
            _ => true,
        };
        now < proposal.expiry_time
            && is_attracted
            && self.has_room(now, destination, (1, proposal.cpu_percent), view)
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
        let max_count = self.peers.get_component_limit(self.profiles.len() as u32, shards.len());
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
        self.last_round_time = now;
        self.peers.begin_round();
        let mut components = Vec::new();
        for samples in samples.chunk_by(|left, right| left.component == right.component) {
            let component = samples[0].component;
            // A round with only a client's calls is no evidence that the earlier traffic continues.
            if self.ensure_profile(now, component, view)
                && self.update_profile(now, samples, period)
            {
                components.push(component);
            }
        }
        components.into_iter().for_each(|component| self.update_proposal(now, component, view));
        self.review_profiles(now, view);
        self.shedder.record_load(now, view.get_load_percent());
        self.run_due_review(now, view);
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
            self.last_serial_number = self.last_serial_number.wrapping_add(1);
            let profile = Profile::new(now, self.shard, self.last_serial_number, series_length);
            self.profiles.insert(component, profile);
        }
        has_room
    }

    /// `samples` are those of one component, and each stands for `period` messages. Returns whether they have a weight.
    fn update_profile(&mut self, now: MonotonicTime, samples: &[Contact], period: f32) -> bool {
        let own_profile = &self.profiles[&samples[0].component];
        let observations = Vec::from_iter(iter_weights(samples).map(|(peer, weight)| {
            let (peer, shard) = match peer {
                Peer::Component(peer, shard) => (Some(peer), shard),
                _ => (None, self.shard),
            };
            self.peers.add_traffic(shard, weight);
            let profile =
                peer.filter(|_| shard == self.shard).and_then(|peer| self.profiles.get(&peer));
            Observation {
                peer,
                shard,
                group: profile.map(|profile| own_profile.find_common_group(now, profile)),
                weight,
            }
        }));
        let sample_count =
            samples.iter().filter(|contact| contact.peer != Peer::OtherSession).count();
        let profile = self.profiles.get_mut(&samples[0].component).expect("profile was ensured");
        profile.add_round(now, self.shard, period * sample_count as f32, &observations);
        !observations.is_empty()
    }

    /// See [`Profile::find_attractor`].
    fn find_attractor(
        &self,
        component: ComponentId,
        view: &impl ShardView,
    ) -> Option<(ShardId, ComponentId, f32)> {
        let min_chance = 1.0 / view.get_destinations().len().max(1) as f32;
        let get_chance = |shard| self.peers.get_traffic_share(shard).max(min_chance);
        self.profiles.get(&component)?.find_attractor(get_chance)
    }

    fn update_proposal(
        &mut self,
        now: MonotonicTime,
        component: ComponentId,
        view: &impl ShardView,
    ) {
        if self.queue.find_proposal(component).is_some_and(|request| request.is_for_group()) {
            return;
        }
        self.queue.remove_proposal(component);
        let profile = &self.profiles[&component];
        if profile.can_leave(now)
            && let Some((destination, peer, gain_share)) = self.find_attractor(component, view)
        {
            let priority = gain_share * profile.get_message_rate(now);
            let figures = (priority, view.get_cpu_percent(component));
            self.add_proposal(now, component, destination, MoveReason::Traffic { peer }, figures);
        }
    }

    fn add_proposal(
        &mut self,
        now: MonotonicTime,
        component: ComponentId,
        destination: ShardId,
        reason: MoveReason,
        (priority, cpu_percent): (f32, f32),
    ) {
        let series_length = self.profiles[&component].get_next_series_length(now);
        let request = Move { component, destination, reason, series_length };
        let lifetime = if request.is_for_group() {
            GROUP_PROPOSAL_LIFETIME
        } else {
            TRAFFIC_PROPOSAL_LIFETIME
        };
        let expiry_time = now + lifetime;
        self.queue.add_proposal(Proposal { request, priority, cpu_percent, expiry_time });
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
}
