//! A local cluster, and the ways in which tests use it.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
    time::{Duration, Instant},
};

use serde_json::Value;
use tempfile::TempDir;
use vatwork_client::{Client, ClientConfig};
use vatwork_launcher::{ClusterOptions, LocalCluster};

pub const BINARY: &str = env!("CARGO_BIN_EXE_vatwork");
pub const CONDITION_TIMEOUT: Duration = Duration::from_secs(120);

pub struct TestCluster {
    pub nodes: LocalCluster,
    /// The configuration that commands and clients use.
    pub config_path: PathBuf,
    directory: TempDir,
}

impl TestCluster {
    pub fn start(node_count: u32) -> Self {
        Self::start_with(node_count, |_| {})
    }

    pub fn start_with(node_count: u32, adjust_options: impl FnOnce(&mut ClusterOptions)) -> Self {
        let directory = TempDir::new().unwrap();
        let mut options = ClusterOptions::new(BINARY, directory.path().join("cluster"), node_count);
        adjust_options(&mut options);
        let nodes = LocalCluster::start(options).unwrap();
        Self { config_path: nodes.get_client_config_path(), nodes, directory }
    }

    pub fn load_config(&self) -> ClientConfig {
        ClientConfig::load(&self.config_path).unwrap()
    }

    pub async fn connect(&self) -> Client {
        Client::connect(&self.load_config()).await.unwrap()
    }

    pub fn get_path(&self, file_name: &str) -> String {
        self.directory.path().join(file_name).display().to_string()
    }

    /// Returns the file's path.
    pub fn write_file(&self, file_name: &str, contents: impl AsRef<[u8]>) -> String {
        fs::write(self.get_path(file_name), contents).unwrap();
        self.get_path(file_name)
    }

    /// `vatwork` runs in the directory of the built modules. `arguments` is split at spaces.
    pub fn create_command(&self, arguments: &str) -> Command {
        let module_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("components");
        let mut command = Command::new(BINARY);
        command.args(arguments.split(' ')).env("VATWORK_CONFIG", &self.config_path);
        command.current_dir(module_directory);
        command
    }

    pub fn execute(&self, arguments: &str) -> Output {
        self.create_command(arguments).output().expect("run scripts/build-components first")
    }

    /// Returns the standard output of a command that succeeds.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        expect_success(self.execute(arguments))
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{arguments} --json"))).unwrap()
    }

    #[track_caller]
    /// Deploys `name` in place of its ended component. `arguments` starts with the module.
    pub fn redeploy(&self, name: &str, arguments: &str) {
        let report = self.run_json(&format!("inspect {name}"));
        let component = report["summary"]["component"].as_str().unwrap();
        self.run(&format!("deploy {name} {arguments} --replaces {component}"));
    }

    pub fn assert_failure(&self, arguments: &str, expected_cause: &str) {
        expect_failure(self.execute(arguments), expected_cause);
    }

    /// Makes later commands and clients use a new token, and returns its text.
    #[track_caller]
    pub fn switch_to_new_token(&mut self, label: &str, grant_flags: &str) -> String {
        let path = self.get_path(&format!("{label}.toml"));
        let token = self.run(&format!("token create {label} {grant_flags} --write-config {path}"));
        self.config_path = path.into();
        token
    }
}

/// Returns the standard output.
#[track_caller]
pub fn expect_success(output: Output) -> String {
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{stdout}\n{}", String::from_utf8_lossy(&output.stderr));
    stdout.trim_end().to_owned()
}

#[track_caller]
pub fn expect_failure(output: Output, expected_cause: &str) {
    assert!(!output.status.success(), "expected a failure with cause={expected_cause:?}");
    assert_contains(&String::from_utf8_lossy(&output.stderr), expected_cause);
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + CONDITION_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false");
        std::thread::sleep(Duration::from_millis(100));
    }
}
