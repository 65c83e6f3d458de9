# test: pass requires=release-0.2
"""A Rust client of release 0.2 that reuses a key for another call must get `Conflict`, and not `ShardLost`.

In the control the nodes run release 0.2.
"""

import os
import shutil
import subprocess
from pathlib import Path

import support
from support import COUNTER_V1, IS_CONTROL, Cluster, run_reproduction


def build_caller() -> Path:
    project = Path(os.environ["VATWORK_BUILD_CACHE"]) / "conflicting_caller"
    if not (project / "Cargo.toml").exists():
        (project / "release").mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output(["git", "-C", os.environ["VATWORK_CHECKOUT"], "archive", "c0f0042"])
        subprocess.run(["tar", "-x", "-C", project / "release"], input=archive, check=True)
        shutil.copyfile(project / "release/Cargo.lock", project / "Cargo.lock")
        (project / "Cargo.toml").write_text(
            '[package]\nname = "caller"\nedition = "2024"\n[workspace]\nexclude = ["release"]\n'
            f'[[bin]]\nname = "caller"\npath = "{Path(__file__).with_name("conflicting_caller.rs")}"\n'
            '[profile.dev]\ndebug = false\n[dependencies]\nvatwork-client = { path = "release/crates/client" }\n'
            'serde_json = "1"\ntokio = { version = "1", features = ["macros", "rt-multi-thread"] }\n'
        )
    subprocess.run(["cargo", "build", "-q", "-j4", "--target-dir", "target"], cwd=project, check=True)
    return project / "target/debug/caller"


def reproduce():
    caller = build_caller()
    if IS_CONTROL:
        support.BINARY = Path(os.environ["VATWORK_0_2_BINARY"])
    cluster = Cluster(1)
    cluster.deploy_component("counter", COUNTER_V1)
    output = subprocess.check_output([caller, cluster.config_path], text=True, timeout=60)
    assert "Conflict" in output or "ShardLost" in output, output
    return "ShardLost" in output, output


run_reproduction(reproduce)
