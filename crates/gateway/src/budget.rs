//! Divides a resource of the node among its clients.
//!
//! Whatever a connection makes the node hold is a [`Lease`]. A budget that is short of capacity
//! evicts the oldest lease of the owner that holds most, which closes that lease's connection. So
//! an owner can displace only itself or a larger one. See `journal/design/connection-budgets.md`.

use std::{cmp::Reverse, collections::BTreeMap, net::IpAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};
use vatwork_types::{TokenId, hashing::SeededHashMap};

/// A lease that was created or renewed more recently is a transfer in progress, so an owner that has
/// used its share waits for it.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Owner {
    Token(TokenId),
    /// A connection that has not authenticated.
    Address(IpAddr),
    /// All requests without a valid token.
    Anonymous,
}

#[derive(Clone)]
pub(crate) struct Holder {
    pub owner: Owner,
    /// Notified to close the connection.
    pub close_signal: Arc<Notify>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Share {
    /// One owner can use the whole capacity, and a newcomer always evicts.
    Whole,
    /// An owner can use as much as stays free, so a single one gets half of the capacity.
    Remainder,
}

struct Entry {
    amount: usize,
    start_time: Instant,
    close_signal: Arc<Notify>,
}

#[derive(Default)]
struct Account {
    usage: usize,
    /// The leases that can be evicted, by ID, and so oldest first.
    entries: BTreeMap<u64, Entry>,
}

#[derive(Default)]
struct Accounts {
    by_owner: SeededHashMap<Owner, Account>,
    total_usage: usize,
    last_lease_id: u64,
}

impl Accounts {
    fn add_usage(&mut self, owner: Owner, amount: usize) -> &mut Account {
        self.total_usage += amount;
        let account = self.by_owner.entry(owner).or_default();
        account.usage += amount;
        account
    }

    fn remove_usage(&mut self, owner: Owner, amount: usize) {
        let Some(account) = self.by_owner.get_mut(&owner) else { return };
        self.total_usage -= amount;
        account.usage -= amount;
        if account.usage == 0 && account.entries.is_empty() {
            self.by_owner.remove(&owner);
        }
    }

    fn take_entry(&mut self, owner: Owner, lease_id: u64) -> Option<Entry> {
        self.by_owner.get_mut(&owner)?.entries.remove(&lease_id)
    }

    /// Returns false if `owner` has no lease of at least `min_age` to evict.
    fn evict_oldest_lease(&mut self, owner: Owner, min_age: Duration) -> bool {
        let oldest =
            self.by_owner.get_mut(&owner).and_then(|account| account.entries.first_entry());
        let Some(oldest) = oldest.filter(|entry| entry.get().start_time.elapsed() >= min_age)
        else {
            return false;
        };
        let Entry { amount, close_signal, .. } = oldest.remove();
        close_signal.notify_one();
        self.remove_usage(owner, amount);
        true
    }

    /// Among equals, the one with the oldest lease.
    fn find_largest_owner(&self) -> Option<Owner> {
        let largest = self.by_owner.iter().max_by_key(|(_, account)| {
            (account.usage, account.entries.keys().next().copied().map(Reverse))
        });
        largest.map(|(&owner, _)| owner)
    }
}

#[derive(Clone)]
pub(crate) struct Budget {
    capacity: usize,
    share: Share,
    accounts: Arc<Mutex<Accounts>>,
}

impl Budget {
    pub fn new(capacity: usize, share: Share) -> Self {
        Self { capacity, share, accounts: Arc::default() }
    }

    /// The next addition evicts whatever exceeds `capacity`.
    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
    }

    pub fn get_usage(&self) -> usize {
        self.accounts.lock().total_usage
    }

    /// Whether `owner` uses at least `factor` times as much as is free.
    pub fn exceeds_remainder(&self, owner: Owner, factor: usize) -> bool {
        let accounts = self.accounts.lock();
        let remainder = self.capacity.saturating_sub(accounts.total_usage);
        accounts.by_owner.get(&owner).is_some_and(|account| account.usage >= factor * remainder)
    }

    /// Adds `amount` to `lease`, which is created if absent. Returns false if the holder's owner has
    /// used its share, or `lease` is evicted or pinned. One addition can exceed the share.
    pub fn try_extend(&self, holder: &Holder, lease: &mut Option<Lease>, amount: usize) -> bool {
        let accounts = &mut *self.accounts.lock();
        if !self.free_capacity(accounts, holder.owner) {
            return false;
        }
        let lease = lease.get_or_insert_with(|| self.add_lease(accounts, holder, 0));
        let account = accounts.by_owner.get_mut(&lease.owner);
        let Some(entry) = account.and_then(|account| account.entries.get_mut(&lease.id)) else {
            return false;
        };
        entry.amount += amount;
        accounts.add_usage(lease.owner, amount);
        true
    }

    /// For what already exists and cannot be refused.
    pub fn charge(&self, holder: &Holder, amount: usize) -> Lease {
        let accounts = &mut self.accounts.lock();
        self.free_capacity(accounts, holder.owner);
        self.add_lease(accounts, holder, amount)
    }

    pub fn evict_expired_leases(&self, timeout: Duration) {
        let mut accounts = self.accounts.lock();
        for owner in Vec::from_iter(accounts.by_owner.keys().copied()) {
            while accounts.evict_oldest_lease(owner, timeout) {}
        }
    }

    /// Returns whether `owner` is below its share afterwards.
    fn free_capacity(&self, accounts: &mut Accounts, owner: Owner) -> bool {
        loop {
            let reserve = match self.share {
                Share::Whole => 0,
                Share::Remainder => accounts.by_owner.get(&owner).map_or(0, |own| own.usage),
            };
            if accounts.total_usage + reserve < self.capacity {
                return true;
            }
            let is_exhausted = accounts.total_usage >= self.capacity;
            let min_age = if is_exhausted { Duration::ZERO } else { MIN_EVICTION_AGE };
            let largest_owner = accounts.find_largest_owner();
            if !largest_owner.is_some_and(|owner| accounts.evict_oldest_lease(owner, min_age)) {
                return false;
            }
        }
    }

    fn add_lease(&self, accounts: &mut Accounts, holder: &Holder, amount: usize) -> Lease {
        accounts.last_lease_id += 1;
        let (id, owner) = (accounts.last_lease_id, holder.owner);
        let close_signal = holder.close_signal.clone();
        let entry = Entry { amount, start_time: Instant::now(), close_signal };
        accounts.add_usage(owner, amount).entries.insert(id, entry);
        Lease { budget: self.clone(), owner, id, pinned_amount: 0 }
    }
}

/// Dropping it returns its amount to the budget.
pub(crate) struct Lease {
    budget: Budget,
    owner: Owner,
    id: u64,
    pinned_amount: usize,
}

impl Lease {
    /// Makes the lease its owner's newest, because its holder has made progress.
    pub fn renew(&mut self) {
        let accounts = &mut *self.budget.accounts.lock();
        if let Some(account) = accounts.by_owner.get_mut(&self.owner)
            && let Some(entry) = account.entries.remove(&self.id)
        {
            accounts.last_lease_id += 1;
            self.id = accounts.last_lease_id;
            account.entries.insert(self.id, Entry { start_time: Instant::now(), ..entry });
        }
    }

    /// Exempts the lease from eviction, once it waits for the node and not for the client.
    pub fn pin(mut self) -> Self {
        let entry = self.budget.accounts.lock().take_entry(self.owner, self.id);
        self.pinned_amount += entry.map_or(0, |entry| entry.amount);
        self
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut accounts = self.budget.accounts.lock();
        let amount = accounts.take_entry(self.owner, self.id).map_or(0, |entry| entry.amount);
        accounts.remove_usage(self.owner, amount + self.pinned_amount);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn create_holder(token: u64) -> Holder {
        Holder { owner: Owner::Token(TokenId(token)), close_signal: Arc::default() }
    }

    fn is_evicted(holder: &Holder) -> bool {
        holder.close_signal.notified().now_or_never().is_some()
    }

    #[test]
    fn newcomer_evicts_the_oldest_lease_of_the_largest_owner() {
        let budget = Budget::new(3, Share::Whole);
        let holders = [1, 2, 2, 3, 4].map(create_holder);
        let mut leases = Vec::from_iter(holders[..4].iter().map(|holder| budget.charge(holder, 1)));
        assert_eq!(holders.each_ref().map(is_evicted), [false, true, false, false, false]);
        leases.push(budget.charge(&holders[4], 1));
        assert_eq!(holders.each_ref().map(is_evicted), [true, false, false, false, false]);
        drop(leases);
        let accounts = budget.accounts.lock();
        assert_eq!((accounts.total_usage, accounts.by_owner.len()), (0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn owner_at_its_share_is_refused_until_its_oldest_lease_can_be_evicted() {
        let budget = Budget::new(100, Share::Remainder);
        let [pinned, stalled, newcomer, other] = [1, 1, 1, 2].map(create_holder);
        let pinned_lease = budget.charge(&pinned, 20).pin();
        let mut stalled_lease = None;
        let results =
            [20, 10, 1].map(|amount| budget.try_extend(&stalled, &mut stalled_lease, amount));
        assert_eq!(results, [true, true, false]);
        assert!(!budget.try_extend(&newcomer, &mut None, 1));
        assert!(budget.try_extend(&other, &mut None, 10));

        tokio::time::advance(MIN_EVICTION_AGE).await;
        assert!(budget.try_extend(&newcomer, &mut None, 1));
        assert_eq!([&pinned, &stalled].map(is_evicted), [false, true]);
        drop((pinned_lease, stalled_lease));
        assert_eq!(budget.accounts.lock().total_usage, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn owner_that_exhausts_the_budget_is_evicted_at_once() {
        let budget = Budget::new(100, Share::Remainder);
        let [large, other] = [1, 2].map(create_holder);
        let _lease = budget.charge(&large, 100);
        assert!(budget.try_extend(&other, &mut None, 1) && is_evicted(&large));
    }
}
