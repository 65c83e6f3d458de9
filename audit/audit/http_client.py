"""A client of the HTTP API that repeats keyed requests as docs/http-api.md prescribes."""

import asyncio
import json
import random
import ssl
from typing import Any

import aiohttp

from audit.cluster import CLIENT_PORT, Cluster

TRANSPORT_ERRORS = (aiohttp.ClientError, TimeoutError, OSError)
# Each step takes at least two iterations of the event loop. A request on a new TLS connection needs about ten.
TIMEOUT_STEP_COUNT = 20


class HttpClient:
    def __init__(self, cluster: Cluster, token: str | None = None) -> None:
        self.cluster = cluster
        self.tls_context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
        self.refusal_count = 0
        self._token = token
        self._generator = random.Random(0)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self.tls_context, limit=0),
            headers={"Authorization": f"Bearer {token or cluster.token}"},
        )

    async def close(self) -> None:
        await self._session.close()

    async def send_once(
        self,
        path: str,
        body: object = None,
        key: str | None = None,
        timeout_s: float | None = 1,
        node: int | None = None,
    ) -> tuple[int, dict]:
        """Returns `(status, body)` of one attempt at `node`, by default a random one. Status 0 is a transport error."""
        node = node or self._generator.choice(self.cluster.list_reachable_nodes() or self.cluster.nodes)
        # A recovery of the control group replaces the cluster's token.
        headers = {"Authorization": f"Bearer {self._token or self.cluster.token}"}
        try:
            async with self._session.post(
                f"https://{self.cluster.get_host(node)}:{CLIENT_PORT}/v1/{path}",
                data=None if body is None else json.dumps(body),
                headers=headers | ({"Idempotency-Key": key} if key else {}),
                timeout=aiohttp.ClientTimeout(total=timeout_s),
            ) as response:
                return response.status, json.loads(await response.read() or "{}")
        except TRANSPORT_ERRORS as error:
            return 0, {"error": {"kind": "transport", "message": repr(error)}}

    async def _send_attempt(self, path: str, body: object, key: str | None, timeout_s: float) -> tuple[int, dict]:
        """Like `send_once`, but the lag of this process's event loop does not count toward `timeout_s`.

        Otherwise a lagging loop cancels each attempt during its TLS handshake, and the repetitions sustain the lag.
        """
        attempt = asyncio.create_task(self.send_once(path, body, key, timeout_s=None))
        try:
            for _ in range(TIMEOUT_STEP_COUNT):
                await asyncio.wait([attempt], timeout=timeout_s / TIMEOUT_STEP_COUNT)
                if attempt.done():
                    return attempt.result()
        finally:
            attempt.cancel()
        return 0, {"error": {"kind": "transport", "message": f"no response within timeout_s={timeout_s}"}}

    async def send_until_answered(
        self, path: str, body: object = None, key: str | None = None, timeout_s: float = 1
    ) -> tuple[int, dict]:
        while True:
            status, response = await self._send_attempt(path, body, key, timeout_s)
            if status not in (0, 429, 503):
                return status, response
            self.refusal_count += status == 429
            await asyncio.sleep(response["error"].get("retry_after_ms", 50) / 1000)

    async def send_expecting_success(self, path: str, body: object = None, key: str | None = None) -> dict:
        status, response = await self.send_until_answered(path, body, key, timeout_s=10)
        if status not in (200, 201):
            raise RuntimeError(f"{path} returned status={status}: {response}")
        return response

    async def call_method(self, component: str, method: str, **arguments: object) -> Any:
        """Calls a method that is safe to repeat, and returns its result."""
        return (await self.send_expecting_success(f"components/{component}/call/{method}", arguments))["result"]
