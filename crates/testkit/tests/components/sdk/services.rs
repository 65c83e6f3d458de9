//! The typed clients of `Spawner` and `Admin`.

use crate::support::*;

#[test]
fn spawn_reports_an_init_error_or_returns_the_root_and_the_admin() {
    let mut cluster = TestCluster::new(2);
    let (spawner, module) = (cluster.get_spawner(), cluster.upload_module("test_bank"));
    let labels = [("desk".into(), "rates".into())].into();
    let options = SpawnOptions { labels, placement: Placement::Shard(2) };
    let [refused, spawned] = [0, 5].map(|balance| {
        cluster.call(spawner.spawn::<BankRef>(
            module,
            &arguments! { balance: balance },
            options.clone(),
        ))
    });
    let error: ServiceError = refused.unwrap_err().get_error().unwrap();
    assert_contains(error, "balance must be positive");
    let Spawned { root, admin } = spawned.unwrap();
    assert_eq!(
        (cluster.get_shard(root), cluster.inspect(root).summary.labels),
        (2, options.labels)
    );
    let overdraft = cluster.call(root.open_escrow(6, root.into())).unwrap_err();
    assert_eq!(overdraft.get_error(), Some(BankError::InsufficientFunds { balance: 5 }));
    cluster.call(admin.terminate("closed")).unwrap();
    assert!(matches!(get_reason(cluster.call(root.get_balance())), Reason::Terminated(_)));
}

#[test]
fn spawn_near_a_reference_uses_its_shard() {
    let mut cluster = TestCluster::new(3);
    let (spawner, module) = (cluster.get_spawner(), cluster.upload_module("counter_v1"));
    for shard in [3, 3, 1] {
        let neighbor: CounterRef = cluster.spawn_in(shard, "counter_v1", &());
        let options =
            SpawnOptions { placement: Placement::Near(neighbor.into()), ..Default::default() };
        let spawned = cluster.call(spawner.spawn::<CounterRef>(module, &(), options)).unwrap();
        assert_eq!(cluster.get_shard(spawned.root), shard);
    }
}

#[test]
fn admin_suspends_resumes_redelivers_and_rolls_back() {
    let mut cluster = TestCluster::new(1);
    let counter: CounterRef = cluster.spawn("counter_v1", &());
    let admin = cluster.get_admin(counter);
    cluster.call(admin.suspend()).unwrap();
    cluster.send(counter.reset());
    cluster.send(counter.reset());
    let held_call = cluster.start_call(counter.increment(2));
    cluster.run_until_idle();
    assert_eq!(cluster.poll_outcome(held_call), None);
    cluster.call(admin.resume()).unwrap();
    assert_eq!(cluster.wait_for_outcome(held_call), Ok(2));

    let upgrade = cluster.upgrade(counter, "counter_v2").unwrap();
    let [first, second] = cluster.get_dead_letters(counter).try_into().unwrap();
    cluster.call(admin.redeliver_dead_letter(first.sequence)).unwrap();
    cluster.call(admin.discard_dead_letter(second.sequence)).unwrap();
    cluster.run_until_idle();
    assert_eq!((cluster.call(counter.get()), cluster.get_dead_letters(counter)), (Ok(0), vec![]));

    let options = UpgradeOptions { allow_removed_methods: true, ..Default::default() };
    let rollback = cluster.call(admin.rollback(&(), options)).unwrap();
    assert_eq!((rollback.module, rollback.incarnation), (upgrade.previous_module, 3));
}
