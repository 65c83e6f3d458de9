"""Keeps a stream to some node, and the addresses at which to find another. Nothing here blocks."""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass

from vatwork._stream import Stream, StreamEvent
from vatwork.config import ClientConfig
from vatwork.errors import UnauthenticatedError, UnreachableError, VatworkError
from vatwork.v1.gateway_pb2 import Topology

# How long one address is tried alone before the next is tried as well.
ATTEMPT_DELAY_S = 0.25
RECONNECT_DELAY_S = 0.1
# How long every reachable node may refuse the token. A new token takes a moment to reach them.
REFUSAL_TIMEOUT_S = 2.0


@dataclass(slots=True)
class AddressState:
    last_use_time: float = -math.inf
    error: VatworkError | None = None
    """Of the latest attempt since a stream last opened."""
    refusal_start_time: float = math.inf


class Connections:
    """Only the driver's thread uses it. It passes the events of `deliver_event` back in."""

    def __init__(self, config: ClientConfig, deliver_event: Callable[[StreamEvent], None]) -> None:
        self.active: Stream | None = None
        self.topology: Topology | None = None
        """The newest one. None until the first stream opens."""
        self._config = config
        self._deliver_event = deliver_event
        self._addresses: dict[str, AddressState] = {}
        self._update_addresses([])
        self._attempts: dict[str, Stream] = {}
        self._attempt_count = 0
        """Since a stream last opened."""
        self._next_attempt_time = -math.inf

    def poll(self, now: float, is_stalled: bool) -> float:
        """Returns when to call it again. `is_stalled` asks for a stream to replace `active`."""
        if self.active:
            self.active.refresh_topology(now)
            if not is_stalled:
                self._close_attempts()
                return math.inf
        if self._next_attempt_time <= now:
            self._start_attempt(now)
        return self._next_attempt_time

    def handle_topology(self, stream: Stream, topology: Topology, now: float) -> None:
        if self.topology is None or self.topology.version <= topology.version:
            self.topology = topology
            self._update_addresses(list(topology.nodes.values()))
        if self._attempts.get(stream.address) is stream:
            del self._attempts[stream.address]
            self._close_active(now)
            self._close_attempts()
            self.active = stream
            stream.start_exchange()

    def handle_failure(self, stream: Stream, error: VatworkError, now: float) -> None:
        """Raises the error that ends the client, if there is one."""
        if stream is self.active:
            self._close_active(now)
        elif self._attempts.get(stream.address) is stream:
            self._attempts.pop(stream.address).close()
            self._next_attempt_time = now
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
        self._close_active(0)
        self._close_attempts()

    def _update_addresses(self, learned_addresses: list[str]) -> None:
        addresses = list({*self._config.endpoints, *learned_addresses})
        random.SystemRandom().shuffle(addresses)
        self._addresses = {key: self._addresses.get(key, AddressState()) for key in addresses}

    def _start_attempt(self, now: float) -> None:
        """Tries the least recently used address, and for every second attempt such an endpoint.

        Behind a load balancer or a tunnel, no learned address answers.
        """
        if self.active and self.active.address in self._addresses:
            self._addresses[self.active.address].last_use_time = now - RECONNECT_DELAY_S
        candidates = [
            (self._attempt_count % 2 == 1 and key not in self._config.endpoints, state, key)
            for key, state in self._addresses.items()
            if key not in self._attempts and state.last_use_time <= now - RECONNECT_DELAY_S
        ]
        if not candidates:
            self._next_attempt_time = now + RECONNECT_DELAY_S
            return
        _, state, address = min(candidates, key=lambda item: (item[0], item[1].last_use_time))
        state.last_use_time, self._next_attempt_time = now, now + ATTEMPT_DELAY_S
        self._attempt_count += 1
        self._attempts[address] = Stream(self._config, address, self._deliver_event)

    def _close_active(self, now: float) -> None:
        if stream := self.active:
            self.active = None
            self._addresses.get(stream.address, AddressState()).last_use_time = now
            stream.close()

    def _close_attempts(self) -> None:
        if self._attempt_count:
            while self._attempts:
                self._attempts.popitem()[1].close()
            for state in self._addresses.values():
                state.error, state.refusal_start_time = None, math.inf
            self._attempt_count, self._next_attempt_time = 0, -math.inf
