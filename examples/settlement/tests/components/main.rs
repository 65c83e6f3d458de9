//! Runs the settlement modules on the production kernel.

mod deadlines;
mod exchange;
mod ledger;
mod terminations;
mod trades;
mod traps;
mod upgrades;
mod versions;
