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
/// So many offers of one source within [`MIN_REFUSAL_DELAY`] probably belong to a group.
const MIN_GROUP_OFFER_COUNT: usize = 3;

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
    /// The offers that were accepted, and when. The latest is first.
    acceptances: VecDeque<(Offer, MonotonicTime)>,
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
        self.acceptances.retain(|(_, time)| now < *time + ACCEPTANCE_LIFETIME);
        self.acceptances.push_front((offer, now));
        Ok(())
    }

    fn iter_offers(&self, now: MonotonicTime, max_age: Duration) -> impl Iterator<Item = &Offer> {
        let entries = self.acceptances.iter().take_while(move |(_, time)| now < *time + max_age);
        entries.map(|(offer, _)| offer)
    }

    /// Whether `component` is on its way here, or has just arrived.
    pub fn is_recently_accepted(&self, now: MonotonicTime, component: ComponentId) -> bool {
        self.iter_offers(now, ACCEPTANCE_LIFETIME).any(|offer| offer.component == component)
    }

    /// `min_count` is at least 1.
    pub fn has_recent_acceptances(&self, now: MonotonicTime, min_count: usize) -> bool {
        self.iter_offers(now, ACCEPTANCE_LIFETIME).nth(min_count - 1).is_some()
    }

    /// Whether `source` seems to be sending a group.
    pub fn is_receiving_group(&self, now: MonotonicTime, source: ShardId) -> bool {
        let offers = self.iter_offers(now, MIN_REFUSAL_DELAY);
        offers.filter(|offer| offer.source == source).count() >= MIN_GROUP_OFFER_COUNT
    }
}
