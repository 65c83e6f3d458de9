"""Makes the messages to a target fail from a refusal on, until the application has read one.

The shard refuses the rest of a chain of messages. See `chain_start` in docs/grpc.md.
"""

from dataclasses import dataclass


@dataclass(slots=True)
class Chain:
    """The current chain of one order group. Only the driver's thread changes `start`."""

    start: int = 0
    refused_start: int = 0
    """The start of the latest chain of which the application has read a refusal."""

    def add_message(self, sequence: int, refused_start: int) -> int:
        """Returns its chain's start. `refused_start` is from when the application submitted it."""
        if refused_start == self.start:
            self.start = sequence
        return self.start

    def record_read(self, chain_start: int) -> None:
        self.refused_start = max(self.refused_start, chain_start)
