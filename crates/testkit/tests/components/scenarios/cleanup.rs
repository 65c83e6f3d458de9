//! The sweeper and reference counting free everything that is dead, and nothing else.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

#[test]
fn sweep_resumes_after_a_crash_a_second_upgrade_and_termination() {
    const CALL_COUNT: u32 = 600;
    let config = KernelConfig {
        sweep_step_row_count: 1,
        sweep_step_delay: Duration::from_millis(10),
        ..Default::default()
    };
    let mut cluster = TestCluster::with_config(2, config);
    let [hub, waiter]: [ProbeRef; 2] =
        [1, 2].map(|shard| cluster.spawn_in(shard, "test_probe", &()));
    let get_pending_count =
        |cluster: &mut TestCluster| cluster.inspect(hub).summary.pending_rejection_count;
    for incarnation in 1..=3 {
        let labels = incarnation * CALL_COUNT..(incarnation + 1) * CALL_COUNT;
        let mut actions: Vec<_> =
            labels.map(|label| Action::Call(label, hub, vec![Defer(label)])).collect();
        actions.push(TailCall(hub, (0..100).map(|key| IssueNames(key, hub)).collect()));
        cluster.call(waiter.run(actions)).unwrap();
        if incarnation < 3 {
            let rejection_count =
                cluster.upgrade_to_same_module(hub).unwrap().rejected_promise_count;
            assert!(rejection_count >= CALL_COUNT.into());
            let initial_count = get_pending_count(&mut cluster);
            cluster.run_until(|cluster| get_pending_count(cluster) + 100 < initial_count);
            cluster.crash_leader(1);
        }
    }
    assert!(get_pending_count(&mut cluster) > CALL_COUNT.into());
    cluster.terminate(hub);
    cluster.advance_time(Duration::from_secs(60));

    let mut observations = cluster.take_observations(waiter);
    observations.sort_by_key(|observation| observation.label);
    assert!(
        observations.iter().map(|observation| observation.label).eq(CALL_COUNT..4 * CALL_COUNT)
    );
    for Observation { label, mut outcomes, .. } in observations {
        match label / CALL_COUNT {
            3 => assert!(matches!(get_reason(outcomes.remove(0)), Reason::Terminated(_))),
            incarnation => assert_eq!(get_upgraded_incarnation(outcomes.remove(0)), incarnation),
        }
    }
    assert_eq!(cluster.get_statistics(1).pending_sweep_count, 0);
    assert_eq!(cluster.inspect(hub).tables, Default::default());
}

#[test]
fn tables_and_disk_use_return_to_their_baseline_after_300_upgrades() {
    // Each upgrade adds to the component's history, so the baseline has the same upgrades.
    let [baseline, actual] = [0, 3].map(|item_count| {
        let (mut cluster, [holder, owner]) = create_probes();
        // Leaving a reference tree uses the channel to its host, so the baseline needs that too.
        cluster.call(owner.run(vec![TailCall(holder, vec![])])).unwrap();
        for _ in 0..300 {
            for serial in 0..item_count {
                let import = cluster.call(owner.create_item(serial)).unwrap();
                let item =
                    cluster.call(holder.create_transient_item(serial, Some(import))).unwrap();
                cluster.run_actions(owner, [Hold(serial, encode_any(item))]);
                cluster.release_reference((import, item));
            }
            let report = cluster.upgrade_to_same_module(holder).unwrap();
            assert_eq!(report.abandoned_object_count, u64::from(item_count));
        }
        cluster.send(owner.run((0..item_count).map(Release).collect()));
        // A shard leaves a reference tree only after its pairs have closed.
        cluster.advance_time(Duration::from_secs(15));
        cluster.run_until_idle();
        let tables = [holder, owner].map(|probe| cluster.inspect(probe).tables);
        (
            tables,
            cluster.audit().row_count,
            cluster.get_stored_bytes(1) + cluster.get_stored_bytes(2),
        )
    });
    assert_eq!((actual.0, actual.1), (baseline.0, baseline.1));
    // Sequence numbers are variable-length integers.
    assert!(actual.2 <= baseline.2 + 64, "stored_bytes={}, baseline={}", actual.2, baseline.2);
}

#[test]
fn revoke_frees_cyclic_escrows_and_the_auditor_reports_the_cycle_left() {
    let mut cluster = TestCluster::new(2);
    let banks: [BankRef; 2] =
        [1, 2].map(|shard| cluster.spawn_in(shard, "test_bank", &arguments! { balance: 100 }));
    let open_cycle = |cluster: &mut TestCluster| {
        let first = cluster.call(banks[0].open_escrow(1, banks[1].into())).unwrap();
        let second = cluster.call(banks[1].open_escrow(1, first.into())).unwrap();
        cluster.call(first.set_counterparty(second.into())).unwrap();
        (first, second)
    };
    let get_tables = |cluster: &mut TestCluster| {
        cluster.run_until_idle();
        banks.map(|bank| cluster.inspect(bank).tables)
    };
    let baseline = get_tables(&mut cluster);
    let cycles: Vec<_> = (0..50).map(|_| open_cycle(&mut cluster)).collect();
    assert_eq!(
        get_tables(&mut cluster)[1].durable_object_count,
        baseline[1].durable_object_count + 50
    );
    cycles.iter().for_each(|(first, _)| cluster.send(first.close()));
    cluster.release_reference(cycles);
    assert_eq!(get_tables(&mut cluster), baseline);
    assert_eq!(cluster.audit().cycles, [""; 0]);

    let leaked_cycle = open_cycle(&mut cluster);
    cluster.release_reference(leaked_cycle);
    assert_ne!(get_tables(&mut cluster), baseline);
    assert!(!cluster.audit().cycles.is_empty());
}

fn run_audited_steps(cluster: &mut TestCluster, max_step_count: u32) {
    for _ in 0..max_step_count {
        if !cluster.run_step() {
            return;
        }
        assert_eq!(cluster.audit().mismatches, [""; 0]);
    }
}

#[test]
fn importers_drop_and_receive_an_object_again_while_its_owner_upgrades_or_exits() {
    for seed in 0..12 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, [owner, importers @ ..]) = create_probes::<4>();
        let baseline = cluster.inspect(owner).tables;
        let item = cluster.call(owner.create_item(7)).unwrap();
        cluster.run_actions(importers[0], [Hold(0, encode_any(item))]);
        cluster.release_reference(item);

        // Each holder passes the item on and drops it, so at times only a message holds it.
        let mut route = vec![0];
        (0..12).for_each(|hop| route.push((route[hop] + random.random_range(1..3)) % 3));
        let relay = route[1..].iter().rev().fold(vec![], |remaining_actions, &index| {
            vec![Share(0, importers[index]), Release(0), Send(importers[index], remaining_actions)]
        });
        cluster.send(importers[0].run(relay));
        for _ in 0..3 {
            let (source, destination) = (random.random_range(1..=4), random.random_range(1..=4));
            cluster.hold_link(source, destination);
            _ = cluster.start_probe_upgrade(owner, vec![]);
            run_audited_steps(&mut cluster, random.random_range(1..30));
            cluster.release_link(source, destination);
            cluster.crash_leader(random.random_range(1..=4));
        }
        let owner_exits = seed % 2 == 1;
        if owner_exits {
            cluster.send(owner.run(vec![Exit]));
        }
        run_audited_steps(&mut cluster, u32::MAX);

        let holder = importers[route[12]];
        let outcome = cluster.call(holder.run(vec![CallHeldItem(0), Release(0)]));
        run_audited_steps(&mut cluster, u32::MAX);
        if owner_exits {
            assert!(matches!(outcome.unwrap_err().get_chain().causes[..], [Reason::Terminated(_)]));
        } else {
            assert_eq!(outcome, Ok(encode_any(7)), "seed={seed}");
            assert_eq!(cluster.inspect(owner).tables, baseline, "seed={seed}");
        }
    }
}
