"""The ledger consumer of examples/settlement."""

import runpy
import subprocess
import time

import pytest
from conftest import REPOSITORY, TARGET_DIRECTORY

from vatwork import Client, ClientConfig, Operator

EXAMPLE = runpy.run_path(str(REPOSITORY / "examples/settlement/ledger.py"))
REGISTRY, CONTRACT, BUYER, SELLER = 1, 2, 3, 4


class CrashingBank(EXAMPLE["MockBank"]):
    def send_payment(self, *arguments):
        super().send_payment(*arguments)
        raise ConnectionError("the payment's response is lost")


def trade_and_pay(cluster, client):
    """Returns the hashes of the contract's and the escrow's modules."""
    operator = Operator(ClientConfig.from_file(cluster.config_path))
    registry, contract, escrow = (
        operator.upload_module(
            (TARGET_DIRECTORY / f"components/settlement_{name}_v1.wasm").read_bytes()
        )
        for name in ("registry", "contract", "escrow")
    )
    name = cluster.deploy_component(
        "settlement_hub_v1", spawner={"$ref": "spawner"}, retry_policy="naive"
    )
    with client.open_session() as session:
        hub = session.import_name(name)
        hub.call("create_registry", module=registry)
        root = hub.call("create_contract", module=contract, registry=REGISTRY)["root"]
        for account in (BUYER, SELLER):
            hub.call(
                "create_account",
                module=escrow,
                registry=REGISTRY,
                deposit={"cash": 1000, "shares": 100},
            )
            hub.call("approve_contracts", account=account, contracts=[CONTRACT])
        root.call(
            "settle_trade", trade={"buyer": BUYER, "seller": SELLER, "quantity": 10, "price": 7}
        )
        hub.call("pay_out", account=SELLER, amount=1050, payee="DE89")
    return [contract, escrow]


def consume_until(ledger, client, condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        ledger.consume_page(client)


def test_bank_pays_once_and_only_after_the_backup_has_the_debit(two_node_cluster, tmp_path):
    cluster, ledger_path, bank_path = two_node_cluster, tmp_path / "ledger", tmp_path / "bank"
    bank = EXAMPLE["MockBank"](bank_path)
    query = "SELECT payee, amount FROM payments"
    with Client(cluster.config_path, timeout_s=120) as client:
        modules = trade_and_pay(cluster, client)
        ledger = EXAMPLE["Ledger"](ledger_path, CrashingBank(bank_path), modules)
        ledger.consume_page(client)
        assert (ledger.get_balance(SELLER), bank.database.execute(query).fetchall()) == ((0, 0), [])

        arguments = [
            "backup",
            tmp_path / "archive",
            "--continuous",
            "--config",
            cluster.config_path,
        ]
        with subprocess.Popen([TARGET_DIRECTORY / "debug/vatwork", *arguments]) as backup:
            try:
                with pytest.raises(ConnectionError):
                    consume_until(ledger, client, lambda: False)
                ledger = EXAMPLE["Ledger"](ledger_path, bank, modules)
                expected = [(930, 110), (20, 90)]
                consume_until(
                    ledger,
                    client,
                    lambda: list(map(ledger.get_balance, (BUYER, SELLER))) == expected,
                )
            finally:
                backup.terminate()
        assert bank.database.execute(query).fetchall() == [("DE89", "1050")]

        # The events of an unlisted module pay nothing, until a later run lists it.
        ledger_path, bank = tmp_path / "second_ledger", EXAMPLE["MockBank"](":memory:")
        ledger = EXAMPLE["Ledger"](ledger_path, bank, modules[:1])
        count_query = "SELECT count(*) FROM quarantine"
        consume_until(
            ledger,
            client,
            lambda: (
                ledger.database.execute(count_query).fetchone() == (3,)
                and ledger.get_balance(SELLER) == (70, -10)
            ),
        )
        assert bank.database.execute(query).fetchall() == []
    for _ in range(2):
        ledger = EXAMPLE["Ledger"](ledger_path, bank, modules)
        assert list(map(ledger.get_balance, (BUYER, SELLER))) == expected
    assert bank.database.execute(query).fetchall() == [("DE89", "1050")]
