# test: fail requires=release-0.3
# known issue: Lost data and wrong answers
# trigger: A module of the 0.3 SDK, built with plain Cargo, is newly deployed
# effect: Its arithmetic wraps: it commits 0 - 1 as the largest `u64`.
# avoid: Rebuild it with `vatwork build`.
"""A module whose dependency has no overflow checks must be refused, or not commit an overflow.

Plain Cargo builds it with the 0.3 SDK, and it is deployed for the first time on a new cluster of this release. The
control builds both crates with the checks.
"""

import subprocess

from support import IS_CONTROL, Cluster, get_previous_binary, run_reproduction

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
    subprocess.run([get_previous_binary(), "new", project], check=True)
    (project / "amounts/src").mkdir(parents=True)
    for path, source in {**SOURCES, "Cargo.toml": (project / "Cargo.toml").read_text() + MANIFEST_SUFFIX}.items():
        (project / path).write_text(source)
    command = ["cargo", "build", "--release", "--target", "wasm32-unknown-unknown"]
    subprocess.run([*command, "--config", "profile.release.overflow-checks=true"], cwd=project, check=True)
    deployment = cluster.run_command("deploy", "book", project / "target/wasm32-unknown-unknown/release/book.wasm")
    if deployment.exit_code != 0:
        return False, f"the module was refused: {deployment.stderr}"
    cluster.run_command("call", "book", "withdraw_one")
    balance = cluster.call_method("book", "get_balance")
    return balance != 0, f"{balance=} after withdrawing 1 from 0; deploy printed {deployment.stderr!r}"


run_reproduction(reproduce)
