//! Growth from one node to two.
//!
//! A block-level image of a cluster's only node cannot tell that the cluster has grown, and serves if it
//! reaches no peer. Invariant: no token is valid both there and in the grown cluster. The commit that adds
//! the second node revokes every token, and a disk with a later token also has the map with that node.
//! See `journal/bugs/old-sole-voter.md`.

use vatwork_types::request::RequestError;

use super::{Controller, RequestContext};

impl Controller {
    pub(super) fn admit_second_node(
        &mut self,
        context: RequestContext,
    ) -> Result<(), RequestError> {
        if self.map.nodes.len() > 1 {
            return Ok(());
        }
        let is_removed = |node| self.map.removed_nodes.contains(&node);
        let Some(report) = self.waiting_node.take().filter(|report| !is_removed(report.node))
        else {
            let message = "no node waits to join: add one with `vatwork cluster init --add`, and \
                           start it first";
            return Err(RequestError::Conflict { message: message.to_owned() });
        };
        self.record_map_change(context, format!("admit node={}", report.node));
        self.apply_report(context.now.monotonic, report);
        self.remove_all_tokens(context);
        Ok(())
    }
}
