# test: pass
"""A key that the stale replica holds runs again if its lost component had moved to the replaced shard.

Each counter moves from shard 1 to shard 2 and gets one keyed call, which all replicas store. Shard 2 is then replaced,
each name is deployed again, and each call is repeated. `--control` deploys the counters in shard 2, without a move.
"""

from support import COUNTER_MODULE, IS_CONTROL, lose_shard, open_cluster

from audit.verdict import PromiseViolation, log_event, run_reproduction

NAMES = [f"account-{index}" for index in range(10)]


async def run_scenario():
    async with open_cluster(6, shard_count=2, has_proxy=True) as (cluster, http):
        ids, repeated_names = {}, []
        for name in NAMES:
            report = await cluster.query_json("deploy", name, COUNTER_MODULE, "--shard", 2 if IS_CONTROL else 1)
            ids[name] = report["component"]
            await cluster.query_json("move", name, "--shard", 2, "--max-pause", "5s")
            await http.send_expecting_success(f"components/{name}/call/increment", {"amount": 100}, "payment-17")
        log_event(f"replaced: {await lose_shard(cluster, http, 2, 1)}")
        for name in NAMES:
            report = await cluster.query_json("deploy", name, COUNTER_MODULE, "--replaces", ids[name])
            path = f"components/{name}/call/increment"
            status, response = await http.send_until_answered(path, {"amount": 100}, "payment-17")
            total = await http.call_method(name, "increment", amount=0)
            log_event(f"{name} is {report['component']}: {status=} {str(response)[:45]} {total=}")
            repeated_names += [name] * bool(total)
        if repeated_names:
            raise PromiseViolation(f"the keyed call ran again for {len(repeated_names)} of {len(NAMES)} names")
        return "no keyed call ran again"


run_reproduction(run_scenario)
