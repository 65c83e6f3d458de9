"""Generates the package vatwork.v1 from the repository's .proto files when a wheel is built."""

import subprocess
import sys
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class ProtobufHook(BuildHookInterface):
    def initialize(self, version, build_data):
        source_directory = Path(self.root, "src")
        proto_directory = Path(self.root).parents[1] / "proto"
        files = [path.relative_to(proto_directory) for path in proto_directory.rglob("*.proto")]
        flags = ["-I.", f"--python_out={source_directory}", f"--pyi_out={source_directory}"]
        command = [sys.executable, "-m", "grpc_tools.protoc", *flags, *files]
        subprocess.run(command, cwd=proto_directory, check=True)
        (source_directory / "vatwork/v1/__init__.py").touch()
