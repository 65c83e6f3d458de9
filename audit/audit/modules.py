"""Builds the audit's components with the SDK that a binary embeds."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.builds import compile_module, lock_file, prepare_sdk

SOURCE_DIRECTORY = Path(__file__).parent.parent / "components"
# For each module: its source file, and its features.
MODULES = {
    "recorder_v1": ("recorder.rs", ""),
    "recorder_v2": ("recorder.rs", "v2"),
    "stressor": ("stressor.rs", ""),
    "stressor_v2": ("stressor.rs", "v2"),
    "accounts_v1": ("accounts.rs", ""),
    "accounts_v2": ("accounts.rs", "v2"),
    "bulk_writer": ("bulk_writer.rs", ""),
    "restorable": ("restorable.rs", ""),
    "tree_node": ("tree_node.rs", ""),
    "escrow_v1": ("trading.rs", ""),
    "escrow_v2": ("trading.rs", "v2"),
    "escrow_v3": ("trading.rs", "defective"),
    "contract_v1": ("trading.rs", "contract"),
    "contract_v2": ("trading.rs", "contract,v2"),
}
# Every scenario can use these. They build with the SDK of every release.
COMMON_MODULES = ("recorder_v1", "recorder_v2", "stressor", "stressor_v2")


def prepare_modules(binary: Path, names: Iterable[str]) -> Path:
    """Returns a directory that has `NAME.wasm` for each of `names`, built with the SDK of `binary`."""
    directory = prepare_sdk(binary) / "audit"

    def link_module(name: str) -> None:
        source_name, features = MODULES[name]
        module, link = compile_module(binary, SOURCE_DIRECTORY / source_name, features), directory / f"{name}.wasm"
        with lock_file(link.with_suffix(".lock")):
            if link.resolve() != module.resolve():
                link.unlink(missing_ok=True)
                link.symlink_to(module)

    with ThreadPoolExecutor() as pool:
        list(pool.map(link_module, set(names)))
    return directory
