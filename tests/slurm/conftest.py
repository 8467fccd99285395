import os
import re
import tempfile
import time
from pathlib import Path

import pytest
from slurm_site import HERE, LAYOUT, Job, eventually, left_on_nodes, run


def with_changed_settings(change):
    def configure(text):
        conf.write_text(text)
        run("scontrol", "reconfigure")
        time.sleep(2)

    conf = Path(os.environ["SLURM_CONF"])
    usual = conf.read_text()
    configure(change(usual))
    yield
    configure(usual)


@pytest.fixture
def default_kill_wait():
    """Slurm's 30 s from SIGTERM to SIGKILL, in place of this cluster's 5."""
    yield from with_changed_settings(lambda usual: usual.replace("KillWait=5\n", ""))


@pytest.fixture
def keepalive():
    """Slurm's connections to a silent node break after 3 s."""
    yield from with_changed_settings(lambda usual: usual + (
        "CommunicationParameters=keepalivetime=1,keepaliveinterval=1,keepaliveprobes=2\n"))


@pytest.fixture
def submit():
    """Afterwards it checks that the jobs, finished or cancelled, left nothing on the nodes."""
    jobs = []
    with tempfile.TemporaryDirectory(dir="/run/slurm") as name:
        folder = Path(name)
        for layout, ranks in [("one.toml", "0"), ("three.toml", "0-2"), ("four.toml", "0-3")]:
            (folder / layout).write_text(f'[[set]]\nname = "coupled"\nranks = "{ranks}"\n')
        (folder / "members.toml").write_text(
            '[[world]]\nname = "m"\ncopies = 3\nfirst = 0\ncount = 2\n')
        yield lambda *words, **options: jobs.append(Job(folder, *words, **options)) or jobs[-1]
        for job in jobs:
            print(job.output())
            run("scancel", "--quiet", job.id)
        for node in run("sinfo", "--noheader", "--Node", "--states=down", "--format=%N").split():
            run("scontrol", "update", f"NodeName={node}", "State=RESUME")
        eventually(lambda: not run("squeue", "--noheader"))
        assert not left_on_nodes(), run("ls", "-lR", "--full-time", *left_on_nodes())


@pytest.fixture(scope="module", params=["mpich", "openmpi"])
def model(request):
    """An MPI program that knows nothing of pset."""
    program = Path("/run/slurm") / f"model-{request.param}"
    run(f"mpicc.{request.param}", "-O1", "-o", program, HERE / "model.c")
    return program


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    folder = tmp_path_factory.mktemp("calm")
    output = run("pset", "run", "--dir", folder / "state", "--layout", LAYOUT, "--",
                 "tidewater", "--steps", 400, cwd=folder)
    return re.search(r"checksum (\w+)", output)[1]
