//! The requests of `vatwork cluster recover` and `vatwork cluster grow`.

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
        if !plan.has_lost_control_quorum() {
            self.renew_revoked_token(node)?;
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

    #[track_caller]
    fn renew_revoked_token(&mut self, node: NodeId) -> Result<(), RequestError> {
        let token = self.client.operator_token.unwrap_or(OPERATOR.token);
        let map = self.processes[&node].map.as_ref();
        if map.is_some_and(|map| map.revoked_tokens.contains(&token)) {
            let (client, token) =
                (ClientChoice::Replaces(token), TokenId(token.0 + RENEWED_TOKEN_STEP));
            let request = ControlRequest::PutToken {
                token,
                record: create_operator_record(),
                client,
                lifetime_ms: None,
            };
            self.execute_control_as(KEY_HOLDER, node, request)?;
            self.client.operator_token = Some(token);
        }
        Ok(())
    }

    /// If the cluster has one node and another one runs, admits that and renews the operator's token.
    #[track_caller]
    pub fn admit_second_node(&mut self) {
        let map = self.get_map();
        let is_waiting =
            |node: &NodeId| map.must_wait_for_admission(*node) && !map.removed_nodes.contains(node);
        if !self.processes.keys().any(is_waiting) {
            return;
        }
        let (node, deadline) = (*map.nodes.keys().next().unwrap(), self.time + CONDITION_TIMEOUT);
        while let Err(error) =
            self.execute_control_as(KEY_HOLDER, node, ControlRequest::AdmitSecondNode)
        {
            assert!(self.time < deadline, "{error}\n{}", self.describe_state());
            self.run_for(Duration::from_millis(200));
        }
        self.wait_until(|cluster| cluster.get_map().nodes.len() > 1);
        self.renew_revoked_token(node).expect("the control group has a leader");
    }

    /// Returns the first plan once the recovery is complete and any replacement may join, or the
    /// refusal to start it.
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
        self.admit_second_node();
        Ok(first_plan)
    }
}
