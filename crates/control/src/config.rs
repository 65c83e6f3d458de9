//! Settings of the controller.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct ControlConfig {
    /// How long a node is down before its replicas move. Longer than an ordinary restart.
    pub replacement_timeout: Duration,
    /// Most shards that change membership at one time.
    pub max_concurrent_moves: usize,
    /// Whether the control group gets five voters where there are five nodes.
    pub has_extra_voters: bool,
}

impl Default for ControlConfig {
    fn default() -> Self {
        Self {
            replacement_timeout: Duration::from_secs(20),
            max_concurrent_moves: 8,
            has_extra_voters: true,
        }
    }
}
