"""The folder that a chain's jobs share: the layout, the programs, each world's own folder, and
the flushed checkpoints."""

import contextlib
import json
import subprocess
import tempfile
from pathlib import Path

from transcript import BIN, ROOT

from .history import Record, Story

MODEL = ROOT / "tests/mpi/chained.c"
RANK_BYTES = 256 << 10
FLUSH_KEEP = 3  # the default

WRAPPERS = {
    "plain": 'set -e\n"$@"\ntrue\n',
    "traps": """leave() {
  read -r now _ </proc/uptime
  echo "$now - - -1 exits 75" >>story
  exit 75
}
trap leave TERM
"$@"
""",
}
SERVICES = {"obeys": "exec sleep infinity\n", "ignores": "trap '' TERM\nexec sleep infinity\n"}
# As examples/ensemble/cycle.sh, it starts only what the job does not know yet.
START = "pset worlds {0} >/dev/null 2>&1 || pset start {0} --ranks 2 --wait 1h || exit\n"
DRIVERS = {"exits": START, "waits": START + "exec pset wait --world {0} --patience 10m\n"}


def table(kind, **keys):
    lines = [f"{key} = {json.dumps(value)}\n" for key, value in keys.items()]
    return f"[[{kind}]]\n" + "".join(lines)


def layout_of(plan):
    declared = plan.worlds[:-1] if plan.driver else plan.worlds
    text = "".join(table("set", name=world.name, ranks=f"{world.ranks[0]}-{world.ranks[-1]}")
                   for world in declared)
    if plan.shape != "ensemble":
        return text
    used = declared[-1].ranks[-1] + 1
    if plan.spanning == "union":
        text += table("set", name="members", union=[world.name for world in declared])
    if plan.spanning == "set":
        text += table("set", name="members", ranks=f"0-{used - 1}")
    text += "".join(table("world", set=world.name) for world in declared)
    others = ["driver"] * bool(plan.driver) + ["service"] * bool(plan.service)
    return text + "".join(
        table("world", name=name, first=rank, count=1, program=name, service=name == "service")
        for rank, name in enumerate(others, used))


class Study(contextlib.ExitStack):
    def __init__(self, plan, compiler, parent=None):
        super().__init__()
        self.plan = plan
        self.folder = Path(self.enter_context(
            tempfile.TemporaryDirectory(prefix="pset-chain-", dir=parent))).resolve()
        self.layout = self.folder / "layout.toml"
        self.layout.write_text(layout_of(plan))
        for world in plan.worlds:
            self.home(world.name).mkdir(parents=True)
            (self.home(world.name) / "story").touch()
        self._disk = self.folder / "disk"
        self._disk.mkdir()
        if plan.has_quota:
            self._set_quota()
        self._words = self._program_words(compiler)

    def home(self, world):
        return self.folder / "run" / world

    def words(self, job):
        """What `pset launch` gets beside the flags of the Slurm script."""
        every = [f"--flush-every={job.flush_every}"] * bool(job.flush_every)
        return ["--keep=1M", f"--flush={self._disk}/kept", f"--chdir={self.home('{world}')}",
                "--bind=none", *every, *self._words]

    def story(self, world):
        lines = (self.home(world.name) / "story").read_text().splitlines(True)
        return Story(world.name, len(world.ranks),
                     [Record.parse(line) for line in lines if line.endswith("\n")])

    def on_disk(self, world):
        """The world's newest checkpoint, or 0 if it has none, or None at damage."""
        folder = self._disk / "kept" / world.name
        if not any(folder.glob("index/[0-9]*")):
            return 0
        kept = subprocess.run([BIN / "pset", "kept", "--in", folder, "--verify", "--json"],
                              capture_output=True, text=True)
        if kept.returncode:
            return None
        return next((row["number"] for row in json.loads(kept.stdout)["on_disk"]), 0)

    def _set_quota(self):
        """The manual asks for one checkpoint more than are kept. The rest is for small files."""
        ranks = sum(len(world.ranks) for world in self.plan.worlds)
        size = int((FLUSH_KEEP + 1.5) * ranks * RANK_BYTES)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "quota", self._disk],
                       check=True)
        self.callback(subprocess.run, ["umount", "--lazy", self._disk])

    def _script(self, name, text):
        (path := self.folder / name).write_text("#!/bin/sh\n" + text)
        path.chmod(0o700)
        return path

    def _program_words(self, compiler):
        plan, model = self.plan, BIN / "mpi-chained"
        if plan.shape != "in-place":
            model = self.folder / "chained"
            subprocess.run([compiler, "-O2", MODEL, "-o", model, f"-I{ROOT}/include",
                            f"-L{BIN.parent}/lib", "-lpset", f"-Wl,-rpath,{BIN.parent}/lib"],
                           check=True)
        scripts = {"service": SERVICES.get(plan.service),
                   "driver": DRIVERS.get(plan.driver, "").format(plan.worlds[-1].name)}
        flags = [f"--program={name}=exec {self._script(name, text)}"
                 for name, text in scripts.items() if text]
        flags += ["--trust-wrapper"] * bool(plan.driver)  # it lets `pset worlds` fail
        # Only the program's file shows that it uses the MPI library.
        flags += [f"--wrapped={model}"] * bool(plan.wrapper and plan.shape == "in-place")
        wrapper = [self._script("wrapper", WRAPPERS[plan.wrapper])] if plan.wrapper else []
        return [*flags, "--", *map(str, [*wrapper, model]), plan.at_sigterm]
