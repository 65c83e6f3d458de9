//! Watches the upgraded targets, and a sample of the others to compare them with.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use vatwork_types::{
    ComponentId,
    inspect::TargetState,
    method_counts::{ComponentMethods, CountsByMethod},
    rollout::{MethodComparison, Rollout, TargetOutcome, TargetStatus, Verdict},
};

use crate::{
    comparison::{Confidence, History, compare_method},
    shards::Shards,
    upgrade::{get_new_incarnation, is_upgraded_by},
};

/// The methods of this many upgraded targets are compared with those of as many others.
const SAMPLE_SIZE: usize = 512;

/// One incarnation's counts, continued across changes of its shard's leader.
#[derive(Default)]
struct Series {
    counter_id: u64,
    /// The last reading with `counter_id`.
    reading: CountsByMethod,
    /// What has been counted since the series began.
    total: CountsByMethod,
}

impl Series {
    fn add_reading(&mut self, counter_id: u64, reading: CountsByMethod) {
        if counter_id != self.counter_id {
            self.reading.clear();
        }
        for (method, counts) in &reading {
            let previous_counts = self.reading.get(method).copied().unwrap_or_default();
            *self.total.entry(method.clone()).or_default() +=
                counts.subtract_counts(previous_counts);
        }
        (self.counter_id, self.reading) = (counter_id, reading);
    }
}

/// What was last seen of one target. It outlasts the silence of its shard.
#[derive(Default)]
struct Subject {
    is_upgraded: bool,
    is_adopted: bool,
    is_lost: bool,
    trap_count: u64,
    /// The rollout's incarnation has had a delivery, and has not been replaced.
    is_exercised: bool,
    /// The old version's counts before `recent` began.
    earlier: CountsByMethod,
    /// The new version's counts if `is_upgraded`. Otherwise the old version's, since the driver first saw them.
    recent: Option<Series>,
}

impl Subject {
    fn update(
        &mut self,
        key: &str,
        status: &TargetStatus,
        state: Option<TargetState>,
        has_methods: bool,
    ) {
        self.is_adopted = status.is_adopted();
        let Some(state) = state else {
            self.is_lost = status.has_upgrade();
            (self.trap_count, self.is_exercised) = (0, false);
            return;
        };
        let is_latest = status.target.is_new_version(state.incarnation, state.module);
        let is_upgraded = is_upgraded_by(key, status, &state);
        let ComponentMethods { counter_id, current_incarnation, previous_incarnation } =
            state.methods;
        if is_upgraded && !self.is_upgraded {
            self.is_upgraded = true;
            for (method, counts) in self.recent.take().unwrap_or_default().total {
                *self.earlier.entry(method).or_default() += counts;
            }
            // The shard knows the old version's last deliveries too, unless its leader has changed.
            if is_latest
                && count_deliveries(&previous_incarnation) > count_deliveries(&self.earlier)
            {
                self.earlier = previous_incarnation;
            }
        }
        if is_upgraded {
            self.trap_count = state.trap_count;
            self.is_exercised = is_latest && (self.is_exercised || state.has_delivery);
        }
        let is_old_version = state.incarnation == status.target.previous_incarnation;
        match &mut self.recent {
            _ if !has_methods => {}
            None if is_old_version => {
                self.earlier = current_incarnation.clone();
                self.recent = Some(Series {
                    counter_id,
                    reading: current_incarnation,
                    total: BTreeMap::new(),
                });
            }
            series if is_old_version || (is_upgraded && is_latest) => {
                series.get_or_insert_default().add_reading(counter_id, current_incarnation)
            }
            _ => {}
        }
    }

    fn get_history(&self, method: &str) -> History {
        let recent = self.recent.as_ref().and_then(|series| series.total.get(method));
        let earlier = self.earlier.get(method).copied().unwrap_or_default();
        History { earlier, recent: recent.copied().unwrap_or_default() }
    }
}

fn count_deliveries(methods: &CountsByMethod) -> u64 {
    methods.values().map(|counts| counts.delivery_count).sum()
}

#[derive(Default)]
pub struct Canaries {
    subjects: HashMap<ComponentId, Subject>,
    /// The upgraded targets that did not answer the latest check.
    pub silent_count: u32,
    /// Whether an adopted target did not answer it. `silent_count` omits those.
    pub has_silent_adopted_target: bool,
    /// The index and the true outcome of each upgraded target whose upgrade a forced recovery has undone.
    pub undone_upgrades: Vec<(u32, TargetOutcome)>,
    /// The same for those to which another request has given another module.
    pub replaced_upgrades: Vec<(u32, TargetOutcome)>,
}

impl Canaries {
    pub async fn refresh_subjects(
        &mut self,
        shards: &Shards,
        rollout: &Rollout,
        targets: &[TargetStatus],
    ) {
        let (mut sampled, mut others) = (Vec::new(), Vec::new());
        // The adopted targets have a sample of their own.
        let mut free_counts = [if rollout.plan.is_rollback() { 0 } else { SAMPLE_SIZE }; 3];
        for (index, status) in (0..).zip(targets) {
            let sample =
                if status.is_adopted() { 2 } else { usize::from(status.outcome.is_none()) };
            let free_count = &mut free_counts[sample];
            if status.is_ignored() {
                continue;
            } else if *free_count > 0 {
                *free_count -= 1;
                sampled.push((index, status));
            } else if status.outcome.is_some() || rollout.progress.has_unrecorded_requests {
                others.push((index, status));
            }
        }
        let key = rollout.get_upgrade_key();
        (self.silent_count, self.undone_upgrades, self.replaced_upgrades) = Default::default();
        self.has_silent_adopted_target = false;
        for (statuses, has_methods) in [(sampled, true), (others, false)] {
            let incarnations = Vec::from_iter(
                statuses.iter().map(|(_, status)| get_new_incarnation(&status.target)),
            );
            let mut states = shards.query_states(incarnations.into_iter(), has_methods).await;
            for (index, status) in statuses {
                let component = status.target.component;
                let state = states.remove(&component);
                if let Some(Some(state)) = &state {
                    self.verify_upgrade(index, status, state);
                }
                match state {
                    Some(state) => self.subjects.entry(component).or_default().update(
                        &key,
                        status,
                        state,
                        has_methods,
                    ),
                    None => {
                        self.has_silent_adopted_target |= status.is_adopted();
                        self.silent_count +=
                            u32::from(status.outcome == Some(TargetOutcome::Upgraded))
                    }
                }
            }
        }
    }

    fn verify_upgrade(&mut self, index: u32, status: &TargetStatus, state: &TargetState) {
        let target = &status.target;
        if !status.has_upgrade() || !state.is_live || state.module == target.module {
            return;
        }
        if state.incarnation <= target.previous_incarnation {
            self.subjects.remove(&target.component);
            self.undone_upgrades.push((index, TargetOutcome::Requested));
        } else {
            let (component, module) = (target.component, state.module);
            let cause = format!(
                "another request has given component={component} module={module:.12} after its upgrade"
            );
            self.replaced_upgrades.push((index, TargetOutcome::Failed { cause }));
        }
    }

    pub fn count_traps(&self) -> u64 {
        self.subjects.values().map(|subject| subject.trap_count).sum()
    }

    /// The upgraded targets that were lost with their shard.
    pub fn count_losses(&self) -> u32 {
        self.subjects.values().filter(|subject| subject.is_lost).count() as u32
    }

    /// Whether a target that this rollout has upgraded itself has had a delivery.
    pub fn has_delivery(&self) -> bool {
        self.subjects.values().any(|subject| subject.is_exercised && !subject.is_adopted)
    }

    /// Returns the worst verdicts first. The adopted targets are compared separately, so that their counts dilute no
    /// regression of the others, and only their regressions are returned.
    pub fn compare_methods(
        &self,
        rollout: &Rollout,
        confidence: Confidence,
    ) -> Vec<MethodComparison> {
        let (upgraded, others): (Vec<_>, Vec<_>) =
            self.subjects.values().partition(|subject| subject.is_upgraded);
        let (adopted, own): (Vec<_>, Vec<_>) =
            upgraded.into_iter().partition(|subject| subject.is_adopted);
        let [mut comparisons, adopted] = [own, adopted].map(|upgraded| {
            let series = upgraded.iter().filter_map(|subject| subject.recent.as_ref());
            let methods = BTreeSet::from_iter(series.flat_map(|series| series.total.keys()));
            Vec::from_iter(methods.into_iter().map(|method| {
                let [upgraded, others] = [&upgraded, &others].map(|subjects| {
                    Vec::from_iter(subjects.iter().map(|subject| subject.get_history(method)))
                });
                compare_method(method, &upgraded, &others, &rollout.plan, confidence)
            }))
        });
        comparisons.extend(adopted.into_iter().filter(|other| other.verdict.is_regression()));
        comparisons.sort_by_key(|comparison| comparison.verdict);
        let mut methods = BTreeSet::new();
        comparisons.retain(|comparison| methods.insert(comparison.method.clone()));
        comparisons
    }

    /// `methods` is the result of [`Self::compare_methods`].
    pub fn find_halt_reason(
        &self,
        rollout: &Rollout,
        methods: &[MethodComparison],
    ) -> Option<String> {
        let Rollout { plan, acceptance, .. } = rollout;
        let (total_count, loss_count) = (self.count_traps(), self.count_losses());
        let (count, limit) =
            (total_count.saturating_sub(acceptance.trap_count), plan.get_trap_limit()?);
        if count > limit {
            return Some(format!(
                "trap_count={count} of upgraded components exceeds limit={limit}"
            ));
        }
        if loss_count > acceptance.loss_count {
            return Some(format!(
                "the trap count is unknown, because loss_count={loss_count} upgraded components \
                 were lost with their shard; the others have trap_count={total_count}"
            ));
        }
        let mut regressions =
            methods.iter().filter(|comparison| comparison.verdict.is_regression());
        regressions
            .find(|comparison| !acceptance.methods.contains(&comparison.method))
            .map(describe_regression)
    }
}

fn describe_regression(comparison: &MethodComparison) -> String {
    let MethodComparison { method, delivery_count, failure_count, cpu_ns, expected_cpu_ns, .. } =
        comparison;
    match comparison.verdict {
        Verdict::Slower => format!(
            "method={method} takes {:.1} times the old version's CPU time: cpu_us={:.1} over \
             delivery_count={delivery_count}, expected {:.1}",
            *cpu_ns as f64 / *expected_cpu_ns as f64,
            *cpu_ns as f64 / 1000.0,
            *expected_cpu_ns as f64 / 1000.0,
        ),
        _ => format!(
            "method={method} fails more often than in the old version: failure_count={failure_count} \
             of delivery_count={delivery_count}, expected {:.1}%",
            f64::from(comparison.expected_failure_ppm) / 10_000.0,
        ),
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::method_counts::MethodCounts;

    use super::*;

    #[test]
    fn series_continues_across_a_change_of_leader() {
        let mut series = Series::default();
        for (counter_id, delivery_count) in [(1, 4), (1, 10), (2, 3), (2, 12)] {
            let counts = MethodCounts { delivery_count, ..MethodCounts::default() };
            series.add_reading(counter_id, [("method".to_owned(), counts)].into());
        }
        assert_eq!(series.total["method"].delivery_count, 22);
    }
}
