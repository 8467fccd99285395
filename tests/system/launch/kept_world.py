"""A job of shell ranks under --keep, which take orders."""

import os
import signal
from pathlib import Path

from harness import BIN, eventually

WITH_PSET = os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}"}

# A copy can't be completed while the file "held" exists.
HELD_COPIES = """
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int utimensat(int folder, const char* path, const struct timespec times[2], int flags) {
  while (path && strstr(path, "/draft.") && access("held", F_OK) == 0) usleep(10000);
  return syscall(SYS_utimensat, folder, path, times, flags);
}
"""

# Tells what it has found, and then runs each order once.
RANK = r"""
printf '{"rank": %s, "pid": %s, "restarts": %s, "home": "%s", "kept": "%s", "found": "%s"}\n' \
  $PSET_WORLD_RANK $$ $PSET_RESTARTS $PSET_KEEP "${PSET_KEPT-none}/${PSET_CHECKPOINT-none}" \
  "$([ ! -e $PSET_KEEP/last/deep/state ] || cat $PSET_KEEP/last/deep/state)"
save() {
  mkdir -p $PSET_KEEP/next/deep
  echo $PSET_WORLD_RANK of world $PSET_RESTARTS at $1 >$PSET_KEEP/next/deep/state
  pset keep $1
}
count=0
until [ -e stop ]; do
  if [ -e order$PSET_RESTARTS.$count ]; then . ./order$PSET_RESTARTS.$count; count=$((count+1)); fi
  sleep 0.05
done
"""


class Job:
    """Six ranks on three nodes. Node 1 keeps node 0's copies, node 2 node 1's, and so round."""

    def __init__(self, world):
        self.world = world
        self.cluster = world.cluster
        self.ranks = world.ranks()
        self._orders = 0

    def order(self, script):
        (draft := self.cluster.folder / "draft").write_text(script)
        draft.rename(draft.with_name(f"order{self.ranks[0]['restarts']}.{self._orders}"))
        self._orders += 1

    def await_log(self, text, count=1):
        eventually(lambda: self.cluster.pset("log", "--all").stdout.count(text) >= count)

    def commit(self, number):
        text = f"committed checkpoint {number} in memory"
        before = self.cluster.pset("log", "--all").stdout.count(text)
        self.order(f"save {number}")
        self.await_log(text, before + 1)

    def next_world(self, size=6):
        self.ranks = self.world.ranks(self.ranks[0]["restarts"] + 1, size)
        self._orders = 0
        return [(rank["kept"], rank["found"]) for rank in self.ranks]

    def crash(self):
        os.kill(self.ranks[3]["pid"], signal.SIGKILL)
        return self.next_world()

    def await_spares(self, count):
        eventually(lambda: self.cluster.status()["spares"] == count)

    def await_error(self, text):
        eventually(lambda: text in self.world.errors.read_text())

    def finish_cleanly(self):
        folder = Path(self.ranks[0]["home"]).resolve().parents[2]
        self.world.finish()
        assert not folder.exists()

    def parts_on(self, node):
        return sorted(Path(self.ranks[2 * node]["home"]).parents[1].glob("part.*"))


def restored(number, world=0, on_disk="none"):
    return [(f"{number}/{on_disk}", f"{rank} of world {world} at {number}") for rank in range(6)]
