//! The controller over an in-memory store that commits every batch at once.

mod cluster_version;
mod component_placement;
mod domains;
mod fixture;
mod placement;
mod requests;
mod rollouts;
