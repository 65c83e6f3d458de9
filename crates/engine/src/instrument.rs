//! Makes all mutable state of a module reachable by the host, so that an instance can be reset.

use wasm_encoder::{ExportKind, ExportSection, RawSection};
use wasmparser::{FunctionBody, Operator, Parser, Payload};
use wasmtime::{Result, bail};

/// The reset copies the initial memory once for each delivery.
const MAX_INITIAL_MEMORY_PAGES: u64 = 64;
const MAX_MUTABLE_GLOBAL_COUNT: usize = 1024;

pub(crate) struct InstrumentedModule {
    pub wasm: Vec<u8>,
    /// The export name of each mutable global.
    pub global_names: Vec<String>,
}

/// Exports every mutable global of the valid module `wasm`, and refuses state that no reset can
/// restore. Global indexes start at 0 because a module that imports a global fails to link.
pub(crate) fn instrument_module(wasm: &[u8]) -> Result<InstrumentedModule> {
    let mut output = wasm_encoder::Module::new();
    let mut mutable_globals = Vec::new();
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload?;
        let section = payload.as_section();
        match payload {
            Payload::StartSection { .. } => bail!("a Wasm start function is not allowed"),
            Payload::CodeSectionEntry(body) => check_function(&body)?,
            Payload::MemorySection(memories) => {
                for memory in memories {
                    let page_count = memory?.initial;
                    if page_count > MAX_INITIAL_MEMORY_PAGES {
                        bail!(
                            "initial memory has page_count={page_count}, above the limit of \
                             {MAX_INITIAL_MEMORY_PAGES}"
                        );
                    }
                }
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
