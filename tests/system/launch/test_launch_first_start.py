"""A node that can't start the job's first world is swapped, if the fault is surely its own."""

import shutil
import subprocess
from pathlib import Path

import pytest
from launched_nodes import Nodes
from test_launch import PMI_BARRIER, PMI_INIT
from test_launch_bad_nodes import BadNode, undo  # noqa: F401

MPI = f"{PMI_INIT}; {PMI_BARRIER}; echo cmd=finalize >&$PMI_FD; read -r _ <&$PMI_FD"
AWAIT_GO = "until [ -e go ]; do sleep 0.05; done"
STEPS = "int step(void); int main(void) { return step(); }"
STEPS_IN_MPI = """#include <mpi.h>
    int step(void); int main(void) { return MPI_Init(0, 0) || step() || MPI_Finalize(); }"""


def build_model(folder: Path, main: str = STEPS, compiler: str = "cc") -> dict[str, str]:
    """Builds `model`, and returns the variables with which it finds its library."""
    (folder / "lib").mkdir()
    for source, *flags in [("int step(void) { return 0; }", "-shared", "-o", "lib/libstep.so"),
                           (main, "-Llib", "-lstep", "-o", "model")]:
        subprocess.run([compiler, "-fPIC", "-xc", "-", *flags], input=source, text=True, check=True,
                       cwd=folder)
    return {"LD_LIBRARY_PATH": str(folder / "lib")}


def launch_with_the_spare_first(nodes: Nodes, bad: list[str], sound: list[str],
                                **sound_variables: str) -> None:
    """The first world needs node 2, which the caller launches."""
    nodes.launch(3, "--first-rank=2", *sound, **sound_variables)
    nodes.await_spares(1)
    nodes.launch(1, "--first-rank=0", *bad)
    nodes.expect(lambda: nodes.job.status(1)["processes"] == 2)


def test_a_node_that_lacks_a_library_in_the_first_world_costs_no_job(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin()
    variables = build_model(nodes.folder)
    launch_with_the_spare_first(nodes, ["./model"], ["./model"], **variables)
    nodes.launch(2, "--first-rank=1", "./model", **variables)
    assert nodes.status_of(2) == 0
    assert "could not start here" in nodes.pset("log")


@pytest.mark.parametrize("script", ["./model || exit", "./model; echo done"],
                         ids=["passed-on", "dropped"])
def test_a_node_that_lacks_a_wrapped_programs_library_costs_no_job(make_cluster, script):
    nodes = Nodes(make_cluster(), 3).begin()
    variables = build_model(nodes.folder, STEPS_IN_MPI, "mpicc.mpich")
    words = ["--wrapped=./model", "sh", "-c", script]
    launch_with_the_spare_first(nodes, words, words, **variables)
    nodes.launch(2, "--first-rank=1", *words, **variables)
    assert nodes.status_of(2) == 0
    assert "could not start here" in nodes.pset("log")


def test_a_mistyped_step_fails_the_job_of_a_wrapper_that_sets_the_libraries_path(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin()
    build_model(nodes.folder, STEPS_IN_MPI, "mpicc.mpich")
    words = ["--wrapped=./model", "sh", "-ec",
             "[ $PSET_WORLD_RANK$PSET_RESTARTS != 00 ] || ./mistyped; LD_LIBRARY_PATH=lib ./model"]
    launch_with_the_spare_first(nodes, words, words)
    nodes.launch(2, "--first-rank=1", *words)
    assert nodes.status_of(2) == 127


@pytest.mark.parametrize("wrapped", [False, True], ids=["direct", "wrapped"])
def test_a_node_that_has_lost_the_program_in_the_first_world_costs_no_job(make_cluster, wrapped):
    nodes = Nodes(make_cluster(), 3).begin()
    for name in "bad", "sound":
        (nodes.folder / name).write_text(f"#!/bin/bash\n{MPI}\n")
        (nodes.folder / name).chmod(0o755)
    bad, sound = (["--trust-wrapper", "--wrapped", name, "sh", "-c", f"{name} || exit"]
                  if wrapped else [name] for name in ("./bad", "./sound"))
    launch_with_the_spare_first(nodes, bad, sound)
    (nodes.folder / "bad").unlink()
    nodes.launch(2, "--first-rank=1", *sound)
    assert nodes.status_of(2) == 0


def test_a_library_that_is_missing_everywhere_ends_a_job_with_spares(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin()
    build_model(nodes.folder)
    launch_with_the_spare_first(nodes, ["./model"], ["./model"])
    nodes.launch(2, "--first-rank=1", "./model")
    assert nodes.job.pset(3, "wait", "--id", nodes.job.id, "--timeout", "60s").returncode == 127


def test_one_ranks_mistyped_step_fails_the_job_though_the_others_have_started(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin().launch_all("bash", "-ec", f"""
        if [ $PSET_WORLD_RANK = 0 ] && mkdir run; then {AWAIT_GO}; ./mistyped; fi
        {PMI_INIT}; echo began; {PMI_BARRIER}""")
    nodes.await_spares(1)
    nodes.await_words("began")
    (nodes.folder / "go").touch()
    assert nodes.status_of(2) == 127


def hang_mount(make_cluster, undo) -> tuple[Nodes, Path]:  # noqa: F811
    """The mount hangs until the test is over."""
    nodes = Nodes(make_cluster(), 3)
    bad = BadNode(nodes, 1, "hung_mount", shutil.which("true"), undo)
    bad.hung_mount()
    return nodes.begin("--process-timeout", "2s"), bad.program


def test_a_hung_start_is_noticed_beside_a_sound_helper(make_cluster, undo):  # noqa: F811
    nodes, file = hang_mount(make_cluster, undo)
    sound = ["--init-limit=1s", "bash", "-c", MPI]
    hung = [*sound[:-1], f"while sleep 0.1; do :; done & [ ! -e {file}.new ]; {MPI}"]
    launch_with_the_spare_first(nodes, hung, sound)
    nodes.launch(2, "--first-rank=1", *sound)
    assert nodes.status_of(2) == 0 and "start hangs" in nodes.pset("log")


def test_a_slow_wrapper_is_not_swapped_though_the_others_wait_for_it(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin().launch_all(
        "--init-limit=1s", "--stall=5s", "bash", "-c",
        f"[ $PSET_WORLD_RANK = 1 ] || sleep 9; {MPI}")
    assert nodes.status_of(1) == 0
    assert "after 0 restarts" in nodes.output()
