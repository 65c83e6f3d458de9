//! What rollouts need from a shard: counts by method, module tags, and shadow runs.

use std::time::Duration;

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_types::{
    TokenId,
    inspect::*,
    request::{Principal, RequestError, Response, ShardRequest},
    rollout::{ShadowFinding, ShadowOutcome},
};

use crate::support::*;

/// Differs from the service in five methods.
fn register_changed_module(client: &mut Client) -> ModuleHash {
    client.engine.register_module(create_service_manifest(1), |guest, mut event| {
        if let Event::Message { method, arguments, .. } = &mut event {
            match method.as_str() {
                "add" => *arguments = to_value(from_value::<u64>(arguments) + 1),
                "echo" => *method = "fail".into(),
                "identify" => *method = "trap".into(),
                "log" => guest.consume_fuel(20_000_000)?,
                "fail" => *method = "echo".into(),
                _ => {}
            }
        }
        run_service(guest, event)
    })
}

fn renew_shadow(client: &mut Client, root: Slot, module: ModuleHash, token: TokenId) -> Response {
    let query = Query::Shadows { run: 1, targets: vec![(client.identify_owner(root), module)] };
    let request_id =
        client.send_request(2, Principal { token, ..OPERATOR }, ShardRequest::Inspect(query));
    client.wait_for_response(request_id)
}

fn list_findings(client: &mut Client, root: Slot, module: ModuleHash) -> Vec<ShadowFinding> {
    let Response::Report(report) = renew_shadow(client, root, module, TokenId::ROLLOUT_DRIVER)
    else {
        panic!("the query was refused")
    };
    let Report::Shadows(mut lookups) = *report else { panic!("{report:?}") };
    let Some(Lookup::Found(findings)) = lookups.pop() else { panic!("{lookups:?}") };
    findings
}

#[test]
fn shadow_run_reports_differences_and_changes_no_result_name_or_row() {
    let [(plain_run, no_findings), (shadow_run, findings)] = [false, true].map(|is_sampled| {
        let mut client = Client::new(2);
        let (component, module) = (client.spawn_service(2), register_changed_module(&mut client));
        let options = UpgradeOptions { dry_run: true, ..UpgradeOptions::default() };
        let dry_run = UpgradeArguments { options, ..create_upgrade(module, ()) };
        client.call_method::<UpgradeReport>(component.admin, UPGRADE, dry_run);
        // Both runs send one query, so that they take the same time.
        let token = if is_sampled { TokenId::ROLLOUT_DRIVER } else { OPERATOR.token };
        let response = renew_shadow(&mut client, component.root, module, token);
        assert_eq!(
            matches!(response, Response::Refused(RequestError::PermissionDenied { .. })),
            !is_sampled
        );

        client.traffic = Traffic::default();
        let mut outcomes = Vec::new();
        for method in ["add", "echo", "fail", "identify", "log", "trap", "add"] {
            outcomes.push(client.try_call(component.root, method, 3));
            client.run_for(Duration::from_millis(200));
        }
        // A session's name for an object is derived from its owner's name.
        outcomes.push(client.try_call(component.root, "create", ("durable", 2, ())));
        client.run_for(Duration::from_millis(200));
        client.audit_state();
        let written = (client.traffic.write_count, client.traffic.write_bytes);
        ((outcomes, written), list_findings(&mut client, component.root, module))
    });
    assert_eq!((shadow_run, no_findings), (plain_run, Vec::new()));
    let findings = findings
        .iter()
        .map(|finding| (finding.method.split_once('.').unwrap().1, finding.outcome, finding.count));
    let expected = [
        ("identify", ShadowOutcome::NewTrap, 1),
        ("echo", ShadowOutcome::NewError, 1),
        ("fail", ShadowOutcome::NewSuccess, 1),
        ("add", ShadowOutcome::OtherResult, 2),
        ("log", ShadowOutcome::TooSlow, 1),
        ("create", ShadowOutcome::Same, 1),
        ("trap", ShadowOutcome::Same, 1),
    ];
    assert_eq!(Vec::from_iter(findings), expected);
}

#[test]
fn methods_are_counted_for_the_current_and_the_previous_incarnation() {
    let mut client = Client::new(2);
    let (component, module) = (client.spawn_service(2), register_changed_module(&mut client));
    let call_methods = |client: &mut Client| {
        ["echo", "echo", "log"]
            .into_iter()
            .for_each(|method| _ = client.try_call(component.root, method, 0));
    };
    call_methods(&mut client);
    client.call_method::<UpgradeReport>(component.admin, UPGRADE, create_upgrade(module, ()));
    call_methods(&mut client);
    let create_query =
        |component| Query::TargetStates { targets: vec![(component, 2)], includes_methods: true };
    let Report::TargetStates(lookups) = client.query_owner(component.root, create_query) else {
        panic!()
    };
    let [Lookup::Found(TargetState { methods, .. })] = &lookups[..] else { panic!("{lookups:?}") };
    let summaries =
        [&methods.previous_incarnation, &methods.current_incarnation].map(|methods| {
            Vec::from_iter(methods.values().map(|counts| {
                (counts.delivery_count, counts.failure_count, counts.cpu_ns / 1_000_000)
            }))
        });
    assert_eq!(summaries, [[(2, 0, 0), (1, 0, 0)], [(2, 2, 0), (1, 0, 10)]]);
}

#[test]
fn spawn_with_a_tag_needs_neither_the_control_group_nor_another_shard() {
    let mut client = Client::new(3);
    let (tag, module) = (ModuleHash::from_tag("service").unwrap(), client.service_module);
    client.spawn_service(2);
    assert!(client.try_spawn(2, tag, ()).is_err());
    client.get_shard(2).kernel.set_module_tags(&[("service".to_owned(), module)].into());
    client.is_registry_down = true;
    client.broken_links.extend([(1, 3), (3, 1), (2, 3), (3, 2)]);
    let Spawned { root, .. } = from_value(&client.try_spawn(2, tag, ()).unwrap());
    assert_eq!(client.inspect_owner(root).summary.module, module);
}

/// Runs `methods` in one burst, and returns the findings for a module whose `change_event` precedes the service: each
/// one's method, outcome and `has_uncompared_state`.
fn shadow_burst(
    manifest: Manifest,
    change_event: fn(&mut Guest, &mut Event) -> GuestResult<()>,
    methods: &[(&str, u64)],
) -> Vec<(String, ShadowOutcome, bool)> {
    let mut client = Client::new(2);
    let component = client.spawn_service(2);
    let module = client.engine.register_module(manifest, move |guest, mut event| {
        change_event(guest, &mut event)?;
        run_service(guest, event)
    });
    let options = UpgradeOptions { dry_run: true, ..UpgradeOptions::default() };
    let dry_run = UpgradeArguments { options, ..create_upgrade(module, ()) };
    client.call_method::<UpgradeReport>(component.admin, UPGRADE, dry_run);
    list_findings(&mut client, component.root, module);
    for &(method, argument) in methods {
        match method {
            "set_timers" => client.try_call(component.root, method, [argument]).unwrap(),
            _ => client.try_call(component.root, method, argument).unwrap(),
        };
    }
    let findings = list_findings(&mut client, component.root, module).into_iter();
    let get_name = |method: &str| method.rsplit('.').next().unwrap().to_owned();
    findings
        .map(|finding| (get_name(&finding.method), finding.outcome, finding.has_uncompared_state))
        .collect()
}

/// Makes `add` store another total than it returns.
fn store_wrong_total(guest: &mut Guest, event: &mut Event) -> GuestResult<()> {
    if let Event::Message { method, arguments, .. } = event.clone()
        && method == "add"
    {
        let mut wrong_event = event.clone();
        let Event::Message { arguments: wrong_arguments, .. } = &mut wrong_event else { panic!() };
        *wrong_arguments = to_value(100 * from_value::<u64>(&arguments));
        run_service(guest, wrong_event)?;
        let Event::Message { method, .. } = event else { panic!() };
        *method = "echo".into();
    }
    Ok(())
}

#[test]
fn shadow_run_compares_the_stored_values_of_each_unchanged_type() {
    let mut added_method = create_service_manifest(1);
    let method = MethodSpec { name: "added".into(), ..added_method.kinds[0].methods[0].clone() };
    added_method.kinds[0].methods.push(method);
    let mut changed_handler = create_service_manifest(1);
    changed_handler.handlers[0].version += 1;
    for (manifest, expected) in [
        (added_method, ShadowOutcome::OtherState),
        (changed_handler, ShadowOutcome::OtherState),
        (create_service_manifest(2), ShadowOutcome::Same),
    ] {
        let findings = shadow_burst(manifest, store_wrong_total, &[("add", 3)]);
        assert_eq!(findings, [("add".to_owned(), expected, expected == ShadowOutcome::Same)]);
    }
}

#[test]
fn shadow_run_compares_timers_and_their_contexts() {
    let change_delay = |_: &mut Guest, event: &mut Event| {
        if let Event::Message { arguments, .. } = event {
            *arguments = to_value([7_000_000]);
        }
        Ok(())
    };
    let change_context = |guest: &mut Guest, event: &mut Event| {
        if let Event::Message { arguments, .. } = event {
            *arguments = to_value([0; 0]);
            let (handler, context) = ("fired".into(), to_record(1));
            guest.run_syscall(Syscall::SetTimer { delay_us: 5_000_000, handler, context })?;
        }
        Ok(())
    };
    let calls = [("set_timers", 5_000_000)];
    let findings = shadow_burst(create_service_manifest(1), change_delay, &calls);
    assert_eq!(findings, [("set_timers".to_owned(), ShadowOutcome::OtherMessages, false)]);
    let findings = shadow_burst(create_service_manifest(1), change_context, &calls);
    assert_eq!(findings, [("set_timers".to_owned(), ShadowOutcome::OtherState, false)]);
}

#[test]
fn shadow_run_compares_contexts_although_the_new_version_creates_another_collection() {
    let create_collection = |guest: &mut Guest, _: &mut Event| {
        let durability = Durability::Durable;
        guest.obtain_name(Syscall::CreateCollection { durability, schema: None }).map(drop)
    };
    let calls = [("set_timers", 5_000_000)];
    let findings = shadow_burst(create_service_manifest(1), create_collection, &calls);
    assert_eq!(findings, [("set_timers".to_owned(), ShadowOutcome::Same, false)]);
}

#[test]
fn shadow_run_samples_a_method_that_follows_an_expensive_sample() {
    let change_event = |guest: &mut Guest, event: &mut Event| match event {
        Event::Message { method, .. } if method == "echo" => guest.consume_fuel(20_000_000),
        _ => store_wrong_total(guest, event),
    };
    let findings =
        shadow_burst(create_service_manifest(1), change_event, &[("echo", 1), ("add", 3)]);
    assert_eq!(findings[0], ("add".to_owned(), ShadowOutcome::OtherState, false));
}

#[test]
fn shadow_run_reports_the_deliveries_that_it_cannot_compare() {
    let mut client = Client::new(2);
    let old_module = register_changed_module(&mut client);
    let component: Spawned = from_value(&client.try_spawn(2, old_module, ()).unwrap());
    let mut manifest = create_service_manifest(1);
    manifest.handlers.retain(|handler| handler.name != "fired");
    let module = client.engine.register_module(manifest, run_service);
    let options = UpgradeOptions { dry_run: true, ..UpgradeOptions::default() };
    let dry_run = UpgradeArguments { options, ..create_upgrade(module, ()) };
    client.call_method::<UpgradeReport>(component.admin, UPGRADE, dry_run);
    list_findings(&mut client, component.root, module);

    // The old `log` takes several slices, and the new module lacks the timer's handler.
    client.try_call(component.root, "log", 3).unwrap();
    client.try_call(component.root, "set_timers", [60_000_000]).unwrap();
    client.try_call(component.root, "add", 3).unwrap();
    let findings = list_findings(&mut client, component.root, module);
    let skips = findings.iter().filter(|finding| finding.outcome == ShadowOutcome::NotSampled);
    let methods = skips.map(|finding| finding.method.split_once('.').unwrap().1);
    assert_eq!(Vec::from_iter(methods), ["add", "log"]);
}

#[test]
fn shadow_run_learns_that_it_is_replaced_or_that_its_module_is_missing() {
    let mut client = Client::new(2);
    let (component, module) = (client.spawn_service(2), client.service_module);
    let id = client.identify_owner(component.root);
    assert_eq!(list_findings(&mut client, component.root, module), []);
    let expected = [ShadowFinding::from_unsampled_component(id)];
    assert_eq!(list_findings(&mut client, component.root, ModuleHash([9; 32])), expected);

    let query = ShardRequest::Inspect(Query::Shadows { run: 2, targets: vec![(id, module)] });
    let request_id =
        client.send_request(2, Principal { token: TokenId::ROLLOUT_DRIVER, ..OPERATOR }, query);
    client.wait_for_response(request_id);
    assert_eq!(list_findings(&mut client, component.root, module), expected);
}

#[test]
fn dropped_resolver_and_removed_method_count_as_failures() {
    let mut client = Client::new(2);
    let component = client.spawn_service(2);
    let mut manifest = create_service_manifest(1);
    manifest.kinds[0].methods.retain(|method| method.name != "add");
    let module = client.engine.register_module(manifest, |guest, event| {
        if matches!(&event, Event::Message { method, .. } if method == "echo") {
            guest.obtain_name(Syscall::TakeResolver)?;
        }
        run_service(guest, event)
    });
    client.try_call(component.root, "add", 1).unwrap();
    let options = UpgradeOptions { allow_removed_methods: true, ..UpgradeOptions::default() };
    let upgrade = UpgradeArguments { options, ..create_upgrade(module, ()) };
    client.call_method::<UpgradeReport>(component.admin, UPGRADE, upgrade);
    // This one stores its resolver.
    client.submit_command(create_call(component.root, "subscribe", ()));
    for method in ["add", "echo", "unknown"] {
        client.try_call(component.root, method, 1).unwrap_err();
    }
    let create_query =
        |component| Query::TargetStates { targets: vec![(component, 2)], includes_methods: true };
    let Report::TargetStates(lookups) = client.query_owner(component.root, create_query) else {
        panic!()
    };
    let [Lookup::Found(TargetState { methods, .. })] = &lookups[..] else { panic!("{lookups:?}") };
    let failure_counts = (methods.current_incarnation.iter())
        .map(|(method, counts)| (method.split_once('.').unwrap().1, counts.failure_count));
    assert_eq!(Vec::from_iter(failure_counts), [("add", 1), ("echo", 1), ("subscribe", 0)]);
}
