"""Compares a history with the recorders' final logs. It does no I/O.

A record holds the history lists of workload.py, and under `logs` the entries of recorder.rs.
"""

import bisect
import itertools
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

DISCARDED_NAME = re.compile(r"discarded_name=<([^>]+)>")
# For each method that leads to a timer: the kind of entry that the timer appends.
TIMER_ENTRY_KINDS = {"request_deferred": "released", "pass_ticket": "watched"}


class Entry(NamedTuple):
    component: str
    log_index: int
    kind: str
    id: str
    detail: str
    incarnation: int
    version: int
    generation: int = 0  # Only escrows log it.


class Checker:
    def __init__(self, record: dict) -> None:
        self.operations, self.upgrades = record["operations"], record["upgrades"]
        self.repeats = record.get("repeats", [])
        self.session_references = record.get("session_references", [])
        self.client_promises = record.get("client_promises", [])
        self.logs = {
            name: [Entry(name, index, *fields) for index, fields in enumerate(log)]
            for name, log in record["logs"].items()
        }
        self.entries: dict[str, dict[str, list[Entry]]] = defaultdict(lambda: defaultdict(list))
        for log in self.logs.values():
            for entry in log:
                self.entries[entry.kind][entry.id].append(entry)

    def get_entries(self, kind: str, identifier: str) -> list[Entry]:
        return self.entries[kind].get(identifier, [])

    def is_ordered(self, operation: dict) -> bool:
        """Returns whether later requests and timers must run after `operation`."""
        return bool(operation["end_s"])

    def find_violations(self) -> list[str]:
        checks = (
            self.check_deliveries,
            self.check_client_order,
            self.check_deadlines,
            self.check_repeats,
            self.check_numbered_messages,
            self.check_names,
            self.check_upgrades,
            self.check_promises,
            self.check_terminations,
            self.check_session_references,
        )
        return [violation for check in checks for violation in check()]

    def check_deliveries(self) -> Iterator[str]:
        """G1: an acknowledged message ran once; a refused or failed one left no effect."""
        for operation in self.operations:
            identifier, status = operation["id"], operation["status"]
            entries, response = self.get_entries("operation", identifier), operation.get("response")
            if len(entries) > 1:
                yield f"duplicate: {identifier} ran {len(entries)} times: {entries[:2]}"
            if any((e.component, e.detail) != (operation["component"], operation["method"]) for e in entries):
                yield f"misdelivery: {operation} ran as {entries}"
            if status == "refused" or operation["method"] == "fail_delivery":
                if entries or self.get_entries("received", identifier):
                    yield f"rollback: {identifier} with status={status} took effect"
                if status == "answered":
                    expected_kind = "trapped" if operation["arguments"]["must_trap"] else "failed"
                    if response.get("error", {}).get("kind") != expected_kind:
                        yield f"response: {identifier} expected {expected_kind}, got {response}"
            elif status == "answered" and "error" in response:
                yield f"response: {identifier} of {operation['client']} got {response}"
            elif status != "unknown" and not entries:
                yield f"loss: {identifier} was {status} but is not in the log of {operation['component']}"
            elif status == "answered" and response["result"] != [entries[0].log_index, entries[0].incarnation]:
                yield f"response: {identifier} got {response}, but the log has {entries[0]}"
        for identifier in self.entries["operation"].keys() - {o["id"] for o in self.operations}:
            yield f"phantom: no client sent {identifier}"

    def check_client_order(self) -> Iterator[str]:
        """A session's calls keep their order. An HTTP request after another's response runs after it."""
        by_component = defaultdict(list)
        for position, operation in enumerate(self.operations):
            if entries := self.get_entries("operation", operation["id"]):
                by_component[operation["component"]].append((entries[0].log_index, position, operation))
        for deliveries in by_component.values():
            last_positions: dict[str, int] = {}
            latest = None  # Of the HTTP requests delivered so far, the one that started last.
            for _, position, operation in sorted(deliveries, key=lambda item: item[0]):
                client = operation["client"]
                if latest and self.is_ordered(operation) and operation["end_s"] < latest["start_s"]:
                    yield (
                        f"order: {operation['id']} of {client} was {operation['status']}"
                        f" before {latest['id']} of {latest['client']} was sent, but ran later"
                    )
                if client.startswith("session"):
                    if position < last_positions.get(client, -1):
                        yield f"order: {operation['id']} of {client} ran after a later call"
                    last_positions[client] = position
                elif not latest or operation["start_s"] > latest["start_s"]:
                    latest = operation

    def check_deadlines(self) -> Iterator[str]:
        """A timer runs after every message that was saved before it was due.

        A timer is due no sooner than `delay_ms` after the start of the request that led to it.
        """
        saved = defaultdict(
            list
        )  # For each component: `(log_index, end_s, id)` of messages that were saved at `end_s`.
        for operation in self.operations:
            identifier, component = operation["id"], operation["component"]
            if self.is_ordered(operation):
                for entry in self.get_entries("operation", identifier) + self.get_entries("received", identifier)[-1:]:
                    # A message that a delivery sends to its own component is saved with the delivery's result.
                    if entry.kind == "operation" or (entry.component, operation["status"]) == (component, "answered"):
                        saved[component].append((entry.log_index, operation["end_s"], identifier))
        earliest_later = {}  # For each position of `saved`: the smallest `(end_s, id)` from there on.
        for component, messages in saved.items():
            messages.sort()
            earliest_later[component] = list(itertools.accumulate((m[1:] for m in reversed(messages)), min))[::-1]
        for operation in self.operations:
            if not (timer_kind := TIMER_ENTRY_KINDS.get(operation["method"])):
                continue
            due_s = operation["start_s"] + operation["arguments"]["delay_ms"] / 1000
            for timer in self.get_entries(timer_kind, operation["id"]):
                position = bisect.bisect(saved[timer.component], (timer.log_index,))
                for end_s, identifier in earliest_later.get(timer.component, [])[position : position + 1]:
                    if end_s < due_s:
                        yield f"deadline: {identifier} was saved {due_s - end_s:.3f} s before {timer}, but ran later"

    def check_repeats(self) -> Iterator[str]:
        """Each repeat of an idempotency key gets the first outcome."""
        operations = {operation["id"]: operation for operation in self.operations}
        for repeat in self.repeats:
            operation, response = operations[repeat["id"]], repeat["response"]
            first_response = operation.get("response") or {}
            if response != first_response:
                yield f"idempotency: {repeat} differs from {first_response}"

    def check_numbered_messages(self) -> Iterator[str]:
        """G1, G5: each receiver got exactly the sequence that each sender committed."""
        sent, received = defaultdict(list), defaultdict(list)
        for log in self.logs.values():
            for entry in log:
                if entry.kind in ("sent", "received"):
                    peer, sequence = entry.detail.split()
                    if entry.kind == "sent":
                        sent[entry.component, peer].append((sequence, entry.id))
                    else:
                        received[peer, entry.component].append((sequence, entry.id))
        for pair in sorted(sent.keys() | received.keys()):
            if sent[pair] != received[pair]:
                yield (
                    f"channel: {pair} sent {len(sent[pair])} messages"
                    f" and received another sequence of {len(received[pair])}"
                )

    def check_names(self) -> Iterator[str]:
        """G2: a local name designates one object or promise, even if it was rolled back."""
        identities = defaultdict(set)
        for identifier, entries in self.entries["name"].items():
            for entry in entries:
                identities[entry.component, entry.detail].add(identifier)
        for request in self.operations + self.upgrades:
            if match := DISCARDED_NAME.search(request.get("output") or json.dumps(request.get("response"))):
                identities[request["component"], match[1]].add(f"discarded/{request['id']}")
        for (component, name), identifiers in identities.items():
            if len(identifiers) > 1:
                yield f"name: {component} used {name} for {sorted(identifiers)}"

    def check_upgrades(self) -> Iterator[str]:
        """G4: an upgrade commits once or not at all, and as its requester was told."""
        for upgrade in self.upgrades:
            entries = self.get_entries("upgrade", upgrade["id"])
            if upgrade["mode"] != "commit":
                if entries or self.get_entries("received", upgrade["id"]):
                    yield f"upgrade: {upgrade} took effect"
            elif len(entries) > 1:
                yield f"upgrade: {upgrade['id']} ran {len(entries)} times"
            elif upgrade["exit_code"] == 0:
                expected = [(json.loads(upgrade["output"])["incarnation"], upgrade["version"])]
                if [(entry.incarnation, entry.version) for entry in entries] != expected:
                    yield f"upgrade: {upgrade['id']} reported {expected}, but the log has {entries}"
            elif entries and upgrade["exit_code"] and not re.search("timeout|timed out", upgrade["output"]):
                yield f"upgrade: {upgrade} reported a failure, but took effect"
        for log in self.logs.values():
            incarnation, version = 1, 1
            for entry in log:
                if entry.kind == "upgrade":
                    incarnation, version = incarnation + 1, entry.version
                if (entry.incarnation, entry.version) != (incarnation, version):
                    yield f"version: expected incarnation={incarnation} version={version} in {entry}"
                    break

    def compute_expected_outcomes(self, identifier: str) -> list[str] | None:
        """Returns the permitted outcomes, or None if the promise must still be pending."""
        fulfilled = f"fulfilled {identifier}"
        for deferred in self.get_entries("deferred", identifier):
            released = self.get_entries("released", identifier)
            if len(released) != 1:
                return []
            survives = deferred.detail == "durable" or released[0].incarnation == deferred.incarnation
            return [fulfilled if survives else f"upgraded {deferred.incarnation}"]
        for parked in self.get_entries("parked", identifier):
            has_ended = self.logs[parked.component][-1].incarnation > parked.incarnation
            return [f"upgraded {parked.incarnation}"] if has_ended else None
        for exported in self.get_entries("exported", identifier):
            has_ended = self.logs[exported.component][-1].incarnation > exported.incarnation
            may_be_abandoned = exported.detail == "transient" and has_ended
            return [fulfilled] + [f"abandoned {exported.incarnation}"] * may_be_abandoned
        return []

    def check_promises(self) -> Iterator[str]:
        """G3: every watched promise settles once, and only its decider's upgrade rejects it."""
        for kind in ("deferred", "released", "parked", "watched", "outcome"):
            for identifier, entries in self.entries[kind].items():
                if len(entries) > 1:
                    yield f"duplicate: {identifier} has {len(entries)} entries of kind={kind}"
        for identifier in sorted(self.entries["watched"].keys() | self.entries["exported"].keys()):
            outcomes = [entry.detail for entry in self.get_entries("outcome", identifier)]
            expected = self.compute_expected_outcomes(identifier)
            if outcomes if expected is None else not (outcomes and outcomes[0] in expected):
                yield f"promise: {identifier} expected one of {expected}, got {outcomes}"

    def check_terminations(self) -> Iterator[str]:
        """G6: only a child that exited has a proof, and the proof follows its final message."""
        children = {i for i, entries in self.entries["operation"].items() if entries[0].detail == "spawn_child"}
        for identifier in sorted(self.entries["proof"].keys() - children):
            proofs = self.get_entries("proof", identifier)
            yield f"termination: a monitor of live component {identifier} fired: {proofs}"
        for identifier in sorted(children):
            proofs, finals = self.get_entries("proof", identifier), self.get_entries("final", identifier)
            if [p.detail for p in proofs] != ["valid"] or len(finals) != 1 or finals[0].log_index > proofs[0].log_index:
                failures = self.get_entries("error", identifier)
                yield f"termination: child {identifier} has finals={finals} proofs={proofs} errors={failures}"

    def check_session_references(self) -> Iterator[str]:
        """G2, G3 and G6 as an HTTP session sees them."""
        for name, count in Counter(reference["name"] for reference in self.session_references).items():
            if count > 1:
                yield f"name: the session got {name} for {count} objects"
        for reference in self.session_references:
            if reference["response"] != {"result": reference["id"]}:
                yield f"reference: {reference}"
        for promise in self.client_promises:
            error = promise["response"].get("error")
            outcome = (
                f"{error['kind']} {error.get('incarnation')}" if error else f"fulfilled {promise['response']['result']}"
            )
            if promise["is_monitor"]:
                yield f"termination: the client's monitor of a live component ended: {promise}"
            elif outcome not in (expected := self.compute_expected_outcomes(promise["id"]) or []):
                yield f"promise: the client expected one of {expected}, got {promise}"

    def count_evidence(self) -> dict[str, int]:
        outcomes = Counter(e[0].detail.split()[0] for e in self.entries["outcome"].values() if e)
        return {
            "operations": len(self.operations)
            + len(self.repeats)
            + len(self.upgrades)
            + 3 * len(self.session_references),
            "log_entries": sum(map(len, self.logs.values())),
            "committed_upgrades": len(self.entries["upgrade"]),
            "names": sum(map(len, self.entries["name"].values())),
            "proofs": len(self.entries["proof"]),
            **{f"promises_{kind}": count for kind, count in outcomes.items()},
        }
