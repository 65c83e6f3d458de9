//! The servers on a node's client address: gRPC and HTTP/JSON on one TLS port.
//!
//! The gateway authenticates each caller against the cached cluster map, hands its requests to a
//! [`Backend`] in batches, and returns the responses. It stores no request: when something may
//! have been lost, it tells the client to resend.

mod admission;
mod arrival;
mod authentication;
mod backend;
mod budget;
mod call_timer;
mod exchange;
mod gateway;
mod grpc;
mod half_close;
mod head_timer;
mod http;
mod isolation;
mod key_check;
mod limits;
mod listener;
mod local_client;
mod outbox;
mod rollout_drivers;
mod rollout_previews;
mod server;
mod shutdown;
mod stalls;
mod streams;

pub use authentication::Inspector;
pub use backend::{Backend, IngressPermit, RequestBatch};
pub use gateway::Gateway;
pub use http::ApiError;
pub use limits::ConnectionLimits;
pub use listener::{HandshakeSlot, accept_connections};
pub use server::PUBLIC_PATH_PREFIX;
