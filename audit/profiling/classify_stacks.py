"""Reads the output of `perf script -F comm,ip,sym,dso`, and prints each activity's share of the busy samples."""

import argparse
import re
import sys
from collections import Counter

NODE_THREADS = r"^\s*(vatwork|worker-|gateway-|compiler|rocksdb|state-)"
# The first match counts.
ACTIVITIES = {
    "network": r"sock_write_iter|recvfrom|net_rx_action|vsock|virtio_transport",
    "disk": r"^\s*log-|loop_process|blk_|iomap|jbd2|ext4|virtblk",
    "computing": NODE_THREADS + r"(?!.*kernel\.kallsyms)",
    "idle": r"^\s*swapper(?!.*irq)",
    "wake-ups, interrupts and the rest": "",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network-process", help="the name of a process that carries the machine's traffic")
    name = parser.parse_args().network_process
    patterns = [("network", rf"^\s*{re.escape(name)}")] if name else []
    patterns += ACTIVITIES.items()
    stacks = filter(str.strip, sys.stdin.read().split("\n\n"))
    counts = Counter(next(key for key, pattern in patterns if re.search(pattern, stack, re.S)) for stack in stacks)
    del counts["idle"]
    for activity, count in counts.most_common():
        print(f"{100 * count / counts.total():3.0f}%  {activity}")


if __name__ == "__main__":
    main()
