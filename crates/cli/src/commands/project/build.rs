//! `vatwork build` and `vatwork test`

use std::{
    env,
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vatwork_engine::{
    add_overflow_section,
    toolchain::{WASM_TARGET, create_guest_command},
};
use vatwork_types::{abi::ModuleHash, hash_module};

use super::{
    run_tool,
    sdk::restore_sdk,
    workspace::{CRATE_TYPE_ADVICE, Package, Workspace, check_features},
    write_file,
};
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
    /// One package of a workspace [default: that of the working directory, or all at the workspace's root]
    #[arg(long, short)]
    package: Option<String>,
    /// Cargo features to enable, separated by commas
    #[arg(long, value_delimiter = ',')]
    features: Vec<String>,
}

impl PackageOptions {
    fn list_features(&self) -> Vec<String> {
        self.features.iter().flat_map(|text| text.split_whitespace()).map(Into::into).collect()
    }
}

#[derive(Serialize)]
struct BuiltModule {
    path: String,
    module: ModuleHash,
    size_bytes: usize,
    #[serde(skip)]
    summary: String,
}

pub fn run(Arguments { package: options, output }: Arguments) -> Result<()> {
    let workspace = load_workspace()?;
    let packages = match workspace.select_package(options.package.as_deref())? {
        Some(package) => vec![package],
        None => workspace.list_components()?,
    };
    let features = options.list_features();
    check_features(&packages, &features)?;
    build_components(&workspace, &packages, &features, &output)
}

/// Builds every component, because a test of one package can spawn those of the others.
pub fn run_test(TestArguments { package: options, test_arguments }: TestArguments) -> Result<()> {
    let (workspace, features) = (load_workspace()?, options.list_features());
    let scope = match workspace.select_package(options.package.as_deref())? {
        Some(package) => format!("--package={}", package.name),
        None => "--workspace".to_owned(),
    };
    let output = OutputOptions { json: false };
    build_components(&workspace, &workspace.list_components()?, &features, &output)?;
    let mut cargo = Command::new("cargo");
    cargo.args(["test", &scope, "--features", &features.join(","), "--"]).args(test_arguments);
    run_tool(cargo.stdout(Stdio::inherit())).map(drop)
}

fn load_workspace() -> Result<Workspace> {
    let working_directory = env::current_dir().context("cannot read the working directory")?;
    ensure!(
        working_directory.ancestors().any(|directory| directory.join("Cargo.toml").exists()),
        "there is no Cargo.toml in or above {working_directory:?}; create a project with `vatwork new`"
    );
    restore_sdk(&working_directory)?;
    // A missing toolchain is reported first.
    create_guest_command("cargo")?;
    Workspace::load_from(&working_directory)
}

/// One Cargo command for each, so that no package's features reach another's module.
fn build_components(
    workspace: &Workspace,
    packages: &[&Package],
    features: &[String],
    output: &OutputOptions,
) -> Result<()> {
    // Where the testkit looks for modules, whatever Cargo's target directory is.
    let directory = workspace.workspace_root.join("target").join("components");
    let modules = packages.iter().map(|package| build_component(package, features, &directory));
    let modules = modules.collect::<Result<Vec<_>>>()?;
    match &modules[..] {
        [module] => output.print_summary(module, &module.summary),
        _ => output.print_report(&modules, |text| {
            modules.iter().for_each(|module| text.add_line(&module.summary))
        }),
    }
}

fn build_component(
    package: &Package,
    features: &[String],
    directory: &Path,
) -> Result<BuiltModule> {
    let artifact = compile_module(package, features)?;
    let mut wasm = fs::read(&artifact).with_context(|| format!("cannot read {artifact:?}"))?;
    add_overflow_section(&mut wasm);
    let manifest = input::validate_module(&wasm, &artifact)?;
    let path = directory.join(artifact.file_name().unwrap_or_default());
    write_file(&path, &wasm)?;
    let (module, size_bytes) = (hash_module(&wasm), wasm.len());
    let summary = format!(
        "Built {}: {} {}, module {module:.12}, {} KiB",
        path.strip_prefix(env::current_dir()?).unwrap_or(&path).display(),
        manifest.name,
        manifest.version,
        size_bytes.div_ceil(1024)
    );
    Ok(BuiltModule { path: path.to_string_lossy().into(), module, size_bytes, summary })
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
fn compile_module(package: &Package, features: &[String]) -> Result<PathBuf> {
    let mut cargo = create_guest_command("cargo")?;
    cargo.args(["rustc", "--lib", "--profile=guest", "--target", WASM_TARGET]);
    cargo.args(PROFILE_SETTINGS.map(|setting| format!("--config=profile.guest.{setting}")));
    let features = features.iter().filter(|feature| package.has_feature(feature));
    cargo.arg("--manifest-path").arg(&package.manifest_path);
    cargo.args(features.map(|feature| format!("--features={feature}")));
    cargo.args(["--message-format=json-render-diagnostics", "--", STACK_FLAG]);
    let mut artifacts: Vec<ArtifactMessage> =
        run_tool(&mut cargo)?.lines().filter_map(|line| serde_json::from_str(line).ok()).collect();
    artifacts.iter().try_for_each(ArtifactMessage::check_overflow_setting)?;
    // The package's own artifact follows those of its dependencies.
    let mut paths = artifacts.pop().into_iter().flat_map(|artifact| artifact.filenames);
    paths.find(|path| path.extension().is_some_and(|extension| extension == "wasm")).with_context(
        || format!("package={} produced no Wasm module: {CRATE_TYPE_ADVICE}", package.name),
    )
}
