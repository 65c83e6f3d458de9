//! The stored state of rollouts, under repeated, late and invalid requests.

use vatwork_types::{
    RolloutId, ShardId,
    abi::{ModuleHash, Value},
    control::{ControlRequest, ControlResponse},
    request::Response,
    rollout::{
        PendingSearch, Rollout, RolloutPlan, RolloutRequest, RolloutResponse, RolloutState, Target,
        TargetOutcome::{self, Failed, Skipped, Upgraded},
        Transition,
    },
};

use crate::fixture::{Fixture, create_bootstrap};

const ROLLOUT: RolloutId = RolloutId(1);

fn create_plan() -> RolloutPlan {
    RolloutPlan {
        description: "test".into(),
        target_count: 6,
        arguments: Value::null(),
        allow_removed_methods: false,
        canary_count: 1,
        soak_duration_ms: 0,
        concurrency: 2,
        max_failure_count: 0,
        max_trap_count: 0,
    }
}

impl Fixture {
    /// Sends `request` twice, with a leader change in between, as a client's resend would.
    fn request_rollout(&mut self, request: RolloutRequest) -> Result<Rollout, String> {
        let request = ControlRequest::Rollout(request.into());
        let response = self.execute_request(request.clone());
        self.replace_leader();
        assert_eq!(self.execute_request(request), response);
        match response {
            Response::Control(response) => match *response {
                ControlResponse::Rollout(RolloutResponse::Rollout(rollout)) => Ok(*rollout),
                response => panic!("unexpected response={response:?}"),
            },
            response => Err(format!("{response:?}")),
        }
    }

    fn add_targets(&mut self, first_index: u32, count: usize) -> Result<Rollout, String> {
        let (component, module) = ("c1.1.1".parse().unwrap(), ModuleHash([1; 32]));
        let target = Target { component, previous_incarnation: 1, previous_module: module, module };
        let targets = vec![target; count];
        self.request_rollout(RolloutRequest::AddTargets { rollout: ROLLOUT, first_index, targets })
    }

    fn record_outcomes(
        &mut self,
        first_index: u32,
        outcomes: Vec<TargetOutcome>,
    ) -> Result<Rollout, String> {
        let rollout = ROLLOUT;
        self.request_rollout(RolloutRequest::RecordOutcomes { rollout, first_index, outcomes })
    }

    fn apply_transition(&mut self, revision: u64, transition: Transition) -> Rollout {
        let request = RolloutRequest::ApplyTransition { rollout: ROLLOUT, revision, transition };
        self.request_rollout(request).unwrap()
    }
}

fn start_rollout() -> Fixture {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 3));
    let request =
        RolloutRequest::Create { key: "key".into(), plan: create_plan(), pending_search: None };
    assert_eq!(fixture.request_rollout(request).unwrap().id, ROLLOUT);
    assert_eq!(fixture.add_targets(0, 4).unwrap().state, RolloutState::Planning);
    assert_eq!(fixture.add_targets(4, 2).unwrap().state, RolloutState::Running);
    fixture
}

#[test]
fn skipped_component_does_not_count_as_a_canary() {
    let mut fixture = start_rollout();
    let rollout = fixture.record_outcomes(0, vec![Skipped { cause: "terminated".into() }]).unwrap();
    assert_eq!((rollout.get_batch_size(), rollout.state), (1, RolloutState::Running));
    let rollout = fixture.record_outcomes(1, vec![Upgraded]).unwrap();
    assert_eq!(rollout.state, RolloutState::Soaking);
    assert_eq!(fixture.apply_transition(rollout.revision, Transition::EndSoak).get_batch_size(), 2);
}

#[test]
fn late_resume_does_not_end_a_later_halt() {
    let mut fixture = start_rollout();
    let (failure, resume) =
        (Failed { cause: "trap".into() }, Transition::Resume { trap_count: 0, loss_count: 0 });
    let revision = fixture.record_outcomes(0, vec![failure.clone()]).unwrap().revision;
    assert_eq!(fixture.apply_transition(revision, resume.clone()).state, RolloutState::Running);
    let halted = fixture.record_outcomes(1, vec![failure]).unwrap();
    assert!(matches!(halted.state, RolloutState::Halted { .. }));
    assert_eq!(fixture.apply_transition(revision, resume), halted);
}

#[test]
fn success_replaces_a_recorded_failure_but_not_the_reverse() {
    let mut fixture = start_rollout();
    let failure = Failed { cause: "trap".into() };
    fixture.record_outcomes(0, vec![failure.clone(), Upgraded]).unwrap();
    let progress = fixture.record_outcomes(0, vec![Upgraded, failure]).unwrap().progress;
    assert_eq!((progress.upgraded_count, progress.failed_count), (2, 0));
}

#[test]
fn failure_recorded_during_the_soak_halts_the_rollout() {
    let mut fixture = start_rollout();
    assert_eq!(fixture.record_outcomes(0, vec![Upgraded]).unwrap().state, RolloutState::Soaking);
    let halted = fixture.record_outcomes(1, vec![Failed { cause: "trap".into() }]).unwrap();
    assert!(matches!(halted.state, RolloutState::Halted { .. }), "{halted:?}");
    let resumed = fixture
        .apply_transition(halted.revision, Transition::Resume { trap_count: 0, loss_count: 0 });
    assert_eq!(resumed.state, RolloutState::Soaking);
}

#[test]
fn accepted_failure_replaced_by_a_success_does_not_raise_the_failure_limit() {
    let mut fixture = start_rollout();
    let failure = Failed { cause: "trap".into() };
    let halted = fixture.record_outcomes(0, vec![failure.clone()]).unwrap();
    fixture.apply_transition(halted.revision, Transition::Resume { trap_count: 0, loss_count: 0 });
    let soaking = fixture.record_outcomes(0, vec![Upgraded]).unwrap();
    fixture.apply_transition(soaking.revision, Transition::EndSoak);
    let rollout = fixture.record_outcomes(1, vec![failure]).unwrap();
    assert!(matches!(rollout.state, RolloutState::Halted { .. }), "{rollout:?}");
}

#[test]
fn batch_in_flight_is_recorded_without_ending_an_abort() {
    let mut fixture = start_rollout();
    fixture.apply_transition(0, Transition::Abort);
    let rollout = fixture.record_outcomes(0, vec![Upgraded]).unwrap();
    assert_eq!((rollout.progress.upgraded_count, rollout.state), (1, RolloutState::Aborted));
}

#[test]
fn invalid_requests_are_refused_and_change_nothing() {
    let mut fixture = start_rollout();
    let expected = fixture.request_rollout(RolloutRequest::Get { rollout: ROLLOUT });
    let plan = RolloutPlan { concurrency: 0, ..create_plan() };
    let (rollout, transition) = (ROLLOUT, Transition::Complete);
    let early_completion = RolloutRequest::ApplyTransition { rollout, revision: 1, transition };
    let long_failure = Failed { cause: "x".repeat(2000) };
    for (result, expected_cause) in [
        (fixture.add_targets(6, 1), "batch_size=1"),
        (fixture.record_outcomes(u32::MAX, vec![Upgraded]), "next_index=0"),
        (fixture.record_outcomes(0, vec![Upgraded; 7]), "limit=6"),
        (fixture.record_outcomes(0, vec![Upgraded, long_failure]), "length=2000"),
        (fixture.request_rollout(early_completion), "state=Running"),
        (
            fixture.request_rollout(RolloutRequest::Create {
                key: "k".into(),
                plan,
                pending_search: None,
            }),
            "concurrency",
        ),
    ] {
        assert!(result.as_ref().is_err_and(|error| error.contains(expected_cause)), "{result:?}");
    }
    assert_eq!(fixture.request_rollout(RolloutRequest::Get { rollout: ROLLOUT }), expected);
}

#[test]
fn rollout_completes_only_after_each_silent_shard_is_searched_and_its_targets_are_processed() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 3));
    let (plan, module) =
        (RolloutPlan { target_count: 1, canary_count: 0, ..create_plan() }, ModuleHash([1; 32]));
    let search =
        PendingSearch { shards: [2, 3].map(ShardId).into(), filter: Default::default(), module };
    fixture
        .request_rollout(RolloutRequest::Create {
            key: "key".into(),
            plan,
            pending_search: Some(search.into()),
        })
        .unwrap();
    fixture.add_targets(0, 1).unwrap();
    let mut rollout = fixture.record_outcomes(0, vec![Upgraded]).unwrap();
    let target = Target {
        component: "c2.1.1".parse().unwrap(),
        previous_incarnation: 1,
        previous_module: module,
        module,
    };
    // The second request is from a driver that has missed the first.
    for (shard, first_index, count, is_last, expected_count) in
        [(2, 1, 2, false, 3), (3, 1, 1, true, 3), (2, 3, 0, true, 3), (3, 3, 1, true, 4)]
    {
        let (revision, transition) = (rollout.revision, Transition::Complete);
        let completion = RolloutRequest::ApplyTransition { rollout: ROLLOUT, revision, transition };
        assert!(fixture.request_rollout(completion).unwrap_err().contains("Conflict"));
        let (shard, targets) = (ShardId(shard), vec![target; count]);
        let request = RolloutRequest::AddFoundTargets {
            rollout: ROLLOUT,
            shard,
            first_index,
            targets,
            is_last,
        };
        rollout = fixture.request_rollout(request).unwrap();
        assert_eq!(rollout.plan.target_count, expected_count);
        rollout = fixture.record_outcomes(0, vec![Upgraded; expected_count as usize]).unwrap();
    }
    assert_eq!(
        fixture.apply_transition(rollout.revision, Transition::Complete).state,
        RolloutState::Completed
    );
}
