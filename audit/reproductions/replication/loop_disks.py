"""A cluster whose nodes each have an ext4 file system on a loop device. It needs root."""

import fcntl
import os
import shutil
import struct
import subprocess
import sys
from pathlib import Path

from audit.cluster import Cluster

DISK_BYTES = 1 << 30
FIFREEZE, FITHAW, FS_IOC_SHUTDOWN = 0xC0045877, 0xC0045878, 0x8004587D
SHUTDOWN_WITHOUT_LOG_FLUSH = 2
NAMESPACE_VARIABLE = "HAS_PRIVATE_MOUNT_NAMESPACE"


def enter_mount_namespace() -> None:
    """Restarts the script in a private mount namespace, so that no mount outlives it."""
    if os.environ.get(NAMESPACE_VARIABLE):
        return
    if not shutil.which("unshare") or subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        print("UNDECIDED: cannot create a mount namespace")
        sys.exit(2)
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-u", *sys.argv])


class LoopDiskCluster(Cluster):
    disk_bytes = DISK_BYTES
    is_bootstrapped = False

    def __init__(self, *arguments: object) -> None:
        super().__init__(*arguments)
        self.frozen_nodes: set[int] = set()

    def get_image_path(self, node: int) -> Path:
        return self.directory / f"disk-{node}.img"

    def mount_disk(self, node: int) -> None:
        subprocess.run(
            ["mount", "-o", "loop,discard", self.get_image_path(node), self.get_node_directory(node)], check=True
        )

    def start_node(self, node: int) -> None:
        if not (image := self.get_image_path(node)).exists():
            with image.open("wb") as file:
                file.truncate(self.disk_bytes)
            subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", image], check=True)
            self.mount_disk(node)
            shutil.copytree(self.directory / f"original-{node}", self.get_node_directory(node), dirs_exist_ok=True)
            subprocess.run(["sync", "--file-system", self.get_node_directory(node)], check=True)
            if node == 1 and not self.is_bootstrapped:
                self.is_bootstrapped = True
                config_path = self.get_node_directory(node) / "node.toml"
                subprocess.run([self.binary, "node", "bootstrap", "--config", config_path], check=True)
        super().start_node(node)

    def send_ioctl(self, node: int, request: int, argument: int = 0) -> None:
        descriptor = os.open(self.get_node_directory(node), os.O_RDONLY)
        try:
            if os.fstat(descriptor).st_dev == self.directory.stat().st_dev:
                raise RuntimeError(f"node={node} has no file system of its own")
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)

    def freeze_disk(self, node: int) -> None:
        """Blocks every write of the node until `thaw_disk`."""
        self.send_ioctl(node, FIFREEZE)
        self.frozen_nodes.add(node)

    def thaw_disk(self, node: int) -> None:
        self.send_ioctl(node, FITHAW)
        self.frozen_nodes.discard(node)

    def fail_disk(self, node: int) -> None:
        """Discards every unsynced write. All later I/O fails until `remount_disk`."""
        self.send_ioctl(node, FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH)

    def remount_disk(self, node: int) -> None:
        subprocess.run(["umount", self.get_node_directory(node)], check=True)
        self.mount_disk(node)

    def destroy(self) -> None:
        for node in list(self.frozen_nodes):
            self.thaw_disk(node)
        for process in self.processes.values():
            process.kill()
            process.wait()
        for node in range(1, self.highest_node + 1):
            if os.path.ismount(self.get_node_directory(node)):
                subprocess.run(["umount", self.get_node_directory(node)])
            self.get_image_path(node).unlink(missing_ok=True)
        super().destroy()
