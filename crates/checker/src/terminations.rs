//! G6: every observed termination was requested earlier, and monitors see every real one.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Actor, Event, Guarantee, report::Findings, versions::Versions};

struct Observation {
    observer: Actor,
    component: Actor,
    time_us: u64,
}

#[derive(Default)]
pub(crate) struct Terminations {
    /// The earliest request for each component.
    request_times_us: FxHashMap<Actor, u64>,
    observations: Vec<Observation>,
    /// Pairs of observer and monitored component.
    pending_monitors: Vec<(Actor, Actor)>,
    has_fault: bool,
}

impl Terminations {
    pub fn observe(&mut self, event: &Event, findings: &mut Findings) {
        match *event {
            Event::TerminationRequested { component, time_us } => {
                let earliest_us = self.request_times_us.entry(component).or_insert(time_us);
                *earliest_us = time_us.min(*earliest_us);
            }
            Event::TerminationObserved { observer, component, time_us } => {
                self.observations.push(Observation { observer, component, time_us });
            }
            Event::MonitorPending { observer, component } => {
                self.pending_monitors.push((observer, component));
            }
            Event::ProofsReceived { observer, count, early_count, invalid_count } => {
                findings.add_evidence(Guarantee::G6, count);
                findings.require(Guarantee::G6, (early_count, invalid_count) == (0, 0), || {
                    format!(
                        "observer={observer} got early_count={early_count} proofs before their \
                         components' last messages, and invalid_count={invalid_count} other outcomes"
                    )
                });
            }
            Event::FaultInjected { .. } => self.has_fault = true,
            _ => {}
        }
    }

    pub fn is_requested(&self, component: Actor) -> bool {
        self.request_times_us.contains_key(&component)
    }

    pub fn check(&self, versions: &Versions, findings: &mut Findings) {
        let mut terminated = FxHashSet::default();
        for &Observation { observer, component, time_us } in &self.observations {
            let request_time_us = self.request_times_us.get(&component);
            let is_real = request_time_us.is_some_and(|requested_us| *requested_us <= time_us);
            terminated.extend(is_real.then_some(component));
            findings.check(Guarantee::G6, is_real, || {
                format!(
                    "observer={observer} saw component={component} terminate at time_us={time_us}, \
                     but request_time_us={request_time_us:?}"
                )
            });
        }
        for &(observer, component) in &self.pending_monitors {
            // A pending monitor is evidence only if something could have been mistaken for an exit.
            let is_evidence = self.has_fault || versions.has_upgrade_attempt(component);
            findings.add_evidence(Guarantee::G6, is_evidence.into());
            findings.require(Guarantee::G6, !terminated.contains(&component), || {
                format!(
                    "observer={observer} received no proof for terminated component={component}"
                )
            });
        }
    }
}
