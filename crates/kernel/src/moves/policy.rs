//! What automatic placement learns of moves, and what it decides about them.

use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, ShardId};

use crate::{Kernel, identity::HolderId};

/// What the source of an automatic move tells its destination.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveHint {}

impl Kernel {
    /// Decides in the destination whether an automatic move may begin.
    pub(super) fn admit_move(
        &mut self,
        _source: ShardId,
        _component: ComponentId,
        _hint: &MoveHint,
    ) -> Result<(), String> {
        Ok(())
    }

    /// In the source: `component` is about to be exported to a shard, or its move is aborted for a cause.
    pub(super) fn record_move_end(&mut self, _component: HolderId, _result: Result<ShardId, &str>) {
    }

    /// In the destination: `component` resumes. `hint` is `None` for `Admin.move`.
    pub(super) fn record_arrival(&mut self, _component: HolderId, _hint: Option<MoveHint>) {}

    /// An `Admin.move` to this shard succeeds, whether or not `component` was here before.
    pub(super) fn record_requested_host(&mut self, _component: HolderId, _pin: bool) {}
}
