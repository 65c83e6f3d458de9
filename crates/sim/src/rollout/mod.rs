//! One rollout, run by two concurrent drivers that crash, halt, resume and abort at random. They
//! follow the protocol of `vatwork-rollouts`, while other clients upgrade the same components.

mod checks;

use std::{cell::RefCell, time::Duration};

use futures::future::{join, join_all};
use rand::{Rng, seq::IndexedRandom};
use vatwork_abi::{
    Reason,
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
    let statuses = drivers.list_targets(&rollout).await;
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
    let canary_counts = *[&[][..], &[1], &[2], &[1, 3]].choose(random).expect("it is not empty");
    let plan = RolloutPlan {
        description,
        module: Some(module),
        labels: [("rollout".to_owned(), "all".to_owned())].into(),
        stages: canary_counts.iter().copied().map(Stage::Count).chain([Stage::ALL]).collect(),
        manual_promotion: !canary_counts.is_empty() && random.random(),
        concurrency: Some(random.random_range(1..4)),
        max_failure_count: Some(random.random_range(0..2)),
        ..RolloutPlan::default()
    };
    (plan, targets.collect())
}

fn create_step(
    &Rollout { id: rollout, revision, progress, .. }: &Rollout,
    step: DriverStep,
) -> RolloutRequest {
    RolloutRequest::Step { rollout, revision, target_revision: progress.target_revision, step }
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

    /// After a conflict with the other driver, this reads the rollout instead.
    async fn request_rollout(&self, request: RolloutRequest) -> Rollout {
        match (self.try_request_rollout(&request).await, &request) {
            (Some(rollout), _) => rollout,
            (
                None,
                &(RolloutRequest::Step { rollout, .. } | RolloutRequest::Command { rollout, .. }),
            ) => {
                let rollout = self.try_request_rollout(&RolloutRequest::Get { rollout }).await;
                rollout.expect("reading causes no conflict")
            }
            (None, _) => panic!("{request:?} got a conflict"),
        }
    }

    async fn try_request_rollout(&self, request: &RolloutRequest) -> Option<Rollout> {
        let earlier = self.observations.borrow_mut().record_request(request);
        let rollout = match self.send_request(request.clone()).await {
            Ok(RolloutResponse::Rollout(rollout)) => rollout,
            Err(RequestError::Conflict { .. }) => return None,
            response => panic!("{request:?} got response={response:?}"),
        };
        let plan =
            RolloutPlan { description: self.plan.description.clone(), ..rollout.plan.clone() };
        assert_eq!(plan, self.plan, "the plan of a rollout changed");
        self.observations.borrow_mut().check_response(earlier, request, &rollout);
        Some(*rollout)
    }

    async fn list_targets(&self, rollout: &Rollout) -> Vec<TargetStatus> {
        let request = RolloutRequest::ListTargets { rollout: rollout.id, first_index: 0 };
        match self.send_request(request).await {
            Ok(RolloutResponse::Targets(statuses)) => statuses,
            response => panic!("rollout={} has no targets: {response:?}", rollout.id),
        }
    }

    /// Both drivers start the same plan under the same key, as a resend does.
    async fn run_driver(&self) -> Rollout {
        let (key, plan) = (self.plan.description.clone(), self.plan.clone());
        let mut rollout = self.request_rollout(RolloutRequest::Start { key, plan }).await;
        while !matches!(rollout.state, RolloutState::Completed | RolloutState::Aborted) {
            self.context.sleep_for(STEP_DELAY).await;
            rollout = self.request_rollout(self.run_step(&rollout).await).await;
        }
        rollout
    }

    /// Returns the request that ends the step.
    async fn run_step(&self, current: &Rollout) -> RolloutRequest {
        let (rollout, revision) = (current.id, current.revision);
        let create_command = |command| RolloutRequest::Command { rollout, revision, command };
        let choose_event = |workload: &mut Workload| workload.cluster.random.random_range(0..50);
        let step = match (self.context.access_workload(choose_event).await, &current.state) {
            (_, RolloutState::Planning) => {
                let targets = self.targets.iter().skip(current.progress.target_count as usize);
                let page = targets
                    .take(PAGE_SIZE)
                    .map(|&(_, target)| TargetStatus { target, outcome: None });
                match Vec::from_iter(page) {
                    page if page.is_empty() => {
                        DriverStep::EndSearch { unsearched_shards: [].into() }
                    }
                    page => DriverStep::AddTargets(page),
                }
            }
            (0, _) => return create_command(RolloutCommand::Abort),
            (1..5, _) => {
                let stale = Rollout { revision: revision - 1, ..current.clone() };
                return create_step(&stale, DriverStep::Halt { reason: STALE_HALT_REASON.into() });
            }
            (_, RolloutState::Halted { .. } | RolloutState::Interrupted) => {
                return create_command(RolloutCommand::Resume { force: true });
            }
            (_, RolloutState::Resuming) => {
                DriverStep::Accept { acceptance: Acceptance::default(), ends_soak: false }
            }
            (5..8, _) => DriverStep::Halt { reason: "traps".into() },
            (_, RolloutState::Soaking) => DriverStep::EndSoak,
            (_, RolloutState::AwaitingPromotion) => return create_command(RolloutCommand::Promote),
            _ if current.progress.get_pending_count() == 0 => DriverStep::Complete,
            _ => return self.run_batch(current).await,
        };
        create_step(current, step)
    }

    async fn run_batch(&self, current: &Rollout) -> RolloutRequest {
        let (reload, statuses) =
            (RolloutRequest::Get { rollout: current.id }, self.list_targets(current).await);
        let pending = (0..).zip(statuses).filter(|(_, status)| status.is_pending());
        let indexes = Vec::from_iter(
            pending.map(|(index, _)| index).take(current.get_batch_limit() as usize),
        );
        if self
            .try_request_rollout(&create_step(current, DriverStep::BeginBatch(indexes.clone())))
            .await
            .is_none()
        {
            return reload;
        }
        let batch = indexes.iter().map(|&index| self.targets[index as usize]);
        let outcomes =
            join_all(batch.map(|(actor, target)| self.process_target(actor, target))).await;
        if self.context.sample_bool(0.2).await {
            tracing::info!("rollout: a driver crashed before it recorded its batch");
            return reload;
        }
        create_step(
            current,
            DriverStep::RecordOutcomes(indexes.into_iter().zip(outcomes).collect()),
        )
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
