# test: pass --vatwork-build
# test: pass
"""A module has `overflow-checks`, but its dependency has not. It must be refused, or not commit an overflow.

With --vatwork-build, that command builds the module instead of Cargo, and its control has the checks in both.
"""

import subprocess
import sys

from support import BINARY, IS_CONTROL, Cluster, run_reproduction

MANIFEST_SUFFIX = f"""
[dependencies.amounts]
path = "amounts"

[profile.release.package.amounts]
overflow-checks = {str(IS_CONTROL).lower()}
"""
SOURCES = {
    "amounts/Cargo.toml": '[package]\nname = "amounts"\nedition = "2024"\n',
    "amounts/src/lib.rs": "#[inline(never)]\npub fn subtract_one(amount: u64) -> u64 { amount - 1 }\n",
    "src/lib.rs": """
        use vatwork_sdk::prelude::*;

        #[data]
        #[derive(Default)]
        pub struct Book { balance: u64 }

        #[object]
        impl Book {
            pub fn withdraw_one(&mut self) { self.balance = amounts::subtract_one(self.balance); }
            pub fn get_balance(&self) -> u64 { self.balance }
        }

        component!(Book);
    """,
}


def reproduce():
    cluster = Cluster(1)
    project = cluster.scratch_directory / "book"
    subprocess.run([BINARY, "new", project], check=True)
    (project / "amounts/src").mkdir(parents=True)
    for path, source in {**SOURCES, "Cargo.toml": (project / "Cargo.toml").read_text() + MANIFEST_SUFFIX}.items():
        (project / path).write_text(source)
    if "--vatwork-build" in sys.argv:
        built = subprocess.run([BINARY, "build"], cwd=project, capture_output=True, text=True)
        if built.returncode != 0:
            assert not IS_CONTROL and "crate=amounts was built without overflow checks" in built.stderr, built
            return False, "the build was refused"
        module = project / "target/components/book.wasm"
    else:
        command = ["cargo", "build", "--release", "--target", "wasm32-unknown-unknown"]
        subprocess.run([*command, "--config", "profile.release.overflow-checks=true"], cwd=project, check=True)
        module = project / "target/wasm32-unknown-unknown/release/book.wasm"
    deployed = cluster.run_command("deploy", "book", module)
    if deployed.exit_code != 0:
        assert "vatwork build" in deployed.stderr, deployed
        return False, f"the module was refused: {deployed.stderr}"
    print(cluster.run_command("call", "book", "withdraw_one"))
    balance = cluster.call_method("book", "get_balance")
    return balance != 0, f"balance={balance} after withdrawing 1 from 0"


run_reproduction(reproduce)
