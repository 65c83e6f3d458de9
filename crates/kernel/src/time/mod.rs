//! Timers, and the elapsed time that they are measured in.

pub mod alarms;
mod decisions;
mod held_timers;
pub mod service_clock;
mod settlement_barrier;
mod timer_order;
mod timers;
