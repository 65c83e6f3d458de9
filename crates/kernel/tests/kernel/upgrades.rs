//! Spawning, switching versions, sweeping and migrating.

use std::time::Duration;

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::{inspect::*, module_chunks::CHUNK_BYTES, session::*};

use crate::{garbage_collection::release_and_audit, support::*};

fn get_service_error(outcome: Outcome) -> ServiceError {
    match outcome.unwrap_err().reason {
        Reason::Failed { error } => from_value(&error),
        reason => panic!("expected a service error, not {reason:?}"),
    }
}

#[test]
fn switch_reads_and_writes_the_same_at_any_table_size() {
    let costs = [3, 3000].map(|count| {
        let mut client = Client::new(2);
        let (hub, waiter, module) =
            (client.spawn_service(1), client.spawn_service(2).root, client.service_module);
        client.call_method::<Vec<Slot>>(hub.root, "create", ("transient", count, ()));
        client.call_method::<()>(
            waiter,
            "call_many",
            Calls { target: hub.root, method: "subscribe".into(), count, retry_count: 0 },
        );
        client.run_until_idle();
        client.restart_leader(1);
        client.call_method::<u64>(hub.root, "add", 0);
        client.traffic = Traffic::default();
        client.get_shard(1).state.read_count.set(0);

        let report: UpgradeReport =
            client.call_method(hub.admin, UPGRADE, create_upgrade(module, ()));
        assert_eq!((report.abandoned_object_count, report.rejected_promise_count), (count, count));
        assert_eq!(client.traffic.commit_count, 1);
        (client.traffic.write_count, client.get_shard(1).state.read_count.get())
    });
    assert_eq!(costs[0], costs[1]);
}

#[test]
fn sweep_survives_crashes_changes_no_outcome_and_frees_everything() {
    let config = KernelConfig {
        sweep_step_row_count: 200,
        sweep_step_delay: ROUND_TIME,
        ..KernelConfig::default()
    };
    let mut client = Client::with_config(2, config);
    let (hub, other, module) =
        (client.spawn_service(2), client.spawn_service(1).root, client.service_module);
    let initial = release_and_audit(&mut client, &[]);
    let imported: Vec<Slot> = client.call_method(other, "create", ("durable", 1, ()));
    let objects: Vec<Slot> =
        client.call_method(hub.root, "create", ("transient", 4000, imported[0]));
    release_and_audit(&mut client, &imported);

    client.call_method::<UpgradeReport>(hub.admin, UPGRADE, create_upgrade(module, ()));
    assert!(client.inspect_owner(hub.root).summary.pending_cleanup_count > 0);
    for index in (0..4000).step_by(500) {
        client.restart_leader(2);
        let reason = client.try_call(objects[3999 - index], "add", 1).unwrap_err().reason;
        assert!(matches!(reason, Reason::Abandoned { incarnation: 1, .. }), "{reason:?}");
        client.audit_state();
    }
    let rejection = client.try_call(objects[0], "add", 1).unwrap_err();
    assert_eq!(client.inspect_owner(hub.root).summary.pending_cleanup_count, 0);
    release_and_audit(&mut client, &[Slot(rejection.reason.get_slots()[0])]);
    assert_eq!(client.inspect_owner(other).tables.durable_object_count, 1);
    assert_eq!(release_and_audit(&mut client, &objects), initial);
}

#[test]
fn refused_spawns_and_upgrades_name_the_cause_and_leave_no_rows() {
    let mut client = Client::new(1);
    let (component, module) = (client.spawn_service(1), client.service_module);
    let trapping = client
        .engine
        .register_module(create_service_manifest(1), |_, _| Err(Interrupt::Trap("broken".into())));
    let incompatible = client.engine.register_module(create_manifest(&[], &[], 1), run_service);
    // Each attempt imports the `Spawner`, and the second import adds a row to the session.
    client.run_operation(SessionOperation::Import(Capability::Spawner));
    let (unknown, initial) = (ModuleHash([7; 32]), release_and_audit(&mut client, &[]));

    let failed = ServiceError::StartFailed { message: "trapped: broken".into() };
    for (module, error) in
        [(trapping, failed), (unknown, ServiceError::UnknownModule { module: unknown })]
    {
        assert_eq!(get_service_error(client.try_spawn(1, module, ())), error);
        assert_eq!(
            get_service_error(client.try_call(
                component.admin,
                UPGRADE,
                create_upgrade(module, ())
            )),
            error
        );
    }
    assert_eq!(
        get_service_error(client.try_spawn(9, module, ())),
        ServiceError::UnknownShard { shard: 9 }
    );
    let error = get_service_error(client.try_call(
        component.admin,
        UPGRADE,
        create_upgrade(incompatible, ()),
    ));
    assert!(matches!(error, ServiceError::Incompatible { .. }), "{error:?}");

    let details = client.inspect_owner(component.root);
    let failure_count = details.history.iter().filter(|record| record.failure.is_some()).count();
    assert_eq!((details.summary.incarnation, failure_count), (1, 3));
    assert_eq!(release_and_audit(&mut client, &[]), initial);
}

#[test]
fn caller_in_another_shard_is_answered_however_much_the_manifests_differ() {
    for (field_count, name_bytes) in [(1, limits::MAX_BODY_BYTES), (20_000, 1)] {
        for is_optional in [true, false] {
            let mut client = Client::new(2);
            let (admin, mut manifest) = (client.spawn_service(2).admin, create_service_manifest(1));
            manifest.kinds[0].methods[0].parameters.extend((0..field_count).map(|index| {
                let name = format!("{}{index}", "x".repeat(name_bytes));
                FieldSpec { name, type_name: "u64".into(), is_optional }
            }));
            let module = client.engine.register_module(manifest, run_service);
            let outcome = client.try_call(admin, UPGRADE, create_upgrade(module, ()));
            assert_eq!(outcome.is_ok(), is_optional);
            assert_eq!(client.get_statistics(1).refused_item_count, 0);
        }
    }
}

#[test]
fn dry_run_leaves_only_its_module_and_the_next_one_needs_no_registry() {
    let mut client = Client::new(1);
    let component = client.spawn_service(1);
    let module = client.engine.register_module(create_service_manifest(1), run_service);
    let mut expected = release_and_audit(&mut client, &[]);
    expected.table_row_counts.extend([("module_uses", 2), ("module_chunks", 2)]);
    expected.row_count += 2;

    let mut dry_run = create_upgrade(module, ());
    dry_run.options.dry_run = true;
    for changes_leader in [false, true, false] {
        assert!(client.try_call(component.admin, UPGRADE, &dry_run).is_ok());
        client.is_registry_down = true;
        if changes_leader {
            client.restart_leader(1);
        }
        assert_eq!(release_and_audit(&mut client, &[]), expected);
    }
}

#[test]
fn old_version_serves_until_the_new_module_is_ready_and_a_slow_start_is_measured() {
    check_slow_start(10, 3);
    check_slow_start(29, 9);
}

fn check_slow_start(yield_count: u32, expected_round_count: u32) {
    let mut client = Client::new(1);
    let component = client.spawn_service(1);
    let module = client.engine.register_module(create_service_manifest(1), move |guest, event| {
        if let Event::Start { .. } = event {
            (0..yield_count).try_for_each(|_| guest.yield_thread())?;
        }
        Ok(Completion::Return(to_value(99)))
    });
    client.submit_command(create_call(component.admin, UPGRADE, create_upgrade(module, ())));
    assert_eq!(client.call_method::<u64>(component.root, "add", 1), 1);
    client.run_for(Duration::from_millis(6));
    assert_eq!(client.call_method::<u64>(component.root, "add", 1), 99);
    let pause =
        Duration::from_micros(client.inspect_owner(component.root).history[1].pause_us.unwrap());
    assert_eq!(pause, expected_round_count * ROUND_TIME);

    let rollback = UpgradeArguments { module: None, ..create_upgrade(module, ()) };
    let report: UpgradeReport = client.call_method(component.admin, UPGRADE, rollback);
    assert_eq!((report.module, report.incarnation), (client.service_module, 3));
    assert_eq!(client.call_method::<u64>(component.root, "add", 1), 2);
}

#[test]
fn dry_run_and_queries_report_what_an_upgrade_would_end() {
    let mut client = Client::new(1);
    let (hub, waiter, module) =
        (client.spawn_service(1), client.spawn_service(1).root, client.service_module);
    let objects: Vec<Slot> = client.call_method(hub.root, "create", ("transient", 3, ()));
    client.call_method::<()>(waiter, "keep", &objects);
    client.call_method::<()>(
        waiter,
        "call_many",
        Calls { target: hub.root, method: "subscribe".into(), count: 2, retry_count: 0 },
    );
    let initial = release_and_audit(&mut client, &objects);

    let options = UpgradeOptions { dry_run: true, ..Default::default() };
    let report: UpgradeReport = client.call_method(
        hub.admin,
        UPGRADE,
        UpgradeArguments { options, ..create_upgrade(module, ()) },
    );
    assert_eq!((report.abandoned_object_count, report.rejected_promise_count), (3, 2));
    assert_eq!(release_and_audit(&mut client, &[]), initial);

    let [hub_id, waiter_id] =
        [hub.root, waiter].map(|root| client.inspect_owner(root).summary.component);
    let holders =
        TransientHolders { reference_counts: [(waiter_id.to_string(), 3)].into(), cursor: None };
    let report = client.query_owner(hub.root, |owner| Query::TransientHolders {
        owner,
        incarnation: 1,
        cursor: None,
    });
    assert_eq!(report, Report::TransientHolders(holders));
    let report = client.query_owner(hub.root, |component| Query::DecidedPromises {
        component,
        after: None,
        limit: 10,
    });
    let Report::DecidedPromises(decided) = report else { panic!("{report:?}") };
    let report = client.query_owner(waiter, |component| Query::Watchers {
        component,
        after: None,
        limit: 10,
    });
    let Report::Watchers(watchers) = report else { panic!("{report:?}") };
    assert_eq!((decided.len(), &decided[1].creator), (2, &waiter_id.to_string()));
    let expected = AwaitedPromise {
        promise: decided[1].promise.clone(),
        callee: Some(hub_id),
        is_settled: false,
    };
    assert_eq!(watchers[1].promises, [expected]);
}

#[test]
fn background_migration_lets_a_later_version_drop_the_old_schema() {
    let mut client = Client::new(2);
    let Spawned { root, admin } = client.spawn_service(2);
    let objects: Vec<Slot> = client.call_method(root, "create", ("durable", 300, ()));
    client.call_method::<()>(root, "keep", &objects);
    client.call_method::<()>(root, "set_timers", vec![1u64 << 40; 5]);
    let mut manifest = create_service_manifest(2);
    let migrating = client.engine.register_module(manifest.clone(), run_service);
    let kinds = manifest.kinds.iter_mut().map(|kind| &mut kind.schema);
    kinds
        .chain(&mut manifest.handlers)
        .chain(&mut manifest.entry_schemas)
        .for_each(|schema| schema.oldest_version = 2);
    let strict = create_upgrade(client.engine.register_module(manifest, run_service), ());

    client.call_method::<UpgradeReport>(admin, UPGRADE, create_upgrade(migrating, ()));
    assert!(matches!(
        get_service_error(client.try_call(admin, UPGRADE, &strict)),
        ServiceError::Incompatible { .. }
    ));
    let request_id = client.submit_command(create_call(admin, MIGRATE, ()));
    client.call_method::<()>(root, "log", 1);
    client.restart_leader(2);
    let expected = vatwork_types::request::Response::Settled(Ok(to_value(1 + 300 + 300 + 5)));
    assert_eq!(client.wait_for_response(request_id), expected);
    assert_eq!(client.call_method::<UpgradeReport>(admin, UPGRADE, strict).incarnation, 3);
    client.audit_state();
}

#[test]
fn module_is_not_stored_for_a_component_that_exited_while_it_compiled() {
    let mut client = Client::new(1);
    let Spawned { root, admin } = client.spawn_service(1);
    let module = client.engine.register_module(create_service_manifest(1), run_service);
    client.submit_command(create_call(admin, UPGRADE, create_upgrade(module, ())));
    client.call_method::<()>(root, "flood_and_exit", (root, 0));
    client.run_until_idle();
    // The module that it ran is retained.
    assert_eq!(client.audit_state().table_row_counts["module_chunks"], 1);
}

#[test]
fn large_module_takes_a_commit_for_each_chunk_and_survives_a_failover_after_any() {
    for (module_bytes, failover_round) in [3 * CHUNK_BYTES, 3 * CHUNK_BYTES + 1]
        .into_iter()
        .flat_map(|module_bytes| (1..10).map(move |round| (module_bytes, round)))
    {
        let mut client = Client::new(1);
        let Spawned { root, admin } = client.spawn_service(1);
        client.engine.min_module_bytes.set(module_bytes);
        let module = client.engine.register_module(create_service_manifest(1), run_service);
        client.submit_command(create_call(admin, UPGRADE, create_upgrade(module, ())));
        for round in 0..30 {
            // The second leader has to compile from the chunks, whose hash the engine checks.
            if round == failover_round || round == 25 {
                client.restart_leader(1);
            }
            let written_bytes = client.traffic.write_bytes;
            client.run_round();
            assert!(client.traffic.write_bytes - written_bytes < CHUNK_BYTES as u64 + 4096);
        }
        assert_eq!(client.call_method::<u64>(root, "add", 1), 1);
        assert_eq!(client.inspect_owner(root).history[1].module, module);
        assert_eq!(client.audit_state().table_row_counts["module_chunks"], 1 + 4);
    }
}

#[test]
fn failed_upgrades_evict_neither_a_start_nor_a_cancellation_from_the_history() {
    let mut client = Client::new(1);
    let Spawned { root, admin } = client.spawn_service(1);
    let upgrade = create_upgrade(client.service_module, ());
    client.try_call(admin, UPGRADE, &upgrade).unwrap();
    client.call_method::<()>(admin, CANCEL_UPGRADE, KeyArguments { key: "late".into() });
    let incompatible = client.engine.register_module(create_manifest(&[], &[], 2), run_service);
    for _ in 0..200 {
        client.try_call(admin, UPGRADE, create_upgrade(incompatible, ())).unwrap_err();
    }
    let details = client.inspect_owner(root);
    assert_eq!(details.history.len(), 128);
    assert!(details.find_start(2).is_some());
    let outcome =
        client.try_call(admin, UPGRADE, UpgradeArguments { key: Some("late".into()), ..upgrade });
    assert_eq!(get_service_error(outcome), ServiceError::Cancelled);
}
