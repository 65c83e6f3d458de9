//! A cluster whose work takes time, with bystanders that call for as long as an offence lasts.

use std::{
    cell::Cell,
    fmt::{Debug, Write},
    ops::RangeInclusive,
    rc::Rc,
    time::Duration,
};

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vatwork_abi::{
    ModuleHash, Value,
    codec::Slot,
    services::{Placement, SPAWN, Spawned},
};
use vatwork_native_engine::{NativeEngine, from_value};
use vatwork_types::{
    MonotonicTime, NodeId, ShardId,
    control::ControlRequest,
    request::Response,
    session::{Capability, SessionOperation},
};

use super::{
    BystanderReport, IsolationReport,
    bystanders::{Bystander, Bystanders},
    guest::{RUN, Script, Step, encode_script, encode_spawn, register_module},
    session::Session,
};
use crate::cluster::{Cluster, ClusterConfig, Delay, Timing};

/// Each node leads one shard and follows two.
pub const SHARD_COUNT: u32 = 4;
pub const OFFENDER_SHARD: u32 = 1;
/// Has the offender's remote targets.
pub const TARGET_SHARD: u32 = 2;
const LINK_MEGABITS_PER_S: u64 = 2500;
/// The time between two calls of a bystander.
const CALL_INTERVAL: Duration = Duration::from_millis(2);
const QUIET_DURATION: Duration = Duration::from_millis(200);
/// Bystanders go on for this long after an offence, whose garbage is collected meanwhile.
const CLEANUP_DURATION: Duration = Duration::from_millis(500);
/// For each stage of an offence at a scale of 1. Starving the offender is no isolation.
const STAGE_TIMEOUT: Duration = Duration::from_secs(10);

/// Names the stage of the offence that did not complete.
pub type StageResult<T = ()> = Result<T, String>;

pub struct Scenario {
    pub module: ModuleHash,
    /// A name of the offender's session, like all that this type takes and returns.
    pub spawner: Slot,
    cluster: Cluster,
    /// The offender's session is first.
    sessions: Vec<Session>,
    bystanders: Bystanders,
    progress_count: Rc<Cell<u64>>,
    random: ChaCha8Rng,
    scale: u64,
    variation: String,
    /// When the offence began, and the sum of the groups' terms then.
    start: Option<(MonotonicTime, u64)>,
    /// The request that [`Self::execute_call`] waits for, and its response.
    awaited_call: (u64, Option<Response>),
}

impl Scenario {
    pub fn start(seed: u64, scale: u64) -> Self {
        let (engine, progress_count) = (NativeEngine::default(), Rc::default());
        let module = register_module(&engine, Rc::clone(&progress_count));
        let wasm = engine.find_bytes(module).expect("the module is registered");
        let mut cluster = Cluster::new(ClusterConfig {
            seed,
            node_count: SHARD_COUNT,
            shard_count: SHARD_COUNT,
            replica_count: 3,
            timing: Timing {
                link: Delay::from_micros(200, 300),
                log_sync: Delay::from_micros(700, 1000),
                ..Timing::default()
            },
            configure_host: Box::new(|_| {}),
            create_engine: Box::new(move || Rc::new(engine.share_registry(0))),
        });
        cluster.limit_resources(LINK_MEGABITS_PER_S);
        cluster.wait_until_healthy();
        cluster
            .execute_control(NodeId(1), ControlRequest::PutModule { wasm })
            .expect("the module is valid");
        let session = Session::open(&mut cluster, ShardId(OFFENDER_SHARD), "offender");
        let mut scenario = Self {
            module,
            spawner: session.import_capability(&mut cluster, Capability::Spawner),
            cluster,
            sessions: vec![session],
            bystanders: Bystanders::default(),
            progress_count,
            random: ChaCha8Rng::seed_from_u64(seed),
            scale,
            variation: String::new(),
            start: None,
            awaited_call: (0, None),
        };
        scenario.add_standard_bystanders();
        scenario
    }

    fn add_standard_bystanders(&mut self) {
        let (own, target, other) = (OFFENDER_SHARD, TARGET_SHARD, SHARD_COUNT);
        for (name, shard) in [("same session", own), ("same session, remote", target)] {
            let root = self.spawn_component(shard).root;
            self.add_bystander(name, root, Vec::new());
        }
        for (name, session_shard, shard) in [
            ("same shard", own, own),
            ("target's shard", target, target),
            ("other shard", other, other),
            ("reverse channel", target, own),
        ] {
            self.add_bystander_with_session(name, session_shard, shard, |_, _| Vec::new());
        }
        self.add_bystander_with_session("same channel", own, own, |scenario, session| {
            vec![Step::Forward { target: scenario.spawn_for_session(session, target) }]
        });
        self.add_bystander_with_session("timer", own, own, |_, _| {
            vec![Step::Sleep { delay_us: 1000 }]
        });
    }

    /// The offender's session calls `target` with `script`.
    pub fn add_bystander(&mut self, name: &'static str, target: Slot, script: Script) {
        let report = BystanderReport { name, ..Default::default() };
        self.bystanders.members.push(Bystander { session_index: 0, target, script, report });
    }

    fn add_bystander_with_session(
        &mut self,
        name: &'static str,
        session_shard: u32,
        shard: u32,
        create_script: impl FnOnce(&mut Self, &Session) -> Script,
    ) {
        let session = Session::open(&mut self.cluster, ShardId(session_shard), name);
        let (target, script) =
            (self.spawn_for_session(&session, shard), create_script(self, &session));
        let (session_index, report) =
            (self.sessions.len(), BystanderReport { name, ..Default::default() });
        self.bystanders.members.push(Bystander { session_index, target, script, report });
        self.sessions.push(session);
    }

    fn spawn_for_session(&mut self, session: &Session, shard: u32) -> Slot {
        let identify = SessionOperation::Identify(self.spawn_component(shard).root.0);
        let Response::Identified(component) =
            self.sessions[0].execute_operation(&mut self.cluster, identify)
        else {
            panic!("cannot identify a new component");
        };
        session.import_capability(&mut self.cluster, Capability::Root(component))
    }

    /// Call this before [`Self::begin_offence`].
    pub fn spawn_component(&mut self, shard: u32) -> Spawned {
        let arguments = encode_spawn(self.module, Vec::new(), Placement::Shard(shard));
        let request_id = self.submit_call(self.spawner, SPAWN, arguments);
        match self.cluster.wait_for_response(request_id).0 {
            Response::Settled(Ok(value)) => from_value(&value),
            response => panic!("cannot spawn in shard={shard}: response={response:?}"),
        }
    }

    /// Returns the roots of `count` new components, which take the shards in turn.
    pub fn spawn_in_all_shards(&mut self, count: u64) -> Vec<Slot> {
        (0..count as u32).map(|index| self.spawn_component(1 + index % SHARD_COUNT).root).collect()
    }

    pub fn choose_value<T: Copy + Debug>(&mut self, name: &str, values: &[T]) -> T {
        let value = *values.choose(&mut self.random).expect("there are values");
        _ = write!(self.variation, "{name}={value:?} ");
        value
    }

    /// An amount of work, which the scale multiplies.
    pub fn choose_count(&mut self, name: &str, range: RangeInclusive<u64>) -> u64 {
        let count = self.random.random_range(range) * self.scale;
        self.choose_value(name, &[count])
    }

    pub fn set_link_bandwidth(&mut self, megabits_per_s: u64) {
        self.cluster.limit_resources(megabits_per_s);
    }

    /// Lets the work so far end, and forgets the latencies that it has caused.
    pub fn end_setup(&mut self) {
        self.run_for(CLEANUP_DURATION);
        for bystander in &mut self.bystanders.members {
            bystander.report.max_latency = Duration::ZERO;
        }
    }

    /// Measures the quiet latencies. Bystanders call from now on.
    pub fn begin_offence(&mut self) {
        self.run_for(QUIET_DURATION);
        self.bystanders.end_quiet_phase();
        self.start = Some((self.cluster.time, self.sum_terms()));
    }

    /// Cuts the power of the leader of `shard`. Its clients use their connections to another node.
    pub fn lose_leader(&mut self, shard: u32) {
        let lost_node = self.cluster.get_leader(ShardId(shard)).expect("the cluster is healthy");
        self.cluster.crash_node(lost_node);
        let standby_node = NodeId(lost_node.0 % SHARD_COUNT + 1);
        for session in self.sessions.iter_mut().filter(|session| session.node == lost_node) {
            session.node = standby_node;
        }
        self.cluster.move_connections(lost_node, standby_node);
    }

    pub fn submit_call(&mut self, target: Slot, method: &str, arguments: Value) -> u64 {
        self.sessions[0].submit_call(&mut self.cluster, target, method, arguments)
    }

    /// Repeats the call while it is shed, and returns whether it was fulfilled.
    pub fn execute_call(
        &mut self,
        target: Slot,
        method: &str,
        arguments: &Value,
    ) -> StageResult<bool> {
        let deadline = self.get_stage_deadline();
        self.awaited_call = (self.submit_call(target, method, arguments.clone()), None);
        while self.cluster.time < deadline {
            self.run_for(CALL_INTERVAL);
            match self.awaited_call.1.take() {
                Some(Response::Settled(outcome)) => return Ok(outcome.is_ok()),
                Some(_) => {
                    self.awaited_call.0 = self.submit_call(target, method, arguments.clone())
                }
                None => {}
            }
        }
        Err(format!("the offender's call of method={method} timed out"))
    }

    pub fn run_script(&mut self, target: Slot, script: Script) -> StageResult {
        let is_fulfilled = self.execute_call(target, RUN, &encode_script(script))?;
        assert!(is_fulfilled, "a script exceeded a limit: {}", self.variation);
        Ok(())
    }

    /// Waits until the offence has made `count` steps of progress beyond those already awaited.
    pub fn wait_for_progress(&mut self, stage: &str, count: u64) -> StageResult {
        let deadline = self.get_stage_deadline();
        while self.progress_count.get() < count {
            if self.cluster.time >= deadline {
                return Err(format!(
                    "stage={stage:?} timed out at {} of {count}",
                    self.progress_count.get()
                ));
            }
            self.run_for(CALL_INTERVAL);
        }
        self.progress_count.update(|total| total - count);
        Ok(())
    }

    fn get_stage_deadline(&self) -> MonotonicTime {
        self.cluster.time + STAGE_TIMEOUT * self.scale as u32
    }

    /// The bystanders call in turn, evenly spaced.
    pub fn run_for(&mut self, duration: Duration) {
        let (end_time, count) = (self.cluster.time + duration, self.bystanders.members.len());
        while self.cluster.time < end_time {
            for index in 0..count {
                let Bystander { session_index, target, script, .. } =
                    &self.bystanders.members[index];
                let arguments = encode_script(script.clone());
                let request_id = self.sessions[*session_index].submit_call(
                    &mut self.cluster,
                    *target,
                    RUN,
                    arguments,
                );
                self.bystanders.record_call(self.cluster.time, index, request_id);
                self.cluster.run_for(CALL_INTERVAL / count as u32);
            }
            self.collect_responses();
        }
    }

    fn collect_responses(&mut self) {
        let client = &mut self.cluster.client;
        client.take_acceptances();
        for (request_id, (response, latency)) in client.take_responses() {
            let was_refused = self.cluster.refused_request_ids.remove(&request_id);
            if !self.bystanders.record_response(request_id, &response, latency, was_refused)
                && request_id == self.awaited_call.0
            {
                self.awaited_call.1 = Some(response);
            }
        }
    }

    fn sum_terms(&self) -> u64 {
        let replicas = self.cluster.get_statuses().into_values().flat_map(|status| status.replicas);
        let mut terms = [0; SHARD_COUNT as usize + 1];
        for replica in replicas {
            let term = &mut terms[replica.shard.0 as usize];
            *term = replica.term.max(*term);
        }
        terms.iter().sum()
    }

    pub fn into_report(mut self, result: StageResult) -> IsolationReport {
        let (start_time, start_term_sum) = self.start.expect("the offence has begun");
        let duration = result.map(|()| self.cluster.time.duration_since(start_time));
        self.run_for(CLEANUP_DURATION);
        IsolationReport {
            election_count: self.sum_terms() - start_term_sum,
            longest_turn: self.cluster.longest_turn,
            variation: self.variation,
            duration,
            bystanders: self.bystanders.into_reports(self.cluster.time),
        }
    }
}

#[cfg(test)]
mod tests {
    use vatwork_abi::services::{TERMINATE, TerminateArguments};
    use vatwork_native_engine::to_value;

    use super::*;

    #[test]
    fn caller_that_does_depend_on_the_offender_is_reported_for_its_delay_and_its_failures() {
        let mut scenario = Scenario::start(1, 1);
        let Spawned { root, admin } = scenario.spawn_component(OFFENDER_SHARD);
        scenario.add_bystander("dependent", root, Vec::new());
        scenario.begin_offence();
        scenario.run_script(root, vec![Step::Compute { fuel: 200_000_000 }]).unwrap();
        let arguments = to_value(TerminateArguments { reason: "test".into() });
        assert_eq!(scenario.execute_call(admin, TERMINATE, &arguments), Ok(true));
        let result = scenario.wait_for_progress("nothing", 1);

        let report = scenario.into_report(result);
        let violations = report.list_violations().join("\n");
        for expected in
            ["timed out at 0 of 1", "dependent: refusal_count", "dependent: max_latency"]
        {
            assert!(violations.contains(expected), "expected={expected:?} {report:#}");
        }
        let latency = report.bystanders.last().unwrap().max_latency;
        assert!(latency >= Duration::from_millis(95), "simulated latency={latency:?}");
    }
}
