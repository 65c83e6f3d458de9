//! Finds the settlements of this shard that can still add an event to a component's inbox.
//!
//! A [queued settlement](crate::promises::settlements) has yet to notify watchers and to forward messages, its
//! own and those of its followers. A due timer, and the answer to a [flush of senders](crate::ordering::senders),
//! waits only for the cascades that began before it and can reach its component. All of this state is volatile.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use vatwork_types::ComponentId;

use crate::{
    Kernel,
    identity::{HolderId, Identity, PromiseId},
    scheduler::{Task, TaskState, WorkClass},
    storage::{
        KeyRange,
        schema::{PromiseKey, UsageKey, WatcherKey},
    },
};

/// One step of a search reads this many watchers, and this many watched or followed promises.
const SEARCH_PAGE_LENGTH: usize = 256;
/// A longer chain of followers within this shard is assumed to be reached.
const MAX_CHAIN_LENGTH: usize = 256;

/// Whom a group of dependents can reach.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    /// The watchers of this promise and of its known followers.
    Watchers(PromiseId),
    /// The outcome is an object of this component, to which messages are forwarded.
    Component(ComponentId),
    /// The outcome is another promise.
    AnyComponent,
    /// It may have followers that record no edge to it.
    AnyUnsettledPromise,
}

struct PendingSettlement {
    promise: PromiseId,
    origin: u64,
    forwarding_reach: Option<Reach>,
}

/// Looks among a component's watchers for one that a cascade before `origin_end` can reach.
///
/// Its first page runs in the timer's task. Any further ones are background work, so that a large component with a
/// frequent timer cannot displace the cascades that it waits for.
struct WatcherSearch {
    origin_end: u64,
    unread_watchers: KeyRange,
    unread_promises: Vec<PromiseId>,
}

enum SearchResult {
    Unreached,
    /// By the cascade with this origin.
    Reached(u64),
    Unfinished,
}

#[derive(Default)]
pub struct SettlementBarrier {
    /// By the index of their group.
    settlements: FxHashMap<u64, PendingSettlement>,
    /// The number of `settlements` in each cascade. Never 0.
    cascade_sizes: BTreeMap<u64, usize>,
    /// Each with the origin and the index of its group.
    reaches: BTreeSet<(Reach, u64, u64)>,
    /// By the origin of the cascade that each task waits for.
    waiting_tasks: BTreeMap<u64, BTreeSet<Task>>,
    /// A finished one stays, for the other timers that were due with the first.
    searches: FxHashMap<HolderId, WatcherSearch>,
}

impl SettlementBarrier {
    /// The next timer of `component` has to examine every watcher again.
    pub(super) fn remove_search(&mut self, component: HolderId) {
        self.searches.remove(&component);
    }

    fn find_oldest_origin(&self, origin_end: u64) -> Option<u64> {
        self.cascade_sizes.keys().next().copied().filter(|origin| *origin < origin_end)
    }

    pub fn record_unknown_followers(&mut self, index: u64) {
        self.reaches.insert((Reach::AnyUnsettledPromise, self.settlements[&index].origin, index));
    }

    fn add_settlement(&mut self, index: u64, settlement: PendingSettlement) {
        let PendingSettlement { promise, origin, forwarding_reach } = settlement;
        *self.cascade_sizes.entry(origin).or_default() += 1;
        let reaches = forwarding_reach.into_iter().chain([Reach::Watchers(promise)]);
        self.reaches.extend(reaches.map(|reach| (reach, origin, index)));
        self.settlements.insert(index, settlement);
    }

    /// Returns the origin of the group's cascade if that has ended.
    fn remove_settlement(&mut self, index: u64) -> Option<u64> {
        let PendingSettlement { promise, origin, forwarding_reach } =
            self.settlements.remove(&index)?;
        let reaches = [Reach::Watchers(promise), Reach::AnyUnsettledPromise];
        for reach in forwarding_reach.into_iter().chain(reaches) {
            self.reaches.remove(&(reach, origin, index));
        }
        let size = self.cascade_sizes.get_mut(&origin).expect("settlement is in its cascade");
        *size -= 1;
        (*size == 0).then(|| self.cascade_sizes.remove(&origin)).map(|_| origin)
    }

    fn find_reaching_origin(&self, reach: Reach, origin_end: u64) -> Option<u64> {
        let (first_reach, origin, _) = self.reaches.range((reach, 0, 0)..).next()?;
        (*first_reach == reach && *origin < origin_end).then_some(*origin)
    }

    /// Returns whether there is a cascade to wait for.
    fn await_origin(&mut self, origin: Option<u64>, task: Task) -> bool {
        origin.map(|origin| self.waiting_tasks.entry(origin).or_default().insert(task)).is_some()
    }

    fn find_forwarding_origin(&self, component: ComponentId, origin_end: u64) -> Option<u64> {
        let mut reaches = [Reach::Component(component), Reach::AnyComponent].into_iter();
        reaches.find_map(|reach| self.find_reaching_origin(reach, origin_end))
    }
}

impl Kernel {
    pub(crate) fn raise_settlement_barrier(&mut self, index: u64, promise: PromiseId, origin: u64) {
        let value = self.store.get_promise(promise).outcome.iter().flatten().next();
        let forwarding_reach = match value.and_then(|value| value.as_slot()).copied() {
            Some(Identity::Promise(_)) => Some(Reach::AnyComponent),
            slot => slot.and_then(|slot| slot.get_receiver()).map(Reach::Component),
        };
        let settlement = PendingSettlement { promise, origin, forwarding_reach };
        self.alarms.settlement_barrier.add_settlement(index, settlement);
    }

    pub(crate) fn lower_settlement_barrier(&mut self, index: u64) {
        let Some(origin) = self.alarms.settlement_barrier.remove_settlement(index) else {
            return;
        };
        let tasks = self.alarms.settlement_barrier.waiting_tasks.remove(&origin);
        tasks.into_iter().flatten().for_each(|task| self.wake_task(task));
    }

    /// Returns whether a cascade before `origin_end` may still forward a message to `component`. If so, its end
    /// wakes `task`.
    pub(crate) fn await_forwarded_messages(
        &mut self,
        task: Task,
        component: ComponentId,
        origin_end: u64,
    ) -> bool {
        let barrier = &mut self.alarms.settlement_barrier;
        let origin = barrier.find_forwarding_origin(component, origin_end);
        barrier.await_origin(origin, task)
    }

    /// Like [`Self::await_forwarded_messages`], for any event of the owner of the foreground `task`.
    pub(super) fn await_cascades(&mut self, task: Task, origin_end: u64) -> bool {
        let component = task.owner;
        let Some(oldest_origin) = self.alarms.settlement_barrier.find_oldest_origin(origin_end)
        else {
            return false;
        };
        if self.await_forwarded_messages(task, self.get_component_id(component), origin_end) {
            return true;
        }
        if self.store.get(UsageKey(component)).is_none_or(|usage| usage.live.watchers == 0) {
            return false;
        }
        let searches = &mut self.alarms.settlement_barrier.searches;
        if searches.get(&component).is_none_or(|search| search.origin_end != origin_end) {
            let search = WatcherSearch {
                origin_end,
                unread_watchers: KeyRange::from_prefix::<WatcherKey>(component),
                unread_promises: Vec::new(),
            };
            searches.insert(component, search);
        }
        let origin = match self.advance_watcher_search(component) {
            SearchResult::Unreached => None,
            SearchResult::Reached(origin) => Some(origin),
            SearchResult::Unfinished => {
                self.wake_task(Task { class: WorkClass::Retry, ..task });
                Some(oldest_origin)
            }
        };
        self.alarms.settlement_barrier.await_origin(origin, task)
    }

    /// Continues the search of the owner of the background `task`, and wakes its foreground task at the end.
    pub(crate) fn run_watcher_search_step(&mut self, task: Task) -> TaskState {
        if let SearchResult::Unfinished = self.advance_watcher_search(task.owner) {
            return TaskState::Ready;
        }
        self.wake_timer_task(task.owner);
        TaskState::Idle
    }

    /// A promise that is reached stays unread, so the search continues there when that cascade has ended.
    fn advance_watcher_search(&mut self, component: HolderId) -> SearchResult {
        let Some(mut search) = self.alarms.settlement_barrier.searches.remove(&component) else {
            return SearchResult::Unreached;
        };
        let result = self.read_search_page(&mut search);
        self.alarms.settlement_barrier.searches.insert(component, search);
        result
    }

    fn read_search_page(&mut self, search: &mut WatcherSearch) -> SearchResult {
        let WatcherSearch { origin_end, unread_watchers, unread_promises } = search;
        let Some(oldest_origin) = self.alarms.settlement_barrier.find_oldest_origin(*origin_end)
        else {
            return SearchResult::Unreached;
        };
        if unread_promises.is_empty() && !unread_watchers.is_empty() {
            let watchers =
                self.store.scan_bounded_page::<WatcherKey>(unread_watchers, SEARCH_PAGE_LENGTH);
            let subscriptions = watchers.iter().flat_map(|(_, watcher)| &watcher.subscriptions);
            unread_promises.extend(subscriptions.map(|subscription| subscription.promise));
        }
        let (barrier, mut read_count) = (&self.alarms.settlement_barrier, 0);
        while read_count < SEARCH_PAGE_LENGTH
            && let Some(&watched_promise) = unread_promises.last()
        {
            // A cascade advances along this chain between two steps, so one step has to read all of it.
            let (mut next_promise, read_limit) =
                (Some(watched_promise), read_count + MAX_CHAIN_LENGTH);
            while let Some(promise) = next_promise.take() {
                read_count += 1;
                let reach = match self.store.get(PromiseKey(promise)) {
                    Some(row) if row.outcome.is_none() && promise.shard == self.shard => {
                        next_promise =
                            row.wait_state.as_ref().and_then(|state| state.get_awaited());
                        Reach::AnyUnsettledPromise
                    }
                    _ => Reach::Watchers(promise),
                };
                let origin = barrier.find_reaching_origin(reach, *origin_end);
                if let Some(origin) = origin.or((read_count > read_limit).then_some(oldest_origin))
                {
                    return SearchResult::Reached(origin);
                }
            }
            unread_promises.pop();
        }
        match unread_promises.is_empty() && unread_watchers.is_empty() {
            true => SearchResult::Unreached,
            false => SearchResult::Unfinished,
        }
    }
}
