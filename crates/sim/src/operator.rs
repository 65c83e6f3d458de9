//! The blocking requests with which an operator inspects and ends a run.

use std::time::Duration;

use vatwork_abi::{
    Value,
    services::{DISCARD_DEAD_LETTER, DeadLetterArguments, RESUME, TERMINATE, TerminateArguments},
};
use vatwork_native_engine::to_value;
use vatwork_types::{
    ComponentId, Epoch, SessionId, ShardId, TraceId,
    inspect::{ComponentStatus, ComponentSummary, Query, Report},
    request::{RequestBody, Response, ShardRequest},
    session::{Capability, Command, CommandId, SessionOperation},
};

use crate::{
    cluster::{CONDITION_TIMEOUT, OPERATOR},
    recovery::CHECK_INTERVAL,
    scenario::LONG_IDLE_TIMEOUT_S,
    simulation::Simulation,
    workload::{create_opening, create_session_request},
};

impl Simulation {
    /// Performs `requests` concurrently, and returns their responses in the same order.
    pub fn execute_requests(&mut self, requests: Vec<RequestBody>) -> Vec<Response> {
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

    pub fn list_components(&mut self) -> Vec<ComponentSummary> {
        let shards = self.list_shards().into_iter();
        let queries =
            shards.map(|shard| (shard, Query::Components { after: None, limit: u32::MAX }));
        let get_summaries = |report| match report {
            Report::Components(summaries) => summaries,
            report => panic!("expected components, but got report={report:?}"),
        };
        let summaries = self.execute_queries(queries).into_iter().flat_map(get_summaries);
        // Epoch 0 names no component, but the owner of a shard's own dead letters.
        summaries.filter(|summary| summary.component.epoch != Epoch(0)).collect()
    }

    fn open_sessions(&mut self, openings: Vec<RequestBody>) -> Vec<SessionId> {
        let get_session = |response| match response {
            Response::SessionOpened { session, .. } => session,
            response => panic!("expected a session, but got response={response:?}"),
        };
        self.execute_requests(openings).into_iter().map(get_session).collect()
    }

    /// Calls `method` of the `Admin` of each component, with its arguments.
    pub fn call_admins(&mut self, method: &str, calls: Vec<(ComponentId, Value)>) {
        if calls.is_empty() {
            return;
        }
        let session = self.open_sessions(vec![create_operator_opening()])[0];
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

    pub fn resume_components(&mut self) {
        let summaries = self.list_components().into_iter();
        let suspended =
            summaries.filter(|summary| matches!(summary.status, ComponentStatus::Suspended { .. }));
        self.call_admins(
            RESUME,
            suspended.map(|summary| (summary.component, Value::null())).collect(),
        );
    }

    /// Terminates each component that waits for a join, its quota or the target of its last messages. In a random program
    /// each can last for ever.
    pub fn terminate_blocked_components(&mut self) {
        let summaries = self.list_components().into_iter();
        let mut calls = Vec::new();
        for ComponentSummary { component, wait, .. } in
            summaries.filter(|summary| summary.queued_event_count > 0 || summary.wait.is_some())
        {
            let has_wait = |prefix| wait.as_ref().is_some_and(|wait| wait.starts_with(prefix));
            let termination =
                (component, to_value(TerminateArguments { reason: "blocked".into() }));
            if has_wait("the target of a saved message") {
                calls.push(termination);
                continue;
            }
            let queries = [
                Query::Component { component },
                Query::Logs { component, after: None, limit: 1 },
                Query::Queue { component, cursor: Vec::new(), includes_arguments: false },
            ];
            let reports =
                self.execute_queries(queries.into_iter().map(|query| (component.shard, query)));
            let [Report::Component(details), Report::Logs(records), Report::Queue(queue)] =
                &reports[..]
            else {
                panic!("expected a component, its log and its queue, but got reports={reports:?}");
            };
            tracing::debug!(summary = ?details.summary, wait = details.wait, "a component has queued events");
            let is_at_quota = has_wait("its storage quota");
            if !is_at_quota && !has_wait("the incomplete join") {
                continue;
            }
            if !self.workload.has_lost_commits {
                let actor = self
                    .workload
                    .modules
                    .recorder
                    .borrow()
                    .get_logging_component(&records[0].message);
                let model = &mut self.workload.model;
                assert!(
                    if is_at_quota {
                        model.quota_bytes.is_some()
                    } else {
                        model.has_pending_join(actor)
                    },
                    "component={component} has no cause to wait, but {details:?}"
                );
                if queue.poison_event.is_none() && model.has_outstanding_timer_or_message(actor) {
                    continue;
                }
                model.get_component_mut(actor).is_termination_requested = true;
            }
            calls.push(termination);
        }
        self.call_admins(TERMINATE, calls);
    }

    /// Discards one page for each component, and returns how many that was in all.
    pub fn discard_dead_letters(&mut self) -> usize {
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
        let call_count = calls.len();
        self.call_admins(DISCARD_DEAD_LETTER, calls);
        call_count
    }

    /// A delayed duplicate of `OpenSession` can have reopened a closed session, so this waits for
    /// the packets in transit and then opens each session before it closes it.
    pub fn close_sessions(&mut self) {
        let mut openings = self.workload.disconnect_sessions();
        let cluster = &self.workload.cluster;
        let last_arrival_time = cluster.network.get_last_arrival_time().unwrap_or_default();
        self.advance_time(last_arrival_time.duration_since(cluster.time));
        openings.push(create_operator_opening());
        let sessions = self.open_sessions(openings).into_iter();
        self.advance_time(CHECK_INTERVAL);
        self.execute_requests(
            sessions
                .map(|session| create_session_request(session, SessionOperation::Close))
                .collect(),
        );
        self.discard_keys_of_ended_sessions();
    }

    /// A restore or a forced recovery leaves the sessions that have idempotency keys.
    fn discard_keys_of_ended_sessions(&mut self) {
        let shards = self.list_shards().into_iter();
        let queries = shards.map(|shard| (shard, Query::Sessions { after: None, limit: u32::MAX }));
        let get_summaries = |report| match report {
            Report::Sessions(summaries) => summaries,
            report => panic!("expected sessions, but got report={report:?}"),
        };
        let operation = SessionOperation::ForceClose { discards_keys: true };
        let requests = (self.execute_queries(queries).into_iter().flat_map(get_summaries))
            .filter(|summary| summary.has_ended && summary.result_count > 0)
            .map(|summary| create_session_request(summary.session, operation.clone()));
        self.execute_requests(requests.collect());
    }
}

fn create_operator_opening() -> RequestBody {
    create_opening(ShardId(1), "operator", LONG_IDLE_TIMEOUT_S, false)
}
