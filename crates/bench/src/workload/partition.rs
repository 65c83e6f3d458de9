//! Divides the operations among the workers by target shard, for `--partition-by-shard`.
//!
//! The shards lie on the unit interval, each as long as its share of the operations, and each worker
//! owns an equal part of that interval. A worker redraws an operation until it falls in its part.
//! The workers have equal rates, so together they offer exactly the undivided distribution.

use std::collections::BTreeMap;

use rand::Rng;
use rustc_hash::FxHashMap;
use vatwork_types::ShardId;

use crate::workload::Random;

/// One worker's part.
pub struct Partition {
    /// The fraction of each shard's operations.
    fractions: FxHashMap<ShardId, f64>,
}

impl Partition {
    /// `weights` are the relative frequencies of the targets. Those of one shard add up.
    pub(crate) fn new(
        weights: impl IntoIterator<Item = (ShardId, f64)>,
        worker_index: u32,
        worker_count: u32,
    ) -> Self {
        let mut shard_weights = BTreeMap::<_, f64>::new();
        for (shard, weight) in weights {
            *shard_weights.entry(shard).or_default() += weight;
        }
        let part_length = shard_weights.values().sum::<f64>() / f64::from(worker_count);
        let part_start = part_length * f64::from(worker_index);
        let clamp_to_part = |position: f64| position.clamp(part_start, part_start + part_length);
        let (mut fractions, mut start) = (FxHashMap::default(), 0.0);
        for (shard, weight) in shard_weights {
            fractions
                .insert(shard, (clamp_to_part(start + weight) - clamp_to_part(start)) / weight);
            start += weight;
        }
        Self { fractions }
    }

    /// Whether this worker starts an operation on `shard` that it has drawn.
    pub fn accept_operation(&self, shard: ShardId, random: &mut Random) -> bool {
        random.random::<f64>() < self.fractions[&shard]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_have_equal_parts_and_share_only_the_shards_at_their_boundaries() {
        let weights =
            [(1, 1.0), (2, 2.0), (3, 2.0), (2, 3.0)].map(|(id, weight)| (ShardId(id), weight));
        let fractions = [0, 1, 2, 3].map(|worker_index| {
            let partition = Partition::new(weights, worker_index, 4);
            [1, 2, 3].map(|shard| partition.fractions[&ShardId(shard)])
        });
        assert_eq!(fractions, [[1.0, 0.2, 0.0], [0.0, 0.4, 0.0], [0.0, 0.4, 0.0], [0.0, 0.0, 1.0]]);
    }
}
