//! Errors of `vatwork new` and `vatwork build`. `scripts/test-tutorial` builds a real project.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Command};

use tempfile::TempDir;

use crate::support::{BINARY, assert_contains};

/// Runs `vatwork` with only the programs in `directory`. A failure yields its standard error.
fn run_in(directory: &Path, arguments: &[&str]) -> Result<(), String> {
    let mut command = Command::new(BINARY);
    command.args(arguments).current_dir(directory);
    let output = command.env("PATH", directory).env("XDG_CACHE_HOME", directory).output().unwrap();
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

#[test]
fn new_refuses_invalid_names_and_existing_directories() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    for name in ["1st", "two words", "a\"b", "zähler"] {
        assert_contains(&run_in(directory, &["new", name]).unwrap_err(), "invalid name=");
    }
    run_in(directory, &["new", "order-book"]).unwrap();
    let source_path = directory.join("order-book/src/lib.rs");
    fs::write(&source_path, "edited").unwrap();
    assert_contains(&run_in(directory, &["new", "order-book"]).unwrap_err(), "already exists");
    assert_eq!(fs::read_to_string(source_path).unwrap(), "edited");
    assert_eq!(fs::read_dir(directory).unwrap().count(), 1);
}

#[test]
fn build_restores_the_sdk_and_names_what_else_is_missing() {
    let directory = TempDir::new().unwrap();
    assert_contains(&run_in(directory.path(), &["build"]).unwrap_err(), "vatwork new");
    run_in(directory.path(), &["new", "nested/counter/"]).unwrap();
    let project = directory.path().join("nested/counter");
    fs::remove_dir_all(project.join("vendor")).unwrap();
    assert_contains(&run_in(&project, &["build"]).unwrap_err(), "install Rust");
    assert!(project.join("vendor/vatwork/crates/sdk/src/lib.rs").exists());

    let compiler_path = project.join("rustc");
    fs::write(&compiler_path, "#!/bin/sh\necho missing-target-directory").unwrap();
    fs::set_permissions(compiler_path, PermissionsExt::from_mode(0o755)).unwrap();
    assert_contains(&run_in(&project, &["build"]).unwrap_err(), "rustup target add wasm32");
}
