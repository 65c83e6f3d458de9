//! Pins the rows of the control group. The stores in `formats/` cover the encodings of their keys.

use vatwork_pins::Pins;
use vatwork_types::{
    ComponentId, RolloutId, ShardId,
    backup::RestoreProgress,
    control::{AuditRecord, NameHistory, NameReservation},
    rollout::{Rollout, RolloutPlan, TargetStatus},
};

use crate::{CONTROL_FORMAT, map_delta::MapChange, schema::Table, token_history::TokenHistory};

/// The `match` fails to compile if a table is missing.
macro_rules! add_tables {
    ($pins:ident, $($table:ident: $row:ty,)+) => {
        let _ = |table: Table| match table { $(Table::$table => ()),+ };
        $($pins.add_stored::<$row>(&format!("table {} row", Table::$table as u8));)+
    };
}

#[test]
fn encodings_are_pinned() {
    let mut pins = Pins::default();
    add_tables! {
        pins,
        SchemaVersion: u8,
        MapElements: MapChange,
        ModuleSizes: u64,
        ModuleBytes: (),
        Names: ComponentId,
        ShardKeys: ShardId,
        LastShard: ShardId,
        AuditRecords: AuditRecord,
        LastAuditSequence: u64,
        LastArchivedAudit: u64,
        ActionKeys: u64,
        Rollouts: Rollout,
        RolloutTargets: TargetStatus,
        RolloutKeys: RolloutId,
        ClientRolloutKeys: (RolloutId, RolloutPlan),
        LastRollout: RolloutId,
        Restore: RestoreProgress,
        DedicatedShards: ShardId,
        Generations: u32,
        FirstBootIds: u64,
        HistoryNumber: u64,
        IsReplicaCountChosen: bool,
        TokenHistories: TokenHistory,
        NameReservations: NameReservation,
        LastSequence: u64,
        SettingSequences: u64,
        NameHistories: NameHistory,
        BackupTime: u64,
        PrimaryBackup: vatwork_types::backup::BackupDirectoryId,
    }
    pins.add_group_conversions(CONTROL_FORMAT);
    pins.assert_pinned("control");
}
