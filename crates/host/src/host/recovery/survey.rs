//! Asks every node for its logs, without the control group.

use std::{collections::BTreeSet, time::Duration};

use vatwork_control::{ControlPlan, NodeAnswer, ReplicaLog, Survey};
use vatwork_replication::get_history_number;
use vatwork_types::{NodeId, Now, request::Request, status::ReplicaRole};

use crate::{Host, count_ticks, wire::PeerMessage};

/// A node that is reported down gets this long to answer, and any other [`MAX_TICK_COUNT`].
const MIN_TICK_COUNT: u32 = count_ticks(Duration::from_millis(900));
const MAX_TICK_COUNT: u32 = count_ticks(Duration::from_secs(3));
const RESEND_TICK_COUNT: u32 = 2;

pub(super) struct OpenSurvey {
    nonce: u64,
    tick_count: u32,
    survey: Survey,
    /// The requests that arrived before the survey began.
    pub requests: Vec<Request>,
}

impl Host {
    pub(super) fn open_survey(&mut self, now: Now, requests: Vec<Request>) {
        self.map_cache.store_map();
        let nonce = self.config.boot_id.wrapping_add(now.monotonic.0);
        let open_survey = OpenSurvey { nonce, tick_count: 0, survey: Survey::default(), requests };
        self.recovery.open_survey = Some(open_survey);
    }

    /// Returns the answers and their requests once no further answer is expected.
    pub(super) fn advance_survey(&mut self) -> Option<(Survey, Vec<Request>)> {
        let (own_node, map) = (self.config.node, self.map_cache.get_map().clone());
        let nodes = map.nodes.keys().copied().filter(|&node| !self.is_removed(node));
        let mut missing_nodes = BTreeSet::from_iter(nodes.filter(|&node| node != own_node));
        let control_plan = self.recovery.stored_plan.get_plan().cloned();
        let OpenSurvey { nonce, tick_count, survey, .. } = self.recovery.open_survey.as_mut()?;
        missing_nodes.retain(|node| !survey.0.contains_key(node));
        let is_finished = missing_nodes.is_empty()
            || *tick_count >= MAX_TICK_COUNT
            || (*tick_count >= MIN_TICK_COUNT
                && missing_nodes.iter().all(|&node| self.peers.is_down(node)));
        if !is_finished {
            let query = PeerMessage::SurveyQuery { nonce: *nonce, control_plan };
            for node in
                missing_nodes.into_iter().filter(|_| tick_count.is_multiple_of(RESEND_TICK_COUNT))
            {
                self.peers.expect_reply(node);
                self.peers.send_message(node, &query);
            }
            *tick_count += 1;
            return None;
        }
        let OpenSurvey { mut survey, requests, .. } = self.recovery.open_survey.take()?;
        survey.0.retain(|&node, _| map.nodes.contains_key(&node) && !self.is_removed(node));
        survey.0.insert(own_node, self.create_survey_answer());
        Some((survey, requests))
    }

    pub(in crate::host) fn answer_survey_query(
        &mut self,
        now: Now,
        peer: NodeId,
        nonce: u64,
        control_plan: Option<ControlPlan>,
    ) {
        control_plan.iter().for_each(|plan| self.merge_control_plan(now, plan));
        if self.map_cache.has_stored_map() {
            self.map_cache.store_map();
        }
        let answer = Box::new(self.create_survey_answer());
        self.peers.send_message(peer, &PeerMessage::SurveyAnswer { nonce, answer });
    }

    pub(in crate::host) fn handle_survey_answer(
        &mut self,
        now: Now,
        peer: NodeId,
        nonce: u64,
        answer: NodeAnswer,
    ) {
        answer.control_plan.iter().for_each(|plan| self.merge_control_plan(now, plan));
        if let Some(open_survey) = &mut self.recovery.open_survey
            && open_survey.nonce == nonce
        {
            open_survey.survey.0.insert(peer, answer);
        }
    }

    fn create_survey_answer(&mut self) -> NodeAnswer {
        let mut summary = self.workers.get_summary();
        // A wiped founder lists the initial voters until a peer refuses its bootstrap, but has no log.
        summary.replicas.retain(|replica| replica.role != ReplicaRole::Bootstrapping);
        let replicas = summary.replicas.into_iter().map(|replica| {
            let log = ReplicaLog {
                history_number: get_history_number(replica.term),
                last_term: replica.last_term,
                last_index: replica.last_index,
                voters: replica.voters,
                leader: replica.leader,
                has_state: replica.has_state,
                is_incomplete: replica.is_log_incomplete,
                awaited_nodes: summary.awaited_nodes.remove(&replica.shard).unwrap_or_default(),
            };
            (replica.shard, log)
        });
        NodeAnswer {
            run_id: self.get_run_id(),
            map_version: self.map_cache.poll_durable_version().min(summary.map_version),
            control_plan: self.recovery.stored_plan.get_durable_plan().cloned(),
            replicas: replicas.collect(),
        }
    }
}
