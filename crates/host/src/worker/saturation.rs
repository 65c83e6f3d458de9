//! What a worker's leaders do while the node is saturated. See [`crate::frame_pacer`].

use std::time::Duration;

use super::Worker;

const SATURATED_PIPELINE_DEPTH: usize = 1;
const SATURATED_SPARE_APPEND_DELAY: Duration = Duration::from_millis(15);

impl Worker {
    /// The leader of a dedicated shard keeps its latency: its frames come in bursts, from sweeps.
    pub(super) fn set_saturated(&mut self, is_saturated: bool) {
        let mut placements = self.leaders.keys().filter_map(|shard| self.map.shards.get(shard));
        self.is_saturated = is_saturated && !placements.any(|placement| placement.is_dedicated);
        let min_delay =
            if self.is_saturated { SATURATED_SPARE_APPEND_DELAY } else { Duration::ZERO };
        self.replicator
            .set_spare_append_delay(self.config.replication.spare_append_delay.max(min_delay));
        let depth = self.get_pipeline_depth();
        self.leaders.values_mut().for_each(|leader| leader.set_pipeline_depth(depth));
    }

    pub(super) fn get_pipeline_depth(&self) -> usize {
        if self.is_saturated { SATURATED_PIPELINE_DEPTH } else { self.config.pipeline_depth }
    }
}
