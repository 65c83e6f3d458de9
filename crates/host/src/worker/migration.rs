//! Converts a group's rows to the cluster version before its leader serves.
//!
//! When that version rises, each leader stops as in a failover, migrates, and starts again in the
//! same term.

use std::collections::BTreeMap;

use vatwork_types::{
    Now, ShardId,
    format::{FormatVersion, Migrator, RowTranslation},
    state::StateReader,
};

use super::{Leader, Machine, Worker};

pub struct Migrations {
    cluster_version: FormatVersion,
    stopped_leaders: BTreeMap<ShardId, StoppedLeader>,
}

struct StoppedLeader {
    term: u64,
    /// The rows are final once this entry is applied.
    last_index: u64,
}

impl Migrations {
    pub fn new(cluster_version: FormatVersion) -> Self {
        Self { cluster_version, stopped_leaders: BTreeMap::new() }
    }

    pub fn get_cluster_version(&self) -> FormatVersion {
        self.cluster_version
    }

    pub fn handle_leadership_lost(&mut self, shard: ShardId) {
        self.stopped_leaders.remove(&shard);
    }
}

impl Worker {
    pub(super) fn set_cluster_version(&mut self, now: Now, version: FormatVersion) {
        self.migrations.cluster_version = version;
        let leaders = self.leaders.iter().filter(|(shard, _)| !self.is_migrating(**shard));
        for (shard, term) in Vec::from_iter(leaders.map(|(&shard, leader)| (shard, leader.term))) {
            let status = self.replicator.get_status(shard).expect("a leader has a replica");
            self.stop_leader(now, shard);
            let leader = StoppedLeader { term, last_index: status.last_index };
            self.migrations.stopped_leaders.insert(shard, leader);
            self.advance_migration(now, shard, status.applied_index);
        }
    }

    /// `None` if the rows of `shard` need no migration.
    pub(super) fn create_migrator(&self, shard: ShardId) -> Option<Machine> {
        let (format, version) =
            (self.config.formats.get_group_format(shard), self.migrations.cluster_version);
        let migrator = Migrator::new(format, self.state.create_reader(shard), version)?;
        tracing::info!(%shard, %version, "converting the rows to a later format");
        Some(Machine::Migrator(Box::new(migrator)))
    }

    pub(super) fn is_migrating(&self, shard: ShardId) -> bool {
        matches!(self.leaders.get(&shard).map(Leader::get_machine), Some(Machine::Migrator(_)))
    }

    /// For the state machine of `shard`. A group without rows starts at the cluster version.
    pub(super) fn create_translation(&self, shard: ShardId) -> RowTranslation {
        let formats = &self.config.formats;
        let version =
            formats.get_group_format(shard).read_version(&*self.state.create_reader(shard));
        let version = version.unwrap_or(self.migrations.cluster_version);
        formats.check_version(version).unwrap_or_else(|error| panic!("shard={shard}: {error}"));
        formats.create_translation(shard, version)
    }

    /// The rows of `shard` as this build's types encode them.
    pub(super) fn create_native_reader(&self, shard: ShardId) -> Box<dyn StateReader> {
        let translation = self.create_translation(shard);
        let version = translation.stored_version;
        assert!(
            version >= self.config.formats.oldest_version,
            "shard={shard} has version={version}"
        );
        translation.wrap_reader(self.state.create_reader(shard))
    }

    /// Starts the next state machine of `shard`, if it has waited for the entry at `applied_index`.
    pub(super) fn advance_migration(&mut self, now: Now, shard: ShardId, applied_index: u64) {
        let term = match (self.migrations.stopped_leaders.get(&shard), self.leaders.get(&shard)) {
            (Some(leader), _) if leader.last_index <= applied_index => leader.term,
            (_, Some(leader)) if matches!(leader.get_machine(), Machine::Migrator(migrator) if migrator.is_finished()) => {
                leader.term
            }
            _ => return,
        };
        self.migrations.stopped_leaders.remove(&shard);
        self.leaders.remove(&shard);
        self.pending_terms.insert(shard, term);
        self.is_summary_stale = true;
        self.start_leaders(now);
    }
}
