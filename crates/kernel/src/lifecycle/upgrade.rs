//! Starts a new incarnation, atomically and in time independent of the component's size.
//!
//! The old version serves until the new module is compiled and committed. Then, between two
//! deliveries, the new module is checked against the live counts and the new `start` runs as a
//! transaction. Its commit changes the component's row, which by itself ends everything transient:
//! the sweeper only tells waiters and reclaims space.

use std::{rc::Rc, task::Poll};

use vatwork_abi::{
    ModuleHash, Rejection, Value,
    services::{self, ServiceError, Spawned, UpgradeArguments, UpgradeOptions, UpgradeReport},
};
use vatwork_layouts::{compatibility::Verdict, records::Modules};
use vatwork_types::{MonotonicTime, engine::GuestModule};

use super::{
    admin::{create_index_slot, decode_arguments, encode_result, get_slot_indexes},
    history::check_request_key,
    start_budget::limit_start,
    upgrade_check::{AcceptedModule, find_root_record},
};
use crate::{
    Kernel,
    delivery::{
        Purpose,
        dead_letters::{describe_reason, truncate_text},
        routing::{create_failure, create_plain_value},
    },
    identity::{HolderId, Identity, Message},
    inspect::rollout_targets::is_rollout_key,
    storage::{
        rows::{Lane, Status},
        schema::{ComponentKey, LiveComponentKey},
    },
    transaction::{Transaction, Version},
};

/// What is decided before `start` runs.
pub struct StartPlan {
    pub module: ModuleHash,
    verdict: Verdict,
    descriptions: Modules,
    is_dry_run: bool,
    /// When the old version stopped receiving deliveries.
    pause_start: MonotonicTime,
}

/// `request` is a spawn or an upgrade that has been validated.
fn find_upgrade_key(request: &Message) -> Option<String> {
    if request.method != services::UPGRADE {
        return None;
    }
    decode_arguments::<UpgradeArguments>(request).ok()?.key
}

impl Kernel {
    pub(super) fn prepare_upgrade(&mut self, component: HolderId) {
        let message = self.store.peek_message(component, Lane::Admin);
        let request = decode_arguments(message).and_then(|request: UpgradeArguments| {
            // Such an upgrade leaves a permanent row, and a rollout takes it for its own.
            if is_rollout_key(request.key.as_deref()) && !message.sender.holder.is_session() {
                return Err(create_failure("a component cannot use the key of a rollout"));
            }
            check_request_key(request.key.as_deref()).map(|()| request)
        });
        let UpgradeArguments { module, arguments, options, key } = match request {
            Ok(request) => request,
            Err(rejection) => return self.answer_admin_request(component, Err(rejection)),
        };
        let is_cancelled = key.is_some_and(|key| self.is_upgrade_cancelled(component, &key));
        let row = self.store.get_component(component);
        let module = match options.expected_incarnation {
            _ if is_cancelled => Err(ServiceError::Cancelled),
            Some(expected) if expected != row.incarnation => {
                Err(ServiceError::IncarnationMismatch { expected, actual: row.incarnation })
            }
            _ => module.or(row.previous_module).ok_or(ServiceError::NoPreviousModule),
        };
        match module {
            Ok(module) => self.prepare_start(component, module, arguments, &options),
            Err(error) => self.answer_admin_request(component, Err(create_failure(&error))),
        }
    }

    pub(super) fn prepare_start(
        &mut self,
        component: HolderId,
        hash: ModuleHash,
        arguments: Value,
        options: &UpgradeOptions,
    ) {
        let Some(hash) = self.resolve_module_tag(hash) else {
            let error = ServiceError::UnknownModule { module: hash };
            return self.fail_start(component, hash, options.dry_run, error);
        };
        if self.load_running_defaults(component).is_pending() {
            return self.scheduler.block_lane(component, Lane::Admin);
        }
        let Poll::Ready(module) = self.load_module(hash, component) else {
            self.record_module_wait(component);
            return self.scheduler.block_lane(component, Lane::Admin);
        };
        if options.dry_run && module.is_ok() {
            self.lifecycle.modules.retain_module(hash);
        }
        if module.is_ok() && self.delay_premature_admin_request(component) {
            return;
        }
        let result =
            module.and_then(|module| self.run_start(component, hash, &module, arguments, options));
        if let Err(error) = result {
            self.fail_start(component, hash, options.dry_run, error);
        }
    }

    fn run_start(
        &mut self,
        component: HolderId,
        hash: ModuleHash,
        module: &Rc<dyn GuestModule>,
        arguments: Value,
        options: &UpgradeOptions,
    ) -> Result<(), ServiceError> {
        if self.is_admin_request_premature(component) {
            let message =
                "a proof in the arguments would overtake queued messages or results".into();
            return Err(ServiceError::StartFailed { message });
        }
        let AcceptedModule { version, verdict, descriptions } =
            self.check_module(component, hash, &**module, options)?;
        let mut transaction = self.begin_transaction(component, version);
        let event = self.open_scope(&mut transaction).import_start(get_slot_indexes(arguments));
        let event = event.map_err(|message| ServiceError::InvalidModule { message })?;
        let (is_dry_run, pause_start) = (options.dry_run, self.now.monotonic);
        let plan =
            Box::new(StartPlan { module: hash, verdict, descriptions, is_dry_run, pause_start });
        // A spawn pauses no old version, so it has the limits of any delivery.
        let module = match transaction.get_version().incarnation {
            1 => module.clone(),
            _ => {
                let root = find_root_record(&mut self.store, component);
                let root_bytes = root.map_or(0, |root| root.value.body.len());
                limit_start(module.clone(), root_bytes, self.config.read_thread_cpu_time)
            }
        };
        self.start_delivery(&module, transaction, event, Lane::Admin, Purpose::Start(plan));
        Ok(())
    }

    pub(crate) fn finish_start(
        &mut self,
        component: HolderId,
        plan: StartPlan,
        result: Result<Transaction, Rejection<Identity>>,
    ) {
        let transaction = match result {
            Ok(transaction) => transaction,
            Err(rejection) => {
                let error =
                    ServiceError::StartFailed { message: describe_reason(&rejection.reason) };
                return self.fail_start(component, plan.module, plan.is_dry_run, error);
            }
        };
        let answer = self.describe_start(component, &plan);
        if plan.is_dry_run {
            self.answer_admin_request(component, Ok(answer));
        } else {
            let request = self.pop_message(component, Lane::Admin);
            self.switch_version(component, &plan, transaction.get_version());
            self.append_history(component, plan.module, find_upgrade_key(&request), None);
            self.close_credit_account(component);
            let previous_bytes = self.store.get_usage(component).get_state_bytes();
            self.commit_transaction(transaction);
            self.throttle_excess_growth(component, previous_bytes, request.sender);
            self.fulfill_request(&request, answer);
        }
        self.prune_modules(component);
    }

    /// The answer to a successful spawn or upgrade, from the state before the switch.
    fn describe_start(&mut self, component: HolderId, plan: &StartPlan) -> Value<Identity> {
        let Some(row) = self.store.find_component(component) else {
            let component = self.get_component_id(component);
            let spawned = Spawned { root: create_index_slot(0), admin: create_index_slot(1) };
            return encode_result(
                &spawned,
                &[Identity::from_root(component), Identity::Admin(component)],
            );
        };
        let (previous_module, incarnation) = (row.module, row.incarnation + 1);
        let counts = self.store.get_usage(component).live;
        create_plain_value(&UpgradeReport {
            previous_module,
            module: plan.module,
            incarnation,
            changes: plan.verdict.changes.clone(),
            warnings: plan.verdict.warnings.clone(),
            rejected_promise_count: counts.transient_resolvers,
            abandoned_object_count: counts.transient_objects,
        })
    }

    fn switch_version(&mut self, component: HolderId, plan: &StartPlan, version: &Version) {
        self.adjust_module_use(plan.module, 1);
        self.update_restore_hook(component, &version.manifest);
        self.store_description(component, version, &plan.descriptions);
        if self.store.find_component(component).is_none() {
            self.end_spawn(component);
            self.store.insert(LiveComponentKey(component), ());
        }
        let row = self.store.get_component_mut(component);
        let old_module = std::mem::replace(&mut row.module, plan.module);
        let ended_incarnation = std::mem::replace(&mut row.incarnation, version.incarnation);
        row.schemas = version.schemas.clone();
        let is_resumed = matches!(row.status, Status::Suspended { is_caused_by_trap: true, .. });
        if !matches!(row.status, Status::Suspended { is_caused_by_trap: false, .. }) {
            row.status = Status::Running;
        }
        if ended_incarnation > 0 {
            if let Some(displaced_module) = row.previous_module.replace(old_module) {
                self.adjust_module_use(displaced_module, -1);
            }
            self.record_final_traps(component, ended_incarnation);
            self.activity.record_upgrade(component);
            self.store.get_usage_mut(component).incarnation_trap_count = 0;
            self.sweep_incarnation(component, ended_incarnation);
            self.lifecycle.failed_migrations.remove(&component);
            self.lifecycle.unmeasured_pause = Some((component, plan.pause_start));
        }
        self.release_quota_waits(component);
        if is_resumed {
            self.repeat_proof_flushes(component);
        }
    }

    pub(super) fn fail_start(
        &mut self,
        component: HolderId,
        module: ModuleHash,
        is_dry_run: bool,
        error: ServiceError,
    ) {
        let is_spawn = self.store.find_component(component).is_none();
        if is_spawn {
            self.release_spawn_key(component);
        }
        self.answer_admin_request(component, Err(create_failure(&error)));
        if is_spawn {
            self.store.delete(ComponentKey(component));
            self.set_pinned(component, false);
            self.names.remove_holder(component);
            self.end_spawn(component);
            self.remove_tree_member(component);
        } else if !is_dry_run {
            self.append_history(component, module, None, Some(truncate_text(error.to_string())));
        }
        self.prune_modules(component);
    }
}
