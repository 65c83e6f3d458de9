# test: pass
"""A Python session must still work after the application has caught a KeyboardInterrupt.

Another process sends SIGINT at a random time while the application makes calls. After each signal,
one more call must be answered or fail. The control's signal handler sets a flag and raises nothing.
With `--blocking` the application uses `call`, and otherwise batches of `start_call`.
"""

import asyncio
import os
import random
import signal
import subprocess
import sys
import threading
import traceback

from support import IS_CONTROL, run_scenario, start_cluster
from vatwork import Client, errors

MAX_SIGNAL_COUNT = 3000
CALL_TIMEOUT_S = 15


def run_application(config_path: str) -> None:
    signals = []
    signal.signal(signal.SIGINT, (lambda *_: signals.append(1)) if IS_CONTROL else signal.default_int_handler)
    client = Client(config_path, timeout_s=CALL_TIMEOUT_S)
    ledger = client.open_session(sheds_load=False).import_name("ledger")
    other_ledger = client.open_session(sheds_load=False).import_name("ledger")
    for signal_count in range(1, MAX_SIGNAL_COUNT + 1):
        signals.clear()
        try:
            os.write(1, b"ready\n")
            for _ in range(100_000):
                if signals:
                    break
                if "--blocking" in sys.argv:
                    ledger.call("echo", value=1)
                else:
                    for pending in [ledger.start_call("echo", value=1) for _ in range(100)]:
                        pending.wait_for_result()
        except KeyboardInterrupt as interrupt:
            frame = traceback.extract_tb(interrupt.__traceback__)[-1]
        except RuntimeError as error:
            frame = traceback.extract_tb(error.__traceback__)[-1]
            print(f"SIGINT became {error!r}", file=sys.stderr)
        try:
            ledger.call("echo", value=2)
        except errors.ResultTimeoutError:
            try:
                other_ledger.start_call("echo", value=3).wait_for_result(5)
                scope = "the client's other session works"
            except errors.ResultTimeoutError:
                driver = next(thread for thread in threading.enumerate() if thread.name == "vatwork-driver")
                traceback.print_stack(sys._current_frames()[driver.ident])
                scope = "the client's other session hangs too"
            location = f"{os.path.basename(frame.filename)}:{frame.lineno}"
            print(
                f"no answer in {CALL_TIMEOUT_S} s after signal_count={signal_count} at {location}; {scope}", flush=True
            )
            return
        except errors.VatworkError:
            break
    print("done", flush=True)


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        arguments = [__file__, "--application", cluster.directory / "client.toml", *sys.argv[1:]]
        process = await asyncio.create_subprocess_exec(sys.executable, *arguments, stdout=subprocess.PIPE)
        end_time, signal_count = asyncio.get_running_loop().time() + 70, 0
        try:
            while (line := (await process.stdout.readline()).decode().strip()) == "ready":
                if asyncio.get_running_loop().time() > end_time:
                    line = "done"
                    break
                await asyncio.sleep(random.uniform(0.001, 0.015))
                process.send_signal(signal.SIGINT)
                signal_count += 1
        finally:
            if process.returncode is None:
                process.kill()
            await process.wait()
        print(f"signal_count={signal_count}")
        if not line:
            raise RuntimeError("the application exited without a verdict")
        await cluster.http.call_method("ledger", "echo", value=4)
        return [] if line == "done" else [line]


if "--application" in sys.argv:
    run_application(sys.argv[2])
    os._exit(0)
run_scenario(scenario)
