//! One rollout, run by two concurrent drivers that crash, halt, resume and abort at random. They
//! follow the protocol of `vatwork rollout`, while other clients upgrade the same components.

mod checks;

use std::{cell::RefCell, time::Duration};

use futures::future::{join, join_all};
use rand::{Rng, seq::IndexedRandom};
use vatwork_abi::{
    Reason, Value,
    codec::decode_value,
    services::{ServiceError, UpgradeOptions},
};
use vatwork_checker::Actor;
use vatwork_types::{
    control::{ControlRequest, ControlResponse},
    inspect::{Query, Report},
    request::{RequestBody, RequestError, Response, ShardRequest},
    rollout::*,
};

use self::checks::{Observations, STALE_HALT_REASON};
use crate::{
    cluster::Delay,
    workload::{TaskContext, Workload},
};

const PAGE_SIZE: usize = 2;
const STEP_DELAY: Delay = Delay::new(Duration::from_millis(1), Duration::from_millis(500));

struct Drivers<'a> {
    context: &'a TaskContext,
    plan: RolloutPlan,
    targets: Vec<(Actor, Target)>,
    observations: RefCell<Observations>,
}

pub async fn run_rollout(context: &TaskContext) {
    let (plan, targets) = context.access_workload(create_plan).await;
    if targets.is_empty() {
        return;
    }
    let drivers = Drivers { context, plan, targets, observations: RefCell::default() };
    let (first, _) = join(drivers.run_driver(), drivers.run_driver()).await;
    let rollout = drivers.request_rollout(RolloutRequest::Get { rollout: first.id }).await;
    let request = RolloutRequest::ListTargets { rollout: rollout.id, first_index: 0 };
    let Ok(RolloutResponse::Targets(statuses)) = drivers.send_request(request).await else {
        panic!("rollout={} has no targets", rollout.id);
    };
    let (observations, targets) = (drivers.observations.take(), drivers.targets);
    let check = context.access_workload(move |workload| {
        observations.check_outcomes(&workload.model, &rollout, &targets, &statuses);
    });
    check.await;
}

fn create_plan(workload: &mut Workload) -> (RolloutPlan, Vec<(Actor, Target)>) {
    let description = workload.allocate_id().to_string();
    let (random, model) = (&mut workload.cluster.random, &workload.model);
    let module = *workload.modules.hashes.choose(random).expect("modules are registered");
    let targets = workload.component_ids.iter().map(|(&actor, &component)| {
        let previous_incarnation = model.components[&actor].incarnation;
        let previous_module = model.find_module(actor, previous_incarnation).expect("it started");
        (actor, Target { component, previous_incarnation, previous_module, module })
    });
    let plan = RolloutPlan {
        description,
        target_count: targets.len() as u32,
        arguments: Value::null(),
        allow_removed_methods: false,
        canary_count: random.random_range(0..3),
        soak_duration_ms: 0,
        concurrency: random.random_range(1..4),
        max_failure_count: random.random_range(0..2),
        max_trap_count: 0,
    };
    (plan, targets.collect())
}

impl Drivers<'_> {
    async fn send_request(&self, request: RolloutRequest) -> Result<RolloutResponse, RequestError> {
        match self.context.send_control(ControlRequest::Rollout(request.into())).await {
            Response::Control(response) => match *response {
                ControlResponse::Rollout(response) => Ok(response),
                response => panic!("a rollout request got response={response:?}"),
            },
            Response::Refused(error) => Err(error),
            response => panic!("a rollout request got response={response:?}"),
        }
    }

    async fn request_rollout(&self, request: RolloutRequest) -> Rollout {
        let earlier = self.observations.borrow_mut().record_request(&request);
        let response = self.send_request(request.clone()).await;
        let Ok(RolloutResponse::Rollout(rollout)) = response else {
            panic!("{request:?} got response={response:?}");
        };
        assert_eq!(rollout.plan, self.plan, "the plan of a rollout changed");
        self.observations.borrow_mut().check_response(earlier, &request, &rollout);
        *rollout
    }

    /// Both drivers store the same plan under the same key, as a resend does.
    async fn store_plan(&self) -> Rollout {
        let (key, plan) = (self.plan.description.clone(), self.plan.clone());
        let mut rollout =
            self.request_rollout(RolloutRequest::Create { key, plan, pending_search: None }).await;
        for (first_index, page) in (0..).step_by(PAGE_SIZE).zip(self.targets.chunks(PAGE_SIZE)) {
            let targets = page.iter().map(|(_, target)| *target).collect();
            let request = RolloutRequest::AddTargets { rollout: rollout.id, first_index, targets };
            rollout = self.request_rollout(request).await;
        }
        rollout
    }

    async fn run_driver(&self) -> Rollout {
        let mut rollout = self.store_plan().await;
        while !matches!(rollout.state, RolloutState::Completed | RolloutState::Aborted) {
            self.context.sleep_for(STEP_DELAY).await;
            rollout = self.request_rollout(self.run_step(&rollout).await).await;
        }
        rollout
    }

    /// Returns the request that ends the step.
    async fn run_step(&self, current: &Rollout) -> RolloutRequest {
        let (rollout, mut revision) = (current.id, current.revision);
        let choose_event = |workload: &mut Workload| workload.cluster.random.random_range(0..50);
        let transition = match (self.context.access_workload(choose_event).await, &current.state) {
            (0, _) => {
                let abort = RolloutRequest::ApplyTransition {
                    rollout,
                    revision,
                    transition: Transition::Abort,
                };
                // The other driver may have completed the rollout, which makes this a conflict.
                _ = self.send_request(abort).await;
                return RolloutRequest::Get { rollout };
            }
            (1..5, _) => {
                revision -= 1;
                Transition::Halt { reason: STALE_HALT_REASON.into() }
            }
            (_, RolloutState::Halted { .. }) => Transition::Resume { trap_count: 0, loss_count: 0 },
            (5..8, _) => Transition::Halt { reason: "traps".into() },
            (_, RolloutState::Soaking) => Transition::EndSoak,
            _ if current.get_batch_size() == 0 => Transition::Complete,
            _ => return self.run_batch(current).await,
        };
        RolloutRequest::ApplyTransition { rollout, revision, transition }
    }

    async fn run_batch(&self, current: &Rollout) -> RolloutRequest {
        let (rollout, first_index) = (current.id, current.get_next_index());
        let batch = &self.targets[first_index as usize..][..current.get_batch_size() as usize];
        let outcomes =
            join_all(batch.iter().map(|&(actor, target)| self.process_target(actor, target))).await;
        if self.context.sample_bool(0.2).await {
            tracing::info!("rollout: a driver crashed before it recorded its batch");
            return RolloutRequest::Get { rollout };
        }
        RolloutRequest::RecordOutcomes { rollout, first_index, outcomes }
    }

    async fn process_target(&self, actor: Actor, target: Target) -> TargetOutcome {
        let expected_incarnation = Some(target.previous_incarnation);
        let options = UpgradeOptions { expected_incarnation, ..UpgradeOptions::default() };
        let Err(rejection) = self.context.request_upgrade(actor, target.module, options).await
        else {
            return TargetOutcome::Upgraded;
        };
        let Reason::Failed { error } = rejection.reason else {
            panic!("upgrade got {rejection:?}")
        };
        let error: ServiceError = decode_value(&error).expect("an Admin fails with a ServiceError");
        let cause = error.to_string();
        match error {
            ServiceError::IncarnationMismatch { .. } if self.was_upgraded(target).await => {
                tracing::info!("rollout: another attempt had upgraded the target");
                TargetOutcome::Upgraded
            }
            ServiceError::IncarnationMismatch { .. } | ServiceError::AlreadyTerminated => {
                TargetOutcome::Skipped { cause }
            }
            _ => TargetOutcome::Failed { cause },
        }
    }

    async fn was_upgraded(&self, target: Target) -> bool {
        let query = ShardRequest::Inspect(Query::Component { component: target.component });
        let response =
            self.context.send_request(RequestBody::Shard(target.component.shard, query)).await;
        let Response::Report(report) = response else { panic!("response={response:?}") };
        let Report::Component(details) = *report else { panic!("report={report:?}") };
        let mut upgrades = details.history.iter().filter(|record| record.failure.is_none());
        upgrades.any(|record| target.is_new_version(record.incarnation, record.module))
    }
}
