# test: pass
"""`DELETE /v1/tokens/ID` must succeed for the caller's own token. The control revokes it with another token."""

from harness import IS_CONTROL, Cluster, run_reproduction


def reproduce():
    cluster = Cluster(3)
    results = []
    for node in (1, 2, 3):
        token = cluster.query_json("token", "create", f"job-{node}", "--operator")
        caller = None if IS_CONTROL else token["token"]
        response = cluster.send_http(node, f"/v1/tokens/{token['id']}", method="DELETE", token=caller, timeout_s=50)
        print(f"{node=} {response=}")
        results.append(response[0])
        assert cluster.send_http(node, "/v1/tokens", method="GET", token=token["token"])[0] == 401
    return set(results) != {200}, f"statuses={results}"


run_reproduction(reproduce)
