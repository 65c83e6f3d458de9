# test: fail
# known issue: Security
# trigger: A viewer lists rollouts, a release token makes a dry run, or a client redelivers `cancel_spawn`
# effect: The viewer reads the rollout's arguments, the dry run reads state without an audit record, and the
#   cancellation runs.
# avoid: Pass no secret as a rollout's arguments.
"""A viewer token without `--read-state` reads a rollout's arguments, which the audit log hides from it.

So does the release token of another application. The control passes the same arguments to `vatwork upgrade`.
"""

import json

from harness import IS_CONTROL, Cluster, build_release, create_token, deploy_accounts, run_reproduction

from audit.verdict import wait_until

SECRET = "signing-key-5f2c"


def reproduce():
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("tag", "set", "account", build_release(1))
    deploy_accounts(cluster, ["first"])
    arguments = json.dumps({"signing_key": SECRET})
    if IS_CONTROL:
        cluster.query_json("upgrade", "first", build_release(2), arguments)
    else:
        cluster.query_json("rollout", "start", build_release(2), arguments, "--tag", "account", "--canary", 0)
    assert wait_until(lambda: SECRET in cluster.run_command("audit").stdout, 10)
    _, viewer_path = create_token(cluster, "viewer", "--viewer")
    _, release_path = create_token(cluster, "pipeline", "--release", "--label", "app=other")
    audit_text = cluster.run_command("audit", "--config", viewer_path).stdout
    assert "arguments=(hidden)" in audit_text and SECRET not in audit_text
    readers = []
    for label, path in (("viewer", viewer_path), ("pipeline", release_path)):
        for rollout in cluster.query_json("rollout", "list", "--config", path):
            body = bytes(rollout["plan"]["arguments"]["body"])
            print(f"token={label} reads arguments={body!r}")
            readers += [label] * (SECRET.encode() in body)
    return readers, f"the tokens that read the arguments are readers={readers}"


run_reproduction(reproduce)
