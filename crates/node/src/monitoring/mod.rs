//! What a node reports about itself.

pub mod endpoints;
mod log_queue;
pub mod logging;
mod metrics;
pub mod process_status;
pub mod slow_steps;
