//! Identifiers, requests and the interfaces between Vatwork's sans-IO cores.

pub mod backup;
pub mod cluster_map;
pub mod contents;
pub mod control;
mod disk_space;
pub mod engine;
pub mod fair_queue;
pub mod format;
pub mod hashing;
mod ids;
pub mod inspect;
pub mod keys;
pub mod latency;
pub mod manifest;
pub mod method_counts;
pub mod module_chunks;
pub mod overload;
pub mod progress;
pub mod recovery;
pub mod request;
pub mod rollout;
pub mod session;
pub mod stall;
pub mod state;
pub mod state_machine;
pub mod status;
pub mod storage_status;
pub mod streams;
mod time;
pub mod token_debts;

pub use disk_space::DiskSpace;
pub use ids::*;
pub use time::*;
pub use vatwork_abi as abi;
