# test: fail
# measures latency
# known issue: Hangs and crashes
# trigger: A busy worker runs on the one CPU that takes a disk's interrupts, and several nodes share that disk
# effect: Its shards' p99 [rises to seconds](journal/design/sync-pacing.md), and calls are refused.
# avoid: Keep nodes off that CPU, which `/proc/interrupts` shows.
"""A busy shard's latency must not collapse when its worker thread runs on the CPU that completes disk requests.

The script runs `vatwork bench`, and pins the busiest worker thread to that CPU, where Linux otherwise puts it for
some seconds at a time. `--control` pins the thread to an idle CPU. All other threads avoid both CPUs.

`TMPDIR` must be on a disk whose interrupts go to one CPU, such as a virtio disk with one queue.
"""

import collections
import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from harness import IS_CONTROL, exit_with_verdict

BINARY = os.environ["VATWORK_BINARY"]
NODE_COUNT, WARM_UP_S, DURATION_S, MAX_P99_MS = 5, 5, 10, 250
MIN_CPU_COUNT, PROBE_SYNC_COUNT, START_TIMEOUT_S = 8, 200, 60


def read_block_interrupt_counts():
    """Returns the count of BLOCK softirqs of each CPU."""
    lines = Path("/proc/softirqs").read_text().splitlines()
    counts = next(line.split()[1:] for line in lines if line.split()[0] == "BLOCK:")
    names = lines[0].split()
    return collections.Counter({int(name[3:]): int(count) for name, count in zip(names, counts, strict=True)})


def find_interrupt_cpu(cpus):
    """Returns the CPU that completes nearly all syncs, whichever of `cpus` requests them."""
    start_counts = read_block_interrupt_counts()
    with tempfile.TemporaryFile(buffering=0) as file:
        for cpu in (min(cpus), max(cpus)):
            os.sched_setaffinity(0, {cpu})
            for _ in range(PROBE_SYNC_COUNT):
                file.write(b"x")
                os.fdatasync(file.fileno())
    counts = read_block_interrupt_counts() - start_counts
    cpu = max(counts, key=counts.get, default=None)
    if cpu not in cpus or counts[cpu] < max(PROBE_SYNC_COUNT, 0.9 * counts.total()):
        raise RuntimeError(f"no CPU of cpus={sorted(cpus)} has 90% of block_interrupt_counts={dict(counts)}")
    return cpu


def read_worker_cpu_times(process_id):
    """Returns the CPU seconds of each worker thread of the descendants of `process_id`, by thread ID."""
    cpu_times = collections.Counter()
    for thread in Path(f"/proc/{process_id}/task").glob("*"):
        with contextlib.suppress(OSError):
            if (thread / "comm").read_text().startswith("worker-"):
                cpu_times[int(thread.name)] = int((thread / "schedstat").read_text().split()[0]) / 1e9
            for child_id in (thread / "children").read_text().split():
                cpu_times.update(read_worker_cpu_times(child_id))
    return cpu_times


def wait_for_busy_worker(process):
    """Returns the ID of the thread that is the busiest, and above 30% of a CPU, in three consecutive seconds."""
    thread_ids = []
    for _ in range(START_TIMEOUT_S):
        start_times = read_worker_cpu_times(process.pid)
        time.sleep(1)
        busiest = (read_worker_cpu_times(process.pid) - start_times).most_common(1)
        thread_ids.append(busiest[0][0] if busiest and busiest[0][1] > 0.3 else None)
        if thread_ids[-1] and thread_ids[-3:] == thread_ids[-1:] * 3:
            print(f"pinning thread_id={thread_ids[-1]} with cpu_percent={100 * busiest[0][1]:.0f}", flush=True)
            return thread_ids[-1]
        if process.poll() is not None:
            break
    raise RuntimeError(f"no worker is busy: exit_code={process.returncode} timeout_s={START_TIMEOUT_S}")


def run_scenario():
    cpus = os.sched_getaffinity(0)
    if len(cpus) < MIN_CPU_COUNT:
        raise RuntimeError(f"cpu_count={len(cpus)} is below {MIN_CPU_COUNT}")
    interrupt_cpu = find_interrupt_cpu(cpus)
    idle_cpu = max(cpus - {interrupt_cpu})
    os.sched_setaffinity(0, cpus - {interrupt_cpu, idle_cpu})
    flags = ["--nodes", NODE_COUNT, "--rate", 20_000, "--warmup", WARM_UP_S, "--duration", DURATION_S]
    command = [BINARY, "bench", "fan-in", "--scale", "0.1", "--json", *map(str, flags), "--", "--core-count", "2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            os.sched_setaffinity(wait_for_busy_worker(process), {idle_cpu if IS_CONTROL else interrupt_cpu})
            start_counts = read_block_interrupt_counts()
            time.sleep(DURATION_S / 2)
            interrupt_rate = (read_block_interrupt_counts() - start_counts)[interrupt_cpu] / (DURATION_S / 2)
            report = json.loads(process.communicate(timeout=180)[0])
        finally:
            process.terminate()
    if report["failure"] or report["violation_count"]:
        raise RuntimeError(f"failure={report['failure']} violation_count={report['violation_count']}")
    sync_rate = report["fsyncs_per_message"] * report["messages_per_second"] / NODE_COUNT
    print(f"syncs_per_node_second={sync_rate:.0f} interrupts_per_second={interrupt_rate:.0f}")
    figure = " ".join(f"{key}={report[key]:.0f}" for key in ("overload_refusal_count", "p50_ms", "worst_p99_ms"))
    return report["worst_p99_ms"] > MAX_P99_MS, figure


exit_with_verdict(run_scenario)
