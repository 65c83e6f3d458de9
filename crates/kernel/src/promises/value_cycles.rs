//! Frees settled promises whose outcomes contain each other, which counting alone cannot.
//!
//! A promise's row holds one count of each promise in its outcome, and a proxy holds one of its
//! parent's row. A [`CycleSearch`] follows these edges from its origin, from shard to shard. The rows
//! that lead back to the origin are its *members*. If they account for all of each other's counts,
//! and a second visit finds that no count has changed, they are garbage.
//!
//! Only a settlement can close a cycle, so a search starts there. It marks the members, each of which
//! starts another when its last outside count ends. See `journal/design/promise-cycles.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_abi::Reason;
use vatwork_types::ShardId;

use super::get_outcome_bytes;
use crate::{
    Kernel,
    channels::frame::Item,
    identity::{Identity, PromiseId, iter_outcome_slots},
    storage::{
        rows::{Garbage, Promise},
        schema::PromiseKey,
    },
};

/// A search follows no more edges than this, which bounds its size and its work.
const MAX_EDGE_COUNT: usize = 256;
/// A visited outcome counts as one more edge for each multiple of this.
const BYTES_PER_EDGE: usize = 8 << 10;
const VISIT_COST_NS: u64 = 1000;

/// A promise's record, or its proxy in that shard.
type RowId = (ShardId, PromiseId);
/// Allocated like the ID of a promise, so it is never repeated.
type SearchId = PromiseId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CycleState {
    /// The first search that visited the row since its count or outcome last changed.
    stamp: Option<SearchId>,
    /// The most counts that a search has attributed to a cycle.
    internal_count: u64,
    /// The row is the origin of a search, which repeats itself if the row changes.
    has_search: bool,
}

#[derive(Debug, Serialize, Deserialize)]
struct Visit {
    stamp: SearchId,
    reference_count: u64,
    edges: Vec<RowId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Phase {
    Trace,
    Verify,
    /// The origin is verified last.
    Conclude,
    Free,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CycleSearch {
    id: SearchId,
    origin: RowId,
    phase: Phase,
    /// The rows that the phase has yet to visit.
    pending: BTreeSet<RowId>,
    /// After the trace, only those of the members.
    visits: BTreeMap<RowId, Visit>,
    remaining_edge_count: usize,
    has_changed: bool,
}

impl CycleSearch {
    pub fn new(id: SearchId, origin: RowId) -> Box<Self> {
        Box::new(Self {
            id,
            origin,
            phase: Phase::Trace,
            pending: [origin].into(),
            visits: BTreeMap::new(),
            remaining_edge_count: MAX_EDGE_COUNT,
            has_changed: false,
        })
    }

    fn iter_edges(&self) -> impl Iterator<Item = (RowId, RowId)> {
        let visits = self.visits.iter();
        visits.flat_map(|(&source, visit)| visit.edges.iter().map(move |&target| (source, target)))
    }

    fn count_edges_to(&self, row: RowId) -> u64 {
        self.iter_edges().filter(|&(_, target)| target == row).count() as u64
    }

    /// The origin counts as a member even if it is on no cycle.
    fn retain_members(&mut self) {
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        self.iter_edges()
            .for_each(|(source, target)| sources.entry(target).or_default().push(source));
        let (mut members, mut stack) = (BTreeMap::new(), vec![self.origin]);
        while let Some(row) = stack.pop() {
            members.extend(self.visits.remove_entry(&row));
            stack.extend(sources.remove(&row).unwrap_or_default());
        }
        self.visits = members;
    }

    fn has_found_garbage(&self) -> bool {
        let mut visits = self.visits.iter();
        !self.has_changed
            && visits.all(|(&row, visit)| visit.reference_count == self.count_edges_to(row))
    }

    /// Returns false if the search has ended.
    fn start_next_phase(&mut self) -> bool {
        (self.phase, self.pending) = match self.phase {
            Phase::Trace => {
                self.retain_members();
                let members = self.visits.keys().copied();
                (Phase::Verify, members.filter(|&row| row != self.origin).collect())
            }
            Phase::Verify => (Phase::Conclude, [self.origin].into()),
            Phase::Conclude if self.has_found_garbage() => {
                (Phase::Free, self.visits.keys().copied().collect())
            }
            Phase::Conclude | Phase::Free => return false,
        };
        true
    }

    /// A row that is left out can only make the others look held from outside.
    fn trace_row(&mut self, (shard, promise): RowId, row: &Promise) {
        let contained = iter_contained_promises(row).map(|contained| (shard, contained));
        let edges = Vec::from_iter(contained.chain(row.parent.map(|parent| (parent, promise))));
        let outcome_weight = row.outcome.as_ref().map_or(0, get_outcome_bytes) / BYTES_PER_EDGE;
        if (1..=self.remaining_edge_count).contains(&edges.len()) {
            self.remaining_edge_count -= edges.len();
            self.pending.extend(edges.iter().filter(|target| !self.visits.contains_key(target)));
            self.pending.remove(&(shard, promise));
            let stamp = row.cycle_state.as_ref().and_then(|state| state.stamp).unwrap_or(self.id);
            let visit = Visit { stamp, reference_count: row.reference_count, edges };
            self.visits.insert((shard, promise), visit);
        }
        self.remaining_edge_count = self.remaining_edge_count.saturating_sub(outcome_weight);
        if self.remaining_edge_count == 0 {
            self.pending.clear();
        }
    }

    fn verify_row(&mut self, id: RowId, state: &mut CycleState) {
        self.has_changed |=
            self.visits.get(&id).is_some_and(|visit| state.stamp != Some(visit.stamp));
        state.internal_count = state.internal_count.max(self.count_edges_to(id));
    }
}

fn iter_contained_promises(row: &Promise) -> impl Iterator<Item = PromiseId> {
    let slots = row.outcome.iter().flat_map(iter_outcome_slots);
    slots.filter_map(Identity::as_promise).filter(|promise| !promise.is_monitor)
}

impl Promise {
    /// Whether the loss of a shard can have taken a search that the row depends on.
    pub(crate) fn may_need_cycle_search(&self) -> bool {
        self.cycle_state.as_ref().is_some_and(|state| state.has_search || self.contains_promise())
    }

    pub(super) fn contains_promise(&self) -> bool {
        iter_contained_promises(self).next().is_some()
    }
}

impl Kernel {
    fn get_cycle_state_mut(&mut self, promise: PromiseId) -> &mut CycleState {
        self.get_promise_mut(promise).cycle_state.get_or_insert_default()
    }

    /// `promise` has just been settled with an outcome that contains a promise.
    pub(super) fn check_new_value_cycle(&mut self, promise: PromiseId) {
        for contained in Vec::from_iter(iter_contained_promises(self.store.get_promise(promise))) {
            self.get_cycle_state_mut(contained);
        }
        let row = self.get_promise_mut(promise);
        // Otherwise no edge leads to the row.
        if row.cycle_state.is_some() || row.exported_count > 0 {
            row.cycle_state.get_or_insert_default().stamp = None;
            self.start_cycle_search(promise);
        }
    }

    /// The count of `promise`, which has a [`CycleState`], has changed and is not 0.
    pub(super) fn recheck_value_cycle(&mut self, promise: PromiseId) {
        let row = self.get_promise_mut(promise);
        let state = row.cycle_state.get_or_insert_default();
        state.stamp = None;
        if row.reference_count <= state.internal_count && !state.has_search {
            self.start_cycle_search(promise);
        }
    }

    fn start_cycle_search(&mut self, promise: PromiseId) {
        self.get_cycle_state_mut(promise).has_search = true;
        let (id, origin) = (self.names.allocate_promise(self.shard), (self.shard, promise));
        self.queue_garbage(Garbage::CycleSearch(CycleSearch::new(id, origin)));
    }

    /// Continues `search` until it ends or needs only rows of other shards.
    pub(crate) fn run_cycle_search(&mut self, mut search: Box<CycleSearch>) {
        loop {
            if let Some(&id) = search.pending.iter().find(|(shard, _)| *shard == self.shard) {
                search.pending.remove(&id);
                self.visit_row(&mut search, id);
            } else if let Some(&(shard, _)) = search.pending.first() {
                return self.send_item(shard, Item::CycleSearch(search));
            } else if !search.start_next_phase() {
                return;
            }
        }
    }

    fn visit_row(&mut self, search: &mut CycleSearch, id @ (_, promise): RowId) {
        self.store.add_cost(VISIT_COST_NS);
        let Some(row) = self.store.get(PromiseKey(promise)) else {
            search.has_changed = true;
            return;
        };
        match search.phase {
            // Only a known member is stamped, so tracing an acyclic stream writes none of its rows.
            // A new member counts as changed, and the repeated search stamps it.
            Phase::Trace => {
                search.trace_row(id, row);
                if row
                    .cycle_state
                    .as_ref()
                    .is_some_and(|state| state.internal_count > 0 && state.stamp.is_none())
                {
                    self.get_cycle_state_mut(promise).stamp = Some(search.id);
                }
            }
            Phase::Verify => search.verify_row(id, self.get_cycle_state_mut(promise)),
            Phase::Conclude => {
                let state = self.get_cycle_state_mut(promise);
                search.verify_row(id, state);
                state.has_search = false;
                if search.has_changed && state.internal_count > 0 {
                    self.start_cycle_search(promise);
                }
            }
            Phase::Free => {
                let stamp = row.cycle_state.as_ref().and_then(|state| state.stamp);
                let is_unchanged =
                    search.visits.get(&id).is_some_and(|visit| stamp == Some(visit.stamp));
                if is_unchanged && row.contains_promise() {
                    self.discard_outcome(promise);
                }
            }
        }
    }

    /// A cycle of proxies can be garbage although the promises are not. They can then arrive again, so
    /// a proxy only becomes unsettled.
    fn discard_outcome(&mut self, promise: PromiseId) {
        let replacement =
            (promise.shard == self.shard).then(|| Err(Reason::ResolverDropped.into()));
        let row = self.get_promise_mut(promise);
        row.cycle_state.get_or_insert_default().stamp = None;
        let (outcome, creator) = (std::mem::replace(&mut row.outcome, replacement), row.creator);
        self.free_outcome(&Promise { outcome, creator, ..Promise::default() });
    }
}
