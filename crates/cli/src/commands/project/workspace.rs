//! Finds the components of a Cargo workspace, and selects those that a command builds.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::run_tool;

/// The output of `cargo metadata --no-deps`.
#[derive(Deserialize)]
pub struct Workspace {
    pub workspace_root: PathBuf,
    packages: Vec<Package>,
}

#[derive(Deserialize)]
pub struct Package {
    pub name: String,
    pub manifest_path: PathBuf,
    targets: Vec<Target>,
    features: BTreeMap<String, Vec<String>>,
    dependencies: Vec<Dependency>,
}

#[derive(Deserialize)]
struct Target {
    crate_types: Vec<String>,
}

#[derive(Deserialize)]
struct Dependency {
    name: String,
    rename: Option<String>,
}

impl Workspace {
    pub fn load_from(directory: &Path) -> Result<Self> {
        let arguments = ["metadata", "--no-deps", "--format-version=1"];
        Ok(serde_json::from_str(&run_tool(
            Command::new("cargo").args(arguments).current_dir(directory),
        )?)?)
    }

    /// The member, other than the root's package, whose directory contains `path`.
    pub fn find_enclosing_member(&self, path: &Path) -> Option<&Package> {
        self.packages.iter().find(|package| {
            let directory = package.manifest_path.parent();
            directory.is_some_and(|directory| {
                directory != self.workspace_root && path.starts_with(directory)
            })
        })
    }

    pub fn has_package(&self, name: &str) -> bool {
        self.packages.iter().any(|package| package.name.replace('-', "_") == name.replace('-', "_"))
    }

    /// The package `name`, or else that of the working directory. `None` at the workspace's root.
    pub fn select_package(&self, name: Option<&str>) -> Result<Option<&Package>> {
        if let Some(name) = name {
            let package = self.packages.iter().find(|package| package.name == name);
            let names = Vec::from_iter(self.packages.iter().map(|package| &package.name));
            return package
                .map(Some)
                .with_context(|| format!("package={name:?} is not in {names:?}"));
        }
        let arguments = ["locate-project", "--message-format=plain"];
        let manifest_path = PathBuf::from(run_tool(Command::new("cargo").args(arguments))?);
        let is_root = manifest_path.parent() == Some(&self.workspace_root);
        Ok(self.packages.iter().find(|package| !is_root && package.manifest_path == manifest_path))
    }

    pub fn list_components(&self) -> Result<Vec<&Package>> {
        let is_component = |package: &&Package| {
            package
                .targets
                .iter()
                .flat_map(|target| &target.crate_types)
                .any(|kind| kind == "cdylib")
        };
        let mut components = Vec::from_iter(self.packages.iter().filter(is_component));
        components.sort_by_key(|package| &package.name);
        ensure!(!components.is_empty(), "the workspace has no component: {CRATE_TYPE_ADVICE}");
        Ok(components)
    }
}

/// Refuses a feature that would apply to no package, as Cargo does.
pub fn check_features(packages: &[&Package], features: &[String]) -> Result<()> {
    for feature in features {
        let is_declared = packages.iter().any(|package| package.has_feature(feature));
        ensure!(is_declared, "no selected package has feature={feature:?}");
    }
    Ok(())
}

pub const CRATE_TYPE_ADVICE: &str = "set crate-type = [\"cdylib\"] under [lib] in Cargo.toml";

impl Package {
    /// `feature` may have the form `PACKAGE/FEATURE`, for this package or a dependency.
    pub fn has_feature(&self, feature: &str) -> bool {
        let Some((owner, _)) = feature.split_once('/') else {
            return feature == "default" || self.features.contains_key(feature);
        };
        let is_owner = |dependency: &Dependency| {
            dependency.rename.as_ref().unwrap_or(&dependency.name) == owner
        };
        self.name == owner || self.dependencies.iter().any(is_owner)
    }
}
