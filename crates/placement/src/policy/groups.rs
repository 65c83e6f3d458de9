//! Reviews a shard's groups, and proposes the moves that [merging](crate::merging) and [shedding] select.

use std::time::Duration;

use vatwork_types::{MonotonicTime, ShardId};

use super::Policy;
use crate::{
    ShardView,
    peers::Usage,
    profile::{Member, sum_cpu, sum_rate},
    queue::MoveReason,
    shedding::{self, GROWING_GROUP_PERCENT, MIN_NEW_MEMBER_COUNT},
};

pub(super) const MEAN_GROUP_REVIEW_INTERVAL: Duration = Duration::from_secs(8);
/// A group merges, or leaves while it grows, only if the members that can leave have this share of its messages.
const MIN_LEAVING_SHARE: f32 = 0.75;
/// While components arrive, this separates the searches for a growing group, for each 1,024 profiles.
const GROWTH_REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// The growing groups that one review can send to different shards.
const MAX_GROWING_GROUP_COUNT: usize = 8;
/// The delay of the review that follows a request for a report.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

impl Policy {
    /// No review begins until the moves of the previous one have ended.
    pub(super) fn run_due_review(&mut self, now: MonotonicTime, view: &mut impl ShardView) {
        if self.queue.has_group_move() {
            return;
        }
        if self.group_review_time <= now {
            self.review_groups(now, view);
        } else if self.growth_review_time <= now
            && self.arrivals.has_recent_acceptances(now, MIN_NEW_MEMBER_COUNT)
        {
            self.review_growth(now, view);
        }
    }

    fn propose_group(
        &mut self,
        now: MonotonicTime,
        members: Vec<&Member>,
        destination: ShardId,
        reason: MoveReason,
    ) {
        for member in members {
            self.add_proposal(
                now,
                member.component,
                destination,
                reason,
                (member.message_rate, member.cpu_percent),
            );
        }
    }

    fn review_groups(&mut self, now: MonotonicTime, view: &mut impl ShardView) {
        self.group_review_time = now + self.random.draw_duration(MEAN_GROUP_REVIEW_INTERVAL);
        let members = self.list_members(now, view);
        self.merge_groups(now, &members, view);
        self.shedder.record_cpu_time(now, &members);
        if !self.queue.has_group_move()
            && let Some((destination, usage)) = self.find_least_loaded(now, view)
        {
            let loads = (view.get_load_percent().into(), view.get_own_load_percent().into());
            let can_leave = |member: &Member| self.can_leave(now, member, view);
            let members = self.shedder.select_members(now, &members, loads, usage, can_leave);
            self.shed_members(now, members, destination, MoveReason::Load, view);
        }
    }

    fn merge_groups(&mut self, now: MonotonicTime, members: &[Member], view: &mut impl ShardView) {
        for (destination, members) in self.merger.review_groups(now, members) {
            let members = self.select_leaving_members(now, members, view);
            // The first members of an arriving group are attracted by the rest.
            if !self.arrivals.is_receiving_group(now, destination)
                && self.has_room(now, destination, (members.len(), sum_cpu(&members)), view)
            {
                self.propose_group(now, members, destination, MoveReason::GroupTraffic);
            }
        }
    }

    /// The members of `group` that can leave with it, or none if too much of it would stay.
    fn select_leaving_members<'a>(
        &self,
        now: MonotonicTime,
        mut group: Vec<&'a Member>,
        view: &mut impl ShardView,
    ) -> Vec<&'a Member> {
        let message_rate = sum_rate(&group);
        group.retain(|member| {
            self.profiles[&member.component].can_leave_with_group(now)
                && view.is_movable(member.component)
        });
        if sum_rate(&group) >= MIN_LEAVING_SHARE * message_rate { group } else { Vec::new() }
    }

    fn review_growth(&mut self, now: MonotonicTime, view: &mut impl ShardView) {
        self.growth_review_time =
            now + GROWTH_REVIEW_INTERVAL * self.profiles.len().div_ceil(1024) as u32;
        let mut members = self.list_members(now, view);
        self.merge_groups(now, &members, view);
        if self.queue.has_group_move() {
            return;
        }
        for _ in 0..MAX_GROWING_GROUP_COUNT {
            let Some((destination, usage)) = self.find_least_loaded(now, view) else { return };
            let group =
                shedding::select_growing_group(&members, view.get_load_percent().into(), usage);
            let group = self.select_leaving_members(now, group, view);
            let Some(group_id) = group.first().map(|member| member.group) else { return };
            if !self.shed_members(now, group, destination, MoveReason::GroupGrowth, view) {
                return;
            }
            self.peers.add_load(destination, GROWING_GROUP_PERCENT);
            members.retain(|member| member.group != group_id);
        }
    }

    fn can_leave(&self, now: MonotonicTime, member: &Member, view: &mut impl ShardView) -> bool {
        self.profiles[&member.component].can_leave(now) && view.is_movable(member.component)
    }

    fn find_least_loaded(
        &mut self,
        now: MonotonicTime,
        view: &impl ShardView,
    ) -> Option<(ShardId, Usage)> {
        let shards = view.get_destinations().iter().copied().filter(|shard| *shard != self.shard);
        let destination = self.peers.find_least_loaded(now, shards, &mut self.random)?;
        Some((destination, self.peers.estimate_usage(now, destination)))
    }

    /// Returns `false` if a later review has to decide again, with a recent report of `destination`.
    fn shed_members(
        &mut self,
        now: MonotonicTime,
        members: Vec<&Member>,
        destination: ShardId,
        reason: MoveReason,
        view: &mut impl ShardView,
    ) -> bool {
        let has_report = self.peers.has_recent_report(now, destination);
        if has_report {
            self.propose_group(now, members, destination, reason);
        } else if !members.is_empty() {
            view.request_report(destination);
            self.group_review_time = self.group_review_time.min(now + REPORT_TIMEOUT);
        }
        has_report
    }

    /// Also updates `cpu_percent`.
    fn list_members(&mut self, now: MonotonicTime, view: &impl ShardView) -> Vec<Member> {
        let members = Vec::from_iter(self.profiles.iter().map(|(&component, profile)| {
            profile.to_member(now, component, view.get_cpu_percent(component))
        }));
        self.cpu_percent = members.iter().map(|member| member.cpu_percent).sum();
        members
    }
}
