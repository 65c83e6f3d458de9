//! Keeps the offered work within what the shard can deliver.
//!
//! | Module | Trigger | Effect |
//! |---|---|---|
//! | `ingress` | A target is busy. | Clients' requests for it wait in memory, unacknowledged. |
//! | `admission` | A queue's delay stays excessive, or its bytes reach the budget. | Its clients are refused. |
//! | `inner_queues`, `downstream` | Admitted work waits in such a queue. | The calls that cause that work are refused. |
//! | `pending_calls` | A target's unanswered calls grow fast. | Those refusals begin early. |
//! | `backoff` | A call is rejected and retried repeatedly. | Its rejections are delayed. |

pub mod admission;
pub mod backoff;
pub mod delayed_results;
pub mod downstream;
pub mod flow_loads;
pub mod ingress;
mod inner_queues;
pub mod pending_calls;
pub mod pruning;
pub mod requests;
pub mod shard_load;
