//! Converts a group's rows to the cluster's format version before its leader serves.

use vatwork_control::CONTROL_FORMAT;
use vatwork_kernel::SHARD_FORMAT;
use vatwork_types::{
    Now, ShardId,
    format::{FormatVersion, Migrator},
};

use super::{Leader, Machine, Worker};

impl Worker {
    /// `None` if the rows of `shard` need no migration.
    pub(super) fn create_migrator(&self, shard: ShardId) -> Option<Machine> {
        let format = if shard == ShardId::CONTROL { CONTROL_FORMAT } else { SHARD_FORMAT };
        let version = FormatVersion::CURRENT;
        let migrator = Migrator::new(format, self.state.create_reader(shard), version)?;
        tracing::info!(%shard, %version, "converting the rows to a later format");
        Some(Machine::Migrator(Box::new(migrator)))
    }

    pub(super) fn is_migrating(&self, shard: ShardId) -> bool {
        matches!(self.leaders.get(&shard).map(Leader::get_machine), Some(Machine::Migrator(_)))
    }

    /// Call this when `shard` has applied an entry. Starts its leader once its migration is finished.
    pub(super) fn advance_migration(&mut self, now: Now, shard: ShardId) {
        if let Some(leader) = self.leaders.get(&shard)
            && matches!(leader.get_machine(), Machine::Migrator(migrator) if migrator.is_finished())
        {
            self.pending_terms.insert(shard, leader.term);
            self.leaders.remove(&shard);
            self.is_summary_stale = true;
            self.start_leaders(now);
        }
    }
}
