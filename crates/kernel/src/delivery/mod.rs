//! Runs the event at the head of a lane as one transaction, and acts on how it ends.

pub mod dead_letters;
pub mod executions;
pub mod forwarded_rejections;
mod inbox;
pub mod kernel_errors;
mod letter_reports;
pub mod one_way_results;
pub mod routing;

use std::{rc::Rc, task::Poll};

use vatwork_abi::{self as abi, LocalName, Reason, Rejection, TrapPolicy};
use vatwork_types::engine::{Execution, ExecutionStatus, GuestModule};

use crate::{
    Kernel,
    delivery::dead_letters::{describe_reason, truncate_text},
    identity::{HolderId, Identity},
    lifecycle::upgrade::StartPlan,
    references::bodies::records::is_body_name,
    scheduler::WorkClass,
    storage::{
        rows::{Event, Lane, Status},
        schema::{StampsKey, WatcherKey},
    },
    transaction::{MigrationTarget, Scope, Transaction, Version},
};

const DELIVERY_COST_NS: u64 = 3000;
const FUEL_PER_NS: u64 = 2;
/// Begins the message of the `InvalidArguments` that the engine makes of a trap during decoding.
const DECODING_LIMIT_PREFIX: &str = "decoding the arguments exceeded a limit";
pub const SETTLEMENT_BUDGET_NS: u64 = 200_000;

/// What a delivery's result is used for.
pub enum Purpose {
    /// A message or a notification.
    Event,
    Start(Box<StartPlan>),
    Migration(Box<MigrationTarget>),
    RestoreHook,
}

/// A delivery in progress. Dropping it has no effect, except that its names stay used.
pub struct ActiveDelivery {
    /// `None` once the guest has finished, while its transaction spills.
    execution: Option<Box<dyn Execution>>,
    transaction: Transaction,
    pub lane: Lane,
    pub purpose: Purpose,
}

impl ActiveDelivery {
    /// Whether its commit may need the entry of `name`, even if nothing counts that.
    pub fn may_use_name(&self, name: LocalName) -> bool {
        !is_body_name(name) || self.transaction.has_spilled_body(name)
    }
}

impl Kernel {
    /// Begins or resumes one delivery of `component`, if it has any of `class` that can run.
    pub(crate) fn run_next_delivery(&mut self, component: HolderId, class: WorkClass) {
        if !self.scheduler.is_delivery_ready(component, class) {
            return;
        }
        let reserved_lane = self.claim_execution_slot(component);
        if let Some(delivery) = self.unpark_delivery(component) {
            self.scheduler.select_lane(component, class, Some(delivery.lane));
            self.resume_delivery(component, delivery);
            self.release_postponed_garbage(component);
        } else {
            self.store.add_cost(DELIVERY_COST_NS);
            match self.scheduler.select_lane(component, class, reserved_lane) {
                Lane::Admin => self.run_admin_request(component),
                lane => self.dispatch_event(component, lane),
            }
        }
        self.reserve_execution_slots();
        self.run_settlements(SETTLEMENT_BUDGET_NS);
    }

    fn dispatch_event(&mut self, component: HolderId, selected_lane: Lane) {
        let row = self.store.get_component(component);
        let (module, incarnation, schemas) = (row.module, row.incarnation, row.schemas.clone());
        let lane = row.trapped_lane.unwrap_or(selected_lane);
        match row.status {
            Status::Running => {}
            Status::Terminated { has_proof: true, .. } => {
                let proof = self.get_proof(component);
                return self.reject_event(component, lane, Reason::Terminated { proof }.into());
            }
            _ => return self.scheduler.block_lane(component, lane),
        }
        match self.load_module(module, component) {
            Poll::Pending => self.scheduler.block_lane(component, lane),
            Poll::Ready(Err(error)) => self.suspend_after_trap(component, error.to_string()),
            Poll::Ready(Ok(module)) => {
                let manifest = module.get_manifest().clone();
                let stamps = self.store.get(StampsKey(component)).cloned();
                if stamps.as_ref().is_some_and(|stamps| stamps.keeps_fields_in_place)
                    && let Some(reason) = self.find_obsolescence(component)
                {
                    return self.suspend_after_trap(component, reason);
                }
                let version = Version { incarnation, manifest, schemas, stamps };
                if self.is_restore_hook_due(component) {
                    return self.start_restore_hook(component, lane, &module, version);
                }
                let lane = self.redirect_unordered_timer(component, lane);
                match self.select_causal_lane(component, lane) {
                    Err(wait) => self.hold_waiting_lane(component, selected_lane, wait),
                    Ok(lane) if self.hold_dependent_lane(component, selected_lane, lane) => {}
                    Ok(lane) => self.deliver_event(component, lane, &module, version),
                }
            }
        }
    }

    fn deliver_event(
        &mut self,
        component: HolderId,
        lane: Lane,
        module: &Rc<dyn GuestModule>,
        version: Version,
    ) {
        let mut transaction = self.begin_transaction(component, version);
        let input = match *self.store.peek_event(component, lane) {
            Event::Migration(_) => return self.run_migration_step(component, module, transaction),
            Event::Message(_) => self.open_scope(&mut transaction).import_message(lane),
            Event::Notification { watcher, .. } => {
                if self.is_watcher_cancelled(component, watcher) {
                    self.pop_event(component, lane);
                    return;
                }
                let max_bytes = self.config.execution_limits.memory_bytes;
                let is_undecodable =
                    self.executions.undecodable_watchers.contains(&(component, watcher));
                let mut scope = self.open_scope(&mut transaction);
                let event = scope.import_notification(watcher, max_bytes, is_undecodable);
                event.map(|event| transaction.encode_delivery(&event))
            }
        };
        match input {
            Ok(input) => self.start_execution(module, transaction, input, lane, Purpose::Event),
            Err(reason @ Reason::Trapped { .. }) => {
                let trap_policy = module.get_manifest().on_trap;
                self.finish_event(component, lane, trap_policy, Err(reason.into()));
            }
            Err(reason) => self.reject_event(component, lane, reason.into()),
        }
    }

    fn is_watcher_cancelled(&mut self, component: HolderId, watcher: LocalName) -> bool {
        self.store.get(WatcherKey(component, watcher)).is_none()
    }

    pub(crate) fn begin_transaction(
        &mut self,
        component: HolderId,
        version: Version,
    ) -> Transaction {
        let changes = self.executions.spare_changes.take().unwrap_or_default();
        Transaction::new(self.get_component_id(component), version, self.now.unix_us, changes)
    }

    pub(crate) fn open_scope<'a>(&'a mut self, transaction: &'a mut Transaction) -> Scope<'a> {
        Scope::new(transaction, &mut self.store, &mut self.names)
    }

    pub(crate) fn start_delivery(
        &mut self,
        module: &Rc<dyn GuestModule>,
        transaction: Transaction,
        event: abi::Event,
        lane: Lane,
        purpose: Purpose,
    ) {
        let input = transaction.encode_delivery(&event);
        self.start_execution(module, transaction, input, lane, purpose);
    }

    pub(crate) fn start_execution(
        &mut self,
        module: &Rc<dyn GuestModule>,
        transaction: Transaction,
        input: Vec<u8>,
        lane: Lane,
        purpose: Purpose,
    ) {
        self.store.add_cost(input.len() as u64);
        let execution = Some(module.begin_execution(input, self.config.execution_limits));
        let component = transaction.get_holder();
        self.resume_delivery(component, ActiveDelivery { execution, transaction, lane, purpose });
    }

    fn resume_delivery(&mut self, component: HolderId, mut delivery: ActiveDelivery) {
        let Some(execution) = &mut delivery.execution else {
            return self.resume_spill(component, delivery);
        };
        let [quota_bytes, trap_quota_bytes] = match delivery.purpose {
            // An upgrade that waited for disk space would block a termination behind it.
            Purpose::Start(_) => [self.get_start_quota(component); 2],
            _ => [self.get_storage_quota(component), self.config.storage_quota_bytes],
        };
        let mut scope = self.open_scope(&mut delivery.transaction);
        let mut output_bytes = 0;
        let (result, fuel_used) = match execution.resume(&mut scope) {
            ExecutionStatus::Yielded => {
                self.store.add_cost(self.config.execution_limits.slice_fuel / FUEL_PER_NS);
                return self.park_delivery(component, delivery);
            }
            ExecutionStatus::Trapped { message } => (Err(message), 0),
            ExecutionStatus::Finished { output, fuel_used } => {
                output_bytes = output.len();
                (scope.stage_completion(&output, &delivery.purpose), fuel_used)
            }
        };
        let mut check_quota =
            |bytes| scope.check_storage_quota(bytes, delivery.lane, &delivery.purpose);
        let (result, is_disk_limited) = if let Ok(None) = result
            && let Err(message) = check_quota(quota_bytes)
        {
            (Err(message), check_quota(trap_quota_bytes).is_ok())
        } else {
            (result, false)
        };
        self.store.add_cost(fuel_used.min(self.config.execution_limits.slice_fuel) / FUEL_PER_NS);
        let result = result.map(|abort| match delivery.purpose {
            Purpose::Event => self
                .refuse_large_result(&delivery.transaction, abort.as_ref(), delivery.lane)
                .or(abort),
            _ => abort,
        });
        if matches!((&result, &delivery.purpose), (Ok(None), Purpose::Event)) {
            if !self.admit_transaction(&delivery.transaction, delivery.lane) {
                return;
            }
            if self.begin_spill(&mut delivery.transaction, output_bytes) {
                return self
                    .park_delivery(component, ActiveDelivery { execution: None, ..delivery });
            }
        }
        let ActiveDelivery { transaction, lane, purpose, .. } = delivery;
        let trap_policy = transaction.get_version().manifest.on_trap;
        let result = match result {
            Ok(None) => {
                self.store.count_copy(transaction.get_staged_bytes() + output_bytes);
                Ok(transaction)
            }
            Ok(Some(rejection)) => Err(rejection),
            Err(message) => Err(Reason::Trapped { message: truncate_text(message) }.into()),
        };
        match purpose {
            _ if is_disk_limited => self.wait_for_disk_space(component, quota_bytes),
            Purpose::Event => self.finish_event(component, lane, trap_policy, result),
            Purpose::Start(plan) => self.finish_start(component, *plan, result),
            Purpose::Migration(_) => self.finish_migration_step(component, result),
            Purpose::RestoreHook => self.finish_restore_hook(component, result),
        }
    }

    fn resume_spill(&mut self, component: HolderId, mut delivery: ActiveDelivery) {
        if !self.run_spill_step(&mut delivery.transaction) {
            return self.park_delivery(component, delivery);
        }
        let ActiveDelivery { transaction, lane, .. } = delivery;
        let trap_policy = transaction.get_version().manifest.on_trap;
        self.store.count_copy(transaction.get_staged_bytes());
        self.finish_event(component, lane, trap_policy, Ok(transaction));
    }

    fn finish_event(
        &mut self,
        component: HolderId,
        lane: Lane,
        trap_policy: TrapPolicy,
        result: Result<Transaction, Rejection<Identity>>,
    ) {
        if self.repeat_undecodable_notification(component, lane, result.as_ref().err()) {
            return;
        }
        match self.store.peek_event(component, lane) {
            Event::Message(message) => {
                self.statistics.message_count += 1;
                self.statistics.retry_count += u64::from(message.retry.length > 0);
                if let Some(reply) = message.reply.filter(|_| result.is_err()) {
                    self.record_decider(component, reply);
                }
            }
            _ => self.statistics.notification_count += 1,
        }
        self.activity.record_delivery(component, result.is_err());
        let rejection = match result {
            Ok(transaction) => {
                let event = self.pop_event(component, lane);
                self.record_feeder(component, &event, &transaction);
                if let Event::Notification { .. } = event {
                    self.grant_retry_permit(&transaction);
                }
                if let Event::Message(message) = &event
                    && let Some(promise) = transaction.one_way_result
                {
                    self.await_one_way_result(component, message, promise);
                }
                self.commit_transaction(transaction);
                return self.release_event(component, event);
            }
            Err(rejection) => rejection,
        };
        if let Reason::Trapped { .. } = rejection.reason {
            self.count_trap(component);
            if trap_policy == TrapPolicy::Suspend {
                self.store.get_component_mut(component).trapped_lane = Some(lane);
                return self.suspend_after_trap(component, describe_reason(&rejection.reason));
            }
        }
        self.reject_event(component, lane, rejection);
    }

    /// Returns whether the head of `lane` stays there, to be delivered once more without its value. A join is
    /// not repeated, because it is unknown which of its values exceeded the limit.
    fn repeat_undecodable_notification(
        &mut self,
        component: HolderId,
        lane: Lane,
        rejection: Option<&Rejection<Identity>>,
    ) -> bool {
        let Event::Notification { watcher, .. } = *self.store.peek_event(component, lane) else {
            return false;
        };
        let watchers = &mut self.executions.undecodable_watchers;
        !watchers.remove(&(component, watcher))
            && matches!(rejection, Some(Rejection { reason: Reason::InvalidArguments { message }, .. })
                if message.starts_with(DECODING_LIMIT_PREFIX))
            && self
                .store
                .get(WatcherKey(component, watcher))
                .is_some_and(|row| row.subscriptions.len() == 1)
            && watchers.insert((component, watcher))
    }

    pub(crate) fn count_trap(&mut self, component: HolderId) {
        self.statistics.trap_count += 1;
        let usage = self.store.get_usage_mut(component);
        usage.trap_count += 1;
        usage.incarnation_trap_count += 1;
    }

    pub(crate) fn suspend_after_trap(&mut self, component: HolderId, reason: String) {
        let status = Status::Suspended { reason, is_caused_by_trap: true };
        self.store.get_component_mut(component).status = status;
    }

    /// Consumes the head of `lane` without any effect of the guest. `rejection` has no counts.
    pub(crate) fn reject_event(
        &mut self,
        component: HolderId,
        lane: Lane,
        rejection: Rejection<Identity>,
    ) {
        match self.pop_event(component, lane) {
            Event::Message(message) => self.reject_message(component, message, rejection),
            Event::Migration(migration) => self.fail_migration(&migration, &rejection.reason),
            // The sweeper removes a terminated component's watchers.
            Event::Notification { .. } if matches!(rejection.reason, Reason::Terminated { .. }) => {
            }
            event => self.record_dead_letter(component, event, &rejection.reason),
        }
    }
}
