//! Finds built components.

use std::{env, fs, path::PathBuf};

/// Reads `NAME.wasm` from `$VATWORK_COMPONENT_DIR`, or else from the nearest `target/components` at
/// or above the working directory. A `name` that ends in `.wasm` is a path instead. Panics if there
/// is no such file.
#[track_caller]
pub fn read_module(name: &str) -> Vec<u8> {
    let path = match name.ends_with(".wasm") {
        true => name.into(),
        false => find_component_directory().join(format!("{}.wasm", name.replace('-', "_"))),
    };
    match fs::read(&path) {
        Ok(wasm) => wasm,
        Err(error) => panic!("cannot read {path:?}: {error}; build the component first"),
    }
}

fn find_component_directory() -> PathBuf {
    const RELATIVE_PATH: &str = "target/components";
    let search_ancestors = || {
        let working_directory = env::current_dir().ok()?;
        working_directory
            .ancestors()
            .map(|path| path.join(RELATIVE_PATH))
            .find(|path| path.is_dir())
    };
    let configured = env::var_os("VATWORK_COMPONENT_DIR").map(PathBuf::from);
    configured.or_else(search_ancestors).unwrap_or(RELATIVE_PATH.into())
}
