//! Frees unreferenced rows through a durable queue, so that a cascade of any size runs in bounded
//! steps. A step that runs in the batch that queued it causes no write.

use vatwork_abi::{Incarnation, LocalName, Reason};

use crate::{
    Kernel,
    identity::HolderId,
    names::has_ended,
    storage::{
        KeyRange,
        rows::{Collection, Garbage, RecordRole, Referent, pop_reusable_index, push_index},
        schema::{ElementKey, EntryKey, GarbageKey, ResultKey},
    },
};

const STEP_COST_NS: u64 = 500;
const PAGE_ROW_COUNT: usize = 64;
/// Above this queue length, freeing gets more time and the sweeper less.
const BACKLOG_LENGTH: u64 = 4096;

impl Kernel {
    pub(crate) fn is_garbage_backlogged(&self) -> bool {
        self.garbage_count > BACKLOG_LENGTH
    }

    pub(crate) fn queue_garbage(&mut self, garbage: Garbage) {
        let index = push_index(&mut self.store.get_header_mut().garbage);
        self.store.insert(GarbageKey(index), garbage);
        self.garbage_count += 1;
    }

    pub(crate) fn collect_garbage(&mut self, budget_ns: u64) {
        let end_ns = self.read_clock_ns() + budget_ns;
        let mut postponed_count = 0;
        while self.garbage_count > postponed_count && self.read_clock_ns() < end_ns {
            let index = pop_reusable_index(&mut self.store.get_header_mut().garbage);
            let garbage = index.and_then(|index| self.store.remove(GarbageKey(index)));
            self.garbage_count -= 1;
            self.store.add_cost(STEP_COST_NS);
            match garbage.expect("garbage queue is dense") {
                // A transaction in progress may have validated this name.
                garbage @ Garbage::Entry(holder, _)
                    if self.executions.yielded.contains_key(&holder) =>
                {
                    self.queue_garbage(garbage);
                    postponed_count += 1;
                }
                garbage => self.free_garbage(garbage),
            }
        }
    }

    /// Rows of an ended holder or incarnation are left to the sweeper.
    fn free_garbage(&mut self, garbage: Garbage) {
        match garbage {
            Garbage::Probe(promise, probe) => self.deliver_probe(promise, probe),
            Garbage::CycleSearch(search) => self.run_cycle_search(search),
            Garbage::Identities(identities) => self.release_identities(&identities),
            Garbage::Entry(holder, name) => {
                if let Some(incarnation) = self.store.get_live_incarnation(holder) {
                    self.free_entry(holder, incarnation, name);
                    self.update_tree_storage(holder);
                }
            }
            Garbage::Elements(holder, collection, range) => {
                let incarnation = self.store.get_live_incarnation(holder);
                let lifetime = incarnation.map(|current| collection.view_from(current).lifetime);
                if lifetime == Some(collection.lifetime) {
                    self.free_elements(holder, collection, range);
                    self.update_tree_storage(holder);
                }
            }
            Garbage::Results(session, range) => {
                if self.store.get_live_incarnation(session).is_some() {
                    self.free_results(session, range);
                }
            }
        }
    }

    fn free_entry(&mut self, holder: HolderId, incarnation: Incarnation, name: LocalName) {
        let Some(entry) = self.store.get(EntryKey(holder, name)) else { return };
        let belongs_to_sweeper = has_ended(name, incarnation)
            && !matches!(entry.referent, Referent::Resolver(held) if held.is_durable);
        if entry.reference_count > 0 || belongs_to_sweeper {
            return;
        }
        match self.store.remove(EntryKey(holder, name)).expect("entry was just read").referent {
            Referent::Object(object) => {
                let role = RecordRole::from_object(name, object.kind);
                self.recount_record(holder, role, object.record.as_ref(), None);
            }
            Referent::Import(identity) => {
                self.store.get_usage_mut(holder).live.imports -= 1;
                self.release_import(holder, identity);
            }
            Referent::Resolver(held) => {
                self.store.get_usage_mut(holder).live.adjust_resolver_count(held.is_durable, -1);
                self.resolve_promise(held.resolver, Err(Reason::ResolverDropped.into()));
            }
            Referent::Collection(collection) if collection.length > 0 => {
                let range =
                    KeyRange::from_prefix::<ElementKey>((holder, collection.lifetime, name));
                self.queue_garbage(Garbage::Elements(holder, collection, range));
            }
            Referent::Collection(_) => {}
        }
    }

    fn free_elements(&mut self, holder: HolderId, collection: Collection, mut range: KeyRange) {
        for (key, record) in self.store.scan_bounded_page::<ElementKey>(&mut range, PAGE_ROW_COUNT)
        {
            self.recount_record(holder, collection.get_element_role(&key.3), Some(&record), None);
            self.store.delete(key);
        }
        if !range.is_empty() {
            self.queue_garbage(Garbage::Elements(holder, collection, range));
        }
    }

    fn free_results(&mut self, session: HolderId, mut range: KeyRange) {
        for (ResultKey(_, command), _) in self.store.scan_page(&mut range, PAGE_ROW_COUNT) {
            self.discard_result(session, command);
        }
        if !range.is_empty() {
            self.queue_garbage(Garbage::Results(session, range));
        }
    }
}
