# test: pass
"""A client reopens its session while its predecessor's commands are in a paused node.

Nothing that the predecessor sent may be admitted afterwards. That needs a process ID, so an open or a numbered command
without one must be refused. The control omits those.
"""

import time

import cbor2
from support import COUNTER_V1, IS_CONTROL, Cluster, RawStream, run_reproduction


class Process:
    def __init__(self, cluster, node, process_id):
        self.stream, self.process_id = RawStream(cluster, node), process_id
        options = {"shard": 1, "key": "payments", "idle_timeout_s": 600, "process": self.process_id}
        self.opened = self.stream.perform_request(open_session=options).session_opened
        if self.opened.owner != self.process_id:
            take_over = {"previous_owner": self.opened.owner, "skips_sequences": True}
            self.opened = self.stream.wait_for_response(self.send_operation(take_over=take_over)).session_opened
        self.counter = self.stream.wait_for_response(self.send_operation(import_name="counter")).imported
        self.sequence = self.opened.next_sequence - 1

    def send_operation(self, **operation):
        return self.stream.send_requests(
            {"session": {"session": self.opened.session, "process": self.process_id, **operation}}
        )[0]

    def send_call(self, method, **arguments):
        self.sequence += 1
        call = {"target": self.counter, "method": method, "arguments": {"body": cbor2.dumps(arguments)}}
        return self.send_operation(submit={"id": {"sequence": self.sequence}, "call": call})


def check_refusals(process):
    process.process_id = 0
    responses = [
        process.stream.perform_request(open_session={"shard": 1, "key": "payments", "idle_timeout_s": 600}),
        process.stream.wait_for_response(process.send_call("increment", amount=100)),
    ]
    return all("upgrade the client library" in str(response.refused) for response in responses), responses


def reproduce():
    cluster = Cluster()
    cluster.deploy_component("counter", COUNTER_V1)
    leaders = [shard["leader"] for shard in cluster.list_shards()]
    follower = next(node for node in cluster.nodes if node not in leaders)
    predecessor = Process(cluster, follower, 1)
    cluster.pause_node(follower)
    time.sleep(0.1)
    predecessor.send_call("get")
    predecessor.send_call("increment", amount=100)
    successor = Process(cluster, leaders[1], 2)
    response = successor.stream.wait_for_response(successor.send_call("get"))
    assert cbor2.loads(response.fulfilled.body) == 0
    cluster.resume_node(follower)
    if not IS_CONTROL:
        are_refused, responses = check_refusals(successor)
        if not are_refused:
            return True, f"requests without a process ID got {responses=}"
    time.sleep(3)
    total = cluster.call_method("counter", "get")
    return total != 0, f"the successor read 0 after it opened the session; the total then became {total}"


run_reproduction(reproduce)
