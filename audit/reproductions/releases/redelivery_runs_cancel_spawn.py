# test: fail
# known issue: Security
# trigger: A viewer lists rollouts, a release token makes a dry run, or a client redelivers `cancel_spawn`
# effect: The viewer reads the rollout's arguments, the dry run reads state without an audit record, and the
#   cancellation runs.
# avoid: Pass no secret as a rollout's arguments.
"""A client token runs the operators' `cancel_spawn`, by redelivering a component's refused one-way message.

The token has only a component's root, which returns that component's `Admin`. The control discards the letter.
"""

import json

from harness import BINARY, IS_CONTROL, Cluster, build_release, create_token, run_and_print, run_reproduction

from audit.builds import compile_module
from audit.verdict import wait_until

SOURCE = """
use vatwork_sdk::prelude::*;

#[data]
pub struct Tenant {
    spawner: AnyRef,
    admin: Option<AdminRef>,
}

#[object]
impl Tenant {
    #[init]
    fn new(spawner: AnyRef) -> Self {
        Self { spawner, admin: None }
    }

    pub fn set_admin(&mut self, admin: AdminRef) {
        self.admin = Some(admin);
    }

    pub fn send_cancellation(&self, key: String) -> Option<AdminRef> {
        self.spawner.invoke::<AnyValue>("cancel_spawn", &arguments! { key: key }).send();
        self.admin
    }

    pub fn spawn_with(&self, arguments: AnyValue) -> Promise<AnyValue> {
        self.spawner.invoke("spawn", &arguments).call()
    }
}

component!(Tenant);
"""
KEY = "spawn-17"


def reproduce():
    cluster = Cluster(1, replica_count=1)
    cluster.deploy_component("tenant", compile_module(BINARY, SOURCE), spawner={"$ref": "spawner"})
    cluster.call_method("tenant", "set_admin", admin={"$ref": "admin:tenant"})
    token, _ = create_token(cluster, "application", "--root", "tenant")

    def send_request(path, body):
        status, response = cluster.send_http(1, f"/v1/sessions{path}", body, token=token)
        assert status == 200, response
        return response

    session = send_request("", {"component": "tenant"})["session"]
    root = send_request(f"/{session}/import/tenant", {})["result"]["$ref"]
    admin = send_request(f"/{session}/references/{root}/call/send_cancellation", {"key": KEY})["result"]["$ref"]
    [letter] = wait_until(lambda: cluster.query_json("dead-letters", "tenant"), 10)
    assert "only an operator" in letter["cause"], letter
    method = "discard_dead_letter" if IS_CONTROL else "redeliver_dead_letter"
    send_request(f"/{session}/references/{admin}/call/{method}", {"sequence": letter["sequence"]})
    module = cluster.query_json("upload", build_release(1))["module"]
    no_arguments = {"body": {"$bytes": "oA=="}, "slots": []}
    arguments = {"module": module, "arguments": no_arguments, "labels": {}, "placement": "any", "key": KEY}
    result = run_and_print(cluster, "call", "tenant", "spawn_with", json.dumps({"arguments": arguments}))
    assert result.exit_code == 0 or "ancel" in result.stderr
    return result.exit_code != 0, f"a spawn with that key has exit_code={result.exit_code} {result.stderr}"


run_reproduction(reproduce)
