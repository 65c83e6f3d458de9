//! Commands that deploy, call, upgrade and inspect components.

use serde_json::json;

use crate::support::{TestCluster, assert_contains, wait_until};

#[test]
fn counter_keeps_its_state_through_upgrade_and_rollback() {
    let cluster = TestCluster::start(3);
    cluster.run("deploy counter counter_v1.wasm");
    assert_eq!(cluster.run(r#"call counter increment {"amount":2}"#), "2");

    assert_contains(&cluster.run("upgrade counter counter_v2.wasm --dry-run"), "reset");
    cluster.assert_failure("call counter reset", r#"has no method "reset""#);
    let upgrade = "upgrade counter counter_v2.wasm --expected-incarnation 1";
    assert_eq!(cluster.run_json(upgrade)["incarnation"], 2);
    let stale_upgrade = "upgrade counter counter_v1.wasm --expected-incarnation 1";
    cluster.assert_failure(stale_upgrade, "current incarnation=2");
    assert_contains(&cluster.run("inspect counter"), "reset() -> u64");

    cluster.assert_failure("rollback counter", "reset");
    cluster.assert_failure("rollback counter", "--allow-removed-methods");
    assert_eq!(cluster.run_json("rollback counter --allow-removed-methods")["incarnation"], 3);
    assert_eq!(cluster.run("call counter get"), "2");
}

#[test]
fn name_is_reusable_only_after_termination() {
    let cluster = TestCluster::start(1);
    let first =
        cluster.run_json("deploy counter counter_v1.wasm --label tier=gold")["component"].take();
    cluster.assert_failure("deploy counter counter_v1.wasm", "already bound");
    cluster.run("terminate counter --reason retired");
    cluster.assert_failure("call counter get", "has terminated");
    assert_contains(&cluster.run("inspect counter"), "terminated: retired");

    cluster.redeploy("counter", "counter_v1.wasm");
    assert_eq!(cluster.run("call counter get"), "0");
    assert_eq!(cluster.run_json("list")[0]["name"], "counter");
    assert_eq!(cluster.run_json("list --label tier=gold"), json!([]));
    assert_eq!(cluster.run_json("list --label tier=gold --all")[0]["component"], first);
}

#[test]
fn deliveries_failures_and_cpu_time_are_counted_for_each_component() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy idle counter_v1.wasm");
    cluster.run("deploy busy counter_v1.wasm");
    cluster.run(r#"call busy increment {"amount":1}"#);
    cluster
        .assert_failure(&format!(r#"call busy increment {{"amount":{}}}"#, u64::MAX), "overflow");
    cluster.run("upgrade busy counter_v2.wasm");
    cluster.run("call busy get");

    let rows = cluster.run_json("list --busiest");
    for (index, name, delivery_count, failure_count) in [(0, "busy", 3, 1), (1, "idle", 0, 0)] {
        let activity = &rows[index]["activity"];
        assert_eq!(activity["cpu_us"] != 0, name == "busy", "{activity}");
        assert_eq!(
            json!([rows[index]["name"], activity["delivery_count"], activity["failure_count"]]),
            json!([name, delivery_count, failure_count])
        );
    }
    let words = Vec::from_iter(cluster.run("inspect busy").split_whitespace().map(str::to_owned));
    assert_contains(&words.join(" "), "Deliveries 3 Failures 1 CPU time");
}

#[test]
fn bad_input_fails_with_its_cause_and_loses_nothing() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    cluster.run(r#"call counter increment {"amount":7}"#);
    let text_file = cluster.write_file("text.wasm", "not Wasm");
    let large_file =
        cluster.write_file("large.json", json!({"x": "x".repeat(1 << 20)}).to_string());
    for (arguments, expected_cause) in [
        (&*format!("deploy other {text_file}"), "not a valid Wasm component"),
        (&format!("upgrade counter {text_file}"), "not a valid Wasm component"),
        ("deploy other missing.wasm", "missing.wasm"),
        ("deploy other /dev/zero", "too large"),
        ("deploy a/b counter_v1.wasm", "expected a letter"),
        ("deploy other counter_v1.wasm --shard 99", "shard=99"),
        ("deploy other counter_v1.wasm --shard 0", "shard=0"),
        (r#"deploy other test_bank.wasm {"balance":0}"#, "balance must be positive"),
        ("upgrade counter test_bank.wasm", "counter is unchanged: incompatible module"),
        ("rollback counter", "no previous module"),
        ("call other get", r#""other""#),
        ("call c1.77.77 get", "c1.77.77 does not exist"),
        ("inspect c99.1.1", "shard=99"),
        ("call counter decrement", r#"no method "decrement""#),
        ("call counter decrement", "`vatwork inspect` lists"),
        ("call counter increment amount=2", r#"the form '{"amount": 2}'"#),
        ("call counter increment", "amount"),
        (r#"call counter increment {"amount":"2"}"#, "amount"),
        (r#"call counter increment {"amount":-1}"#, "amount"),
        (r#"call counter increment {"amount":18446744073709551615}"#, "would overflow"),
        (r#"call counter increment {"amount""#, "invalid JSON"),
        (&format!("call counter increment @{large_file}"), "exceeds limit=1048576"),
        ("call object:1.999 get", "--session"),
        ("call object:1.999 get --session forged", "object:1.999"),
        ("call counter get --config missing.toml", "missing.toml"),
    ] {
        cluster.assert_failure(arguments, expected_cause);
    }
    assert_eq!(cluster.run("call counter get"), "7");
    assert_eq!(cluster.run_json("list").as_array().unwrap().len(), 1);
}

#[test]
fn named_session_keeps_references_and_idempotency_keys() {
    let cluster = TestCluster::start(1);
    cluster.run(r#"deploy bank test_bank.wasm {"balance":10} --shard 2"#);
    let open_escrow = r#"call bank open_escrow {"amount":4,"counterparty":{"$ref":"root:bank"}} --idempotency-key first"#;
    let escrow = cluster.run_json(open_escrow);
    assert_eq!(cluster.run_json(open_escrow), escrow);
    assert_eq!(cluster.run("call bank get_balance"), "6");
    cluster.assert_failure("call bank get_balance --idempotency-key first", "different command");
    cluster.run(&format!("call {} close --session default", escrow["$ref"].as_str().unwrap()));
    assert_eq!(cluster.run("call bank get_balance"), "10");
}

#[test]
fn deploy_near_uses_the_shard_of_an_existing_component() {
    let cluster = TestCluster::start(1);
    let hub = cluster.run_json("deploy hub counter_v1.wasm --dedicated");
    for (name, near) in [("first", "hub"), ("second", hub["component"].as_str().unwrap())] {
        let command = format!("deploy {name} counter_v1.wasm --near {near}");
        assert_eq!(cluster.run_json(&command)["shard"], hub["shard"]);
        assert_eq!(cluster.run_json(&command)["is_repetition"], true);
    }
    cluster.assert_failure("deploy first counter_v1.wasm --near second", "already bound");
    cluster.assert_failure("deploy third counter_v1.wasm --near absent", "absent");
    cluster.assert_failure("deploy third counter_v1.wasm --near c1.5.5", "c1.5.5");
    assert_eq!(cluster.run_json("list").as_array().unwrap().len(), 3);
}

#[test]
fn dry_run_names_the_holders_of_promises_and_transient_objects() {
    let cluster = TestCluster::start(1);
    let hub = cluster.run_json("deploy hub test_probe.wasm --dedicated")["component"].take();
    let waiter = cluster.run_json("deploy waiter test_probe.wasm")["component"].take();
    cluster.run(
        r#"call hub run {"actions":[{"IssueNames":[1,{"$ref":"root:waiter"}]},{"MakeDurable":1}]}"#,
    );
    cluster.run(r#"call waiter run {"actions":[{"Call":[1,{"$ref":"root:hub"},[{"Defer":2}]]}]}"#);
    let expected_holders = json!([
        {"holder": waiter, "name": "waiter", "rejected_promise_count": 1, "abandoned_object_count": 1}
    ]);
    let dry_run =
        r#"upgrade hub test_probe.wasm {"actions":[{"Hold":[3,{"$ref":"spawner"}]}]} --dry-run"#;
    wait_until(|| cluster.run_json(dry_run)["holders"] == expected_holders);
    assert_eq!(cluster.run_json(dry_run)["rejected_promise_count"], 1);
    cluster.assert_failure(
        r#"upgrade hub test_probe.wasm {"actions":["Panic"]} --dry-run"#,
        "requested panic",
    );

    let details = cluster.run_json("inspect hub");
    assert_eq!(details["summary"]["incarnation"], 1);
    assert_eq!(details["decided_promises"].as_array().unwrap().len(), 2);
    assert_eq!(cluster.run_json("inspect waiter")["watchers"][0]["promises"][0]["callee"], hub);
}

#[test]
fn suspended_component_holds_its_messages() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    cluster.run("suspend counter");
    cluster.run(r#"call counter increment {"amount":5} --one-way"#);
    assert_eq!(cluster.run_json("inspect counter")["summary"]["queued_event_count"], 1);
    cluster.assert_failure("call counter get --timeout 1", "may still take effect");
    cluster.run("resume counter");
    assert_eq!(cluster.run("call counter get"), "5");
}

#[test]
fn resume_fails_if_the_trapped_event_suspends_its_component_again() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy worker test_worker_v1.wasm");
    cluster.run(r#"call worker process_job {"job":13} --one-way"#);
    wait_until(|| cluster.run_json("inspect worker")["summary"]["trap_count"] == 1);
    cluster.assert_failure("resume worker", "is suspended again");
    cluster.run("upgrade worker test_worker_v2.wasm");
    assert!(cluster.run("resume worker").contains("is running"));
}

#[test]
fn migrate_rewrites_each_old_record_once() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy ledger test_ledger_v1.wasm");
    cluster.run(r#"call ledger open_accounts {"account_count":3}"#);
    cluster.run("upgrade ledger test_ledger_v2.wasm");
    assert_eq!(cluster.run_json("migrate ledger")["migrated_record_count"], 3);
    assert_eq!(cluster.run_json("migrate ledger")["migrated_record_count"], 0);
    assert_eq!(cluster.run("call ledger list_totals"), "[0,100,200]");
}

#[test]
fn logs_escape_control_characters_and_filter_by_trace() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy probe test_probe.wasm");
    cluster.run(r#"call probe run {"actions":[{"Log":"a\u001b[2J\u009b\nb"}]}"#);
    let record = cluster.run_json("logs probe");
    assert_eq!(record["message"], "a\u{1b}[2J\u{9b}\nb");
    cluster.run(r#"call probe run {"actions":[{"Log":"second"}]}"#);
    assert_eq!(cluster.run("logs probe").lines().count(), 2);
    let line = cluster.run(&format!("logs probe --trace {}", record["trace"]));
    assert!(line.ends_with(r"a\u001b[2J\u009b\u000ab"), "{line}");
}

#[test]
fn dead_letter_can_be_redelivered_or_discarded() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    cluster.run(r#"call counter increment {"amount":5}"#);
    cluster.run("call counter reset --one-way");
    cluster.run("call counter reset --one-way");
    wait_until(|| cluster.run_json("dead-letters counter")[1]["entry_point"] == "reset");
    let letters = cluster.run_json("dead-letters counter");
    // The last column is the parent.
    assert_eq!(cluster.run("list").split_whitespace().nth_back(1), Some("2"));
    assert_eq!(cluster.run_json("dead-letters c1.0.0"), json!([]));
    cluster.run("upgrade counter counter_v2.wasm");
    cluster.run(&format!("dead-letters counter --discard {}", letters[0]["sequence"]));
    assert_eq!(cluster.run("call counter get"), "5");
    cluster.run(&format!("dead-letters counter --redeliver {}", letters[1]["sequence"]));
    wait_until(|| cluster.run("call counter get") == "0");
    assert_eq!(cluster.run_json("dead-letters counter"), json!([]));
}

#[test]
fn dead_letter_shows_its_sender_and_arguments() {
    let cluster = TestCluster::start(1);
    let deployment = cluster.run_json("deploy counter counter_v1.wasm");
    cluster.run(r#"call counter missing {"amount":5,"peer":{"$ref":"root:counter"}} --one-way"#);
    wait_until(|| cluster.run("dead-letters counter").contains("missing"));
    let letter = cluster.run_json("dead-letters counter --show 1");
    assert!(letter["sender"].as_str().unwrap().starts_with('s'), "{letter}");
    assert_eq!(letter["arguments"]["amount"], 5);
    let peer = letter["arguments"]["peer"]["$ref"].as_str().unwrap();
    assert!(peer.ends_with(deployment["component"].as_str().unwrap()), "{letter}");
    cluster.assert_failure("dead-letters counter --show 2", "no dead letter has sequence=2");
}

#[test]
fn keyed_call_can_be_repeated_with_its_fields_in_another_order() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy catalog test_catalog.wasm");
    let build_command =
        |value| format!(r#"call catalog echo_value {{"value":{value}}} --idempotency-key order"#);
    let expected = cluster.run(&build_command(r#"{"b":[{"y":1,"x":2}],"a":3}"#));
    assert_eq!(cluster.run(&build_command(r#"{"a":3,"b":[{"x":2,"y":1}]}"#)), expected);
    cluster.assert_failure(&build_command(r#"{"a":3,"b":[{"x":1,"y":2}]}"#), "conflict");
}

#[test]
fn redeliver_all_tries_each_dead_letter_once_in_order() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    cluster.run(r#"call counter increment {"amount":5}"#);
    let mut methods: Vec<_> = (0..40).map(|index| format!("missing_{index}")).collect();
    methods.push("reset".into());
    for method in &methods {
        cluster.run(&format!("call counter {method} --one-way"));
    }
    let list_letters = || cluster.run_json("dead-letters counter").as_array().unwrap().clone();
    wait_until(|| list_letters().len() == 41);
    cluster.run("upgrade counter counter_v2.wasm");
    assert_eq!(cluster.run_json("dead-letters counter --redeliver-all")["redelivered_count"], 41);
    wait_until(|| cluster.run("call counter get") == "0");

    let letters = list_letters();
    let entry_points: Vec<_> = letters.iter().map(|letter| letter["entry_point"].clone()).collect();
    assert_eq!(entry_points, methods[..40]);
    assert_eq!(letters[0]["sequence"], 42);
    cluster.assert_failure("dead-letters counter --redeliver-all --discard-all", "cannot be used");
    cluster.assert_failure("dead-letters counter --discard-all --after 50", "cannot be used");
    assert_eq!(cluster.run_json("dead-letters counter --discard-all")["discarded_count"], 40);

    // The shard copies these requests to the audit log in batches.
    let list_audited_sequences = || -> Vec<u64> {
        let audit_log = cluster.run("audit");
        let values = audit_log.split_whitespace().filter_map(|word| word.strip_prefix("sequence="));
        values.map(|value| value.parse().unwrap()).collect()
    };
    wait_until(|| list_audited_sequences().contains(&81));
    assert_eq!(list_audited_sequences(), Vec::from_iter(1..=81));
}

#[test]
fn line_break_in_a_rejection_cannot_forge_a_line_of_output() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy probe test_probe.wasm");
    // The component quotes the unknown action in its rejection.
    cluster.assert_failure(r#"call probe run {"actions":["x\nforged"]}"#, "x\n  | forged");
}

#[test]
fn rollback_after_a_repeated_upgrade_needs_the_incarnation() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let first_module =
        cluster.run_json("upgrade counter counter_v2.wasm")["previous_module"].take();
    cluster.run("upgrade counter counter_v2.wasm --restart");
    cluster.assert_failure("rollback counter", "incarnation=2 ran the current module too");
    cluster.assert_failure("rollback counter --to 9", "no incarnation=9");
    let report = cluster.run_json("rollback counter --to 1 --allow-removed-methods");
    assert_eq!(report["module"], first_module);
}
