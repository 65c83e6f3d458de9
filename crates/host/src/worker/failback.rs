//! Paces the return of leadership to each shard's preferred leader, or to its successor.

use std::{collections::BTreeMap, mem, time::Duration};

use vatwork_types::{NodeId, ShardId};

use crate::count_ticks;

/// Longer than a shutdown's handover takes, so that a leadership is not handed back.
const INITIAL_DELAY_TICK_COUNT: u32 = count_ticks(Duration::from_secs(4));
/// Long enough to hear that the successor is ineligible, or that the preferred leader is back.
const SUCCESSOR_DELAY_TICK_COUNT: u32 = 2;
const MAX_DELAY_TICK_COUNT: u32 = count_ticks(Duration::from_secs(120));
const POSTPONEMENT_TICK_COUNT: u32 = count_ticks(Duration::from_secs(1));
/// Starvation tends to recur, and a follower's lighter load can hide it.
const STARVATION_TICK_COUNT: u32 = count_ticks(Duration::from_secs(90));

/// One process of a node.
pub type Process = (NodeId, u64);

struct Backoff {
    target: Process,
    delay_tick_count: u32,
    remaining_tick_count: u32,
    has_logged_starvation: bool,
}

/// The delay doubles with each transfer to the same process, so a node that repeatedly fails to
/// keep a leadership does not repeatedly interrupt the shard.
#[derive(Default)]
pub struct Failback {
    /// By the shard, and whether the target is its preferred leader.
    shards: BTreeMap<(ShardId, bool), Backoff>,
}

impl Failback {
    /// Keeps each transfer to `node` at least [`POSTPONEMENT_TICK_COUNT`] away.
    pub fn postpone_transfers(&mut self, node: NodeId) {
        for backoff in self.shards.values_mut().filter(|backoff| backoff.target.0 == node) {
            backoff.remaining_tick_count =
                backoff.remaining_tick_count.max(POSTPONEMENT_TICK_COUNT);
        }
    }

    /// Whether the current process of `node` has been starved while it should have led `shard`.
    pub fn was_starved(&self, shard: ShardId, node: NodeId) -> bool {
        let backoff = self.shards.get(&(shard, true));
        backoff.is_some_and(|backoff| backoff.target.0 == node && backoff.has_logged_starvation)
    }

    /// Counts a tick in which this node leads `shard` although `target` should, and is up. Once
    /// the delay has passed, calls `start_transfer`, which returns whether a transfer began.
    pub fn handle_tick(
        &mut self,
        (shard, is_preferred): (ShardId, bool),
        target: Process,
        is_target_starved: bool,
        start_transfer: impl FnOnce() -> bool,
    ) {
        let delay_tick_count =
            if is_preferred { INITIAL_DELAY_TICK_COUNT } else { SUCCESSOR_DELAY_TICK_COUNT };
        let create_backoff = || Backoff {
            target,
            delay_tick_count,
            remaining_tick_count: delay_tick_count,
            has_logged_starvation: false,
        };
        let backoff = self.shards.entry((shard, is_preferred)).or_insert_with(create_backoff);
        if backoff.target != target {
            *backoff = create_backoff();
        }
        if is_target_starved && !mem::replace(&mut backoff.has_logged_starvation, true) {
            let (node, boot_id) = target;
            tracing::info!(%node, boot_id, %shard, "postponing failback to a starved node");
        }
        let min_tick_count = if is_target_starved { STARVATION_TICK_COUNT } else { 0 };
        backoff.remaining_tick_count =
            backoff.remaining_tick_count.saturating_sub(1).max(min_tick_count);
        if backoff.remaining_tick_count == 0 && start_transfer() {
            backoff.delay_tick_count = (2 * backoff.delay_tick_count).min(MAX_DELAY_TICK_COUNT);
            backoff.remaining_tick_count = backoff.delay_tick_count;
        }
    }
}
