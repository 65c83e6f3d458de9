//! Lists the sources of the SDK and the testkit for embedding, so that `vatwork new` needs neither a
//! checkout nor a registry that has them.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
};

/// The SDK, the testkit, and the workspace crates that they depend on.
const CRATE_DIRECTORIES: [&str; 10] = [
    "abi",
    "engine",
    "kernel",
    "layouts",
    "placement",
    "sdk",
    "sdk-macros",
    "storage",
    "testkit",
    "types",
];

fn main() -> io::Result<()> {
    let workspace = fs::canonicalize("../..")?;
    let mut table = String::new();
    let crate_paths = CRATE_DIRECTORIES
        .iter()
        .flat_map(|name| [format!("crates/{name}/Cargo.toml"), format!("crates/{name}/src")]);
    for path in crate_paths.chain(["Cargo.toml".into(), "LICENSE".into()]) {
        println!("cargo::rerun-if-changed={}", workspace.join(&path).display());
        append_files(&workspace, path.as_ref(), &mut table)?;
    }
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    fs::write(output_directory.join("sdk_files.rs"), format!("&[{table}]"))
}

/// Appends a `(path, contents)` expression for each file at or below `relative_path`.
fn append_files(workspace: &Path, relative_path: &Path, table: &mut String) -> io::Result<()> {
    let path = workspace.join(relative_path);
    if !path.is_dir() {
        *table += &format!("({relative_path:?}, include_bytes!({path:?})),\n");
        return Ok(());
    }
    let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| !name.as_encoded_bytes().starts_with(b"."));
    names.sort();
    names.iter().try_for_each(|name| append_files(workspace, &relative_path.join(name), table))
}
