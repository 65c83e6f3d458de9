//! Keeps the offered work within what the shard can deliver.
//!
//! | Module | Trigger | Effect |
//! |---|---|---|
//! | `ingress` | A target is busy. | Clients' requests for it wait in memory, unacknowledged. |
//! | `admission` | A queue's delay stays excessive, or its bytes reach the budget. | Its clients are refused. |
//! | `downstream` | That queue's senders are components. | The calls that feed it are refused. |
//! | `flow_loads` | The flow queues for one peer stay long. | The same. |
//! | `backoff` | A call is rejected and retried repeatedly. | Its rejections are delayed. |

pub mod admission;
pub mod backoff;
pub mod delayed_results;
pub mod downstream;
pub mod flow_loads;
pub mod ingress;
pub mod pruning;
pub mod requests;
pub mod shard_load;
