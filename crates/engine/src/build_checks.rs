//! The checks of a module whose SDK asks for them. Modules of the 0.3 SDK do not, and keep running.

use vatwork_abi::layout::{Layouts, Type, TypeIndex};
use wasmparser::{Parser, Payload};
use wasmtime::{Result, bail};

/// A module with this export is checked.
const REQUEST_EXPORT: &str = "vatwork_needs_build_checks";
/// An empty custom section, which `scripts/build-components` also writes.
const OVERFLOW_SECTION: &str = "vatwork.overflow_checks";

/// Records that every crate in `wasm` was compiled with `overflow-checks`, apart from the SDK's.
pub fn add_overflow_section(wasm: &mut Vec<u8>) {
    const CUSTOM_SECTION_ID: u8 = 0;
    let name_length = OVERFLOW_SECTION.len() as u8;
    wasm.extend([CUSTOM_SECTION_ID, name_length + 1, name_length]);
    wasm.extend(OVERFLOW_SECTION.as_bytes());
}

/// `layouts` declares the values of the defaults of `wasm`.
pub(crate) fn check_build(wasm: &[u8], layouts: Option<&Layouts>) -> Result<()> {
    let (mut is_requested, mut has_section) = (false, false);
    for payload in Parser::new(0).parse_all(wasm) {
        match payload? {
            Payload::ExportSection(exports) => {
                is_requested =
                    exports.into_iter().flatten().any(|export| export.name == REQUEST_EXPORT)
            }
            Payload::CustomSection(section) => has_section |= section.name() == OVERFLOW_SECTION,
            _ => {}
        }
    }
    if is_requested && !has_section {
        bail!(
            "it lacks section={OVERFLOW_SECTION}, so a crate in it may lack overflow checks and \
             commit wrapped integers: build it with `vatwork build`"
        );
    }
    if let Some(field) = layouts.filter(|_| is_requested).and_then(find_unknown_default) {
        bail!(
            "the default of field={field} is neither a constant nor an empty collection: it panics, \
             makes a syscall, or reads the time, the incarnation or an object. Compute the value in \
             a migration step, or make the field an Option"
        );
    }
    Ok(())
}

/// The name of a field whose default has trapped outside a delivery.
fn find_unknown_default(layouts: &Layouts) -> Option<String> {
    let (container, field, _) = layouts.iter_default_values().find(|(.., hex)| hex.is_empty())?;
    let type_name = find_type_name(layouts, container);
    Some(type_name.map_or(field.name.clone(), |name| format!("{name}.{}", field.name)))
}

fn find_type_name(layouts: &Layouts, body: TypeIndex) -> Option<&String> {
    layouts.types.iter().find_map(|candidate| match candidate {
        Type::Named(named) if named.body == body && !named.name.is_empty() => Some(&named.name),
        _ => None,
    })
}
