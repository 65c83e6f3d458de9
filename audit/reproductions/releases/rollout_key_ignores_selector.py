# test: fail
# known issue: Lost data and wrong answers
# trigger: Two plans share an idempotency key, or a component ends during a dry run
# effect: The second plan gets `completed` and upgrades nothing. The dry run fails where the rollout succeeds.
# avoid: Use a new key for each plan.
"""`POST /v1/rollouts` with a used `Idempotency-Key` and another `from` returns 200 and the earlier, completed rollout.

The second selection is never upgraded. With `--tokens`, another client's first use of the key gets `conflict`, because
rollouts' keys are not per client. The control uses two keys.
"""

import sys

from harness import IS_CONTROL, Cluster, build_release, create_token, get_releases, run_reproduction

USES_TOKENS = "--tokens" in sys.argv


def reproduce():
    cluster = Cluster(1, replica_count=1)
    modules = {release: cluster.query_json("upload", build_release(release))["module"] for release in (1, 2, 4)}
    for name, release in (("first", 1), ("second", 2)):
        cluster.query_json("deploy", name, modules[release], "--label", f"app={name}")
    responses = []
    for name, release in (("first", 1), ("second", 2)):
        token = create_token(cluster, name, "--release", "--label", f"app={name}")[0] if USES_TOKENS else None
        selector = {"labels": {"app": name}} if USES_TOKENS else {"from": modules[release]}
        plan, key = {"module": modules[4], "stages": ["100%"], **selector}, f"build-42{name * IS_CONTROL}"
        status, body = cluster.send_http(1, "/v1/rollouts", plan, key=key, token=token)
        responses.append((status, body.get("id"), body.get("state") or body["error"]["message"]))
        if status == 200:
            cluster.query_json("rollout", "watch", body["id"])
    releases = get_releases(cluster, ["first", "second"])
    has_bug = releases["second"] != 4 and (USES_TOKENS or responses[1][0] == 200)
    return has_bug, f"responses={responses}, releases={releases}"


run_reproduction(reproduce)
