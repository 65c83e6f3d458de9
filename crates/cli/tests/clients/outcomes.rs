//! Every interface says whether a failed call may have taken effect, and whose upgrade ended it.

use serde_json::{Value, json};
use vatwork_client::{Reference, SessionPool};

use crate::{
    http::HttpClient,
    support::{TestCluster, assert_contains, wait_until},
};

#[tokio::test]
async fn upgrade_that_a_callee_raises_again_is_an_unknown_outcome_with_its_marker() {
    let mut cluster = TestCluster::start(1);
    for name in ["relay", "decider"] {
        cluster.run(&format!("deploy {name} test_probe.wasm"));
    }
    let operator_config = cluster.config_path.clone();
    cluster.switch_to_new_token("application", "--root relay --root decider");
    let (client, http) = (cluster.connect().await, HttpClient::new(&cluster, 1));
    let decider_id = client.resolve_name("decider").await.unwrap();
    let relay = SessionPool::new(&client).get_named_root("relay").await.unwrap();
    let decider = relay.get_session().import_name("decider").await.unwrap();
    // Without a session, an HTTP call cannot pass the reference.
    let hold = Actions { actions: vec![Action::Hold(1, &decider)] };
    relay.call::<()>("run", &hold).await.unwrap();
    let create_arguments = |key: u32| json!({"actions": [{"RelayHeld": [1, [{"Defer": key}]]}]});

    let mut library_call = relay.call::<()>("run", &create_arguments(1));
    library_call.wait_for_ack().await.unwrap();
    let mut command =
        cluster.create_command(&format!("call relay run {} --json", create_arguments(2)));
    cluster.config_path = operator_config;
    let session =
        http.post_json("sessions", json!({}), 200)["session"].as_str().unwrap().to_owned();
    let root = http.post_json(&format!("sessions/{session}/import/relay"), json!({}), 200);
    let session_path = format!(
        "sessions/{session}/references/{}/call/run",
        root["result"]["$ref"].as_str().unwrap()
    );
    let (output, reports) = std::thread::scope(|scope| {
        let http = &http;
        let output = scope.spawn(|| command.output().unwrap());
        let requests = [("components/relay/call/run", 3), (&session_path, 4)].map(|(path, key)| {
            scope.spawn(move || http.post_json(path, create_arguments(key), 422))
        });
        wait_until(|| cluster.run_json("inspect decider")["tables"]["decided_promise_count"] == 4);
        cluster.run("upgrade decider test_probe.wasm");
        (output.join().unwrap(), requests.map(|request| request.join().unwrap()))
    });

    let error = library_call.await.unwrap_err();
    let upgrade = error.get_upgrade().unwrap();
    assert!(error.is_outcome_unknown() && upgrade.is_cause);
    assert_eq!((upgrade.component.identify().await.unwrap(), upgrade.incarnation), (decider_id, 1));
    let diagnostics = String::from_utf8(output.stderr).unwrap();
    assert_contains(&diagnostics, &format!("component={decider_id}"));
    assert_contains(&diagnostics, "may have taken effect");
    let command_report: Value = serde_json::from_slice(&output.stdout).unwrap();
    for error in reports.iter().chain([&command_report]).map(|report| &report["error"]) {
        let upgrade = &error["upgrade"];
        let summary = json!([
            error["kind"],
            error["outcome_unknown"],
            upgrade["component_id"],
            upgrade["incarnation"]
        ]);
        assert_eq!(summary, json!(["failed", true, decider_id, 1]), "{error}");
    }
}

#[derive(serde::Serialize)]
struct Actions<'a> {
    actions: Vec<Action<'a>>,
}

#[derive(serde::Serialize)]
enum Action<'a> {
    Hold(u32, &'a Reference),
}

#[tokio::test]
async fn every_failure_says_whether_the_call_may_have_taken_effect() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy probe test_probe.wasm");
    let (client, http) = (cluster.connect().await, HttpClient::new(&cluster, 1));
    let probe = SessionPool::new(&client).get_named_root("probe").await.unwrap();
    let get_command_flag = |arguments: &str| {
        let output = cluster.execute(&format!("call {arguments} --json"));
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"]["outcome_unknown"].clone()
    };
    let invalid_result =
        json!({"failed": {"reason": {"invalid_result": {"message": "type"}}, "causes": []}});
    let cases = [
        (json!(["Fail"]), 422, false),
        (json!(["Panic"]), 422, false),
        (json!(["Unknown"]), 400, false),
        (json!([{"Defer": 1}, {"DropResolver": 1}]), 409, true),
        (json!([{"Raise": invalid_result}]), 422, true),
    ];
    for (actions, status, expected) in cases {
        let arguments = json!({"actions": actions});
        let error = probe.call::<()>("run", &arguments).await.unwrap_err();
        assert_eq!(
            (error.is_outcome_unknown(), error.get_upgrade().is_some()),
            (expected, false),
            "{error}"
        );
        assert_eq!(get_command_flag(&format!("probe run {arguments}")), expected);
        let report = http.post_json("components/probe/call/run", arguments, status);
        assert_eq!(report["error"]["outcome_unknown"], expected, "{report}");
    }

    let wrong_type = probe.call::<String>("run", &json!({"actions": []})).await.unwrap_err();
    let unencodable = probe.call::<()>("run", &Some(())).await.unwrap_err();
    assert_eq!([wrong_type, unencodable].map(|error| error.is_outcome_unknown()), [true, false]);
    assert_eq!(get_command_flag("absent run"), false);
    assert_eq!(get_command_flag(r#"probe run {"actions":[{"Defer":1}]} --timeout 1"#), true);
    let (_, refusal) =
        http.send_request("POST", "components/probe/call/run", &["--oauth2-bearer", "wrong"]);
    assert_contains(&refusal, r#""outcome_unknown":false"#);
    let report = http.post_json("sessions/s1.1.999/references/object:1.1/call/run", json!({}), 404);
    assert_eq!(report["error"]["outcome_unknown"], true);
}

#[test]
fn keyed_failure_has_an_unknown_outcome_unless_it_is_malformed() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let http = HttpClient::new(&cluster, 1);
    let send_keyed_request = |name: &str, options: &[&str]| {
        let options = [&["-H", "Idempotency-Key: invoice"], options].concat();
        let path = format!("components/{name}/call/increment");
        let (status, body) = http.send_request("POST", &path, &options);
        (
            status,
            serde_json::from_str::<Value>(&body).unwrap()["error"]["outcome_unknown"].as_bool(),
        )
    };
    assert_eq!(send_keyed_request("counter", &["-d", r#"{"amount":1}"#]), (200, None));
    assert_eq!(send_keyed_request("counter", &["-d", r#"{"amount":2}"#]), (409, Some(true)));
    assert_eq!(send_keyed_request("counter", &["-d", "{"]), (400, Some(false)));
    assert_eq!(send_keyed_request("absent", &[]), (404, Some(true)));
    assert_eq!(send_keyed_request("counter", &["--oauth2-bearer", "wrong"]), (401, Some(true)));
    let report = http.post_json("components/absent/call/increment", json!({}), 404);
    assert_eq!(report["error"]["outcome_unknown"], false);

    for (arguments, expected) in [("absent get", true), ("counter get {", false)] {
        let output = cluster.execute(&format!("call {arguments} --idempotency-key order --json"));
        let report = serde_json::from_slice::<Value>(&output.stdout).unwrap();
        assert_eq!(report["error"]["outcome_unknown"], expected, "{report}");
    }
}
