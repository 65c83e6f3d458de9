"""Builds and caches the Wasm modules and the Rust programs of the audit and the reproductions."""

import contextlib
import fcntl
import hashlib
import itertools
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from audit.declarations import REPOSITORY

CACHE_DIRECTORY = Path(os.environ.get("VATWORK_BUILD_CACHE", REPOSITORY / "target/reproductions"))
DEFAULT_PACKAGE = "component"
WASM_TARGET = "wasm32-unknown-unknown"
# A program whose source has this comment is built with the crates of that commit.
COMMIT_PATTERN = re.compile(r"^// commit: (\w+)$", re.MULTILINE)
PROGRAM_MANIFEST = """
[package]
name = "{name}"
edition = "2024"

[workspace]
exclude = ["checkout"]

[profile.dev]
debug = false
debug-assertions = false
incremental = false
overflow-checks = false

[dependencies]
"""
CLIENT_DEPENDENCIES = """
futures = "0.3"
serde = { version = "1", features = ["derive"] }
serde_json = "1"
tokio = { version = "1", features = ["full"] }

[profile.dev.package.vatwork-client]
debug-assertions = true
overflow-checks = true
"""


class CommandError(Exception):
    """A command exited with a non-zero status. The message has its diagnostics."""


def run_build_command(*command: str | Path, cwd: Path) -> None:
    environment = {name: value for name, value in os.environ.items() if name != "CARGO_TARGET_DIR"}
    result = subprocess.run(command, cwd=cwd, env=environment, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        print(result.stderr, file=sys.stderr)
        raise CommandError(result.stderr)


def compute_digest(*values: object) -> str:
    return hashlib.sha256(repr(values).encode()).hexdigest()[:16]


def read_source(path: Path) -> str:
    """Expands each `include!`, so that a cache key covers the included file."""
    return re.sub(r'include!\("(.*)"\);', lambda match: read_source(path.parent / match[1]), path.read_text())


def write_if_changed(path: Path, text: str) -> bool:
    """Cargo compiles a file again if its modification time has changed."""
    has_changed = not path.exists() or path.read_text() != text
    if has_changed:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    return has_changed


@contextlib.contextmanager
def lock_file(path: Path, flags: int = 0) -> Iterator[None]:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX | flags)
        yield


def prepare_sdk(binary: Path) -> Path:
    """Returns the cache directory of `binary`, whose `template` is a project with the SDK compiled.

    Deletes the directories of the binaries that were at the same path before.
    """
    status, parent = binary.stat(), CACHE_DIRECTORY / "modules" / compute_digest(binary.resolve())
    directory = parent / compute_digest(status.st_size, status.st_mtime_ns)
    with lock_file(parent.with_suffix(".lock")):
        if not (directory / "template").exists():
            shutil.rmtree(parent, ignore_errors=True)
            directory.mkdir(parents=True)
            run_build_command(binary.absolute(), "new", DEFAULT_PACKAGE, cwd=directory)
            run_build_command(binary.absolute(), "build", cwd=directory / DEFAULT_PACKAGE)
            (directory / DEFAULT_PACKAGE).rename(directory / "template")
    return directory


@contextlib.contextmanager
def lock_project(sdk_directory: Path) -> Iterator[Path]:
    """Yields a copy of the template for exclusive use. There are as many as there have been concurrent builds."""
    with contextlib.ExitStack() as stack:
        for index in itertools.count():
            project = sdk_directory / f"project-{index}"
            with contextlib.suppress(BlockingIOError):
                stack.enter_context(lock_file(project.with_suffix(".lock"), fcntl.LOCK_NB))
                break
        if not project.exists():
            shutil.copytree(sdk_directory / "template", project.with_suffix(".partial"), dirs_exist_ok=True)
            project.with_suffix(".partial").rename(project)
        yield project


def compile_module(
    binary: Path | str,
    source: Path | str,
    features: str = "",
    *,
    package: str = DEFAULT_PACKAGE,
    uses_plain_cargo: bool = False,
) -> Path:
    """Returns the module of `source`, a file or its text, with the comma-separated `features` and `binary`'s SDK."""
    binary, text = Path(binary).absolute(), read_source(source) if isinstance(source, Path) else source
    directory = prepare_sdk(binary)
    module = directory / f"{package}-{compute_digest(text, features, uses_plain_cargo)}.wasm"
    with lock_file(module.with_suffix(".lock")):
        if module.exists():
            return module
        manifest = (directory / "template/Cargo.toml").read_text().replace(f'"{DEFAULT_PACKAGE}"', f'"{package}"', 1)
        feature_names = {*re.findall(r'feature = "([\w-]+)"', text), *features.split(",")} - {""}
        manifest += "\n[features]\n" + "".join(f"{name} = []\n" for name in sorted(feature_names))
        command: list[str | Path] = [binary, "build"]
        output_directory = "target/components"
        if uses_plain_cargo:
            command = ["cargo", "build", "--release", "--target", WASM_TARGET]
            output_directory = f"target/{WASM_TARGET}/release"
        with lock_project(directory) as project:
            (project / "Cargo.toml").write_text(manifest)
            (project / "src/lib.rs").write_text(text)
            run_build_command(*command, *(["--features", features] if features else []), cwd=project)
            shutil.copyfile(project / output_directory / f"{package}.wasm", module.with_suffix(".partial"))
        module.with_suffix(".partial").rename(module)
    return module


def export_commit(commit: str, directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "-C", REPOSITORY, "archive", commit])
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)


def compile_program(name: str, source: Path | str) -> Path:
    """Returns the executable of `source`, a file or its text, which depends on the workspace crates that it names."""
    text = read_source(source) if isinstance(source, Path) else source
    crates = [crate for crate in ("client", "sdk", "testkit") if f"vatwork_{crate}::" in text]
    project, checkout, commit = CACHE_DIRECTORY / "programs" / name, REPOSITORY, COMMIT_PATTERN.search(text)
    # Programs with the same dependencies share their compiled code.
    target_directory = project.with_name("-".join(["target", *crates, *(commit.groups() if commit else [])]))
    with lock_file(project.with_suffix(".lock")):
        if commit:
            checkout = project / "checkout"
            if not (project / "Cargo.toml").exists():
                export_commit(commit[1], checkout)
        manifest = PROGRAM_MANIFEST.format(name=name)
        manifest += "".join(f'vatwork-{crate}.path = "{checkout}/crates/{crate}"\n' for crate in crates)
        write_if_changed(project / "Cargo.toml", manifest + CLIENT_DEPENDENCIES * ("client" in crates))
        write_if_changed(project / "src/main.rs", text)
        # Cargo removes the packages that the program does not need, so the copy is compared with a second one.
        if write_if_changed(project / "workspace.lock", (checkout / "Cargo.lock").read_text()):
            shutil.copyfile(checkout / "Cargo.lock", project / "Cargo.lock")
        run_build_command("cargo", "build", "--quiet", "--target-dir", target_directory, cwd=project)
    return target_directory / "debug" / name
