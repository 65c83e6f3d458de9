//! The requests of `vatwork cluster recover`.

use std::{collections::BTreeSet, time::Duration};

use vatwork_types::{
    NodeId, TokenId,
    control::{ClientChoice, ControlRequest, ControlResponse},
    recovery::RecoveryPlan,
    request::{Principal, RequestError},
};

use super::{CONDITION_TIMEOUT, Cluster, OPERATOR, create_operator_record};

/// The holder of the private key of the node that accepts the request.
pub const KEY_HOLDER: Principal = Principal { token: TokenId::NODE, ..OPERATOR };
/// Above the ID of any token that a test or a workload creates.
const RENEWED_TOKEN_STEP: u64 = 1000;

impl Cluster {
    #[track_caller]
    pub fn preview_recovery(
        &mut self,
        node: NodeId,
        lost_nodes: &BTreeSet<NodeId>,
    ) -> Result<RecoveryPlan, RequestError> {
        let request = ControlRequest::PreviewRecovery { lost_nodes: lost_nodes.clone() };
        match self.execute_control_as(KEY_HOLDER, node, request)? {
            Some(ControlResponse::RecoveryPlan(plan)) => Ok(*plan),
            response => panic!("unexpected response={response:?}"),
        }
    }

    /// One round of the command. Returns the plan that it began with.
    #[track_caller]
    pub fn advance_recovery(
        &mut self,
        node: NodeId,
        lost_nodes: &BTreeSet<NodeId>,
    ) -> Result<RecoveryPlan, RequestError> {
        let plan = self.preview_recovery(node, lost_nodes)?;
        let token = self.client.operator_token.unwrap_or(OPERATOR.token);
        let map = self.processes[&node].map.as_ref();
        if map.is_some_and(|map| map.revoked_tokens.contains(&token))
            && !plan.has_lost_control_quorum()
        {
            let (client, token) =
                (ClientChoice::Replaces(token), TokenId(token.0 + RENEWED_TOKEN_STEP));
            let request =
                ControlRequest::PutToken { token, record: create_operator_record(), client };
            self.execute_control_as(KEY_HOLDER, node, request)?;
            self.client.operator_token = Some(token);
        }
        if plan.needs_start {
            let request = ControlRequest::StartRecovery {
                lost_nodes: lost_nodes.clone(),
                ticket: plan.ticket.clone(),
            };
            self.execute_control_as(KEY_HOLDER, node, request)?;
        }
        Ok(plan)
    }

    /// Returns the first plan once the recovery is complete, or the refusal to start it.
    #[track_caller]
    pub fn recover_cluster(
        &mut self,
        node: NodeId,
        lost_nodes: &BTreeSet<NodeId>,
    ) -> Result<RecoveryPlan, RequestError> {
        let first_plan = self.advance_recovery(node, lost_nodes)?;
        let deadline = self.time + CONDITION_TIMEOUT;
        while let result = self.advance_recovery(node, lost_nodes)
            && !result.as_ref().is_ok_and(RecoveryPlan::is_complete)
        {
            assert!(self.time < deadline, "no progress: {result:?}\n{}", self.describe_state());
            self.run_for(Duration::from_millis(200));
        }
        Ok(first_plan)
    }
}
