//! A faulty peer, whose frames are well-formed and in sequence but hold false items.

use bytes::Bytes;
use vatwork_kernel::edit_frame_items;

use crate::choices::Choices;

const FORGED_ITEMS_PER_SEGMENT: usize = 4;

/// Edits frames until its script is exhausted.
#[derive(Default)]
pub struct ItemForger {
    script: Vec<u8>,
    /// Every true item so far, of both directions.
    history: Vec<Vec<u8>>,
}

impl ItemForger {
    pub fn new(script: &[u8]) -> Self {
        Self { script: script.to_vec(), history: Vec::new() }
    }

    pub fn edit_frame(&mut self, mut frame: Bytes) -> Bytes {
        edit_frame_items(&frame, |items| self.history.extend_from_slice(items));
        let mut choices = Choices(&self.script);
        for _ in 0..self.script.len().min(FORGED_ITEMS_PER_SEGMENT) {
            let forged = edit_frame_items(&frame, |items| {
                let item = forge_item(&mut choices, &self.history);
                items.insert(choices.choose_index(items.len() + 1), item);
            });
            // A kernel would treat a frame with a malformed item as lost.
            let is_well_formed = |forged: &Bytes| edit_frame_items(forged, |_| {}).is_some();
            frame = forged.filter(is_well_formed).unwrap_or(frame);
        }
        self.script = choices.0.to_vec();
        frame
    }
}

/// Repeats an item of `history`, changes one of its fields, or combines it with another.
fn forge_item(choices: &mut Choices<'_>, history: &[Vec<u8>]) -> Vec<u8> {
    let mut item = choices.choose_item(history);
    let index = choices.choose_index(item.len());
    match choices.choose_index(4) {
        0 => {}
        1 => item[index] = choices.take_byte() % 8,
        2 => item[index] = choices.take_byte(),
        _ => {
            let other = choices.choose_item(history);
            item.splice(index.., other[choices.choose_index(other.len())..].iter().copied());
        }
    }
    item
}
