"""A client for Vatwork clusters. docs/python.md is the manual."""

from vatwork import errors
from vatwork.client import Client
from vatwork.config import ClientConfig
from vatwork.operator import Operator
from vatwork.pending import Pending
from vatwork.pool import FollowedRoot, SessionPool
from vatwork.reference import Reference
from vatwork.session import Session
from vatwork.streams import StreamEvent, StreamPage

__all__ = [
    "Client",
    "ClientConfig",
    "FollowedRoot",
    "Operator",
    "Pending",
    "Reference",
    "Session",
    "SessionPool",
    "StreamEvent",
    "StreamPage",
    "errors",
]
