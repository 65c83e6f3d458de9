"""Builds the audit's components with the SDK that the binary under test embeds."""

import fcntl
import hashlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parent.parent / "components"
# For each module: its source file, and the flags of `vatwork build`.
MODULES = {
    "recorder_v1": ("recorder.rs", []),
    "recorder_v2": ("recorder.rs", ["--features", "v2"]),
    "stressor": ("stressor.rs", []),
    "stressor_v2": ("stressor.rs", ["--features", "v2"]),
}


def prepare_modules(binary: Path, work_directory: Path) -> Path:
    """Returns the directory of the modules for `binary`, which are built unless they exist."""
    digest = hashlib.sha256()
    for path in [binary, *sorted(SOURCE_DIRECTORY.glob("*.rs"))]:
        digest.update(path.read_bytes())
    module_directory = work_directory / f"modules-{digest.hexdigest()[:16]}"
    with (work_directory / "modules.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not module_directory.exists():
            with tempfile.TemporaryDirectory() as build_directory:
                shutil.move(build_modules(binary, Path(build_directory)), module_directory)
    return module_directory


def build_modules(binary: Path, build_directory: Path) -> Path:
    environment = {name: value for name, value in os.environ.items() if name != "CARGO_TARGET_DIR"}
    project, output_directory = build_directory / "component", build_directory / "modules"
    output_directory.mkdir()
    subprocess.run([binary, "new", project.name], cwd=build_directory, env=environment, stdout=sys.stderr, check=True)
    with (project / "Cargo.toml").open("a") as manifest:
        manifest.write("\n[features]\nv2 = []\n")
    for name, (source_name, flags) in MODULES.items():
        shutil.copyfile(SOURCE_DIRECTORY / source_name, project / "src/lib.rs")
        subprocess.run([binary, "build", *flags], cwd=project, env=environment, stdout=sys.stderr, check=True)
        shutil.copyfile(project / "target/components/component.wasm", output_directory / f"{name}.wasm")
    return output_directory
