# test: pass
"""`rollout start --dry-run` must not say "the rollout would fail" if a selected component terminates meanwhile.

The rollout itself skips such a component and completes. Here one of the tag's components is terminated every few
milliseconds, as a contract for each trade is. The control terminates none.
"""

import threading

from releases import IS_CONTROL, Cluster, deploy_accounts, run_reproduction, start_release


def reproduce():
    cluster = Cluster(3, shard_count=2)
    names = deploy_accounts(cluster, 60)
    stop = threading.Event()

    def terminate_accounts():
        for name in [] if IS_CONTROL else names[1:]:
            if not stop.is_set():
                cluster.query_json("terminate", name)

    assert start_release(cluster, 2, "--dry-run").exit_code == 0
    thread = threading.Thread(target=terminate_accounts)
    thread.start()
    results = []
    while len(results) < 10 and all(result.exit_code == 0 for result in results):
        results.append(start_release(cluster, 2, "--dry-run", "--concurrency", 1))
    release = start_release(cluster, 2, "--soak", "0s", "--concurrency", 1)
    stop.set()
    thread.join()
    assert release.exit_code == 0, "the rollout was expected to complete"
    assert results[-1].exit_code == 0 or "has terminated" in results[-1].stdout, "the dry run failed for another cause"
    return results[-1].exit_code != 0, (
        f"the dry run had exit_code={results[-1].exit_code} and stderr={results[-1].stderr!r}; the rollout had exit_code=0"
    )


run_reproduction(reproduce)
