"""One gRPC stream to one node."""

import threading
from collections.abc import Callable, Iterable
from queue import SimpleQueue

import grpc

from vatwork.config import ClientConfig
from vatwork.errors import ClientClosedError, UnauthenticatedError, UnreachableError, VatworkError
from vatwork.v1.gateway_pb2 import ClientFrame, Request, ServerFrame, Topology
from vatwork.v1.value_pb2 import Empty

SERVICE_PATH = "/vatwork.v1.Gateway"
CONNECT_TIMEOUT_S = 5.0
MAX_FRAME_REQUEST_COUNT = 4096
TARGET_FRAME_BYTES = 256 << 10
CHANNEL_OPTIONS = [
    # Every node's certificate has this name, whatever its address.
    ("grpc.ssl_target_name_override", "vatwork"),
    ("grpc.max_receive_message_length", -1),
    # Otherwise a new channel inherits the reconnection back-off of another one.
    ("grpc.use_local_subchannel_pool", 1),
]


class Stream:
    """A reader thread passes each frame to `deliver_event`, and lastly why the stream ended."""

    def __init__(
        self,
        config: ClientConfig,
        address: str,
        deliver_event: Callable[[tuple["Stream", ServerFrame | VatworkError]], None],
    ) -> None:
        self._address = address
        self._deliver_event = deliver_event
        self._frames: SimpleQueue[ClientFrame | None] = SimpleQueue()
        self._metadata = (("authorization", f"Bearer {config.token}"),)
        credentials = grpc.ssl_channel_credentials(config.ca_certificate.encode())
        self._channel = grpc.secure_channel(address, credentials, CHANNEL_OPTIONS)
        get_topology = self._channel.unary_unary(
            f"{SERVICE_PATH}/GetTopology", Empty.SerializeToString, Topology.FromString
        )
        try:
            self.topology: Topology = get_topology(Empty(), CONNECT_TIMEOUT_S, self._metadata)
        except grpc.RpcError as error:
            self._channel.close()
            raise self._convert_error(error) from None
        exchange = self._channel.stream_stream(
            f"{SERVICE_PATH}/Exchange", ClientFrame.SerializeToString, ServerFrame.FromString
        )
        self._server_frames = exchange(iter(self._frames.get, None), metadata=self._metadata)
        threading.Thread(target=self._read_frames, name="vatwork-reader", daemon=True).start()

    def send_requests(self, requests: Iterable[Request]) -> None:
        frame, byte_count = ClientFrame(), 0
        for request in requests:
            frame.requests.append(request)
            byte_count += request.ByteSize()
            if byte_count >= TARGET_FRAME_BYTES or len(frame.requests) == MAX_FRAME_REQUEST_COUNT:
                self._frames.put(frame)
                frame, byte_count = ClientFrame(), 0
        if frame.requests:
            self._frames.put(frame)

    def close(self) -> None:
        self._frames.put(None)
        self._channel.close()

    def _read_frames(self) -> None:
        reason: VatworkError = UnreachableError(f"{self._address}: the stream has ended")
        try:
            for frame in self._server_frames:
                self._deliver_event((self, frame))
        except grpc.RpcError as error:
            reason = self._convert_error(error)
        finally:
            self._deliver_event((self, reason))

    def _convert_error(self, error: grpc.RpcError) -> VatworkError:
        message = f"{self._address}: {error.details()}"
        match error.code():
            case grpc.StatusCode.UNAUTHENTICATED:
                return UnauthenticatedError(message)
            case grpc.StatusCode.INVALID_ARGUMENT:
                return ClientClosedError(f"protocol violation: {message}")
            case _:
                return UnreachableError(message)
