//! Orders termination proofs and timers behind what precedes them. See `docs/ordering.md`.
//!
//! Before a component receives a proof or an ordered timer, it *flushes* whatever can still deliver to it. Each
//! answer travels behind the data, so a flush cannot end first. No wait has a time limit, and no item goes to a
//! shard that the component does not depend on.
//!
//! | Module | Job |
//! |---|---|
//! | `dispatch` | Passes items, tasks and terminations to the modules below. |
//! | [`locations`] | Where the resolver of each unsettled promise is. |
//! | [`probes`], [`probe_groups`] | Finds out whether a promise is decided. |
//! | [`record_queries`] | Replaces the probes of a moved component for a private proof. |
//! | `watches` | Indexes a component's unserved watches and incomplete joins. |
//! | [`flushes`] | Probes each promise that a component awaits. |
//! | [`exits`] | What a terminated component flushes, and whether its proof is private. |
//! | [`proofs`], [`held_results`] | The order of an inbox whose events contain proofs. |
//! | [`reference_tree`] | Which shards can send to each component. |
//! | [`senders`] | Flushes the messages of those shards. |
//! | `timer_flushes` | Runs both flushes for a component's due timers. |
//! | `switch_scan` | Reports what format version 3 has stored. |

mod dispatch;
pub mod exits;
pub mod flushes;
pub mod held_results;
pub mod locations;
pub mod probe_groups;
pub mod probes;
pub mod proofs;
pub mod record_queries;
pub mod reference_tree;
pub mod senders;
mod switch_scan;
mod timer_flushes;
mod watches;

use serde::{Deserialize, Serialize};

use crate::{Kernel, storage::schema::OrderingSwitchKey};

/// All of this is volatile: under a new leader, each waiting event begins another flush.
#[derive(Default)]
pub struct Ordering {
    flushes: flushes::Flushes,
    watches: watches::Watches,
    proofs: proofs::ProofOrder,
    held_results: held_results::HeldResults,
    reference_trees: reference_tree::ReferenceTrees,
    sender_flushes: senders::SenderFlushes,
    switch_scan: Option<switch_scan::SwitchScan>,
    timer_flushes: timer_flushes::TimerFlushes,
}

/// Present in a shard that has run format version 3, which recorded neither locations nor dependencies.
#[derive(Debug, Serialize, Deserialize)]
pub struct OrderingSwitch {
    /// The sequence number of the last epoch of that version.
    pub last_epoch: u32,
    /// The table `dependencies` has the rows of the older components too.
    pub has_all_dependencies: bool,
}

impl Kernel {
    /// Whether a promise or component of this shard with `epoch` was created before format version 4.
    pub(crate) fn predates_ordering(&mut self, epoch: u64) -> bool {
        self.store.get(OrderingSwitchKey(())).is_some_and(|switch| switch.is_older(epoch))
    }
}

impl OrderingSwitch {
    pub fn is_older(&self, epoch: u64) -> bool {
        epoch as u32 <= self.last_epoch
    }
}
