//! `vatwork bench`, `check` and `demo` against real node processes.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    net::TcpListener,
    path::Path,
    process::{Child, Command, Output, Stdio},
};

use serde_json::Value;
use tempfile::tempdir;
use vatwork_checker::{Event, EventBlock, HistoryWriter, read_history};
use vatwork_launcher::{ClusterOptions, LocalCluster};

use crate::support::{BINARY, expect_failure, expect_success};

const SMALL_RUN: &str = "--scale 0.005 --duration 2 --warmup 0 --seed 1 --json";

fn start_command(directory: &Path, arguments: &str) -> Child {
    let mut command = Command::new(BINARY);
    command.args(arguments.split(' ')).current_dir(directory).env("TMPDIR", directory);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn run_command(directory: &Path, arguments: &str) -> Output {
    start_command(directory, arguments).wait_with_output().unwrap()
}

#[track_caller]
fn parse_report(output: Output) -> Value {
    let report: Value = serde_json::from_str(&expect_success(output)).unwrap();
    assert_eq!(report["violation_count"], 0);
    assert_eq!(get_verdict(&report, "G1")["status"], "passed");
    report
}

fn get_verdict<'a>(report: &'a Value, guarantee: &str) -> &'a Value {
    let verdicts = report.get("checker").unwrap_or(report)["verdicts"].as_array().unwrap();
    verdicts.iter().find(|verdict| verdict["guarantee"] == guarantee).unwrap()
}

fn read_events(directory: &Path) -> Vec<Event> {
    let mut events = Vec::new();
    let file = File::open(directory.join("history")).unwrap();
    read_history(file, |event| events.push(event)).unwrap();
    events
}

#[test]
fn run_reports_every_figure_and_leaves_only_the_requested_files() {
    let directory = tempdir().unwrap();
    let arguments = format!("bench chain {SMALL_RUN} --history history --report plot.svg");
    let report = parse_report(run_command(directory.path(), &arguments));
    for key in [
        "messages_per_second",
        "calls_per_second",
        "p50_ms",
        "p99_ms",
        "cpu_us_per_message",
        "peak_rss_mb",
        "packets_per_message",
        "fsyncs_per_message",
        "log_bytes_per_message",
    ] {
        assert!(report[key].as_f64().is_some_and(|value| value > 0.0), "key={key} in {report}");
    }
    for (guarantee, expected) in [("G4", "not_exercised"), ("G7", "passed"), ("Answers", "passed")]
    {
        assert_eq!(get_verdict(&report, guarantee)["status"], expected);
    }

    let count_messages = |event: &Event| match event {
        Event::StreamReceived { count, .. } => u64::from(*count),
        _ => 0,
    };
    assert!(read_events(directory.path()).iter().map(count_messages).sum::<u64>() > 0);

    let recheck = parse_report(run_command(directory.path(), "check history --json"));
    assert_eq!(recheck["verdicts"], report["checker"]["verdicts"]);
    assert!(fs::read_to_string(directory.path().join("plot.svg")).unwrap().contains("worst p99"));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
}

#[test]
fn existing_cluster_serves_repeated_runs_from_several_generators_and_interfaces() {
    let directory = tempdir().unwrap();
    let directory = directory.path();
    let _cluster =
        LocalCluster::start(ClusterOptions::new(BINARY, directory.join("cluster"), 3)).unwrap();
    let options = format!("{SMALL_RUN} --config cluster/client.toml");
    for variant in [
        "--interface http --concurrency 8",
        "--interface http-keyed --concurrency 8",
        "--sessions any-shard --distribution uniform --concurrency 4",
    ] {
        parse_report(run_command(directory, &format!("bench call {options} {variant}")));
    }

    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let coordinator =
        start_command(directory, &format!("bench hub {options} --generators 2 --listen {address}"));
    let mismatched = run_command(directory, &format!("bench call {options} --join {address}"));
    let joined = run_command(directory, &format!("bench hub {options} --join {address}"));
    // The hub's final count matches only if the history of the second generator was merged.
    let report = parse_report(coordinator.wait_with_output().unwrap());
    assert_eq!(report["generator_thread_count"], 2);
    assert_eq!(joined.stdout, b"");
    expect_success(joined);
    assert!(String::from_utf8_lossy(&mismatched.stderr).contains("expected workload=hub"));
}

#[test]
fn no_kind_of_fault_under_load_loses_repeats_or_reorders_a_message() {
    let directory = tempdir().unwrap();
    let arguments = format!(
        "bench chain {SMALL_RUN} --rate 300 --faults kill,pause,partition,wipe,rollback \
         --fault-delay 0.5 --fault-duration 2 --fault-interval 0.5"
    );
    let report = parse_report(run_command(directory.path(), &arguments));
    assert_eq!(report["unanswered_count"], 0);
    // Each fault has a repair, and the rollback also has a disk copy.
    assert_eq!(report["disruptions"].as_array().unwrap().len(), 11);
}

#[test]
fn demo_exercises_every_guarantee_outside_the_checkout() {
    let directory = tempdir().unwrap();
    let report = expect_success(run_command(directory.path(), "demo --seed 1"));
    for expected in ["p99", "hub pause", "upgrade rejection count", "killed"] {
        assert!(report.contains(expected), "expected={expected} in {report}");
    }
    assert_eq!(report.matches("passed (").count(), 9, "{report}");
}

#[test]
fn check_fails_on_a_violating_history() {
    let directory = tempdir().unwrap();
    let mut writer =
        HistoryWriter::new(File::create(directory.path().join("history")).unwrap()).unwrap();
    let mut block = EventBlock::default();
    block.push(&Event::StreamSent { sender: 1, target: 2, count: 1, unacknowledged_count: 0 });
    writer.write_block(&mut block).unwrap();
    writer.finish().unwrap();
    let output = run_command(directory.path(), "check history");
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("VIOLATED"));
}

#[test]
fn invalid_input_is_refused_with_its_cause() {
    let directory = tempdir().unwrap();
    fs::write(directory.path().join("text"), "not a history").unwrap();
    for (arguments, expected) in [
        ("check text", "not a history file"),
        ("check missing", "history=\"missing\""),
        ("bench call --rate NaN", "expected a number"),
        ("bench call --nodes 1 --faults kill", "at least 3 nodes"),
        ("bench call --interface http --faults kill", "http-keyed"),
        ("bench settlement --interface http", "--interface grpc"),
        ("bench lifecycle --faults lose-shard", "at least 6 nodes"),
        ("bench lifecycle --hubs 0", "--hubs"),
        ("bench call --report missing/plot.svg", "report=\"missing/plot.svg\""),
        ("bench call --config missing.toml", "missing.toml"),
    ] {
        expect_failure(run_command(directory.path(), arguments), expected);
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

/// The demo covers the default options.
#[test]
fn settlement_reports_one_retry_for_each_rejection_with_its_other_options() {
    let directory = tempdir().unwrap();
    for (options, expected_count) in
        [("--retry on-upgrade --hub-references durable", 1_000), ("--retry durable-resolver", 0)]
    {
        let arguments =
            format!("bench settlement {SMALL_RUN} --nodes 1 --history history {options}");
        let report = parse_report(run_command(directory.path(), &arguments));
        assert_eq!(get_verdict(&report, "G3")["status"], "passed");
        let events = read_events(directory.path());
        let [old_count, new_count] = [1, 2].map(|expected| {
            let is_sample = |event: &&Event| matches!(event, Event::StateObserved { incarnation, .. } if *incarnation == expected);
            events.iter().filter(is_sample).count()
        });
        assert!(old_count > 0 && old_count == new_count, "{old_count} and {new_count} samples");
        fs::remove_file(directory.path().join("history")).unwrap();
        assert_eq!(report["upgrade_rejection_count"], expected_count);
        assert_eq!(report["retry_count"], expected_count);
        for key in [
            "bystander_worst_p99_ms",
            "no_upgrade_bystander_worst_p99_ms",
            "hub_node_bystander_worst_p99_ms",
            "hub_caller_worst_p99_ms",
            "hub_pause_ms",
            "storm_recovery_s",
            "cleanup_s",
        ] {
            assert!(report[key].is_number(), "key={key} in {report}");
        }
    }
}

#[test]
fn terminating_the_settlement_hub_rejects_each_subscription_once() {
    let directory = tempdir().unwrap();
    let arguments = format!("bench settlement {SMALL_RUN} --nodes 1 --terminate-hub");
    let report = parse_report(run_command(directory.path(), &arguments));
    assert_eq!(get_verdict(&report, "G6")["status"], "passed");
    assert_eq!(report["termination_rejection_count"], 1_000);
}

#[test]
fn figures_before_the_upgrade_exclude_the_ramp() {
    let directory = tempdir().unwrap();
    let arguments =
        format!("bench settlement {SMALL_RUN} --nodes 1 --ramp 100,200 --step-duration 2");
    let report = parse_report(run_command(directory.path(), &arguments));
    assert_eq!(report["ramp"][1]["offered_messages_per_second"], 200.0);
    let [baseline_s, cleanup_s, duration_s] =
        ["no_upgrade_period_s", "cleanup_s", "duration_s"].map(|key| report[key].as_f64().unwrap());
    assert!(baseline_s + cleanup_s <= duration_s, "{report}");
}

#[test]
fn settlement_checks_trades_between_markets_from_independent_clients() {
    let directory = tempdir().unwrap();
    let arguments = "bench settlement --scale 0.045 --rate 1000 --duration 2 --warmup 0 --seed 1 \
        --json --nodes 1 --shards 2 --history history --cross-market 1 --session-count 5 \
        --hub-placement dedicated --drift 0.5 --burst 4";
    let report = parse_report(run_command(directory.path(), arguments));
    assert_eq!(get_verdict(&report, "Funds")["status"], "passed");
    let (mut senders, mut legs) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
    for event in read_events(directory.path()) {
        match event {
            // A trade's number starts with its trader. Accounts alternate between the two markets.
            Event::TradeLeg { trade, payer, payee, .. } => {
                legs.entry(trade >> 32).or_default().push(payer % 2 != payee % 2);
            }
            Event::StreamSent { sender, .. } => _ = senders.insert(sender),
            _ => {}
        }
    }
    // The other trader is the operator, whose trades are in progress when a contract is terminated.
    let load_legs = legs.values().max_by_key(|legs| legs.len()).unwrap();
    assert!(load_legs.iter().all(|is_cross_market| *is_cross_market));
    // One sender is the operator, which probes the hub during its upgrade.
    assert_eq!(senders.len(), 5 + 1);
}

#[test]
fn lifecycle_checks_each_trade_through_upgrades_and_the_loss_of_a_shard() {
    let directory = tempdir().unwrap();
    let arguments = format!(
        "bench lifecycle {SMALL_RUN} --rate 100 --hubs 2 --nodes 6 --shards 6 --deadline 1 --upgrade-interval 1 \
         --allow-missed-deadlines --faults lose-shard --fault-delay 0.5 --fault-duration 1 \
         --fault-interval 0.5"
    );
    let report = expect_success(run_command(directory.path(), &arguments));
    let report: Value = serde_json::from_str(&report).unwrap();
    for guarantee in ["G2", "G4", "G6", "Funds", "Answers"] {
        assert_eq!(get_verdict(&report, guarantee)["status"], "passed", "{report}");
    }
    assert_eq!(
        get_verdict(&report, "G6")["observation_count"],
        2 * report["trade_count"].as_u64().unwrap()
    );
    for key in ["hub_upgrade_count", "account_upgrade_count", "proof_latency_p50_ms"] {
        assert!(report[key].as_f64().is_some_and(|value| value > 0.0), "key={key} in {report}");
    }
    assert!(report["timer_lateness_p50_ms"].is_number(), "{report}");
    assert_eq!(report["packets_per_trade"], report["packets_per_message"]);
    assert!(report["series"].as_array().unwrap().last().unwrap()["max_rss_mb"].is_number());
    assert_eq!(report["disruptions"].as_array().unwrap().len(), 2);
}

#[test]
fn lifecycle_checks_its_stream_through_upgrades_and_crashes() {
    let directory = tempdir().unwrap();
    let arguments = format!(
        "bench lifecycle {SMALL_RUN} --stream --rate 100 --hubs 2 --deadline 1 --upgrade-interval 1 \
         --allow-missed-deadlines --faults kill --fault-delay 0.5 --fault-duration 1 --fault-interval 0.5"
    );
    let report = expect_success(run_command(directory.path(), &arguments));
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["violation_count"], 0, "{report}");
    assert!(report["stream_event_count"].as_u64().unwrap() > 0, "{report}");
}

/// No trade passes seven commits in a millisecond.
#[test]
fn lifecycle_fails_if_an_ordinary_trade_misses_its_deadline() {
    let directory = tempdir().unwrap();
    let arguments =
        format!("bench lifecycle {SMALL_RUN} --rate 100 --nodes 1 --shards 3 --deadline 0.001");
    let output = run_command(directory.path(), &arguments);
    assert!(!output.status.success());
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["missed_deadline_count"].as_u64().unwrap() > 0);
    assert_eq!(report["violation_count"], 1, "{report}");
}

#[test]
fn fan_in_checks_the_hubs_callers_and_waiters_through_its_upgrade() {
    let directory = tempdir().unwrap();
    for options in ["--waiters 300", "--waiters 300 --shared-promise --hub-placement dedicated"] {
        let arguments = format!("bench fan-in {SMALL_RUN} --nodes 1 --shards 3 {options}");
        let report = parse_report(run_command(directory.path(), &arguments));
        for guarantee in ["G4", "G5", "Answers"] {
            assert_eq!(get_verdict(&report, guarantee)["status"], "passed");
        }
        for key in ["hub_calls_per_second", "hub_caller_worst_p99_ms", "storm_recovery_s"] {
            assert!(report[key].as_f64().is_some_and(|value| value > 0.0), "key={key} in {report}");
        }
    }
}

#[test]
fn noisy_neighbor_measures_bystanders_beside_every_offence() {
    let directory = tempdir().unwrap();
    let arguments = format!("bench noisy-neighbor {SMALL_RUN} --nodes 1 --shards 3");
    let report = parse_report(run_command(directory.path(), &arguments));
    for key in ["bystander_worst_p99_ms", "quiet_bystander_worst_p99_ms", "bystander_refusal_count"]
    {
        assert!(report[key].is_number(), "key={key} in {report}");
    }
    let keys = report.as_object().unwrap().keys();
    assert_eq!(keys.filter(|key| key.ends_with("_duration_s")).count(), 11);
}
