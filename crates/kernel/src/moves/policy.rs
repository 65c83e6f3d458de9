//! What the source of an [automatic](crate::lifecycle::placement) move tells its destination.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveHint {
    /// See [`vatwork_placement::Move`].
    pub series_length: u8,
    /// Of the source.
    pub load_percent: u8,
}
