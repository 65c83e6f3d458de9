//! The components that earlier releases of a module have upgraded without completing.

use std::collections::HashMap;

use vatwork_client::{Operator, Result};
use vatwork_types::{
    ComponentId, RolloutId,
    rollout::{Rollout, RolloutState, Target},
};

/// The targets of unfinished releases of the module of `rollout` that may be upgraded, that no later release has
/// completed with, and whose previous module `rollout` selects.
pub async fn list_earlier_canaries(
    operator: &Operator,
    rollout: &Rollout,
) -> Result<HashMap<ComponentId, Target>> {
    // A dry run has no ID, and follows every stored rollout.
    let has_id = rollout.id != RolloutId::default();
    let mut canaries = HashMap::new();
    for earlier in operator.list_rollouts().await? {
        let is_completed = earlier.state == RolloutState::Completed;
        if (has_id && earlier.id >= rollout.id)
            || earlier.plan.module != rollout.plan.module
            || (is_completed && canaries.is_empty())
        {
            continue;
        }
        for status in operator.list_rollout_targets(earlier.id).await? {
            let may_be_upgraded = match status.outcome {
                None => earlier.progress.has_unrecorded_requests,
                Some(_) => !status.is_ignored(),
            };
            let Target { component, previous_module, .. } = status.target;
            if may_be_upgraded && is_completed {
                canaries.remove(&component);
            } else if may_be_upgraded && previous_module.to_string().starts_with(&rollout.plan.from)
            {
                canaries.insert(component, status.target);
            }
        }
    }
    Ok(canaries)
}
