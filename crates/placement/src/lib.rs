//! Automatic placement: decides which components one shard moves, and where.
//!
//! Each shard's leader has a [`Policy`]. It reads samples of that shard's messages, and the [`LoadReport`] in each frame
//! from a peer. All of its state is volatile and bounded, and affects only where components run.
//!
//! | Module | Job |
//! |---|---|
//! | `sampler` | A bounded sample of each round's messages. |
//! | `profile` | What one component's samples say: the shard that attracts it, and its local group. |
//! | `peers` | The loads of other shards, and which of them have room. |
//! | `merging` | Which groups move to the shard that they talk to. |
//! | `shedding` | What leaves a shard that is busier than another. |
//! | `budget` | The share of a worker that moves may take. |
//! | `queue` | The moves from this shard: their order, rate and timeout. |
//! | `arrivals` | The moves to this shard: their rate. |
//! | `policy` | Rounds, offers, and reviews of the groups, which combine the others. |
//!
//! Two figures describe a shard. The *load* is the utilization of its worker, which includes other shards and stolen
//! time. It only limits moves. The *CPU time* of its own components is what moves balance.
//!
//! `automatic-placement.md` and `placement-convergence.md` in `journal/design/` have the alternatives, and the figures
//! behind each constant.

mod arrivals;
mod budget;
mod merging;
mod peers;
mod policy;
mod profile;
mod queue;
mod random;
mod sampler;
mod shedding;
mod top_counts;

use std::time::Duration;

pub use arrivals::Offer;
pub use peers::LoadReport;
pub use policy::Policy;
pub use queue::{Move, MoveReason};
pub use sampler::{Contact, Peer};
use vatwork_types::{ComponentId, ShardId};

/// What a [`Policy`] needs to know about its shard.
pub trait ShardView {
    /// The share of the last few seconds in which the shard's worker was busy, from 0 to 100.
    fn get_load_percent(&self) -> u8;
    /// The part of [`Self::get_load_percent`] that this shard causes.
    fn get_own_load_percent(&self) -> u8;
    /// The shards that may receive components, in order. It can include this one.
    fn get_destinations(&self) -> &[ShardId];
    /// The percentage of a thread that `component` has used recently.
    fn get_cpu_percent(&self, component: ComponentId) -> f32;
    /// Whether this shard runs `component`.
    fn is_hosted(&mut self, component: ComponentId) -> bool;
    /// Whether `component` is hosted, is not pinned, and would pause only briefly.
    fn is_movable(&mut self, component: ComponentId) -> bool;
    /// The time that a move of the hosted `component` takes from each of the two workers.
    fn estimate_move_cost(&mut self, component: ComponentId) -> Duration;
    /// Makes `shard` send a [`LoadReport`].
    fn request_report(&mut self, shard: ShardId);
}
