//! Tells each kernel how much space the disks of its replicas have.

use std::{collections::BTreeMap, sync::Arc};

use vatwork_types::{DiskSpace, NodeId, ShardId};

use super::{Machine, Worker};

impl Worker {
    pub(super) fn set_disk_spaces(&mut self, disk_spaces: Arc<BTreeMap<NodeId, DiskSpace>>) {
        if disk_spaces == self.disk_spaces {
            return;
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
        let replicas =
            self.map.shards.get(&shard).into_iter().flat_map(|placement| &placement.replicas);
        replicas.filter_map(|node| self.disk_spaces.get(node)).copied().collect()
    }
}
