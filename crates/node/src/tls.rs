//! TLS identities of nodes.

use vatwork_types::NodeId;

/// The DNS name in a certificate that proves a node's ID to its peers. It is never resolved.
pub fn format_node_tls_name(node: NodeId) -> String {
    format!("node-{node}.vatwork")
}
