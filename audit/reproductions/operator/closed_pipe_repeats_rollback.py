# test: pass
# test: pass --large
"""`rollback` returns to the old version whatever its reader does, and a second one changes nothing.

Each `rollback` is piped into `head -n 1`, which prints the line with the result and may exit before the next line is
written. The control pipes into `sed -n 1p`, which reads all of its input.
With `--large` the versions differ in so many methods that the report exceeds the pipe, which has its minimum capacity.
"""

import fcntl
import os
import subprocess
import sys

from support import BINARY, IS_CONTROL, Cluster, build_agent, run_reproduction

HAS_LARGE_REPORT = "--large" in sys.argv
RUN_COUNT = 5 if HAS_LARGE_REPORT else 150
ADDED_METHOD_COUNT = 100
MIN_PIPE_BYTES = 4096


def create_source():
    """Returns a component whose version 2 adds `ADDED_METHOD_COUNT` methods with long names."""
    methods = "".join(f"pub fn {'a' * 100}_{index}(&self) {{}}\n" for index in range(ADDED_METHOD_COUNT))
    return f"""
        use vatwork_sdk::prelude::*;

        #[data]
        #[derive(Default)]
        pub struct Agent {{}}

        #[cfg(not(feature = "v2"))]
        #[object]
        impl Agent {{}}

        #[cfg(feature = "v2")]
        #[object]
        impl Agent {{ {methods} }}

        component!(Agent);
    """.encode()


def run_pipeline(cluster):
    """Returns the line that the reader of `rollback` printed."""
    read_descriptor, write_descriptor = os.pipe()
    if HAS_LARGE_REPORT:
        fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, MIN_PIPE_BYTES)
    reader_command = ["sed", "-n", "1p"] if IS_CONTROL else ["head", "-n", "1"]
    reader = subprocess.Popen(reader_command, stdin=read_descriptor, stdout=subprocess.PIPE, text=True)
    os.close(read_descriptor)
    command = [BINARY, "rollback", "worker", "--allow-removed-methods", "--config", cluster.config_path]
    subprocess.run(command, stdout=write_descriptor, check=False)
    os.close(write_descriptor)
    return reader.communicate()[0].strip()


def run_scenario():
    old_module, new_module = build_agent(source=create_source() if HAS_LARGE_REPORT else None)
    cluster = Cluster(node_count=1)
    cluster.query_json("deploy", "worker", old_module)
    for incarnation in range(3, 3 + 2 * RUN_COUNT, 2):
        cluster.query_json("upgrade", "worker", new_module)
        lines = [run_pipeline(cluster) for _ in range(2)]
        (row,) = cluster.query_json("list")
        expected_prefixes = (f"Upgraded worker to incarnation {incarnation}:", "Nothing to do")
        if row["incarnation"] != incarnation or not all(map(str.startswith, lines, expected_prefixes)):
            return False, f"expected one rollback to {incarnation=}, got {lines=} and {row=}"
    return True, f"each of {RUN_COUNT} pairs of rollbacks took effect once"


run_reproduction(run_scenario)
