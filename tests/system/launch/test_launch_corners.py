"""The launcher's rules where the preloaded library sees least."""

import os
import subprocess
import sys

import pytest
from harness import BIN, PATIENCE_S
from task_job import KERNEL, needs_pidfd_status, without_pidfds
from test_launch_program import SOURCE, WHOLE, each_wrapper, only, start, static_model  # noqa: F401

ONE_RANK = '[[set]]\nname = "all"\nranks = "0"\n'


def test_a_static_program_that_ignores_the_launcher_writes_nothing(
        start, static_model):  # noqa: F811
    world = start(f"unset ${{!PMI_@}}; {static_model} init say=result sleep=1 finalize")
    assert world.status() == 1 and "result" not in world.output.read_text()


@pytest.mark.parametrize("script, status, says", [
    pytest.param("sleep 0.3; {}; :", 1, "world of size 1", id="wrapped"),
    pytest.param("", 1, "world of size 1", id="direct"),
    pytest.param("env -u LD_PRELOAD sh -c 'sleep 0.3; {}; :'", 74, "LD_PRELOAD", id="unseen")])
def test_a_static_mpi_that_never_calls_fails_the_job_however_briefly_it_runs(
        start_world, tmp_path, script, status, says):
    program = tmp_path / "model"
    subprocess.run(["cc", "-static", "-xc", "-", "-o", program], text=True, check=True, input=(
        'const char as_in_mpich[] = "Attempting to use an MPI routine"; int main() {}'))
    world = start_world("--nodes", 1, layout='[[set]]\nname = "all"\nranks = "0-1"\n',
                        program=None if script else [program], script=script.format(program))
    # A look may happen to see even the last.
    assert {1: "world of size 1", status: says}[world.status()] in world.errors.read_text()


def killed_after_finalize_behind_a_static_wrapper(model):
    return f"""exec env -u LD_PRELOAD sh -c '
        LD_PRELOAD=$0 {model} {WHOLE} !raise=9 say=result$PSET_WORLD_RANK; :' "$LD_PRELOAD" """


@needs_pidfd_status
@only("mpich")
def test_a_kill_after_finalize_is_seen_behind_a_static_wrapper(start, model):  # noqa: F811
    world = start(killed_after_finalize_behind_a_static_wrapper(model))
    assert world.status() == 0 and "result1" in world.output.read_text()


@only("mpich")
def test_a_kill_after_finalize_is_seen_behind_a_static_wrapper_without_pidfds(
        start, model):  # noqa: F811
    world = without_pidfds(start, script=killed_after_finalize_behind_a_static_wrapper(model))
    assert world.status() == 74 or "result1" in world.output.read_text()


@pytest.fixture(scope="module")
def unloadable_model(compile_mpi):
    program = compile_mpi("mpich", SOURCE.read_text())
    program.write_bytes(program.read_bytes().replace(b"libmpich.so", b"libmpiXX.so"))
    return program


@each_wrapper
def test_a_model_that_cannot_be_loaded_fails_the_job_whatever_its_wrapper_returns(
        start, unloadable_model, wrapper):  # noqa: F811
    assert start(wrapper.format(unloadable_model)).status() == 127


def test_a_model_that_cannot_be_loaded_is_found_on_the_path(start, unloadable_model):  # noqa: F811
    world = start(f"PATH=$PATH:{unloadable_model.parent} env {unloadable_model.name}; echo done")
    assert world.status() == 127


def test_a_missing_model_fails_the_job_whatever_its_wrapper_returns(start):  # noqa: F811
    assert start("./model; echo done").status() == 127


def test_a_missing_model_explains_its_wrappers_failure(start):  # noqa: F811
    assert start("./model || exit 5").status() == 127


def test_a_trusted_script_without_mpi_may_try_a_tool_that_is_missing(start):  # noqa: F811
    assert start("no-such-tool; ./nor-this; echo done", "--trust-wrapper").status() == 0


def test_a_static_tool_may_run_alone_without_the_library(start, static_model):  # noqa: F811
    world = start(f"env -u LD_PRELOAD env -i {static_model} {WHOLE} && {static_model} {WHOLE}")
    assert world.status() == 0


@only("mpich")
def test_a_kill_after_mpi_finalize_is_a_crash_behind_system(start, model):  # noqa: F811
    world = start(f"""exec {sys.executable} -c 'import os
os.system("exec {model} {WHOLE} !raise=9 say=result$PSET_WORLD_RANK")'""")
    assert world.status() == 0 and "result1" in world.output.read_text()


def test_a_leftover_that_hides_from_an_unprivileged_launcher_may_finish(make_cluster):
    cluster = make_cluster().up(1, ONE_RANK)
    hidden = ("import ctypes, sys, time; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)  # as mode 711\n"
              "text = sys.stdin.read(); time.sleep(0.5); open('log', 'w').write(text)")
    like_a_user = ["setpriv", "--bounding-set=-sys_ptrace"] if os.geteuid() == 0 else []
    launcher = cluster.start(
        [*like_a_user, BIN / "pset", "launch", "--dir", cluster.node(0), "--slots=1", "bash", "-c",
         'echo result > >("$0" -c "$1")', sys.executable, hidden],
        cwd=cluster.folder, stdin=subprocess.DEVNULL)
    assert launcher.wait(PATIENCE_S) == 0
    assert (cluster.folder / "log").read_text() == "result\n"


def test_a_wholly_static_mpi_with_an_emptied_environment_never_runs(start, tmp_path):  # noqa: F811
    subprocess.run(["cc", "-static", "-xc", "-", "-o", tmp_path / "model"], text=True, check=True,
                   input="""int puts(const char*);
                            int main() { puts("Attempting to use an MPI routine"); }""")
    world = start(f"env -i {tmp_path}/model; echo done")
    assert world.status() == 1 and "MPI routine" not in world.output.read_text()


def test_a_static_program_may_take_long_to_reach_mpi_init(start, static_model):  # noqa: F811
    assert start(f"{static_model} sleep=30 {WHOLE}", "--init-limit=1s").status() == 0


@only("mpich")
def test_under_hidepid_a_program_is_not_dead_and_an_agent_is_not_waited_for(make_cluster, model):
    like_a_user = ["unshare", "--mount", "sh", "-c", """mount -t proc -o hidepid=2,gid=61001 proc \
                   /proc && exec setpriv --bounding-set=-sys_ptrace "$@" """, "sh"]
    # Before Linux 5.8 the option would hold for every mount of /proc.
    if KERNEL < [5, 8] or subprocess.run([*like_a_user, "true"], capture_output=True).returncode:
        pytest.skip("it needs root, to mount a /proc of its own")
    cluster = make_cluster().up(1, ONE_RANK)
    agent = ("import ctypes, os, time; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)\n"
             "while os.path.exists('layout.toml'): time.sleep(0.1)")
    launcher = cluster.start(
        [*like_a_user, BIN / "pset", "launch", "--dir", cluster.node(0), "--slots=1", "sh", "-c",
         f'setsid "$0" -c "$1" & {model} init hide sleep=2 finalize say=result >>log',
         sys.executable, agent], cwd=cluster.folder, stdin=subprocess.DEVNULL)
    assert launcher.wait(PATIENCE_S) == 0
    assert (cluster.folder / "log").read_text() == "result\n"
    (cluster.folder / "layout.toml").unlink()
