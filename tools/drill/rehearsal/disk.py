"""A machine's disk: an ext4 file system on a loop device, over an image in memory. Needs root."""

import fcntl
import os
import struct
import threading
import time
from pathlib import Path

from .system import run

# EXT4_IOC_SHUTDOWN, and its flag to write neither data nor the journal first.
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2
IMAGE_BYTES = 4 << 30  # sparse
# Between two stalls, the writes that have queued up get through in this time.
STALL_GAP_S = 0.02
# Mounts that race for the first free loop device give up after a few tries.
CHOOSING_A_DEVICE = threading.Lock()


class Disk:
    """Mounted at `folder` while it has power."""

    def __init__(self, image: Path, folder: Path) -> None:
        self.image = image
        self.folder = folder

    def format(self) -> None:
        self.image.unlink(missing_ok=True)
        self.image.touch()
        os.truncate(self.image, IMAGE_BYTES)
        run("mkfs.ext4", "-q", "-E", "lazy_itable_init,lazy_journal_init", self.image)

    def mount(self) -> None:
        self.folder.mkdir()
        with CHOOSING_A_DEVICE:
            run("mount", "-t", "ext4", "-o", "loop,noinit_itable", self.image, self.folder)

    def cut_power(self) -> None:
        """What the kernel has not yet written to the device never gets there."""
        # Were it not mounted, this would reach the scratch file system, which refuses it.
        descriptor = os.open(self.folder, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.ioctl(descriptor, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
        finally:
            os.close(descriptor)

    def unmount(self) -> None:
        run("umount", self.folder)
        # Every drill has a copy of our mounts. Removing the folder takes this one from them too.
        self.folder.rmdir()


class SlowDisk(Disk):
    """Its image lies on a second file system. Freezing that one stalls syncs, but not writes."""

    def __init__(self, image: Path, folder: Path) -> None:
        self.platter = Disk(image, image.with_suffix(".platter"))
        self.platter.format()
        self.platter.mount()
        super().__init__(self.platter.folder / image.name, folder)

    def stall(self, each_s: float, for_s: float) -> None:
        """Stalls again and again for so long, and returns when that is over."""
        script = 'fsfreeze --freeze "$1" && sleep "$2" && fsfreeze --unfreeze "$1"'
        end = time.monotonic() + for_s
        while (left_s := end - time.monotonic()) > 0 and threading.main_thread().is_alive():
            run("sh", "-c", script, "stall", self.platter.folder, f"{min(each_s, left_s):.3f}")
            time.sleep(STALL_GAP_S)
