"""Checks the record of `random_client_history.py` against the delivery logs of its components."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

UNKNOWN_KINDS = {"transport", "unavailable", "no_result", "unknown_session", "key_expired"}
EXPECTED_ERRORS = {"record_and_fail": "failed", "record_and_trap": "trapped", "record_and_defer": "upgraded"}


@dataclass(frozen=True)
class Outcome:
    kind: str
    """`result`, `saved`, or the kind of an error."""
    receipt: tuple[int, int, str | None] | None = None
    """The index, the incarnation and the receiving object's label."""
    is_unknown: bool = False
    marker: tuple[str, int] | None = None
    """The component and incarnation of an upgrade marker."""

    @property
    def is_final(self) -> bool:
        """Whether a key stores it."""
        return self.kind not in UNKNOWN_KINDS and self.kind != "overloaded"


@dataclass
class Operation:
    tag: str
    component: str
    method: str
    pattern: str
    """The interface and the way in which it is used."""
    start_s: float
    label: str | None = None
    """That of the addressed object."""
    sender: str | None = None
    """The session that orders it."""
    is_sequential: bool = False
    end_s: float = math.inf
    """The time of the first final outcome."""
    outcomes: list[Outcome] = field(default_factory=list)
    """One for each attempt, repetition and fetch."""
    late_attempt_count: int = 0
    """The attempts that were sent over one key retention after the first or the previous late one. Each may run again."""


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    names: list[tuple[str, str, str, str]] = field(default_factory=list)
    """The pattern, the session, a reference name, and the label of the object that it was issued for."""
    upgrades: list[tuple[str, int, float]] = field(default_factory=list)
    """The component, its new incarnation, and the time of the confirmation."""
    assertions: list[tuple[str, str, bool, str]] = field(default_factory=list)
    """The promise, the pattern, whether it held, and the observation."""


def check_operation(operation: Operation, deliveries: list[tuple[str, int, int]], final_incarnation: int):
    """Yields the promises that `operation` broke. A delivery is a component, an index and an incarnation."""
    finals = {outcome for outcome in operation.outcomes if outcome.is_final}
    if len(deliveries) > 1 + operation.late_attempt_count:
        yield "exactly once"
    if any(component != operation.component for component, _, _ in deliveries):
        yield "delivery to the addressed component"
    if len(finals) > 1:
        yield "one outcome for each key"
    if deliveries and operation.method in ("record_and_fail", "record_and_trap"):
        yield "rollback of a failed delivery"
    is_confirmed = any(outcome.kind in ("result", "saved", "upgraded") for outcome in finals)
    if is_confirmed and not deliveries:
        yield "no loss"
    if deliveries and not is_confirmed and not any(outcome.is_unknown for outcome in operation.outcomes):
        yield "no effect of a definite refusal"
    for outcome in finals:
        if outcome.kind not in ("result", "saved", EXPECTED_ERRORS.get(operation.method)):
            yield f"no unexpected error of kind={outcome.kind}"
        elif outcome.is_unknown != (outcome.kind == "upgraded"):
            yield "correct outcome_unknown"
        if outcome.receipt and deliveries:
            if outcome.receipt[:2] not in [delivery[1:] for delivery in deliveries]:
                yield "the result of its own delivery"
            if outcome.receipt[2] != operation.label:
                yield "delivery to the addressed object"
        if outcome.kind == "upgraded" and deliveries:
            incarnation = deliveries[-1 if operation.late_attempt_count else 0][2]
            if outcome.marker != (operation.component, incarnation) or incarnation >= final_incarnation:
                yield "the marker of the incarnation that ended"


def check_history(history: History, logs: dict[str, list[list]], incarnations: dict[str, int]) -> list[str]:
    """`logs` and `incarnations` are by component ID. Returns one line for each broken promise and pattern."""
    violations = [(promise, pattern, text) for promise, pattern, held, text in history.assertions if not held]
    operations = {operation.tag: operation for operation in history.operations}
    numbers = {operation.tag: number for number, operation in enumerate(history.operations)}
    deliveries = defaultdict(list)
    for component, log in logs.items():
        latest_operations: dict[str, Operation] = {}
        latest_started = None
        previous_incarnation = 1
        upgrades = [upgrade for upgrade in history.upgrades if upgrade[0] == component]
        if [upgrade[1] for upgrade in upgrades] != list(range(2, incarnations[component] + 1)):
            violations.append(("one incarnation for each upgrade", "upgrade", f"{upgrades}"))
        for index, (tag, incarnation) in enumerate(log):
            deliveries[tag].append((component, index, incarnation))
            if not (operation := operations.get(tag)):
                violations.append(("no delivery without a request", "log", tag))
                continue
            is_stale = any(new > incarnation and end_s < operation.start_s for _, new, end_s in upgrades)
            if is_stale or incarnation < previous_incarnation:
                violations.append(("delivery to the current version", operation.pattern, tag))
            previous_incarnation = incarnation
            if len(deliveries[tag]) > 1:
                continue
            if operation.sender:
                latest = latest_operations.setdefault(operation.sender, operation)
                if numbers[tag] < numbers[latest.tag]:
                    violations.append(("per-sender order", operation.pattern, f"{tag} after {latest.tag}"))
                else:
                    latest_operations[operation.sender] = operation
            if operation.is_sequential:
                if latest_started and operation.end_s < latest_started.start_s:
                    violations.append(
                        ("order of answered requests", operation.pattern, f"{tag} after {latest_started.tag}")
                    )
                if not latest_started or operation.start_s > latest_started.start_s:
                    latest_started = operation
    for operation in history.operations:
        for promise in check_operation(operation, deliveries[operation.tag], incarnations[operation.component]):
            violations.append((promise, operation.pattern, f"{operation} deliveries={deliveries[operation.tag]}"))
    labels: dict[tuple[str, str], str] = {}
    for pattern, session, name, label in history.names:
        if labels.setdefault((session, name), label) != label:
            violations.append(("no reuse of a name", pattern, f"name={name} labels={labels[session, name]},{label}"))
    examples = {(promise, pattern): text for promise, pattern, text in reversed(violations)}
    counts = Counter(violation[:2] for violation in violations)
    return [f"{key[0]} [{key[1]}] count={count} first={examples[key]:.900}" for key, count in sorted(counts.items())]
