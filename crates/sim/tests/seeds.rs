//! A quick set of seeds. `docs/simulation.md` says how to run more, and how to trace one.

use std::ops::Range;

use vatwork_sim::{Coverage, RunOptions, run_seed};

/// A change that makes the simulation miss one of these has weakened it.
const REQUIRED_PATHS: &[&str] = &[
    "a lost disk was repaired",
    "a session expired",
    "an idempotency key expired",
    "backup: changes match an image",
    "backup: holds a delivery that is due",
    "backup: restarted",
    "backup: splits a chain of commands between shards",
    "checker: G5",
    "checker: G7",
    "delayed rejection",
    "deleting a replica that was removed from its group",
    "delivery: exit",
    "delivery: finished but never committed",
    "delivery: message of a sender whose proof exists",
    "delivery: message sent to a promise",
    "delivery: migration",
    "delivery: rollback",
    "fault: ClusterPowerLoss",
    "fault: RolledBackDisk",
    "forcing this replica to be the only voter",
    "installed a snapshot",
    "leak check includes promises",
    "no reply through the relay; sending frames directly",
    "outcome: cycle of promises",
    "load shed",
    "machine load: crossed 25%",
    "machine load: crossed 60%",
    "outcome: abandoned",
    "outcome: revoked",
    "outcome: terminated",
    "outcome: trapped by the quota",
    "outcome: upgraded",
    "overload refusal",
    "relay is silent; sending frames directly",
    "restore: added a shard",
    "restore: completed",
    "restore: interrupted",
    "rollout: Completed",
    "rollout: another attempt had upgraded the target",
    "takeover: the owner's command ran",
    "throttled message",
    "undeliverable one-way message kept",
];

fn check_seeds(seeds: Range<u64>) {
    let mut coverage = Coverage::default();
    for seed in seeds.clone() {
        println!("seed={seed}");
        coverage.add_counts(&run_seed(seed, RunOptions::default()).coverage);
    }
    let missed: Vec<_> =
        REQUIRED_PATHS.iter().filter(|path| !coverage.0.contains_key(**path)).collect();
    assert!(missed.is_empty(), "no seed reached paths={missed:?}");
    // Such a run skips the liveness checks, so a defect must not be able to hide among them.
    let incomplete_count = coverage.0.get("a group lost its majority").copied().unwrap_or(0);
    assert!(
        incomplete_count * 100 <= seeds.end - seeds.start,
        "incomplete_count={incomplete_count}"
    );
}

#[test]
fn first_seeds_keep_every_guarantee_and_reach_the_rare_paths() {
    check_seeds(0..150);
}

#[test]
fn further_seeds_keep_every_guarantee_and_reach_the_rare_paths() {
    check_seeds(150..300);
}

/// Only half of the runs end with the leak check.
#[test]
fn remaining_seeds_keep_every_guarantee_and_reach_the_rare_paths() {
    check_seeds(300..600);
}

/// Ordinary seeds replace a shard too rarely for each range to require it.
#[test]
fn seeds_with_a_partial_data_loss_replace_shards_and_keep_every_guarantee() {
    let options = RunOptions { has_partial_data_loss: true, ..RunOptions::default() };
    let (mut run_count, mut incomplete_count) = (0, 0);
    let replacing_seeds = Vec::from_iter((0..600).filter(|&seed| {
        println!("seed={seed}");
        let Coverage(paths) = run_seed(seed, options).coverage;
        run_count += u64::from(!paths.is_empty());
        incomplete_count += paths.get("a group lost its majority").copied().unwrap_or(0);
        paths.contains_key("replacing lost shards")
    }));
    assert!(incomplete_count * 100 <= run_count, "incomplete_count={incomplete_count}");
    assert!(replacing_seeds.len() >= 10, "replacing_seeds={replacing_seeds:?}");
}

#[test]
fn seeds_with_moves_keep_every_guarantee() {
    let options = RunOptions { has_moves: true, ..RunOptions::default() };
    let mut coverage = Coverage::default();
    for seed in 0..150 {
        println!("seed={seed}");
        coverage.add_counts(&run_seed(seed, options).coverage);
    }
    for path in [
        "completed a move",
        "aborted a move",
        "aborted the move of an earlier leader",
        "replacing lost shards",
        "restore: completed",
    ] {
        assert!(coverage.0.contains_key(path), "no seed reached path={path:?}");
    }
}

#[test]
fn seeds_with_automatic_moves_keep_every_guarantee() {
    let options = RunOptions { has_moves: true, has_automatic_moves: true, ..Default::default() };
    let moving_seeds = Vec::from_iter((0..60).filter(|&seed| {
        println!("seed={seed}");
        run_seed(seed, options).coverage.0.contains_key("starting an automatic move")
    }));
    assert!(moving_seeds.len() >= 15, "moving_seeds={moving_seeds:?}");
}

#[test]
fn consumer_reads_each_committed_event_once_and_in_order() {
    let options = RunOptions { has_streams: true, has_moves: true, ..RunOptions::default() };
    let mut coverage = Coverage::default();
    for seed in 0..100 {
        println!("seed={seed}");
        coverage.add_counts(&run_seed(seed, options).coverage);
    }
    for path in ["consumer: event", "consumer: rewound", "completed a move", "delivery: exit"] {
        assert!(coverage.0.contains_key(path), "no seed reached path={path:?}");
    }
}

#[test]
fn backups_with_a_backup_token_complete_and_keep_every_guarantee() {
    let options = RunOptions { uses_backup_token: true, ..RunOptions::default() };
    let mut coverage = Coverage::default();
    // Seed 880 made no progress while the operator's requests blocked the backup.
    for seed in (0..150).chain([880]) {
        println!("seed={seed}");
        coverage.add_counts(&run_seed(seed, options).coverage);
    }
    for path in ["backup: uses a backup token", "backup: restarted", "restore: completed"] {
        assert!(coverage.0.contains_key(path), "no seed reached path={path:?}");
    }
}

/// Each run has its own thread, because the standard library seeds hash maps per thread.
#[test]
fn a_seed_reproduces_every_packet_of_its_run() {
    let run_on_new_thread =
        |seed| std::thread::spawn(move || run_seed(seed, RunOptions::default())).join().unwrap();
    let reports: Vec<_> = (0..20).map(run_on_new_thread).collect();
    for (seed, report) in (0..).zip(&reports) {
        assert_eq!(run_on_new_thread(seed), *report, "seed={seed}");
    }
    assert_ne!(reports[0].fingerprint, reports[1].fingerprint);
}
