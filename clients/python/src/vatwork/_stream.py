"""One gRPC stream to one node."""

import math
import threading
from collections.abc import Callable, Iterable
from queue import SimpleQueue

import grpc

from vatwork.config import ClientConfig
from vatwork.errors import ClientClosedError, UnauthenticatedError, UnreachableError, VatworkError
from vatwork.v1.gateway_pb2 import ClientFrame, Request, ServerFrame, Topology
from vatwork.v1.stream_pb2 import ReadStreamRequest, ReadStreamResponse
from vatwork.v1.value_pb2 import Empty

SERVICE_PATH = "/vatwork.v1.Gateway"
CONNECT_TIMEOUT_S = 5.0
MIN_TOPOLOGY_REFRESH_INTERVAL_S = 1.0
MAX_FRAME_REQUEST_COUNT = 4096
TARGET_FRAME_BYTES = 256 << 10
CHANNEL_OPTIONS = [
    # Every node's certificate has this name, whatever its address.
    ("grpc.ssl_target_name_override", "vatwork"),
    ("grpc.max_receive_message_length", -1),
    # Otherwise a new channel inherits the reconnection back-off of another one.
    ("grpc.use_local_subchannel_pool", 1),
]

StreamEvent = tuple["Stream", Topology | ServerFrame | VatworkError]


class Stream:
    """Connects in the background. Other threads pass its events to `deliver_event`.

    The first is the node's topology, after which the exchange can start. The last is an error.
    """

    def __init__(
        self, config: ClientConfig, address: str, deliver_event: Callable[[StreamEvent], None]
    ) -> None:
        self.address = address
        self.node = 0
        """The node that has answered at `address`."""
        self._deliver_event = deliver_event
        self._frames: SimpleQueue[ClientFrame | None] = SimpleQueue()
        self._metadata = (("authorization", f"Bearer {config.token}"),)
        self._topology: Topology | None = None
        self._announced_version = 0
        self._refresh_time = -math.inf
        credentials = grpc.ssl_channel_credentials(config.ca_certificate.encode())
        self._channel = grpc.secure_channel(address, credentials, CHANNEL_OPTIONS)
        self._request_topology()

    def start_exchange(self) -> None:
        exchange = self._channel.stream_stream(
            f"{SERVICE_PATH}/Exchange", ClientFrame.SerializeToString, ServerFrame.FromString
        )
        self._server_frames = exchange(iter(self._frames.get, None), metadata=self._metadata)
        threading.Thread(target=self._read_frames, name="vatwork-reader", daemon=True).start()
        # The answer has the topology's version, which may have changed meanwhile.
        self.send_ping()

    def send_ping(self) -> None:
        self._frames.put(ClientFrame())

    def refresh_topology(self, now: float) -> None:
        """Requests the topology if a frame has announced a newer one."""
        is_outdated = self._topology and self._topology.version < self._announced_version
        if is_outdated and self._refresh_time <= now and self._topology_call.done():
            self._refresh_time = now + MIN_TOPOLOGY_REFRESH_INTERVAL_S
            self._request_topology()

    def send_requests(self, requests: Iterable[Request]) -> int:
        """Returns their size in bytes."""
        frame, frame_start, byte_count = ClientFrame(), 0, 0
        for request in requests:
            frame.requests.append(request)
            byte_count += request.ByteSize()
            is_full = byte_count - frame_start >= TARGET_FRAME_BYTES
            if is_full or len(frame.requests) == MAX_FRAME_REQUEST_COUNT:
                self._frames.put(frame)
                frame, frame_start = ClientFrame(), byte_count
        if frame.requests:
            self._frames.put(frame)
        return byte_count

    def read_page(self, request: ReadStreamRequest) -> "grpc.Future[ReadStreamResponse]":
        read_stream = self._channel.unary_unary(
            f"{SERVICE_PATH}/ReadStream",
            ReadStreamRequest.SerializeToString,
            ReadStreamResponse.FromString,
        )
        return read_stream.future(request, metadata=self._metadata)

    def close(self) -> None:
        self._frames.put(None)
        self._channel.close()

    def _request_topology(self) -> None:
        get_topology = self._channel.unary_unary(
            f"{SERVICE_PATH}/GetTopology", Empty.SerializeToString, Topology.FromString
        )
        self._topology_call = get_topology.future(Empty(), CONNECT_TIMEOUT_S, self._metadata)
        self._topology_call.add_done_callback(self._deliver_topology)

    def _deliver_topology(self, call: "grpc.Future[Topology]") -> None:
        try:
            self._topology = call.result()
            self.node = self._topology.source_node
            self._deliver_event((self, self._topology))
        except grpc.RpcError as error:
            # A failed refresh is repeated, and the exchange reports a lost connection.
            if self._topology is None:
                self._deliver_event((self, self._convert_error(error)))

    def _read_frames(self) -> None:
        reason: VatworkError = UnreachableError(f"{self.address}: the stream has ended")
        try:
            for frame in self._server_frames:
                self._announced_version = frame.topology_version
                self._deliver_event((self, frame))
        except grpc.RpcError as error:
            reason = self._convert_error(error)
        finally:
            self._deliver_event((self, reason))

    def _convert_error(self, error: grpc.RpcError) -> VatworkError:
        message = f"{self.address}: {error.details()}"
        match error.code():
            case grpc.StatusCode.UNAUTHENTICATED:
                return UnauthenticatedError(message)
            case grpc.StatusCode.INVALID_ARGUMENT:
                return ClientClosedError(f"protocol violation: {message}")
            case _:
                return UnreachableError(message)
