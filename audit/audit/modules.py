"""Builds the audit's components with the SDK that a binary embeds."""

import contextlib
import fcntl
import hashlib
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parent.parent / "components"
# For each module: its source file, and the flags of `vatwork build`.
MODULES = {
    "recorder_v1": ("recorder.rs", []),
    "recorder_v2": ("recorder.rs", ["--features", "v2"]),
    "stressor": ("stressor.rs", []),
    "stressor_v2": ("stressor.rs", ["--features", "v2"]),
    "accounts_v1": ("accounts.rs", []),
    "accounts_v2": ("accounts.rs", ["--features", "v2"]),
    "carried_accounts_v1": ("accounts.rs", ["--features", "carried"]),
    "carried_accounts_v2": ("accounts.rs", ["--features", "carried,v2"]),
    "bulk_writer": ("bulk_writer.rs", []),
    "restorable": ("restorable.rs", []),
    "tree_node": ("tree_node.rs", []),
}
# Every scenario can use these. They build with the SDK of every release.
COMMON_MODULES = ("recorder_v1", "recorder_v2", "stressor", "stressor_v2")
MAX_PARALLEL_BUILD_COUNT = 4


@contextlib.contextmanager
def lock_file(path: Path) -> Iterator[None]:
    with path.open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


@contextlib.contextmanager
def lock_build_directory(cache_directory: Path) -> Iterator[Path]:
    """Yields one of `MAX_PARALLEL_BUILD_COUNT` reusable subdirectories of `cache_directory`, for exclusive use."""
    # Only the holder of `queue` polls, so no caller starves.
    with (cache_directory / "queue.lock").open("w") as queue:
        fcntl.flock(queue, fcntl.LOCK_EX)
        for index in itertools.cycle(range(MAX_PARALLEL_BUILD_COUNT)):
            (directory := cache_directory / f"build-{index}").mkdir(exist_ok=True)
            with (directory / "lock").open("w") as lock:
                try:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    time.sleep(0.05)
                    continue
                fcntl.flock(queue, fcntl.LOCK_UN)
                yield directory
                return


def prepare_modules(binary: Path, work_directory: Path, names: Iterable[str]) -> Path:
    """Returns the directory of the modules for `binary`. Builds those of `names` that are missing or outdated."""
    with binary.open("rb") as file:
        module_directory = work_directory / f"modules-{hashlib.file_digest(file, 'sha256').hexdigest()[:16]}"
    module_directory.mkdir(exist_ok=True)
    with lock_file(module_directory / "lock"):
        sources = {name: (SOURCE_DIRECTORY / MODULES[name][0]).read_bytes() for name in names}
        for name, source in list(sources.items()):
            built_source_path = module_directory / f"{name}.rs"
            if built_source_path.exists() and built_source_path.read_bytes() == source:
                del sources[name]
        if sources:
            with tempfile.TemporaryDirectory() as build_directory:
                build_modules(binary, sources, Path(build_directory), module_directory)
    return module_directory


def build_modules(binary: Path, sources: dict[str, bytes], build_directory: Path, output_directory: Path) -> None:
    """Writes `NAME.wasm` for each entry of `sources`, and then its source as `NAME.rs`."""
    environment = {name: value for name, value in os.environ.items() if name != "CARGO_TARGET_DIR"}
    project = build_directory / "component"
    subprocess.run([binary, "new", project.name], cwd=build_directory, env=environment, stdout=sys.stderr, check=True)
    with (project / "Cargo.toml").open("a") as manifest:
        manifest.write("\n[features]\nv2 = []\ncarried = []\n")
    for name, source in sources.items():
        (project / "src/lib.rs").write_bytes(source)
        subprocess.run(
            [binary, "build", *MODULES[name][1]], cwd=project, env=environment, stdout=sys.stderr, check=True
        )
        shutil.copyfile(project / "target/components/component.wasm", output_directory / f"{name}.wasm")
        (output_directory / f"{name}.rs").write_bytes(source)
