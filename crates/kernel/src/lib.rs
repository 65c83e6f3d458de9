//! One shard's leader logic, sans-IO. [`Kernel`] turns requests and channel frames into write sets
//! and the outputs that depend on them.
//!
//! | Modules | Job |
//! |---|---|
//! | `storage` | The schema, and a typed write-back cache over the replicated state. |
//! | `identity`, `names` | System-wide identities and local names. |
//! | `references`, `reference_table`, `garbage` | Reference counting and freeing. |
//! | `routing`, `channels`, `frame`, `dead_letters` | Moving messages, exactly once. |
//! | `promises`, `promise_cycles`, `watchers` | Settlement and continuations. |
//! | `alarms`, `service_clock` | Timers, and the elapsed time that they are measured in. |
//! | `inbox`, `scheduler`, `backpressure`, `congestion` | What runs next. |
//! | `ingress`, `overload` | When clients' requests are admitted or refused. |
//! | `quota`, `disk_limits` | Charging components for what they queue, and limiting them to the space on disk. |
//! | `delivery`, `executions`, `transaction` | Running guest code atomically. |
//! | `lifecycle` | Modules, spawn, upgrade, migration, termination and the sweeper. |
//! | `session` | Durable client sessions. |
//! | `inspect`, `trace`, `audit` | Read-only reports. |
//! | `admin_records` | What sessions ask of `Admin` objects, for the audit log. |
//! | `backup` | Checking a consistent cut, and loading one. |
//! | `forced_recovery`, `replacement` | Continuing after a shard has lost its majority, or its state. |

mod admin_records;
mod alarms;
mod audit;
mod backpressure;
mod backup;
mod channels;
mod config;
mod congestion;
mod dead_letters;
mod deferral;
mod delivery;
mod disk_limits;
mod executions;
mod forced_recovery;
mod frame;
mod garbage;
mod identity;
mod inbox;
mod ingress;
mod inspect;
mod kernel;
mod lifecycle;
mod names;
mod overload;
mod promise_cycles;
mod promises;
mod pruning;
mod quota;
mod reference_table;
mod references;
mod replacement;
mod routing;
mod scheduler;
mod service_clock;
mod session;
mod storage;
mod trace;
mod transaction;
mod watchers;

pub use audit::{AuditReport, AuditScratch, SortedTable, Sorter, audit_shards, audit_with_scratch};
pub use backup::{CutChecker, CutError, ShardLoader, expire_sessions, parse_command_write};
pub use config::KernelConfig;
pub use frame::edit_frame_items;
pub use kernel::Kernel;
pub use lifecycle::module_rows::{
    ModuleWrite, parse_module_write, read_stored_module, visit_stored_modules,
};
pub use replacement::plan_replacements;
pub use storage::Overlay;
