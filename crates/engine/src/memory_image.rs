//! A module's initial memory.

use std::ops::Range;

/// Holds only the span from the first non-zero byte to the last, which excludes the stack and heap.
pub(crate) struct MemoryImage {
    pub memory_bytes: usize,
    data_start: usize,
    pub data: Box<[u8]>,
}

impl MemoryImage {
    pub fn from_memory(memory: &[u8]) -> Self {
        let data_start = memory.iter().position(|byte| *byte != 0).unwrap_or(0);
        let data_end = memory.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
        Self { memory_bytes: memory.len(), data_start, data: memory[data_start..data_end].into() }
    }

    pub fn restore_range(&self, memory: &mut [u8], range: Range<usize>) {
        let start = range.start.max(self.data_start);
        let end = range.end.min(self.data_start + self.data.len());
        memory[range].fill(0);
        if start < end {
            memory[start..end]
                .copy_from_slice(&self.data[start - self.data_start..][..end - start]);
        }
    }
}
