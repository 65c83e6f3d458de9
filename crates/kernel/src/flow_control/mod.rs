//! Keeps the offered work within what the shard can deliver.
//!
//! | Module | Trigger | Effect |
//! |---|---|---|
//! | `ingress` | The shard is busy. | Clients' requests wait in memory, unacknowledged. |
//! | `overload` | Queue delays stay above a limit. | The calls that cause them are refused. |
//! | `congestion` | An inner component's queue is long. | The clients upstream of it are refused. |
//! | `backpressure` | A queue or a chain of retries exceeds a limit. | Its sender is refused or paused. |

pub mod backpressure;
pub mod congestion;
pub mod ingress;
pub mod overload;
mod pruning;
