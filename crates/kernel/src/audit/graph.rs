//! The graph of counted rows and the references between them, across all shards.

use std::fmt;

use rustc_hash::{FxHashMap, FxHashSet};
use vatwork_abi::{Incarnation, LocalName, NameKind};
use vatwork_types::ShardId;

use crate::{
    identity::{Identity, ObjectId, PromiseId, Sender},
    reference_table::is_name_counted,
    references::is_counted,
};

/// A row that has a reference count.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Node {
    Entry(Sender, LocalName),
    RemoteObject(ShardId, ObjectId),
    Promise(ShardId, PromiseId),
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Entry(holder, name) => write!(formatter, "{name} of {holder}"),
            Self::RemoteObject(shard, ObjectId { owner, name }) => {
                write!(formatter, "{name} of {owner} in shard={shard}")
            }
            Self::Promise(shard, promise) => write!(formatter, "{promise} in shard={shard}"),
        }
    }
}

#[derive(Default)]
pub struct ReferenceGraph {
    pub live_incarnations: FxHashMap<Sender, Incarnation>,
    pub stored_counts: FxHashMap<Node, u64>,
    /// The nodes that are reported if they are unreachable; the others only stand for them.
    pub originals: Vec<Node>,
    /// Nodes that the garbage queue or the sweeper is about to examine.
    pub queued_for_freeing: FxHashSet<Node>,
    pub pending_promises: Vec<PromiseId>,
    /// Resolvers, and resolutions in transit, of each promise.
    pub resolver_counts: FxHashMap<PromiseId, u64>,
    pub mismatches: Vec<String>,
    /// `None` stands for the roots: root objects, sessions, watchers and queues.
    edges: FxHashMap<Option<Node>, Vec<Node>>,
}

impl ReferenceGraph {
    pub fn add_name_edge(&mut self, source: Option<Node>, holder: Sender, name: LocalName) {
        let incarnation = self.live_incarnations.get(&holder);
        if incarnation.is_some_and(|incarnation| is_name_counted(name, *incarnation)) {
            self.edges.entry(source).or_default().push(Node::Entry(holder, name));
        }
    }

    /// `source` owns one of the counts that `shard` keeps of `identity`.
    pub fn add_identity_edge(&mut self, source: Option<Node>, shard: ShardId, identity: Identity) {
        let target = match identity {
            Identity::Resolver(resolver) => return self.add_resolver(resolver.promise),
            Identity::Object(object) if object.owner.shard == shard => {
                return self.add_name_edge(source, object.owner.into(), object.name);
            }
            Identity::Object(object) if is_counted(&identity) => Node::RemoteObject(shard, object),
            Identity::Promise(promise) => Node::Promise(shard, promise),
            _ => return,
        };
        self.edges.entry(source).or_default().push(target);
    }

    pub fn add_resolver(&mut self, promise: PromiseId) {
        *self.resolver_counts.entry(promise).or_default() += 1;
    }

    pub fn find_mismatches(&self) -> Vec<String> {
        let mut recounts: FxHashMap<Node, u64> =
            self.stored_counts.keys().map(|node| (*node, 0)).collect();
        self.edges.values().flatten().for_each(|node| *recounts.entry(*node).or_default() += 1);
        let mut mismatches = self.mismatches.clone();
        mismatches.extend(
            recounts.into_iter().filter_map(|(node, recount)| self.check_count(node, recount)),
        );
        for promise in &self.pending_promises {
            let resolver_count = self.resolver_counts.get(promise).copied().unwrap_or(0);
            if resolver_count != 1 {
                mismatches.push(format!("pending {promise} has resolver_count={resolver_count}"));
            }
        }
        mismatches.sort_unstable();
        mismatches
    }

    fn check_count(&self, node: Node, recount: u64) -> Option<String> {
        let is_resolver = matches!(node, Node::Entry(_, name) if name.kind == NameKind::Resolver);
        match self.stored_counts.get(&node) {
            None if is_resolver => None,
            None => Some(format!("{node} has no row, but recount={recount}")),
            Some(count) if *count != recount => {
                Some(format!("{node} has count={count}, but recount={recount}"))
            }
            Some(0) if !self.queued_for_freeing.contains(&node) => {
                Some(format!("{node} has count=0, but nothing will free it"))
            }
            Some(_) => None,
        }
    }

    pub fn find_cycles(&self) -> Vec<String> {
        let mut reached = self.queued_for_freeing.clone();
        let mut sources: Vec<_> = reached.iter().copied().map(Some).chain([None]).collect();
        while let Some(source) = sources.pop() {
            let targets = self.edges.get(&source).into_iter().flatten();
            sources.extend(targets.filter(|node| reached.insert(**node)).map(|node| Some(*node)));
        }
        let unreachable = self.originals.iter().filter(|node| !reached.contains(node));
        let mut cycles: Vec<_> = unreachable.map(Node::to_string).collect();
        cycles.sort_unstable();
        cycles
    }
}
