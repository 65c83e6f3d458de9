//! G4: only committed versions run, a refused upgrade changes nothing, and durable state survives.

use rustc_hash::FxHashMap;

use crate::{Actor, Event, Guarantee, Version, report::Findings};

#[derive(Default)]
struct Component {
    /// The module of each incarnation that a requester saw commit.
    started: FxHashMap<u32, u32>,
    /// Incarnations that two requests claimed.
    repeated_incarnations: Vec<u32>,
    last_incarnation: u32,
    has_refused_upgrade: bool,
    observation_counts: FxHashMap<Version, u64>,
    final_incarnations: Vec<u32>,
}

impl Component {
    fn has_upgrade_attempt(&self) -> bool {
        self.has_refused_upgrade || self.last_incarnation > 1
    }
}

#[derive(Clone, Copy)]
struct StateSample {
    incarnation: u32,
    value: u64,
}

#[derive(Default)]
pub(crate) struct Versions {
    components: FxHashMap<Actor, Component>,
    state_samples: FxHashMap<(Actor, u64), Vec<StateSample>>,
    has_any_upgrade_attempt: bool,
}

impl Versions {
    pub fn observe(&mut self, event: &Event) {
        match *event {
            Event::Started { component, version: Version { incarnation, module } } => {
                self.has_any_upgrade_attempt |= incarnation > 1;
                let component = self.components.entry(component).or_default();
                component.last_incarnation = component.last_incarnation.max(incarnation);
                if component.started.insert(incarnation, module).is_some() {
                    component.repeated_incarnations.push(incarnation);
                }
            }
            Event::UpgradeRefused { component } => {
                self.has_any_upgrade_attempt = true;
                self.components.entry(component).or_default().has_refused_upgrade = true;
            }
            Event::VersionObserved { component, version, is_final } => {
                self.add_observations(component, version, 1);
                let component = self.components.entry(component).or_default();
                component.final_incarnations.extend(is_final.then_some(version.incarnation));
            }
            Event::StateObserved { component, key, incarnation, value } => {
                let samples = self.state_samples.entry((component, key)).or_default();
                samples.push(StateSample { incarnation, value });
            }
            _ => {}
        }
    }

    /// Notes that `version` of `component` ran `count` deliveries.
    pub fn add_observations(&mut self, component: Actor, version: Version, count: u64) {
        let component = self.components.entry(component).or_default();
        *component.observation_counts.entry(version).or_default() += count;
    }

    pub fn has_upgrade_attempt(&self, component: Actor) -> bool {
        self.components.get(&component).is_some_and(Component::has_upgrade_attempt)
    }

    pub fn has_any_upgrade_attempt(&self) -> bool {
        self.has_any_upgrade_attempt
    }

    /// Whether a committed upgrade ended `incarnation`.
    pub fn has_ended(&self, component: Actor, incarnation: u32) -> bool {
        self.components.get(&component).is_some_and(|entry| incarnation < entry.last_incarnation)
    }

    pub fn check(&self, findings: &mut Findings) {
        for (&actor, component) in &self.components {
            check_incarnations(actor, component, findings);
            check_observed_versions(actor, component, findings);
        }
        for (&(actor, key), samples) in &self.state_samples {
            let first = samples[0];
            if self.has_upgrade_attempt(actor) {
                findings.add_evidence(Guarantee::G4, samples.len() as u64 - 1);
            }
            for sample in &samples[1..] {
                findings.require(Guarantee::G4, sample.value == first.value, || {
                    format!(
                        "component={actor}: key={key} had value={} in incarnation={} and value={} \
                         in incarnation={}",
                        first.value, first.incarnation, sample.value, sample.incarnation
                    )
                });
            }
        }
    }
}

/// Each committed upgrade, and nothing else, adds one to the incarnation.
fn check_incarnations(actor: Actor, component: &Component, findings: &mut Findings) {
    let last = component.last_incarnation.max(1);
    let upgrade_count = component.started.keys().filter(|incarnation| **incarnation > 1).count();
    findings.require(Guarantee::G4, upgrade_count + 1 == last as usize, || {
        format!("component={actor} reached incarnation={last} after upgrade_count={upgrade_count}")
    });
    for incarnation in &component.repeated_incarnations {
        findings.check(Guarantee::G4, false, || {
            format!("component={actor}: two requests started incarnation={incarnation}")
        });
    }
    for &incarnation in &component.final_incarnations {
        findings.require(Guarantee::G4, incarnation == last, || {
            format!("component={actor} ended in incarnation={incarnation}: expected {last}")
        });
    }
}

fn check_observed_versions(actor: Actor, component: &Component, findings: &mut Findings) {
    for (&Version { incarnation, module }, &count) in &component.observation_counts {
        if component.has_upgrade_attempt() {
            findings.add_evidence(Guarantee::G4, count);
        }
        findings.require(
            Guarantee::G4,
            component.started.get(&incarnation) == Some(&module),
            || {
                format!(
                    "component={actor} ran module={module} in incarnation={incarnation}, which no \
                 committed request started"
                )
            },
        );
    }
}
