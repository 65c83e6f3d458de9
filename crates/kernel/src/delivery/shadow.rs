//! Runs a sample of a component's events on another module too, just before their delivery, and counts the differences.
//!
//! Invariant: a sample changes nothing. Both modules run in transactions that are dropped, each with its own fork of
//! the name allocator. So they are issued the same names, and the real delivery's do not change.

use std::{rc::Rc, time::Duration};

use rustc_hash::FxHashMap;
use vatwork_abi::{ModuleHash, Reason, Rejection, SchemaOwner, services::UpgradeOptions};
use vatwork_types::{
    ComponentId, MonotonicTime,
    engine::{ExecutionStatus, GuestModule, ModuleStatus},
    rollout::{ShadowFinding, ShadowOutcome},
};

use super::{FUEL_PER_NS, Purpose};
use crate::{
    Kernel,
    identity::{HolderId, Identity},
    inspect::method_meter::EntryIndex,
    names::{DURABLE, get_lifetime},
    storage::{
        encode,
        rows::{Event, Lane, Referent},
        schema::{EntryKey, WatcherKey},
    },
    transaction::{Footprint, Scope, Version, get_schema_name},
};

/// A component is sampled for this long after each query.
const LEASE_DURATION: Duration = Duration::from_secs(10);
/// A method's pause after a sample is this multiple of its cost for each sampled method, so samples take about 5% of
/// the shard's time.
const PAUSE_FACTOR: u64 = 20;
/// A sample cannot yield the thread. The old module gets one slice of fuel, and the new one this many.
const MAX_SLICE_COUNT: u32 = 8;
const MAX_FINDING_COUNT: usize = 64;

struct Shadow {
    run: u64,
    module: ModuleHash,
    expiry_time: MonotonicTime,
    findings: Vec<ShadowFinding>,
}

#[derive(Default)]
pub struct Shadows {
    components: FxHashMap<HolderId, Shadow>,
    /// By the new module and the method. With one pause for all, only the first delivery of each burst would be sampled.
    next_sample_times: FxHashMap<(ModuleHash, EntryIndex), MonotonicTime>,
    /// The latest of all components.
    expiry_time: MonotonicTime,
}

/// How one module has handled an event. `Err` is its rejection.
type Trial = Result<Footprint, Rejection<Identity>>;

impl Kernel {
    /// Starts or continues the sampling, and returns the findings of `run`. A higher `run` replaces a lower one.
    /// They include `NotSampled` while `run` is replaced, or this node has not compiled `module`.
    pub(crate) fn renew_shadow(
        &mut self,
        component: ComponentId,
        run: u64,
        module: ModuleHash,
    ) -> Option<Vec<ShadowFinding>> {
        let (holder, now) = (self.require_component(component).ok()?, self.now.monotonic);
        let lacks_module = self.store.get_live_incarnation(holder).is_some()
            && !matches!(self.engine.get_module_status(module), ModuleStatus::Ready(_));
        let (shadows, expiry_time) = (&mut self.executions.shadows, now + LEASE_DURATION);
        let create_shadow = || Shadow { run, module, expiry_time, findings: Vec::new() };
        let shadow = shadows.components.entry(holder).or_insert_with(create_shadow);
        if shadow.run < run || shadow.expiry_time <= now {
            *shadow = create_shadow();
        }
        let mut findings = Vec::new();
        if shadow.run == run {
            (shadow.expiry_time, shadows.expiry_time) = (expiry_time, expiry_time);
            findings.clone_from(&shadow.findings);
        }
        if shadow.run != run || lacks_module {
            findings.push(ShadowFinding::from_unsampled_component(component));
        }
        Some(findings)
    }

    /// `module` is about to receive the head of `lane` as `version`.
    pub(super) fn sample_event(
        &mut self,
        component: HolderId,
        lane: Lane,
        module: &Rc<dyn GuestModule>,
        version: &Version,
    ) {
        let (shadows, now) = (&mut self.executions.shadows, self.now.monotonic);
        if shadows.components.is_empty() {
            return;
        }
        if shadows.expiry_time <= now {
            *shadows = Shadows::default();
        }
        let Some(shadow) =
            shadows.components.get(&component).filter(|shadow| now < shadow.expiry_time)
        else {
            return;
        };
        let hash = shadow.module;
        let Some(entry) = self.find_comparable_entry(component, lane, version) else { return };
        if now < *self.executions.shadows.next_sample_times.entry((hash, entry)).or_default() {
            return;
        }
        let initial_cost_ns = self.store.get_cost_ns();
        let finding = self.compare_modules_on_event(component, lane, (module, version), hash);
        let finding = finding.unwrap_or_else(|| ShadowFinding {
            method: entry.format_name(&version.manifest),
            ..ShadowFinding::from_unsampled_component(self.get_component_id(component))
        });
        let shadows = &mut self.executions.shadows;
        let factor = PAUSE_FACTOR * shadows.next_sample_times.len() as u64;
        let pause = Duration::from_nanos((self.store.get_cost_ns() - initial_cost_ns) * factor);
        shadows.next_sample_times.insert((hash, entry), now + pause);
        if let Some(Shadow { findings, .. }) = shadows.components.get_mut(&component) {
            finding.add_to(findings, MAX_FINDING_COUNT);
        }
    }

    /// What `version` runs for the head of `lane`. `None` if that event does not suit a comparison.
    fn find_comparable_entry(
        &mut self,
        component: HolderId,
        lane: Lane,
        Version { manifest, schemas, .. }: &Version,
    ) -> Option<EntryIndex> {
        let name = match *self.store.peek_event(component, lane) {
            Event::Message(ref message) => match message.target {
                // A transient object would not survive the upgrade.
                Identity::Object(target) if get_lifetime(target.name) == DURABLE => target.name,
                _ => return None,
            },
            Event::Notification { watcher, .. } => {
                let handler = self.store.get(WatcherKey(component, watcher))?.handler;
                return EntryIndex::find_handler(manifest, get_schema_name(schemas, handler));
            }
            _ => return None,
        };
        let Referent::Object(object) = &self.store.get(EntryKey(component, name))?.referent else {
            return None;
        };
        let kind = get_schema_name(schemas, object.kind);
        EntryIndex::find_method(manifest, kind, &self.store.peek_message(component, lane).method)
    }

    /// `None` if the modules cannot be compared: the old one needs over one slice, or the new one cannot read a live record.
    fn compare_modules_on_event(
        &mut self,
        component: HolderId,
        lane: Lane,
        (old_module, old_version): (&Rc<dyn GuestModule>, &Version),
        hash: ModuleHash,
    ) -> Option<ShadowFinding> {
        // The dry run that precedes the sampling has compiled it.
        let ModuleStatus::Ready(new_module) = self.engine.get_module_status(hash) else {
            return None;
        };
        // Only this check shows that the new module can read the records that are live now.
        let options = UpgradeOptions { allow_removed_methods: true, ..UpgradeOptions::default() };
        let accepted = self.check_module(component, hash, &*new_module, &options).ok()?;
        let new_version = Version { incarnation: old_version.incarnation, ..accepted.version };

        let owners = &accepted.verdict.changed_owners;
        let (old_trial, finding) =
            self.run_trial(component, lane, old_module, old_version.clone(), owners, 1);
        let (old_trial, finding) = old_trial.zip(finding)?;
        let (new_trial, _) =
            self.run_trial(component, lane, &new_module, new_version, owners, MAX_SLICE_COUNT);
        let mut has_uncompared_state = false;
        let outcome = match (old_trial, new_trial) {
            (_, None) => ShadowOutcome::TooSlow,
            (Ok(old), Some(Ok(new))) if old.results != new.results => ShadowOutcome::OtherResult,
            (Ok(old), Some(Ok(new))) if old.messages != new.messages => {
                ShadowOutcome::OtherMessages
            }
            // Only a changed type can have gained or lost a collection.
            (Ok(old), Some(Ok(new)))
                if old.writes != new.writes
                    && (owners.is_empty() || !old.has_shifted_collection_names(&new)) =>
            {
                ShadowOutcome::OtherState
            }
            (Ok(old), Some(Ok(new))) => {
                has_uncompared_state =
                    old.writes != new.writes || old.changed_type_writes != new.changed_type_writes;
                ShadowOutcome::Same
            }
            (Err(_), Some(Ok(_))) => ShadowOutcome::NewSuccess,
            // A trap's message holds a position in the source.
            (Err(old), Some(Err(new)))
                if (is_trap(&old) && is_trap(&new)) || encode(&old) == encode(&new) =>
            {
                ShadowOutcome::Same
            }
            (_, Some(Err(new))) if is_trap(&new) => ShadowOutcome::NewTrap,
            (Ok(_), Some(Err(_))) => ShadowOutcome::NewError,
            (Err(_), Some(Err(_))) => ShadowOutcome::OtherError,
        };
        Some(ShadowFinding { outcome, has_uncompared_state, ..finding })
    }

    /// The trial is `None` if it needs more than `slice_count`. The finding names the event, if the module accepts it.
    fn run_trial(
        &mut self,
        component: HolderId,
        lane: Lane,
        module: &Rc<dyn GuestModule>,
        version: Version,
        changed_owners: &[SchemaOwner],
        slice_count: u32,
    ) -> (Option<Trial>, Option<ShadowFinding>) {
        let (mut transaction, mut names) =
            (self.begin_transaction(component, version), self.names.fork(component));
        let limits = self.config.execution_limits;
        let input = match *self.store.peek_event(component, lane) {
            Event::Notification { watcher, .. } => {
                let is_undecodable = self.is_value_undecodable(component, watcher);
                Scope::new(&mut transaction, &mut self.store, &mut names).import_notification(
                    watcher,
                    limits.memory_bytes,
                    is_undecodable,
                )
            }
            _ => Scope::new(&mut transaction, &mut self.store, &mut names).import_message(lane),
        };
        let finding = transaction.get_method_sample(false).map(|sample| ShadowFinding {
            method: sample.entry.format_name(sample.manifest),
            outcome: ShadowOutcome::Same,
            count: 1,
            component: self.get_component_id(component),
            trace: transaction.get_trace_id(),
            has_uncompared_state: false,
        });
        let mut execution = match input {
            Ok(input) => module.begin_execution(input, limits),
            Err(reason) => return (Some(Err(reason.into())), finding),
        };
        for _ in 0..slice_count {
            let mut scope = Scope::new(&mut transaction, &mut self.store, &mut names);
            let (result, fuel_used) = match execution.resume(&mut scope) {
                ExecutionStatus::Yielded => {
                    self.store.add_cost(limits.slice_fuel / FUEL_PER_NS);
                    continue;
                }
                ExecutionStatus::Trapped { message } => (Err(message), limits.slice_fuel),
                ExecutionStatus::Finished { output, fuel_used } => {
                    (scope.stage_completion(&output, &Purpose::Event), fuel_used)
                }
            };
            self.store
                .add_cost(super::DELIVERY_COST_NS + fuel_used.min(limits.slice_fuel) / FUEL_PER_NS);
            let rejection =
                result.unwrap_or_else(|message| Some(Reason::Trapped { message }.into()));
            return (
                Some(rejection.map_or_else(|| Ok(transaction.get_footprint(changed_owners)), Err)),
                finding,
            );
        }
        (None, finding)
    }
}

fn is_trap(rejection: &Rejection<Identity>) -> bool {
    matches!(rejection.reason, Reason::Trapped { .. })
}
