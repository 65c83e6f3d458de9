//! The event loop, and the threads that send it events.

pub mod disk_monitor;
pub mod event;
pub mod event_loop;
pub mod gateway;
pub mod inbox;
pub mod movable_host;
pub mod shared_loop;
pub mod sync_interval;
pub mod worker;
