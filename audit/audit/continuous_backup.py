"""A `vatwork backup --continuous` process that is a child of the harness."""

import asyncio
import contextlib
import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import AsyncIterator, Sequence

from audit.context import Context


class ContinuousBackup:
    """Backs up the context's current cluster with a backup token. An exit of the process is a violation."""

    def __init__(self, context: Context, name: str, flags: Sequence[str]) -> None:
        self.context, self.flags = context, flags
        self.directory, self.log_path = context.directory / name, context.directory / f"{name}.log"
        self.config_path = context.cluster.directory / f"{name}.toml"
        self.process: subprocess.Popen | None = None

    def start_process(self) -> None:
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                [self.context.binary, "backup", self.directory, "--continuous", "--json", *self.flags],
                env={**os.environ, "VATWORK_CONFIG": str(self.config_path)},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def stop_process(self) -> None:
        process, self.process = self.process, None
        if not process:
            return
        if process.poll() is not None:
            output = self.log_path.read_text()[-600:]
            self.context.record_violation(f"backup: the process has exit_code={process.returncode}: {output}")
        process.kill()
        process.wait()

    async def replace_directory(self) -> None:
        """After a forced recovery, the process must refuse its directory. It then continues in a new one."""
        assert self.process
        while self.process.poll() is None:
            await asyncio.sleep(0.5)
        if "was recovered or rolled back" not in (output := self.log_path.read_text()[-600:]):
            self.context.record_violation(f"backup: the process has exit_code={self.process.returncode}: {output}")
        shutil.rmtree(self.directory)
        self.flags = [*self.flags, "--take-over"]
        self.start_process()

    async def restart_repeatedly(self) -> None:
        generator = random.Random(f"{self.context.seed}/backup")
        while True:
            await asyncio.sleep(generator.uniform(0.2, 8))
            if self.process:
                self.context.log_event("SIGKILL of the backup")
                self.context.evidence["backup_kills"] += 1
                self.stop_process()
                self.start_process()

    async def wait_for_cut(self) -> None:
        """Waits until the process has reported two cuts that are later than this call, so the first is confirmed."""
        start_us, cut_times_us = time.time() * 1e6, set[int]()
        while len(cut_times_us) < 2:
            if not self.process or self.process.poll() is not None:
                raise RuntimeError(f"the backup has exited: {self.log_path.read_text()[-600:]}")
            await asyncio.sleep(0.5)
            reports = [json.loads(line) for line in self.log_path.read_text().splitlines() if line.endswith("}")]
            cut_times_us = {report["unix_time_us"] for report in reports if (report["unix_time_us"] or 0) > start_us}


@contextlib.asynccontextmanager
async def run_backup(context: Context, name: str, *flags: str) -> AsyncIterator[ContinuousBackup]:
    """The archive is deleted at the end, unless the run has a violation."""
    backup = ContinuousBackup(context, name, flags)
    token_flags = ("--backup", "--new-client", "--write-config", backup.config_path)
    await context.cluster.query_json("token", "create", name, *token_flags)
    try:
        backup.start_process()
        yield backup
    finally:
        backup.stop_process()
    if not context.violations:
        shutil.rmtree(backup.directory)
