//! The key of a spawn, and the scope that its component has inherited. Both outlast the component: the key for the
//! least retention of a message's key, and the scope for the greatest, since a successor may need it that long.

use std::time::Duration;

use super::{ALARM_HOLDER, EXPIRY_MARGIN, MIN_RETENTION};
use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        rows::Alarm,
        schema::{KeyScopeKey, KeyedSpawnKey, SpawnKeyKey, SpawnScopeKey},
    },
};

impl Kernel {
    /// The spawn with the unused `key` has reserved `component`.
    pub(crate) fn store_spawn_key(&mut self, component: HolderId, key: String) {
        if let Some(scope) = self.store.remove(SpawnScopeKey(key.clone())) {
            self.store.insert(KeyScopeKey(component), scope);
        }
        self.store.insert(SpawnKeyKey(component), key.clone());
        self.store.insert(KeyedSpawnKey(key), Some(component));
    }

    /// Refuses every later spawn with `key`. Returns the component of an earlier one.
    pub(crate) fn cancel_spawn_key(&mut self, key: String) -> Option<HolderId> {
        self.store.remove(SpawnScopeKey(key.clone()));
        *self.store.get_slot(KeyedSpawnKey(key)).get_or_insert(None)
    }

    /// The spawn of `component` has failed, so its key can be used again.
    pub(crate) fn delete_spawn_key(&mut self, component: HolderId, key: String) {
        self.store.delete(SpawnKeyKey(component));
        self.remove_spawn_key(component, key);
    }

    /// The exit record of `component` is collected.
    pub(crate) fn schedule_spawn_key_removal(&mut self, component: HolderId) {
        let Some(key) = self.store.remove(SpawnKeyKey(component)) else { return };
        let retention = match self.store.get(KeyScopeKey(component)) {
            Some(_) => Duration::from_secs(self.config.max_idle_timeout_s.into()),
            None => Duration::ZERO,
        };
        let delay = retention.max(MIN_RETENTION) + EXPIRY_MARGIN;
        self.schedule_alarm(ALARM_HOLDER, delay, Alarm::RemoveSpawnKey(component, key));
    }

    pub(crate) fn remove_spawn_key(&mut self, component: HolderId, key: String) {
        self.store.remove(KeyScopeKey(component));
        // The replacement of a shard deletes the row, after which another spawn can have the key.
        self.store.get_slot(KeyedSpawnKey(key)).take_if(|holder| *holder == Some(component));
    }
}
