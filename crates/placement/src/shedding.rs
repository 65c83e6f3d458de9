//! What leaves a shard that is busier than another.
//!
//! A whole [group](crate::profile) loses no locality by leaving, so it leaves as soon as that evens the CPU times. That
//! is how added shards get load. A group that is only beginning to grow leaves while it is still small. Only an
//! overloaded shard also splits a group.

use std::{collections::VecDeque, time::Duration};

use vatwork_types::MonotonicTime;

use crate::{
    peers::{MAX_ACCEPTING_PERCENT, Usage},
    profile::{Member, collect_groups, sum_cpu, sum_rate},
};

/// A smaller difference between the CPU times of two shards sheds nothing.
const MIN_SHEDDING_PERCENT: f32 = 4.0;
/// It must last this long, so that a burst, such as the retries after an upgrade, sheds nothing.
const MIN_IMBALANCE_TIME: Duration = Duration::from_secs(25);
/// Groups leave only for a shard with less than this share of the CPU time, so that fluctuations move none.
const MAX_CPU_RATIO: f32 = 0.6;
/// Groups take at most this share of the difference between two shards. It is above a half, because what stays may be
/// the smaller part. The difference still shrinks by half.
const MAX_SHED_SHARE: f32 = 0.75;
/// They must lower the greater of the two CPU times by this much.
const MIN_GAIN_PERCENT: f32 = 1.5;
/// A group stays if more than this share of its messages would become remote.
const MAX_CUT_SHARE: f32 = 0.125;
/// The CPU time that each move must shed. It repays 12 ms within five minutes.
const MIN_MEMBER_PERCENT: f32 = 0.004;

/// A worker is *overloaded* once it has been above this load for [`OVERLOAD_TIME`].
const OVERLOAD_PERCENT: u8 = 80;
const OVERLOAD_TIME: Duration = Duration::from_secs(20);
/// An overloaded shard sheds until it has this load. That is above what a destination accepts, so nothing returns.
const RELIEVED_PERCENT: u8 = 65;
/// The CPU time that one message per second adds to a shard when it becomes remote.
const REMOTE_MESSAGE_PERCENT: f32 = 0.003;

/// A group is *growing* if at least this many members have just arrived, or one has lost the peers that it came for, and [`MIN_SCATTERED_SHARE`] of its messages
/// are with peers in many shards, which will follow them.
pub const MIN_NEW_MEMBER_COUNT: usize = 2;
const MIN_SCATTERED_SHARE: f32 = 0.25;
/// A larger group leaves only by its measured CPU time.
const MAX_GROWING_SIZE: usize = 64;
/// The least CPU time that a growing group is expected to reach.
pub const GROWING_GROUP_PERCENT: f32 = 3.0;

#[derive(Default)]
pub struct Shedder {
    /// The CPU time of the settled groups at each review within [`MIN_IMBALANCE_TIME`], and at the one before.
    cpu_percents: VecDeque<(MonotonicTime, f32)>,
    /// Since when each round has ended above [`OVERLOAD_PERCENT`].
    overload_start_time: Option<MonotonicTime>,
}

impl Shedder {
    pub fn record_load(&mut self, now: MonotonicTime, load_percent: u8) {
        let max_percent =
            if self.is_overloaded(now) { RELIEVED_PERCENT + 3 } else { OVERLOAD_PERCENT };
        self.overload_start_time =
            (load_percent > max_percent).then(|| self.overload_start_time.unwrap_or(now));
    }

    fn is_overloaded(&self, now: MonotonicTime) -> bool {
        self.overload_start_time.is_some_and(|time| time + OVERLOAD_TIME <= now)
    }

    pub fn record_cpu_time(&mut self, now: MonotonicTime, members: &[Member]) {
        let cpu_percent = list_settled_groups(members).iter().map(|group| sum_cpu(group)).sum();
        self.cpu_percents.push_back((now, cpu_percent));
        while self.cpu_percents.get(1).is_some_and(|(time, _)| *time + MIN_IMBALANCE_TIME <= now) {
            self.cpu_percents.pop_front();
        }
    }

    /// The least CPU time of the last [`MIN_IMBALANCE_TIME`], or 0 if the reviews do not cover that.
    fn get_lasting_cpu_percent(&self, now: MonotonicTime) -> f32 {
        match self.cpu_percents.front().is_some_and(|(time, _)| *time + MIN_IMBALANCE_TIME <= now) {
            true => self.cpu_percents.iter().map(|(_, percent)| *percent).fold(f32::MAX, f32::min),
            false => 0.0,
        }
    }

    /// Returns the `members` that should leave a worker with `load_percent`, of which their shard causes
    /// `own_percent`. `can_leave` is asked only about those that
    /// otherwise would.
    pub fn select_members<'a>(
        &self,
        now: MonotonicTime,
        members: &'a [Member],
        (load_percent, own_percent): (f32, f32),
        destination: Usage,
        mut can_leave: impl FnMut(&Member) -> bool,
    ) -> Vec<&'a Member> {
        let total_percent: f32 = members.iter().map(|member| member.cpu_percent).sum();
        if total_percent < MIN_SHEDDING_PERCENT || destination.load_percent >= load_percent {
            return Vec::new();
        }
        // The percentages below are CPU time.
        let load_factor = (own_percent / total_percent).max(1.0);
        let room_percent = (MAX_ACCEPTING_PERCENT - destination.load_percent) / load_factor;
        if self.is_overloaded(now) {
            let difference_percent = (load_percent - destination.load_percent) / load_factor;
            let groups = collect_groups(members).into_values().collect();
            let selected = select_groups(groups, difference_percent, room_percent, &mut can_leave);
            // A split does not help if most of the load has another cause.
            if !selected.is_empty() || own_percent < load_percent / 2.0 {
                return selected;
            }
            let excess_percent = (load_percent - f32::from(RELIEVED_PERCENT)) / load_factor;
            return select_single_members(members, excess_percent, room_percent, can_leave);
        }
        let cpu_percent = self.get_lasting_cpu_percent(now);
        let difference_percent = cpu_percent - destination.cpu_percent;
        if difference_percent < MIN_SHEDDING_PERCENT.max((1.0 - MAX_CPU_RATIO) * cpu_percent) {
            return Vec::new();
        }
        select_groups(list_settled_groups(members), difference_percent, room_percent, can_leave)
    }
}

/// Whether most of the CPU time of `group` is that of settled members. Others will follow their traffic anyway.
fn is_settled(group: &[&Member]) -> bool {
    let settled = group.iter().filter(|member| member.is_settled);
    2.0 * settled.map(|member| member.cpu_percent).sum::<f32>() >= sum_cpu(group)
}

fn list_settled_groups(members: &[Member]) -> Vec<Vec<&Member>> {
    collect_groups(members).into_values().filter(|group| is_settled(group)).collect()
}

/// The messages per second of `group` that `get_share` selects from each member.
fn sum_share(group: &[&Member], get_share: impl Fn(&Member) -> f32) -> f32 {
    group.iter().map(|member| get_share(member) * member.message_rate).sum()
}

fn count_new_members(group: &[&Member]) -> usize {
    group.iter().filter(|member| member.new_series_length > 0).count()
}

fn is_growing(group: &[&Member]) -> bool {
    (count_new_members(group) >= MIN_NEW_MEMBER_COUNT
        || group.iter().any(|member| member.has_lost_peers))
        && sum_share(group, |member| member.scattered_share) > MIN_SCATTERED_SHARE * sum_rate(group)
}

/// Whether the growing `group` can move ahead of the peers that will follow it. A part of a larger set must not, or its
/// parts would go to different shards: one that is linked to other local groups, one that another shard attracts, and
/// one that is still arriving from its last shard.
fn is_independent(group: &[&Member]) -> bool {
    let first_count = group.iter().filter(|member| member.new_series_length == 1).count();
    let scattered_rate = sum_share(group, |member| member.scattered_share);
    group.len() <= MAX_GROWING_SIZE
        && 2 * first_count >= count_new_members(group)
        && sum_share(group, |member| member.cut_share) <= MAX_CUT_SHARE * sum_rate(group)
        && 1.5 * scattered_rate > sum_share(group, |member| 1.0 - member.local_share)
}

/// Returns the smallest growing group, if `destination` has much less CPU time than the groups that would stay.
pub fn select_growing_group(
    members: &[Member],
    load_percent: f32,
    destination: Usage,
) -> Vec<&Member> {
    let mut groups = Vec::from_iter(collect_groups(members).into_values());
    let growing =
        groups.iter().enumerate().filter(|(_, group)| is_growing(group) && is_independent(group));
    let Some((index, _)) = growing.min_by_key(|(_, group)| group.len()) else { return Vec::new() };
    let group = groups.swap_remove(index);
    let estimate_cpu = |group: &Vec<&Member>| match is_settled(group) {
        _ if is_growing(group) => sum_cpu(group).max(GROWING_GROUP_PERCENT),
        true => sum_cpu(group),
        false => 0.0,
    };
    let staying_percent: f32 = groups.iter().map(estimate_cpu).sum();
    let is_better = staying_percent >= GROWING_GROUP_PERCENT
        && destination.cpu_percent < MAX_CPU_RATIO * staying_percent
        && destination.load_percent < load_percent.min(MAX_ACCEPTING_PERCENT);
    if is_better { group } else { Vec::new() }
}

/// Takes the members that lose the fewest local messages for their CPU time. The busiest one always stays.
fn select_single_members(
    members: &[Member],
    excess_percent: f32,
    room_percent: f32,
    mut can_leave: impl FnMut(&Member) -> bool,
) -> Vec<&Member> {
    let get_added_percent =
        |member: &Member| REMOTE_MESSAGE_PERCENT * member.local_share * member.message_rate;
    let mut members = Vec::from_iter(members);
    members.sort_by(|left, right| left.cpu_percent.total_cmp(&right.cpu_percent));
    members.pop();
    members.retain(|member| member.cpu_percent - get_added_percent(member) > MIN_MEMBER_PERCENT);
    let get_cost =
        |member: &Member| (get_added_percent(member) + MIN_MEMBER_PERCENT) / member.cpu_percent;
    members.sort_by(|left, right| get_cost(left).total_cmp(&get_cost(right)));
    let mut shed_percent = 0.0;
    members.retain(|member| {
        let is_selected = shed_percent < excess_percent
            && shed_percent + member.cpu_percent <= room_percent
            && can_leave(member);
        shed_percent += if is_selected { member.cpu_percent } else { 0.0 };
        is_selected
    });
    members
}

/// Takes the busiest `groups` that even out `difference_percent`, or none if they are too small to matter.
fn select_groups(
    groups: Vec<Vec<&Member>>,
    difference_percent: f32,
    room_percent: f32,
    mut can_leave: impl FnMut(&Member) -> bool,
) -> Vec<&Member> {
    let available_percent = groups.iter().map(|group| sum_cpu(group)).sum();
    let even_percent = room_percent.min(difference_percent / 2.0).min(available_percent);
    let mut groups = Vec::from_iter(groups.into_iter().map(|members| (sum_cpu(&members), members)));
    groups
        .retain(|(cpu_percent, members)| *cpu_percent >= MIN_MEMBER_PERCENT * members.len() as f32);
    groups.sort_by(|left, right| right.0.total_cmp(&left.0));
    let (mut selected, mut shed_percent) = (Vec::new(), 0.0);
    for (cpu_percent, mut members) in groups {
        // A hub that cannot move may carry most of its group's CPU time.
        let large_members = members.iter().filter(|member| member.cpu_percent > cpu_percent / 8.0);
        let staying_members =
            Vec::from_iter(large_members.copied().filter(|member| !can_leave(member)));
        let total_percent = shed_percent + cpu_percent - sum_cpu(&staying_members);
        if total_percent > room_percent.min(MAX_SHED_SHARE * difference_percent) {
            continue;
        }
        let (message_rate, mut cut_rate) = (sum_rate(&members), 0.0);
        members.retain(|member| {
            let is_leaving = can_leave(member);
            // The messages of a member that stays become remote at both ends.
            let cut_share = if is_leaving { member.cut_share } else { 2.0 * member.local_share };
            cut_rate += cut_share * member.message_rate;
            is_leaving
        });
        if cut_rate <= MAX_CUT_SHARE * message_rate {
            shed_percent += sum_cpu(&members);
            selected.append(&mut members);
        }
        if shed_percent >= 0.75 * even_percent {
            break;
        }
    }
    let gain_percent = shed_percent.min(difference_percent - shed_percent);
    if shed_percent < 0.25 * even_percent || gain_percent < MIN_GAIN_PERCENT {
        Vec::new()
    } else {
        selected
    }
}
