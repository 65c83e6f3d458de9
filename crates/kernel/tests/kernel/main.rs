//! Tests of several kernels connected in memory, running native guests.

mod cache_budget;
mod channels;
mod clients;
mod disk_limits;
mod forced_recovery;
mod garbage_collection;
mod ingress;
mod large_values;
mod load_shedding;
mod lost_shards;
mod overload;
mod promise_cycles;
mod random_faults;
mod random_guest;
mod rejections;
mod restore_hooks;
mod scans;
mod scheduling;
mod service_arguments;
mod sessions;
mod storage_quota;
mod support;
mod termination;
mod timers;
mod transactions;
mod upgrades;
