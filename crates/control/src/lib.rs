//! Leader logic of the control group, sans-IO: nodes, placement, the module registry, names,
//! tokens, rollouts and the audit log. Nothing here is on the message path.

mod backup;
mod bootstrap;
mod config;
mod controller;
mod conversions;
mod link_health;
mod map_delta;
mod map_rows;
mod name_history;
mod node_health;
#[cfg(test)]
mod pins;
mod placement;
mod planner;
mod report;
mod schema;
mod space_shortages;
mod survey;
mod token_history;

pub use backup::{ClusterOutline, is_archived_row, select_archived_rows};
pub use bootstrap::{
    BootstrapConfig, BootstrapError, DEFAULT_REPLICA_COUNT, INITIAL_MAP_VERSION,
    get_default_shard_count,
};
pub use config::ControlConfig;
pub use controller::Controller;
pub use conversions::{CONTROL_FORMAT, v1_map::MapV1};
pub use map_delta::MapDelta;
pub use map_rows::{decode_map_rows, encode_map_rows};
pub use report::{MembershipReport, NodeReport};
pub use survey::{ControlPlan, NodeAnswer, PlanError, ReplicaLog, Survey};
pub use token_history::ArchivedTokens;

/// Most kernel shards in one cluster.
pub const MAX_SHARD_COUNT: u32 = 16_384;
