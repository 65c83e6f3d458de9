# test: fail requires=release-0.3 --default
# known issue: Lost data and wrong answers
# trigger: `--allow-removed-methods` is passed for a suspended component of the 0.3 SDK
# effect: It also accepts a changed default, which changes stored values.
# avoid: Read the refusal of a run without the flag first.
# test: fail --error
# test: fail --swap
# known issue: Lost data and wrong answers
# trigger: An upgrade renames a field of an error, or swaps tuple elements of one type
# effect: No change is reported, and the values are misread.
# avoid: Keep the names of errors' fields, and store structs instead of tuples.
"""After an accepted upgrade, values read as they were written.

--swap     Two elements of one type in a stored tuple are swapped. The control upgrades to the same source.
--error    A field of an error in the default `Error` is renamed. The control declares the error's type.
--default  A suspended component of the 0.3 SDK loses a method, so its upgrade needs `--allow-removed-methods`. That
           also accepts a changed default that reads the time. In the control the component is not suspended.
"""

import sys

from support import IS_CONTROL, Cluster, build_module, get_previous_binary, refer_to, run_reproduction, wait_until

from audit.builds import compile_module

DEFAULT_SOURCE = """
use vatwork_sdk::prelude::*;

#[data]
pub struct Terms { limit: u64, start_time_us: u64 }

#[cfg(not(feature = "v1"))]
fn create_terms() -> Terms {
    match cfg!(feature = "v3") {
        true => Terms { limit: 5000, start_time_us: 0 },
        false => Terms { limit: 10, start_time_us: get_unix_time_us() },
    }
}

#[data]
pub struct Account {
    balance: u64,
    #[cfg(not(feature = "v1"))]
    #[serde(default = "create_terms")]
    terms: Terms,
}

#[data]
#[derive(Default)]
pub struct Ledger { accounts: Map<u64, Account> }

#[object]
impl Ledger {
    #[cfg(not(feature = "v3"))]
    pub fn open_account(&mut self) {
        #[cfg(feature = "v1")]
        self.accounts.insert(&1, Account { balance: 7 });
    }

    #[cfg(not(feature = "v1"))]
    pub fn get_limit(&self) -> u64 { self.accounts.get(&1).unwrap().terms.limit }
}

component!(Ledger);
"""


def check_swap(cluster):
    cluster.deploy_component("ledger", build_module("ledger"))
    cluster.call_method("ledger", "store_order", price=250, quantity=4)
    cluster.query_json("upgrade", "ledger", build_module("ledger", "" if IS_CONTROL else "swap"), "--restart")
    price = cluster.call_method("ledger", "get_price")
    return price != 250, f"{price=}, expected=250"


def check_error(cluster):
    features = "typed" if IS_CONTROL else ""
    for name in ("payer", "bank"):
        cluster.deploy_component(name, build_module("ledger", features))
    cluster.call_method("payer", "request_payment", bank=refer_to("bank"))
    upgrade = cluster.run_command("upgrade", "bank", build_module("ledger", f"{features},error".strip(",")))
    cluster.call_method("payer", "request_payment", bank=refer_to("bank"))
    assert wait_until(lambda: len(cluster.get_events("payer")) == 2, 5)
    before, after = cluster.get_events("payer")
    return before != after, f"the payer read the fee as {before}, and then {after}; {upgrade=}"


def check_default(cluster):
    first, second, third = (compile_module(get_previous_binary(), DEFAULT_SOURCE, name) for name in ("v1", "v2", "v3"))
    cluster.deploy_component("ledger", first)
    cluster.call_method("ledger", "open_account")
    cluster.query_json("upgrade", "ledger", second)
    if not IS_CONTROL:
        cluster.query_json("suspend", "ledger")
    print(cluster.run_command("upgrade", "ledger", third))
    upgrade = cluster.run_command("upgrade", "ledger", third, "--allow-removed-methods")
    cluster.run_command("resume", "ledger")
    limit = cluster.call_method("ledger", "get_limit")
    return limit != 10, f"{limit=}, expected=10; {upgrade=}"


CHECKS = {"--swap": check_swap, "--error": check_error, "--default": check_default}
run_reproduction(lambda: CHECKS[next(flag for flag in sys.argv if flag in CHECKS)](Cluster(1)))
