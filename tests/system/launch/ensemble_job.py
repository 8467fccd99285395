"""A job of many worlds under `pset run --mpi`, whose ranks are shells that obey files."""

import os
import subprocess

from harness import BIN, PATIENCE_S, eventually

# Rank 0 takes each order from the file WORLD.do. All exit with the status in WORLD.exit.
RANK = r"""
trap 'echo "$PSET_SET/$PSET_WORLD_RANK was warned"' USR1
echo "$PSET_SET/$PSET_WORLD_RANK runs, attempt $PSET_RESTARTS, copy ${PSET_WORLD_COPY-}," \
  "parameter ${PSET_WORLD_PARAMETER-}"
until [ -e $PSET_SET.exit ]; do
  if [ $PSET_WORLD_RANK = 0 ] && [ -e $PSET_SET.do ]; then
    order=$(cat $PSET_SET.do) && rm $PSET_SET.do && eval "$order"
  fi
  sleep 0.05
done
exit $(cat $PSET_SET.exit)
"""


def members(copies, count=2, top="", keys=""):
    return f'{top}\n[[world]]\nname = "m"\ncopies = {copies}\nfirst = 0\ncount = {count}\n{keys}\n'


class Ensemble:
    def __init__(self, world):
        self.world, self.cluster, self.folder = world, world.cluster, world.cluster.folder
        self.pset, self.json = self.cluster.pset, self.cluster.json

    @classmethod
    def start(cls, start_world, layout, *flags):
        path = {"PATH": f"{BIN}:{os.environ['PATH']}"}
        return cls(start_world("--trust-wrapper", "--warn-wrapper", "--bind=none", *flags,
                               script=RANK, layout=layout, env=os.environ | path))

    def output(self):
        return self.world.output.read_text()

    def errors(self):
        return self.world.errors.read_text()

    def expect(self, probe):
        try:
            return eventually(probe)
        except AssertionError:
            print(self.output(), self.errors(), self.pset("worlds").stdout, self.pset("log").stdout)
            raise

    def await_attempt(self, *names, attempt=0):
        for name in names:
            self.expect(lambda: all(f"{name}/{rank} runs, attempt {attempt}," in self.output()
                                    for rank in (0, 1)))

    def rows(self, *names):
        return {row["name"]: row for row in self.json("worlds", *names)["worlds"]}

    def column(self, key):
        return [row[key] for row in self.rows().values()]

    def write(self, name, text):
        (self.folder / "draft").write_text(text)
        (self.folder / "draft").rename(self.folder / name)

    def order(self, name, command):
        self.write(f"{name}.do", command)
        self.expect(lambda: not (self.folder / f"{name}.do").exists())

    def commit(self, name, number):
        self.order(name, f"pset checkpoint {number}")
        self.expect(lambda: self.rows(name)[name]["checkpoint"] == number)

    def let_exit(self, *names, status=0):
        for name in names:
            self.write(f"{name}.exit", str(status))

    def wait(self, name):
        """Its status, also after the job's end."""
        running = self.world.run.poll() is None and self.cluster.status().get("job")
        which = ["--id", running] if running else ["--patience", "0"]
        return self.pset("wait", "--world", name, *which).returncode

    def in_background(self, *command):
        return self.cluster.start_pset(*command)

    def status(self):
        try:
            return self.world.run.wait(PATIENCE_S)
        except subprocess.TimeoutExpired:
            print(self.errors(), self.pset("worlds").stdout, self.pset("log").stdout)
            raise
