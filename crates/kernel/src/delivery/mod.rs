//! Runs the event at the head of a lane as one transaction, and acts on how it ends.

pub mod dead_letters;
pub mod executions;
pub mod forwarded_rejections;
mod inbox;
pub mod kernel_errors;
pub(crate) mod letter_reports;
pub mod one_way_results;
pub mod routing;
mod shadow;
pub mod skips;
mod traps;

use std::{rc::Rc, task::Poll};

use vatwork_abi::{self as abi, LocalName, Reason, Rejection};
use vatwork_types::engine::{Execution, ExecutionStatus, GuestModule};

use crate::{
    Kernel,
    delivery::dead_letters::truncate_text,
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

pub const DELIVERY_COST_NS: u64 = 3000;
const FUEL_PER_NS: u64 = 2;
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
                Lane::Admin if self.moves.is_stopped(component) => {
                    self.scheduler.block_lane(component, Lane::Admin)
                }
                Lane::Admin if reserved_lane.is_none() && self.queue_spawn_for_slot(component) => {}
                Lane::Admin => self.run_admin_request(component),
                lane => self.dispatch_event(component, lane),
            }
        }
        self.reserve_execution_slots();
        self.run_settlements(SETTLEMENT_BUDGET_NS);
    }

    fn dispatch_event(&mut self, component: HolderId, selected_lane: Lane) {
        if self.moves.is_stopped(component) {
            return self.scheduler.block_lane(component, selected_lane);
        }
        let is_exit_overdue = self.is_exit_overdue(component);
        let row = self.store.get_component(component);
        let (module, incarnation, schemas) = (row.module, row.incarnation, row.schemas.clone());
        let lane = row.trapped_lane.unwrap_or(selected_lane);
        match row.status {
            Status::Running => {}
            Status::Terminated { has_proof: true, .. } => {
                let proof = self.get_proof(component);
                return self.reject_event(component, lane, Reason::Terminated { proof }.into());
            }
            Status::Terminated { .. } if is_exit_overdue => {
                return self.reject_overdue_event(component, lane);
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
        if matches!(self.store.peek_event(component, lane), Event::Message(message) if message.is_barrier())
        {
            let barrier = self.pop_message(component, lane);
            return self.fulfill_barrier(&barrier);
        }
        self.sample_event(component, lane, module, &version);
        let mut transaction = self.begin_transaction(component, version);
        let max_bytes = self.config.execution_limits.memory_bytes;
        let input = match *self.store.peek_event(component, lane) {
            Event::Migration(_) => return self.run_migration_step(component, module, transaction),
            Event::Message(_) => self.open_scope(&mut transaction).import_message(lane),
            Event::Notification { watcher, .. } => {
                if self.is_watcher_cancelled(component, watcher) {
                    self.pop_event(component, lane);
                    return;
                }
                let is_undecodable = self.is_value_undecodable(component, watcher);
                let mut scope = self.open_scope(&mut transaction);
                scope.import_notification(watcher, max_bytes, is_undecodable)
            }
        };
        if self.admission.is_late(component, self.now.monotonic) {
            transaction.mark_late();
        }
        match input {
            Ok(input) => self.start_execution(module, transaction, input, lane, Purpose::Event),
            Err(reason @ Reason::Trapped { .. }) => {
                self.fail_event(component, lane, &transaction, reason.into());
            }
            Err(reason) => {
                if let Reason::NoSuchMethod { kind, method } = &reason {
                    self.activity.record_missing_method(component, kind, method);
                }
                self.reject_event(component, lane, reason.into())
            }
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
        Transaction::new(
            self.get_component_id(component),
            self.shard,
            version,
            self.now.unix_us,
            self.get_service_time_us(),
            changes,
        )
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
        let is_home_full = !matches!(delivery.purpose, Purpose::Start(_))
            && self.lacks_space_for_events(component);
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
        let quota_bytes = if is_home_full && scope.has_events() { 0 } else { quota_bytes };
        let mut check_quota =
            |bytes| scope.check_storage_quota(bytes, delivery.lane, &delivery.purpose);
        // `None` unless the delivery exceeds a quota.
        let (result, is_disk_limited) = if let Ok(None) = result
            && let Err(message) = check_quota(quota_bytes)
        {
            (Err(message), Some(check_quota(trap_quota_bytes).is_ok()))
        } else {
            (result, None)
        };
        self.store.add_cost(fuel_used.min(self.config.execution_limits.slice_fuel) / FUEL_PER_NS);
        delivery.transaction.guest_cost_ns = fuel_used / FUEL_PER_NS;
        if let (Err(cause), Some(false), Purpose::Event) =
            (&result, is_disk_limited, &delivery.purpose)
            && self.can_wait_for_quota(component, delivery.lane)
        {
            let cause = format!("its storage quota: {cause}");
            return self.wait_for_quota(component, delivery.lane, cause);
        }
        if let (Ok(abort), Purpose::Event) = (&result, &delivery.purpose)
            && let Some(session) =
                self.find_full_session(&delivery.transaction, abort.as_ref(), delivery.lane)
        {
            return self.wait_for_outcome_space(component, delivery.lane, session);
        }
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
        let rejection = result.unwrap_or_else(|message| {
            Some(Reason::Trapped { message: truncate_text(message) }.into())
        });
        if rejection.is_none() {
            self.store.count_copy(transaction.get_staged_bytes() + output_bytes);
        }
        match (purpose, rejection) {
            _ if is_disk_limited == Some(true) => self.wait_for_disk_space(component, quota_bytes),
            (Purpose::Event, None) => self.commit_event(component, lane, transaction),
            (Purpose::Event, Some(rejection)) => {
                self.fail_event(component, lane, &transaction, rejection)
            }
            (Purpose::Start(plan), rejection) => {
                self.finish_start(component, *plan, rejection.map_or(Ok(transaction), Err))
            }
            (Purpose::Migration(_), rejection) => {
                self.finish_migration_step(component, rejection.map_or(Ok(transaction), Err))
            }
            (Purpose::RestoreHook, rejection) => {
                self.finish_restore_hook(component, rejection.map_or(Ok(transaction), Err))
            }
        }
    }

    fn resume_spill(&mut self, component: HolderId, mut delivery: ActiveDelivery) {
        if !self.run_spill_step(&mut delivery.transaction) {
            return self.park_delivery(component, delivery);
        }
        let ActiveDelivery { transaction, lane, .. } = delivery;
        self.store.count_copy(transaction.get_staged_bytes());
        self.commit_event(component, lane, transaction);
    }

    fn count_delivery(&mut self, transaction: &Transaction, lane: Lane, has_failed: bool) {
        let component = transaction.get_holder();
        match self.store.peek_event(component, lane) {
            Event::Message(message) => {
                self.statistics.message_count += 1;
                self.statistics.retry_count += u64::from(message.retry.length > 0);
                if let Some(reply) = message.reply.filter(|_| has_failed) {
                    self.record_decider(component, reply);
                }
            }
            _ => self.statistics.notification_count += 1,
        }
        let sample = transaction.get_method_sample(has_failed);
        self.activity.record_delivery(component, has_failed, sample.as_ref());
        if let Some(sample) = sample {
            let get_module = || self.store.get_component(component).module;
            self.activity.modules.add_sample(&sample, self.now.monotonic, get_module);
        }
    }

    fn commit_event(&mut self, component: HolderId, lane: Lane, transaction: Transaction) {
        self.count_delivery(&transaction, lane, false);
        let event = self.pop_event(component, lane);
        if let Event::Notification { watcher, .. } = event {
            self.executions.undecodable_watchers.remove(&(component, watcher));
            self.grant_retry_permit(&transaction);
        }
        if let Event::Message(message) = &event
            && let Some(promise) = transaction.one_way_result
        {
            self.await_one_way_result(component, message, promise);
        }
        self.commit_transaction(transaction);
        self.release_event(component, event);
    }

    /// The delivery of the head of `lane`, which ran as `transaction`, has been rolled back.
    fn fail_event(
        &mut self,
        component: HolderId,
        lane: Lane,
        transaction: &Transaction,
        rejection: Rejection<Identity>,
    ) {
        if self.repeat_undecodable_notification(component, lane, &rejection.reason) {
            return;
        }
        self.count_delivery(transaction, lane, true);
        let version = transaction.get_version();
        match rejection.reason {
            Reason::Trapped { .. } => self.handle_trap(component, lane, version, rejection),
            _ => self.reject_event(component, lane, rejection),
        }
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
