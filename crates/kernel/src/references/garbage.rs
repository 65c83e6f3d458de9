//! Frees unreferenced rows. What that releases is queued again, so a cascade of any size runs in
//! bounded steps.

use vatwork_abi::{Incarnation, LocalName, Reason};

use crate::{
    Kernel,
    identity::HolderId,
    names::has_ended,
    storage::{
        Key, KeyRange,
        rows::{Collection, Garbage, RecordRole, Referent},
        schema::{ElementKey, EntryKey, ResultKey},
    },
};

const STEP_COST_NS: u64 = 500;
const PAGE_ROW_COUNT: usize = 64;

impl Kernel {
    /// Rows of an ended holder or incarnation are left to the sweeper.
    pub(crate) fn free_garbage(&mut self, garbage: Garbage) {
        self.store.add_cost(STEP_COST_NS);
        match garbage {
            Garbage::Probe(promise, probe) => self.deliver_probe(promise, probe),
            Garbage::CycleSearch(search) => self.run_cycle_search(search),
            Garbage::Account(session) => self.charge_session_messages(session, 0),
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
                self.release_import(holder, name, identity);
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
        let page = self.store.scan_bounded_page::<ElementKey>(&mut range, PAGE_ROW_COUNT);
        for (index, (key, record)) in page.into_iter().enumerate() {
            // A row can hold thousands of names, so the page may end early.
            if index > 0 && !record.value.slots.is_empty() && !self.has_step_budget() {
                range.start = key.to_bytes();
                break;
            }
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
