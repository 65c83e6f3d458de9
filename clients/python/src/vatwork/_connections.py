"""Keeps an active stream to some node and a standby stream to another. Nothing here blocks."""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass

from vatwork._liveness import LivenessMonitor
from vatwork._stream import Stream, StreamEvent
from vatwork.config import ClientConfig
from vatwork.errors import UnauthenticatedError, UnreachableError, VatworkError
from vatwork.v1.gateway_pb2 import Topology

# How long one address is tried alone before the next is tried as well.
ATTEMPT_DELAY_S = 0.25
RECONNECT_DELAY_S = 0.1
# How long every reachable node may refuse the token. A new token takes a moment to reach them.
REFUSAL_TIMEOUT_S = 2.0
# How long after it is missing a standby stream is opened, so that a brief client opens none.
STANDBY_DELAY_S = 1.0
MAX_STANDBY_DELAY_S = 30.0
# How long a silent stream stays the standby after a switch.
STANDBY_TIMEOUT_S = 2.0


@dataclass(slots=True)
class AddressState:
    last_use_time: float = -math.inf
    error: VatworkError | None = None
    """Of the latest attempt since the streams last changed."""
    refusal_start_time: float = math.inf


class Connections:
    """Only the driver's thread uses it. It passes the events of `deliver_event` back in."""

    def __init__(self, config: ClientConfig, deliver_event: Callable[[StreamEvent], None]) -> None:
        self.active: Stream | None = None
        self.topology: Topology | None = None
        """The newest one. None until the first stream opens."""
        self.liveness = LivenessMonitor()
        self._standby: Stream | None = None
        self._standby_deadline = math.inf
        self._is_stalled = False
        self._config = config
        self._deliver_event = deliver_event
        self._addresses: dict[str, AddressState] = {}
        self._update_addresses([])
        self._attempts: dict[str, Stream] = {}
        self._attempt_count = 0
        """Since the streams last changed."""
        self._attempt_time = -math.inf
        """When the last attempt started, or the streams changed."""

    def poll(self, now: float, is_stalled: bool, is_waiting: bool) -> float:
        """Returns when to call it again.

        `is_stalled` asks for a stream to replace `active`, on which a request is unanswered if
        `is_waiting`.
        """
        self._is_stalled = is_stalled
        if self._standby and self._standby_deadline <= now:
            self._set_streams(now, self.active, None)
        if self._standby and is_stalled:
            self._set_streams(now, self._standby, None)
            self._is_stalled = False
        elif self._standby and self.liveness.should_switch():
            self.liveness.record_switch(now)
            self._set_streams(now, self._standby, self.active)
            self._standby_deadline = now + STANDBY_TIMEOUT_S
        if self.active:
            self.active.refresh_topology(now)
        if self.active and self._standby:
            return self.liveness.send_pings(now, is_waiting, self.active, self._standby)
        if self._get_next_attempt_time() <= now and not self._start_attempt(now):
            return now + RECONNECT_DELAY_S
        return self._get_next_attempt_time()

    def handle_frame(self, stream: Stream) -> None:
        if stream is self.active:
            self.liveness.restart()
        elif stream is self._standby:
            self._standby_deadline = math.inf
            self.liveness.record_standby_frame()

    def handle_topology(self, stream: Stream, topology: Topology, now: float) -> None:
        if self.topology is None or self.topology.version <= topology.version:
            self.topology = topology
            self._update_addresses(list(topology.nodes.values()))
        if self._attempts.get(stream.address) is not stream:
            return
        del self._attempts[stream.address]
        if self.active is None or self._is_stalled:
            self._is_stalled = False
            self._set_streams(now, stream, None)
        elif stream.node != self.active.node:
            self._set_streams(now, self.active, stream)
        else:
            stream.close()
            return
        stream.start_exchange()

    def handle_failure(self, stream: Stream, error: VatworkError, now: float) -> None:
        """Raises the error that ends the client, if there is one."""
        if stream in (self.active, self._standby):
            self._set_streams(now, self._standby if stream is self.active else self.active, None)
        elif self._attempts.get(stream.address) is stream:
            self._attempts.pop(stream.address).close()
            if self._is_stream_urgent():
                self._attempt_time = -math.inf
        else:
            return
        if not isinstance(error, UnreachableError | UnauthenticatedError):
            raise error
        state = self._addresses.get(stream.address, AddressState())
        state.last_use_time, state.error = now, error
        is_refusal = isinstance(error, UnauthenticatedError)
        state.refusal_start_time = min(state.refusal_start_time, now) if is_refusal else math.inf
        if self.active is None and state.refusal_start_time + REFUSAL_TIMEOUT_S <= now:
            raise error
        errors = [state.error for state in self._addresses.values()]
        if self.topology is None and all(errors):
            refusals = (error for error in errors if isinstance(error, UnauthenticatedError))
            raise next(refusals, UnreachableError("; ".join(map(str, errors))))

    def close(self) -> None:
        self._set_streams(0, None, None)

    def _update_addresses(self, learned_addresses: list[str]) -> None:
        addresses = list({*self._config.endpoints, *learned_addresses})
        random.SystemRandom().shuffle(addresses)
        self._addresses = {key: self._addresses.get(key, AddressState()) for key in addresses}

    def _is_stream_urgent(self) -> bool:
        return self.active is None or self._is_stalled

    def _get_next_attempt_time(self) -> float:
        if self._is_stream_urgent():
            return self._attempt_time + ATTEMPT_DELAY_S if self._attempt_count else -math.inf
        if self.topology is None or len(self.topology.nodes) < 2:
            return math.inf
        delay_s = STANDBY_DELAY_S * max(1, self._attempt_count / 2)
        return self._attempt_time + min(delay_s, MAX_STANDBY_DELAY_S)

    def _start_attempt(self, now: float) -> bool:
        """Tries the least recently used address, and for every second attempt such an endpoint.

        Behind a load balancer or a tunnel, no learned address answers. Returns whether an
        address was available.
        """
        if self.active and self.active.address in self._addresses:
            self._addresses[self.active.address].last_use_time = now - RECONNECT_DELAY_S
        candidates = [
            (self._attempt_count % 2 == 1 and key not in self._config.endpoints, state, key)
            for key, state in self._addresses.items()
            if key not in self._attempts and state.last_use_time <= now - RECONNECT_DELAY_S
        ]
        if not candidates:
            return False
        _, state, address = min(candidates, key=lambda item: (item[0], item[1].last_use_time))
        state.last_use_time = self._attempt_time = now
        self._attempt_count += 1
        self._attempts[address] = Stream(self._config, address, self._deliver_event)
        return True

    def _set_streams(self, now: float, active: Stream | None, standby: Stream | None) -> None:
        """Closes every other stream and attempt."""
        for stream in (self.active, self._standby):
            if stream and stream not in (active, standby):
                self._addresses.get(stream.address, AddressState()).last_use_time = now
                stream.close()
        while self._attempts:
            self._attempts.popitem()[1].close()
        for state in self._addresses.values():
            state.error, state.refusal_start_time = None, math.inf
        self.active, self._standby, self._standby_deadline = active, standby, math.inf
        self._attempt_count, self._attempt_time = 0, now
        self.liveness.restart()
