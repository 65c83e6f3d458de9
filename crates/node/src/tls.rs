//! TLS identities of nodes.

use vatwork_types::NodeId;

/// The DNS name in a certificate that proves a node's ID to its peers. It is never resolved.
pub fn format_node_tls_name(node: NodeId) -> String {
    format!("node-{node}.vatwork")
}

/// Uses *ring*, which builds in seconds. rustls deprecates it only for lacking post-quantum
/// key exchange.
#[allow(deprecated)]
pub fn create_crypto_provider() -> std::sync::Arc<rustls::crypto::CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}
