//! The lifecycle of a component: its modules, spawn, upgrades, migrations, termination and clean-up.

pub mod admin;
mod feeders;
mod history;
mod migration;
pub mod module_rows;
pub mod modules;
pub mod obsolete;
mod progress;
mod record_sample;
pub mod rejections;
pub mod restore_hooks;
mod retry_window;
pub mod spawn;
mod start_budget;
pub mod sweeper;
pub mod termination;
pub mod upgrade;
mod upgrade_check;
