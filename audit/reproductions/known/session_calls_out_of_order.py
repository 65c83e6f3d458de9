# test: pass
"""A Python session's pipelined calls to one component must run in order and without gaps.

Four default sessions overload the component. The control's calls do no work.
"""

import contextlib
import time

from support import IS_CONTROL, Cluster, build_module, run_reproduction
from vatwork import errors

SESSION_COUNT = 4


def reproduce():
    module, cluster = build_module("party"), Cluster()
    cluster.deploy_component("party", module)
    parties = [cluster.connect_client().open_session().import_name("party") for _ in range(SESSION_COUNT)]
    calls, refused = {}, []
    for number in range(2400):
        time.sleep(0.003)
        # A refusal that is raised here is visible to the application before its next call, and does not count.
        with contextlib.suppress(errors.OverloadedError):
            arguments = {"number": number, "work_bytes": 0 if IS_CONTROL else 8_000_000, "result_bytes": 0}
            calls[number] = parties[number % SESSION_COUNT].start_call("append_number", **arguments)
    for number, call in calls.items():
        try:
            call.wait_for_result()
        except errors.OverloadedError:
            refused += [number] if number % SESSION_COUNT == 0 else []
    delivered = [number for number in cluster.call_method("party", "list_numbers") if number % SESSION_COUNT == 0]
    later_count = sum(number > refused[0] for number in delivered) if refused else 0
    is_consistent = delivered == sorted(delivered) and not set(refused) & set(delivered)
    return later_count or not is_consistent, (
        f"first session: {len(refused)} submitted calls were refused, and {later_count} ran after the first of them; "
        f"sorted and without refused calls: {is_consistent}"
    )


run_reproduction(reproduce)
