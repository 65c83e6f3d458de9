//! `vatwork build` and `vatwork test`

use std::{
    env,
    ffi::OsString,
    fs,
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use vatwork_engine::{
    add_overflow_section,
    toolchain::{WASM_TARGET, create_guest_command},
};
use vatwork_types::hash_module;

use super::{sdk::restore_sdk, write_file};
use crate::{input, output::OutputOptions};

/// Without `overflow-checks`, `balance -= amount` would commit a wrapped value instead of trapping.
/// The SDK's codecs are exempt, because checking them costs 3 to 4% of a delivery's fuel.
const PROFILE_SETTINGS: [&str; 7] = [
    "inherits='release'",
    "lto='fat'",
    "codegen-units=1",
    "strip='debuginfo'",
    "overflow-checks=true",
    "package.vatwork-abi.overflow-checks=false",
    "package.vatwork-sdk.overflow-checks=false",
];
/// A guest's stack is part of its initial memory, which is limited to 6 MiB.
const STACK_FLAG: &str = "-Clink-arg=-zstack-size=65536";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    package: PackageOptions,
    #[command(flatten)]
    output: OutputOptions,
}

#[derive(clap::Args)]
pub struct TestArguments {
    #[command(flatten)]
    package: PackageOptions,
    /// Arguments of the test binaries, such as a filter or --nocapture
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    test_arguments: Vec<OsString>,
}

#[derive(clap::Args)]
struct PackageOptions {
    /// The package of a workspace [default: that of the working directory]
    #[arg(long, short)]
    package: Option<String>,
    /// Cargo features to enable, separated by commas
    #[arg(long)]
    features: Option<String>,
}

impl PackageOptions {
    fn iter_cargo_flags(&self) -> impl Iterator<Item = String> {
        let package = self.package.iter().map(|package| format!("--package={package}"));
        package.chain(self.features.iter().map(|features| format!("--features={features}")))
    }
}

pub fn run(Arguments { package, output }: Arguments) -> Result<()> {
    build_component(&package, &output)
}

pub fn run_test(TestArguments { package, test_arguments }: TestArguments) -> Result<()> {
    build_component(&package, &OutputOptions { json: false })?;
    let mut cargo = Command::new("cargo");
    cargo.arg("test").args(package.iter_cargo_flags()).arg("--").args(test_arguments);
    run_tool(cargo.stdout(Stdio::inherit())).map(drop)
}

fn build_component(package: &PackageOptions, output: &OutputOptions) -> Result<()> {
    let working_directory = env::current_dir().context("cannot read the working directory")?;
    ensure!(
        working_directory.ancestors().any(|directory| directory.join("Cargo.toml").exists()),
        "there is no Cargo.toml in or above {working_directory:?}; create a project with `vatwork new`"
    );
    restore_sdk(&working_directory)?;
    let artifact = compile_module(package)?;
    let mut wasm = fs::read(&artifact).with_context(|| format!("cannot read {artifact:?}"))?;
    add_overflow_section(&mut wasm);
    let manifest = input::validate_module(&wasm, &artifact)?;
    let path = find_component_directory()?.join(artifact.file_name().unwrap_or_default());
    write_file(&path, &wasm)?;
    let (module, size) = (hash_module(&wasm), wasm.len());
    output.print_summary(
        &json!({"path": path.to_string_lossy(), "module": module, "size_bytes": size}),
        format_args!(
            "Built {}: {} {}, module {module:.12}, {} KiB",
            path.strip_prefix(&working_directory).unwrap_or(&path).display(),
            manifest.name,
            manifest.version,
            size.div_ceil(1024)
        ),
    )
}

/// Where the testkit looks for modules, whatever Cargo's target directory is.
fn find_component_directory() -> Result<PathBuf> {
    let arguments = ["locate-project", "--workspace", "--message-format=plain"];
    let manifest_path = PathBuf::from(run_tool(Command::new("cargo").args(arguments))?);
    Ok(manifest_path.with_file_name("target").join("components"))
}

/// Cargo's report of one compiled crate.
#[derive(Deserialize)]
struct ArtifactMessage {
    target: ArtifactTarget,
    profile: ArtifactProfile,
    filenames: Vec<PathBuf>,
}

#[derive(Deserialize)]
struct ArtifactTarget {
    name: String,
}

#[derive(Deserialize)]
struct ArtifactProfile {
    overflow_checks: bool,
}

impl ArtifactMessage {
    /// A project's override for a package takes precedence over [`PROFILE_SETTINGS`].
    fn check_overflow_setting(&self) -> Result<()> {
        let name = self.target.name.as_str();
        let is_linked =
            self.filenames.iter().any(|path| path.iter().any(|part| part == WASM_TARGET));
        ensure!(
            !is_linked
                || self.profile.overflow_checks
                || matches!(name, "vatwork_abi" | "vatwork_sdk"),
            "crate={name} was built without overflow checks, so it would commit wrapped integers: \
             remove `overflow-checks = false` from its `[profile.release.package]` override"
        );
        Ok(())
    }
}

/// Returns the path of the module in Cargo's target directory.
fn compile_module(package: &PackageOptions) -> Result<PathBuf> {
    let mut cargo = create_guest_command("cargo")?;
    cargo.args(["rustc", "--lib", "--profile=guest", "--target", WASM_TARGET]);
    cargo.args(PROFILE_SETTINGS.map(|setting| format!("--config=profile.guest.{setting}")));
    cargo.args(package.iter_cargo_flags());
    cargo.args(["--message-format=json-render-diagnostics", "--", STACK_FLAG]);
    let mut artifacts: Vec<ArtifactMessage> =
        run_tool(&mut cargo)?.lines().filter_map(|line| serde_json::from_str(line).ok()).collect();
    artifacts.iter().try_for_each(ArtifactMessage::check_overflow_setting)?;
    // The package's own artifact follows those of its dependencies.
    let mut paths = artifacts.pop().into_iter().flat_map(|artifact| artifact.filenames);
    paths.find(|path| path.extension().is_some_and(|extension| extension == "wasm")).context(
        "the package produced no Wasm module: set crate-type = [\"cdylib\"] under [lib] in Cargo.toml",
    )
}

/// Returns the standard output of `command`, and lets its diagnostics through.
fn run_tool(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.stderr(Stdio::inherit()).output().with_context(|| {
        let version = env!("CARGO_PKG_RUST_VERSION");
        format!("cannot run {program} (install Rust {version} or later from https://rustup.rs)")
    })?;
    ensure!(output.status.success(), "{program} failed ({})", output.status);
    Ok(String::from_utf8(output.stdout)?.trim_end_matches('\n').to_owned())
}
