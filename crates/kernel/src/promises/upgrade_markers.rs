//! Tells the rejection of a new upgrade from a stored one that a component relays to later calls.
//!
//! An incarnation cannot have interrupted a call that was made after the caller's shard had learned of
//! its end. A new leader has forgotten what it learned, which costs a chain of retries one restart.

use std::time::Duration;

use rustc_hash::FxHashMap;
use vatwork_abi::{Incarnation, Outcome, Reason, Rejection};
use vatwork_types::MonotonicTime;

use crate::{
    Kernel,
    delivery::routing::wrap_rejection,
    flow_control::pruning::Pruner,
    identity::{Identity, PromiseId, RetryChain},
    storage::schema::PromiseKey,
};

/// A marker that recurs after this many consecutive rejections becomes a cause. Their back-off gives the
/// relaying component about 5 s to replace its rejected promise.
const MAX_REPEATED_MARKER_COUNT: u8 = 16;
const MIN_RETENTION: Duration = Duration::from_secs(60);

struct KnownUpgrade {
    incarnation: Incarnation,
    /// The promises of this leader after this one were created when the upgrade was known.
    boundary: PromiseId,
    time: MonotonicTime,
}

/// The latest upgrade of each component that has rejected a promise here.
#[derive(Default)]
pub struct UpgradeMarkers {
    upgrades: FxHashMap<Identity, KnownUpgrade>,
    pruner: Pruner,
}

impl Kernel {
    /// Returns the outcome that `promise` settles with. A new upgrade restarts its chain of retries.
    pub(super) fn review_upgrade_marker(
        &mut self,
        promise: PromiseId,
        outcome: Outcome<Identity>,
    ) -> Outcome<Identity> {
        let Err(Rejection { reason: Reason::Upgraded { component, incarnation }, .. }) = outcome
        else {
            return outcome;
        };
        let boundary = self.record_upgrade_marker(component, incarnation);
        let row = self.store.get_mut(PromiseKey(promise)).filter(|row| row.outcome.is_none());
        let Some(row) = row else { return outcome };
        if promise.epoch != boundary.epoch || promise < boundary {
            row.retry = RetryChain::default();
        }
        if row.retry.length < MAX_REPEATED_MARKER_COUNT || row.retry.incarnation < incarnation {
            return outcome;
        }
        let text = "every retry was rejected for the same earlier upgrade";
        outcome.map_err(|rejection| wrap_rejection(text, rejection))
    }

    /// Returns the `boundary` of the latest known upgrade of `component`.
    fn record_upgrade_marker(
        &mut self,
        component: Identity,
        incarnation: Incarnation,
    ) -> PromiseId {
        let (UpgradeMarkers { upgrades, pruner }, time) =
            (&mut self.upgrade_markers, self.now.monotonic);
        if upgrades.get(&component).is_none_or(|known| known.incarnation < incarnation) {
            pruner.prune_map(upgrades, |known| known.time + MIN_RETENTION <= time);
            let boundary = self.names.allocate_promise(self.shard);
            upgrades.insert(component, KnownUpgrade { incarnation, boundary, time });
        }
        upgrades[&component].boundary
    }
}
