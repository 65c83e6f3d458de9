//! Compares each node's stored count with its recount, in one pass over the sorted facts.

use vatwork_abi::NameKind;

use super::{
    Findings,
    graph::{Fact, Node, ReferenceGraph},
    reachability::AdjacencyTable,
};

/// Also fills `adjacency`.
pub fn check_counts(
    graph: ReferenceGraph<'_>,
    adjacency: &mut AdjacencyTable,
    mismatches: &mut Findings,
) {
    let mut finish_node = |(node, summary): (Node, Summary), adjacency: &mut AdjacencyTable| {
        mismatches
            .extend(summary.check_count(node).into_iter().chain(summary.check_resolver(node)));
        adjacency.finish_node(node, summary.is_rooted || summary.is_queued, summary.is_original);
    };
    let mut current = None;
    graph.visit_facts(|node, fact, multiplicity| {
        if let Some(finished) = current.take_if(|(current_node, _)| *current_node != node) {
            finish_node(finished, adjacency);
        }
        let (_, summary) = current.get_or_insert_with(|| (node, Summary::default()));
        match fact {
            Fact::StoredCount(count) => summary.stored_count = Some(count),
            Fact::Holds(target_key) => adjacency.add_target(node, target_key),
            Fact::HeldByNode | Fact::HeldByRoot => {
                summary.recount += multiplicity;
                summary.is_rooted |= matches!(fact, Fact::HeldByRoot);
            }
            Fact::Original => summary.is_original = true,
            Fact::QueuedForFreeing => summary.is_queued = true,
            Fact::PendingPromise => summary.is_pending = true,
            Fact::HasResolver => summary.resolver_count += multiplicity,
            Fact::HasReceipt => summary.has_receipt = true,
        }
    });
    current.into_iter().for_each(|finished| finish_node(finished, adjacency));
}

/// The sum of one node's facts.
#[derive(Default)]
struct Summary {
    stored_count: Option<u64>,
    recount: u64,
    resolver_count: u64,
    has_receipt: bool,
    is_rooted: bool,
    is_original: bool,
    is_queued: bool,
    is_pending: bool,
}

impl Summary {
    fn check_count(&self, node: Node) -> Option<String> {
        let is_resolver = matches!(node, Node::Entry(_, name) if name.kind == NameKind::Resolver);
        let recount = self.recount;
        match self.stored_count {
            None if is_resolver || recount == 0 => None,
            None => Some(format!("{node} has no row, but recount={recount}")),
            Some(count) if count != recount => {
                Some(format!("{node} has count={count}, but recount={recount}"))
            }
            Some(0) if !self.is_queued => {
                Some(format!("{node} has count=0, but nothing will free it"))
            }
            Some(_) => None,
        }
    }

    fn check_resolver(&self, node: Node) -> Option<String> {
        let Node::Promise(_, promise) = node else { return None };
        (self.is_pending && self.resolver_count.max(self.has_receipt.into()) != 1)
            .then(|| format!("pending {promise} has resolver_count={}", self.resolver_count))
    }
}
