//! `vatwork new`

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;

use super::{create_directory, sdk::write_sdk, write_file};
use crate::output::OutputOptions;

const MAX_NAME_LENGTH: usize = 64;
const TEMPLATE_FILES: [(&str, &str); 7] = [
    (".gitignore", "/target\n"),
    // Pins the tested versions of the SDK's dependencies. Cargo removes the other packages.
    ("Cargo.lock", include_str!("../../../../../Cargo.lock")),
    ("Cargo.toml", include_str!("../../../template/manifest.toml")),
    ("README.md", include_str!("../../../template/README.md")),
    ("releases/.gitkeep", ""),
    ("src/lib.rs", include_str!("../../../template/lib.rs")),
    ("tests/upgrade.rs", include_str!("../../../template/upgrade.rs")),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create; its last segment is the package's name
    #[arg(value_name = "NAME")]
    directory: PathBuf,
    #[command(flatten)]
    output: OutputOptions,
}

pub fn run(Arguments { directory, output }: Arguments) -> Result<()> {
    ensure!(directory.symlink_metadata().is_err(), "{directory:?} already exists");
    let name = directory.file_name().unwrap_or_default().to_string_lossy();
    check_package_name(&name)?;
    create_directory(&directory, |project| {
        for (path, template) in TEMPLATE_FILES {
            write_file(&project.join(path), template.replace("{name}", &name))?;
        }
        write_sdk(project)
    })?;
    output.print_summary(
        &json!({"name": name, "directory": directory.to_string_lossy()}),
        format_args!("Created {directory:?}. Run `vatwork test` in it to build and test it."),
    )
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
