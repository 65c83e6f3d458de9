//! Checks plans, and creates their rollouts.

use vatwork_types::{
    RolloutId, ShardId,
    abi::{ModuleHash, limits::MAX_IDENTIFIER_BYTES},
    cluster_map::Grant,
    request::RequestError,
    rollout::{
        MAX_BATCH_SIZE, MAX_ROLLOUT_ARGUMENT_BYTES, MAX_ROLLOUT_TEXT_BYTES, Rollout,
        RolloutCommand, RolloutPlan, RolloutState, Stage, TagMove, truncate_text,
    },
};

use super::states::FAILURE_HALT_PREFIX;
use crate::{
    controller::{Controller, RequestContext, check_length},
    schema::Table,
};

const MIN_HASH_PREFIX_LENGTH: usize = 8;
const MAX_LABEL_COUNT: usize = 64;
const MAX_EXAMINED_ROLLOUT_COUNT: usize = 1024;
const MAX_STAGE_COUNT: usize = 16;
/// Bounds the work of the leader's node. It refuses no rollback.
const MAX_ACTIVE_ROLLOUT_COUNT: usize = 32;

impl Controller {
    pub(super) fn start_rollout(
        &mut self,
        context: RequestContext,
        key: &str,
        sent_plan: RolloutPlan,
    ) -> Result<Rollout, RequestError> {
        check_length("key", key, MAX_IDENTIFIER_BYTES)?;
        let client_key = [&context.principal.client.0.to_be_bytes(), key.as_bytes()].concat();
        if let Some((id, is_same_plan)) =
            self.find_keyed_rollout(context, key, &client_key, &sent_plan)?
        {
            if !is_same_plan {
                let message =
                    format!("key={key:?} has started rollout={id}, which has another plan");
                return Err(RequestError::Conflict { message });
            }
            let rollout = self.get_rollout(id)?;
            return self.check_plan_scope(context, &rollout.plan).map(|()| rollout);
        }
        let plan = self.complete_plan(context, sent_plan.clone())?;
        let rollout = match self.find_active_rollout(&plan)? {
            Some(rollout) => rollout,
            None => {
                if let Some(source) = plan.rollback_of {
                    let mut source = self.get_rollout(source)?;
                    let rollback = self.create_rollback(context, &mut source, plan)?;
                    self.put_rollout(&source);
                    rollback
                } else {
                    self.check_earlier_halts(&plan)?;
                    self.create_rollout(context, plan)
                }
            }
        };
        self.put_rollout(&rollout);
        Table::ClientRolloutKeys.put_row(&mut self.state, &client_key, &(rollout.id, sent_plan));
        Ok(rollout)
    }

    /// The rollout that `key` has started, and whether that request had `sent_plan` too.
    fn find_keyed_rollout(
        &self,
        context: RequestContext,
        key: &str,
        client_key: &[u8],
        sent_plan: &RolloutPlan,
    ) -> Result<Option<(RolloutId, bool)>, RequestError> {
        let row = Table::ClientRolloutKeys.get_row::<(_, RolloutPlan)>(&self.state, client_key);
        if let Some((id, plan)) = row {
            return Ok(Some((id, plan == *sent_plan)));
        }
        let Some(id) = Table::RolloutKeys.get_row(&self.state, key.as_bytes()) else {
            return Ok(None);
        };
        // Version 4 has stored only the completed plan, whose `description` and inherited `from` depend on the tag.
        let stored_plan = self.get_rollout(id)?.plan;
        let mut plan = self.complete_plan(context, sent_plan.clone())?;
        plan.description.clone_from(&stored_plan.description);
        if sent_plan.from.is_empty() && !plan.from.is_empty() {
            plan.from.clone_from(&stored_plan.from);
        }
        Ok(Some((id, plan == stored_plan)))
    }

    /// While a rollout is not active, others can start and complete.
    pub(super) fn check_resumption(&self, rollout: &Rollout) -> Result<(), RequestError> {
        let Rollout { id, plan, .. } = rollout;
        let tagged_module = plan.tag.as_ref().and_then(|tag| self.map.module_tags.get(tag));
        let message = if let Some(other) = self.find_active_rollout(plan)? {
            format!("rollout={} is active with the same plan; wait for it, or abort it", other.id)
        } else if let Some(later) = self.find_later_tag_move(rollout)
            && tagged_module != plan.module.as_ref()
        {
            format!(
                "rollout={later} has moved the tag of rollout={id} since; end the latter with `vatwork rollout \
                 abort {id}`"
            )
        } else {
            return Ok(());
        };
        Err(RequestError::Conflict { message })
    }

    /// Refuses to give `tag` a `module` that an unfinished release would overwrite.
    pub(crate) fn check_pending_tag_moves(
        &self,
        tag: &str,
        module: ModuleHash,
    ) -> Result<(), RequestError> {
        if self.map.module_tags.get(tag) == Some(&module) {
            return Ok(());
        }
        // Even one that precedes a later move can be resumed, once that move is rolled back.
        for Rollout { id, plan, state, tag_move, .. } in self.iter_recent_rollouts() {
            if plan.tag.as_deref() == Some(tag)
                && plan.module.is_some_and(|released| released != module)
                && tag_move.is_none()
                && !matches!(state, RolloutState::Completed | RolloutState::Aborted)
            {
                let message = format!(
                    "rollout={id} is {} and would overwrite tag={tag:?}; end it first with `vatwork rollout \
                     abort {id}` or `vatwork rollout rollback {id}`",
                    state.get_name()
                );
                return Err(RequestError::Conflict { message });
            }
        }
        Ok(())
    }

    /// A later release that has moved the tag of `rollout`, and is not rolled back. Only that one may change the tag.
    fn find_later_tag_move(&self, rollout: &Rollout) -> Option<RolloutId> {
        let tag = rollout.plan.tag.as_ref()?;
        let mut later_rollouts =
            self.iter_recent_rollouts().take_while(|other| other.id > rollout.id);
        later_rollouts.find(|later| has_moved_tag(later, tag)).map(|later| later.id)
    }

    /// A second rollout of the same change would double the size of each stage.
    fn find_active_rollout(&self, plan: &RolloutPlan) -> Result<Option<Rollout>, RequestError> {
        for &id in &self.map.active_rollouts {
            let rollout = self.get_rollout(id)?;
            let other = &rollout.plan;
            if other == plan {
                return Ok(Some(rollout));
            }
            let is_same_change = (other.module, other.rollback_of, other.to_filter())
                == (plan.module, plan.rollback_of, plan.to_filter());
            let moves_same_tag = !plan.is_rollback() && plan.tag.is_some() && plan.tag == other.tag;
            if is_same_change || moves_same_tag {
                let message = format!(
                    "rollout={id} is active for {}; wait for it, or abort it",
                    other.description
                );
                return Err(RequestError::Conflict { message });
            }
        }
        if !plan.is_rollback() && self.map.active_rollouts.len() >= MAX_ACTIVE_ROLLOUT_COUNT {
            let message = format!("active_rollout_count={MAX_ACTIVE_ROLLOUT_COUNT} is the limit");
            return Err(RequestError::Conflict { message });
        }
        Ok(None)
    }

    fn create_rollout(&mut self, context: RequestContext, plan: RolloutPlan) -> Rollout {
        let id = RolloutId(Table::LastRollout.get_row(&self.state, &[]).unwrap_or(0_u64) + 1);
        Table::LastRollout.put_row(&mut self.state, &[], &id);
        let action = format!("create rollout={id} description={:?}", plan.description);
        self.append_audit_record(context, action);
        let mut rollout = Rollout::new(id, context.now.unix_us, plan);
        rollout.starter = Some(context.principal.token);
        self.require_search(&mut rollout);
        rollout
    }

    /// `rollout` cannot complete before every shard has been searched again.
    pub(super) fn require_search(&self, rollout: &mut Rollout) {
        rollout.unsearched_shards.extend(self.map.shards.keys());
        rollout.unsearched_shards.remove(&ShardId::CONTROL);
    }

    /// Aborts `source` and moves its tag back. The caller stores both rollouts.
    pub(super) fn create_rollback(
        &mut self,
        context: RequestContext,
        source: &mut Rollout,
        plan: RolloutPlan,
    ) -> Result<Rollout, RequestError> {
        if source.state != RolloutState::Completed {
            self.apply_command(context, source, RolloutCommand::Abort)?;
        }
        let mut rollback = self.create_rollout(context, plan);
        source.rollback = Some(rollback.id);
        if let (Some(tag), Some(TagMove { previous_module, module })) =
            (&source.plan.tag, source.tag_move)
            && self.map.module_tags.get(tag) == Some(&module)
            && self.find_later_tag_move(source).is_none()
        {
            self.store_module_tag(context, tag, Some(previous_module));
            rollback.tag_move = Some(TagMove { previous_module: module, module: previous_module });
        }
        Ok(rollback)
    }

    /// Checks `plan` and the caller's authority for it, and adds what it inherits.
    pub(super) fn complete_plan(
        &self,
        context: RequestContext,
        mut plan: RolloutPlan,
    ) -> Result<RolloutPlan, RequestError> {
        check_selector(&plan)?;
        check_options(&plan)?;
        plan.from.make_ascii_lowercase();
        if let Some(source) = plan.rollback_of {
            let source = self.get_rollout(source)?;
            inherit_from_source(&mut plan, &source);
        }
        let selects_by_tag =
            plan.module.is_some() && plan.from.is_empty() && plan.labels.is_empty();
        if selects_by_tag && let Some(Grant::Release(scope)) = self.find_grant(context) {
            plan.labels.clone_from(&scope.labels);
        }
        self.check_plan_scope(context, &plan)?;
        if let Some(module) = plan.module {
            self.check_module_exists(module)?;
            if let Some(tag) = &plan.tag {
                let tagged_module = self.get_tagged_module(tag)?;
                if selects_by_tag {
                    self.check_stranded_components(tag, module)?;
                    plan.from = tagged_module.to_string();
                }
            }
            let version = if plan.description.is_empty() { "" } else { ", " };
            let (selector, description) = (plan.describe_selector(), &plan.description);
            plan.description =
                truncate_text(format!("{selector} -> {description}{version}module {module:.12}"));
        }
        Ok(plan)
    }

    /// The driver has an operator's authority, so this is the only check of a release token's scope.
    pub(super) fn check_plan_scope(
        &self,
        context: RequestContext,
        plan: &RolloutPlan,
    ) -> Result<(), RequestError> {
        match self.find_grant(context) {
            Some(Grant::Release(scope)) => scope.check_rollout(
                &plan.to_filter().labels,
                plan.tag.as_deref(),
                !plan.arguments.slots.is_empty(),
            ),
            Some(grant) if grant.is_operator() => Ok(()),
            _ => {
                let message = format!("token={} cannot run rollouts", context.principal.token);
                Err(RequestError::PermissionDenied { message })
            }
        }
    }

    /// Newest first.
    fn iter_recent_rollouts(&self) -> impl Iterator<Item = Rollout> {
        // Each restore leaves a gap among the IDs.
        let rows = Table::Rollouts.list_rows::<Rollout>(&self.state, &[], usize::MAX);
        rows.into_iter().rev().take(MAX_EXAMINED_ROLLOUT_COUNT).map(|(_, rollout)| rollout)
    }

    /// A release neither selects nor observes the components that run its module already. So while the canaries
    /// of a halted one run it, each repetition would add canaries, and complete once no component is left.
    fn check_earlier_halts(&self, plan: &RolloutPlan) -> Result<(), RequestError> {
        for earlier in self.iter_recent_rollouts() {
            let (id, is_same_module) = (earlier.id, earlier.plan.module == plan.module);
            let Some(reason) = find_canary_halt(&earlier) else { continue };
            if !is_same_module || !can_overlap(&earlier.plan, plan) {
                continue;
            }
            let advice = match earlier.rollback.map(|id| self.get_rollout(id)).transpose()? {
                Some(Rollout { state: RolloutState::Completed, progress, .. })
                    if progress.failed_count == 0 =>
                {
                    continue;
                }
                Some(rollback) if rollback.state.is_active() => {
                    format!("wait for its rollback with `vatwork rollout watch {}`", rollback.id)
                }
                _ if earlier.state == RolloutState::Aborted => {
                    format!("restore its components with `vatwork rollout rollback {id}` first")
                }
                _ => format!(
                    "undo it with `vatwork rollout rollback {id}`, or continue it with `vatwork rollout \
                     resume {id} --force`"
                ),
            };
            let message = format!("rollout={id} of the same module has halted: {reason}; {advice}");
            return Err(RequestError::Conflict { message });
        }
        Ok(())
    }

    /// A release that selects by `tag` alone would miss what an earlier one has left on another module: its canaries,
    /// or the components that its rollback has not restored.
    fn check_stranded_components(&self, tag: &str, module: ModuleHash) -> Result<(), RequestError> {
        let latest = self.iter_recent_rollouts().find(|Rollout { plan, progress, .. }| {
            plan.tag.as_deref() == Some(tag) && !plan.is_rollback() && progress.upgraded_count > 0
        });
        let Some(Rollout { id, plan, progress, tag_move, rollback, .. }) = latest else {
            return Ok(());
        };
        let tagged_module = self.get_tagged_module(tag)?;
        let Some(stranded_module) =
            plan.module.filter(|released| ![module, tagged_module].contains(released))
        else {
            return Ok(());
        };
        let message = match rollback.map(|id| self.get_rollout(id)).transpose()? {
            None if tag_move.is_none() => format!(
                "rollout={id} has upgraded component_count={} without moving tag={tag:?}, so the tag does not select \
                 those; run `vatwork rollout rollback {id}` first, or select by --label",
                progress.upgraded_count
            ),
            // An active rollback is refused by `find_active_rollout`.
            Some(Rollout { state, progress, .. })
                if !state.is_active()
                    && (state != RolloutState::Completed || progress.failed_count > 0) =>
            {
                format!(
                    "the rollback of rollout={id} has left components that tag={tag:?} does not select; repeat \
                     `vatwork rollout rollback {id}`, or release to those with `--from {stranded_module:.12}`, and then \
                     to the others with `--from {tagged_module:.12} --tag {tag}`"
                )
            }
            _ => return Ok(()),
        };
        Err(RequestError::Conflict { message })
    }

    fn get_tagged_module(&self, tag: &str) -> Result<ModuleHash, RequestError> {
        self.map.module_tags.get(tag).copied().ok_or_else(|| RequestError::NotFound {
            message: format!("tag={tag:.64?} does not exist; create it with `vatwork tag set`"),
        })
    }
}

/// Whether `rollout` is a release that has changed `tag`, and is not rolled back.
fn has_moved_tag(Rollout { plan, tag_move, rollback, .. }: &Rollout, tag: &str) -> bool {
    plan.tag.as_deref() == Some(tag)
        && !plan.is_rollback()
        && tag_move.is_some_and(|tag_move| tag_move.module != tag_move.previous_module)
        && rollback.is_none()
}

/// The reason for a halt that observing the canaries has caused, and that no `Resume` has accepted. A halt for
/// failed upgrades is none: those components are unchanged, so a repetition selects them again.
fn find_canary_halt(rollout: &Rollout) -> Option<&str> {
    let Rollout { state, progress, halt_reason, .. } = rollout;
    let has_stopped = matches!(state, RolloutState::Halted { .. } | RolloutState::Aborted);
    halt_reason.as_deref().filter(|reason| {
        has_stopped && progress.target_count > 0 && !reason.starts_with(FAILURE_HALT_PREFIX)
    })
}

/// Whether two releases can move the same tag, or select the same component.
fn can_overlap(first: &RolloutPlan, second: &RolloutPlan) -> bool {
    let has_compatible_module =
        first.from.starts_with(&second.from) || second.from.starts_with(&first.from);
    let has_compatible_labels = (first.labels.iter())
        .all(|(key, value)| second.labels.get(key).is_none_or(|other| other == value));
    (has_compatible_module && has_compatible_labels)
        || (first.tag.is_some() && first.tag == second.tag)
}

/// Makes `plan` a rollback of `source`.
pub(super) fn inherit_from_source(plan: &mut RolloutPlan, source: &Rollout) {
    plan.rollback_of = Some(source.id);
    plan.description = format!("rollback of rollout {}", source.id);
    (plan.labels, plan.tag) = (source.plan.labels.clone(), source.plan.tag.clone());
}

fn check_selector(plan: &RolloutPlan) -> Result<(), RequestError> {
    let RolloutPlan { from, labels, tag, .. } = plan;
    let has_selector = !from.is_empty() || !labels.is_empty() || tag.is_some();
    let is_hash_prefix = (MIN_HASH_PREFIX_LENGTH..=64).contains(&from.len())
        && from.bytes().all(|byte| byte.is_ascii_hexdigit());
    let label_bytes = labels.iter().map(|(key, value)| key.len().max(value.len())).max();
    let message = if plan.module.is_some() == plan.is_rollback() {
        "a plan needs exactly one of module and rollback_of".to_owned()
    } else if plan.is_rollback() == has_selector {
        "a release needs from, labels or tag, and a rollback takes none of them".to_owned()
    } else if !from.is_empty() && !is_hash_prefix {
        format!("from={from:.64?}, expected {MIN_HASH_PREFIX_LENGTH} to 64 digits of a module hash")
    } else if labels.len() > MAX_LABEL_COUNT || label_bytes > Some(MAX_IDENTIFIER_BYTES) {
        format!("expected at most {MAX_LABEL_COUNT} labels of {MAX_IDENTIFIER_BYTES} bytes")
    } else {
        return Ok(());
    };
    Err(RequestError::Invalid { message })
}

fn check_options(plan: &RolloutPlan) -> Result<(), RequestError> {
    let (arguments, stages, concurrency) =
        (&plan.arguments, plan.get_stages(), plan.get_concurrency());
    let argument_bytes =
        arguments.body.len() + arguments.slots.iter().map(|slot| slot.len() + 1).sum::<usize>();
    let is_rising = |first: &Stage, second: &Stage| match (first, second) {
        (Stage::Count(first), Stage::Count(second)) => first < second,
        (Stage::Percent(first), Stage::Percent(second)) => first < second,
        _ => *first != Stage::ALL,
    };
    let message = if plan.description.len() > MAX_ROLLOUT_TEXT_BYTES {
        let length = plan.description.len();
        format!("description has length={length} bytes, expected at most {MAX_ROLLOUT_TEXT_BYTES}")
    } else if argument_bytes > MAX_ROLLOUT_ARGUMENT_BYTES {
        format!("argument_bytes={argument_bytes} exceeds limit={MAX_ROLLOUT_ARGUMENT_BYTES}")
    } else if !(1..=MAX_BATCH_SIZE).contains(&concurrency) {
        format!("concurrency={concurrency}, expected 1 to {MAX_BATCH_SIZE}")
    } else if stages.len() > MAX_STAGE_COUNT {
        format!("stage_count={} exceeds limit={MAX_STAGE_COUNT}", stages.len())
    } else if stages.last() != Some(&Stage::ALL) || !stages.is_sorted_by(is_rising) {
        "stages must rise and end with 100%, as in 1%,10%,100%".to_owned()
    } else if plan.manual_promotion && stages.len() == 1 {
        "manual_promotion needs a stage before 100%".to_owned()
    } else if plan.max_slowdown < 2 || plan.max_error_increase > 100 {
        format!(
            "max_slowdown={} and max_error_increase={}, expected at least 2 and at most 100",
            plan.max_slowdown, plan.max_error_increase
        )
    } else if plan.is_rollback() && plan.rollback_on_halt {
        "a rollback cannot have rollback_on_halt".to_owned()
    } else {
        return Ok(());
    };
    Err(RequestError::Invalid { message })
}
