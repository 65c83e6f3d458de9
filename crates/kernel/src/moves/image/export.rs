//! The source's task, which takes a component's rows out of one table after another.

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, NameKind, SchemaOwner};
use vatwork_types::{ComponentId, ShardId, keys::KeyHash};

use super::{
    ImageRequest,
    page::{Header, PageBuffer, Row},
};
use crate::{
    Kernel,
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        Key, KeyRange,
        schema::{
            ComponentKey, DeadLetterKey, DependencyKey, ElementKey, EntryKey, EventKey,
            ImageExportKey, LaneKey, LiveComponentKey, SpawnKeyKey, TreeMemberKey, UsageKey,
            UsedKeyKey, WatcherKey,
        },
        verbatim::{find_verbatim_table, iter_verbatim_tables},
    },
    tuning::STEP_BYTES,
};

/// The rows that the task reads between two checks of its budget.
pub(super) const SCANNED_ROW_COUNT: usize = 128;

/// In their order, except for `Outcomes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    /// These three only read, to find the own objects that records name.
    CountObjects,
    CountElements,
    CountWatchers,
    Entries,
    DeadLetters,
    Events,
    Lanes,
    /// The table with this tag.
    Verbatim(u8),
    Dependents,
    Watchers,
    /// Those after this hash, if they were not copied beforehand.
    Keys(Option<KeyHash>),
    /// Follows the last page.
    KeyDeletion,
    /// Follows `Watchers`.
    Outcomes,
}

/// The progress of an export.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    /// The shard itself if it [discards](super::discard) the rows.
    pub destination: ShardId,
    /// That of the component, unless its rows are discarded.
    pub counting_incarnation: Option<Incarnation>,
    pub(super) schemas: Rc<[SchemaOwner]>,
    key_scope: ComponentId,
    has_copied_keys: bool,
    /// Its elements are deleted after the last has left, by one range deletion.
    has_many_elements: bool,
    stage: Stage,
    /// The rows of the stage's table that are yet to be read.
    pub(super) remaining: KeyRange,
    /// It has an object besides its root.
    pub(super) has_objects: bool,
    /// The number of its rows in `own_occurrences`.
    pub(super) occurrence_row_count: u64,
    /// The first promise of `remaining` has none of its followers before this index.
    pub(super) subscriber_index: u64,
    /// False if another component of the scope uses them in this shard: a successor, or a terminated predecessor, which
    /// still answers repeats. They then expire by their alarms.
    deletes_keys: bool,
}

impl Export {
    /// Whether the last page is sent.
    pub fn is_sent(&self) -> bool {
        self.stage == Stage::KeyDeletion
    }

    fn get_task(&self, component: HolderId) -> Task {
        let class = if self.is_sent() { WorkClass::Sweep } else { WorkClass::Transfer };
        Task::new(TaskKind::ImageExport, component, class)
    }

    fn begin_stage<K: Key>(&mut self, stage: Stage, component: HolderId) {
        (self.stage, self.remaining) = (stage, KeyRange::from_prefix::<K>(component));
    }
}

/// The state of one step.
pub(super) struct Exporter {
    pub component: HolderId,
    pub export: Export,
    pub buffer: PageBuffer,
}

impl Kernel {
    /// The commit point of a move. `holder` is stopped and has no obstacle, and `request` is complete and current.
    pub(crate) fn export_image(
        &mut self,
        holder: HolderId,
        destination: ShardId,
        request: &ImageRequest,
    ) {
        let component = self.get_component_id(holder);
        let header =
            self.begin_export(holder, destination, request.epoch, request.keeps_previous_module);
        self.begin_object_departure(holder, header.component.incarnation);
        self.set_host(component, destination);
        // Whatever this shard sends about the component from now on has to follow this page.
        self.send_row(component, destination, Row::Header(header));
        self.resume_export(holder);
    }

    /// `epoch` and `keeps_previous_module` are those of an [`ImageRequest`].
    pub(super) fn begin_export(
        &mut self,
        holder: HolderId,
        destination: ShardId,
        epoch: u64,
        keeps_previous_module: bool,
    ) -> Box<Header> {
        let key_scope = self.get_key_scope(self.get_component_id(holder));
        let mut header = self.take_header(holder, epoch);
        header.component.previous_module.take_if(|_| !keeps_previous_module);
        let export = Export {
            destination,
            counting_incarnation: (destination != self.shard)
                .then_some(header.component.incarnation),
            schemas: header.component.schemas.clone(),
            key_scope,
            has_copied_keys: self.has_copied_keys(key_scope, destination),
            has_many_elements: header.usage.live.durable_elements
                + header.usage.live.transient_elements
                >= self.config.min_range_deletion_row_count,
            stage: Stage::CountObjects,
            remaining: KeyRange::from_prefix::<EntryKey>((holder, NameKind::Object)),
            has_objects: false,
            occurrence_row_count: 0,
            subscriber_index: 0,
            deletes_keys: key_scope == self.get_component_id(holder),
        };
        self.store.insert(ImageExportKey(holder), export);
        self.end_image_preparation(holder);
        header
    }

    /// Also ends the volatile state that a running component has.
    fn take_header(&mut self, holder: HolderId, epoch: u64) -> Box<Header> {
        self.close_credit_account(holder);
        self.disk_limits.remove_holder(holder);
        self.backoff.remove_caller(holder);
        self.activity.remove_component(holder);
        self.lifecycle.remove_component(holder);
        self.fix_proof_kind(holder);
        let ancestry = self.store.get(TreeMemberKey(holder)).map(|member| member.ancestry.clone());
        self.remove_tree_member(holder);
        let component = self.store.remove(ComponentKey(holder)).expect("it is live");
        self.store.delete(LiveComponentKey(holder));
        self.release_modules(holder, component.module, component.previous_module);
        // The home keeps its row, with which it deletes the key after the exit.
        let spawn_key = match self.get_component_id(holder).shard == self.shard {
            true => self.store.get(SpawnKeyKey(holder)).cloned(),
            false => self.store.remove(SpawnKeyKey(holder)),
        };
        let name_origin = self.names.derive_origin(holder, epoch);
        self.remove_name_origin(holder);
        self.names.remove_holder(holder);
        Box::new(Header {
            component,
            usage: self.store.remove(UsageKey(holder)).unwrap_or_default(),
            ancestry,
            spawn_key,
            name_origin,
            service_time_us: self.get_service_time_us(),
        })
    }

    /// `component` has a row in `image_exports`, which is new or inherited.
    pub(super) fn resume_export(&mut self, component: HolderId) {
        let export = self.store.get(ImageExportKey(component)).expect("export has a row");
        let task = export.get_task(component);
        if !export.is_sent() {
            if export.destination != self.shard && !matches!(export.stage, Stage::Keys(_)) {
                self.load_outcome_queue(component);
            }
            self.moves.images.exports.insert(component, Default::default());
            self.unload_ordering(component);
        }
        self.wake_task(task);
    }

    /// `peer` has acknowledged segments.
    pub(crate) fn resume_image_exports(&mut self, peer: ShardId) {
        for component in Vec::from_iter(self.moves.images.exports.keys().copied()) {
            let export = self.store.get(ImageExportKey(component)).expect("export has a row");
            if export.destination == peer {
                let task = export.get_task(component);
                self.wake_task(task);
            }
        }
    }

    pub(crate) fn run_export_step(&mut self, holder: HolderId) -> TaskState {
        let Some(export) = self.store.get(ImageExportKey(holder)).cloned() else {
            return TaskState::Idle;
        };
        if export.is_sent() {
            return self.delete_exported_keys(holder, export);
        }
        let (component, destination) = (self.get_component_id(holder), export.destination);
        let buffer = PageBuffer::new(component, destination);
        let mut exporter = Exporter { component: holder, export, buffer };
        let mut has_budget = true;
        while has_budget && self.has_image_room(destination) && !exporter.export.is_sent() {
            self.advance_export(&mut exporter);
            has_budget = self.has_step_budget();
        }
        self.send_page(&mut exporter.buffer);
        let (is_sent, next_task) = (exporter.export.is_sent(), exporter.export.get_task(holder));
        *self.store.get_slot(ImageExportKey(holder)) = Some(exporter.export);
        if is_sent {
            debug_assert_eq!(self.store.find_unmoved_table(holder), None, "component={component}");
            self.moves.images.exports.remove(&holder);
            self.unload_ordering(holder);
            match destination == self.shard {
                true => self.finish_discard(component),
                false => self.finish_export(component),
            }
            self.wake_task(next_task);
        }
        TaskState::from_readiness(!is_sent && self.has_image_room(destination))
    }

    /// Reads some of the rows that the running stage has yet to handle.
    pub(super) fn scan_remaining<K: Key>(&mut self, exporter: &mut Exporter) -> Vec<(K, K::Row)> {
        self.store.scan_bounded_page(&mut exporter.export.remaining, SCANNED_ROW_COUNT)
    }

    /// Deletes some of those rows, and passes each to `export_row`.
    pub(super) fn take_remaining_rows<K: Key>(
        &mut self,
        exporter: &mut Exporter,
        mut export_row: impl FnMut(&mut Self, &mut Exporter, K, K::Row),
    ) {
        // A row can hold thousands of references, or large bodies.
        let (rows, byte_limit) =
            (self.scan_remaining::<K>(exporter), self.store.get_copied_bytes() + STEP_BYTES);
        for (key, row) in rows {
            if self.store.get_copied_bytes() >= byte_limit {
                exporter.export.remaining.start = key.to_bytes();
                return;
            }
            self.store.delete(key.clone());
            export_row(self, exporter, key, row);
        }
    }

    /// Handles a bounded number of rows.
    fn advance_export(&mut self, exporter: &mut Exporter) {
        match exporter.export.stage {
            Stage::CountObjects => self.count_object_slots(exporter),
            Stage::CountElements if exporter.export.has_objects => {
                self.count_element_slots(exporter)
            }
            Stage::CountElements => exporter.export.remaining = KeyRange::default(),
            Stage::CountWatchers => self.count_watcher_slots(exporter),
            Stage::Entries => self.export_entries(exporter),
            Stage::DeadLetters => self.export_dead_letters(exporter),
            Stage::Events => self.export_events(exporter),
            Stage::Lanes => self.export_lanes(exporter),
            Stage::Verbatim(tag) => {
                let table = find_verbatim_table(tag).expect("stage names a verbatim table");
                let Exporter { component, export, buffer } = exporter;
                let deletes_range = tag == ElementKey::TAG && export.has_many_elements;
                let rows = self.store.take_verbatim_rows(
                    table,
                    *component,
                    &mut export.remaining,
                    deletes_range,
                );
                if !rows.is_empty() {
                    self.append_row(buffer, Row::Verbatim(tag, rows));
                }
            }
            Stage::Dependents => self.export_dependents(exporter),
            Stage::Watchers => self.export_watchers(exporter),
            Stage::Outcomes => {
                if self.export_next_outcome(exporter) {
                    return;
                }
            }
            Stage::Keys(mut last_hash) => {
                let Exporter { export, buffer, .. } = exporter;
                // The last page of keys is empty, and has the horizon.
                let last_key = KeyHash(u64::MAX, u64::MAX);
                last_hash = export.has_copied_keys.then_some(last_key).or(last_hash);
                if !self.append_key_page(buffer, export.key_scope, &mut last_hash) {
                    export.stage = Stage::Keys(last_hash);
                    return;
                }
            }
            Stage::KeyDeletion => unreachable!("the last page is sent"),
        }
        if exporter.export.remaining.is_empty() {
            self.end_stage(exporter);
        }
    }

    fn end_stage(&mut self, exporter: &mut Exporter) {
        let Exporter { component, export, buffer } = exporter;
        let component = *component;
        match export.stage {
            Stage::CountObjects => {
                export.begin_stage::<ElementKey>(Stage::CountElements, component)
            }
            Stage::CountElements => {
                export.begin_stage::<WatcherKey>(Stage::CountWatchers, component)
            }
            Stage::CountWatchers => export.begin_stage::<EntryKey>(Stage::Entries, component),
            Stage::Entries => {
                export.begin_stage::<DeadLetterKey>(Stage::DeadLetters, component);
                self.end_entry_export(exporter);
            }
            Stage::DeadLetters => export.begin_stage::<EventKey>(Stage::Events, component),
            Stage::Events => export.begin_stage::<LaneKey>(Stage::Lanes, component),
            stage @ (Stage::Lanes | Stage::Verbatim(_)) => {
                let last_tag = if let Stage::Verbatim(tag) = stage { Some(tag) } else { None };
                let tables = iter_verbatim_tables().filter(|table| Some(table.tag) > last_tag);
                if let Some(table) = tables.min_by_key(|table| table.tag) {
                    export.stage = Stage::Verbatim(table.tag);
                    export.remaining = KeyRange::from_holder(table.tag, component);
                } else {
                    export.begin_stage::<DependencyKey>(Stage::Dependents, component);
                    self.append_row(buffer, Row::InboxEnd);
                }
            }
            Stage::Dependents => export.begin_stage::<WatcherKey>(Stage::Watchers, component),
            Stage::Watchers => export.stage = Stage::Outcomes,
            Stage::Outcomes => export.stage = Stage::Keys(None),
            Stage::Keys(_) | Stage::KeyDeletion => {
                export.stage = Stage::KeyDeletion;
                export.remaining = KeyRange::from_prefix::<UsedKeyKey>(export.key_scope);
                self.append_row(buffer, Row::End);
            }
        }
    }

    /// Keys of `scope` are arriving for a later component of its name, which needs all of this shard's.
    pub(crate) fn cancel_key_deletion(&mut self, scope: ComponentId) {
        if let Some(export) = self.store.get_mut(ImageExportKey(self.get_holder_id(scope))) {
            export.deletes_keys = false;
        }
    }

    fn delete_exported_keys(&mut self, component: HolderId, mut export: Export) -> TaskState {
        while export.deletes_keys && !export.remaining.is_empty() {
            self.delete_key_page(&mut export.remaining);
            if !self.has_step_budget() {
                *self.store.get_slot(ImageExportKey(component)) = Some(export);
                return TaskState::Ready;
            }
        }
        self.store.delete(ImageExportKey(component));
        TaskState::Idle
    }
}
