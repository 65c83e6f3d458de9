//! Imports, interfaces and helpers that the tests share.

pub use test_objects::{
    bank::*,
    catalog::*,
    probe::{Action::*, *},
};
pub use vatwork_sdk::prelude::*;
pub use vatwork_testkit::*;

#[interface]
pub trait Counter {
    fn increment(&self, amount: u64) -> u64;
    fn get(&self) -> u64;
    fn reset(&self) -> u64;
}

#[interface]
pub trait Worker {
    fn get_history(&self) -> Vec<String>;
    fn process_job(&self, job: u32);
    fn call_peers(&self, quote_peer: ProbeRef, audit_peer: ProbeRef, arguments: AnyValue);
}

pub const NO_LABELS: [Label; 0] = [];

/// Enough iterations of [`Spin`] for a delivery to yield several times.
pub const SLOW_ITERATION_COUNT: u64 = 400_000;

/// A cluster whose fuel limit ends an infinite loop quickly, with probe `n` in shard `n + 1`.
pub fn create_probes<const COUNT: usize>() -> (TestCluster, [ProbeRef; COUNT]) {
    let mut config = KernelConfig::default();
    config.execution_limits.total_fuel = 200_000_000;
    let mut cluster = TestCluster::with_config(COUNT as u32, config);
    let probes = std::array::from_fn(|_| cluster.spawn("test_probe", &()));
    (cluster, probes)
}

pub fn encode_any(value: impl Data) -> AnyValue {
    AnyValue::new(&value)
}

#[track_caller]
pub fn get_reason<T>(outcome: Outcome<T>) -> Reason {
    outcome.err().expect("expected a rejection").get_reason().clone()
}

/// The incarnation that an `Upgraded` rejection names.
#[track_caller]
pub fn get_upgraded_incarnation<T>(outcome: Outcome<T>) -> Incarnation {
    match outcome.err() {
        Some(Rejection::OutcomeUnknown(ReasonChain {
            reason: Reason::Upgraded(marker), ..
        })) => marker.incarnation,
        rejection => panic!("expected Upgraded, got {rejection:?}"),
    }
}

#[track_caller]
pub fn assert_abandoned<T>(outcome: Outcome<T>, expected_incarnation: Incarnation) {
    match outcome.err() {
        Some(Rejection::Failed(ReasonChain { reason: Reason::Abandoned(marker), .. })) => {
            assert_eq!(marker.incarnation, expected_incarnation);
        }
        rejection => panic!("expected Abandoned, got {rejection:?}"),
    }
}

#[track_caller]
pub fn assert_contains(text: impl ToString, expected: &str) {
    let text = text.to_string();
    assert!(text.contains(expected), "{text:?} does not contain {expected:?}");
}

/// Drives probes.
pub trait ProbeDriver {
    fn run_actions<const COUNT: usize>(
        &mut self,
        probe: ProbeRef,
        actions: [Action; COUNT],
    ) -> AnyValue;
    /// A promise that `probe` created and decides, with its resolver stored under `key`.
    fn create_promise(&mut self, probe: ProbeRef, key: StorageKey) -> Promise<AnyValue>;
    /// Runs until idle, then drains the probe's observations.
    fn take_observations(&mut self, probe: ProbeRef) -> Vec<Observation>;
    fn take_labels(&mut self, probe: ProbeRef) -> Vec<Label>;
    /// The outcome of the probe's only observation.
    fn take_outcome(&mut self, probe: ProbeRef) -> Outcome<AnyValue>;
    /// Requests an upgrade whose `start` performs `actions`.
    fn start_probe_upgrade(
        &mut self,
        probe: ProbeRef,
        actions: Vec<Action>,
    ) -> Pending<UpgradeReport>;
}

impl ProbeDriver for TestCluster {
    #[track_caller]
    fn run_actions<const COUNT: usize>(
        &mut self,
        probe: ProbeRef,
        actions: [Action; COUNT],
    ) -> AnyValue {
        self.call(probe.run(actions.into())).unwrap()
    }

    fn create_promise(&mut self, probe: ProbeRef, key: StorageKey) -> Promise<AnyValue> {
        self.run_actions(probe, [CreatePromise(key)]).decode().unwrap()
    }

    fn take_observations(&mut self, probe: ProbeRef) -> Vec<Observation> {
        self.run_until_idle();
        self.call(probe.take_observations()).unwrap()
    }

    fn take_labels(&mut self, probe: ProbeRef) -> Vec<Label> {
        self.take_observations(probe).iter().map(|observation| observation.label).collect()
    }

    #[track_caller]
    fn take_outcome(&mut self, probe: ProbeRef) -> Outcome<AnyValue> {
        let [mut observation] = self.take_observations(probe).try_into().unwrap();
        observation.outcomes.pop().unwrap()
    }

    fn start_probe_upgrade(
        &mut self,
        probe: ProbeRef,
        actions: Vec<Action>,
    ) -> Pending<UpgradeReport> {
        self.start_upgrade(probe, "test_probe", &arguments! { actions: actions })
    }
}
