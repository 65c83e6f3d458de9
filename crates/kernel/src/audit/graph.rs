//! The graph of counted rows and the references between them, across all shards.
//!
//! The graph is never held in memory. Each element of a [`Sorter`] is a node's key followed by some
//! [`Fact`]s, so sorting brings together all that is known about each node.

use std::fmt;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, LocalName};
use vatwork_types::ShardId;

use super::{Sorter, moves::MoveIndex};
use crate::{
    identity::{Identity, ObjectId, PromiseId, Sender},
    references::{bodies::BodyId, is_counted, table::is_name_counted},
    storage::{KeyPart, encode_into},
};

/// Consecutive facts about one row share an element up to this size.
const MAX_ELEMENT_BYTES: usize = 1024;

/// A row that has a reference count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Node {
    Entry(Sender, LocalName),
    RemoteObject(ShardId, ObjectId),
    Promise(ShardId, PromiseId),
    /// The `use_count` and the `segment_count` of a body.
    Body(ShardId, BodyId),
    SentBody(ShardId, BodyId),
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Entry(holder, name) => write!(formatter, "{name} of {holder}"),
            Self::RemoteObject(shard, ObjectId { owner, name }) => {
                write!(formatter, "{name} of {owner} in shard={shard}")
            }
            Self::Promise(shard, promise) => write!(formatter, "{promise} in shard={shard}"),
            Self::Body(shard, body) => write!(formatter, "{body} in shard={shard}"),
            Self::SentBody(shard, body) => {
                write!(formatter, "{body} in the outboxes of shard={shard}")
            }
        }
    }
}

/// No node's key is a prefix of another's.
impl KeyPart for Node {
    fn write_to(&self, output: &mut Vec<u8>) {
        match *self {
            Self::Entry(holder, name) => (0u64, holder, name).write_to(output),
            Self::RemoteObject(shard, object) => (1u64, shard, object).write_to(output),
            Self::Promise(shard, promise) => (2u64, shard, promise).write_to(output),
            Self::Body(shard, body) => (3u64, shard, body).write_to(output),
            Self::SentBody(shard, body) => (4u64, shard, body).write_to(output),
        }
    }

    fn read_from(input: &mut &[u8]) -> Self {
        match u64::read_from(input) {
            0 => Self::Entry(Sender::read_from(input), LocalName::read_from(input)),
            1 => Self::RemoteObject(ShardId::read_from(input), ObjectId::read_from(input)),
            2 => Self::Promise(ShardId::read_from(input), PromiseId::read_from(input)),
            3 => Self::Body(ShardId::read_from(input), BodyId::read_from(input)),
            _ => Self::SentBody(ShardId::read_from(input), BodyId::read_from(input)),
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Fact<'a> {
    StoredCount(u64),
    /// The node owns a count of the node with this key.
    Holds(#[serde(with = "serde_bytes")] &'a [u8]),
    HeldByNode,
    /// The roots are root objects, sessions, watchers and queues.
    HeldByRoot,
    /// The node is reported if it is unreachable. Other nodes only stand for an original.
    Original,
    /// The garbage queue or the sweeper is about to examine the node.
    QueuedForFreeing,
    PendingPromise,
    /// A resolver of the promise exists, or its resolution is in transit.
    HasResolver,
    /// A receipt is in transit. It can be early, while its message keeps the resolver.
    HasReceipt,
}

pub struct ReferenceGraph<'m> {
    pub moves: &'m MoveIndex,
    /// Lacks a component in a transfer, whose entries are therefore treated like those of a terminated one.
    pub live_incarnations: FxHashMap<Sender, Incarnation>,
    sorter: Box<dyn Sorter>,
    /// The node of `open_element`, which the sorter has yet to receive.
    open_node: Option<Node>,
    open_element: Vec<u8>,
    target_buffer: Vec<u8>,
}

impl<'m> ReferenceGraph<'m> {
    pub fn new(moves: &'m MoveIndex, sorter: Box<dyn Sorter>) -> Self {
        let (live_incarnations, open_element, target_buffer) = Default::default();
        Self { moves, live_incarnations, sorter, open_node: None, open_element, target_buffer }
    }

    pub fn add_fact(&mut self, node: Node, fact: Fact<'_>) {
        if self.open_node != Some(node) || self.open_element.len() >= MAX_ELEMENT_BYTES {
            self.close_element();
            self.open_node.insert(node).write_to(&mut self.open_element);
        }
        encode_into(&fact, &mut self.open_element);
    }

    /// The `source` `None` stands for the roots.
    pub fn add_name_edge(&mut self, source: Option<Node>, holder: Sender, name: LocalName) {
        let incarnation = self.live_incarnations.get(&holder);
        if incarnation.is_some_and(|incarnation| is_name_counted(name, *incarnation)) {
            self.add_edge(source, Node::Entry(holder, name));
        }
    }

    /// `source` owns one of the counts that `shard` keeps of `identity`.
    pub fn add_identity_edge(&mut self, source: Option<Node>, shard: ShardId, identity: Identity) {
        let target = match identity {
            Identity::Resolver(resolver) => return self.add_resolver(resolver.promise),
            Identity::Object(object) if self.moves.is_local_object(shard, object) => {
                return self.add_name_edge(
                    source,
                    Sender::from_component(object.owner),
                    object.name,
                );
            }
            Identity::Object(object) if self.is_arriving(shard, object) => return,
            Identity::Object(object) if is_counted(&identity) => Node::RemoteObject(shard, object),
            Identity::Promise(promise) => Node::Promise(shard, promise),
            Identity::Body(body) => Node::Body(shard, body),
            _ => return,
        };
        self.add_edge(source, target);
    }

    /// Whether the counts of `object` in `shard` are about to be merged into its entry, which other shards count already.
    pub fn is_arriving(&self, shard: ShardId, object: ObjectId) -> bool {
        self.moves.find_transfer(object.owner).is_some_and(|transfer| transfer.destination == shard)
    }

    pub fn add_resolver(&mut self, promise: PromiseId) {
        self.add_fact(Node::Promise(promise.shard, promise), Fact::HasResolver);
    }

    /// Visits each fact and its multiplicity, in the order of the nodes' keys.
    pub fn visit_facts(mut self, mut visit: impl FnMut(Node, Fact<'_>, u64)) {
        self.close_element();
        self.sorter.visit_sorted(&mut |mut element, multiplicity| {
            let node = Node::read_from(&mut element);
            while let Ok((fact, remainder)) = postcard::take_from_bytes(element) {
                visit(node, fact, multiplicity);
                element = remainder;
            }
        });
    }

    pub fn add_edge(&mut self, source: Option<Node>, target: Node) {
        let mut element = std::mem::take(&mut self.target_buffer);
        element.clear();
        target.write_to(&mut element);
        if let Some(source) = source {
            self.add_fact(source, Fact::Holds(&element));
        }
        encode_into(&source.map_or(Fact::HeldByRoot, |_| Fact::HeldByNode), &mut element);
        self.sorter.insert_element(&element);
        self.target_buffer = element;
    }

    fn close_element(&mut self) {
        if self.open_node.take().is_some() {
            self.sorter.insert_element(&self.open_element);
            self.open_element.clear();
        }
    }
}
