//! Deterministic simulation of whole clusters. `docs/simulation.md` says what it injects and checks.
//!
//! | Module | Job |
//! |---|---|
//! | [`cluster`] | Production hosts on in-memory links and disks. Scripted tests use it too. |
//! | [`isolation`] | Separate runs, without faults, of a hostile component beside bystanders. |
//! | `scenario`, `faults` | What one seed does to that cluster. |
//! | `program`, `workload` | Random components and clients. |
//! | `backup`, `rollout` | An operator's protocols of several steps. |
//! | `model`, `invariants`, `consumer` | What they must observe, and what must be stored. |
//! | `simulation`, `recovery`, `data_loss`, `operator` | The phases of a run. |

mod backup;
pub mod cluster;
mod consumer;
mod coverage;
mod data_loss;
mod faults;
mod invariants;
pub mod isolation;
mod model;
mod operator;
mod program;
mod recovery;
mod rollout;
mod scenario;
mod simulation;
mod workload;

pub use backup::apply_chunks;
pub use coverage::Coverage;
pub use simulation::{RunOptions, RunReport, run_seed};
