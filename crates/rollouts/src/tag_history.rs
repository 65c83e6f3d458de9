//! The components and modules of a tag's earlier rollouts. A component does not record the tag that chose its module.

use std::collections::HashSet;

use vatwork_abi::ModuleHash;
use vatwork_client::{Operator, Result};
use vatwork_types::{ComponentId, inspect::ComponentSummary, rollout::Rollout};

pub struct TagHistory(Vec<Rollout>);

impl TagHistory {
    /// Loads the other rollouts of the tag of `rollout`.
    pub async fn load(operator: &Operator, rollout: &Rollout) -> Result<Self> {
        let mut rollouts = operator.list_rollouts().await?;
        rollouts.retain(|other| other.id != rollout.id && other.plan.tag == rollout.plan.tag);
        Ok(Self(rollouts))
    }

    pub fn list_modules(&self) -> HashSet<ModuleHash> {
        self.0.iter().flat_map(iter_modules).collect()
    }

    /// Those of `summaries` that were targets of these rollouts, and run the module from before or after one of them.
    pub async fn find_members(
        &self,
        operator: &Operator,
        summaries: &[ComponentSummary],
    ) -> Result<HashSet<ComponentId>> {
        let candidates: HashSet<_> =
            summaries.iter().map(|summary| (summary.component, summary.module)).collect();
        let modules: HashSet<_> = summaries.iter().map(|summary| summary.module).collect();
        let mut members = HashSet::new();
        for rollout in &self.0 {
            if !iter_modules(rollout).any(|module| modules.contains(&module)) {
                continue;
            }
            let statuses = operator.list_rollout_targets(rollout.id).await?;
            for target in statuses.into_iter().map(|status| status.target) {
                let is_running = |module| candidates.contains(&(target.component, module));
                if is_running(target.previous_module) || is_running(target.module) {
                    members.insert(target.component);
                }
            }
        }
        Ok(members)
    }
}

fn iter_modules(rollout: &Rollout) -> impl Iterator<Item = ModuleHash> {
    let tag_moves = rollout.tag_move.into_iter();
    tag_moves
        .flat_map(|tag_move| [tag_move.previous_module, tag_move.module])
        .chain(rollout.plan.module)
}
