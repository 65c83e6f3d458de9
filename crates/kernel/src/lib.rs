//! One shard's leader logic, sans-IO. [`Kernel`] turns requests and channel frames into write sets
//! and the outputs that depend on them.
//!
//! | Modules | Job |
//! |---|---|
//! | `storage` | The schema, and a typed write-back cache over the replicated state. |
//! | `identity`, `location`, `names` | System-wide identities, the shards that host them, and local names. |
//! | `references` | Reference tables, reference counts and garbage collection. |
//! | `channels` | Exactly-once transfer between shards. |
//! | `promises` | Settlement, continuations and cycle detection. |
//! | `ordering` | The order of termination proofs and timers. |
//! | `time` | Timers, and the elapsed time that they are measured in. |
//! | `scheduler`, `tuning` | Sharing the shard's time and log between all of its work. |
//! | `delivery` | Routing, inboxes and dead letters. |
//! | `transaction` | The syscalls of one delivery, and their atomic commit. |
//! | `flow_control` | When requests are admitted or refused, and senders are paused. |
//! | `quota` | Charging components for what they queue, and limiting them to the space on disk. |
//! | `lifecycle` | Modules, spawn, upgrade, migration, termination and the sweeper. |
//! | `moves` | Moving a live component to another shard. |
//! | `trees` | The ancestry, limits and termination of spawn trees. |
//! | `session` | Durable client sessions. |
//! | `keys` | The idempotency keys that each component has received. |
//! | `streams` | The events that components append for consumers outside the cluster. |
//! | `inspect`, `audit` | Read-only reports. |
//! | `backup` | Checking a consistent cut, and loading one. |
//! | `forced_recovery`, `replacement` | Continuing after a shard has lost its majority, or its state. |

mod audit;
mod backup;
mod channels;
mod config;
mod delivery;
mod flow_control;
mod forced_recovery;
mod identity;
mod inspect;
mod kernel;
mod keys;
mod lifecycle;
mod location;
mod moves;
mod names;
mod ordering;
mod promises;
mod quota;
mod references;
mod replacement;
mod scheduler;
mod session;
mod storage;
mod streams;
mod time;
mod transaction;
mod trees;
mod tuning;

pub use audit::{AuditReport, AuditScratch, SortedTable, Sorter, audit_shards, audit_with_scratch};
pub use backup::{CutChecker, CutError, ShardLoader, expire_sessions, parse_command_write};
pub use channels::frame::edit_frame_items;
pub use config::KernelConfig;
pub use flow_control::shard_load::{LoadMeter, ShardLoad};
pub use kernel::Kernel;
pub use lifecycle::module_rows::{
    ModuleWrite, parse_module_write, read_stored_module, visit_stored_modules,
};
pub use lifecycle::obsolete::list_obsolete_components;
pub use replacement::{LossReport, ReplacementPlan, plan_replacements};
pub use storage::{CacheUsage, conversions::SHARD_FORMAT};
pub use streams::{list_stream_names, parse_stream_end, parse_stream_epoch_end, read_stream_end};
