//! Finds the components that an earlier release ran and this one does not.
//!
//! Invariant: an obsolete component gets no delivery, and keeps its state and queue until an upgrade.
//! Obsolescence follows from stored rows, so no conversion has to visit the components.

use std::collections::BTreeMap;

use vatwork_abi::{Manifest, ModuleHash};
use vatwork_layouts::description::ModuleLayouts;
use vatwork_types::{
    ShardId,
    manifest::{describe_old_module, is_of_old_sdk},
    state::StateReader,
};

use crate::{
    Kernel,
    audit::{read_row, visit_rows},
    identity::HolderId,
    storage::{
        rows::{Component, Status},
        schema::{ComponentKey, LayoutsKey, ManifestKey, ModuleUseKey, StampsKey, UsageKey},
    },
};

/// For each cause, in the result of [`list_obsolete_components`].
const MAX_LISTED_COMPONENT_COUNT: usize = 10;

fn describe_fields_in_place(module: ModuleHash) -> String {
    format!(
        "module={module} was rolled back to before 0.4, and lacks fields that its records may hold: \
         upgrade to a module that declares them, or whose structs have an UnknownFields member"
    )
}

fn is_old_module(manifest: Option<&Manifest>, layouts: Option<&ModuleLayouts>) -> bool {
    let layouts = layouts.map(|stored| &stored.layouts);
    manifest.is_some_and(|manifest| is_of_old_sdk(manifest, layouts))
}

fn is_live(row: &Component) -> bool {
    matches!(row.status, Status::Running | Status::Suspended { .. })
}

impl Kernel {
    /// Why `component`, which is live, cannot run until it is upgraded.
    pub(crate) fn find_obsolescence(&mut self, component: HolderId) -> Option<String> {
        let module = self.store.get_component(component).module;
        let layouts = self.store.get(LayoutsKey(module)).cloned();
        if is_old_module(self.store.get(ManifestKey(module)), layouts.as_deref()) {
            return Some(describe_old_module(module));
        }
        let stamps = self
            .store
            .get(StampsKey(component))
            .filter(|stamps| stamps.keeps_fields_in_place)?
            .clone();
        (stamps.has_fields_in_place(&self.store.get_usage(component).live.records))
            .then(|| describe_fields_in_place(module))
    }
}

/// Describes the obsolete components of `shards`, with one line for each cause. The rows may have any
/// format version.
pub fn list_obsolete_components(shards: &[(ShardId, &dyn StateReader)]) -> Vec<String> {
    let mut groups = BTreeMap::<String, Vec<_>>::new();
    for &(shard, reader) in shards {
        for (holder, cause) in collect_causes(reader) {
            groups.entry(cause).or_default().push(holder.to_component(shard));
        }
    }
    let lines = groups.into_iter().map(|(cause, components)| {
        let listed = components.iter().take(MAX_LISTED_COMPONENT_COUNT).map(ToString::to_string);
        let listed = Vec::from_iter(listed).join(" ");
        format!("component_count={}, beginning with {listed}: {cause}", components.len())
    });
    lines.collect()
}

/// The table of components also holds exit records, so it is scanned only if a component without stamps
/// uses an old module. Such a component last started under release 0.1.
fn collect_causes(reader: &dyn StateReader) -> BTreeMap<HolderId, String> {
    let mut unattributed_uses = BTreeMap::<ModuleHash, u64>::new();
    visit_rows(reader, |ModuleUseKey(module), use_count| {
        let (manifest, layouts) =
            (read_row(reader, ManifestKey(module)), read_row(reader, LayoutsKey(module)));
        if use_count > 0 && is_old_module(manifest.as_ref(), layouts.as_deref()) {
            unattributed_uses.insert(module, use_count);
        }
    });
    let mut causes = BTreeMap::new();
    visit_rows(reader, |StampsKey(holder), stamps| {
        if stamps.keeps_fields_in_place
            && read_row(reader, UsageKey(holder))
                .is_some_and(|usage| stamps.has_fields_in_place(&usage.live.records))
        {
            causes.insert(holder, describe_fields_in_place(stamps.module));
        }
        if !unattributed_uses.is_empty()
            && let Some(row) = read_row(reader, ComponentKey(holder))
        {
            if unattributed_uses.contains_key(&row.module) {
                causes.insert(holder, describe_old_module(row.module));
            }
            for module in row.previous_module.into_iter().chain([row.module]) {
                unattributed_uses
                    .entry(module)
                    .and_modify(|count| *count = count.saturating_sub(1));
            }
        }
    });
    if unattributed_uses.values().any(|count| *count > 0) {
        visit_rows(reader, |ComponentKey(holder), row| {
            if is_live(&row) && unattributed_uses.contains_key(&row.module) {
                causes.insert(holder, describe_old_module(row.module));
            }
        });
    }
    causes
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use vatwork_layouts::stamps::Stamps;
    use vatwork_native_engine::create_manifest;
    use vatwork_types::{format::Rows, state::RowVisitor};

    use super::*;
    use crate::storage::{Key, encode};

    const OLD_MODULE: ModuleHash = ModuleHash([1; 32]);
    const NEW_MODULE: ModuleHash = ModuleHash([2; 32]);

    #[derive(Default)]
    struct Shard {
        rows: Rows,
        scanned_tags: std::cell::RefCell<Vec<u8>>,
    }

    impl StateReader for Shard {
        fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
            self.rows.get(key).cloned()
        }

        fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
            self.scanned_tags.borrow_mut().push(start[0]);
            let mut rows = self.rows.range(start.to_vec()..end.to_vec());
            _ = rows.try_for_each(|(key, value)| visit(key, value));
        }
    }

    impl Shard {
        fn insert_row<K: Key>(&mut self, key: K, row: K::Row) {
            self.rows.insert(key.to_bytes(), encode(&row));
        }
    }

    #[test]
    fn components_are_scanned_only_for_a_user_of_an_old_module_that_has_no_stamps() {
        let holder =
            HolderId { kind: crate::identity::HolderKind::Component, epoch: 1, counter: 1 };
        for (module, has_stamps) in [(NEW_MODULE, true), (OLD_MODULE, true), (OLD_MODULE, false)] {
            let mut shard = Shard::default();
            let manifest = create_manifest(&[], &["vatwork.retry_on_upgrade"], 1);
            shard.insert_row(ManifestKey(OLD_MODULE), manifest);
            shard.insert_row(ModuleUseKey(OLD_MODULE), 1);
            let mut row = Component::new(Status::Running, module, BTreeMap::new());
            row.previous_module = (module == NEW_MODULE).then_some(OLD_MODULE);
            shard.insert_row(ComponentKey(holder), row);
            if has_stamps {
                shard.insert_row(StampsKey(holder), Rc::new(Stamps::new(module, Vec::new())));
            }
            assert_eq!(collect_causes(&shard).contains_key(&holder), module == OLD_MODULE);
            assert_eq!(shard.scanned_tags.borrow().contains(&ComponentKey::TAG), !has_stamps);
        }
    }
}
