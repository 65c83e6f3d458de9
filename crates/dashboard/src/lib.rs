//! The web dashboard: the static files of `web/`, and the JSON that they display.
//!
//! The data comes from an [`observer`], which is an ordinary client of the cluster with the
//! viewer's own token. It runs on its own thread, and only while a page is open.

mod assets;
mod cache;
mod components;
mod details;
mod observer;
mod overview;
mod rollouts;
mod routes;
mod upgrades;

pub use routes::build_routes;
