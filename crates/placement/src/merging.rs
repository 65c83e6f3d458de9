//! Moves a whole [group](crate::profile) to the shard that it talks to.
//!
//! A set of components that talk to each other can be split into two groups such that no single component gains by
//! moving: for example, a market's contracts in one shard and its accounts in another. Both groups are then attracted,
//! and only one may move. The smaller one waits less. If both are offered at once, the shard with the lower number
//! keeps its group.

use std::{collections::BTreeMap, time::Duration};

use vatwork_types::{MonotonicTime, ShardId};

use crate::profile::{GroupId, Member, collect_groups, sum_rate};

/// A move must make this share of the group's messages local, beyond those that it makes remote. That is more than a
/// [shed](crate::shedding) group makes remote, so neither undoes the other.
const MIN_GAIN_SHARE: f32 = 0.2;
/// The members of a group with a smaller share of its messages among them decide alone.
const MIN_INNER_SHARE: f32 = 0.2;
/// The least sum of the members' weights of evidence.
const MIN_WEIGHT: f32 = 64.0;
/// Each review must find the attraction for this long for each member, up to the limit.
const DELAY_PER_MEMBER: Duration = Duration::from_millis(200);
const MAX_DELAY: Duration = Duration::from_secs(20);

/// The groups that the last review found attracted, each with its destination and the time since when it has been.
#[derive(Default)]
pub struct Merger(BTreeMap<(GroupId, ShardId), MonotonicTime>);

impl Merger {
    /// Returns each group that should move, with its destination.
    pub fn review_groups<'a>(
        &mut self,
        now: MonotonicTime,
        members: &'a [Member],
    ) -> Vec<(ShardId, Vec<&'a Member>)> {
        let start_times = std::mem::take(&mut self.0);
        let groups = collect_groups(members).into_iter().filter_map(|(group, members)| {
            let destination = find_attractor(&members)?;
            let start_time = *start_times.get(&(group, destination)).unwrap_or(&now);
            self.0.insert((group, destination), start_time);
            let delay = MAX_DELAY.min(DELAY_PER_MEMBER * members.len() as u32);
            (start_time + delay <= now).then_some((destination, members))
        });
        groups.collect()
    }
}

fn find_attractor(members: &[&Member]) -> Option<ShardId> {
    if members.len() < 2 || members.iter().map(|member| member.weight).sum::<f32>() < MIN_WEIGHT {
        return None;
    }
    let (mut remote_rates, mut required_rate) = (BTreeMap::<ShardId, f32>::new(), 0.0);
    for member in members {
        required_rate += (MIN_GAIN_SHARE + member.cut_share) * member.message_rate;
        if let Some((shard, share)) = member.remote_share {
            *remote_rates.entry(shard).or_default() += share * member.message_rate;
        }
    }
    let get_inner_rate =
        |member: &&Member| (member.local_share - member.cut_share) * member.message_rate;
    if members.iter().map(get_inner_rate).sum::<f32>() < MIN_INNER_SHARE * sum_rate(members) {
        return None;
    }
    let (shard, rate) =
        remote_rates.into_iter().max_by(|left, right| left.1.total_cmp(&right.1))?;
    (rate > required_rate).then_some(shard)
}
