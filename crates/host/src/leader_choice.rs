//! Decides whether another voter would serve a shard's callers clearly faster than its leader does.
//! See `journal/design/leader-choice.md`.
//!
//! The delay on a node is the product of two factors: the queueing on its worker, and the slowness of
//! its machine. The queueing is what the shard's calls add to the waiting time of all calls on that worker,
//! so a transfer that lowers it also lowers the total over both workers, and no later one undoes it.
//!
//! Example: a worker has a load of 40%, of which two shards cause 17% each, and a follower's has 6%.
//! The factors are 1 / (0.77 × 0.60) = 2.2 and 1 / (0.94 × 0.75) = 1.4, so one shard moves. The other
//! then has 1 / (0.94 × 0.77) = 1.4 where it is, and stays.

use vatwork_replication::TransferReason;
use vatwork_types::NodeId;

use crate::starvation::MIN_STARVED_PERCENT;

/// A transfer interrupts the shard and empties its caches, so it must divide the delay by this.
const MIN_GAIN: f32 = 1.25;
/// A transfer that follows another one has shown that the estimates can be wrong.
const MIN_REPEATED_GAIN: f32 = 2.0;
/// The same work takes this much longer on a successor with cold caches.
const COLD_CACHE_FACTOR: f32 = 1.1;
/// Fits [`compute_slowness`] to the measured commit times: 1.33 for a lost share of 7%, and 2.5 for 25%.
const SLOWNESS_SCALE_PERCENT: f32 = 70.0;
/// A shard that causes less load stays with other shards, unless its worker has [`MIN_BUSY_PERCENT`].
pub const MIN_ACTIVE_PERCENT: f32 = 5.0;
const MIN_BUSY_PERCENT: f32 = 70.0;
/// Below this idle share, the queueing factor rises linearly, so that two overloads still compare.
const MIN_IDLE_SHARE: f32 = 0.05;

/// The worker that runs one of a shard's replicas, and its machine.
#[derive(Clone, Copy, Debug)]
pub struct Voter {
    pub node: NodeId,
    /// The sustained load, which on the leader includes the shard.
    pub load_percent: f32,
    /// The node's peak share of lost time. See [`crate::starvation`].
    pub peak_lost_percent: f32,
    /// At least `peak_lost_percent`. It also remembers for minutes what the node lost as a leader, because a
    /// machine may lose less once it only follows.
    pub past_lost_percent: f32,
    /// Whether it may get a shard from a leader that is not starved.
    pub accepts_load: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct LedShard {
    pub leader: Voter,
    /// What the leader's node has lost in the last second.
    pub recent_lost_percent: f32,
    /// The worker's estimate of the load that the shard causes.
    pub own_percent: f32,
    /// Its fraction of the work of all shards that the worker leads.
    pub work_share: f32,
    /// Whether the worker has recently handed this shard over already.
    pub has_returned: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub successor: Voter,
    pub reason: TransferReason,
    /// The load that the leader's worker loses.
    pub shard_percent: f32,
    /// The expected ratio of the delays before and after.
    pub gain: f32,
}

fn compute_queueing_factor(other_percent: f32, shard_percent: f32) -> f32 {
    let compute_factor = |percent: f32| match 1.0 - percent / 100.0 {
        idle_share @ MIN_IDLE_SHARE.. => 1.0 / idle_share,
        idle_share => (2.0 - idle_share / MIN_IDLE_SHARE) / MIN_IDLE_SHARE,
    };
    compute_factor(other_percent) * compute_factor(other_percent + shard_percent)
}

fn compute_slowness(lost_percent: f32) -> f32 {
    let base = 1.0 + lost_percent / SLOWNESS_SCALE_PERCENT;
    base * base * base
}

/// Of equally good `followers`, the first is chosen.
pub fn choose_transfer(shard: &LedShard, followers: &[Voter]) -> Option<Transfer> {
    let LedShard { leader, recent_lost_percent, own_percent, work_share, has_returned } = *shard;
    let min_gain = if has_returned { MIN_REPEATED_GAIN } else { MIN_GAIN };
    // What exceeds a follower's load is due to the leaderships. So a worker's only shard never moves for load.
    let base_percent = followers.iter().map(|voter| voter.load_percent).reduce(f32::min)?;
    let shard_percent =
        own_percent.max(work_share * (leader.load_percent - base_percent)).min(leader.load_percent);
    let current_factor =
        compute_queueing_factor(leader.load_percent - shard_percent, shard_percent);
    let is_active = shard_percent >= MIN_ACTIVE_PERCENT || leader.load_percent >= MIN_BUSY_PERCENT;
    let evaluate_voter = |&successor: &Voter| {
        let compute_load_gain = |speedup: f32| {
            let added_percent = shard_percent * COLD_CACHE_FACTOR / speedup;
            current_factor / compute_queueing_factor(successor.load_percent, added_percent)
        };
        // The margin grows with the peak, as does the error of a share that all machines lose.
        let min_lost_percent = f32::from(MIN_STARVED_PERCENT) + 1.25 * successor.peak_lost_percent;
        let (reason, gain) = if recent_lost_percent >= min_lost_percent {
            let speedup = (100.0 - successor.past_lost_percent).max(1.0)
                / (100.0 - recent_lost_percent).max(1.0);
            let machine_gain = compute_slowness(recent_lost_percent)
                / compute_slowness(successor.past_lost_percent);
            (TransferReason::Starvation, compute_load_gain(speedup) * machine_gain)
        } else if is_active && successor.accepts_load {
            // The queueing is certain, and the return of a past loss is not.
            let estimate_slowness = |voter: Voter| {
                compute_slowness(voter.peak_lost_percent.midpoint(voter.past_lost_percent))
            };
            let machine_gain = estimate_slowness(leader) / estimate_slowness(successor);
            (TransferReason::Load, compute_load_gain(1.0) * machine_gain.min(1.0))
        } else {
            return None;
        };
        (gain >= min_gain).then_some(Transfer { successor, reason, shard_percent, gain })
    };
    let transfers = followers.iter().filter_map(evaluate_voter);
    transfers.reduce(|best, other| if other.gain > best.gain { other } else { best })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A load and a share of lost time.
    type Machine = (u8, u8);

    fn create_voter(node: u32, (load_percent, lost_percent): Machine) -> Voter {
        Voter {
            node: NodeId(node),
            load_percent: load_percent.into(),
            peak_lost_percent: lost_percent.into(),
            past_lost_percent: lost_percent.into(),
            accepts_load: true,
        }
    }

    /// The leader is node 1.
    fn find_successor(work_share: f32, leader: Machine, followers: [Machine; 2]) -> Option<u32> {
        let (leader, recent_lost_percent) = (create_voter(1, leader), leader.1.into());
        let shard = LedShard {
            leader,
            recent_lost_percent,
            own_percent: 0.0,
            work_share,
            has_returned: false,
        };
        let followers = [create_voter(2, followers[0]), create_voter(3, followers[1])];
        choose_transfer(&shard, &followers).map(|transfer| transfer.successor.node.0)
    }

    #[test]
    fn only_shard_of_a_healthy_worker_stays_at_any_load() {
        for load_percent in 0..=100 {
            for follower_percent in 0..=100 {
                let followers = [(follower_percent, 0); 2];
                assert_eq!(find_successor(1.0, (load_percent, 0), followers), None);
            }
        }
    }

    #[test]
    fn active_shard_leaves_another_for_the_least_loaded_voter_unless_that_is_much_slower() {
        assert_eq!(find_successor(0.5, (40, 0), [(20, 0), (6, 0)]), Some(3));
        assert_eq!(find_successor(0.5, (40, 0), [(30, 0), (30, 0)]), None);
        assert_eq!(find_successor(0.5, (40, 0), [(6, 20), (6, 20)]), None);
        assert_eq!(find_successor(0.5, (95, 0), [(6, 30), (6, 20)]), Some(3));
        assert_eq!(find_successor(0.02, (40, 0), [(6, 0), (6, 0)]), None);
    }

    #[test]
    fn starved_leader_hands_over_unless_the_shard_would_saturate_its_successor() {
        assert_eq!(find_successor(1.0, (0, 7), [(0, 0), (0, 0)]), Some(2));
        assert_eq!(find_successor(1.0, (99, 20), [(10, 0), (10, 0)]), Some(2));
        assert_eq!(find_successor(1.0, (50, 20), [(50, 0), (5, 4)]), Some(3));
        assert_eq!(find_successor(1.0, (50, 20), [(50, 0), (5, 15)]), None);
        assert_eq!(find_successor(1.0, (36, 35), [(8, 20), (65, 0)]), Some(2));
    }
}
