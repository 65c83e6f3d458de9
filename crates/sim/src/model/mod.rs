//! A sequential specification of the kernel, against which every committed delivery and every
//! response is checked. It has no shards, channels, reference counts or faults.
//!
//! The model receives deliveries in commit order, and commands when they are first submitted. Nodes
//! release nothing before it commits, so the model has seen the cause of whatever it is shown. A
//! violation panics. Message order, versions and forgeries are left to `vatwork-checker`.

mod completion;
mod delegation;
mod deliveries;
mod history;
mod messages;
mod outcomes;
mod promises;
mod quota;
mod state;
mod syscalls;

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use vatwork_abi::{Incarnation, LocalName, ModuleHash, Value};
use vatwork_checker::{Actor, Checker};

pub use self::{
    history::{Cut, Input},
    messages::find_step_id,
    promises::PromiseId,
};
use self::{
    messages::{Message, MessageIndex, Stream},
    promises::Promise,
    state::ComponentState,
};
use crate::coverage::Coverage;

/// What a local name designates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    Root(Actor),
    /// Any other object, by its owner's name for it.
    Object(Actor, LocalName),
    Admin(Actor),
    Spawner,
    Promise(PromiseId),
    /// `None` if it is stale.
    Resolver(Option<PromiseId>),
    Component(Actor),
    Proof(Actor),
}

impl Identity {
    pub fn get_component(self) -> Option<Actor> {
        match self {
            Self::Root(component)
            | Self::Object(component, _)
            | Self::Admin(component)
            | Self::Component(component)
            | Self::Proof(component) => Some(component),
            Self::Spawner | Self::Promise(_) | Self::Resolver(_) => None,
        }
    }
}

/// Numbers of components, which bound the permanent rows of spawn trees.
#[derive(Clone, Copy)]
pub struct TreeCounts {
    pub child_count: u64,
    pub parent_count: u64,
    /// Those whose subtrees a client may have terminated.
    pub terminated_count: u64,
}

pub struct Component {
    pub incarnation: Incarnation,
    /// Each committed delivery writes one log record.
    pub delivery_count: u64,
    /// Its `Exit` has committed, or a client has submitted a `terminate`.
    pub is_termination_requested: bool,
    /// A client has submitted a `terminate_tree` for it or for an ancestor.
    is_tree_termination_requested: bool,
    /// The component or session that spawned it.
    spawner: Actor,
    /// A proof has been seen, so no delivery can follow.
    is_termination_proven: bool,
    /// Indexes of the module of each incarnation.
    modules: Vec<u32>,
    monitor: PromiseId,
    state: ComponentState,
    /// The terminated components whose proofs it has received.
    received_proofs: FxHashSet<Actor>,
    ordered_delivery_count: u32,
}

/// A watch or a timer whose handler has not run.
#[derive(Debug)]
struct Watcher {
    component: Actor,
    promises: Vec<PromiseId>,
    context: Value,
    /// It watches one promise, which its component created and which was not resolved yet.
    awaits_own_result: bool,
}

#[derive(Default)]
pub struct Model {
    pub components: BTreeMap<Actor, Component>,
    pub checker: Checker,
    pub coverage: Coverage,
    /// `None` if the run cannot reach the storage quota.
    pub quota_bytes: Option<u64>,
    /// The steps of the deliveries that have run to their end, committed or not.
    pub finished_steps: FxHashSet<u32>,
    /// The executions that have appended an event, in the order of each component.
    pub appended_events: BTreeMap<Actor, Vec<u32>>,
    module_hashes: Vec<ModuleHash>,
    /// Each input, with the result of [`Self::apply_input`]. Only a run with a backup needs them.
    history: Option<Vec<(Input, Option<PromiseId>)>>,
    /// The length of the prefix of `history` that happened on an earlier cluster.
    restored_input_count: usize,
    /// By holder, epoch and counter. No entry is ever removed.
    identities: FxHashMap<(Actor, u64, u64), Identity>,
    promises: Vec<Promise>,
    messages: Vec<Message>,
    /// By step ID.
    message_indexes: FxHashMap<u32, MessageIndex>,
    watchers: BTreeMap<u32, Watcher>,
    timer_step_ids: FxHashMap<(Actor, LocalName), u32>,
    /// By sender and target component.
    streams: BTreeMap<(Actor, Actor), Stream>,
    /// The latest delivered message that each sender sent to each promise.
    last_pipelined_messages: FxHashMap<(Actor, PromiseId), MessageIndex>,
}

impl Model {
    pub fn new(module_hashes: Vec<ModuleHash>, records_history: bool) -> Self {
        Self { module_hashes, history: records_history.then(Vec::new), ..Self::default() }
    }

    /// `None` if `incarnation` has not started.
    pub fn find_module(&self, component: Actor, incarnation: Incarnation) -> Option<ModuleHash> {
        let index = self.components[&component].modules.get(incarnation as usize - 1)?;
        Some(self.module_hashes[*index as usize])
    }

    /// Records that `holder`, a component or a session, was given `name` for `identity`.
    fn bind_name(&mut self, holder: Actor, name: LocalName, identity: Identity) {
        let first = *self.identities.entry((holder, name.epoch, name.counter)).or_insert(identity);
        assert_eq!(first, identity, "G2: name={name} of holder={holder} has two referents");
        if let Identity::Proof(terminated) = identity {
            let component = self.get_component_mut(terminated);
            assert!(
                component.is_termination_requested,
                "G6: holder={holder} has a proof for the live component={terminated}"
            );
            component.is_termination_proven = true;
            if let Some(holder) = self.components.get_mut(&holder) {
                holder.received_proofs.insert(terminated);
            }
        }
    }

    pub fn get_identity(&self, holder: Actor, name: LocalName) -> Identity {
        match self.identities.get(&(holder, name.epoch, name.counter)) {
            Some(identity) => *identity,
            None => panic!("G7: holder={holder} has name={name}, which it was never given"),
        }
    }

    /// The promise that `name` designates, or the monitor of the object that it designates.
    pub fn get_promise(&self, holder: Actor, name: LocalName) -> PromiseId {
        match self.get_identity(holder, name) {
            Identity::Promise(promise) => promise,
            object => {
                self.components[&object.get_component().expect("object has an owner")].monitor
            }
        }
    }

    /// The expected result of `CheckProof`.
    pub fn is_proof_of(&self, holder: Actor, proof: LocalName, object: LocalName) -> bool {
        self.get_identity(holder, proof).get_component()
            == self.get_identity(holder, object).get_component()
    }

    fn request_tree_termination(&mut self, tree: Actor) {
        let component = self.get_component_mut(tree);
        (component.is_termination_requested, component.is_tree_termination_requested) =
            (true, true);
        let children = self.components.iter().filter(|(_, child)| child.spawner == tree);
        for child in Vec::from_iter(children.map(|(actor, _)| *actor)) {
            self.coverage.add_count("descendant of a terminated tree", 1);
            self.request_tree_termination(child);
        }
    }

    pub fn count_trees(&self) -> TreeCounts {
        let spawners = self.components.values().map(|component| component.spawner);
        let parents = Vec::from_iter(spawners.filter(|actor| self.components.contains_key(actor)));
        let terminated = self.components.keys().filter(|actor| self.is_in_terminated_tree(**actor));
        TreeCounts {
            child_count: parents.len() as u64,
            parent_count: FxHashSet::from_iter(parents).len() as u64,
            terminated_count: terminated.count() as u64,
        }
    }

    fn is_in_terminated_tree(&self, actor: Actor) -> bool {
        self.components.get(&actor).is_some_and(|component| component.is_tree_termination_requested)
    }

    pub fn get_component_mut(&mut self, component: Actor) -> &mut Component {
        self.components.get_mut(&component).expect("the component's spawn has committed")
    }
}
