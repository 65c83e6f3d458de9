# test: pass
# test: fail --large
# known issue: Lost data and wrong answers
# trigger: The report of `rollback` exceeds a pipe's capacity, and the reader exits after the line with the result
# effect: The run fails with a warning. The next `rollback` [counts as its
#   repetition](journal/bugs/closed-pipe-repeats-rollback.md), changes nothing and exits with 0.
# avoid: Read the whole output, or pass `--expected-incarnation`.
"""A second `rollback` undoes a first one that printed its result.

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
    """Returns the exit code and standard error of `rollback`, and the line that its reader printed."""
    read_descriptor, write_descriptor = os.pipe()
    if HAS_LARGE_REPORT:
        fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, MIN_PIPE_BYTES)
    reader_command = ["sed", "-n", "1p"] if IS_CONTROL else ["head", "-n", "1"]
    reader = subprocess.Popen(reader_command, stdin=read_descriptor, stdout=subprocess.PIPE, text=True)
    os.close(read_descriptor)
    command = [BINARY, "rollback", "worker", "--allow-removed-methods", "--config", cluster.config_path]
    result = subprocess.run(command, stdout=write_descriptor, stderr=subprocess.PIPE, text=True, check=False)
    os.close(write_descriptor)
    return result.returncode, result.stderr, reader.communicate()[0].strip()


def run_scenario():
    old_module, new_module = build_agent(source=create_source() if HAS_LARGE_REPORT else None)
    cluster = Cluster(node_count=1)
    cluster.query_json("deploy", "worker", old_module)
    cluster.query_json("upgrade", "worker", new_module)
    previous_line = None
    for incarnation in range(3, 3 + RUN_COUNT):
        exit_code, stderr, line = run_pipeline(cluster)
        if not line.startswith(f"Upgraded worker to incarnation {incarnation}:"):
            assert exit_code == 0, stderr
            return False, f"after {previous_line=}, the next rollback changed nothing and exited with 0: {line=}"
        previous_line = line
    return True, f"each of {RUN_COUNT} rollbacks undid the previous one"


run_reproduction(run_scenario)
