//! Recomputes the totals of each spawn tree from its members.

use std::collections::BTreeMap;

use vatwork_types::{ComponentId, ShardId, state::StateReader};

use super::{Findings, visit_rows};
use crate::{
    storage::schema::{TreeMemberKey, TreeUsageKey},
    trees::limits::TreeUsage,
};

pub(super) fn check_tree_usage(
    shard: ShardId,
    reader: &dyn StateReader,
    mismatches: &mut Findings,
) {
    // The stored and the recomputed total of each ancestor.
    let mut totals = BTreeMap::<ComponentId, [TreeUsage; 2]>::new();
    visit_rows(reader, |TreeUsageKey(ancestor), usage| {
        totals.entry(ancestor).or_default()[0] = usage
    });
    visit_rows(reader, |_: TreeMemberKey, member| {
        for &ancestor in member.ancestry.get_owners() {
            totals.entry(ancestor).or_default()[1]
                .replace_charge(TreeUsage::default(), member.charge);
        }
    });
    for (ancestor, [usage, recount]) in totals {
        if usage != recount {
            mismatches.push(format!(
                "the descendants of {ancestor} in shard={shard} have {usage:?}, but recount={recount:?}"
            ));
        }
    }
}
