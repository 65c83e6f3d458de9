//! The moves of the random tests. They have a generator of their own, so a seed chooses the same programs without them.

use std::time::Duration;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vatwork_abi::{
    codec::{Slot, decode_value},
    services::*,
};
use vatwork_types::{ComponentId, ShardId, request::Response, session::Command};

use crate::{random_faults::list_seeds, support::*};

pub struct RandomMoves {
    random: ChaCha8Rng,
    /// For each call of [`Self::choose_move`].
    probability: f64,
    shard_count: u32,
}

impl RandomMoves {
    pub fn new(seed: u64, max_probability: f64, shard_count: u32) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(!seed);
        let probability = max_probability / [1.0, 2.0, 8.0].choose(&mut random).unwrap();
        Self { random, probability, shard_count }
    }

    /// Perhaps lets the host of one of `components` begin a move that no request waits for.
    pub fn start_unrequested_move(&mut self, cluster: &mut Cluster, components: &[ComponentId]) {
        if let Some(&component) = components.choose(&mut self.random)
            && self.random.random_bool(4.0 * self.probability)
        {
            let destination = ShardId(self.random.random_range(1..=self.shard_count));
            let max_pause = Duration::from_millis(*[50, 2000].choose(&mut self.random).unwrap());
            for shard in cluster.shards.values_mut() {
                shard.kernel.start_unrequested_move(cluster.now, component, destination, max_pause);
            }
        }
    }

    /// Returns an index of `components`, and the command that moves it.
    pub fn choose_move(&mut self, components: &[Spawned]) -> Option<(usize, Command)> {
        self.random.random_bool(self.probability).then(|| {
            let index = self.random.random_range(0..components.len());
            let shard = self.random.random_range(1..=self.shard_count);
            let max_pause_ms = *[None, Some(2000), Some(60_000)].choose(&mut self.random).unwrap();
            (index, create_move(components[index].admin, shard, max_pause_ms))
        })
    }
}

pub fn create_move(admin: Slot, shard: u32, max_pause_ms: Option<u64>) -> Command {
    create_call(admin, MOVE, MoveArguments { shard, max_pause_ms, pin: false })
}

/// The responses that report a change of a component's shard.
pub fn count_completed_moves(cluster: &Cluster) -> usize {
    let is_move = |response: &&Response| {
        matches!(response, Response::Settled(Ok(value))
            if decode_value(value).is_ok_and(|report: MoveReport| report.previous_shard != report.shard))
    };
    cluster.responses.values().flatten().filter(is_move).count()
}

/// A range of seeds must complete several moves for each.
pub fn check_move_count(move_count: usize) {
    println!("move_count={move_count}");
    let seed_count = list_seeds().count();
    assert!(seed_count < 20 || move_count >= 5 * seed_count, "move_count={move_count}");
}
