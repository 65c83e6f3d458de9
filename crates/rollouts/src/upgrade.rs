//! Upgrades one target, and tells a rollout's upgrades from others.

use std::collections::HashSet;

use parking_lot::Mutex;
use vatwork_abi::{
    Incarnation, ModuleHash,
    services::{ServiceError, UpgradeOptions, UpgradeReport},
};
use vatwork_client::{EncodedArguments, Error, Operator, Result};
use vatwork_types::{
    ComponentId,
    inspect::{TargetState, UpgradeRecord},
    request::RequestError,
    rollout::{RolloutPlan, Target, TargetOutcome, TargetStatus, truncate_text},
};

/// The incarnation that the upgrade of `target` starts.
pub fn get_new_incarnation(target: &Target) -> (ComponentId, Incarnation) {
    (target.component, target.previous_incarnation + 1)
}

/// The record of the upgrade that `target` describes, whoever requested it. `state` is of [`get_new_incarnation`].
pub fn find_upgrade<'a>(target: &Target, state: &'a TargetState) -> Option<&'a UpgradeRecord> {
    state.start.as_ref().filter(|record| record.module == target.module)
}

/// Whether the rollout with the upgrade key `key` has upgraded or adopted the target, even if it has not recorded that.
pub fn is_upgraded_by(key: &str, status: &TargetStatus, state: &TargetState) -> bool {
    let record = find_upgrade(&status.target, state);
    state.incarnation > status.target.previous_incarnation
        && (status.has_upgrade() || record.is_some_and(|record| record.key.as_deref() == Some(key)))
}

/// Whether `error` means that the target has ended or changed since it was planned. A rollout skips such a target.
pub fn is_target_outdated(error: &ServiceError) -> bool {
    matches!(
        error,
        ServiceError::IncarnationMismatch { .. }
            | ServiceError::AlreadyTerminated
            | ServiceError::Cancelled
    )
}

pub struct Upgrader {
    operator: Operator,
    plan: RolloutPlan,
    /// The previous modules to which a dry run has shown a way back. That depends only on the two modules.
    reversible_modules: Mutex<HashSet<ModuleHash>>,
}

impl Upgrader {
    pub fn new(operator: &Operator, plan: &RolloutPlan) -> Self {
        Self {
            operator: operator.clone(),
            plan: plan.clone(),
            reversible_modules: Mutex::default(),
        }
    }

    /// After an error, the outcome is unknown.
    pub async fn upgrade_target(&self, target: Target, key: String) -> Result<TargetOutcome> {
        let mut result = Ok(());
        if self.requires_reversibility()
            && !self.reversible_modules.lock().contains(&target.previous_module)
        {
            result = self.preview_target(target).await?.map(drop);
        }
        if result.is_ok() {
            result = self.request_upgrade(target, Some(key.clone())).await?.map(drop);
        }
        let Err(error) = result else { return Ok(TargetOutcome::Upgraded) };
        let cause = truncate_text(error.to_string());
        if !is_target_outdated(&error) {
            return Ok(TargetOutcome::Failed { cause });
        }
        // Another driver, or one that crashed, may have performed the upgrade.
        let mut states = self.operator.get_target_states(&[get_new_incarnation(&target)]).await?;
        let state = states.remove(&target.component);
        let status = TargetStatus { target, outcome: None };
        Ok(match state.is_some_and(|state| is_upgraded_by(&key, &status, &state)) {
            true => TargetOutcome::Upgraded,
            false => TargetOutcome::Skipped { cause },
        })
    }

    /// A dry run, whose inner error is the refusal that the upgrade would get.
    pub async fn preview_target(&self, target: Target) -> Result<Refusable<UpgradeReport>> {
        let result = self.request_upgrade(target, None).await?;
        if let (Ok(report), true) = (&result, self.requires_reversibility()) {
            let warnings = report.warnings.iter().filter(|warning| prevents_rollback(warning));
            let mut problems = Vec::from_iter(warnings.cloned());
            if let Some(first) = problems.first_mut() {
                first.insert_str(
                    0,
                    "the release cannot be undone, so it needs --allow-irreversible: ",
                );
                return Ok(Err(ServiceError::Incompatible { problems }));
            }
            self.reversible_modules.lock().insert(target.previous_module);
        }
        Ok(result)
    }

    fn requires_reversibility(&self) -> bool {
        !self.plan.allow_irreversible && !self.plan.is_rollback()
    }

    /// Without the rollout's `key`, this is a dry run.
    async fn request_upgrade(
        &self,
        Target { component, previous_incarnation, module, .. }: Target,
        key: Option<String>,
    ) -> Result<Refusable<UpgradeReport>> {
        let Self { operator, plan, .. } = self;
        let options = UpgradeOptions {
            dry_run: key.is_none(),
            allow_removed_methods: plan.allow_removed_methods,
            confirm_defaults: false,
            expected_incarnation: Some(previous_incarnation),
        };
        let session = operator.get_pool().get_session(component.shard).await?;
        let arguments = match operator.resolve_references(&session, plan.arguments.clone()).await {
            Err(Error::Refused(
                error @ (RequestError::Invalid { .. } | RequestError::NotFound { .. }),
            )) => {
                return Ok(Err(ServiceError::StartFailed { message: error.to_string() }));
            }
            arguments => EncodedArguments(arguments?),
        };
        match operator.upgrade_with_key(component, Some(module), &arguments, options, key).await {
            Ok(report) => Ok(Ok(report)),
            Err(Error::Service(error)) => Ok(Err(error)),
            // The component was lost with its shard.
            Err(_) if !operator.is_live(component).await? => {
                Ok(Err(ServiceError::AlreadyTerminated))
            }
            // Repeating a request with malformed arguments would never end.
            Err(
                error @ (Error::Codec(_)
                | Error::Rejected(_)
                | Error::Refused(RequestError::Invalid { .. })),
            ) if !error.is_outcome_unknown() => {
                Ok(Err(ServiceError::StartFailed { message: error.to_string() }))
            }
            Err(error) => Err(error),
        }
    }
}

/// The error is a definite refusal.
type Refusable<T> = std::result::Result<T, ServiceError>;

/// Whether `warning` says that the previous module can be refused, or could not get its data back. A rollout confirms
/// no default.
fn prevents_rollback(warning: &str) -> bool {
    ["irreversible", "a rollback needs a rebuild", "a rollback needs --confirm-defaults"]
        .iter()
        .any(|prefix| warning.starts_with(prefix))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rollback_is_prevented_by_a_flag_that_a_rollout_lacks() {
        assert!(prevents_rollback("a rollback needs --confirm-defaults, because"));
        assert!(!prevents_rollback("a rollback needs --allow-removed-methods, because"));
    }
}
