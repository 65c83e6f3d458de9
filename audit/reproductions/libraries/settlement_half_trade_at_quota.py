# test: pass
"""In the shipped settlement example, shares move if and only if cash does.

The buyer's escrow is close to its storage quota, so `lock_leg` still fits. The control leaves the escrow empty.
"""

import time

from market import DEPOSIT, IS_CONTROL, Cluster, Market, get_funds, run_reproduction, wait_until
from vatwork.errors import RejectionError


def run_scenario():
    cluster = Cluster(node_count=3, shard_count=1, node_flags=["--storage-quota-mib", "1"])
    market = Market(cluster)
    buyer, *sellers = [market.create_account() for _ in range(5)]
    contract = market.create_contract([buyer, *sellers])
    rejections = []
    # Each audited trade adds one observation to both escrows, and the buyer takes part in all of them.
    for index in range(200 if IS_CONTROL else 20_000):
        trade = {
            "buyer": buyer["id"],
            "seller": sellers[index % 4]["id"],
            "quantity": 10,
            "price": 1,
            "audit_id": index,
        }
        try:
            contract["root"].call("settle_trade", trade=trade)
        except RejectionError as error:
            rejections.append(error)
            print(f"trade={index} outcome_unknown={error.is_outcome_unknown} {error!r} causes={error.causes}")
            if len(rejections) == 6:
                break
        except TimeoutError:
            # The outcome is unknown, so either none or both of the legs may commit.
            break
    # The operator's remedy: raise the quota. The contract then closes, before any escrow is resumed.
    cluster.stop_nodes()
    cluster.node_flags = []
    cluster.start_nodes()
    contract["root"].call("close_contract")
    time.sleep(3)
    for account in (buyer, *sellers):
        cluster.run_command("resume", account["root"].identify())
    assert wait_until(lambda: not any(any(get_funds(account)["locked"].values()) for account in (buyer, *sellers)), 60)
    funds = [get_funds(account) for account in (buyer, *sellers)]
    print(*funds, sep="\n")
    print("dead letters:", cluster.query_json("dead-letters", buyer["root"].identify()))
    # With price=1, an atomic trade leaves the sum of each account's cash and shares unchanged.
    gains = [
        sum(entry["available"].values()) + sum(entry["locked"].values()) - sum(DEPOSIT.values()) for entry in funds
    ]
    return not any(gains), f"gains of the buyer and the sellers={gains}, rejection_count={len(rejections)}"


run_reproduction(run_scenario)
