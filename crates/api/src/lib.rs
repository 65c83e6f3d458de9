//! What clients and the gateway share: frames and their gRPC form, JSON transcoding of values,
//! tokens and the client's configuration file.

mod config;
mod convert;
mod frame;
pub mod json;
pub mod proto;
mod text_file;
pub mod token;
mod topology;

pub use config::*;
pub use convert::MalformedMessage;
pub use frame::*;
pub use text_file::read_text_file;
pub use topology::*;

/// The DNS name in every node's certificate, which clients verify whatever address they dial.
pub const TLS_SERVER_NAME: &str = "vatwork";

/// The DNS name in a certificate that proves a node's ID. It is never resolved.
pub fn format_node_tls_name(node: vatwork_types::NodeId) -> String {
    format!("node-{node}.{TLS_SERVER_NAME}")
}
