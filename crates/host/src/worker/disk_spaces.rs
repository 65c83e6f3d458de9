//! Tells each kernel how much space the disks of its replicas have, and the replicator its own.

use std::sync::Arc;

use vatwork_types::{DiskSpace, NodeId, ShardId};

use super::{Machine, Worker};

impl Worker {
    pub(super) fn set_disk_spaces(&mut self, disk_spaces: Arc<[(NodeId, DiskSpace)]>) {
        if let Some(&(_, space)) = disk_spaces.iter().find(|(node, _)| *node == self.config.node) {
            self.replicator.set_disk_space(space);
        }
        self.disk_spaces = disk_spaces;
        for shard in Vec::from_iter(self.leaders.keys().copied()) {
            let spaces = self.list_disk_spaces(shard);
            if let Some(Machine::Kernel(kernel)) = self.find_machine(shard) {
                kernel.set_disk_spaces(spaces);
            }
        }
    }

    /// The disks that `shard` is placed on. That of a node that is being drained no longer counts.
    pub(super) fn list_disk_spaces(&self, shard: ShardId) -> Vec<DiskSpace> {
        let Some(placement) = self.map.shards.get(&shard) else { return Vec::new() };
        let disks = self.disk_spaces.iter().filter(|(node, _)| placement.replicas.contains(node));
        disks.map(|&(_, disk_space)| disk_space).collect()
    }
}
