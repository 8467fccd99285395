"""Private namespaces, and the programs that set things up in them."""

import ctypes
import os
import subprocess
from pathlib import Path

# A memory file system that only the rehearsal sees. `ip netns` keeps its namespaces there too.
SCRATCH = Path("/run")

CLONE_NEWNS, CLONE_NEWUSER, CLONE_NEWNET = 0x20000, 0x10000000, 0x40000000


class CannotPlay(Exception):
    """The input is wrong, or something could not be made to happen."""


def run(*command: str | Path, stdin: str = "") -> None:
    """Runs it in its own session, so that it finishes even if our process group is killed."""
    done = subprocess.run(command, input=stdin, capture_output=True, text=True,
                          start_new_session=True)
    if done.returncode != 0:
        raise CannotPlay(f"{' '.join(map(str, command))}: {done.stderr.strip()}")


def enter_private_namespaces() -> None:
    """Gives this process its own network and mounts. Call it before any thread starts.

    The kernel removes both, with their links, rules and loop devices, once the last process in
    them has gone. So nothing needs undoing, however the rehearsal ends.
    """
    user, group = os.geteuid(), os.getegid()
    kinds = CLONE_NEWNS | CLONE_NEWNET | (CLONE_NEWUSER if user != 0 else 0)
    if ctypes.CDLL(None, use_errno=True).unshare(kinds) != 0:
        raise CannotPlay(f"make private namespaces: {os.strerror(ctypes.get_errno())}")
    if user != 0:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group} 1")
    os.environ["PATH"] += ":/usr/sbin"
    run("mount", "--make-rprivate", "/")
    run("mount", "--no-mtab", "-t", "tmpfs", "none", SCRATCH)
