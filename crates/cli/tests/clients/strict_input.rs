//! No interface drops or overrides a part of its input.

use serde_json::{Value, json};

use crate::{
    http::HttpClient,
    support::{TestCluster, assert_contains, expect_failure},
};

const KEY: &str = r#""symbol":"A","side":"Buy","price":1"#;

#[test]
fn unknown_or_repeated_field_is_an_argument_error_with_its_path() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy catalog test_catalog.wasm");
    let client = HttpClient::new(&cluster, 1);
    let path = "components/catalog/call/insert_order";
    for (field, expected) in [
        (r#""prise":2"#, "unknown field `key.prise`, expected `symbol`, `side` or `price`"),
        (r#""price":2"#, "duplicate key `key.price`"),
    ] {
        let arguments = format!(r#"{{"key":{{{KEY},{field}}},"quantity":1}}"#);
        let expected = json!({
            "kind": "invalid_arguments",
            "message": format!("invalid arguments: {expected}"),
            "outcome_unknown": false,
        });
        let (status, body) = client.send_request("POST", path, &["-d", &arguments]);
        assert_eq!(status, 400);
        assert_eq!(serde_json::from_str::<Value>(&body).unwrap()["error"], expected);

        let output = cluster.execute(&format!("call catalog insert_order {arguments} --json"));
        assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"], expected);
        expect_failure(output, expected["message"].as_str().unwrap());
    }
    assert_eq!(cluster.run("call catalog list_orders"), "[]");
    let arguments = format!(r#"{{"key":{{{KEY},"expiry":null}},"quantity":1,"note":null}}"#);
    assert_eq!(cluster.run(&format!("call catalog insert_order {arguments}")), "true");
}

#[test]
fn http_request_with_a_part_that_would_be_ignored_is_refused() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let client = HttpClient::new(&cluster, 1);
    let session = client.post_json("sessions", json!({"later_option": null}), 200);
    let import = format!("sessions/{}/import/counter", session["session"].as_str().unwrap());
    let (increment, body) = ("components/counter/call/increment", r#"{"amount":1}"#);
    let cases: [(&str, &[&str], &str); 5] = [
        (&format!("{increment}?dry_run=true"), &["-d", body], "unknown query parameter dry_run"),
        (
            increment,
            &["-d", body, "-H", "Idempotency-Key: a", "-H", "Idempotency-Key: b"],
            "duplicate header idempotency-key",
        ),
        (&import, &["-d", r#"{"read_only":true}"#], "unknown field `read_only`"),
        ("sessions", &["-d", r#"["counter",5]"#], "invalid type: array"),
        ("sessions", &["-d", r#"{"idle_timeout_s":4294967296}"#], "idle_timeout_s: invalid value"),
    ];
    for (path, options, expected) in cases {
        let (status, body) = client.send_request("POST", path, options);
        assert_eq!(status, 400, "{path}: {body}");
        assert_contains(&body, expected);
    }
    client.post_json(&import, json!({}), 200);
    assert_eq!(cluster.run("call counter get"), "0");
}

#[test]
fn repeated_label_is_refused() {
    let cluster = TestCluster::start(1);
    let command = "deploy counter counter_v1.wasm --label desk=a --label desk=b";
    cluster.assert_failure(command, r#"--label repeats key="desk""#);
}

#[test]
fn keyed_call_keeps_the_order_of_its_maps_and_is_repeated_in_any_order() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy catalog test_catalog.wasm");
    let first = r#"{"b":{"$map":[[2,0],[1,0]]},"a":1}"#;
    let client = HttpClient::new(&cluster, 1);
    for value in [first, r#"{"a":1,"b":{"$map":[[1,0],[2,0]]}}"#] {
        let arguments = format!(r#"{{"value":{value}}}"#);
        let options = ["-H", "Idempotency-Key: order", "-d", &arguments];
        let response = client.send_request("POST", "components/catalog/call/echo_value", &options);
        assert_eq!(response, (200, format!(r#"{{"result":{first}}}"#)));
        let command =
            format!("call catalog echo_value {arguments} --session a --idempotency-key b");
        assert_eq!(cluster.run(&format!("{command} --json")), first);
    }
}

#[test]
fn local_name_is_refused_outside_its_session() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let arguments = r#"{"peer":{"$ref":"object:1.1"}}"#;
    for command in ["deploy other counter_v1.wasm", "upgrade counter counter_v2.wasm"] {
        cluster.assert_failure(&format!("{command} {arguments}"), "local name object:1.1");
    }
}
