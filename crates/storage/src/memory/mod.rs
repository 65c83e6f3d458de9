//! The two in-memory stores of one simulated node.

pub mod log;
pub mod state;

use std::sync::Arc;

use crate::{MemoryLog, MemoryState};

/// Clones share the same stores.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    pub log: Arc<MemoryLog>,
    pub state: Arc<MemoryState>,
}

impl MemoryDisk {
    /// Returns an independent disk with what a power loss would preserve now.
    pub fn clone_durable(&self) -> Self {
        Self { log: self.log.clone_durable().into(), state: self.state.clone_durable().into() }
    }
}
