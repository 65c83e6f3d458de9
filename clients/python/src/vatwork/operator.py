"""Administration. Results are the JSON documents of docs/openapi.yaml."""

import math
import os
import time
from collections.abc import Iterator
from typing import Any
from urllib.parse import quote

from vatwork._http import HttpApi
from vatwork.config import ClientConfig

Document = dict[str, Any]

ADVANCING_ROLLOUT_STATES = ("planning", "running", "soaking", "resuming")
ROLLOUT_POLL_INTERVAL_S = 0.25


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

    def move(
        self, component: str, shard: int, *, max_pause_s: float = 0.25, pin: bool = True
    ) -> Document:
        """Returns its `previous_shard` and `pause_us`. After a `ConflictError` it has not moved.

        `pin` exempts it from automatic placement.
        """
        body = {"shard": shard, "max_pause_ms": round(max_pause_s * 1000), "pin": pin}
        path = format_component_path(component, "move")
        report: Document = self._api.request_json("POST", path, body)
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
        """Returns once no shard accepts the token, which takes 35 s if a node is unreachable."""
        self._api.request_json("DELETE", f"tokens/{token_id:d}")

    def upload_module(self, wasm: bytes) -> str:
        """Returns the module's hash."""
        return str(self._api.request_json("POST", "modules", wasm)["module"])

    def start_rollout(self, **plan: Any) -> Document:
        """Returns the rollout, which continues without this client.

        `plan` has the fields of RolloutPlan: `module` and a selector, or else `rollback_of`.
        """
        rollout: Document = self._api.request_json("POST", "rollouts", plan)
        return rollout

    def preview_rollout(self, **plan: Any) -> Document:
        """Does a dry run of every upgrade, and changes nothing."""
        preview: Document = self._api.request_json("POST", "rollouts/dry-run", plan)
        return preview

    def shadow_rollout(self, *, soak_duration_ms: int = 30_000, **plan: Any) -> Document:
        """After a dry run, compares the versions on real deliveries: see `shadow_findings`."""
        plan["soak_duration_ms"] = soak_duration_ms
        duration_s = soak_duration_ms / 1000
        preview: Document = self._api.request_json("POST", "rollouts/shadow", plan, duration_s)
        return preview

    def get_rollout(self, rollout_id: int) -> Document:
        rollout: Document = self._api.request_json("GET", f"rollouts/{rollout_id:d}")
        return rollout

    def wait_for_rollout(self, rollout_id: int, timeout_s: float = math.inf) -> Document:
        """Returns the rollout once it has ended, has halted or needs a command.

        Its `state` tells which. A `TimeoutError` does not stop the rollout.
        """
        deadline = time.monotonic() + timeout_s
        while (rollout := self.get_rollout(rollout_id))["state"] in ADVANCING_ROLLOUT_STATES:
            if time.monotonic() >= deadline:
                raise TimeoutError(f"rollout={rollout_id} is {rollout['state']} after {timeout_s=}")
            time.sleep(ROLLOUT_POLL_INTERVAL_S)
        return rollout

    def list_rollouts(self) -> list[Document]:
        return list(self._api.request_json("GET", "rollouts")["rollouts"])

    def list_rollout_targets(self, rollout_id: int) -> list[Document]:
        return list(self._api.request_json("GET", f"rollouts/{rollout_id:d}/targets")["targets"])

    def promote_rollout(self, rollout_id: int) -> Document:
        return self._command_rollout(rollout_id, "promote")

    def resume_rollout(self, rollout_id: int, *, force: bool = False) -> Document:
        """`force` ends a halt, and accepts its cause."""
        return self._command_rollout(rollout_id, "resume", force=force)

    def abort_rollout(self, rollout_id: int) -> Document:
        return self._command_rollout(rollout_id, "abort")

    def set_module_tag(self, tag: str, module: str) -> str:
        """Returns what stands for the tag wherever a component takes a module's hash."""
        path = f"tags/{quote(tag, safe='')}"
        return str(self._api.request_json("PUT", path, {"module": module})["handle"])

    def delete_module_tag(self, tag: str) -> None:
        self._api.request_json("DELETE", f"tags/{quote(tag, safe='')}")

    def list_module_tags(self) -> dict[str, str]:
        return dict(self._api.request_json("GET", "tags")["tags"])

    def _command_rollout(self, rollout_id: int, command: str, **parameters: Any) -> Document:
        path = f"rollouts/{rollout_id:d}/{command}"
        rollout: Document = self._api.request_json("POST", path, parameters)
        return rollout

    def _iter_elements(self, path: str, key: str, cursor: str | None = "") -> Iterator[Document]:
        while cursor is not None:
            page = self._api.request_json("GET", f"{path}?cursor={cursor}")
            yield from page[key]
            cursor = page["cursor"]
