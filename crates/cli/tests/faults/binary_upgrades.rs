//! Replacing the binary by [the next build](next_build.rs), one node at a time or in one switch.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use vatwork_types::{NodeId, ShardId, control::ControlRequest, format::FormatVersion};

use crate::fixture::Fixture;

const CURRENT_BUILD: &str = env!("CARGO_BIN_EXE_vatwork");
const OUTDATED_BUILD_ERROR: &str = "but this build supports versions up to";

fn get_next_build() -> PathBuf {
    let path = Path::new(CURRENT_BUILD).with_file_name("examples/next-build");
    assert!(path.exists(), "run `cargo build --workspace --example next-build` first");
    path
}

/// Nodes start from the link `vatwork` in the cluster's directory.
fn install_build(directory: &Path, build: impl AsRef<Path>) {
    _ = fs::remove_file(directory.join("vatwork"));
    symlink(build, directory.join("vatwork")).unwrap();
}

fn start_fixture(node_flags: &[&str]) -> Fixture {
    Fixture::start_with(node_flags, |options| {
        install_build(&options.data_directory, CURRENT_BUILD);
        options.binary = options.data_directory.join("vatwork");
    })
}

fn switch_build(fixture: &Fixture, node: u32, build: impl AsRef<Path>) {
    fixture.cluster.terminate_node(NodeId(node)).unwrap();
    install_build(fixture.cluster.get_client_config_path().parent().unwrap(), build);
    fixture.cluster.start_node(NodeId(node)).unwrap();
}

fn switch_builds_in_turn(fixture: &Fixture, nodes: &[u32], build: impl AsRef<Path>) {
    for &node in nodes {
        switch_build(fixture, node, &build);
        fixture.wait_until_healthy();
    }
}

/// Returns the standard output. `arguments` is split at spaces.
fn run_command(config_path: &Path, arguments: &str) -> String {
    try_command(config_path, arguments).unwrap()
}

/// A failure yields both output streams.
fn try_command(config_path: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(CURRENT_BUILD);
    let output = command
        .args(arguments.split_whitespace())
        .arg("--config")
        .arg(config_path)
        .output()
        .unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    output.status.success().then(|| stdout.to_string()).ok_or(format!("{stdout}\n{stderr}"))
}

fn read_log(fixture: &Fixture, node: u32) -> String {
    fs::read_to_string(fixture.cluster.get_log_path(NodeId(node))).unwrap()
}

fn wait_for_version_text(fixture: &Fixture, expected: &str) {
    let config_path = fixture.cluster.get_client_config_path();
    fixture.wait_until(expected, || run_command(&config_path, "cluster status").contains(expected));
}

/// Runs `act` while the checker verifies one run of a benchmark after another.
fn run_beside_checked_load(config_path: &Path, act: impl FnOnce()) {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let is_stopped = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_stopped.load(Ordering::Relaxed) {
                run_command(config_path, "bench chain --scale 0.01 --rate 200 --duration 10");
            }
        });
        let _stop = StopOnDrop(&is_stopped);
        act();
    });
}

#[test]
fn binary_is_rolled_forward_and_back_under_load_until_the_version_rises() {
    let mut fixture = start_fixture(&[]);
    let config_path = fixture.cluster.get_client_config_path();
    let (current, next) = (FormatVersion::CURRENT, FormatVersion::CURRENT.0 + 1);
    run_beside_checked_load(&config_path, || {
        run_command(&config_path, "cluster version --hold");
        switch_builds_in_turn(&fixture, &[1, 2], get_next_build());
        wait_for_version_text(&fixture, "needs these nodes up and upgraded: 3");
        switch_builds_in_turn(&fixture, &[3], get_next_build());
        wait_for_version_text(&fixture, &format!("is {current}, and is held; every node supports"));
        switch_builds_in_turn(&fixture, &[1, 2, 3], CURRENT_BUILD);

        run_command(&config_path, "cluster version --release");
        switch_builds_in_turn(&fixture, &[3, 2], get_next_build());
        assert_eq!(fixture.fetch_cluster_map().format.version, current);
        fixture
            .upgrade_during(20, |fixture| switch_builds_in_turn(fixture, &[1], get_next_build()));
        wait_for_version_text(&fixture, &format!("The cluster version is {next}\n"));
        fixture.wait_until_healthy();
    });

    let mut recount = Command::new(CURRENT_BUILD);
    let stderr = recount.arg("recount").arg("--config").arg(&config_path).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&stderr).contains(&format!("has format_version={next}")));

    // The old build is refused by its own store, and without one by its peers.
    for expected_count in [1, 2] {
        fixture.cluster.terminate_node(NodeId(2)).unwrap();
        if expected_count == 2 {
            fs::remove_dir_all(fixture.cluster.get_node_directory(NodeId(2)).join("store"))
                .unwrap();
        }
        install_build(config_path.parent().unwrap(), CURRENT_BUILD);
        _ = fixture.cluster.start_node(NodeId(2));
        fixture.wait_until("the old build exits", || {
            read_log(&fixture, 2).matches(OUTDATED_BUILD_ERROR).count() == expected_count
                && fixture.cluster.get_pid(NodeId(2)).is_none()
        });
        fixture.wait_for_progress();
    }
    switch_builds_in_turn(&fixture, &[2], get_next_build());
    fixture.wait_until_leading(NodeId(2));
    fixture.verify_history();
}

#[test]
fn rise_of_the_version_survives_kills_during_the_migration() {
    let fixture = start_fixture(&["--worker-count=3"]);
    let config_path = fixture.cluster.get_client_config_path();
    let ledger = Path::new(CURRENT_BUILD).with_file_name("../components/test_ledger_v1.wasm");
    run_command(&config_path, &format!("deploy ledger {}", ledger.display()));
    run_command(&config_path, r#"call ledger open_accounts {"account_count":50000}"#);
    run_command(&config_path, "cluster version --hold");
    switch_builds_in_turn(&fixture, &[1, 2, 3], get_next_build());
    wait_for_version_text(&fixture, "every node supports");

    let nodes = fixture.cluster.get_node_ids();
    let count_migrations = || -> usize {
        nodes
            .iter()
            .map(|node| read_log(&fixture, node.0).matches("converting the rows").count())
            .sum()
    };
    let is_migrated = || {
        let statuses = Vec::from_iter(nodes.iter().filter_map(|&node| fixture.fetch_status(node)));
        let replicas = statuses.iter().flat_map(|status| &status.replicas);
        replicas.filter(|replica| replica.statistics.is_some()).count() == 3
    };
    run_command(&config_path, "cluster version --release");
    let mut migration_count = 0;
    for round in 0..8 {
        fixture.wait_until("a migration starts or none is left", || {
            count_migrations() > migration_count || (round > 0 && is_migrated())
        });
        nodes.iter().for_each(|&node| fixture.cluster.pause_node(node).unwrap());
        nodes.iter().for_each(|&node| fixture.cluster.kill_node(node).unwrap());
        migration_count = count_migrations();
        println!("round={round} migration_count={migration_count}");
        nodes.iter().for_each(|&node| fixture.cluster.start_node(node).unwrap());
    }
    fixture.wait_until_healthy();
    let totals: Vec<u64> =
        serde_json::from_str(&run_command(&config_path, "call ledger list_totals")).unwrap();
    assert!(totals.into_iter().eq(0..50_000));
    fixture.verify_history();
}

fn get_staged_path(fixture: &Fixture, node: u32) -> PathBuf {
    fixture.cluster.get_node_directory(NodeId(node)).join("vatwork.staged")
}

/// `build` is copied by another process, so that no child of this one inherits a writable descriptor.
fn stage_build(fixture: &Fixture, node: u32, build: impl AsRef<Path>) {
    let path = get_staged_path(fixture, node);
    assert!(Command::new("install").arg(build.as_ref()).arg(path).status().unwrap().success());
}

fn wait_for_upgrade_text(fixture: &Fixture, arguments: &str, expected: &str) {
    let config_path = fixture.cluster.get_client_config_path();
    fixture.wait_until(expected, || {
        let result = try_command(&config_path, &format!("cluster upgrade {arguments}"));
        result.unwrap_or_else(|error| error).contains(expected)
    });
}

#[test]
fn staged_binary_replaces_every_node_under_load_although_one_is_killed() {
    let mut fixture = start_fixture(&[]);
    let config_path = fixture.cluster.get_client_config_path();
    let next = FormatVersion(FormatVersion::CURRENT.0 + 1);
    let control_leader = fixture.find_leader(ShardId::CONTROL);
    let (leader_pid, victim) = (fixture.cluster.get_pid(control_leader), control_leader.0 % 3 + 1);
    run_beside_checked_load(&config_path, || {
        (1..=3).for_each(|node| stage_build(&fixture, node, get_next_build()));
        wait_for_upgrade_text(&fixture, "--dry-run", "Every node is ready");
        assert_eq!(fixture.fetch_cluster_map().format.version, FormatVersion::CURRENT);
        fixture.upgrade_during(20, |fixture| {
            // The victim misses the rise, unless the control group first notices that it has stopped.
            fixture.wait_until("the version rises", || {
                fixture.cluster.pause_node(NodeId(victim)).unwrap();
                let result = fixture.send_control(ControlRequest::RaiseVersion { version: next });
                if result.is_err() {
                    fixture.cluster.resume_node(NodeId(victim)).unwrap();
                    wait_for_upgrade_text(fixture, "--dry-run", "Every node is ready");
                }
                result.is_ok()
            });
            fixture.cluster.kill_node(NodeId(victim)).unwrap();
            assert!(get_staged_path(fixture, victim).exists());
            fixture.wait_for_progress();
            fixture.cluster.start_node(NodeId(victim)).unwrap();
            fixture.wait_until_healthy();
        });
    });
    assert_eq!(fixture.fetch_cluster_map().format.version, next);
    assert_eq!(fixture.cluster.get_pid(control_leader), leader_pid);

    // The old binary is still installed, and executes the new one.
    let active_path = get_staged_path(&fixture, 1).with_extension(format!("format-{next}"));
    fixture.cluster.kill_node(NodeId(1)).unwrap();
    fixture.cluster.start_node(NodeId(1)).unwrap();
    fixture.wait_until_healthy();
    assert!(active_path.exists());
    switch_builds_in_turn(&fixture, &[1], get_next_build());
    assert!(!active_path.exists());
    fixture.verify_history();
}

#[test]
fn switch_is_refused_until_every_node_has_verified_a_later_binary() {
    let fixture = start_fixture(&[]);
    let config_path = fixture.cluster.get_client_config_path();
    let next = FormatVersion(FormatVersion::CURRENT.0 + 1);
    stage_build(&fixture, 1, get_next_build());
    stage_build(&fixture, 2, CURRENT_BUILD);
    fs::write(get_staged_path(&fixture, 3), "not executable").unwrap();
    wait_for_upgrade_text(&fixture, "", "node=2: release");
    wait_for_upgrade_text(&fixture, "", "node=3: cannot execute");
    stage_build(&fixture, 2, get_next_build());
    stage_build(&fixture, 3, "/bin/true");
    wait_for_upgrade_text(&fixture, "", "is not a Vatwork binary");
    assert!(fixture.send_control(ControlRequest::RaiseVersion { version: next }).is_err());
    assert_eq!(fixture.fetch_cluster_map().format.version, FormatVersion::CURRENT);

    let code_directory = get_staged_path(&fixture, 3).with_file_name("code");
    fs::remove_dir_all(&code_directory).unwrap();
    stage_build(&fixture, 3, get_next_build());
    wait_for_upgrade_text(&fixture, "--dry-run", "Every node is ready");
    assert_eq!(fs::read_dir(code_directory).unwrap().count(), 1);
    let output = run_command(&config_path, "cluster upgrade --timeout 120");
    assert!(output.contains(&format!("The cluster version is {next}")), "{output}");
    assert_eq!(run_command(&config_path, "cluster upgrade --timeout 120"), output);
    assert!((1..=3).all(|node| !get_staged_path(&fixture, node).exists()));
    fixture.wait_until_healthy();
    fixture.verify_history();
}
