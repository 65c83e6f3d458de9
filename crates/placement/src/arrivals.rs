//! The destination's side of automatic moves: bounds their rate, whatever the number of sources.
//!
//! An offer that exceeds the [budget](crate::budget) is *deferred*: its source gets a time before which it offers this
//! shard nothing. Those times are one move apart, so the sources take turns, and most moves take two offers.

use std::{collections::VecDeque, time::Duration};

use vatwork_types::{ComponentId, MonotonicTime, ShardId};

use crate::budget::{Budget, get_move_interval};

/// The delay of an offer that is deferred for another reason than the budget.
pub const MIN_REFUSAL_DELAY: Duration = Duration::from_secs(2);
pub const MAX_DELAY: Duration = Duration::from_secs(10);
/// An accepted offer is remembered for this long.
const ACCEPTANCE_LIFETIME: Duration = Duration::from_secs(10);

/// What a destination learns about an automatic move.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    pub component: ComponentId,
    pub source: ShardId,
    /// The load of the source's worker.
    pub source_percent: u8,
    /// See [`crate::ShardView::estimate_move_cost`].
    pub cost: Duration,
}

#[derive(Default)]
pub struct Arrivals {
    budget: Budget,
    /// The time that the next deferred source gets.
    next_turn_time: MonotonicTime,
    /// The latest is first. Each has the time at which it is forgotten.
    acceptances: VecDeque<(ComponentId, MonotonicTime)>,
}

impl Arrivals {
    /// Accepts `offer`, or returns the delay after which its source may repeat it.
    pub fn admit_offer(
        &mut self,
        now: MonotonicTime,
        offer: Offer,
        load_percent: u8,
    ) -> Result<(), Duration> {
        let interval = get_move_interval(offer.cost, load_percent);
        if now < self.budget.get_ready_time() {
            let time = self.next_turn_time.max(self.budget.get_ready_time()).min(now + MAX_DELAY);
            self.next_turn_time = time + interval;
            return Err(time.duration_since(now));
        }
        self.budget.charge_interval(now, interval);
        self.acceptances.retain(|(_, expiry_time)| now < *expiry_time);
        self.acceptances.push_front((offer.component, now + ACCEPTANCE_LIFETIME));
        Ok(())
    }

    /// Whether `component` is on its way here, or has just arrived.
    pub fn is_recently_accepted(&self, now: MonotonicTime, component: ComponentId) -> bool {
        self.acceptances.iter().any(|entry| entry.0 == component && now < entry.1)
    }

    /// `min_count` is at least 1.
    pub fn has_recent_acceptances(&self, now: MonotonicTime, min_count: usize) -> bool {
        self.acceptances.get(min_count - 1).is_some_and(|(_, expiry_time)| now < *expiry_time)
    }
}
