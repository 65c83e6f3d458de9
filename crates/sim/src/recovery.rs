//! The end of a run: faults stop, everything that is due must happen, and an operator then ends
//! every component and session, after which nothing may be left.

use std::time::Duration;

use vatwork_abi::{Value, services::*};
use vatwork_native_engine::to_value;
use vatwork_types::{
    ComponentId, Epoch, SessionId, ShardId, TraceId,
    control::ControlRequest,
    inspect::{ComponentStatus, ComponentSummary, Query, Report},
    request::{RequestBody, Response, ShardRequest},
    session::{Capability, Command, CommandId, SessionOperation},
    status::ReplicaSummary,
};

use crate::{
    cluster::{CONDITION_TIMEOUT, OPERATOR},
    faults::add_node,
    invariants::{
        audit_reference_counts, find_leak, find_replica_difference, list_stored_messages,
    },
    simulation::Simulation,
    workload::create_opening,
};

/// Longer than a kernel delays a commit, so a cluster that was idle at two consecutive checks has
/// committed everything.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long a cluster that has lost a disk gets to repair itself before an operator looks at it.
const OPERATOR_DELAY: Duration = Duration::from_secs(40);
const OPERATOR_SESSION_KEY: &str = "operator";

impl Simulation {
    /// Returns false if the faults exceeded the tolerance of a group, which rightly waits.
    pub fn recover_from_faults(&mut self) -> bool {
        tracing::debug!(time_us = self.workload.cluster.time.0, "faults stop");
        self.workload.modules.recorder.borrow_mut().are_faults_stopped = true;
        if !self.wait_for_repair() {
            tracing::info!("a group lost its majority");
            audit_reference_counts(&self.workload.cluster);
            return false;
        }
        self.wait_until_idle();
        let cluster = &self.workload.cluster;
        audit_reference_counts(cluster);
        self.workload.model.check_stored_messages(&list_stored_messages(cluster));
        self.check_components();
        self.record_statistics();
        true
    }

    pub fn tear_down(&mut self) {
        for component in self.workload.model.components.values_mut() {
            component.is_termination_requested = true;
        }
        let arguments = to_value(TerminateArguments { reason: "teardown".into() });
        let components = self.list_components().into_iter();
        self.call_admins(
            TERMINATE,
            components.map(|summary| (summary.component, arguments.clone())).collect(),
        );
        self.wait_until_idle();
        self.discard_dead_letters();
        self.close_sessions();

        let has_promise_cycle = self.workload.model.has_promise_cycle();
        self.workload
            .model
            .coverage
            .add_count("leak check includes promises", (!has_promise_cycle).into());
        self.wait_while(|simulation| find_leak(&simulation.workload.cluster, has_promise_cycle));
        self.wait_while(|simulation| find_replica_difference(&simulation.workload.cluster));
    }

    /// Waits while `find_obstacle` describes something that has yet to happen.
    fn wait_while(&mut self, mut find_obstacle: impl FnMut(&mut Self) -> Option<String>) {
        let deadline = self.workload.cluster.time + CONDITION_TIMEOUT;
        loop {
            self.faults.end_faults(&mut self.workload.cluster);
            self.advance_time(CHECK_INTERVAL);
            let Some(obstacle) = find_obstacle(self) else { return };
            let cluster = &self.workload.cluster;
            assert!(
                cluster.time < deadline,
                "no progress: {obstacle}\n{}",
                cluster.describe_state()
            );
        }
    }

    fn wait_for_repair(&mut self) -> bool {
        let mut operator_time = self.workload.cluster.time + OPERATOR_DELAY;
        let mut is_repairable = true;
        self.wait_while(|simulation| {
            let cluster = &simulation.workload.cluster;
            if cluster.is_healthy() {
                return None;
            }
            if cluster.time >= operator_time {
                operator_time = cluster.time + OPERATOR_DELAY;
                is_repairable = !simulation.has_lost_majority();
                simulation.vouch_for_disks();
                simulation.add_missing_node();
            }
            is_repairable.then(|| "the cluster is not healthy".into())
        });
        is_repairable
    }

    /// A group that is still replacing a replica after one fault may not survive a lost disk too.
    fn has_lost_majority(&self) -> bool {
        let (statuses, damaged_nodes) =
            (self.workload.cluster.get_statuses(), &self.faults.damaged_nodes);
        let mut replicas = statuses.values().flat_map(|status| &status.replicas);
        replicas.any(|ReplicaSummary { shard, voters, .. }| {
            let intact = voters
                .difference(damaged_nodes)
                .filter_map(|voter| statuses.get(voter))
                .filter(|status| status.replicas.iter().any(|replica| replica.shard == *shard));
            !voters.is_disjoint(damaged_nodes) && 2 * intact.count() <= voters.len()
        })
    }

    /// A replica that restarted waits for every other voter, so for ever if one was destroyed.
    fn vouch_for_disks(&mut self) {
        if self.faults.damaged_nodes.is_disjoint(&self.faults.retired_nodes) {
            return;
        }
        for (node, status) in self.workload.cluster.get_statuses() {
            self.workload.submit_control_request(ControlRequest::VouchForDisk {
                node,
                boot_id: status.boot_id,
            });
        }
    }

    /// A destroyed node cannot be replaced if every other candidate is draining or removed.
    fn add_missing_node(&mut self) {
        let map = self.workload.cluster.get_map();
        let eligible_count = map.nodes.len() - map.draining_nodes.union(&map.down_nodes).count();
        if eligible_count < map.replica_count as usize {
            add_node(&mut self.workload.cluster);
        }
    }

    fn wait_until_idle(&mut self) {
        let mut was_idle = false;
        self.wait_while(|simulation| {
            let obstacle = simulation.find_pending_work();
            let is_confirmed = std::mem::replace(&mut was_idle, obstacle.is_none());
            if obstacle.is_some() {
                simulation.resume_components();
            }
            obstacle.or((!is_confirmed).then(|| "idle for only one check".into()))
        });
    }

    fn find_pending_work(&self) -> Option<String> {
        let cluster = &self.workload.cluster;
        let replicas = cluster.get_statuses().into_values().flat_map(|status| status.replicas);
        let statistics: Vec<_> = replicas.filter_map(|replica| replica.statistics).collect();
        if statistics.len() + 1 != cluster.get_map().shards.len() {
            return Some("not every shard has one kernel".into());
        }
        let busy_shard = statistics.iter().find(|shard| {
            shard.queued_event_count + shard.outbox_row_count + shard.pending_sweep_count > 0
        });
        busy_shard
            .map(|statistics| format!("{statistics:?}"))
            .or_else(|| self.workload.find_outstanding_request())
            .or_else(|| self.workload.model.find_outstanding_delivery())
    }

    fn record_statistics(&mut self) {
        let replicas =
            self.workload.cluster.get_statuses().into_values().flat_map(|status| status.replicas);
        for statistics in replicas.filter_map(|replica| replica.statistics) {
            let coverage = &mut self.workload.model.coverage;
            coverage.add_count("throttled message", statistics.throttled_message_count);
            coverage.add_count("delayed rejection", statistics.delayed_rejection_count);
        }
    }

    /// Exactly the components that the model knows exist, with its incarnations and terminations.
    fn check_components(&mut self) {
        let summaries = self.list_components().into_iter();
        let mut actual: Vec<_> = summaries
            .map(|summary| {
                (summary.incarnation, matches!(summary.status, ComponentStatus::Terminated { .. }))
            })
            .collect();
        let components = self.workload.model.components.values();
        let mut expected: Vec<_> = components
            .map(|component| (component.incarnation, component.is_termination_requested))
            .collect();
        actual.sort_unstable();
        expected.sort_unstable();
        assert_eq!(actual, expected, "G6: wrong incarnations or terminations");
    }

    /// Performs `requests` concurrently, and returns their responses in the same order.
    fn execute_requests(&mut self, requests: Vec<RequestBody>) -> Vec<Response> {
        let node = self.workload.choose_node();
        let submit_request = |body| self.workload.cluster.submit_request(node, OPERATOR, body);
        let request_ids: Vec<_> = requests.into_iter().map(submit_request).collect();
        let deadline = self.workload.cluster.time + CONDITION_TIMEOUT;
        while !request_ids.iter().all(|id| self.workload.cluster.has_response(*id)) {
            let cluster = &mut self.workload.cluster;
            assert!(
                cluster.time < deadline,
                "no progress: a request\n{}",
                cluster.describe_state()
            );
            cluster.run_for(Duration::from_millis(10));
            self.check_client_timeout();
        }
        let cluster = &mut self.workload.cluster;
        let responses = request_ids.into_iter().map(|id| cluster.wait_for_response(id).0).collect();
        self.workload.check_progress();
        responses
    }

    fn execute_queries(&mut self, queries: impl Iterator<Item = (ShardId, Query)>) -> Vec<Report> {
        let requests =
            queries.map(|(shard, query)| RequestBody::Shard(shard, ShardRequest::Inspect(query)));
        let get_report = |response| match response {
            Response::Report(report) => *report,
            response => panic!("expected a report, but got response={response:?}"),
        };
        self.execute_requests(requests.collect()).into_iter().map(get_report).collect()
    }

    fn list_shards(&self) -> Vec<ShardId> {
        let map = self.workload.cluster.get_map();
        let formed = map.shards.iter().filter(|(_, placement)| !placement.is_forming());
        formed.map(|(shard, _)| *shard).filter(|shard| *shard != ShardId::CONTROL).collect()
    }

    fn list_components(&mut self) -> Vec<ComponentSummary> {
        let shards = self.list_shards().into_iter();
        let queries =
            shards.map(|shard| (shard, Query::Components { after: None, limit: u32::MAX }));
        let get_summaries = |report| match report {
            Report::Components(summaries) => summaries,
            report => panic!("expected components, but got report={report:?}"),
        };
        self.execute_queries(queries).into_iter().flat_map(get_summaries).collect()
    }

    fn open_sessions(&mut self, openings: Vec<RequestBody>) -> Vec<SessionId> {
        let get_session = |response| match response {
            Response::SessionOpened { session, .. } => session,
            response => panic!("expected a session, but got response={response:?}"),
        };
        self.execute_requests(openings).into_iter().map(get_session).collect()
    }

    /// Calls `method` of the `Admin` of each component, with its arguments.
    fn call_admins(&mut self, method: &str, calls: Vec<(ComponentId, Value)>) {
        if calls.is_empty() {
            return;
        }
        let session = self.open_sessions(vec![create_opening(ShardId(1), OPERATOR_SESSION_KEY)])[0];
        let imports = calls.iter().map(|(component, _)| {
            create_session_request(session, SessionOperation::Import(Capability::Admin(*component)))
        });
        let admins = self.execute_requests(imports.collect());
        let time_us = self.workload.cluster.time.0;
        let requests =
            admins.into_iter().zip(calls).enumerate().map(|(index, (admin, (_, arguments)))| {
                let Response::Imported(target) = admin else {
                    panic!("import got response={admin:?}")
                };
                let command = Command::Call {
                    target,
                    method: method.into(),
                    arguments,
                    names_promise: false,
                };
                let id = CommandId::Key(format!("{time_us}.{index}"));
                create_session_request(
                    session,
                    SessionOperation::Submit { id, trace: TraceId(0), command },
                )
            });
        self.execute_requests(requests.collect());
    }

    fn resume_components(&mut self) {
        let summaries = self.list_components().into_iter();
        let suspended =
            summaries.filter(|summary| matches!(summary.status, ComponentStatus::Suspended { .. }));
        self.call_admins(
            RESUME,
            suspended.map(|summary| (summary.component, Value::null())).collect(),
        );
    }

    fn discard_dead_letters(&mut self) {
        let shard_owned = self.list_shards().into_iter().map(|shard| ComponentId {
            shard,
            epoch: Epoch(0),
            counter: 0,
        });
        let summaries = self.list_components().into_iter();
        let components: Vec<_> =
            summaries.map(|summary| summary.component).chain(shard_owned).collect();
        let requests = components.iter().map(|&component| {
            let query = Query::DeadLetters { component, after: None, limit: u32::MAX };
            RequestBody::Shard(component.shard, ShardRequest::Inspect(query))
        });
        let mut calls = Vec::new();
        for (response, component) in
            self.execute_requests(requests.collect()).into_iter().zip(components)
        {
            if let Response::Report(report) = response
                && let Report::DeadLetters(letters) = *report
            {
                let sequences = letters.into_iter().map(|letter| letter.sequence);
                calls.extend(
                    sequences
                        .map(|sequence| (component, to_value(DeadLetterArguments { sequence }))),
                );
            }
        }
        self.call_admins(DISCARD_DEAD_LETTER, calls);
    }

    /// A delayed duplicate of `OpenSession` can have reopened a closed session, so this waits for
    /// the packets in transit and then opens each session before it closes it.
    fn close_sessions(&mut self) {
        self.workload.cancel_requests(|_| true);
        let cluster = &self.workload.cluster;
        let last_arrival_time = cluster.network.get_last_arrival_time().unwrap_or_default();
        self.advance_time(last_arrival_time.duration_since(cluster.time));
        let mut openings = self.workload.list_session_openings();
        openings.push(create_opening(ShardId(1), OPERATOR_SESSION_KEY));
        let sessions = self.open_sessions(openings).into_iter();
        self.advance_time(CHECK_INTERVAL);
        self.execute_requests(
            sessions
                .map(|session| create_session_request(session, SessionOperation::Close))
                .collect(),
        );
    }
}

fn create_session_request(session: SessionId, operation: SessionOperation) -> RequestBody {
    RequestBody::Shard(session.shard, ShardRequest::Session { session, operation })
}
