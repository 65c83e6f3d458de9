//! Performs the rollouts that the control group stores. The node that leads that group runs one driver for each.
//!
//! A driver is a client of the cluster. It holds nothing that a crash could lose, and the driver of a deposed leader
//! repeats its successor's steps harmlessly. See `journal/design/rollouts.md`.

mod canaries;
mod comparison;
mod driver;
mod earlier_canaries;
mod preview;
mod search;
mod shadow;
mod shards;
mod tag_history;
mod upgrade;

pub use driver::drive_rollout;
pub use preview::preview_rollout;
