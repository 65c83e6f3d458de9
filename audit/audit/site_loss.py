"""Checks the restore of a cluster that was lost under `vatwork bench lifecycle --stream`.

1. Start `vatwork backup ARCHIVE --continuous`, this file's `consume`, and the benchmark, on a new cluster.
2. Destroy the cluster, and stop all three.
3. Run `vatwork restore ARCHIVE --keep-tokens` on a new cluster, and then this file's `check`.

It needs only the standard library. Its machine's clock must agree with the nodes'.
"""

import argparse
import http.client
import itertools
import json
import ssl
import subprocess
import sys
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

STREAM_PATH = "/v1/streams/bench-lifecycle/read"
DEPOSIT = {"cash": 1 << 50, "shares": 1 << 44}
MAX_LOSS_S = 5
MAX_OUTAGE_S = 300
TIMEOUT_S = 120
POLL_INTERVAL_S = 0.1
MAX_NAME_SAMPLE_COUNT = 50


class Api:
    """The HTTP API and the command line of the cluster that `config_path` describes."""

    def __init__(self, binary: Path, config_path: Path, token: str | None = None) -> None:
        config = tomllib.loads(config_path.read_text())
        self.binary, self.config_path, self.token = binary, config_path, token or config["token"]
        self._tls_context = ssl.create_default_context(cadata=config["ca_certificate"])
        self._endpoints = itertools.cycle(config["endpoints"])
        self._connection: http.client.HTTPSConnection | None = None

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.binary), *arguments, "--config", str(self.config_path), "--json"]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def query_json(self, *arguments: str) -> Any:
        result = self.run_command(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"{arguments} failed: {result.stderr}")
        return json.loads(result.stdout)

    def send_read(self, **options: object) -> tuple[int, Any]:
        """Repeats the read of the stream until a node answers it."""
        headers = {"Authorization": f"Bearer {self.token}"}
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            connection = self._connection or http.client.HTTPSConnection(
                next(self._endpoints), timeout=10, context=self._tls_context
            )
            self._connection = None
            try:
                connection.request("POST", STREAM_PATH, json.dumps(options), headers)
                response = connection.getresponse()
                document = json.loads(response.read())
                self._connection = connection
                if response.status not in (429, 503):
                    return response.status, document
            except (OSError, http.client.HTTPException):
                connection.close()
            time.sleep(POLL_INTERVAL_S)
        raise TimeoutError(f"no node has answered a read within {TIMEOUT_S} s")

    def read_page(self, **options: object) -> Any:
        status, document = self.send_read(**options)
        if status != 200:
            raise RuntimeError(f"a read of the stream returned status={status}: {document}")
        return document

    def read_report(self, component: str) -> Any:
        return self.query_json("call", component, "get_report")


def write_atomically(path: Path, document: object) -> None:
    path.with_suffix(".partial").write_text(json.dumps(document))
    path.with_suffix(".partial").replace(path)


@dataclass
class Ledger:
    token: str
    cursor: str | None = None
    # By the account's index: the change of its cash and of its shares, and the sequence of its last event.
    accounts: dict[str, list[int]] = field(default_factory=dict)
    event_count: int = 0
    out_of_sequence_count: int = 0
    newest_event_time_us: int = 0
    last_buyer: str | None = None

    def consume_page(self, api: Api, *, max_time_us: float = float("inf"), **options: object) -> bool:
        """Returns whether no event is left. Events after `max_time_us` do not raise `newest_event_time_us`."""
        page = api.read_page(cursor=self.cursor, **options)
        for event in page["events"]:
            trade = event["body"]
            buyer, seller = (self.accounts.setdefault(str(trade[party]), [0, 0, 0]) for party in ("buyer", "seller"))
            self.out_of_sequence_count += trade["sequence"] != buyer[2] + 1
            buyer[:] = buyer[0] - trade["cash"], buyer[1] + trade["shares"], trade["sequence"]
            seller[:2] = seller[0] + trade["cash"], seller[1] - trade["shares"]
            if event["unix_time_us"] <= max_time_us:
                self.newest_event_time_us = max(self.newest_event_time_us, event["unix_time_us"])
            self.last_buyer = event["component"]
        self.event_count += len(page["events"])
        self.cursor = page["cursor"]
        return not (page["events"] or page["has_more"] or page["unavailable_partitions"])


def watch_cluster(operator: Api, ledger: Ledger, path: Path) -> None:
    """Keeps a record of what the backup lacks: the newest cursor and names, and when the cluster last answered."""
    names: dict[str, list[int]] = {}
    while True:
        cursor = operator.read_page(start="end")["cursor"]
        write_atomically(path, {"unix_time_s": time.time(), "cursor": cursor, "names": names})
        if component := ledger.last_buyer:
            names.pop(component, None)
            names[component] = operator.read_report(component)["names"]["highest"]
            names = dict(list(names.items())[-MAX_NAME_SAMPLE_COUNT:])
        time.sleep(POLL_INTERVAL_S)


def consume_events(operator: Api, directory: Path) -> None:
    """Runs until it is killed, or the cluster has been lost for `TIMEOUT_S`."""
    directory.mkdir(mode=0o700, parents=True)
    ledger = Ledger(operator.query_json("token", "create", "ledger", "--stream", "bench-lifecycle")["token"])
    threading.Thread(target=watch_cluster, args=(operator, ledger, directory / "newest.json"), daemon=True).start()
    consumer = Api(operator.binary, operator.config_path, ledger.token)
    while True:
        write_atomically(directory / "ledger.json", asdict(ledger))
        ledger.consume_page(consumer, only_backed_up=True, wait_ms=1000)


def settle_trade(operator: Api, hub: str, buyer: int) -> None:
    """The buyer gets two new names, even if the trade is refunded."""
    trade_id, seller = time.time_ns() % (1 << 53), 0 if buyer else 1
    terms = {"trade_id": trade_id, "cash": 100, "shares": 1, "timeout_ms": 30_000, "is_confirmed": True, "memo": ""}
    arguments = {"buyer": buyer, "seller": seller, "terms": terms | {"parties": [buyer, seller]}}
    if not operator.query_json("call", hub, "start_trade", json.dumps(arguments)):
        raise RuntimeError(f"the restored cluster has refunded trade={trade_id}")


def wait_for_final_reports(operator: Api, accounts: list[str], hubs: list[str]) -> dict[str, Any]:
    """Returns the accounts' reports once each trade's two proofs have arrived, or at the timeout."""
    deadline = time.monotonic() + TIMEOUT_S
    with ThreadPoolExecutor(8) as executor:
        while True:
            trade_count = sum(operator.read_report(hub)["trade_count"] for hub in hubs)
            reports = dict(zip(accounts, executor.map(operator.read_report, accounts), strict=True))
            proof_count = sum(report["proofs"]["count"] for report in reports.values())
            if proof_count >= 2 * trade_count or time.monotonic() > deadline:
                return reports
            time.sleep(POLL_INTERVAL_S)


def compare_accounts(ledger: Ledger, reports: list[Any]) -> list[str]:
    violations = []
    for asset, deposit in DEPOSIT.items():
        if difference := sum(report["available"][asset] for report in reports) - deposit * len(reports):
            violations.append(f"funds: the total of {asset} has changed by {difference}")
    if ledger.out_of_sequence_count:
        violations.append(f"ledger: out_of_sequence_count={ledger.out_of_sequence_count}")
    for report in reports:
        index, proofs = report["index"], report["proofs"]
        expected = [
            *(report["available"][asset] - deposit for asset, deposit in DEPOSIT.items()),
            report["event_count"],
        ]
        if (actual := ledger.accounts.get(str(index), [0, 0, 0])) != expected:
            violations.append(f"ledger: account={index} has (cash, shares, sequence)={actual}, expected {expected}")
        if (
            report["open_leg_count"]
            or report["invalid_message_count"]
            or proofs["early_count"]
            or proofs["invalid_count"]
        ):
            violations.append(f"funds: account={index} has an open, repeated or undecided leg: {report}")
        if report["names"]["out_of_order_count"]:
            violations.append(f"name: account={index} has received names={report['names']}")
    return violations


def check_restore(operator: Api, directory: Path) -> dict[str, Any]:
    """Returns the measurements and the `violations`. It changes nothing in `directory`."""
    ledger = Ledger(**json.loads((directory / "ledger.json").read_text()))
    newest = json.loads((directory / "newest.json").read_text())
    consumer = Api(operator.binary, operator.config_path, ledger.token)
    hubs, accounts = (
        [summary["component"] for summary in operator.query_json("list", "--label", f"role={role}")]
        for role in ("hub", "account")
    )
    settle_trade(operator, hubs[0], 0)
    outage_s = time.time() - newest["unix_time_s"]
    for component in newest["names"]:
        settle_trade(operator, hubs[0], operator.read_report(component)["index"])
    reports = wait_for_final_reports(operator, accounts, hubs)

    earlier_event_count = ledger.event_count
    deadline = time.monotonic() + TIMEOUT_S
    while not ledger.consume_page(consumer, max_time_us=newest["unix_time_s"] * 1e6):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the consumer has not reached the stream's end within {TIMEOUT_S} s")
    loss_s = newest["unix_time_s"] - ledger.newest_event_time_us / 1e6

    violations = compare_accounts(ledger, list(reports.values()))
    if not (earlier_event_count and newest["names"]):
        violations.append("incomplete: the consumer had read no event before the loss")
    if loss_s > MAX_LOSS_S:
        violations.append(f"loss: the newest restored event precedes the loss by {loss_s:.1f} s")
    if outage_s > MAX_OUTAGE_S:
        violations.append(f"outage: the first trade settled {outage_s:.0f} s after the loss")
    # Names ascend within a generation, the high half of their epoch, so none repeats if the generation is a new one.
    for component, (lost_epoch, _) in newest["names"].items():
        highest = reports[component]["names"]["highest"]
        generation = operator.query_json("generation", component)["generation"]
        if int(highest[0]) >> 32 != generation or generation in (0, int(lost_epoch) >> 32):
            violations.append(f"name: {component=} got name={highest} in {generation=} after {lost_epoch=}")
    status, answer = consumer.send_read(cursor=newest["cursor"])
    if answer.get("error", {}).get("kind") != "cursor_invalidated":
        violations.append(f"cursor: one beyond the backup got status={status}: {str(answer)[:300]}")
    if (recount := operator.run_command("recount")).returncode != 0:
        violations.append(f"recount: {recount.stdout[-600:]} {recount.stderr}")
    return {
        "loss_s": round(loss_s, 2),
        "outage_s": round(outage_s, 1),
        "account_count": len(accounts),
        "event_count_before_loss": earlier_event_count,
        "event_count_after_restore": ledger.event_count - earlier_event_count,
        "name_sample_count": len(newest["names"]),
        "violations": violations,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["consume", "check"])
    parser.add_argument("--binary", type=Path, default="vatwork")
    parser.add_argument("--config", type=Path, required=True, help="the current cluster's client.toml")
    parser.add_argument("--state", type=Path, required=True, help="a directory that consume creates and check reads")
    arguments = parser.parse_args()
    operator = Api(arguments.binary, arguments.config)
    if arguments.step == "consume":
        consume_events(operator, arguments.state)
    else:
        report = check_restore(operator, arguments.state)
        print(json.dumps(report))
        sys.exit(1 if report["violations"] else 0)


if __name__ == "__main__":
    main()
