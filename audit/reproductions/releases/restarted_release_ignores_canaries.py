# test: fail
# test: fail --interrupt
# known issue: Lost data and wrong answers
# trigger: A release is started again after `rollout abort` or an interruption
# effect: It [does not observe the earlier canaries](journal/bugs/repeated-start-passes-halt.md), and completes while they trap.
# avoid: Use `rollout resume`, or roll back before starting again.
"""A repeated release must not complete while a canary of its first attempt traps.

The first attempt is aborted during its soak, or with `--interrupt` loses its token. Its canary then gets calls that trap,
and the other accounts get calls that do not. In the control the first attempt continues, and the repetition joins it.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, build_release, deploy_accounts, get_releases, run_reproduction

from audit.verdict import wait_until


def reproduce():
    cluster = Cluster(1, replica_count=1)
    cluster.query_json("tag", "set", "account", build_release(1))
    names = deploy_accounts(cluster, ["first", "second", "third"])
    release = ("rollout", "start", build_release(3), "--tag", "account", "--canary", 1, "--soak", "10s")
    config_path = cluster.directory / "pipeline.toml"
    token = cluster.query_json("token", "create", "pipeline", "--operator", "--write-config", config_path)
    operator_path, cluster.inner.config_path = cluster.config_path, config_path
    cluster.query_json(*release, "--detach")
    cluster.inner.config_path = operator_path

    def list_canaries():
        return [name for name, number in get_releases(cluster, names).items() if number == 3]

    (canary,) = wait_until(list_canaries, 20)
    if not IS_CONTROL:
        cluster.query_json(
            *(("token", "revoke", token["id"]) if "--interrupt" in sys.argv else ("rollout", "abort", 1))
        )
    command, trap_count, deadline = cluster.start_command(*release), 0, time.monotonic() + 90
    time.sleep(1)
    while command.poll() is None and time.monotonic() < deadline:
        for name in names:
            _, body = cluster.send_http(1, f"/v1/components/{name}/call/withdraw", {"amount": int(name == canary)})
            trap_count += "no fee" in str(body)
        time.sleep(0.1)
    print(command.communicate(timeout=5)[0])
    assert trap_count or command.returncode, "the canary got no call"
    return command.returncode == 0, (
        f"exit_code={command.returncode} after {trap_count=} of {canary=}; releases={get_releases(cluster, names)}"
    )


run_reproduction(reproduce)
