"""Compares the history of trading.py with the escrows' final logs. It does no I/O."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from audit.checker import Checker, Entry
from audit.trading import CANARY_COUNT, DEFECTIVE_VERSION, OPENING_BALANCE

# A delivery's time is that of its shard's step, and the client reads another clock.
CLOCK_TOLERANCE_S = 0.005


class ContractEvent(NamedTuple):
    incarnation: int
    version: int
    unix_time_s: float


class Trade(NamedTuple):
    id: str
    operation: dict
    terms: dict
    escrows: dict[str, str]  # By side.
    events: dict[str, ContractEvent]  # By kind, in order. Empty if the contract sent no report.


def parse_report(report: str) -> dict[str, ContractEvent]:
    rows = (event.split() for event in report.split(","))
    return {kind: ContractEvent(int(n), int(version), int(time_us) / 1e6) for kind, n, version, time_us in rows}


class TradeChecker(Checker):
    def __init__(self, record: dict) -> None:
        super().__init__(record)
        self.balances, self.rollouts = record["balances"], record["rollouts"]
        self.unix_offset_s = record["unix_offset_s"]
        self.trades = [
            Trade(
                operation["id"],
                operation,
                operation["arguments"]["terms"],
                {"buyer": operation["component"], "seller": operation["arguments"]["seller"]},
                parse_report(reports[0].detail) if (reports := self.get_entries("report", operation["id"])) else {},
            )
            for operation in self.operations
            if operation["method"] == "start_trade" and self.get_entries("operation", operation["id"])
        ]

    def list_entries(self, escrow: str, identifier: str, *kinds: str) -> list[Entry]:
        return [entry for kind in kinds for entry in self.get_entries(kind, identifier) if entry.component == escrow]

    def find_violations(self) -> list[str]:
        checks = (
            self.check_funds,
            self.check_balances,
            self.check_unexpected_entries,
            self.check_rollouts,
            self.check_contract_versions,
            self.check_trade_deadlines,
            self.check_late_proofs,
        )
        trade_checks = (self.check_agreement, self.check_contract_proofs, self.check_held_promises)
        return [
            *super().find_violations(),
            *(violation for check in checks for violation in check()),
            *(violation for check in trade_checks for trade in self.trades for violation in check(trade)),
        ]

    def check_funds(self) -> Iterator[str]:
        if (total := sum(self.balances.values())) != OPENING_BALANCE * len(self.balances):
            yield f"funds: the total is {total}, expected {OPENING_BALANCE * len(self.balances)}"

    def check_balances(self) -> Iterator[str]:
        for name, log in self.logs.items():
            amounts = {entry.id: int(entry.detail) for entry in log if entry.kind == "locked"}
            refunded = sum(amounts.get(entry.id, 0) for entry in log if entry.kind == "refunded")
            credited = sum(int(entry.detail) for entry in log if entry.kind == "credited")
            if self.balances[name] != (expected := OPENING_BALANCE - sum(amounts.values()) + refunded + credited):
                yield f"funds: {name} has balance={self.balances[name]}, but its log gives {expected}"

    def check_unexpected_entries(self) -> Iterator[str]:
        for kind, violation in {"heartbeat-gap": "channel", "spawn-failure": "spawn", "unknown": "verdict"}.items():
            yield from (f"{violation}: {entry}" for entries in self.entries[kind].values() for entry in entries)

    def check_agreement(self, trade: Trade) -> Iterator[str]:
        """Each lock is released once. Both sides pay and are credited if the contract committed, and else neither."""
        is_committed = "committed" in trade.events
        for side, escrow in trade.escrows.items():
            is_funded = trade.terms[f"{side}_amount"] < OPENING_BALANCE
            expected = ["locked", "paid", "credited"] if is_committed else ["locked", "refunded"] * is_funded
            kinds = [
                entry.kind for entry in self.list_entries(escrow, trade.id, "locked", "paid", "refunded", "credited")
            ]
            if kinds != expected:
                yield f"settlement: {escrow} has {kinds} for {trade.id}, expected {expected}: {trade.events}"

    def check_contract_proofs(self, trade: Trade) -> Iterator[str]:
        """G6: only a contract that has ended gives a proof, after its final message and its verdict."""
        was_terminated = [entry.detail for entry in self.get_entries("intervention", trade.id)] == ["terminate"]
        if not trade.events and not was_terminated:
            yield f"termination: the contract of {trade.id} has neither exited nor been terminated"
        for side, escrow in trade.escrows.items():
            reports = self.list_entries(escrow, trade.id, "report")
            if len(reports) != bool(trade.events):
                yield f"loss: {escrow} has {len(reports)} copies of the final message of {trade.id}"
            if not self.list_entries(escrow, trade.id, "locked"):
                continue
            proofs = self.list_entries(escrow, trade.id, "contract-proof")
            if [proof.detail for proof in proofs] != ["valid"]:
                yield f"termination: {escrow} has proofs={proofs} for {trade.id}"
            proofs += [e for e in self.get_entries("held", f"{trade.id}/{side}") if e.detail == "terminated"]
            if any(proof.log_index < report.log_index for proof in proofs for report in reports):
                yield f"termination: {proofs} precede the final message {reports}"
            for refund in self.list_entries(escrow, trade.id, "refunded"):
                if refund.detail == "proof" and trade.events.keys() & {"committed", "aborted"}:
                    yield f"release: {refund} follows a proof, but the contract had decided: {trade.events}"

    def check_held_promises(self, trade: Trade) -> Iterator[str]:
        """G3: a promise that the contract holds is rejected as upgraded if and only if its incarnation was."""
        for holder in (*trade.escrows, "probe"):
            outcomes = [entry.detail for entry in self.get_entries("held", f"{trade.id}/{holder}")]
            if holder == "probe":
                is_awaited = bool(self.get_entries("late-proof", trade.id))
            else:
                is_awaited = bool(self.list_entries(trade.escrows[holder], trade.id, "locked"))
            expected, held = ["terminated"] * is_awaited, trade.events.get(f"held-{holder}")
            if held and held.incarnation < max(event.incarnation for event in trade.events.values()):
                expected = [f"upgraded {held.incarnation}"]
            elif not trade.events and is_awaited and outcomes and outcomes[0].startswith("upgraded"):
                expected = outcomes[:1]  # A rollout can upgrade a contract that is then terminated without a report.
            if outcomes != expected:
                yield f"promise: {trade.id}/{holder} has outcomes={outcomes}, expected {expected}: {trade.events}"

    def check_late_proofs(self) -> Iterator[str]:
        """A new monitor gets a proof even after the contract's exit record has been collected."""
        for operation in self.operations:
            if operation["method"] == "probe_contract" and self.get_entries("operation", operation["id"]):
                proofs = self.get_entries("late-proof", operation["arguments"]["trade"])
                if [proof.detail for proof in proofs] != ["valid"]:
                    yield f"exit record: {operation['id']} got proofs={proofs}"

    def check_trade_deadlines(self) -> Iterator[str]:
        """No deadline is early, and an ordered one follows a confirmation that was committed before it was due."""
        confirmation_times_s = {
            operation["arguments"]["trade"]: operation["end_s"] + self.unix_offset_s
            for operation in self.operations
            if operation["method"] == "confirm_trade" and operation["status"] == "answered"
        }
        for trade in self.trades:
            if not (expiry := trade.events.get("expired")):
                continue
            due_s = trade.events["created"].unix_time_s + trade.terms["deadline_ms"] / 1000 - CLOCK_TOLERANCE_S
            if expiry.unix_time_s < due_s:
                yield f"early timer: {trade.id} expired {due_s - expiry.unix_time_s:.3f} s early: {trade}"
            margin_s = due_s - confirmation_times_s.get(trade.id, due_s)
            if trade.terms["is_deadline_ordered"] and "confirmed" not in trade.events and margin_s > 0:
                yield f"deadline: {trade.id} expired, but was confirmed {margin_s:.3f} s before it was due: {trade}"

    def check_rollouts(self) -> Iterator[str]:
        """A rollout upgrades an escrow at most once and as it reports. A defective one ends with its canaries."""
        for step in self.rollouts:
            entries = self.get_entries("upgrade", step["id"])
            if len(entries) != len({entry.component for entry in entries}):
                yield f"rollout: {step['id']} upgraded an escrow twice: {entries}"
            if step["kind"] == "defective" and len(entries) > CANARY_COUNT:
                yield f"rollout: the defective {step['id']} upgraded {len(entries)} escrows"
            if step["kind"] == "contracts" or not step["end_s"] or not step["reports"]:
                continue
            report, expected = step["reports"][0], step.get("expected_versions", step["versions_before"])
            if report["progress"]["upgraded_count"] != len(entries):
                yield f"rollout: {step['id']} reports {report['progress']}, but the logs have {len(entries)} upgrades"
            if step["exit_code"] == 0 and report["state"] != "completed":
                yield f"rollout: {step['id']} has exit_code=0 in state={report['state']}"
            if step["kind"] == "release" and report["state"] == "completed":
                expected = dict.fromkeys(expected, step["version"])
            if step["versions_after"] != expected or DEFECTIVE_VERSION in step["versions_after"].values():
                yield f"rollout: {step['id']} left versions={step['versions_after']}, expected {expected}"

    def check_contract_versions(self) -> Iterator[str]:
        """Between a tag's completed rollout and the next, new contracts run its module."""
        steps = [step for step in self.rollouts if step["kind"] == "contracts"]
        for step, next_step in zip(steps, [*steps[1:], None], strict=False):
            if step.get("exit_code") != 0:
                continue
            end_s = next_step["start_s"] + self.unix_offset_s if next_step else float("inf")
            for trade in self.trades:
                created = trade.events.get("created")
                is_between = created and trade.operation["start_s"] > step["end_s"] and created.unix_time_s < end_s
                if created and is_between and created.version != step["version"]:
                    yield f"tag: {trade.id} began with version={created.version} after {step['id']} had completed"

    def count_evidence(self) -> dict[str, int]:
        counts = Counter(
            operations=len(self.operations) + len(self.repeats),
            trades=len(self.trades),
            late_proofs=len(self.entries["late-proof"]),
            escrow_upgrades=sum(map(len, self.entries["upgrade"].values())),
            refunds_by_proof=sum(e.detail == "proof" for entries in self.entries["refunded"].values() for e in entries),
        )
        for trade in self.trades:
            kinds = trade.events.keys() & {"committed", "aborted", "abandoned", "expired", "upgrade"}
            counts.update(f"contracts_{kind}" for kind in kinds or ["terminated"])
        for step in self.rollouts:
            counts.update(f"rollouts_{step['kind']}_{report['state']}" for report in step.get("reports", [])[:1])
        return counts
