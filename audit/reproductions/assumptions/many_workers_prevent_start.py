# test: fail
# known issue: Other defects
# trigger: A node has 64 workers, a component has over 50 timers, or a method's name has a quotation mark
# effect: The node does not start. The dashboard's second page gets 400. The metric's label is escaped twice.
# avoid: Use fewer workers, and `vatwork inspect`.
"""A node must start with `--worker-count 64` and unlimited virtual memory. The control has 32 workers."""

import resource
import signal

from support import IS_CONTROL, Cluster, run_reproduction, wait_until


def reproduce():
    assert resource.getrlimit(resource.RLIMIT_AS)[0] == resource.RLIM_INFINITY, "virtual memory is limited"
    cluster, worker_count = Cluster(1, replica_count=1), 32 if IS_CONTROL else 64
    cluster.stop_node(1, signal.SIGTERM)
    cluster.inner.node_flags += ["--worker-count", str(worker_count)]
    cluster.start_node(1)
    if wait_until(lambda: not cluster.is_running(1), 3):
        last_line = cluster.get_log_path(1).read_text().splitlines()[-1]
        return True, f"{worker_count=} exit_code={cluster.processes[1].returncode} {last_line}"
    assert cluster.wait_until_healthy(30), "the node runs, but is not healthy"
    return False, f"{worker_count=}: the node is healthy"


run_reproduction(reproduce)
