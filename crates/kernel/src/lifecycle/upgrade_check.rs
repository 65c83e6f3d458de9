//! Reads what an upgrade's check needs from the store, and stores its result. It reads records only if
//! the layouts do not decide the check, and then a bounded number.

use std::{cell::LazyCell, collections::btree_map::Entry, rc::Rc, sync::Arc, task::Poll};

use vatwork_abi::{
    Manifest, ModuleHash, Record, SchemaOwner,
    services::{ServiceError, UpgradeOptions},
};
use vatwork_layouts::{
    Budget, MAX_STEP_COUNT, TooComplex,
    compatibility::{Verdict, check_upgrade},
    description::{ModuleDescription, ModuleLayouts},
    extend_schemas,
    records::{Modules, RecordCheck, RecordLayouts, create_first_stamps, infer_stamps},
};
use vatwork_types::engine::GuestModule;

use super::record_sample::read_record_sample;
use crate::{
    Kernel,
    delivery::dead_letters::truncate_text,
    identity::HolderId,
    names::{MAX_INCARNATION, get_root_name},
    storage::{
        Store,
        rows::{Referent, SchemaIndex, Status},
        schema::{EntryKey, FreedRootKindKey, HistoryKey, LayoutsKey, ManifestKey, StampsKey},
    },
    transaction::{Version, check_limit},
};

/// Keeps an upgrade's answer within `MAX_BODY_BYTES`, above which another shard refuses it.
const MAX_SENTENCE_COUNT: usize = 200;
const MAX_WARNING_COUNT: usize = 32;
const STEP_COST_NS: u64 = 50;

/// A module that may replace the running one, or start a new component.
pub struct AcceptedModule {
    pub version: Version,
    pub verdict: Verdict,
    /// The module, and the extended layouts that the stamps of `version` name. They may not be stored yet.
    pub descriptions: Modules,
}

fn truncate_sentences(sentences: &mut Vec<String>, max_count: usize) {
    let omitted_count = sentences.len().saturating_sub(max_count);
    let summary = (omitted_count > 0).then(|| format!("and {omitted_count} more"));
    *sentences = sentences.drain(..).take(max_count).map(truncate_text).chain(summary).collect();
}

pub(super) fn find_root_record(store: &mut Store, component: HolderId) -> Option<&Record> {
    match &store.get(EntryKey(component, get_root_name(component)))?.referent {
        Referent::Object(object) => object.record.as_ref(),
        _ => None,
    }
}

impl Kernel {
    /// Loads the running module if its stored layouts may lack the values of its defaults, and adds
    /// those. After `Pending`, `component` is woken.
    pub(super) fn load_running_defaults(&mut self, component: HolderId) -> Poll<()> {
        match self.store.find_component(component).map(|row| row.module) {
            Some(hash) if self.may_lack_default_values(hash) => {
                self.load_module(hash, component).map(|result| {
                    // A module that has become invalid must remain replaceable.
                    if let Ok(guest) = result {
                        self.store_default_values(hash, guest.get_manifest());
                    }
                })
            }
            _ => Poll::Ready(()),
        }
    }

    fn may_lack_default_values(&mut self, hash: ModuleHash) -> bool {
        self.store.get(LayoutsKey(hash)).is_some_and(|layouts| layouts.may_lack_default_values())
    }

    /// The types of records and methods keep their indexes, because they precede the values.
    pub(super) fn store_default_values(&mut self, hash: ModuleHash, manifest: &Manifest) {
        if let Some(layouts) = &manifest.layouts
            && layouts.has_default_values()
            && self.may_lack_default_values(hash)
        {
            *self.store.get_slot(LayoutsKey(hash)) =
                Some(ModuleLayouts::from_declaration(layouts.clone()));
        }
    }

    pub(crate) fn check_module(
        &mut self,
        component: HolderId,
        hash: ModuleHash,
        guest: &dyn GuestModule,
        options: &UpgradeOptions,
    ) -> Result<AcceptedModule, ServiceError> {
        let manifest = guest.get_manifest().clone();
        self.store_default_values(hash, &manifest);
        let row = self.store.get_component(component);
        let (incarnation, schemas) = (row.incarnation + 1, extend_schemas(&row.schemas, &manifest));
        let version = Version { incarnation, manifest, schemas, stamps: None };
        let mut module =
            AcceptedModule { version, verdict: Verdict::default(), descriptions: Modules::new() };
        let budget = Budget::default();
        if let Err(TooComplex) =
            self.compare_modules(component, hash, &mut module, options, &budget)
        {
            module.verdict.problems.push(format!(
                "comparing the layouts takes more than step_count={MAX_STEP_COUNT}: simplify the types, \
                 or run `vatwork migrate` so that fewer layouts have live records"
            ));
        }
        self.store.add_cost(budget.get_step_count() as u64 * STEP_COST_NS);
        module
            .verdict
            .problems
            .extend(check_limit("incarnation", incarnation, MAX_INCARNATION).err());
        match module.verdict.problems.is_empty() {
            true => Ok(module),
            false => Err(ServiceError::Incompatible { problems: module.verdict.problems }),
        }
    }

    fn compare_modules(
        &mut self,
        component: HolderId,
        hash: ModuleHash,
        candidate: &mut AcceptedModule,
        options: &UpgradeOptions,
        budget: &Budget,
    ) -> Result<(), TooComplex> {
        let Version { manifest, schemas, .. } = &candidate.version;
        let layouts = match self.store.get(LayoutsKey(hash)) {
            Some(layouts) => Some(layouts.clone()),
            None => manifest.layouts.clone().map(ModuleLayouts::from_declaration),
        };
        let new = Rc::new(ModuleDescription::new(hash, manifest.clone(), layouts, budget)?);
        candidate.descriptions.insert(hash, new.clone());
        let Some(running) = self.store.find_component(component).map(|row| row.module) else {
            candidate.version.stamps = Some(Rc::new(create_first_stamps(&new, schemas, budget)?));
            return Ok(());
        };
        let counts = self.store.get_usage(component).live.records;
        let stored_stamps = self.store.get(StampsKey(component)).cloned();
        let hashes: Vec<_> = match &stored_stamps {
            Some(stamps) => stamps
                .iter_live_stamps(&counts)
                .flat_map(|(_, stamp, _)| stamp.modules.clone())
                .collect(),
            None => self.list_past_modules(component),
        };
        let (mut modules, mut history) = (Modules::from([(hash, new.clone())]), Vec::new());
        for hash in [running].into_iter().chain(hashes) {
            budget.add_steps(1)?;
            history.push(match modules.entry(hash) {
                Entry::Occupied(entry) => entry.get().clone(),
                Entry::Vacant(entry) => {
                    entry.insert(Rc::new(self.describe_module(hash, budget)?)).clone()
                }
            });
        }
        let stamps = match stored_stamps {
            Some(stamps) => stamps,
            None => Rc::new(infer_stamps(schemas, &counts, &history, budget)?),
        };
        let root_kind = SchemaOwner::Kind(modules[&running].manifest.root_kind.clone());
        let root_kind = schemas.iter().position(|owner| *owner == root_kind);
        let root_kind = SchemaIndex(root_kind.expect("the root kind has a schema"));
        let can_migrate = matches!(self.store.get_component(component).status, Status::Running)
            && !self.lifecycle.failed_migrations.contains(&component)
            && self.find_obsolescence(component).is_none();
        let has_freed_root_kind = self.store.get(FreedRootKindKey(component)).is_some();
        let sample = LazyCell::new(|| read_record_sample(&mut self.store, component, root_kind));
        let check = RecordCheck {
            running: &modules[&running],
            new: &new,
            modules: &modules,
            schemas,
            stamps: &stamps,
            counts: &counts,
            get_sample: &|| &sample,
            allows_broken_callers: options.allow_removed_methods,
            are_defaults_confirmed: options.confirm_defaults,
            can_migrate,
            has_freed_root_kind,
            budget,
        };
        let (mut verdict, RecordLayouts { stamps, extended }) = check_upgrade(&check)?;
        truncate_sentences(&mut verdict.problems, MAX_SENTENCE_COUNT);
        truncate_sentences(&mut verdict.changes, MAX_SENTENCE_COUNT);
        truncate_sentences(&mut verdict.warnings, MAX_WARNING_COUNT);
        candidate.verdict = verdict;
        candidate.descriptions.extend(extended);
        candidate.version.stamps = Some(Rc::new(stamps));
        Ok(())
    }

    /// The modules of the component's incarnations, newest first, without those that have the schemas
    /// of their successor.
    fn list_past_modules(&mut self, component: HolderId) -> Vec<ModuleHash> {
        let records = self.store.get(HistoryKey(component)).into_iter().flatten().rev();
        let modules = records.filter(|record| record.failure.is_none()).map(|record| record.module);
        let (mut modules, mut later_schemas) = (Vec::from_iter(modules), Vec::new());
        modules.retain(|hash| {
            let schemas =
                self.store.get(ManifestKey(*hash)).into_iter().flat_map(Manifest::iter_schemas);
            let schemas: Vec<_> = schemas.map(|(owner, schema)| (owner, schema.clone())).collect();
            let is_distinct = !schemas.is_empty() && schemas != later_schemas;
            later_schemas = schemas;
            is_distinct
        });
        modules
    }

    fn describe_module(
        &mut self,
        hash: ModuleHash,
        budget: &Budget,
    ) -> Result<ModuleDescription, TooComplex> {
        let manifest = self.store.get(ManifestKey(hash)).expect("a module that ran has a manifest");
        let manifest = Arc::new(manifest.clone());
        ModuleDescription::new(hash, manifest, self.store.get(LayoutsKey(hash)).cloned(), budget)
    }

    /// Keeps what later checks need to know about a module that is about to run.
    pub(super) fn store_description(
        &mut self,
        component: HolderId,
        version: &Version,
        descriptions: &Modules,
    ) {
        for (&hash, description) in descriptions {
            if self.store.get(ManifestKey(hash)).is_none() {
                let manifest = Manifest { layouts: None, ..(*description.manifest).clone() };
                self.store.insert(ManifestKey(hash), manifest);
            }
            if self.store.get(LayoutsKey(hash)).is_none() {
                self.store.insert(LayoutsKey(hash), description.layouts.clone());
            }
        }
        if let Some(stamps) = &version.stamps {
            *self.store.get_slot(StampsKey(component)) = Some(stamps.clone());
        }
    }
}
