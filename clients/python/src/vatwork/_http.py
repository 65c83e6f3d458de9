"""Requests to the HTTP API, through which the nodes perform operators' requests."""

import http.client
import json
import socket
import ssl
import time
from typing import Any
from urllib.parse import urlsplit

from vatwork import errors
from vatwork.config import ClientConfig

# Every node's certificate has this name.
TLS_SERVER_NAME = "vatwork"
CONNECT_TIMEOUT_S = 2.0
ERROR_TYPES: dict[str, type[errors.VatworkError]] = {
    "unauthenticated": errors.UnauthenticatedError,
    "permission_denied": errors.PermissionDeniedError,
    "not_found": errors.NotFoundError,
    "conflict": errors.ConflictError,
    "invalid_request": errors.InvalidRequestError,
    "too_large": errors.InvalidRequestError,
}


class HttpApi:
    """Opens a connection for each request, so it is safe to share between threads."""

    def __init__(self, config: ClientConfig, timeout_s: float) -> None:
        self._config = config
        self._timeout_s = timeout_s
        self._endpoints = config.endpoints
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        try:
            self._context.load_verify_locations(cadata=config.ca_certificate)
        except (ssl.SSLError, ValueError, TypeError) as error:
            raise errors.ConfigError(f"invalid ca_certificate: {error}") from None

    def request_json(self, method: str, path: str, body: Any = None, duration_s: float = 0) -> Any:
        """`path` follows `/v1/`. `body` is sent as JSON, unless it is `bytes`.

        It tries each endpoint once, but sends only a GET again after an unknown outcome.
        The timeout starts after `duration_s`, which the operation is known to take.
        """
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        deadline = time.monotonic() + duration_s + self._timeout_s
        endpoints = self._endpoints
        for index, endpoint in enumerate(endpoints):
            try:
                result = self._request_from(endpoint, method, path, body, deadline)
            except errors.UnreachableError:
                if index + 1 == len(endpoints) or time.monotonic() >= deadline:
                    raise
            else:
                self._endpoints = endpoints[index:] + endpoints[:index]
                return result
        raise errors.ConfigError("endpoints is empty")

    def _request_from(
        self, endpoint: str, method: str, path: str, body: bytes | None, deadline: float
    ) -> Any:
        is_sent, is_command = False, method != "GET"
        try:
            address = urlsplit(f"//{endpoint}")
            connection = http.client.HTTPConnection(address.hostname or "", address.port)
            with (
                socket.create_connection(
                    (connection.host, connection.port), CONNECT_TIMEOUT_S
                ) as stream,
                self._context.wrap_socket(stream, server_hostname=TLS_SERVER_NAME) as tls_stream,
            ):
                tls_stream.settimeout(max(deadline - time.monotonic(), 0.001))
                connection.sock, is_sent = tls_stream, True
                headers = {"Authorization": f"Bearer {self._config.token}"}
                connection.request(method, f"/v1/{path}", body, headers)
                response = connection.getresponse()
                document = json.loads(response.read())
        except (OSError, ValueError, http.client.HTTPException) as cause:
            error_type = errors.NoAnswerError if is_sent and is_command else errors.UnreachableError
            raise error_type(f"no answer from endpoint={endpoint}: {cause}") from None
        if response.status >= http.HTTPStatus.BAD_REQUEST:
            raise convert_error(document["error"], is_command=is_command)
        return document


def convert_error(description: dict[str, Any], *, is_command: bool) -> errors.VatworkError:
    if description["kind"] == "overloaded":
        overload = errors.Overload(description["overload_cause"])
        return errors.OverloadedError(description["retry_after_ms"] / 1000, overload)
    is_outcome_unknown = is_command and description["outcome_unknown"]
    default_type = errors.NoAnswerError if is_outcome_unknown else errors.UnreachableError
    error = ERROR_TYPES.get(description["kind"], default_type)(description["message"])
    error.is_outcome_unknown = is_outcome_unknown
    return error
