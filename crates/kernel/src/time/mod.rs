//! Timers, and the elapsed time that they are measured in.

pub mod alarms;
pub mod service_clock;
