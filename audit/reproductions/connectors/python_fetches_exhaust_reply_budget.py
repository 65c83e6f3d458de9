# test: pass
"""Python clients that only wait must not exhaust their token's budget for pending commands, which holds about 400,000.

Three processes each hold 40,000 monitors and one pending call. No fault is injected. Another client of the token must
still be able to call, and each pending call must get its result. With `--small`, one process holds 13,000 monitors, and
the run takes 20 minutes. In the control the processes are paused while they wait, so they send no periodic fetch.
"""

import asyncio
import signal
import sys
import time

from support import IS_CONTROL, run_scenario, start_cluster

PROCESS_COUNT, MONITOR_COUNT, WAIT_S = (1, 13_000, 1260) if "--small" in sys.argv else (3, 40_000, 180)
RESULT_TIMEOUT_S = 30
PROGRAM = f"""
import sys, vatwork
session = vatwork.Client(sys.argv[1]).open_session(sheds_load=False)
ledger = session.import_name("ledger")
monitors = [ledger.monitor() for _ in range({MONITOR_COUNT})]
monitors[-1].wait_for_ack(120)
call = ledger.start_call("defer_result", id=int(sys.argv[2]))
call.wait_for_ack()
print("ready", flush=True)
input()
try:
    print(call.wait_for_result({RESULT_TIMEOUT_S}))
except vatwork.errors.VatworkError as error:
    print(repr(error))
"""


async def check_clients(cluster, processes) -> list[str]:
    violations, start_s = [], time.monotonic()
    for process in processes * IS_CONTROL:
        process.send_signal(signal.SIGSTOP)
    while not violations and time.monotonic() < start_s + WAIT_S:
        await asyncio.sleep(2)
        status, body = await cluster.send_request("components/ledger/call/echo", {"value": 1})
        if status != 200 and body["error"].get("overload_cause") == "session_storage":
            count, elapsed_s = PROCESS_COUNT * MONITOR_COUNT, time.monotonic() - start_s
            violations.append(f"after {elapsed_s:.0f} s with {count} monitors, a call got {status=}: {body}")
    await asyncio.sleep(10)
    status, _ = await cluster.send_request("components/ledger/call/echo", {"value": 1})
    print(f"10 s later, a call got {status=}")
    for index, process in enumerate(processes):
        process.send_signal(signal.SIGCONT)
        await cluster.get_result("components/ledger/send/finish_result", {"id": index, "byte_count": 3})
    outputs = [
        output.decode().strip() for output, _ in await asyncio.gather(*(p.communicate(b"\n") for p in processes))
    ]
    return violations + [f"a call that was answered got {output}" for output in outputs if output != "xxx"]


async def scenario():
    async with start_cluster(1, shard_count=1) as cluster:
        await cluster.deploy_probe("ledger", 1)
        pipes = {"stdin": asyncio.subprocess.PIPE, "stdout": asyncio.subprocess.PIPE}
        processes = [
            await asyncio.create_subprocess_exec(
                sys.executable, "-c", PROGRAM, cluster.config_path, str(index), **pipes
            )
            for index in range(PROCESS_COUNT)
        ]
        try:
            for process in processes:
                assert await process.stdout.readline() == b"ready\n"
            return await check_clients(cluster, processes)
        finally:
            for process in processes:
                if process.returncode is None:
                    process.kill()


run_scenario(scenario, WAIT_S + 200)
