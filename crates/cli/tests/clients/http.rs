//! The HTTP API, through `curl`.

use std::process::Command;

use serde_json::{Value, json};
use vatwork_types::NodeId;

use crate::support::{TestCluster, assert_contains, wait_until};

pub struct HttpClient {
    pub address: String,
    token: String,
    ca_path: String,
}

impl HttpClient {
    pub fn new(cluster: &TestCluster, node: u32) -> Self {
        let config = cluster.load_config();
        let address = cluster.nodes.get_client_address(NodeId(node)).unwrap();
        Self {
            address,
            token: config.token,
            ca_path: cluster.write_file("ca.pem", config.ca_certificate),
        }
    }

    /// Returns the status and the body.
    pub fn send_request(&self, method: &str, path: &str, options: &[&str]) -> (u16, String) {
        let output = Command::new("curl")
            .args(["-sS", "--noproxy", "*", "--max-time", "120", "--cacert", &self.ca_path])
            .args(["--oauth2-bearer", &self.token, "-X", method, "-w", "\n%{http_code}"])
            .args(options)
            .arg(format!("https://{}/v1/{path}", self.address))
            .output()
            .expect("curl is installed");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let (body, status) = str::from_utf8(&output.stdout).unwrap().rsplit_once('\n').unwrap();
        (status.parse().unwrap(), body.to_owned())
    }

    #[track_caller]
    pub fn post_json(&self, path: &str, body: Value, expected_status: u16) -> Value {
        let (status, body) = self.send_request("POST", path, &["-d", &body.to_string()]);
        assert_eq!(status, expected_status, "{body}");
        serde_json::from_str(&body).unwrap()
    }
}

#[test]
fn idempotency_key_holds_across_nodes_and_a_node_failure() {
    let cluster = TestCluster::start(3);
    cluster.run("deploy counter counter_v1.wasm");
    let path = "components/counter/call/increment";
    let post_keyed = |node, body| {
        HttpClient::new(&cluster, node).send_request(
            "POST",
            path,
            &["-H", "Idempotency-Key: k1", "-d", body],
        )
    };
    let first_response = (200, r#"{"result":2}"#.to_owned());
    assert_eq!(post_keyed(1, r#"{"amount":2}"#), first_response);
    cluster.nodes.kill_node(NodeId(1)).unwrap();
    assert_eq!(post_keyed(2, r#"{"amount":2}"#), first_response);
    assert_eq!(post_keyed(3, r#"{"amount":9}"#).0, 409);

    let client = HttpClient::new(&cluster, 3);
    assert_eq!(
        client.send_request("GET", "components/counter/results/k1", &["--http1.1"]),
        first_response
    );
    assert_eq!(client.send_request("GET", "components/counter/results/k2", &[]).0, 404);
    client.post_json("components/counter/send/increment", json!({"amount": 1}), 200);
    assert_eq!(client.post_json(path, json!({"amount": 1}), 200)["result"], 4);
}

#[test]
fn keyed_request_can_be_repeated_with_its_fields_in_another_order() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy catalog test_catalog.wasm");
    for body in [r#"{"value":{"b":1,"a":2}}"#, r#"{"value":{"a":2,"b":1}}"#] {
        let options = ["-H", "Idempotency-Key: k1", "-d", body];
        let response = HttpClient::new(&cluster, 1).send_request(
            "POST",
            "components/catalog/call/echo_value",
            &options,
        );
        assert_eq!(response, (200, r#"{"result":{"b":1,"a":2}}"#.to_owned()));
    }
}

#[test]
fn values_are_exact() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy catalog test_catalog.wasm");
    let value = format!(
        r#"[{},{},{},0.1,{{"$bytes":"AP8="}},{{"$$ref":"x"}}]"#,
        u64::MAX,
        u128::MAX,
        i128::MIN
    );
    let options = ["-d", &format!(r#"{{"value":{value}}}"#)];
    let response = HttpClient::new(&cluster, 1).send_request(
        "POST",
        "components/catalog/call/echo_value",
        &options,
    );
    assert_eq!(response, (200, format!(r#"{{"result":{value}}}"#)));
}

#[test]
fn session_passes_references_and_proofs_through_any_node() {
    let cluster = TestCluster::start(3);
    cluster.run(r#"deploy bank test_bank.wasm {"balance":10}"#);
    cluster.run("deploy probe test_probe.wasm");
    let [first, second, third] = [1, 2, 3].map(|node| HttpClient::new(&cluster, node));
    let session = first.post_json("sessions", json!({"component": "bank"}), 200);
    let session = format!("sessions/{}", session["session"].as_str().unwrap());
    let import_root = |name| {
        second.post_json(&format!("{session}/import/{name}"), json!({}), 200)["result"].take()
    };
    let get_path = |reference: &Value, suffix: &str| {
        format!("{session}/references/{}{suffix}", reference["$ref"].as_str().unwrap())
    };
    let (bank, probe) = (import_root("bank"), import_root("probe"));
    let arguments = json!({"amount": 4, "counterparty": probe});
    let escrow =
        third.post_json(&get_path(&bank, "/call/open_escrow"), arguments, 200)["result"].take();

    cluster.run("terminate probe");
    let proof = first.post_json(&get_path(&probe, "/monitor"), json!({}), 200)["result"].take();
    let check_proof = format!("/check-proof/{}", proof["$ref"].as_str().unwrap());
    assert_eq!(first.post_json(&get_path(&bank, &check_proof), json!({}), 200)["result"], false);
    second.post_json(&get_path(&escrow, "/call/refund"), json!({"proof": proof}), 200);
    assert_eq!(cluster.run("call bank get_balance"), "10");
    assert_eq!(
        third.post_json(&get_path(&escrow, "/call/close"), json!({}), 404)["error"]["kind"],
        "revoked"
    );

    let get_balance = get_path(&bank, "/call/get_balance");
    assert_eq!(first.send_request("DELETE", &get_path(&bank, ""), &[]).0, 200);
    first.post_json(&get_balance, json!({}), 400);
    assert_eq!(first.send_request("DELETE", &session, &[]).0, 200);
    assert_eq!(second.post_json(&get_balance, json!({}), 404)["error"]["kind"], "unknown_session");
}

#[test]
fn redeployed_name_reaches_the_new_component() {
    let cluster = TestCluster::start(1);
    let client = HttpClient::new(&cluster, 1);
    cluster.run("deploy service test_catalog.wasm");
    let path = "components/service/call/create_product";
    assert_eq!(
        client.post_json(path, json!({"stock": 1}), 200)["result"],
        json!({"$ref": "released"})
    );
    cluster.run("terminate service");
    assert_eq!(client.post_json(path, json!({"stock": 1}), 410)["error"]["kind"], "terminated");
    cluster.redeploy("service", "counter_v1.wasm");
    wait_until(|| client.send_request("POST", "components/service/call/get", &[]).0 == 200);
}

#[test]
fn bad_request_gets_a_json_error_with_its_cause() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    cluster.run(r#"call counter increment {"amount":1}"#);
    let client = HttpClient::new(&cluster, 1);
    let large_body =
        format!("@{}", cluster.write_file("large.json", json!("x".repeat(1 << 20)).to_string()));
    let increment = "components/counter/call/increment";
    for (path, body, expected_status, expected_text) in [
        (increment, "{", 400, "invalid JSON"),
        (increment, "", 400, r#""kind":"invalid_arguments""#),
        (increment, r#"{"amount":{"$ref":"object:1.1"}}"#, 400, "requires a session"),
        (increment, r#"{"amount":18446744073709551615}"#, 422, r#""value":"total would overflow""#),
        (increment, &large_body, 413, "body_bytes"),
        ("components/counter/call/reset", "", 404, r#""kind":"no_such_method""#),
        ("components/other/call/get", "", 404, r#""kind":"not_found""#),
        ("sessions", r#"{"timeout":1}"#, 400, "unknown field"),
        ("sessions/x/import/counter", "", 400, "invalid identifier"),
        ("sessions/s99.1.1/import/counter", "", 404, "shard=99"),
        ("other", "", 404, "no such path"),
    ] {
        let (status, body) = client.send_request("POST", path, &["-d", body]);
        assert_eq!(status, expected_status, "{path}: {body}");
        assert!(body.starts_with(r#"{"error":{"kind":"#), "{body}");
        assert_contains(&body, expected_text);
    }
}

#[test]
fn every_documented_operation_exists_and_requires_a_token() {
    let cluster = TestCluster::start(1);
    let token = cluster.run("token create application --root other");
    let client = HttpClient { token, ..HttpClient::new(&cluster, 1) };
    let unauthenticated_client =
        HttpClient { token: "vw_wrong".into(), ..HttpClient::new(&cluster, 1) };
    let (_, document) = client.send_request("GET", "openapi.yaml", &[]);
    let sections: Vec<_> = document.split("\n  /v1/").skip(1).collect();
    let (module_file, module) =
        (format!("@{}", cluster.write_file("empty.wasm", b"\0asm\x01\0\0\0")), "0".repeat(64));
    let (plan, tag) = (
        json!({"module": module, "labels": {"a": "b"}}).to_string(),
        json!({"module": module}).to_string(),
    );
    let mut operation_count = 0;
    for section in sections {
        let (template, definition) = section.split_once(":\n").unwrap();
        let path = ["{rollout}", "{trace}", "{token}"]
            .iter()
            .fold(template.to_owned(), |path, id| path.replace(id, "1"));
        let path = path.replace(['{', '}'], "");
        let expected_status = match path.split_once('/') {
            None if path == "sessions" => 200,
            Some(("sessions", _)) => 400,
            _ => 403,
        };
        let methods = ["get", "post", "put", "delete"].into_iter();
        for method in methods.filter(|method| definition.contains(&format!("    {method}:\n"))) {
            let method = method.to_uppercase();
            assert_eq!(unauthenticated_client.send_request(&method, &path, &[]).0, 401);
            // These read their bodies before they check the grant.
            let options = match (method.as_str(), path.as_str()) {
                ("POST", "modules") => &["--data-binary", &module_file][..],
                ("POST", "rollouts" | "rollouts/dry-run" | "rollouts/shadow") => &["-d", &plan],
                ("PUT", _) => &["-d", &tag],
                _ => &[],
            };
            let (status, body) = client.send_request(&method, &path, options);
            assert_eq!(status, expected_status, "{method} {path}: {body}");
            operation_count += 1;
        }
    }
    assert_eq!(operation_count, document.matches("operationId:").count());
    assert!(operation_count >= 36, "operation_count={operation_count}");
}

#[test]
fn response_that_needs_no_body_waits_for_a_slow_one() {
    let cluster = TestCluster::start(1);
    let mut client = HttpClient::new(&cluster, 1);
    let body = format!("@{}", cluster.write_file("body.json", " ".repeat(1_500_000)));
    let options =
        ["--data-binary", &body, "--limit-rate", "3M", "-w", "%{size_upload}\n%{http_code}"];
    for expected_status in [404, 401] {
        let (status, output) = client.send_request("POST", "missing", &options);
        assert_eq!(status, expected_status);
        assert!(output.ends_with("}1500000"), "{output}");
        client.token.push('0');
    }
}
