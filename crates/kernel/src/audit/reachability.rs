//! Finds the nodes that no root reaches, by a depth-first search of a [`SortedTable`].
//!
//! Memory holds one bit for each row, and the unvisited targets of the rows on the current path.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use super::{Findings, SortedTable, graph::Node};
use crate::storage::{KeyPart, encode_into};

/// The targets of a node beyond this size go to a chain of extension rows.
const MAX_TARGET_BYTES: usize = 4096;
/// A row's key is its node's key, followed by this or by the number of an extension row.
const MAIN_ROW_SUFFIX: u8 = u8::MAX;

/// Precedes the row keys of the targets, each of which is followed by its length.
#[derive(Serialize, Deserialize)]
struct RowHeader {
    index: usize,
    is_root: bool,
    is_original: bool,
}

fn split_row(row: &[u8]) -> (RowHeader, &[u8]) {
    postcard::take_from_bytes(row).expect("the auditor wrote the row")
}

pub struct AdjacencyTable {
    table: Box<dyn SortedTable>,
    row_count: usize,
    /// The current node's targets that are in no row yet.
    targets: Vec<u8>,
    /// The latest row's key and value.
    buffer: Vec<u8>,
}

impl AdjacencyTable {
    pub fn new(table: Box<dyn SortedTable>) -> Self {
        Self { table, row_count: 0, targets: Vec::new(), buffer: Vec::new() }
    }

    pub fn add_target(&mut self, node: Node, target_key: &[u8]) {
        if self.targets.len() >= MAX_TARGET_BYTES {
            self.buffer.clear();
            (node, self.row_count as u64).write_to(&mut self.buffer);
            let link = [&self.buffer[..], &[self.buffer.len() as u8]].concat();
            self.append_row(false, false);
            self.targets.extend(link);
        }
        self.targets.extend_from_slice(target_key);
        self.targets.extend([MAIN_ROW_SUFFIX, target_key.len() as u8 + 1]);
    }

    /// Nodes must be finished in key order, each after its targets are added.
    pub fn finish_node(&mut self, node: Node, is_root: bool, is_original: bool) {
        if is_original || !self.targets.is_empty() {
            self.buffer.clear();
            node.write_to(&mut self.buffer);
            self.buffer.push(MAIN_ROW_SUFFIX);
            self.append_row(is_root, is_original);
        }
    }

    /// Moves `targets` to a row whose key is in `buffer`.
    fn append_row(&mut self, is_root: bool, is_original: bool) {
        let key_length = self.buffer.len();
        encode_into(&RowHeader { index: self.row_count, is_root, is_original }, &mut self.buffer);
        self.buffer.append(&mut self.targets);
        let (key, value) = self.buffer.split_at(key_length);
        self.table.append_row(key, value);
        self.row_count += 1;
    }

    pub fn find_unreachable_originals(mut self, findings: &mut Findings) {
        self.table.finish_writing();
        let mut reached = vec![0; self.row_count.div_ceil(8)];
        self.visit_rows(|_, header, targets| {
            if header.is_root && set_bit(&mut reached, header.index) {
                self.mark_targets(targets, &mut reached);
            }
        });
        self.visit_rows(|mut key, header, _| {
            if header.is_original && set_bit(&mut reached, header.index) {
                findings.push(Node::read_from(&mut key));
            }
        });
    }

    fn visit_rows(&self, mut visit: impl FnMut(&[u8], RowHeader, &[u8])) {
        self.table.scan(&[], &[u8::MAX], &mut |key, row| {
            let (header, targets) = split_row(row);
            visit(key, header, targets);
            ControlFlow::Continue(())
        });
    }

    fn mark_targets(&self, targets: &[u8], reached: &mut [u8]) {
        let mut stack = targets.to_vec();
        while let Some(key_length) = stack.pop() {
            let key_start = stack.len() - usize::from(key_length);
            let row = self.table.get(&stack[key_start..]);
            stack.truncate(key_start);
            if let Some((header, targets)) = row.as_deref().map(split_row)
                && set_bit(reached, header.index)
            {
                stack.extend_from_slice(targets);
            }
        }
    }
}

/// Returns whether the bit was clear.
fn set_bit(bits: &mut [u8], index: usize) -> bool {
    let (byte, mask) = (&mut bits[index / 8], 1 << (index % 8));
    std::mem::replace(byte, *byte | mask) & mask == 0
}
