//! The destination's side, which applies the rows of each page in their order.

use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, ShardId};

use super::page::{Header, Page, Row};
use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        rows::Status,
        schema::{
            ComponentKey, ImageImportKey, LayoutsKey, LiveComponentKey, ManifestKey, NameOriginKey,
            SpawnKeyKey, UsageKey,
        },
        verbatim::find_verbatim_table,
    },
};

/// An image whose last page has yet to arrive.
#[derive(Debug, Serialize, Deserialize)]
pub struct Import {
    pub source: ShardId,
    /// This shard's service time at the arrival of the first page, minus the source's at its departure. A timer is
    /// therefore late by the time in transit, and never early.
    pub(super) time_offset_us: i64,
}

impl Kernel {
    /// Refuses a `page` that would replace a component's rows, or add rows to one that is not arriving.
    pub(crate) fn validate_page(&mut self, peer: ShardId, page: &Page) -> Result<(), String> {
        let holder = self.get_holder_id(page.component);
        let is_arriving =
            self.store.get(ImageImportKey(holder)).is_some_and(|row| row.source == peer);
        let is_valid = match &page.rows[..] {
            _ if self.is_lost_image(peer, page.component) => true,
            [Row::Header(header)] => {
                self.find_arrival_source(page.component) == Some(peer)
                    && self.store.get(ComponentKey(holder)).is_none()
                    && matches!(header.component.status, Status::Running | Status::Suspended { .. })
            }
            rows => rows.iter().enumerate().all(|(index, row)| match row {
                Row::Header(_) => false,
                Row::End => is_arriving && index + 1 == rows.len(),
                Row::Verbatim(tag, _) => is_arriving && find_verbatim_table(*tag).is_some(),
                row => is_arriving || row.is_copy(),
            }),
        };
        is_valid.then_some(()).ok_or_else(|| {
            format!("shard={peer} is not sending the image of component={}", page.component)
        })
    }

    /// The slots of `page` have counts in this shard.
    pub(crate) fn import_page(&mut self, source: ShardId, page: Page) {
        if self.is_lost_image(source, page.component) {
            return self.discard_page(&page);
        }
        let holder = self.get_holder_id(page.component);
        for row in page.rows {
            match row {
                Row::ModuleChunk(module, index, chunk) => {
                    self.import_module_chunk(module, index, &chunk)
                }
                Row::Description(module, manifest, layouts) => {
                    self.store.get_slot(ManifestKey(module)).get_or_insert(*manifest);
                    let slot = self.store.get_slot(LayoutsKey(module));
                    *slot = slot.take().or(layouts);
                }
                Row::Keys(keys) => self.store_key_page(keys),
                Row::Header(header) => self.import_header(page.component, source, *header),
                Row::Entry(name, entry) => self.import_entry(holder, name, entry),
                Row::FreedImport => self.store.get_usage_mut(holder).live.imports -= 1,
                Row::EntriesEnd => self.end_object_arrival(holder),
                Row::DeadLetter(sequence, letter) => {
                    self.import_dead_letter(holder, sequence, *letter)
                }
                Row::Event(lane, index, event) => self.import_event(holder, lane, index, event),
                Row::Lane(lane, bounds) => self.import_lane(holder, lane, bounds),
                Row::Verbatim(tag, rows) => {
                    let table = find_verbatim_table(tag).expect("page was validated");
                    self.store.put_verbatim_rows(table, holder, &rows);
                }
                Row::InboxEnd => {
                    // A leader that took over during the import has loaded some of the rows.
                    self.unload_ordering(holder);
                    self.load_imported_ordering(holder);
                }
                Row::Follower(promise, resolver) => self.import_follower(holder, promise, resolver),
                Row::PipelinedMessage(message) => self.send_message(message),
                Row::Watcher(name, watcher) => self.import_watcher(holder, name, *watcher),
                Row::Outcome(promise, outcome, origin) => {
                    origin.into_iter().for_each(|origin| self.set_origin(promise, origin));
                    self.settle_promise(promise, *outcome);
                }
                Row::DelayedResult(name, has_result) => {
                    self.store_delayed_result(holder, name, has_result)
                }
                Row::End => self.end_import(holder),
            }
        }
    }

    fn import_header(&mut self, id: ComponentId, source: ShardId, header: Header) {
        let Header { component, usage, ancestry, spawn_key, name_origin, service_time_us } = header;
        let holder = self.get_holder_id(id);
        let time_offset_us = self.get_service_time_us().wrapping_sub(service_time_us) as i64;
        self.store.insert(ImageImportKey(holder), Import { source, time_offset_us });
        self.begin_object_arrival(holder, component.incarnation);
        for module in component.previous_module.into_iter().chain([component.module]) {
            self.add_moved_module_use(module);
        }
        *self.store.get_slot(ComponentKey(holder)) = Some(component);
        *self.store.get_slot(LiveComponentKey(holder)) = Some(());
        *self.store.get_slot(UsageKey(holder)) = Some(usage);
        *self.store.get_slot(SpawnKeyKey(holder)) = spawn_key;
        *self.store.get_slot(NameOriginKey(holder)) = Some(name_origin);
        self.names.set_origin(holder, name_origin);
        if let Some(ancestry) = ancestry {
            self.add_tree_member(holder, ancestry);
            self.update_tree_storage(holder);
        }
        self.set_host(id, self.shard);
    }

    fn end_import(&mut self, component: HolderId) {
        self.store.delete(ImageImportKey(component));
        let id = self.get_component_id(component);
        self.moves.images.reservations.remove(&id);
        self.moves.import_slots.release_slot(id);
        // An earlier stay of the component can have left ranges in which it now has elements.
        self.store.empty_ranges = Default::default();
        self.update_tree_storage(component);
        self.reexamine_stored_garbage();
        self.wake_restore_hook(component);
    }
}
