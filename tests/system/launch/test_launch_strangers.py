"""Another user of a node, who takes every name that it can see or guess, disturbs no world."""

import contextlib
import os
import re
import shutil
import signal
import socket
from pathlib import Path

import pytest
from harness import BIN, eventually

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can call as another user")

ONE_RANK = '[[set]]\nname = "all"\nranks = "0"\n'


@contextlib.contextmanager
def as_stranger():
    os.seteuid(61235)
    try:
        yield
    finally:
        os.seteuid(0)


def variables_of(pid):
    settings = Path(f"/proc/{pid}/environ").read_text().split("\0")
    return dict(setting.split("=", 1) for setting in settings if setting)


def report_sockets_of(pid):
    held = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            held.add(os.readlink(descriptor))
    listed = re.findall(r"(\d+) @(pset-[0-9a-f]+)", Path("/proc/net/unix").read_text("latin-1"))
    return {name for inode, name in listed if f"socket:[{inode}]" in held}


def test_no_socket_has_a_name_that_follows_from_the_launchers(start_world):
    world = start_world("--nodes", 1, layout=ONE_RANK)
    rank, = world.ranks(size=1)
    present = variables_of(rank["pid"])["PSET_LAUNCHER"].rpartition(":")[2].partition(".")[0]
    coming, = eventually(lambda: report_sockets_of(world.launcher_pid(0)) - {present})
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as squatter:
        with as_stranger():
            squatter.bind(f"\0{coming}".ljust(107, "\0") + "w")
        os.kill(rank["pid"], signal.SIGKILL)
        world.ranks(restarts=1, size=1)
        world.finish()


def test_no_path_of_a_rank_leads_into_a_strangers_copy_of_the_emptied_folder(start_world):
    world = start_world("--nodes", 1, "--keep", "1M", "--process-timeout", "1h", layout=ONE_RANK)
    told = variables_of(world.ranks(size=1)[0]["pid"])
    link, = world.cluster.node(0).glob("launch-*")
    root = link.readlink()
    # Ranks' commands show the one path, and only pset's own could show the other.
    guesses = [Path(told["PSET_KEEP"]).resolve() / "next", *(root / str(n) for n in range(9))]
    for command in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            guesses += map(Path, re.findall(f"{root}/[^\0]+", command.read_text("latin-1")))
    os.kill(world.launcher_pid(0), signal.SIGSTOP)
    stat = Path(f"/proc/{world.launcher_pid(0)}/stat")
    eventually(lambda: ") T " in stat.read_text())
    eventually(lambda: shutil.rmtree(root, ignore_errors=True) or not root.exists())
    try:
        with as_stranger():
            for folder in guesses:
                folder.mkdir(parents=True, exist_ok=True)
                (folder / "planted").touch()
        assert not Path(told["PSET_KEEP"], "next/planted").exists()
        assert not Path(told["PSET_WORLD_FILE"]).with_name("planted").exists()
        os.kill(world.launcher_pid(0), signal.SIGCONT)
        told = variables_of(world.ranks(restarts=1, size=1)[0]["pid"])
        for name in "PSET_KEEP", "PSET_WORLD_FILE":
            assert Path(told[name]).resolve(strict=True).is_relative_to(link.readlink())
        assert link.stat().st_uid == 0
        world.finish()
        assert (root / "1/planted").exists()
    finally:
        shutil.rmtree(root)


def test_a_rank_in_a_user_namespace_keeps_its_files_by_their_real_path(start_world):
    inside = ("cat $PSET_KEEP/last/state && exit; for n in 1 2; do "
              f"echo saved >$PSET_KEEP/next/state; {BIN}/pset keep $n; done; kill -KILL $$")
    world = start_world("--keep", "1M", layout=ONE_RANK, script=(
        f"PSET_KEEP=$(realpath $PSET_KEEP) exec unshare --map-root-user sh -c '{inside}'"))
    assert (world.status(), world.output.read_text()) == (0, "saved\n"), world.errors.read_text()
