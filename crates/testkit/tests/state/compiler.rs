//! Compiles a component's source to Wasm.

use std::{
    env, fs,
    io::Write,
    path::{Path, PathBuf},
    process::Stdio,
    sync::LazyLock,
};

use vatwork_engine::toolchain::{WASM_TARGET, create_guest_command};
use vatwork_types::hash_module;

const TESTKIT_DIRECTORY: &str = env!("CARGO_MANIFEST_DIR");
/// Names a checkout of the release whose SDK built the modules in `released/`.
const RELEASE_VARIABLE: &str = "VATWORK_RELEASED_CHECKOUT";

pub static CURRENT_SDK: LazyLock<Sdk> =
    LazyLock::new(|| Sdk::build(&Path::new(TESTKIT_DIRECTORY).join("../.."), "current-sdk"));
static RELEASED_SDK: LazyLock<Option<Sdk>> = LazyLock::new(|| {
    env::var_os(RELEASE_VARIABLE).map(|checkout| Sdk::build(checkout.as_ref(), "released-sdk"))
});

/// An SDK that Cargo has built. Modules are compiled by `rustc` alone, because Cargo's lock would
/// serialize the tests.
pub struct Sdk {
    target_directory: PathBuf,
}

impl Sdk {
    fn build(checkout: &Path, directory_name: &str) -> Self {
        let target_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join(directory_name);
        let cargo_home = env::var_os("CARGO_HOME")
            .map_or_else(|| env::home_dir().unwrap().join(".cargo"), PathBuf::from);
        // Panic messages would otherwise put this machine's paths into the stored modules.
        let registries = fs::read_dir(cargo_home.join("registry/src")).into_iter().flatten();
        let flags: Vec<_> = registries
            .map(|entry| format!("--remap-path-prefix={}=", entry.unwrap().path().display()))
            .collect();
        let output = create_guest_command("cargo")
            .unwrap()
            .env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"))
            .args(["build", "--offline", "--locked", "--release", "--package=vatwork-sdk"])
            .args(["--target", WASM_TARGET, "--target-dir"])
            .arg(&target_directory)
            .current_dir(checkout)
            .output()
            .unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Self { target_directory }
    }

    /// Returns the module, or the compiler's diagnostics.
    pub fn compile_module(&self, source: &str) -> Result<Vec<u8>, String> {
        self.run_rustc(source, &["-Copt-level=0"]).map(mark_as_checked)
    }

    /// For tests whose result depends on fuel.
    pub fn compile_optimized_module(&self, source: &str) -> Vec<u8> {
        self.run_rustc(source, &["-Copt-level=3", "-Clto"])
            .map(mark_as_checked)
            .unwrap_or_else(|error| panic!("{error}"))
    }

    /// Like Cargo, this adds no section that records a check of `overflow-checks`.
    pub fn run_rustc(&self, source: &str, flags: &[&str]) -> Result<Vec<u8>, String> {
        let output_directory = tempfile::tempdir_in(&self.target_directory).unwrap();
        let library_directory = self.target_directory.join(WASM_TARGET).join("release");
        let mut rustc = create_guest_command("rustc")
            .unwrap()
            .args(["-", "--edition=2024", "--crate-type=cdylib", "--crate-name=module"])
            .args(["--target", WASM_TARGET, "-Cpanic=abort", "-Cstrip=symbols", "-Awarnings"])
            .args(["-Ccodegen-units=1", "-Cdebug-assertions=no", "-Clink-arg=-zstack-size=1048576"])
            .arg("-Coverflow-checks=yes")
            .args(flags)
            .arg(format!(
                "--extern=vatwork_sdk={}/libvatwork_sdk.rlib",
                library_directory.display()
            ))
            .arg(format!("-Ldependency={}/deps", library_directory.display()))
            .arg(format!("-Ldependency={}/release/deps", self.target_directory.display()))
            .envs([("CARGO_PKG_NAME", "module"), ("CARGO_PKG_VERSION", "1.0.0")])
            .current_dir(&output_directory)
            .stdin(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        rustc.stdin.take().unwrap().write_all(source.as_bytes()).unwrap();
        let output = rustc.wait_with_output().unwrap();
        match output.status.success() {
            true => Ok(fs::read(output_directory.path().join("module.wasm")).unwrap()),
            false => Err(String::from_utf8_lossy(&output.stderr).into_owned()),
        }
    }
}

pub fn mark_as_checked(mut wasm: Vec<u8>) -> Vec<u8> {
    vatwork_engine::add_overflow_section(&mut wasm);
    wasm
}

/// Returns `source` as the released SDK builds it. The module is stored in `released/`, under
/// `name` and the hash of `source`.
pub fn read_released_module(name: &str, source: &str) -> Vec<u8> {
    let file_name = format!("{name}-{:.8}.wasm", hash_module(source.as_bytes()));
    let path = Path::new(TESTKIT_DIRECTORY).join("tests/state/released").join(file_name);
    if !path.exists() {
        let Some(sdk) = &*RELEASED_SDK else {
            panic!("{path:?} does not exist: set {RELEASE_VARIABLE} to build it");
        };
        let wasm = sdk.run_rustc(source, &["-Copt-level=z", "-Clto"]);
        fs::write(&path, wasm.unwrap_or_else(|diagnostics| panic!("{diagnostics}"))).unwrap();
    }
    fs::read(path).unwrap()
}

/// Like [`read_released_module`], but the module runs, so that a test can write that SDK's records.
pub fn load_released_module(name: &str, source: &str) -> Vec<u8> {
    hide_sdk(read_released_module(name, source))
}

/// Renames the export that distinguishes a module of the current SDK from one of the 0.3 SDK.
pub fn skip_build_checks(wasm: Vec<u8>) -> Vec<u8> {
    capitalize_text(wasm, "vatwork_needs_build_checks")
}

/// Renames the handler by which the engine recognizes a module of the Rust SDK.
pub fn hide_sdk(wasm: Vec<u8>) -> Vec<u8> {
    capitalize_text(wasm, "vatwork.retry_on_upgrade")
}

fn capitalize_text(mut wasm: Vec<u8>, text: &str) -> Vec<u8> {
    while let Some(index) = wasm.windows(text.len()).position(|window| window == text.as_bytes()) {
        wasm[index].make_ascii_uppercase();
    }
    wasm
}
