//! `vatwork new`

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, ensure};
use serde_json::json;

use super::{
    create_directory, run_tool,
    sdk::{SDK_DIRECTORY, iter_projects, restore_sdk, write_sdk},
    workspace::Workspace,
    write_file,
};
use crate::output::OutputOptions;

const MAX_NAME_LENGTH: usize = 64;
const MANIFEST: &str = include_str!("../../../template/manifest.toml");
const WORKSPACE_FILES: &[(&str, &str)] = &[
    (".gitignore", "/target\n"),
    // Pins the tested versions of the SDK's dependencies. Cargo removes the other packages.
    ("Cargo.lock", include_str!("../../../../../Cargo.lock")),
    ("Cargo.toml", MANIFEST),
    ("README.md", include_str!("../../../template/README.md")),
];
const PACKAGE_FILES: &[(&str, &str)] = &[
    ("releases/.gitkeep", ""),
    ("src/lib.rs", include_str!("../../../template/lib.rs")),
    ("tests/upgrade.rs", include_str!("../../../template/upgrade.rs")),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create; its last segment is the package's name. Inside a project, it joins that workspace
    #[arg(value_name = "NAME")]
    directory: PathBuf,
    #[command(flatten)]
    output: OutputOptions,
}

pub fn run(Arguments { directory, output }: Arguments) -> Result<()> {
    ensure!(directory.symlink_metadata().is_err(), "{directory:?} already exists");
    let name = directory.file_name().unwrap_or_default().to_string_lossy();
    check_package_name(&name)?;
    let absolute_path = resolve_path(&directory)?;
    match iter_projects(&absolute_path).next() {
        Some(project) => add_member(project, &absolute_path, &name)?,
        None => create_directory(&directory, |project| {
            write_templates(project, &name, &[WORKSPACE_FILES, PACKAGE_FILES].concat())?;
            write_sdk(project)
        })?,
    }
    output.print_summary(
        &json!({"name": name, "directory": directory.to_string_lossy()}),
        format_args!("Created {directory:?}. Run `vatwork test` in it to build and test it."),
    )
}

/// The absolute form of `path`, which need not exist, without links or `..` in the part that does.
fn resolve_path(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let base = path.ancestors().find(|ancestor| ancestor.exists()).expect("the root exists");
    Ok(base.canonicalize()?.join(path.strip_prefix(base)?))
}

fn write_templates(directory: &Path, name: &str, files: &[(&str, &str)]) -> Result<()> {
    files.iter().try_for_each(|(path, template)| {
        write_file(&directory.join(path), template.replace("{name}", name))
    })
}

/// Creates a package that shares the workspace and the SDK of `project`.
fn add_member(project: &Path, directory: &Path, name: &str) -> Result<()> {
    restore_sdk(project)?;
    let workspace = Workspace::load_from(project)?;
    ensure!(!workspace.has_package(name), "{project:?} already has a package={name}");
    ensure!(
        workspace.find_enclosing_member(directory).is_none()
            && !directory.starts_with(project.join("vendor")),
        "{directory:?} is inside another package or `vendor`; create it in {project:?}"
    );
    // Cargo adds it to `workspace.members`, and keeps the manifest's comments.
    run_tool(Command::new("cargo").args(["new", "--quiet", "--lib", "--vcs=none"]).arg(directory))?;
    let (package, _) = MANIFEST.split_once("\n[workspace]").expect("the template has this table");
    let prefix = "../".repeat(directory.strip_prefix(project)?.components().count());
    let manifest = package.replace(SDK_DIRECTORY, &format!("{prefix}{SDK_DIRECTORY}"));
    write_templates(directory, name, &[PACKAGE_FILES, &[("Cargo.toml", &manifest)]].concat())
}

fn check_package_name(name: &str) -> Result<()> {
    let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
    ensure!(
        name.starts_with(char::is_alphabetic)
            && name.bytes().all(is_allowed)
            && name.len() <= MAX_NAME_LENGTH,
        "invalid name={name:?}: expected up to {MAX_NAME_LENGTH} of a-z, 0-9, '-' and '_', starting \
         with a letter"
    );
    Ok(())
}
