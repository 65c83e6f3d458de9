//! Timers, and the elapsed time that they are measured in.

pub mod alarms;
pub mod service_clock;
mod settlement_barrier;
mod timer_order;
mod timers;
