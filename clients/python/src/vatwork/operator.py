"""Administration. Results are the JSON documents of docs/openapi.yaml."""

import math
import os
from collections.abc import Iterator
from typing import Any
from urllib.parse import quote

from vatwork._http import HttpApi
from vatwork.config import ClientConfig

Document = dict[str, Any]


def format_component_path(component: str, operation: str) -> str:
    return f"components/{quote(component, safe='')}/{operation}"


class Operator:
    """Requests of an operator, viewer or release token. A `component` is a name or an ID.

    `config` defaults to the file that VATWORK_CONFIG names. `timeout_s` limits each request.
    """

    def __init__(
        self, config: ClientConfig | str | os.PathLike[str] | None = None, *, timeout_s: float = 60
    ) -> None:
        if not isinstance(config, ClientConfig):
            config = ClientConfig.from_file(config)
        self._api = HttpApi(config, timeout_s)

    def iter_state(self, component: str) -> Iterator[Document]:
        """Yields the component's records, and holds one page at a time."""
        return self._iter_elements(format_component_path(component, "state"), "records")

    def iter_queue(self, component: str) -> Iterator[Document]:
        """Yields the events that wait for the component."""
        return self._iter_elements(format_component_path(component, "queue"), "events")

    def find_poison_event(self, component: str) -> Document | None:
        """Returns the event whose trap has suspended the component, with its `trap` number."""
        page = self._api.request_json("GET", format_component_path(component, "queue"))
        event: Document | None = page["poison_event"]
        return event

    def resume(self, component: str, *, skip: bool = False, trap: int | None = None) -> Document:
        """Returns the `status` after the next delivery.

        `skip` first turns the poison event into a dead letter. While the letter of an earlier skip
        exists, it needs that event's `trap`.
        """
        path = format_component_path(component, "resume")
        report: Document = self._api.request_json("POST", path, {"skip": skip, "trap": trap})
        return report

    def list_trace_events(self, trace: int) -> list[Document]:
        """An element with the key `incomplete` says that some events may be missing."""
        return list(self._api.request_json("GET", f"traces/{trace:d}")["events"])

    def iter_audit_records(self, after: int = 0) -> Iterator[Document]:
        return self._iter_elements("audit", "records", f"{after:d}")

    def create_token(
        self,
        label: str,
        grant: str | Document,
        *,
        expires_in_s: float | None = None,
        client: str | Document = "automatic",
    ) -> Document:
        """Returns its `id` and its secret `token`.

        `grant` is for example `"viewer"`, `{"roots": [NAME]}` or `{"release": {"labels": {K: V}}}`.
        `client` can be `"new"` or `{"replaces": ID}`.
        """
        lifetime_s = None if expires_in_s is None else math.ceil(expires_in_s)
        body = {"label": label, "grant": grant, "expires_in_s": lifetime_s, "client": client}
        token: Document = self._api.request_json("POST", "tokens", body)
        return token

    def list_tokens(self) -> list[Document]:
        return list(self._api.request_json("GET", "tokens")["tokens"])

    def revoke_token(self, token_id: int) -> None:
        self._api.request_json("DELETE", f"tokens/{token_id:d}")

    def _iter_elements(self, path: str, key: str, cursor: str | None = "") -> Iterator[Document]:
        while cursor is not None:
            page = self._api.request_json("GET", f"{path}?cursor={cursor}")
            yield from page[key]
            cursor = page["cursor"]
