"""The program is the process that called MPI_Init, or else the rank's first."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import eventually

TWO_RANKS = '[[set]]\nname = "all"\nranks = "0-1"\n'
SOURCE = Path(__file__).with_name("model.c")
WHOLE = "init barrier finalize"
PYTHON = f"exec {sys.executable} -c 'import os, subprocess, sys; "
WRAPPERS = {
    "echo": "{}; echo done",
    "tee": "{} | tee log",
    "python": PYTHON + "sys.exit(subprocess.call(sys.argv[1:], close_fds=False))' {}",
    "system": PYTHON + "os.system(\"exec {}\")'",
    "background": "{} &",
    "own-preload": "LD_PRELOAD=libm.so.6 {}; echo done"}
each_wrapper = pytest.mark.parametrize("wrapper", WRAPPERS.values(), ids=WRAPPERS)


def only(*libraries):
    return pytest.mark.parametrize("model", libraries, indirect=True)


@pytest.fixture
def start(start_world):
    def start(script, *flags, **options):
        return start_world("--nodes", 2, *flags, layout=TWO_RANKS, **options,
                           program=["bash", "-c", f"ulimit -c 0\n{script}"])
    return start


@pytest.fixture(scope="session")
def static_model(tmp_path_factory):
    program = tmp_path_factory.mktemp("static") / "model"
    built = subprocess.run(["mpicc.mpich", "-static-mpi", "-s", SOURCE, "-o", program],
                           capture_output=True)
    if built.returncode or b"libmpich" in subprocess.check_output(["ldd", program]):
        pytest.skip("MPICH can't be linked statically here")
    return program


def await_both(world, word):
    eventually(lambda: world.output.read_text().split().count(word) == 2)


def warn(world):
    """Returns once both launchers have taken the signal."""
    for pid in map(world.launcher_pid, range(2)):
        os.kill(pid, signal.SIGUSR1)
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            eventually(lambda: "ShdPnd:\t" + 16 * "0" in Path(f"/proc/{pid}/status").read_text())


def warn_and_go_on(world):
    await_both(world, "ready")
    warn(world)
    (world.cluster.folder / "go").touch()
    assert world.run.wait(30) == 0
    assert "restarting" not in world.errors.read_text()


@only("mpich", "open-mpi-4")
@each_wrapper
@pytest.mark.parametrize("steps", [f"!raise=7 {WHOLE}", "init barrier !raise=7 barrier finalize"],
                         ids=["before-init", "after-init"])
def test_a_killed_program_is_a_crash_whatever_its_wrapper_returns(start, model, wrapper, steps):
    world = start(wrapper.format(f"{model} {steps} say=result"))
    assert world.status() == 0
    assert world.output.read_text().split().count("result") == 2
    [restart] = [line for line in world.errors.read_text().splitlines() if "restarting" in line]
    assert "rank 1" in restart and ("SIGBUS" in restart or "os.system" in wrapper)


@only("mpich")
@each_wrapper
@pytest.mark.parametrize("steps", ["exit=151", "init !exit=151 barrier", f"{WHOLE} !exit=151"],
                         ids=["before-init", "after-init", "after-finalize"])
def test_a_programs_status_is_the_jobs_whatever_its_wrapper_returns(start, model, wrapper, steps):
    world = start(wrapper.format(f"{model} {steps}"))
    assert world.status() == 151
    errors = world.errors.read_text()
    assert "exited with status 151" in errors and "restarting" not in errors


@only("mpich")
def test_a_program_that_is_killed_as_it_writes_its_results_runs_again(start, model):
    world = start(f"{model} {WHOLE} !raise=9 say=result$PSET_WORLD_RANK; echo done")
    assert world.status() == 0 and "result1" in world.output.read_text()


@only("mpich")
def test_a_kill_is_found_though_the_wrapper_never_waits(start, model):
    world = start(f"""{model} init !raise=9 await=never &
                      [ $PSET_RESTARTS = 0 ] || exit 5; exec sleep 600""", "--retry-for", 0)
    assert world.status() == 5 and "killed by SIGKILL" in world.errors.read_text()


@pytest.mark.parametrize("status", [129, 132, 137, 151, 247])
def test_a_status_is_not_taken_for_a_signal(start, status):
    world = start(f"(exit {status}); exit $?")
    assert world.status() == status
    assert world.errors.read_text().endswith(f"exited with status {status}\n")
    assert "restarting" not in world.errors.read_text()


@pytest.mark.parametrize("wrapper", ["{}; exit $?", WRAPPERS["python"]], ids=["shell", "python"])
def test_a_wrapper_passes_on_the_kill_of_a_program_without_mpi(start, wrapper):
    world = start(wrapper.format("sh -c '[ $PSET_RESTARTS != 0 ] || kill -BUS $$'"))
    assert world.status() == 0 and "was killed by SIGBUS" in world.errors.read_text()


@only("mpich")
@pytest.mark.parametrize("script", [
    "sh -c 'kill -SEGV $$'; {0} " + WHOLE,
    "LD_PRELOAD=libmpich.so.12 sh -c 'sleep 0.3; kill -9 $$'; {0} " + WHOLE,
    "no-such-tool; {0} " + WHOLE, "{0} sleep=1",
    "{0} " + WHOLE + "; count=$(wc -l <none 2>/dev/null || echo 0); (cd none && :); echo done",
    *[f"""{{0}} touch=m$$ await=never & until [ -e m$$ ]; do sleep 0.05; done
          {{0}} {WHOLE}; {kill} $!; wait"""
      for kill in ("kill", "kill -KILL", "/bin/kill -KILL")],
    f"timeout -s KILL 3 {{0}} await=never & {{0}} {WHOLE}; wait"],
    ids=["tool", "tool-with-mpi-library", "missing-tool", "help", "redirection", "monitor",
         "killed-monitor", "monitor-killed-by-a-tool", "timed-monitor"])
def test_what_a_script_tolerates_is_no_fault_of_its_rank(start, model, script):
    world = start(script.format(model))
    assert world.status() == 0
    said = {line for line in world.other_errors().splitlines() if "pset:" in line}
    late_step = ("pset: after a rank's program had succeeded, a command exited with status 1, and "
                 "its wrapper went on")
    assert said == ({late_step} if "<none" in script else set())


@only("mpich")
def test_a_trusted_wrapper_may_make_trial_runs(start, model):
    world = start(f"{model} raise=11; {model} exit=3; {model} {WHOLE}", "--trust-wrapper")
    assert world.status() == 0 and "pset:" not in world.other_errors()


@pytest.mark.parametrize("code, status", [(-1, 255), (0, 1), (137, 137), (256, 1), (1000, 232)])
def test_an_abort_code_is_quoted_whole(start, model, code, status):
    world = start(f"exec {model} init !abort={code} await=never")
    assert world.status() == status
    assert f"called MPI_Abort with status {code}\n" in world.errors.read_text()


@pytest.mark.parametrize("wrapper", [
    "sleep 2; env -i PATH=/usr/bin HOME=. {}; echo done",
    "unset ${{!PMI@}} ${{!OMPI_MCA@}}; IGNORED_PMI_FD=1 IGNORED_PMIX_NAMESPACE=1 {}"],
    ids=["emptied", "other-pmi"])
def test_a_program_with_the_wrong_world_exits_inside_mpi_init(start, model, wrapper):
    world = start(wrapper.format(f"{model} init say=result finalize"))
    assert world.status() == 1
    assert "result" not in world.output.read_text()
    assert "world of size 1" in world.errors.read_text()


@pytest.mark.parametrize("compiler", ["mpif90.mpich", "mpif90.openmpi"])
@pytest.mark.parametrize("module", ["mpi", "mpi_f08"])
def test_a_fortran_program_with_the_wrong_world_exits_too(start, tmp_path, compiler, module):
    (tmp_path / "model.f90").write_text(
        f"use {module}\ncall MPI_Init(i)\nprint *, 'result'\ncall MPI_Finalize(i)\nend")
    subprocess.run([compiler, "model.f90", "-o", "model"], check=True, cwd=tmp_path)
    world = start(f"env -i PATH=/usr/bin HOME=. {tmp_path}/model")
    assert world.status() == 1 and "result" not in world.output.read_text()
    assert "world of size 1" in world.errors.read_text()


def test_a_static_program_with_the_wrong_world_exits_too(start, static_model):
    world = start(f"env -i {static_model} init say=result sleep=1 finalize")
    assert world.status() == 1 and "result" not in world.output.read_text()


@pytest.mark.parametrize("library", ["mpich", "open-mpi-4"])
@pytest.mark.parametrize("prefix, status", [("", 0), ("env -i PATH=/usr/bin HOME=.", 1)])
def test_the_world_of_a_python_modules_mpi_is_checked(start, compile_mpi, library, prefix, status):
    module = compile_mpi(library, SOURCE.read_text(), "-shared", "-fPIC")
    world = start(f"""{prefix} {sys.executable} -c 'from ctypes import *
CDLL("{module}").main(4, (c_char_p * 4)(b"", b"init", b"say=result", b"finalize"))'""")
    assert world.status() == status
    assert world.output.read_text().count("result") == (0 if status else 2)


@only("mpich")
def test_a_wrapper_may_run_an_mpi_tool_by_itself(start, model):
    world = start(f"env -u LD_PRELOAD env -i {model} {WHOLE} sleep=1 && {model} {WHOLE}")
    assert world.status() == 0


def test_a_program_that_loads_mpi_by_itself_may_not_run_alone(start):
    world = start(f"""unset ${{!PMI@}}; {sys.executable} -c 'import ctypes
mpi = ctypes.CDLL("libmpich.so.12"); mpi.MPI_Init(None, None); mpi.MPI_Finalize()'""")
    assert world.status() == 1 and "world of size 1" in world.errors.read_text()


LATE_HANDLER = "say=ready await=go init sleep=1 handle await-warning finalize"


@pytest.mark.parametrize("wrapper", ["exec {}", "trap : EXIT; {} | tee log"], ids=["bare", "bash"])
def test_a_warning_waits_for_the_programs_own_handler(start, model, wrapper):
    warn_and_go_on(start(wrapper.format(f"{model} {LATE_HANDLER}")))


@pytest.mark.parametrize("steps", [LATE_HANDLER, "handle init say=ready await-warning finalize"],
                         ids=["late", "early"])
def test_a_static_mpich_swallows_no_warning(start, static_model, steps):
    warn_and_go_on(start(f"{static_model} {steps}; echo done"))


@only("mpich")
@pytest.mark.parametrize("trap", ["trap : EXIT", "trap : USR1", ":"])
def test_a_warning_waits_for_a_program_that_has_yet_to_start(start, model, trap):
    warn_and_go_on(start(f"""{trap}; echo ready; until [ -e go ]; do sleep 0.05; done
                             exec {model} handle init await-warning finalize"""))


@only("mpich")
@pytest.mark.parametrize("flags", [[], ["--warn-wrapper"]], ids=["default", "flag"])
def test_a_flag_sends_warnings_to_the_wrapper_instead(start, model, flags):
    world = start(f"""trap 'echo wrapper; kill -USR1 $!' USR1
                      {model} handle init say=ready await-warning finalize &
                      while ! wait; do :; done""", *flags)
    warn_and_go_on(world)
    assert world.output.read_text().count("wrapper") == 2 * len(flags)


def test_a_slow_exit_comes_before_an_abort_during_its_destructors(start, compile_mpi):
    program = compile_mpi("mpich", """
        #include <fcntl.h>
        #include <mpi.h>
        #include <unistd.h>
        int rank;
        __attribute__((destructor)) void tear_down() {
          if (rank == 1 && creat("exiting", 0600) >= 0) sleep(600);
        }
        int main() {
          MPI_Init(0, 0);
          MPI_Comm_rank(MPI_COMM_WORLD, &rank);
          MPI_Barrier(MPI_COMM_WORLD);
          if (rank == 1) return 151;
          while (access("exiting", F_OK) != 0) usleep(1000);
          usleep(200000);
          return MPI_Abort(MPI_COMM_WORLD, 15);
        }""")
    assert start(f"{program}; echo done").status() == 151


def test_a_warning_before_the_import_of_mpi4py_does_not_come_again(start):
    pytest.importorskip("mpi4py")
    world = start(f"""exec {sys.executable} -c 'import os, signal, time
warnings = []
signal.signal(signal.SIGUSR1, lambda *_: warnings.append(1))
print("ready")
while not warnings: time.sleep(0.01)
from mpi4py import MPI
time.sleep(0.5)
print(len(warnings))'""")
    warn_and_go_on(world)
    assert world.output.read_text().split() == ["ready", "ready", "1", "1"]
