//! Card marking: guest code records which parts of its memory it writes, so that the reset after a
//! delivery costs in proportion to those. See `journal/design/guest-memory-reset.md`.
//!
//! The card table is a second memory, which the original module cannot name. It has one byte for
//! each [`CARD_BYTES`] of the address space.
//!
//! Invariant: before a byte is written, a card is marked that contains it or ends fewer than
//! [`MARGIN_BYTES`] before it.

use std::ops::Range;

use wasm_encoder::{BlockType, Function, InstructionSink, MemArg, MemoryType, ValType};
use wasmparser::{FunctionBody, Operator, WasmFeatures, types::TypesRef};
use wasmtime::Result;

use crate::instrument::redundant_marks::MarkTracker;

/// The proposals that a module can use. [`classify_write`] must list each of their instructions
/// that writes memory.
pub(crate) const GUEST_FEATURES: WasmFeatures =
    WasmFeatures::WASM2.union(WasmFeatures::TAIL_CALL).union(WasmFeatures::EXTENDED_CONST);

pub(crate) const CARD_TABLE_NAME: &str = "vatwork_cards";
pub(crate) const CARD_TABLE_INDEX: u32 = 1;
pub(crate) const CARD_TABLE_TYPE: MemoryType = MemoryType {
    minimum: 1 << (16 - CARD_SHIFT),
    maximum: Some(1 << (16 - CARD_SHIFT)),
    memory64: false,
    shared: false,
    page_size_log2: None,
};

const CARD_SHIFT: i32 = 10;
const CARD_BYTES: usize = 1 << CARD_SHIFT;
/// Lets most writes mark only the card of their base address.
const MARGIN_BYTES: usize = 256;
const MAX_STORE_BYTES: usize = 16;

/// The locals added to each function: an address, a length, and a stored value of each type.
const ADDED_LOCALS: [ValType; 7] = {
    use ValType::*;
    [I32, I32, I32, I64, F32, F64, V128]
};

enum MemoryWrite {
    /// The operands are an address and a value. The card at `offset` from the address covers it.
    Store { value_type: ValType, offset: u64 },
    /// The operands are an address, a source or byte, and a length.
    Bulk,
}

fn classify_write(operator: &Operator<'_>) -> Option<MemoryWrite> {
    use Operator::*;
    let (value_type, memarg) = match operator {
        MemoryFill { .. } | MemoryCopy { .. } | MemoryInit { .. } => {
            return Some(MemoryWrite::Bulk);
        }
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
            (ValType::I32, memarg)
        }
        I64Store { memarg }
        | I64Store8 { memarg }
        | I64Store16 { memarg }
        | I64Store32 { memarg } => (ValType::I64, memarg),
        F32Store { memarg } => (ValType::F32, memarg),
        F64Store { memarg } => (ValType::F64, memarg),
        V128Store { memarg }
        | V128Store8Lane { memarg, .. }
        | V128Store16Lane { memarg, .. }
        | V128Store32Lane { memarg, .. }
        | V128Store64Lane { memarg, .. } => (ValType::V128, memarg),
        _ => return None,
    };
    let offset = memarg.offset - memarg.offset % (MARGIN_BYTES - MAX_STORE_BYTES) as u64;
    Some(MemoryWrite::Store { value_type, offset })
}

/// Whether `operator` sets a global that can hold an address.
fn sets_address_global(operator: &Operator<'_>, types: TypesRef<'_>) -> bool {
    let Operator::GlobalSet { global_index } = operator else { return false };
    types.global_at(*global_index).content_type == wasmparser::ValType::I32
}

/// Returns the valid function `body` with a barrier before each write that needs one.
pub(crate) fn insert_barriers(
    body: &FunctionBody<'_>,
    parameter_count: u32,
    types: TypesRef<'_>,
) -> Result<Function> {
    let mut locals = Vec::new();
    for declaration in body.get_locals_reader()? {
        let (count, value_type) = declaration?;
        locals.push((count, ValType::try_from(value_type)?));
    }
    let first_added_local = parameter_count + locals.iter().map(|(count, _)| count).sum::<u32>();
    locals.extend(ADDED_LOCALS.map(|value_type| (1, value_type)));
    let mut function = Function::new(locals);
    let mut operators = body.get_operators_reader()?;
    let (mut marks, mut follows_tee) = (MarkTracker::new(body)?, false);
    while !operators.eof() {
        let start = operators.original_position() - body.range().start;
        let (operator, mut code) = (operators.read()?, function.instructions());
        match classify_write(&operator) {
            Some(MemoryWrite::Store { offset, .. }) if !marks.claim_mark(1, offset) => {}
            Some(write) => emit_barrier(&mut code, write, first_added_local),
            // Compilers open a stack frame like this, so one mark here covers most stores to the frame.
            None if follows_tee
                && sets_address_global(&operator, types)
                && marks.claim_mark(0, 0) =>
            {
                emit_card_mark(code.local_tee(first_added_local).local_get(first_added_local));
            }
            None => {}
        }
        marks.record_operator(&operator);
        follows_tee = matches!(operator, Operator::LocalTee { .. });
        let end = operators.original_position() - body.range().start;
        function.raw(body.as_bytes()[start..end].iter().copied());
    }
    Ok(function)
}

/// Leaves the operands of `write` on the stack.
fn emit_barrier(code: &mut InstructionSink<'_>, write: MemoryWrite, first_added_local: u32) {
    let (address, length) = (first_added_local, first_added_local + 1);
    let find_value_local = |value_type| {
        let index = ADDED_LOCALS.iter().rposition(|local_type| *local_type == value_type);
        first_added_local + index.expect("each stored type has a local") as u32
    };
    match write {
        MemoryWrite::Store { value_type, offset } => {
            let value = find_value_local(value_type);
            code.local_set(value).local_tee(address).local_get(address);
            if offset > 0 {
                // If the sum wraps, the store traps.
                code.i32_const(offset as i32).i32_add();
            }
            emit_card_mark(code);
            code.local_get(value);
        }
        MemoryWrite::Bulk => {
            let source = find_value_local(ValType::I32);
            code.local_set(length).local_set(source).local_tee(address);
            emit_card_mark(code);
            code.local_get(length).i32_const(MARGIN_BYTES as i32).i32_gt_u().if_(BlockType::Empty);
            code.local_get(address).i32_const(CARD_SHIFT).i32_shr_u().i32_const(1);
            code.local_get(length).i32_const(CARD_SHIFT).i32_shr_u().i32_const(2).i32_add();
            code.memory_fill(CARD_TABLE_INDEX).end();
            code.local_get(address).local_get(source).local_get(length);
        }
    }
}

/// Pops an address and marks its card.
fn emit_card_mark(code: &mut InstructionSink<'_>) {
    let card = MemArg { offset: 0, align: 0, memory_index: CARD_TABLE_INDEX };
    code.i32_const(CARD_SHIFT).i32_shr_u().i32_const(1).i32_store8(card);
}

/// The barrier for a write by the host.
pub(crate) fn mark_cards(cards: &mut [u8], addresses: Range<usize>) {
    cards[addresses.start / CARD_BYTES..addresses.end.div_ceil(CARD_BYTES)].fill(1);
}

/// Clears the cards of a memory of `memory_bytes`, and yields ranges that cover every write to it.
pub(crate) fn drain_dirty_ranges(
    cards: &mut [u8],
    memory_bytes: usize,
) -> impl Iterator<Item = Range<usize>> {
    let cards = &mut cards[..memory_bytes / CARD_BYTES];
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end + memchr::memchr(1, &cards[end..])?;
        end = start + cards[start..].iter().take_while(|card| **card == 1).count();
        cards[start..end].fill(0);
        Some(start * CARD_BYTES..memory_bytes.min(end * CARD_BYTES + MARGIN_BYTES))
    })
}
