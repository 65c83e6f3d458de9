"""Deploys the shipped settlement example, and builds this directory's components."""

import os
import sys
from pathlib import Path

from audit.builds import CommandError, compile_module

sys.path.append(str(Path(__file__).resolve().parent.parent / "operator"))

from support import BINARY, CLIENT_PORT, IS_CONTROL, Cluster, run_reproduction, wait_until  # noqa: F401

COMPONENTS = Path(os.environ["VATWORK_COMPONENTS"])
DEPOSIT = {"cash": 1_000_000, "shares": 1_000_000}


def build_module(source_name):
    """Returns the module's path, or None if `vatwork build` refuses a `#[data]` type of the source."""
    try:
        return compile_module(BINARY, Path(__file__).parent / source_name, package="probe")
    except CommandError as error:
        if any(line.startswith("error") and "#[data]" in line for line in str(error).splitlines()):
            return None
        raise


def get_module_path(role, version):
    return COMPONENTS / f"settlement_{role}_v{version}.wasm"


class Market:
    """A hub, one registry and its accounts, driven through the Python client."""

    def __init__(self, cluster, retry_policy="naive", hub_flags=()):
        from vatwork import Client

        self.cluster = cluster
        self.modules = {
            (role, version): cluster.query_json("upload", get_module_path(role, version))["module"]
            for role in ("registry", "contract", "escrow")
            for version in (1, 2)
        }
        arguments = {"spawner": {"$ref": "spawner"}, "retry_policy": retry_policy}
        cluster.query_json("deploy", "hub", get_module_path("hub", 1), arguments, *hub_flags)
        self.client = Client(cluster.config_path)
        self.session = self.client.open_session(shard=self.client.find_shard("hub"), sheds_load=False)
        self.hub = self.session.import_name("hub")
        self.registry = self.hub.call("create_registry", module=self.get_hash("registry"))

    def get_hash(self, role, version=1):
        return self.modules[role, version]

    def create_account(self):
        return self.hub.call(
            "create_account", module=self.get_hash("escrow"), registry=self.registry["id"], deposit=DEPOSIT
        )

    def create_contract(self, accounts):
        contract = self.hub.call("create_contract", module=self.get_hash("contract"), registry=self.registry["id"])
        for account in accounts:
            self.hub.call("approve_contracts", account=account["id"], contracts=[contract["id"]])
        return contract


def get_funds(account):
    statement = account["root"].call("get_statement")
    return {"available": statement["available"], "locked": statement["locked"]}
