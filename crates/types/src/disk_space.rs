//! The free space on the file system of a node's data directory.

use serde::{Deserialize, Serialize};

/// Covers compactions, the log, and what is written between two measurements.
const MAX_RESERVE_BYTES: u64 = 1 << 30;

/// Its encoding has a fixed size. The default stands for a disk that has not been measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    #[serde(with = "postcard::fixint::le")]
    free_mib: u32,
    #[serde(with = "postcard::fixint::le")]
    reserve_mib: u16,
}

impl Default for DiskSpace {
    fn default() -> Self {
        Self::new(u64::MAX, u64::MAX)
    }
}

impl DiskSpace {
    pub fn new(free_bytes: u64, capacity_bytes: u64) -> Self {
        let reserve_mib = (MAX_RESERVE_BYTES.min(capacity_bytes / 4) >> 20) as u16;
        Self { free_mib: (free_bytes >> 20).try_into().unwrap_or(u32::MAX), reserve_mib }
    }

    /// Counts up to `byte_count` of the available space as used. The reserve is not affected.
    pub fn subtract_available_bytes(self, byte_count: u64) -> Self {
        let used_mib = (byte_count.min(self.get_available_bytes()) >> 20) as u32;
        Self { free_mib: self.free_mib - used_mib, ..self }
    }

    pub fn get_free_bytes(self) -> u64 {
        u64::from(self.free_mib) << 20
    }

    /// The free space that components are not to use.
    pub fn get_reserve_bytes(self) -> u64 {
        u64::from(self.reserve_mib) << 20
    }

    /// The free space beyond the reserve.
    pub fn get_available_bytes(self) -> u64 {
        self.get_free_bytes().saturating_sub(self.get_reserve_bytes())
    }
}
