//! Keeps the offered work within what the shard can deliver.
//!
//! | Module | Trigger | Effect |
//! |---|---|---|
//! | `ingress` | A target is busy. | Clients' requests for it wait in memory, unacknowledged. |
//! | `admission` | A queue's delay stays excessive, or its bytes reach the budget. | Its clients are refused. |
//! | `downstream` | That queue's senders are components. | The calls that feed it are refused. |
//! | `backpressure` | A queue or a chain of retries exceeds a limit. | Its sender is refused or paused. |

pub mod admission;
pub mod backpressure;
pub mod downstream;
pub mod ingress;
mod pruning;
pub mod requests;
