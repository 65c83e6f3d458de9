//! Checks that a component's offence neither refuses nor delays the calls that do not depend on it.
//! See `docs/simulation.md` and `journal/design/isolation-simulation.md`.

mod bystanders;
mod guest;
mod offences;
mod scenario;
mod session;

pub use self::{
    bystanders::{BystanderReport, IsolationReport},
    offences::Offence,
};

/// Runs the variation of `offence` that `seed` determines. `scale` multiplies its amount of work.
pub fn run_offence(offence: Offence, seed: u64, scale: u64) -> IsolationReport {
    let mut scenario = scenario::Scenario::start(seed, scale);
    let result = offence.commit(&mut scenario);
    scenario.into_report(result)
}

/// Loses the leader of a hub or of its waiters silently, and then upgrades the hub.
pub fn run_upgrade_after_failover(seed: u64) -> IsolationReport {
    let mut scenario = scenario::Scenario::start(seed, 1);
    let result = offences::upgrade_hub_after_failover(&mut scenario);
    scenario.into_report(result)
}
