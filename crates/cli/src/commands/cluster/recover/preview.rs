//! Describes what a forced recovery does, and what it can lose.

use serde_json::{Value, json};
use vatwork_types::recovery::{RecoveryPlan, ShardRecoveryPlan};

use crate::output::format_list;

pub fn create_report(plan: &RecoveryPlan, is_performed: bool) -> Value {
    json!({
        "is_performed": is_performed,
        "removed_nodes": plan.unremoved_nodes,
        "shards": plan.shards,
        "revokes_tokens": plan.has_lost_control_quorum(),
        "has_lost_lease_quorum": plan.has_lost_lease_quorum,
    })
}

/// One sentence on each line.
pub fn describe_plan(plan: &RecoveryPlan) -> Vec<String> {
    if plan.is_complete() {
        return vec![
            "Every shard has a majority of intact replicas, and no node is left to remove.".into(),
        ];
    }
    let nodes = format_list(&plan.unremoved_nodes);
    let shard_lines = plan.shards.iter().map(|(shard, shard_plan)| {
        let ShardRecoveryPlan { survivor, last_term, last_index } = shard_plan;
        format!("Shard {shard} restarts from the log of node {survivor}, which ends at term={last_term} index={last_index}.")
    });
    let consequences = [
        (!plan.unremoved_nodes.is_empty(), format!("These nodes are removed for ever, and their files stay unchanged: {nodes}.")),
        (
            !plan.shards.is_empty(),
            "Commits that those logs lack are lost, and those shards' sessions end. A shard that \
             lacks a commit which another has seen stays unavailable until `cluster replace-shards`."
                .into(),
        ),
        (
            plan.has_lost_control_quorum(),
            "Shard 0 is the control group, so every token is revoked. --config gets a new one. Give \
             each other client one with `token create --replaces ID`; `vatwork audit` has the IDs."
                .into(),
        ),
        (
            plan.has_lost_lease_quorum,
            format!("Nodes {nodes} can serve as a separate cluster. Make sure that they are stopped, and stay so."),
        ),
    ];
    let consequences =
        consequences.into_iter().filter_map(|(applies, line)| applies.then_some(line));
    shard_lines.chain(consequences).collect()
}
