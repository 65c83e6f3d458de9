"""Measures the round trip to one peer, a sync and a fixed computation. Run it on every machine at once."""

import argparse
import json
import os
import socket
import statistics
import tempfile
import threading
import time
from collections.abc import Callable

from record import read_machine_counters

SAMPLE_COUNT = 1500
# About the interval between a node's packets under the main workload. Caches are colder than in a tight loop.
PAUSE_S = 0.001
PAYLOAD = bytes(600)
CONNECT_TIMEOUT_S = 60


def read_busy_us() -> int:
    counters = read_machine_counters()
    return 10_000 * sum(counters[f"cpu.{state}"] for state in ("user", "nice", "system", "irq", "softirq"))


def measure_operation(operation: Callable[[], object]) -> dict[str, int]:
    durations_us, start_busy_us = [], read_busy_us()
    for _ in range(SAMPLE_COUNT):
        time.sleep(PAUSE_S)
        start_ns = time.perf_counter_ns()
        operation()
        durations_us.append((time.perf_counter_ns() - start_ns) // 1000)
    percentiles = statistics.quantiles(durations_us, n=100)
    cpu_us = (read_busy_us() - start_busy_us) // SAMPLE_COUNT
    return {"p50_us": round(percentiles[49]), "p99_us": round(percentiles[98]), "machine_cpu_us": cpu_us}


def serve_echoes(listener: socket.socket) -> None:
    connection, _ = listener.accept()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while data := connection.recv(len(PAYLOAD)):
        connection.sendall(data)


def connect_to_peer(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_S
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peer", required=True, help="the next machine of a ring")
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--directory", required=True, help="on the disk of the nodes' data")
    arguments = parser.parse_args()

    server = threading.Thread(target=serve_echoes, args=[socket.create_server(("", arguments.port))])
    server.start()
    with connect_to_peer(arguments.peer, arguments.port) as peer:
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        round_trip = measure_operation(lambda: (peer.sendall(PAYLOAD), peer.recv(len(PAYLOAD), socket.MSG_WAITALL)))
    server.join()
    with tempfile.TemporaryFile(dir=arguments.directory) as file:
        sync = measure_operation(lambda: (os.pwrite(file.fileno(), PAYLOAD, 0), os.fdatasync(file.fileno())))
    pause, computation = measure_operation(lambda: None), measure_operation(lambda: sum(range(10_000)))
    print(json.dumps({"round_trip": round_trip, "sync": sync, "pause": pause, "computation": computation}))


if __name__ == "__main__":
    main()
