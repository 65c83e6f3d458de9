//! Misuse fails to compile, with an error at the author's line. A fixture marks each such line with
//! `// error: TEXT`, which unlike a snapshot of the output does not depend on the compiler's version.

use std::{fs, path::Path, process::Command};

const SDK_DIRECTORY: &str = env!("CARGO_MANIFEST_DIR");
const FIXTURES: [(&str, &str); 7] = [
    ("data.rs", include_str!("compile_errors/data.rs")),
    ("encodings.rs", include_str!("compile_errors/encodings.rs")),
    ("migration_gap.rs", include_str!("compile_errors/migration_gap.rs")),
    ("results.rs", include_str!("compile_errors/results.rs")),
    ("signatures.rs", include_str!("compile_errors/signatures.rs")),
    ("tail_calls.rs", include_str!("compile_errors/tail_calls.rs")),
    ("types.rs", include_str!("compile_errors/types.rs")),
];
/// In these fixtures, an invalid method must cause no diagnostic on any other line.
const EXACT_FIXTURES: [&str; 2] = ["results.rs", "tail_calls.rs"];

/// Checks the fixtures as a package that depends on the SDK alone. Returns the diagnostics.
fn check_fixtures() -> String {
    let package_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("compile_errors");
    fs::create_dir_all(package_directory.join("src/bin")).unwrap();
    for (file_name, source) in FIXTURES {
        fs::write(package_directory.join("src/bin").join(file_name), source).unwrap();
    }
    let manifest = format!(
        "[workspace]\n[package]\nname = 'fixtures'\nedition = '2024'\n\
         [dependencies]\nvatwork-sdk.path = {SDK_DIRECTORY:?}\n"
    );
    fs::write(package_directory.join("Cargo.toml"), manifest).unwrap();
    let lock_file = Path::new(SDK_DIRECTORY).join("../../Cargo.lock");
    fs::copy(lock_file, package_directory.join("Cargo.lock")).unwrap();
    let output = Command::new(env!("CARGO"))
        .args(["check", "--offline", "--keep-going", "--message-format=short", "--color=never"])
        .current_dir(package_directory)
        .output()
        .unwrap();
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn errors_point_at_the_authors_line() {
    let diagnostics = check_fixtures();
    for (file_name, source) in FIXTURES {
        for (line, line_number) in source.lines().zip(1..) {
            let location = format!("src/bin/{file_name}:{line_number}:");
            let Some((_, expected)) = line.split_once("// error: ") else {
                assert!(
                    !EXACT_FIXTURES.contains(&file_name) || !diagnostics.contains(&location),
                    "unexpected diagnostic at {location}\n{diagnostics}"
                );
                continue;
            };
            assert!(
                diagnostics
                    .lines()
                    .any(|line| line.starts_with(&location) && line.contains(expected)),
                "expected {expected:?} at {location}\n{diagnostics}"
            );
        }
    }
}
