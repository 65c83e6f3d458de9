//! Moves a whole [group](crate::profile) to the shard that it talks to.
//!
//! A set of components that talk to each other can be split into two groups such that no single component gains by
//! moving: for example, a market's contracts in one shard and its accounts in another. Both groups are then attracted,
//! and only one may move. So a move toward a higher shard number waits for more reviews than one toward a lower.

use std::collections::BTreeMap;

use vatwork_types::ShardId;

use crate::profile::{GroupId, Member, collect_groups};

/// A move must make this share of the group's messages local, beyond those that it makes remote. That is more than a
/// [shed](crate::shedding) group makes remote, so neither undoes the other.
const MIN_GAIN_SHARE: f32 = 0.2;
/// The least sum of the members' weights of evidence.
const MIN_WEIGHT: f32 = 64.0;
/// The consecutive reviews that must find the attraction, toward a lower and toward a higher shard number.
const MIN_REVIEW_COUNTS: [u8; 2] = [2, 4];

/// The groups that the last review found attracted, each with its destination and its consecutive reviews.
#[derive(Default)]
pub struct Merger(BTreeMap<(GroupId, ShardId), u8>);

impl Merger {
    /// Returns each group of `shard` that should move, with its destination.
    pub fn review_groups<'a>(
        &mut self,
        shard: ShardId,
        members: &'a [Member],
    ) -> Vec<(ShardId, Vec<&'a Member>)> {
        let previous_counts = std::mem::take(&mut self.0);
        let groups = collect_groups(members).into_iter().filter_map(|(group, members)| {
            let destination = find_attractor(&members)?;
            let count = previous_counts.get(&(group, destination)).unwrap_or(&0).saturating_add(1);
            self.0.insert((group, destination), count);
            (count >= MIN_REVIEW_COUNTS[usize::from(destination > shard)])
                .then_some((destination, members))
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
    let (shard, rate) =
        remote_rates.into_iter().max_by(|left, right| left.1.total_cmp(&right.1))?;
    (rate > required_rate).then_some(shard)
}
