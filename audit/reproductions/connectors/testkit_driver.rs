//! Runs one case on the testkit, and prints its observation. Usage: testkit_driver MODULE CASE [COUNT]

use std::{collections::BTreeSet, time::Duration};

use vatwork_sdk::prelude::*;
use vatwork_testkit::{TestCluster, for_each_step, read_module};

#[interface]
trait Fixture {
    fn record(&self, tag: String) -> AnyValue;
    fn record_later(&self, tag: String, delay_ms: u64);
    fn read_log(&self, start: u64) -> Vec<(String, u32)>;
    fn read_generation(&self) -> u32;
    fn create_child(&self, label: String) -> ChildRef;
}

#[interface]
trait Child {
    fn get_label(&self) -> String;
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let (module, count) = (&arguments[1], arguments.get(3).map_or(0, |text| text.parse().unwrap()));
    match arguments[2].as_str() {
        "slow_start" => run_slow_start(module, count),
        "upgrade_points" => list_upgrade_points(module, count),
        "repeated_restore" => run_repeated_restore(module, count),
        "timers" => run_timers(module, count),
        "threads" => run_threads(module, count),
        case => panic!("unknown case={case}"),
    }
}

fn run_slow_start(module: &str, division_count: u32) {
    let mut cluster = TestCluster::new(1);
    let fixture: FixtureRef = cluster.spawn(module, &());
    let arguments = arguments! { division_count: division_count };
    match cluster.upgrade_with(fixture, module, &arguments, Default::default()) {
        Ok(_) => println!("upgraded"),
        Err(error) => println!("refused: {error}"),
    }
}

/// Prints each number of the four messages that the old version handles in some run.
fn list_upgrade_points(module: &str, changes_module: u32) {
    let mut wasm = read_module(module);
    // An empty custom section changes the module's hash.
    wasm.extend([0, 2, 1, b'x'].iter().filter(|_| changes_module != 0));
    let path = std::env::temp_dir().join(format!("next-{}.wasm", std::process::id()));
    std::fs::write(&path, wasm).unwrap();
    let mut old_version_counts = BTreeSet::new();
    for_each_step(|point| {
        let mut cluster = TestCluster::new(1);
        let fixture: FixtureRef = cluster.spawn(module, &());
        let next_module = path.display().to_string();
        cluster.inject_at(point, move |cluster| {
            cluster.upgrade(fixture, &next_module).unwrap();
        });
        for index in 0..4 {
            cluster.send(fixture.record(index.to_string()));
        }
        let log = cluster.call(fixture.read_log(0)).unwrap();
        old_version_counts.insert(log.iter().filter(|(_, incarnation)| *incarnation == 1).count());
    });
    std::fs::remove_file(path).unwrap();
    println!("{:?}", Vec::from_iter(old_version_counts));
}

/// Prints the object that a reference from after the first restore designates at the end.
fn run_repeated_restore(module: &str, restores_again: u32) {
    let mut cluster = TestCluster::new(1);
    let fixture: FixtureRef = cluster.spawn(module, &());
    let backup = cluster.create_backup();
    cluster.restore_backup(&backup);
    let alice = cluster.call(fixture.create_child("alice".into())).unwrap();
    if restores_again != 0 {
        cluster.restore_backup(&backup);
    }
    cluster.crash_leader(1);
    assert_eq!(cluster.call(fixture.read_generation()), Ok(cluster.get_generation()));
    let bob = cluster.call(fixture.create_child("bob".into())).unwrap();
    match alice == bob {
        true => println!("reused: {:?}", cluster.call(alice.get_label())),
        false => println!("distinct"),
    }
}

fn run_timers(module: &str, delay_ms: u32) {
    let mut counts = Vec::new();
    for (crashes, advances) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut cluster = TestCluster::new(1);
        let fixture: FixtureRef = cluster.spawn(module, &());
        for index in 0..20 {
            cluster.send(fixture.record_later(index.to_string(), delay_ms.into()));
        }
        cluster.call(fixture.read_log(0)).unwrap();
        if crashes {
            cluster.crash_leader(1);
        }
        match advances {
            true => cluster.advance_time(Duration::from_millis(delay_ms.into())),
            false => cluster.run_until_idle(),
        }
        counts.push(cluster.call(fixture.read_log(0)).unwrap().len());
    }
    println!("{counts:?}");
}

/// Prints the distinct virtual times that one workflow takes, on `thread_count` threads at once.
fn run_threads(module: &str, thread_count: u32) {
    let run_workflow = || {
        let mut cluster = TestCluster::new(2);
        let fixture: FixtureRef = cluster.spawn(module, &());
        cluster.upgrade(fixture, module).unwrap();
        cluster.call(fixture.record("tag".into())).unwrap();
        cluster.get_elapsed_time()
    };
    let mut times: BTreeSet<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_workflow)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    times.insert(run_workflow());
    println!("{times:?}");
}
