//! Entry point of the hub modules.

#[path = "../src/lib.rs"]
mod settlement;
pub use settlement::*;

vatwork_sdk::component!(
    hub::Hub,
    exit_notifier::ExitNotifier,
    permit::DurablePermit,
    permit::TransientPermit,
    audit::AuditLog
);
