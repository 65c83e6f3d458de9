//! What leaves a shard that is busier than another.
//!
//! A whole [group](crate::profile) loses no locality by leaving, so it leaves as soon as that evens the loads. That is
//! how added shards get load. Only an overloaded shard also splits a group.

use crate::{
    peers::MAX_ACCEPTING_PERCENT,
    profile::{Member, collect_groups, sum_load, sum_rate},
};

/// A shard with less load sheds nothing.
pub const MIN_SHEDDING_PERCENT: f32 = 4.0;
/// Above this load a shard sheds single components, until it has [`RELIEVED_PERCENT`]. That is above what a
/// destination accepts, so they do not return.
const OVERLOAD_PERCENT: f32 = 70.0;
const RELIEVED_PERCENT: f32 = 60.0;
/// Groups leave only for a shard with less than this share of the load, so that fluctuations move none.
const MAX_LOAD_RATIO: f32 = 0.6;
/// Groups take at most this share of the difference between two loads. It is above a half, because what stays may be
/// the smaller part. The difference still shrinks by half.
const MAX_SHED_SHARE: f32 = 0.75;
/// A group stays if more than this share of its messages would become remote.
const MAX_CUT_SHARE: f32 = 0.125;

/// Whether any component could leave a shard at `source_percent` for one at `destination_percent`.
pub fn is_imbalanced(source_percent: f32, destination_percent: f32) -> bool {
    source_percent >= MIN_SHEDDING_PERCENT
        && destination_percent < MAX_ACCEPTING_PERCENT
        && (source_percent > OVERLOAD_PERCENT
            || destination_percent < MAX_LOAD_RATIO * source_percent)
}

/// Returns the `members` that should leave. `can_leave` is asked only about those that otherwise would.
pub fn select_members(
    members: &[Member],
    source_percent: f32,
    destination_percent: f32,
    mut can_leave: impl FnMut(&Member) -> bool,
) -> Vec<&Member> {
    let room_percent = MAX_ACCEPTING_PERCENT - destination_percent;
    let selected =
        select_groups(members, source_percent - destination_percent, room_percent, &mut can_leave);
    if !selected.is_empty() || source_percent <= OVERLOAD_PERCENT {
        return selected;
    }
    // The members that lose the fewest local messages for their load are first. The busiest one always stays.
    let mut members = Vec::from_iter(members.iter().filter(|member| member.load_percent > 0.0));
    members.sort_by(|left, right| left.load_percent.total_cmp(&right.load_percent));
    members.pop();
    let get_cost = |member: &Member| member.local_share * member.message_rate / member.load_percent;
    members.sort_by(|left, right| get_cost(left).total_cmp(&get_cost(right)));
    let mut shed_percent = 0.0;
    members.retain(|member| {
        let is_selected = source_percent - shed_percent > RELIEVED_PERCENT
            && shed_percent + member.load_percent <= room_percent
            && can_leave(member);
        shed_percent += if is_selected { member.load_percent } else { 0.0 };
        is_selected
    });
    members
}

/// Takes the busiest groups that even out `difference_percent`, or none if they are too small to matter.
fn select_groups(
    members: &[Member],
    difference_percent: f32,
    room_percent: f32,
    mut can_leave: impl FnMut(&Member) -> bool,
) -> Vec<&Member> {
    let even_percent = room_percent.min(difference_percent / 2.0);
    let groups = collect_groups(members).into_values();
    let mut groups = Vec::from_iter(groups.map(|members| (sum_load(&members), members)));
    groups.sort_by(|left, right| right.0.total_cmp(&left.0));
    let (mut selected, mut shed_percent) = (Vec::new(), 0.0);
    for (load_percent, mut members) in groups {
        // A hub that cannot move may carry most of its group's load.
        let large_members =
            members.iter().filter(|member| member.load_percent > load_percent / 8.0);
        let staying_members =
            Vec::from_iter(large_members.copied().filter(|member| !can_leave(member)));
        let total_percent = shed_percent + load_percent - sum_load(&staying_members);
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
            shed_percent += sum_load(&members);
            selected.append(&mut members);
        }
        if shed_percent >= 0.75 * even_percent {
            break;
        }
    }
    if shed_percent < 0.25 * even_percent { Vec::new() } else { selected }
}
