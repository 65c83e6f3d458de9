//! The stored state of rollouts and module tags, under repeated, late and invalid requests.

use std::time::Duration;

use vatwork_types::{
    ClientId, RolloutId, ShardId, TokenId,
    abi::{ModuleHash, Value},
    backup::RestoreStep,
    cluster_map::{Grant, ReleaseScope},
    control::{ControlRequest, ControlResponse},
    hash_module,
    recovery::NodeRemoval,
    request::{Principal, Response},
    rollout::{
        Acceptance, DriverStep, Rollout, RolloutCommand, RolloutPlan, RolloutRequest,
        RolloutResponse, RolloutState, Stage, Target,
        TargetOutcome::{self, Failed, Skipped, Upgraded},
        TargetStatus,
    },
};

use crate::{
    fixture::{Fixture, OPERATOR, create_bootstrap},
    requests::create_put_request,
};

const ROLLOUT: RolloutId = RolloutId(1);
const FORCE: RolloutCommand = RolloutCommand::Resume { force: true };

fn create_plan() -> RolloutPlan {
    RolloutPlan {
        module: Some(hash_module(b"new")),
        from: hash_module(b"old").to_string(),
        stages: vec![Stage::Count(1), Stage::ALL],
        concurrency: Some(2),
        ..RolloutPlan::default()
    }
}

fn create_failure() -> TargetOutcome {
    Failed { cause: "trap".into() }
}

impl Fixture {
    /// Sends `request` twice, with a leader change in between, as a client's resend would. The second one changes
    /// nothing but the count of the driver's steps, and gets the same answer unless it is a step.
    fn request_rollout(&mut self, request: RolloutRequest) -> Result<Rollout, String> {
        let is_step = matches!(request, RolloutRequest::Step { .. });
        let request = ControlRequest::Rollout(request.into());
        let response = self.execute_request(request.clone());
        let rollouts = self.list_rollouts();
        self.replace_leader();
        let second_response = self.execute_request(request);
        assert!(is_step || second_response == response, "second_response={second_response:?}");
        assert_eq!(self.list_rollouts(), rollouts);
        match response {
            Response::Control(response) => match *response {
                ControlResponse::Rollout(RolloutResponse::Rollout(rollout)) => Ok(*rollout),
                response => panic!("unexpected response={response:?}"),
            },
            response => Err(format!("{response:?}")),
        }
    }

    fn list_rollouts(&mut self) -> Vec<Rollout> {
        let request = ControlRequest::Rollout(RolloutRequest::List { after: None }.into());
        let Response::Control(response) = self.execute_request(request) else { panic!("refused") };
        let ControlResponse::Rollout(RolloutResponse::Rollouts(mut rollouts)) = *response else {
            panic!("unexpected response={response:?}")
        };
        rollouts.iter_mut().for_each(|rollout| rollout.progress.target_revision = 0);
        rollouts
    }

    fn get_rollout(&mut self, rollout: RolloutId) -> Rollout {
        self.request_rollout(RolloutRequest::Get { rollout }).unwrap()
    }

    fn start_plan(&mut self, key: &str, plan: RolloutPlan) -> Result<Rollout, String> {
        self.request_rollout(RolloutRequest::Start { key: key.into(), plan })
    }

    fn send_step(&mut self, step: DriverStep) -> Result<Rollout, String> {
        self.send_step_to(ROLLOUT, step)
    }

    fn send_step_to(&mut self, rollout: RolloutId, step: DriverStep) -> Result<Rollout, String> {
        let Rollout { revision, progress, .. } = self.get_rollout(rollout);
        let target_revision = progress.target_revision;
        self.request_rollout(RolloutRequest::Step { rollout, revision, target_revision, step })
    }

    fn add_targets(&mut self, count: usize) -> Result<Rollout, String> {
        let (component, module) = ("c1.1.1".parse().unwrap(), ModuleHash([1; 32]));
        let target = Target { component, previous_incarnation: 1, previous_module: module, module };
        self.send_step(DriverStep::AddTargets(vec![TargetStatus { target, outcome: None }; count]))
    }

    fn end_search(&mut self, unsearched_shards: &[u32]) -> Rollout {
        let unsearched_shards = unsearched_shards.iter().copied().map(ShardId).collect();
        self.send_step(DriverStep::EndSearch { unsearched_shards }).unwrap()
    }

    fn record_outcomes(
        &mut self,
        first_index: u32,
        outcomes: Vec<TargetOutcome>,
    ) -> Result<Rollout, String> {
        self.send_step(DriverStep::RecordOutcomes((first_index..).zip(outcomes).collect()))
    }

    fn send_command(&mut self, revision: u64, command: RolloutCommand) -> Result<Rollout, String> {
        self.request_rollout(RolloutRequest::Command { rollout: ROLLOUT, revision, command })
    }

    fn end_halt(&mut self, revision: u64) -> Rollout {
        assert_eq!(self.send_command(revision, FORCE).unwrap().state, RolloutState::Resuming);
        self.send_step(DriverStep::Accept { acceptance: Acceptance::default(), ends_soak: false })
            .unwrap()
    }
}

/// The registry has the modules `old` and `new`, and the tag `stable` names the former.
fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 3));
    for wasm in ["old", "new"] {
        fixture.execute_request(ControlRequest::PutModule { wasm: wasm.into() });
    }
    let request =
        ControlRequest::SetModuleTag { tag: "stable".into(), module: Some(hash_module(b"old")) };
    assert_eq!(fixture.execute_request(request), Response::Done);
    fixture
}

/// The rollout has six targets.
fn start_rollout(plan: RolloutPlan) -> Fixture {
    let mut fixture = create_fixture();
    assert_eq!(fixture.start_plan("key", plan).unwrap().id, ROLLOUT);
    assert_eq!(fixture.add_targets(6).unwrap().state, RolloutState::Planning);
    assert_eq!(fixture.end_search(&[]).state, RolloutState::Running);
    assert_eq!(fixture.map.active_rollouts, [ROLLOUT].into());
    fixture
}

#[test]
fn skipped_component_does_not_count_as_a_canary() {
    let mut fixture = start_rollout(create_plan());
    let rollout = fixture.record_outcomes(0, vec![Skipped { cause: "terminated".into() }]).unwrap();
    assert_eq!((rollout.get_batch_limit(), rollout.state), (1, RolloutState::Running));
    let rollout = fixture.record_outcomes(1, vec![Upgraded]).unwrap();
    assert_eq!(rollout.state, RolloutState::Soaking);
    assert_eq!(fixture.send_step(DriverStep::EndSoak).unwrap().get_batch_limit(), 2);
}

#[test]
fn each_stage_that_adds_components_soaks_and_awaits_its_promotion() {
    let stages = ["1%", "10%", "50%", "100%"].map(|text| text.parse().unwrap()).into();
    let mut fixture =
        start_rollout(RolloutPlan { stages, manual_promotion: true, ..create_plan() });
    let mut promotions = Vec::new();
    for (first_index, count) in [(0, 1), (1, 2)] {
        let soaking = fixture.record_outcomes(first_index, vec![Upgraded; count]).unwrap();
        assert!(
            fixture
                .send_command(soaking.revision, RolloutCommand::Promote)
                .unwrap_err()
                .contains("Soaking")
        );
        let waiting = fixture.send_step(DriverStep::EndSoak).unwrap();
        assert!(
            fixture
                .send_step(DriverStep::BeginBatch(vec![5]))
                .unwrap_err()
                .contains("AwaitingPromotion")
        );
        for &late_revision in &promotions {
            assert_eq!(
                fixture.send_command(late_revision, RolloutCommand::Promote).unwrap(),
                waiting
            );
        }
        promotions.push(waiting.revision);
        fixture.send_command(waiting.revision, RolloutCommand::Promote).unwrap();
    }
    assert_eq!(fixture.record_outcomes(3, vec![Upgraded; 3]).unwrap().state, RolloutState::Running);
    assert_eq!(fixture.send_step(DriverStep::Complete).unwrap().state, RolloutState::Completed);
    assert!(fixture.map.active_rollouts.is_empty());
}

#[test]
fn late_resume_does_not_end_a_later_halt() {
    let mut fixture = start_rollout(create_plan());
    let revision = fixture.record_outcomes(0, vec![create_failure()]).unwrap().revision;
    assert_eq!(fixture.end_halt(revision).state, RolloutState::Running);
    fixture.record_outcomes(1, vec![create_failure()]).unwrap();
    let halted = fixture.get_rollout(ROLLOUT);
    assert!(matches!(halted.state, RolloutState::Halted { .. }));
    assert_eq!(fixture.send_command(revision, FORCE).unwrap(), halted);
}

#[test]
fn success_replaces_a_recorded_failure_but_not_the_reverse() {
    let mut fixture = start_rollout(create_plan());
    fixture.record_outcomes(0, vec![create_failure(), Upgraded]).unwrap();
    let progress = fixture.record_outcomes(0, vec![Upgraded, create_failure()]).unwrap().progress;
    assert_eq!((progress.upgraded_count, progress.failed_count), (2, 0));
}

#[test]
fn failure_recorded_during_the_soak_halts_the_rollout() {
    let mut fixture = start_rollout(create_plan());
    assert_eq!(fixture.record_outcomes(0, vec![Upgraded]).unwrap().state, RolloutState::Soaking);
    let halted = fixture.record_outcomes(1, vec![create_failure()]).unwrap();
    assert!(matches!(halted.state, RolloutState::Halted { .. }), "{halted:?}");
    assert_eq!(fixture.end_halt(halted.revision).state, RolloutState::Soaking);
}

#[test]
fn accepted_failure_replaced_by_a_success_does_not_raise_the_failure_limit() {
    let mut fixture = start_rollout(create_plan());
    let halted = fixture.record_outcomes(0, vec![create_failure()]).unwrap();
    fixture.end_halt(halted.revision);
    fixture.record_outcomes(0, vec![Upgraded]).unwrap();
    fixture.send_step(DriverStep::EndSoak).unwrap();
    let rollout = fixture.record_outcomes(1, vec![create_failure()]).unwrap();
    assert!(matches!(rollout.state, RolloutState::Halted { .. }), "{rollout:?}");
}

#[test]
fn batch_in_flight_is_recorded_without_ending_an_abort_and_no_other_begins() {
    let mut fixture = start_rollout(create_plan());
    fixture.send_command(0, RolloutCommand::Abort).unwrap();
    let rollout = fixture.record_outcomes(0, vec![Upgraded]).unwrap();
    assert_eq!((rollout.progress.upgraded_count, rollout.state), (1, RolloutState::Aborted));
    assert!(fixture.send_step(DriverStep::BeginBatch(vec![1])).unwrap_err().contains("Aborted"));
}

#[test]
fn driver_that_has_missed_a_batch_begins_no_other() {
    let mut fixture = start_rollout(create_plan());
    let Rollout { id: rollout, revision, progress, .. } = fixture.get_rollout(ROLLOUT);
    fixture.send_step(DriverStep::BeginBatch(vec![0])).unwrap();
    let (target_revision, step) = (progress.target_revision, DriverStep::BeginBatch(vec![1]));
    let result =
        fixture.request_rollout(RolloutRequest::Step { rollout, revision, target_revision, step });
    assert!(result.unwrap_err().contains("Conflict"));
}

#[test]
fn invalid_requests_are_refused_and_change_nothing() {
    let mut fixture = start_rollout(create_plan());
    let expected = fixture.list_rollouts();
    let long_failure = Failed { cause: "x".repeat(2000) };
    let mut start_plan = |change: fn(&mut RolloutPlan)| {
        let mut plan = create_plan();
        change(&mut plan);
        fixture.start_plan("other", plan)
    };
    for (result, expected_cause) in [
        (start_plan(|plan| plan.concurrency = Some(0)), "concurrency"),
        (start_plan(|plan| plan.stages = vec![Stage::Percent(10)]), "end with 100%"),
        (start_plan(|plan| plan.stages.insert(0, Stage::Count(2))), "must rise"),
        (start_plan(|plan| plan.from.clear()), "needs from, labels or tag"),
        (start_plan(|plan| plan.module = Some(ModuleHash([7; 32]))), "not in the module registry"),
        (start_plan(|plan| plan.tag = Some("typo".into())), "does not exist"),
        (start_plan(|plan| plan.soak_duration_ms = 1), "rollout=1 is active"),
        (
            fixture.start_plan("key", RolloutPlan { max_slowdown: 9, ..create_plan() }),
            "another plan",
        ),
        (fixture.add_targets(257), "batch_size=257"),
        (fixture.send_step(DriverStep::BeginBatch(vec![0, 1])), "limit=1"),
        (fixture.record_outcomes(0, vec![Upgraded; 7]), "target_count=6"),
        (fixture.record_outcomes(0, vec![Upgraded, long_failure]), "length=2000"),
        (fixture.send_step(DriverStep::Complete), "state=Running"),
    ] {
        assert!(result.as_ref().is_err_and(|error| error.contains(expected_cause)), "{result:?}");
    }
    assert_eq!(fixture.start_plan("repetition", create_plan()).unwrap().id, ROLLOUT);
    assert_eq!(fixture.list_rollouts(), expected);
}

#[test]
fn rollout_completes_only_after_each_silent_shard_is_searched_and_its_targets_are_processed() {
    let mut fixture = create_fixture();
    fixture.start_plan("key", RolloutPlan { stages: vec![Stage::ALL], ..create_plan() }).unwrap();
    for (index, unsearched_shards) in (0..).zip([&[2, 3][..], &[3], &[]]) {
        fixture.add_targets(1).unwrap();
        fixture.end_search(unsearched_shards);
        assert!(fixture.send_step(DriverStep::Complete).unwrap_err().contains("Conflict"));
        fixture.record_outcomes(index, vec![Upgraded]).unwrap();
        assert_eq!(fixture.send_step(DriverStep::Complete).is_ok(), unsearched_shards.is_empty());
    }
}

#[test]
fn halt_starts_the_rollback_and_moves_the_tag_back_in_one_commit() {
    let (tag, stages) = (Some("stable".to_owned()), vec![Stage::ALL]);
    let mut fixture =
        start_rollout(RolloutPlan { tag, stages, rollback_on_halt: true, ..create_plan() });
    fixture.record_outcomes(0, vec![Upgraded; 6]).unwrap();
    fixture.send_step(DriverStep::MoveTag).unwrap();
    assert_eq!(fixture.map.module_tags["stable"], hash_module(b"new"));

    let source = fixture.send_step(DriverStep::Halt { reason: "traps".into() }).unwrap();
    assert_eq!((source.state, source.halt_reason), (RolloutState::Aborted, Some("traps".into())));
    let rollback = fixture.get_rollout(source.rollback.unwrap());
    assert_eq!(
        (rollback.plan.rollback_of, rollback.plan.get_failure_limit()),
        (Some(ROLLOUT), None)
    );
    assert_eq!(fixture.map.module_tags["stable"], hash_module(b"old"));
    assert_eq!(fixture.map.active_rollouts, [rollback.id].into());
}

#[test]
fn forced_recovery_interrupts_a_rollout_until_it_is_resumed() {
    let mut fixture = start_rollout(create_plan());
    fixture.force_recovery();
    let rollout = fixture.get_rollout(ROLLOUT);
    assert_eq!((rollout.state, fixture.map.active_rollouts.len()), (RolloutState::Interrupted, 0));
    let resumed = fixture.send_command(rollout.revision, RolloutCommand::Resume { force: false });
    assert_eq!(resumed.unwrap().state, RolloutState::Running);
}

#[test]
fn release_by_a_tag_alone_is_refused_until_the_canaries_of_a_halted_one_are_rolled_back() {
    let create_tag_plan = |wasm: &str| RolloutPlan {
        module: Some(hash_module(wasm.as_bytes())),
        tag: Some("stable".into()),
        ..RolloutPlan::default()
    };
    let mut fixture = start_rollout(create_tag_plan("new"));
    fixture.record_outcomes(0, vec![Upgraded]).unwrap();
    fixture.send_step(DriverStep::Halt { reason: "traps".into() }).unwrap();
    fixture.execute_request(ControlRequest::PutModule { wasm: "fixed".into() });
    let refusal = fixture.start_plan("fix", create_tag_plan("fixed")).unwrap_err();
    assert!(refusal.contains("vatwork rollout rollback 1"), "{refusal}");

    let rollback = RolloutPlan { rollback_of: Some(ROLLOUT), ..RolloutPlan::default() };
    fixture.start_plan("rollback", rollback).unwrap();
    let refusal = fixture.start_plan("fix", create_tag_plan("fixed")).unwrap_err();
    assert!(refusal.contains("rollout=2 is active"), "{refusal}");
}

fn create_labelled_plan(application: &str) -> RolloutPlan {
    RolloutPlan { labels: [("app".into(), application.into())].into(), ..create_plan() }
}

#[test]
fn release_is_refused_until_the_halt_of_its_canaries_is_rolled_back() {
    let mut fixture = start_rollout(create_labelled_plan("bank"));
    let assert_refusal = |fixture: &mut Fixture, expected_advice: &str| {
        for plan in [create_labelled_plan("bank"), create_plan()] {
            let refusal = fixture.start_plan("repetition", plan).unwrap_err();
            assert!(refusal.contains("traps") && refusal.contains(expected_advice), "{refusal}");
        }
    };
    fixture.record_outcomes(0, vec![Upgraded]).unwrap();
    fixture.send_step(DriverStep::Halt { reason: "traps".into() }).unwrap();
    assert_refusal(&mut fixture, "resume 1 --force");
    fixture.send_command(0, RolloutCommand::Abort).unwrap();
    assert_refusal(&mut fixture, "rollback 1");

    let plan = RolloutPlan { rollback_of: Some(ROLLOUT), ..RolloutPlan::default() };
    let mut rollback = fixture.start_plan("rollback", plan).unwrap();
    assert_refusal(&mut fixture, "watch 2");
    fixture.start_plan("other application", create_labelled_plan("reports")).unwrap();
    for step in [DriverStep::EndSearch { unsearched_shards: [].into() }, DriverStep::Complete] {
        let Rollout { id: rollout, revision, .. } = rollback;
        let request = RolloutRequest::Step { rollout, revision, target_revision: 0, step };
        rollback = fixture.request_rollout(request).unwrap();
    }
    fixture.start_plan("repetition", create_labelled_plan("bank")).unwrap();
}

#[test]
fn release_can_be_repeated_after_failed_upgrades_or_an_accepted_halt() {
    let mut fixture = start_rollout(create_plan());
    fixture.record_outcomes(0, vec![Upgraded, create_failure()]).unwrap();
    assert_eq!(fixture.start_plan("repetition", create_plan()).unwrap().id, RolloutId(2));

    let mut fixture = start_rollout(create_plan());
    let halted = fixture.send_step(DriverStep::Halt { reason: "traps".into() }).unwrap();
    fixture.end_halt(halted.revision);
    fixture.send_command(0, RolloutCommand::Abort).unwrap();
    assert_eq!(fixture.start_plan("repetition", create_plan()).unwrap().id, RolloutId(2));
}

fn create_release_grant(application: &str) -> Grant {
    Grant::Release(ReleaseScope {
        labels: create_labelled_plan(application).labels,
        tags: [].into(),
    })
}

fn request_as(fixture: &mut Fixture, token: u64, request: RolloutRequest) -> RolloutResponse {
    let principal = Principal { token: TokenId(token), ..OPERATOR };
    match fixture.execute_request_as(principal, ControlRequest::Rollout(request.into())) {
        Some(Response::Control(ref response))
            if let ControlResponse::Rollout(response) = &**response =>
        {
            response.clone()
        }
        response => panic!("unexpected response={response:?}"),
    }
}

#[test]
fn rollout_is_interrupted_when_the_token_that_started_or_resumed_it_ends() {
    let mut fixture = create_fixture();
    fixture.execute_request(create_put_request(2, create_release_grant("bank"), Some(10_000)));
    fixture.execute_request(create_put_request(3, create_release_grant("bank"), None));
    let start = RolloutRequest::Start { key: "key".into(), plan: create_labelled_plan("bank") };
    request_as(&mut fixture, 2, start);
    fixture.add_targets(6).unwrap();
    fixture.end_search(&[]);
    fixture.run_for(Duration::from_secs(11));
    let Rollout { state, revision, .. } = fixture.get_rollout(ROLLOUT);
    assert_eq!((state, fixture.map.active_rollouts.len()), (RolloutState::Interrupted, 0));

    let command = RolloutCommand::Resume { force: false };
    request_as(&mut fixture, 3, RolloutRequest::Command { rollout: ROLLOUT, revision, command });
    fixture.run_for(Duration::from_secs(1));
    fixture.send_step(DriverStep::BeginBatch(vec![0])).unwrap();
    fixture.execute_request(ControlRequest::RevokeToken { token: TokenId(3) });
    assert!(
        fixture.send_step(DriverStep::BeginBatch(vec![1])).unwrap_err().contains("Interrupted")
    );
    // A plain `Resume` must not accept the failure of the batch that was in flight.
    let rollout = fixture.record_outcomes(0, vec![create_failure()]).unwrap();
    assert!(matches!(rollout.state, RolloutState::Halted { .. }), "{rollout:?}");
}

#[test]
fn arguments_are_hidden_from_tokens_that_can_neither_read_state_nor_run_the_rollout() {
    let arguments = Value { body: b"\xa1\x63key\x66secret".to_vec(), slots: Vec::new() };
    let plan = RolloutPlan { arguments: arguments.clone(), ..create_labelled_plan("bank") };
    let mut fixture = start_rollout(plan);
    let grants = [
        (Grant::Viewer, false),
        (create_release_grant("reports"), false),
        (Grant::StateViewer, true),
        (create_release_grant("bank"), true),
    ];
    let mut tokens = vec![(OPERATOR.token.0, true), (TokenId::ROLLOUT_DRIVER.0, true)];
    for (id, (grant, is_visible)) in (2..).zip(grants) {
        fixture.execute_request(create_put_request(id, grant, None));
        tokens.push((id.into(), is_visible));
    }
    for (token, is_visible) in tokens {
        let response = request_as(&mut fixture, token, RolloutRequest::Get { rollout: ROLLOUT });
        let RolloutResponse::Rollout(rollout) = response else { panic!("{response:?}") };
        assert_eq!(rollout.plan.arguments == arguments, is_visible, "token={token}");
        let response = request_as(&mut fixture, token, RolloutRequest::List { after: None });
        assert_eq!(response, RolloutResponse::Rollouts(vec![*rollout]));
    }
}

#[test]
fn unfinished_restore_refuses_every_request_that_reads_targets() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 3));
    fixture.run_restore_step(RestoreStep::Begin { generation: 1 });
    let plan = RolloutPlan { rollback_of: Some(ROLLOUT), ..RolloutPlan::default() };
    let requests = [
        RolloutRequest::ListTargets { rollout: ROLLOUT, first_index: 0 },
        RolloutRequest::Start { key: "key".into(), plan },
    ];
    for expected_cause in ["restore", "does not exist"] {
        for request in &requests {
            let refusal = fixture.request_rollout(request.clone()).unwrap_err();
            assert!(refusal.contains(expected_cause), "{refusal}");
        }
        fixture.run_restore_step(RestoreStep::Finish);
    }
}

#[test]
fn stage_that_runs_out_of_targets_soaks_and_awaits_its_promotion() {
    let stages = vec![Stage::Count(7), Stage::Count(8), Stage::ALL];
    let mut fixture =
        start_rollout(RolloutPlan { stages, manual_promotion: true, ..create_plan() });
    assert_eq!(fixture.record_outcomes(0, vec![Upgraded; 6]).unwrap().state, RolloutState::Soaking);
    let revision = fixture.send_step(DriverStep::EndSoak).unwrap().revision;
    assert!(fixture.send_step(DriverStep::Complete).unwrap_err().contains("AwaitingPromotion"));
    fixture.send_command(revision, RolloutCommand::Promote).unwrap();
    assert_eq!(fixture.send_step(DriverStep::Complete).unwrap().state, RolloutState::Completed);
}

#[test]
fn halt_starts_the_rollback_of_upgrades_whose_results_are_not_recorded() {
    for is_requested in [false, true] {
        let mut fixture = start_rollout(RolloutPlan { rollback_on_halt: true, ..create_plan() });
        if is_requested {
            fixture.send_step(DriverStep::BeginBatch(vec![0])).unwrap();
        }
        let rollout = fixture.send_step(DriverStep::Halt { reason: "traps".into() }).unwrap();
        assert_eq!(rollout.rollback.is_some(), is_requested);
    }
}

#[test]
fn key_belongs_to_one_client_and_to_the_plan_as_it_was_sent() {
    let mut fixture = start_rollout(create_plan());
    let plan = RolloutPlan { from: hash_module(b"other").to_string(), ..create_plan() };
    assert!(fixture.start_plan("key", plan.clone()).unwrap_err().contains("another plan"));
    let request = ControlRequest::Rollout(RolloutRequest::Start { key: "key".into(), plan }.into());
    fixture.execute_request_as(Principal { client: ClientId(7), ..OPERATOR }, request);
    assert_eq!(fixture.list_rollouts().len(), 2);
    assert_eq!(fixture.start_plan("key", create_plan()).unwrap().id, ROLLOUT);
}

fn recover_shard(fixture: &mut Fixture) {
    let (lost_nodes, excused_nodes) = Default::default();
    let removal = NodeRemoval { lost_nodes, excused_nodes, shards: [(ShardId(1), 0)].into() };
    assert_eq!(fixture.execute_request(ControlRequest::RemoveLostNodes(removal)), Response::Done);
}

#[test]
fn recovery_of_a_shard_interrupts_a_rollout_whose_undone_upgrades_are_then_repeated() {
    let mut fixture = start_rollout(create_plan());
    fixture.record_outcomes(0, vec![Upgraded]).unwrap();
    recover_shard(&mut fixture);
    let Rollout { state, revision, .. } = fixture.get_rollout(ROLLOUT);
    assert_eq!(state, RolloutState::Interrupted);
    fixture.send_command(revision, RolloutCommand::Resume { force: false }).unwrap();
    let step = DriverStep::RetractUpgrades(vec![(0, TargetOutcome::Requested)]);
    let Rollout { state, progress, .. } = fixture.send_step(step).unwrap();
    assert_eq!((state, progress.get_pending_count()), (RolloutState::Running, 6));
}

fn create_tag_release(wasm: &str) -> RolloutPlan {
    let (module, tag) = (Some(hash_module(wasm.as_bytes())), Some("stable".into()));
    RolloutPlan { module, tag, ..RolloutPlan::default() }
}

/// The rollout of `plan` has no targets.
fn complete_rollout(fixture: &mut Fixture, key: &str, plan: RolloutPlan) {
    let Rollout { id, plan, .. } = fixture.start_plan(key, plan).unwrap();
    let end_search = DriverStep::EndSearch { unsearched_shards: [].into() };
    fixture.send_step_to(id, end_search.clone()).unwrap();
    if !plan.is_rollback() {
        fixture.send_step_to(id, DriverStep::MoveTag).unwrap();
        let refusal = fixture.send_step_to(id, DriverStep::Complete);
        assert!(refusal.is_err(), "the shards must be searched after the tag's move");
        fixture.send_step_to(id, end_search).unwrap();
    }
    fixture.send_step_to(id, DriverStep::Complete).unwrap();
}

#[test]
fn rollback_moves_its_tag_only_while_no_later_release_stands() {
    let mut fixture = create_fixture();
    fixture.execute_request(ControlRequest::PutModule { wasm: "newer".into() });
    let create_rollback =
        |id| RolloutPlan { rollback_of: Some(RolloutId(id)), ..Default::default() };
    let steps = [
        (create_tag_release("new"), "new"),
        (create_rollback(1), "old"),
        (create_tag_release("new"), "new"),
        (create_rollback(1), "new"),
        (create_tag_release("newer"), "newer"),
        (create_rollback(5), "new"),
        (create_rollback(3), "old"),
    ];
    for (index, (plan, expected_wasm)) in steps.into_iter().enumerate() {
        complete_rollout(&mut fixture, &index.to_string(), plan);
        let expected = hash_module(expected_wasm.as_bytes());
        assert_eq!(fixture.map.module_tags["stable"], expected, "index={index}");
    }
}

#[test]
fn rollout_is_not_resumed_beside_or_after_a_later_release_of_its_tag() {
    let mut fixture = start_rollout(create_tag_release("new"));
    fixture.execute_request(ControlRequest::PutModule { wasm: "newer".into() });
    let revision = fixture.send_step(DriverStep::Halt { reason: "traps".into() }).unwrap().revision;
    fixture.start_plan("later", create_tag_release("newer")).unwrap();
    assert!(fixture.send_command(revision, FORCE).unwrap_err().contains("rollout=2 is active"));
    complete_rollout(&mut fixture, "later", create_tag_release("newer"));
    assert!(fixture.send_command(revision, FORCE).unwrap_err().contains("rollout=2 has moved"));
}

#[test]
fn tag_is_not_set_while_a_release_would_overwrite_it() {
    let set_tag = |fixture: &mut Fixture, tag: &str, wasm: &'static str| {
        fixture.execute_request(ControlRequest::PutModule { wasm: wasm.into() });
        let module = Some(hash_module(wasm.as_bytes()));
        let response =
            fixture.execute_request(ControlRequest::SetModuleTag { tag: tag.into(), module });
        format!("{response:?}")
    };
    let mut fixture = start_rollout(create_tag_release("new"));
    assert!(set_tag(&mut fixture, "stable", "fix").contains("rollout=1 is running"));
    for (tag, wasm) in [("other", "fix"), ("stable", "old")] {
        assert_eq!(set_tag(&mut fixture, tag, wasm), "Done");
    }
    fixture.send_step(DriverStep::Halt { reason: "traps".into() }).unwrap();
    assert!(set_tag(&mut fixture, "stable", "fix").contains("rollout=1 is halted"));
    fixture.send_command(0, RolloutCommand::Abort).unwrap();
    assert_eq!(set_tag(&mut fixture, "stable", "fix"), "Done");

    // The halted release can be resumed once the later one is rolled back.
    let mut fixture = start_rollout(create_tag_release("new"));
    fixture.send_step(DriverStep::Halt { reason: "traps".into() }).unwrap();
    fixture.execute_request(ControlRequest::PutModule { wasm: "newer".into() });
    complete_rollout(&mut fixture, "later", create_tag_release("newer"));
    assert!(set_tag(&mut fixture, "stable", "fix").contains("rollout=1 is halted"));
    fixture.send_command(0, RolloutCommand::Abort).unwrap();
    assert_eq!(set_tag(&mut fixture, "stable", "fix"), "Done");
}

#[test]
fn adopted_target_fills_no_stage_and_can_be_retracted() {
    let mut fixture = create_fixture();
    fixture.start_plan("key", create_plan()).unwrap();
    let (component, module) = ("c1.1.1".parse().unwrap(), ModuleHash([1; 32]));
    let target = Target { component, previous_incarnation: 1, previous_module: module, module };
    let adopted = TargetStatus::from_adopted_target(target);
    fixture.send_step(DriverStep::AddTargets(vec![adopted.clone()])).unwrap();
    fixture.add_targets(2).unwrap();
    let rollout = fixture.end_search(&[]);
    assert!(rollout.may_have_upgrades([adopted]));
    assert_eq!((rollout.get_batch_limit(), rollout.state), (1, RolloutState::Running));

    let retraction = DriverStep::RetractUpgrades(vec![(0, create_failure())]);
    let progress = fixture.send_step(retraction).unwrap().progress;
    assert_eq!((progress.skipped_count, progress.failed_count), (0, 1));
}
