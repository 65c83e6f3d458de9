//! Gives a project the sources of the SDK and the testkit that this binary was built from.

use std::{fs, path::Path};

use anyhow::Result;

use super::{create_directory, write_file};

/// Relative to the project, and named by the template's manifest.
pub const SDK_DIRECTORY: &str = "vendor/vatwork";
const SDK_FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/sdk_files.rs"));
/// These manifest sections concern files that are not embedded.
const OMITTED_SECTIONS: [&str; 5] = ["bench", "dev-dependencies", "example", "profile", "test"];

pub fn write_sdk(project: &Path) -> Result<()> {
    create_directory(&project.join(SDK_DIRECTORY), |directory| {
        SDK_FILES.iter().try_for_each(|(path, contents)| match path.ends_with("Cargo.toml") {
            true => write_file(&directory.join(path), reduce_manifest(contents)?),
            false => write_file(&directory.join(path), contents),
        })
    })
}

/// The directories at or above `directory` whose manifest refers to their own copy of the SDK.
pub fn iter_projects(directory: &Path) -> impl Iterator<Item = &Path> {
    directory.ancestors().filter(|project| {
        let manifest = fs::read_to_string(project.join("Cargo.toml")).unwrap_or_default();
        manifest.contains(&format!("\"{SDK_DIRECTORY}/"))
    })
}

/// Writes the SDK for each project at or above `directory` that lacks it.
pub fn restore_sdk(directory: &Path) -> Result<()> {
    for project in iter_projects(directory) {
        if !project.join(SDK_DIRECTORY).exists() {
            write_sdk(project)?;
            eprintln!("Wrote version {} of the SDK to {SDK_DIRECTORY}", env!("CARGO_PKG_VERSION"));
        }
    }
    Ok(())
}

fn reduce_manifest(contents: &[u8]) -> Result<String> {
    let mut manifest: toml::Table = toml::from_slice(contents)?;
    manifest.retain(|section, _| !OMITTED_SECTIONS.contains(&section));
    if let Some(workspace) = manifest.get_mut("workspace") {
        workspace["members"] = vec!["crates/*"].into();
    }
    Ok(manifest.to_string())
}
