//! Builds the workloads' Wasm modules for embedding, so that an installed binary needs no files.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    process::Command,
};

/// Prefixes of the directories under `examples/` whose modules are embedded.
const EXAMPLE_PREFIXES: [&str; 2] = ["bench-", "settlement"];
const GUEST_SOURCES: [&str; 4] = ["examples", "crates/abi", "crates/sdk", "crates/sdk-macros"];
/// These select the compiler and flags of the outer build, which has another target.
const OUTER_BUILD_VARIABLES: [&str; 4] =
    ["RUSTC", "RUSTC_WORKSPACE_WRAPPER", "RUSTFLAGS", "CARGO_ENCODED_RUSTFLAGS"];

fn main() -> io::Result<()> {
    let workspace = get_path_variable("CARGO_MANIFEST_DIR").join("../..");
    let output_directory = get_path_variable("OUT_DIR");
    // OUT_DIR is TARGET/PROFILE/build/PACKAGE/out. All profiles share one build of the guests.
    let target_directory = output_directory.ancestors().nth(4).unwrap_or(&output_directory);

    let mut packages = Vec::new();
    for entry in fs::read_dir(workspace.join("examples"))? {
        let entry = entry?;
        let name = entry.file_name();
        if EXAMPLE_PREFIXES.iter().any(|prefix| name.to_string_lossy().starts_with(prefix)) {
            collect_packages(&entry.path(), &mut packages)?;
        }
    }
    for directory in GUEST_SOURCES {
        println!("cargo::rerun-if-changed={}", workspace.join(directory).display());
    }
    packages.sort();

    let mut command = Command::new(workspace.join("scripts/build-components"));
    command.args(&packages).env("CARGO_TARGET_DIR", target_directory);
    for variable in OUTER_BUILD_VARIABLES {
        command.env_remove(variable);
    }
    if !command.status()?.success() {
        return Err(io::Error::other(
            "scripts/build-components failed; scripts/setup installs the Wasm target that it needs",
        ));
    }

    let mut table = String::new();
    for package in packages {
        let name = package.replace('-', "_");
        let path = output_directory.join(format!("{name}.wasm"));
        fs::copy(target_directory.join(format!("components/{name}.wasm")), &path)?;
        table += &format!("({name:?}, include_bytes!({path:?})),");
    }
    fs::write(output_directory.join("modules.rs"), format!("&[{table}]"))
}

fn get_path_variable(name: &str) -> PathBuf {
    env::var_os(name).expect("Cargo sets this variable for build scripts").into()
}

/// Adds the name of each `cdylib` package in or below `directory`.
fn collect_packages(directory: &Path, packages: &mut Vec<String>) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            collect_packages(&path, packages)?;
        } else if path.ends_with("Cargo.toml") {
            let manifest = fs::read_to_string(path)?;
            let name = manifest.lines().find_map(|line| line.strip_prefix("name = "));
            let name = name.filter(|_| manifest.contains("cdylib"));
            packages.extend(name.map(|name| name.trim_matches('"').to_owned()));
        }
    }
    Ok(())
}
