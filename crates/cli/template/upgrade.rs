//! Runs the built module on Vatwork's kernel. `vatwork test` builds it first; `cargo test` does not.

use std::fs;

use vatwork_sdk::prelude::*;
use vatwork_testkit::{TestCluster, for_each_step};

const CURRENT_MODULE: &str = "{name}";

/// Generates `CounterRef`, a typed client.
#[interface]
trait Counter {
    fn increment(&self, amount: u64) -> u64;
}

/// The versions that the current one must be able to replace: those in `releases/`, and itself.
fn list_previous_modules() -> Vec<String> {
    let entries = fs::read_dir("releases").unwrap();
    entries
        .map(|entry| entry.unwrap().path().display().to_string())
        .filter(|path| path.ends_with(".wasm"))
        .chain([CURRENT_MODULE.to_owned()])
        .collect()
}

#[test]
fn upgrade_at_any_step_keeps_state_and_queued_messages() {
    for previous_module in list_previous_modules() {
        println!("upgrading from {previous_module}");
        for_each_step(|point| {
            let mut cluster = TestCluster::new(1);
            let counter: CounterRef = cluster.spawn(&previous_module, &());
            cluster.inject_at(point, move |cluster| {
                cluster.upgrade(counter, CURRENT_MODULE).unwrap();
            });
            cluster.send(counter.increment(2));
            assert_eq!(cluster.call(counter.increment(3)), Ok(5));
        });
    }
}
