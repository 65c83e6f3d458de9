//! Components that cause more work than a shard can do. All times are simulated.

use std::time::Duration;

use vatwork_abi::{services::Spawned, *};

use crate::support::*;

/// Starts a component that makes `create_syscall(root)` twice in every delivery. Returns how many
/// events its queue gains in the third second.
fn measure_runaway_growth(create_syscall: fn(LocalName) -> Syscall) -> u64 {
    let mut client = Client::new(1);
    let module =
        client.engine.register_module(create_manifest(&["run"], &["run"], 1), move |guest, _| {
            guest.write_root(())?;
            (0..2).try_for_each(|_| guest.run_syscall(create_syscall(guest.root)).map(drop))?;
            Ok(Completion::Return(Value::null()))
        });
    let _: Spawned = from_value(&client.try_spawn(1, module, ()).unwrap());
    client.run_for(Duration::from_secs(2));
    let initial_length = client.get_statistics(1).queued_event_count;
    client.run_for(Duration::from_secs(1));
    client.get_statistics(1).queued_event_count - initial_length
}

#[test]
fn component_that_multiplies_its_timers_is_throttled() {
    let growth = measure_runaway_growth(|_| Syscall::SetTimer {
        delay_us: 0,
        handler: "run".into(),
        context: to_record(()),
    });
    assert!((1..=2100).contains(&growth), "growth={growth}");
}

#[test]
fn large_messages_count_toward_the_quota_by_their_size() {
    let growth = measure_runaway_growth(|target| Syscall::Send {
        target,
        method: "run".into(),
        arguments: Value { body: vec![0; 500_000], slots: Vec::new() },
        reply: ReplyMode::OneWay,
    });
    assert!((1..=10).contains(&growth), "growth={growth}");
}
