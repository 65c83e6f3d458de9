# test: pass requires=release-0.2
# test: pass requires=release-0.2 --failure
"""Reading a backup of release 0.2, which has mode 0600, must not make its rows readable by other users.

The script watches `TMPDIR` while `recount` runs with the umask 022. The control uses a backup of the current release.
With `--failure` a write of the temporary store fails, which must leave nothing in `TMPDIR`.
"""

import os
import stat
import subprocess
import sys
from pathlib import Path

from support import BINARY, IS_CONTROL, Cluster, build_agent, run_reproduction

FIRST_BINARY = BINARY if IS_CONTROL else Path(os.environ["VATWORK_0_2_BINARY"])


def list_public_tables(directory):
    try:
        tables = [path for path in directory.glob("*/*.sst") if path.stat().st_mode & stat.S_IROTH]
        return [
            f"{stat.filemode(path.parent.stat().st_mode)} {stat.filemode(path.stat().st_mode)} {path.name}"
            for path in tables
            if path.parent.stat().st_mode & stat.S_IXOTH
        ]
    except FileNotFoundError:
        return []


def run_scenario():
    module, _ = build_agent(FIRST_BINARY)
    cluster = Cluster(node_count=1, binary=FIRST_BINARY)
    cluster.query_json("deploy", "ledger", module)
    for _ in range(8):
        cluster.call_method("ledger", "store_blobs", count=2000, byte_count=3000)
    archive, temporary_directory = cluster.root / "cluster.backup", cluster.root / "temporary"
    cluster.query_json("backup", archive, "--rate", 500)
    temporary_directory.mkdir()
    environment = {**os.environ, "TMPDIR": str(temporary_directory)}
    if "--failure" in sys.argv:
        command = ["bash", "-c", 'trap "" XFSZ; ulimit -f 1024; exec "$0" recount "$1"', BINARY, archive]
        result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        assert IS_CONTROL or "storage failure" in result.stderr, result.stderr
        paths = list(temporary_directory.iterdir())
        return not paths, f"after exit_code={result.returncode}, TMPDIR has {paths=}"
    public_tables = set()
    with subprocess.Popen([BINARY, "recount", archive], env=environment, umask=0o022) as recount:
        while recount.poll() is None:
            public_tables.update(list_public_tables(temporary_directory))
    assert recount.returncode == 0
    return not public_tables, f"files that every user could read: {sorted(public_tables)}"


run_reproduction(run_scenario)
