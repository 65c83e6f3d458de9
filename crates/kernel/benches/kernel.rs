//! The kernel alone, with native guests and in-memory state: `cargo bench -p vatwork-kernel [NAME]`.
//!
//! CPU times are real and include the driver and the guests. Latencies are in simulated rounds; in
//! each round, every shard runs one slice and commits, and every frame arrives.

#[path = "../tests/kernel/images/ledger.rs"]
mod ledger;
#[allow(dead_code)]
#[path = "../tests/kernel/support/mod.rs"]
mod support;

use std::time::{Duration, Instant};

use support::*;
use vatwork_abi::{codec::Slot, services::*};
use vatwork_kernel::KernelConfig;
use vatwork_types::session::SessionOperation;

#[global_allocator]
static ALLOCATOR: vatwork_allocator::Jemalloc = vatwork_allocator::Jemalloc;

fn main() {
    let benchmarks: [(&str, fn()); 5] = [
        ("call", measure_calls),
        ("sweep", measure_sweeps),
        ("storm", measure_storm),
        ("loop", measure_retry_loops),
        ("move", measure_moves),
    ];
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    for (name, run_benchmark) in benchmarks {
        if filter.as_ref().is_none_or(|filter| filter == name) {
            run_benchmark();
        }
    }
}

fn measure_calls() {
    const CALL_COUNT: u64 = 1_000_000;
    for (shard, component_count, batch_size) in
        [(1, 1, 1), (1, 1, 32), (1, 1000, 32), (2, 1000, 32)]
    {
        let mut client = Client::new(shard);
        let roots: Vec<_> =
            (0..component_count).map(|_| client.spawn_service(shard).root).collect();
        let mut targets = roots.iter().cycle();
        client.traffic = Traffic::default();
        client.get_shard(shard).state.read_count.set(0);
        let (start_time, mut discarded_end) = (Instant::now(), 0);
        for _ in 0..CALL_COUNT / batch_size {
            let settled = discarded_end..client.next_sequence.saturating_sub(4 * batch_size);
            discarded_end = settled.end;
            client.send_operation(SessionOperation::DiscardResults(vec![settled]));
            for target in targets.by_ref().take(batch_size as usize) {
                client.submit_command(create_call(*target, "add", 1));
            }
            client.run_round();
            client.responses.clear();
        }
        let Traffic { write_count, write_bytes, .. } = client.traffic;
        let totals = [
            start_time.elapsed().as_micros() as u64,
            write_count,
            write_bytes,
            client.get_shard(shard).state.read_count.get(),
        ];
        let [cpu_us, writes, bytes, reads] = totals.map(|total| total as f64 / CALL_COUNT as f64);
        println!(
            "call shards={shard} components={component_count} batch={batch_size}: \
             cpu_us={cpu_us:.2} writes={writes:.2} log_bytes={bytes:.0} reads={reads:.3}"
        );
    }
}

fn measure_sweeps() {
    for object_count in [3_000, 300_000, 3_000_000] {
        let mut client = Client::new(2);
        let (hub, module) = (client.spawn_service(2), client.service_module);
        for _ in 0..object_count / 3000 {
            client.call_method::<Vec<Slot>>(hub.root, "create", ("transient", 3000, ()));
            client.discard_all_results();
            client.responses.clear();
        }
        client.run_until_idle();
        client.traffic = Traffic::default();
        client.submit_command(create_call(hub.admin, UPGRADE, create_upgrade(module, ())));
        client.run_round();
        let start_time = Instant::now();
        client.run_round();
        let switch_time = start_time.elapsed();
        let round_count =
            client.run_until(|cluster| cluster.get_statistics(2).pending_sweep_count == 0);
        let sweep_time = start_time.elapsed() - switch_time;
        client.run_until_idle();
        println!(
            "sweep objects={object_count}: switch_cpu={switch_time:.0?} sweep_cpu={sweep_time:.0?} \
             rounds={round_count} log_bytes={}",
            client.traffic.write_bytes
        );
    }
}

/// 5,000 waiters in 200 shards have 200,000 promises that one hub decides.
fn measure_storm() {
    let mut client = Client::new(201);
    let (hub, module) = (client.spawn_service(1), client.service_module);
    for index in 0..5000 {
        let waiter = client.spawn_service(2 + index % 200).root;
        client.call_method::<()>(
            waiter,
            "call_many",
            Calls { target: hub.root, method: "subscribe".into(), count: 40, retry_count: 1 },
        );
    }
    client.run_until_idle();
    client.traffic = Traffic::default();
    let start_time = client.now.monotonic;
    client.call_method::<UpgradeReport>(hub.admin, UPGRADE, create_upgrade(module, ()));
    let (mut max_latency, mut max_queue_length) = (0, 0);
    while client.get_statistics(1).retry_count < 200_000 {
        let request_id = client.submit_command(create_call(hub.root, "add", 1));
        max_latency = max_latency
            .max(client.run_until(|cluster| cluster.find_final_response(request_id).is_some()));
        max_queue_length = max_queue_length.max(client.get_statistics(1).queued_event_count);
    }
    let round_count = client.now.monotonic.duration_since(start_time).as_millis();
    println!(
        "rounds={round_count} max_call_rounds={max_latency} max_queue_length={max_queue_length} \
         frames={} commits={}",
        client.traffic.frame_count, client.traffic.commit_count
    );
}

/// One caller answers each rejection with `retry_count` calls, for 20,000 rounds.
fn measure_retry_loops() {
    let defaults = KernelConfig::default();
    for retry_count in [1, 2] {
        for has_backoff in [false, true] {
            let max_rejection_backoff = defaults.max_rejection_backoff * u32::from(has_backoff);
            let mut client =
                Client::with_config(2, KernelConfig { max_rejection_backoff, ..defaults.clone() });
            let [caller, target] = [1, 2].map(|shard| client.spawn_service(shard).root);
            client.call_method::<()>(
                caller,
                "call_many",
                Calls { target, method: "fail".into(), count: 1, retry_count },
            );
            client.run_for(Duration::from_secs(20));
            println!(
                "loop retry_count={retry_count} backoff={has_backoff}: \
                 calls={} watchers={}",
                client.get_statistics(2).message_count,
                client.inspect_owner(caller).tables.watcher_count
            );
        }
    }
}

/// The times leave out the in-memory commits. They are those of the third move, so the module is present.
fn measure_moves() {
    let cases = [
        ("elements", 8, 16),
        ("elements", 8192, 16),
        ("elements", 32_768, 16),
        ("elements", 1024, 1000),
        ("elements", 16, 65_000),
        ("objects", 4096, 0),
        ("imports", 4096, 0),
        ("timers", 4096, 0),
        ("watchers", 4096, 0),
        ("resolvers", 4096, 0),
        ("messages", 4096, 0),
        ("elements", 819_200, 16),
        ("elements", 102_400, 1000),
    ];
    for (kind, count, byte_count) in cases {
        let mut client = Client::new(3);
        let module = ledger::register_ledger(&mut client);
        let [subject, peer]: [Spawned; 2] =
            [2, 1].map(|shard| from_value(&client.try_spawn(shard, module, ()).unwrap()));
        let batch_size = count.min(256);
        if kind == "messages" {
            client.call_method::<()>(subject.admin, SUSPEND, ());
        }
        for _ in 0..count / batch_size {
            add_rows(&mut client, [subject.root, peer.root], kind, batch_size, byte_count);
            client.discard_all_results();
        }
        let (mut times, mut round_count) = ([Duration::ZERO; 4], 0);
        for shard in [3, 2, 3] {
            client.run_for(Duration::from_millis(200));
            let request_id = client.submit_move(subject.admin, shard, 600_000);
            (client.traffic, times, round_count) = Default::default();
            while client.find_final_response(request_id).is_none() {
                run_timed_round(&mut client, &mut times);
                round_count += 1;
            }
            client.wait_for_move(request_id).unwrap();
        }
        println!(
            "move {kind}={count} record_bytes={byte_count}: export_cpu={:.1?} import_cpu={:.1?} \
             rounds={round_count} log_bytes={}",
            times[2], times[3], client.traffic.write_bytes
        );
    }
}

fn add_rows(
    client: &mut Client,
    [subject, peer]: [Slot; 2],
    kind: &str,
    count: usize,
    byte_count: usize,
) {
    match kind {
        "elements" => client.call_method(subject, "fill", (count, byte_count)),
        "objects" => drop(client.call_method::<Vec<Slot>>(subject, "chain", count)),
        "imports" => {
            let objects: Vec<Slot> = client.call_method(peer, "chain", count);
            client.call_method(subject, "keep", objects)
        }
        "timers" => client.call_method(subject, "set_timers", vec![1_u64 << 40; count]),
        "messages" => client.call_method(peer, "send_notes", (subject, 0, count)),
        _ => {
            let [caller, target] =
                if kind == "watchers" { [subject, peer] } else { [peer, subject] };
            let calls =
                Calls { target, method: "subscribe".into(), count: count as u64, retry_count: 0 };
            client.call_method(caller, "call_many", calls)
        }
    }
}

/// Adds each shard's CPU time to the element of `times` with its number.
fn run_timed_round(cluster: &mut Cluster, times: &mut [Duration]) {
    for frame in std::mem::take(&mut cluster.frames) {
        let (start_time, shard) = (Instant::now(), frame.1);
        cluster.deliver_frame(frame);
        times[shard as usize] += start_time.elapsed();
    }
    for (shard, time) in (0..).zip(times).skip(1) {
        let start_time = Instant::now();
        cluster.run_slice(shard);
        *time += start_time.elapsed();
        while cluster.commit_batch(shard) {}
    }
    cluster.advance_time(ROUND_TIME);
}
