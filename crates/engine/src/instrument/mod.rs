//! Makes all mutable state of a module reachable by the host, so that an instance can be reset.

mod redundant_marks;
pub mod write_barrier;

use wasm_encoder::{CodeSection, ExportKind, ExportSection, MemorySection, RawSection};
use wasmparser::{FunctionBody, MemorySectionReader, Operator, Parser, Payload, Validator};
use wasmtime::{Result, bail};

use crate::instrument::write_barrier::{
    CARD_TABLE_INDEX, CARD_TABLE_NAME, CARD_TABLE_TYPE, GUEST_FEATURES, insert_barriers,
};

/// Bounds the time of one reset, and the memory of an idle instance.
const MAX_INITIAL_MEMORY_PAGES: u64 = 96;
const MAX_MUTABLE_GLOBAL_COUNT: usize = 1024;

pub(crate) struct InstrumentedModule {
    pub wasm: Vec<u8>,
    /// The export name of each mutable global.
    pub global_names: Vec<String>,
}

/// Validates `wasm`, exports every mutable global, adds write barriers, and refuses state that no
/// reset can restore. Global and memory indexes start at 0 because importing either fails to link.
pub(crate) fn instrument_module(wasm: &[u8]) -> Result<InstrumentedModule> {
    let types = Validator::new_with_features(GUEST_FEATURES).validate_all(wasm)?;
    let types = types.as_ref();
    let (mut code, mut function_index) = (CodeSection::new(), 0);
    let mut output = wasm_encoder::Module::new();
    let mut mutable_globals = Vec::new();
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload?;
        let section = payload.as_section();
        match payload {
            Payload::StartSection { .. } => bail!("a Wasm start function is not allowed"),
            Payload::CodeSectionStart { count, .. } => {
                function_index = types.function_count() - count;
                continue;
            }
            Payload::CodeSectionEntry(body) => {
                check_function(&body)?;
                let signature = types[types.core_function_at(function_index)].unwrap_func();
                code.function(&insert_barriers(&body, signature.params().len() as u32, types)?);
                function_index += 1;
                if function_index == types.function_count() {
                    output.section(&code);
                }
            }
            Payload::MemorySection(memories) => {
                output.section(&append_card_table(memories)?);
                continue;
            }
            Payload::GlobalSection(globals) => {
                for (index, global) in (0..).zip(globals) {
                    if global?.ty.mutable {
                        mutable_globals.push((format!("vatwork_global_{index}"), index));
                    }
                }
                if mutable_globals.len() > MAX_MUTABLE_GLOBAL_COUNT {
                    bail!("the module has more than {MAX_MUTABLE_GLOBAL_COUNT} mutable globals");
                }
            }
            Payload::ExportSection(original_exports) => {
                let mut exports = ExportSection::new();
                for export in original_exports {
                    let export = export?;
                    exports.export(export.name, export.kind.into(), export.index);
                }
                for (name, index) in &mutable_globals {
                    exports.export(name, ExportKind::Global, *index);
                }
                if types.memory_count() > 0 {
                    exports.export(CARD_TABLE_NAME, ExportKind::Memory, CARD_TABLE_INDEX);
                }
                output.section(&exports);
                continue;
            }
            _ => {}
        }
        if let Some((id, range)) = section {
            output.section(&RawSection { id, data: &wasm[range] });
        }
    }
    let global_names = mutable_globals.into_iter().map(|(name, _)| name).collect();
    Ok(InstrumentedModule { wasm: output.finish(), global_names })
}

fn append_card_table(memories: MemorySectionReader<'_>) -> Result<MemorySection> {
    let mut section = MemorySection::new();
    for memory in memories {
        let memory = memory?;
        if memory.initial > MAX_INITIAL_MEMORY_PAGES {
            bail!(
                "initial memory has page_count={}, above the limit of {MAX_INITIAL_MEMORY_PAGES}",
                memory.initial
            );
        }
        section.memory(memory.into());
    }
    section.memory(CARD_TABLE_TYPE);
    Ok(section)
}

fn check_function(body: &FunctionBody<'_>) -> Result<()> {
    for operator in body.get_operators_reader()? {
        let instruction = match operator? {
            Operator::TableSet { .. } => "table.set",
            Operator::TableGrow { .. } => "table.grow",
            Operator::TableFill { .. } => "table.fill",
            Operator::TableCopy { .. } => "table.copy",
            Operator::TableInit { .. } => "table.init",
            Operator::ElemDrop { .. } => "elem.drop",
            Operator::DataDrop { .. } => "data.drop",
            _ => continue,
        };
        bail!("instruction {instruction} is not allowed: its effect would outlive a delivery");
    }
    Ok(())
}
