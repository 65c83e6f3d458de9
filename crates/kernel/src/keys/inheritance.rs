//! Gives a name's next component the scope of its predecessor, and a copy of the keys if it is
//! deployed in another shard. A move copies them in the same way. The rows hold no reference, so a copy changes no count.

use std::time::Duration;

use vatwork_types::{
    ComponentId,
    keys::{KeyHash, KeyInheritance, KeyPage, KeyRecord},
    request::RequestError,
};

use super::{ALARM_HOLDER, EXPIRY_MARGIN, StoredKey, get_retention};
use crate::{
    Kernel,
    storage::{
        Key, KeyRange,
        schema::{KeyedSpawnKey, SpawnScopeKey, UsedKeyKey},
    },
    transaction::check_limit,
};

const MAX_PAGE_KEY_COUNT: usize = 256;

impl Kernel {
    pub(crate) fn read_key_page(
        &mut self,
        component: ComponentId,
        after: Option<KeyHash>,
    ) -> KeyPage {
        let scope = self.get_key_scope(component);
        self.read_scope_keys(scope, after)
    }

    pub(crate) fn has_scope_keys(&mut self, scope: ComponentId) -> bool {
        !self
            .store
            .scan_page::<UsedKeyKey>(&mut KeyRange::from_prefix::<UsedKeyKey>(scope), 1)
            .is_empty()
    }

    pub(crate) fn read_scope_keys(
        &mut self,
        scope: ComponentId,
        after: Option<KeyHash>,
    ) -> KeyPage {
        let now_us = self.get_service_time_us();
        let mut range = KeyRange::from_prefix::<UsedKeyKey>(scope);
        if let Some(hash) = after {
            range.skip_through(&UsedKeyKey(scope, hash).to_bytes());
        }
        let create_record = |(UsedKeyKey(_, hash), StoredKey { key, alarm: (time_us, _) })| {
            KeyRecord { hash, key, lifetime_us: time_us.saturating_sub(now_us) }
        };
        let rows = self.store.scan_page(&mut range, MAX_PAGE_KEY_COUNT);
        let keys = rows.into_iter().map(create_record).collect();
        KeyPage { scope, horizon_us: self.get_key_horizon_us(), keys }
    }

    /// Repeating this changes nothing, even after the successor has stored keys of its own.
    pub(crate) fn inherit_keys(
        &mut self,
        KeyInheritance { spawn_key, page }: KeyInheritance,
    ) -> Result<(), RequestError> {
        check_limit("key_count", page.keys.len(), MAX_PAGE_KEY_COUNT)
            .and(check_limit(
                "spawn_key_bytes",
                spawn_key.len(),
                vatwork_abi::limits::MAX_KEY_BYTES,
            ))
            .map_err(|message| RequestError::Invalid { message })?;
        if self.store.get(KeyedSpawnKey(spawn_key.clone())).is_none() {
            *self.store.get_slot(SpawnScopeKey(spawn_key)) = Some(page.scope);
        }
        self.store_key_page(page);
        Ok(())
    }

    pub(crate) fn store_key_page(&mut self, page: KeyPage) {
        self.cancel_key_deletion(page.scope);
        self.raise_key_horizon(page.horizon_us);
        for KeyRecord { hash, key, lifetime_us } in page.keys {
            let lifetime =
                Duration::from_micros(lifetime_us).min(get_retention(&key) + EXPIRY_MARGIN);
            let stored = self.store.get(UsedKeyKey(page.scope, hash));
            if stored.is_none_or(|stored| stored.key.unix_time_us < key.unix_time_us) {
                self.store_key(page.scope, hash, key, lifetime);
            }
        }
    }

    /// Deletes the first keys of `range`, which another shard now has, and advances it. The horizon stays.
    pub(crate) fn delete_key_page(&mut self, range: &mut KeyRange) {
        for (row_key, StoredKey { key, alarm }) in
            self.store.scan_bounded_page::<UsedKeyKey>(range, MAX_PAGE_KEY_COUNT)
        {
            self.store.delete(row_key);
            self.cancel_alarm(ALARM_HOLDER, alarm);
            self.adjust_key_count(key.client, -1);
        }
    }
}
