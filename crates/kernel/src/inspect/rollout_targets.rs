//! Tells a rollout the state of its targets.
//!
//! A rollout can be resumed at any time, and must then count the traps of the targets that have exited. So such a
//! component leaves one small row for ever, as it does in the control group.

use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, ModuleHash};
use vatwork_types::{
    ComponentId,
    inspect::{TargetState, UpgradeRecord},
    rollout::UPGRADE_KEY_PREFIX,
};

use crate::{
    Kernel,
    identity::HolderId,
    moves::MoveSignal,
    storage::schema::{HistoryKey, RolloutExitKey},
};

/// A terminated component's last incarnation, and the upgrades that rollouts have given it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RolloutExit {
    incarnation: Incarnation,
    module: ModuleHash,
    has_delivery: bool,
    upgrades: Vec<UpgradeRecord>,
}

pub fn is_rollout_key(key: Option<&str>) -> bool {
    key.is_some_and(|key| key.starts_with(UPGRADE_KEY_PREFIX))
}

impl Kernel {
    /// `component` has terminated, and still has its exit record. Only the first call has an effect.
    pub(crate) fn store_rollout_exit(&mut self, component: HolderId, has_delivery: bool) {
        let row = self.store.get_component(component);
        let (incarnation @ 2.., module) = (row.incarnation, row.module) else { return };
        let history = self.store.get(HistoryKey(component)).into_iter().flatten();
        let upgrades = history
            .filter(|record| record.failure.is_none() && is_rollout_key(record.key.as_deref()));
        let upgrades = Vec::from_iter(upgrades.cloned());
        if !upgrades.is_empty() {
            let exit = RolloutExit { incarnation, module, has_delivery, upgrades };
            self.store.get_slot(RolloutExitKey(component)).get_or_insert(exit);
        }
    }

    /// Once the exit record of `component` is collected, only its home is asked about it.
    pub(crate) fn send_rollout_exit_to_home(&mut self, component: ComponentId) {
        let key = RolloutExitKey(self.get_holder_id(component));
        if let Some(exit) = self.store.get_slot(key).take() {
            self.send_move_signal(component.shard, component, MoveSignal::RolloutExit(exit.into()));
        }
    }

    pub(crate) fn receive_rollout_exit(&mut self, component: ComponentId, exit: RolloutExit) {
        let key = RolloutExitKey(self.get_holder_id(component));
        *self.store.get_slot(key) = Some(exit);
    }

    pub(super) fn find_target_state(
        &mut self,
        component: ComponentId,
        queried_incarnation: Incarnation,
        includes_methods: bool,
    ) -> Option<TargetState> {
        let holder = self.require_component(component).ok()?;
        let is_live = self.store.get_live_incarnation(holder).is_some();
        let exit = if is_live { None } else { self.store.get(RolloutExitKey(holder)).cloned() };
        let row = self.store.get_component(holder);
        let (incarnation, module, has_delivery) = match &exit {
            Some(exit) => (exit.incarnation, exit.module, exit.has_delivery),
            None => (row.incarnation, row.module, self.activity.has_incarnation_delivery(holder)),
        };
        let history = (incarnation >= queried_incarnation)
            .then(|| self.store.get(HistoryKey(holder)))
            .flatten();
        let mut records =
            history.or(exit.as_ref().map(|exit| &exit.upgrades)).into_iter().flatten();
        let start = records
            .find(|record| record.failure.is_none() && record.incarnation == queried_incarnation)
            .cloned();
        let trap_count = match is_live && incarnation == queried_incarnation {
            true => self.store.get_usage(holder).incarnation_trap_count,
            false => start.as_ref().map_or(0, |record| record.final_trap_count),
        };
        let has_queued_events = self.scheduler.get_queue_length(holder) > 0;
        Some(TargetState {
            incarnation,
            module,
            is_live,
            has_queued_events,
            has_delivery,
            start,
            trap_count,
            methods: if includes_methods {
                self.activity.get_methods(holder)
            } else {
                Default::default()
            },
        })
    }
}
