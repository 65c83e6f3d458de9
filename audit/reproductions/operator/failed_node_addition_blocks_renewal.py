# test: pass
# test: pass --client-file
"""After a write fails in `cluster init --add`, its repetition and `cluster certificates renew` must succeed.

A limit on the file size fails the write, as a full disk does. The control has no limit, and adds two nodes.
With `--client-file` the limit fails only the last write, of `client.toml`.
"""

import subprocess
import sys
import tempfile

from support import BINARY, IS_CONTROL, run_reproduction

FILE_SIZE_LIMIT_BYTES = 800 if "--client-file" in sys.argv else 100


def run_scenario():
    with tempfile.TemporaryDirectory() as directory:

        def run_command(*arguments, prefix=()):
            command = [*prefix, BINARY, "cluster", *arguments]
            # Python ignores SIGXFSZ, so the write fails instead of ending the process.
            return subprocess.run(command, cwd=directory, capture_output=True, text=True, restore_signals=False)

        run_command("init", "--output-dir", "cluster", "127.0.0.1", "127.0.0.2", "127.0.0.3").check_returncode()
        addition = ("init", "--add", "--output-dir", "cluster")
        prefix = () if IS_CONTROL else ("prlimit", f"--fsize={FILE_SIZE_LIMIT_BYTES}")
        first_result = run_command(*addition, "127.0.0.5" if IS_CONTROL else "127.0.0.4", prefix=prefix)
        assert first_result.returncode == int(not IS_CONTROL), first_result
        results = [run_command(*addition, "127.0.0.4"), run_command("certificates", "renew", "cluster")]
    errors = [result.stderr for result in results if result.returncode != 0]
    return not errors, f"first_error={first_result.stderr!r} later_errors={errors}"


run_reproduction(run_scenario)
