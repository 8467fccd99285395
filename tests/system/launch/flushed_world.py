"""Jobs under --flush that follow one another in one folder, and faults of that folder."""

import json

from harness import ROOT, eventually, run_pset

BAD_DISK = (ROOT / "tests/mpi/bad_disk.c").read_text()


class Chain:
    """Starts jobs with one command line."""

    def __init__(self, start_job, start_world, folder):
        self._start_job, self._start_world = start_job, start_world
        self.flags = ["--flush", folder]
        self.folder = folder / "coupled"

    def start(self, *flags, **variables):
        return self._start_job(*self.flags, *flags, **variables)

    def run(self, *flags, script="touch ran", **options):
        """Runs a job to its end. Returns its status and its standard error."""
        world = self._start_world("--keep", "64K", "--trust-wrapper", *self.flags, *flags,
                                  script=script, **options)
        status = world.status()
        assert status == 0 or script != "touch ran" or not (world.cluster.folder / "ran").exists()
        return status, world.errors.read_text()

    def fill(self, *numbers):
        """Runs a job that flushes those checkpoints."""
        job = self.start()
        for number in numbers:
            flush(job, number)
        job.world.finish()

    def pset(self, command, *words):
        return run_pset(command, "--in", self.folder, *words)

    def on_disk(self):
        done = self.pset("kept", "--verify", "--json")
        assert done.returncode == 0, done.stdout + done.stderr
        return [row["number"] for row in json.loads(done.stdout)["on_disk"]]

    def tar_files(self, number):
        return sorted(self.folder.glob(f"*-{number}-*/*.tar"))

    def contents(self):
        return {path: path.is_file() and path.read_bytes() for path in self.folder.rglob("*")}

    def contents_but_probes(self):
        """A helper lists `index` or `runs` after making and removing an empty draft there, and a
        job's end may stop it in between."""
        probes = {*self.folder.glob("index/.draft-*"), *self.folder.glob("runs/.draft-*")}
        return {path: held for path, held in self.contents().items()
                if held != b"" or path not in probes}


def found(job):
    return [(rank["kept"], rank["found"]) for rank in job.ranks]


def flush(job, number):
    job.commit(number)
    assert job.cluster.json("flush")["flushed"] == number


def await_flushed(job, number):
    eventually(lambda: job.cluster.json("kept")["flushed"] == number)


def sign(job, name):
    """Makes one of the files that BAD_DISK looks for."""
    (path := job.cluster.folder / name).touch()
    return path
