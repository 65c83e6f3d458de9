"""Makes the messages to a target fail from a refusal on, until the application has read one.

The shard refuses the rest of a chain of messages. See `chain_start` in docs/grpc.md.
"""

import math
from dataclasses import dataclass


@dataclass(eq=False, slots=True)
class Chain:
    """Consecutive messages to one order group. Application threads only set `is_read`."""

    start: int = 0
    """The sequence number of the first numbered message, or 0."""
    refused_serial_number: float = math.inf
    """Of the first message that the cluster has refused."""
    is_read: bool = False
    """The application has read a refusal, so its next message begins another chain."""
