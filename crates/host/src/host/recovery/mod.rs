//! A node's part in a forced recovery. It plans from a fresh survey for each request of an operator,
//! surveys for the control group that it leads, and forces the replicas that the map names.

mod control_plan;
mod survey;

use std::{collections::BTreeSet, mem, sync::Arc};

use vatwork_control::{ControlPlan, Survey};
use vatwork_storage::LogStore;
use vatwork_types::{
    NodeId, Now, ShardId, TokenId,
    control::{ControlRequest, ControlResponse},
    overload::Cause,
    recovery::{NodeRemoval, RecoveryPlan, RecoveryTicket},
    request::{Request, RequestBody, RequestError, Response},
};

use self::{control_plan::StoredPlan, survey::OpenSurvey};
use super::Host;
use crate::{StartError, routes::Target, wire::LeaderInput, worker::Command};

/// How long after its preview a `StartRecovery` is accepted.
const TICKET_DURATION_MS: u64 = 10_000;
const MAX_WAITING_REQUEST_COUNT: usize = 64;

pub(super) struct Recovery {
    stored_plan: StoredPlan,
    open_survey: Option<OpenSurvey>,
    /// They are answered from the next survey.
    waiting_requests: Vec<Request>,
}

impl Recovery {
    pub(super) fn open(log: Arc<dyn LogStore>) -> Result<Self, StartError> {
        let stored_plan = StoredPlan::open(log)?;
        Ok(Self { stored_plan, open_survey: None, waiting_requests: Vec::new() })
    }

    /// Discards the answers so far. Their requests wait for the next survey.
    pub(super) fn cancel_survey(&mut self) {
        self.waiting_requests
            .extend(self.open_survey.take().into_iter().flat_map(|survey| survey.requests));
    }
}

impl Host {
    /// Takes a `PreviewRecovery`, or a `StartRecovery` with a ticket of this process.
    pub(super) fn enqueue_recovery_request(
        &mut self,
        request: Request,
    ) -> Result<(), RequestError> {
        let requests = &mut self.recovery.waiting_requests;
        requests.retain(|other| other.reply_to != request.reply_to);
        if !self.map_cache.has_stored_map() || requests.len() >= MAX_WAITING_REQUEST_COUNT {
            return Err(RequestError::from_overload(Cause::NotReady, 1000));
        }
        requests.push(request);
        Ok(())
    }

    pub(super) fn handle_recovery_tick(&mut self, now: Now) {
        let map = self.map_cache.get_map().clone();
        for (&shard, recovery) in &map.pending_recoveries {
            if recovery.survivor == Some((self.config.node, self.get_run_id())) {
                let history_number = map.get_history_number(shard);
                self.workers.send_command(
                    now,
                    shard,
                    Command::ForceReplica { shard, history_number },
                );
            }
        }
        if self.recovery.open_survey.is_none() && self.needs_survey() {
            let requests = mem::take(&mut self.recovery.waiting_requests);
            self.open_survey(now, requests);
        }
        let Some((survey, requests)) = self.advance_survey() else { return };
        // An answer's packet has made this node request the newer map.
        if self.has_peer_with_newer_map(survey.0.keys()) {
            return self.recovery.waiting_requests.extend(requests);
        }
        self.advance_control_plan(now, &survey);
        for request in requests {
            let reply_to = request.reply_to;
            match self.execute_recovery_request(now, &survey, request) {
                Ok(None) => {}
                Ok(Some(response)) => self.send_response(now, reply_to, response),
                Err(error) => self.send_response(now, reply_to, Response::Refused(error)),
            }
        }
        self.workers.send_command(now, ShardId::CONTROL, Command::DeliverSurvey(survey));
    }

    fn needs_survey(&self) -> bool {
        let has_control_plan = self.recovery.stored_plan.get_plan().is_some();
        let is_control_leader = || self.routes.get_target(ShardId::CONTROL) == Target::Local;
        !self.recovery.waiting_requests.is_empty()
            || (has_control_plan && self.map_cache.has_stored_map() && self.has_control_replica())
            || (!self.map_cache.get_map().pending_recoveries.is_empty() && is_control_leader())
    }

    /// `None` means that the control group responds.
    fn execute_recovery_request(
        &mut self,
        now: Now,
        survey: &Survey,
        request: Request,
    ) -> Result<Option<Response>, RequestError> {
        let (lost_nodes, ticket) = match &request.body {
            RequestBody::Control(ControlRequest::StartRecovery { lost_nodes, ticket }) => {
                (lost_nodes, ticket)
            }
            RequestBody::Control(ControlRequest::PreviewRecovery { lost_nodes }) => {
                let plan = Box::new(self.plan_recovery(now, survey, lost_nodes)?);
                return Ok(Some(ControlResponse::RecoveryPlan(plan).into()));
            }
            body => unreachable!("body={body:?} is no recovery request"),
        };
        self.check_expiry(now, ticket.expiry_uptime_ms)?;
        let plan = self.plan_recovery(now, survey, lost_nodes)?;
        let map = self.map_cache.get_map();
        if !plan.ticket.shards.is_subset(&ticket.shards) {
            let message = "more shards need a recovery than the preview showed".to_owned();
            return Err(RequestError::Conflict { message });
        }
        if !plan.needs_start {
            return Ok(Some(Response::Done));
        }
        if !plan.has_lost_control_quorum() {
            let numbers =
                plan.shards.into_keys().map(|shard| (shard, map.get_history_number(shard)));
            let body = RequestBody::Control(ControlRequest::RemoveLostNodes(NodeRemoval {
                lost_nodes: plan.unremoved_nodes,
                excused_nodes: plan.silent_nodes,
                shards: numbers.collect(),
            }));
            self.route_input(
                now,
                ShardId::CONTROL,
                LeaderInput::Request(Request { body, ..request }),
            );
            return Ok(None);
        }
        // Any token may have been revoked in the lost commits.
        if request.principal.token != TokenId::NODE {
            let message = "the recovery of the control group requires a node's private key".into();
            return Err(RequestError::PermissionDenied { message });
        }
        let history_number = survey.get_next_history_number(map, ShardId::CONTROL);
        self.merge_control_plan(
            now,
            &ControlPlan { lost_nodes: plan.unremoved_nodes, history_number },
        );
        self.open_survey(now, Vec::new());
        Ok(Some(Response::Done))
    }

    fn plan_recovery(
        &self,
        now: Now,
        survey: &Survey,
        lost_nodes: &BTreeSet<NodeId>,
    ) -> Result<RecoveryPlan, RequestError> {
        let control_plan = self.recovery.stored_plan.get_plan();
        let declared_nodes = control_plan.map(|plan| plan.lost_nodes.clone()).unwrap_or_default();
        let mut plan = survey
            .plan_recovery(self.map_cache.get_map(), &(lost_nodes | &declared_nodes))
            .map_err(|error| RequestError::Conflict { message: error.to_string() })?;
        plan.needs_start &=
            control_plan.is_none() || !plan.unremoved_nodes.is_subset(&declared_nodes);
        plan.ticket = RecoveryTicket {
            node: self.config.node,
            boot_id: self.config.boot_id,
            expiry_uptime_ms: self.get_uptime_ms(now) + TICKET_DURATION_MS,
            shards: plan.shards.keys().copied().collect(),
        };
        Ok(plan)
    }
}
