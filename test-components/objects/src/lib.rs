//! Object kinds that test components export and that tests call through typed clients.

pub mod bank;
pub mod catalog;
pub mod probe;
