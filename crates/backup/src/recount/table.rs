//! Sorted tables whose compressed blocks share one temporary file and one cache.

use std::{
    cell::{Cell, RefCell},
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    rc::Rc,
};

use anyhow::Result;
use vatwork_kernel::SortedTable;
use vatwork_types::{
    backup::Row,
    state::{RowVisitor, StateReader},
};

use super::FirstError;

const BLOCK_BYTES: usize = 16 << 10;
const CACHE_SLOT_COUNT: u64 = 509;
/// A larger block holds a large row, and would let the cache outgrow its size.
const MAX_CACHED_BLOCK_BYTES: usize = 4 * BLOCK_BYTES;

/// Rows in key order, each a pair of byte strings in postcard.
#[derive(Default)]
struct Block {
    bytes: Vec<u8>,
    row_offsets: Vec<u32>,
}

impl Block {
    fn decompress(compressed: &[u8]) -> Result<Self> {
        let bytes = lz4_flex::block::decompress_size_prepended(compressed)?;
        let (mut remainder, mut row_offsets) = (&bytes[..], Vec::new());
        while !remainder.is_empty() {
            row_offsets.push((bytes.len() - remainder.len()) as u32);
            remainder = postcard::take_from_bytes::<Row<'_>>(remainder)?.1;
        }
        Ok(Self { bytes, row_offsets })
    }

    fn get_row(&self, offset: u32) -> Row<'_> {
        postcard::from_bytes(&self.bytes[offset as usize..]).expect("the row was decoded before")
    }

    fn iter_rows_from(&self, start: &[u8]) -> impl Iterator<Item = Row<'_>> {
        let index = self.row_offsets.partition_point(|&offset| self.get_row(offset).0 < start);
        self.row_offsets[index..].iter().map(|&offset| self.get_row(offset))
    }
}

/// A block and its offset in the file.
type CacheSlot = Option<(u64, Rc<Block>)>;

pub struct BlockFile {
    file: File,
    length: Cell<u64>,
    /// Direct-mapped by offset.
    cache: RefCell<Vec<CacheSlot>>,
    error: FirstError,
}

impl BlockFile {
    pub fn new(file: File, error: FirstError) -> Rc<Self> {
        let cache = RefCell::new(vec![None; CACHE_SLOT_COUNT as usize]);
        Rc::new(Self { file, length: Cell::new(0), cache, error })
    }

    fn append_block(&self, bytes: &[u8]) -> Range<u64> {
        let compressed = lz4_flex::block::compress_prepend_size(bytes);
        let start = self.length.replace(self.length.get() + compressed.len() as u64);
        self.error.record_result(self.file.write_all_at(&compressed, start));
        start..self.length.get()
    }

    fn get_block(&self, extent: &Range<u64>) -> Rc<Block> {
        let slot = &mut self.cache.borrow_mut()[(extent.start % CACHE_SLOT_COUNT) as usize];
        match slot {
            _ if self.error.is_set() => Rc::default(),
            Some((offset, block)) if *offset == extent.start => block.clone(),
            _ => {
                let block = self.error.record_result(self.read_block(extent)).unwrap_or_default();
                if block.bytes.len() <= MAX_CACHED_BLOCK_BYTES {
                    *slot = Some((extent.start, block.clone()));
                }
                block
            }
        }
    }

    fn read_block(&self, extent: &Range<u64>) -> Result<Rc<Block>> {
        let mut compressed = vec![0; (extent.end - extent.start) as usize];
        self.file.read_exact_at(&mut compressed, extent.start)?;
        Block::decompress(&compressed).map(Rc::new)
    }
}

pub struct FileTable {
    file: Rc<BlockFile>,
    /// Of each block, including `open_block` unless it is empty.
    first_keys: Vec<Box<[u8]>>,
    extents: Vec<Range<u64>>,
    open_block: Vec<u8>,
}

impl FileTable {
    pub fn new(file: Rc<BlockFile>) -> Self {
        Self { file, first_keys: Vec::new(), extents: Vec::new(), open_block: Vec::new() }
    }

    /// The index of the only block that can hold `key`.
    fn find_block_index(&self, key: &[u8]) -> usize {
        self.first_keys.partition_point(|first_key| **first_key <= *key).saturating_sub(1)
    }

    fn close_block(&mut self) {
        if !self.open_block.is_empty() {
            self.extents.push(self.file.append_block(&std::mem::take(&mut self.open_block)));
        }
    }
}

impl SortedTable for FileTable {
    fn append_row(&mut self, key: &[u8], value: &[u8]) {
        // A large row gets a block of its own, so that reading its neighbours stays cheap.
        if self.open_block.len() + key.len() + value.len() > BLOCK_BYTES {
            self.close_block();
        }
        if self.open_block.is_empty() {
            self.first_keys.push(key.into());
            self.open_block.reserve(BLOCK_BYTES);
        }
        let row = [key, value].map(serde_bytes::Bytes::new);
        postcard::to_io(&row, &mut self.open_block).expect("writing to a Vec cannot fail");
    }

    fn finish_writing(&mut self) {
        self.close_block();
    }
}

impl StateReader for FileTable {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let block = self.file.get_block(self.extents.get(self.find_block_index(key))?);
        let (found_key, value) = block.iter_rows_from(key).next()?;
        (found_key == key).then(|| value.to_vec())
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        for extent in &self.extents[self.find_block_index(start)..] {
            for (key, value) in self.file.get_block(extent).iter_rows_from(start) {
                if key >= end || visit(key, value).is_break() {
                    return;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use super::*;

    #[test]
    fn interleaved_tables_return_their_own_rows() {
        let file = BlockFile::new(tempfile::tempfile().unwrap(), FirstError::default());
        let mut tables = [0, 1, 2].map(|_| FileTable::new(file.clone()));
        let create_value =
            |key: usize| vec![key as u8; if key == 1001 { 1 << 20 } else { key % 999 }];
        let keys = 10..30_000usize;
        keys.clone()
            .for_each(|key| tables[key % 2].append_row(&key.to_be_bytes(), &create_value(key)));
        tables.iter_mut().for_each(FileTable::finish_writing);
        for (table_index, table) in tables.iter().enumerate() {
            let find_value =
                |key| (keys.contains(&key) && key % 2 == table_index).then(|| create_value(key));
            for key in (0..keys.end + 10).step_by(7) {
                assert_eq!(table.get(&key.to_be_bytes()), find_value(key), "key={key}");
                let mut values = Vec::new();
                table.scan(&key.to_be_bytes(), &(key + 80).to_be_bytes(), &mut |_, value| {
                    values.push(value.to_vec());
                    ControlFlow::Continue(())
                });
                assert!(values.into_iter().eq((key..key + 80).filter_map(find_value)), "key={key}");
            }
        }
    }
}
