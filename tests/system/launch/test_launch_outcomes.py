"""Wrappers, orders of programs, ways to die and moments of death, crossed on real ranks.

Each expected status comes from what was staged."""

import itertools
import os
import resource
import signal
import subprocess
import sys

import pytest
from harness import eventually, stat_fields
from task_job import KERNEL
from test_launch_program import WHOLE, await_both, only, start  # noqa: F401

# Each runs the commands in turn.
WRAPPERS = {
    "echo": lambda commands: "; ".join([*commands, "echo done"]),
    "strict": lambda commands: f"exec sh -ec '{'; '.join(commands)}; echo done'",
    "pipe": lambda commands: "; ".join(f"{command} | cat" for command in commands),
    "background": lambda commands: f"({'; '.join(commands)}; :) &",
    "python": lambda commands: f"""exec {sys.executable} -c 'import subprocess, sys
for one in sys.argv[1:]: subprocess.call(one.split(), close_fds=False)' """ + " ".join(
        f'"{command}"' for command in commands),
    "static": lambda commands: "exec env -u LD_PRELOAD sh -c '" + "".join(
        f"LD_PRELOAD=$0 {command}; " for command in commands) + ":' $LD_PRELOAD"}
# The steps of the programs before and after the model. One without any is a tool with MPI calls.
ORDERS = {"alone": ([], []), "second": ([WHOLE], []), "first": ([], [WHOLE]),
          "before-a-tool": ([], [""]), "after-a-tool": ([""], [])}
MOMENTS = {"before-init": f"{{}} {WHOLE}", "in-mpi": "init barrier {} barrier finalize",
           "after-finalize": f"{WHOLE} {{}}"}
DEATHS = [("none", "in-mpi"), ("abort=0", "in-mpi"), ("exit=0", "in-mpi"),
          ("exit=0", "before-init"), *itertools.product(["exit=3", "raise=9"], MOMENTS)]
STATUSES = {"none": 0, "abort=0": 1, "exit=0": 1, "exit=3": 3, "raise=9": 0}


def crossed():
    """Any two of wrapper, order and death meet. With PSET_TEST_WHOLE_MACHINE any three do."""
    for (w, wrapper), (o, order), (d, death) in itertools.product(
            enumerate(WRAPPERS), enumerate(ORDERS), enumerate(DEATHS)):
        if (w + d) % len(ORDERS) == o or "PSET_TEST_WHOLE_MACHINE" in os.environ:
            yield wrapper, order, *death


@only("open-mpi-4")  # MPICH runs no second program in a world
@pytest.mark.parametrize("wrapper, order, death, moment", crossed())
def test_a_job_ends_as_it_was_staged(start, model, wrapper, order, death, moment):  # noqa: F811
    before, after = ORDERS[order]
    steps = MOMENTS[moment].format(f"!{death}") + " say=result$PSET_RESTARTS$PSET_WORLD_RANK"
    world = start(WRAPPERS[wrapper]([f"{model} {one}" for one in [*before, steps, *after]]))
    status, errors = world.status(), world.errors.read_text()
    restarts = int(death == "raise=9")
    assert (status, errors.count("restarting")) == (STATUSES[death], restarts), errors
    assert death == "none" or "rank 1 (" in errors
    if status == 0:
        assert {f"result{restarts}0", f"result{restarts}1"} <= set(world.output.read_text().split())


@only("open-mpi-4")
@pytest.mark.skipif(KERNEL < [6, 17], reason="this kernel's pidfds tell no status of a sender")
def test_a_kill_is_seen_though_the_program_is_reaped_before_its_launcher_hears_of_it(
        start, model):  # noqa: F811
    world = start(WRAPPERS["static"]([
        f"{model} say=ready await=go", f"{model} !raise=9 {WHOLE}", "touch over$PSET_WORLD_RANK",
        f"{model} {WHOLE}"]), "--node-timeout=30s", "--process-timeout=60s")
    await_both(world, "ready")
    folder, launcher = world.cluster.folder, world.launcher_pid(1)
    os.kill(launcher, signal.SIGSTOP)
    (folder / "go").touch()
    eventually((folder / "over1").exists)
    os.kill(launcher, signal.SIGCONT)
    assert world.status() == 0 and "killed by SIGKILL" in world.errors.read_text()


# After its order to start a rank, a launcher stands still until both ranks' first programs run.
LATE_LAUNCHER = """#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  const ssize_t sent = syscall(SYS_sendmsg, socket, message, flags);
  if (sent == sizeof(int) && *(int*)message->msg_iov->iov_base == -1) {
    while (access("up0", F_OK) != 0 || access("up1", F_OK) != 0) usleep(1000);
    close(creat("was-late", 0600));
  }
  return sent;
}"""


@only("mpich")
def test_a_failure_counts_though_the_program_is_heard_before_its_ranks_start(
        start, model, tmp_path):  # noqa: F811
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "late.so"],
                   input=LATE_LAUNCHER, text=True, check=True)
    late = {"LD_PRELOAD": str(tmp_path / "late.so"), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    script = f"""({model} touch=up$PSET_WORLD_RANK await=second$$ exit=3; touch first$$) &
        until [ -e up$PSET_WORLD_RANK ]; do sleep 0.05; done
        {model} {WHOLE} touch=second$$ await=first$$"""
    world = start(script, "--node-timeout=30s", "--process-timeout=60s", env=os.environ | late)
    assert world.status() == 3
    assert (world.cluster.folder / "was-late").exists()


@only("open-mpi-4")
@pytest.mark.parametrize("nodes", [1, 2])
def test_a_rank_that_skips_the_second_program_fails_the_job(start_world, model, nodes):
    world = start_world("--nodes", nodes, layout='[[set]]\nname = "all"\nranks = "0-1"\n',
                        script=f"{model} {WHOLE}; [ $PSET_WORLD_RANK = 1 ] || {model} {WHOLE}")
    assert world.status() == 1 and "without calling MPI_Init" in world.errors.read_text()


@only("mpich")
def test_a_kill_of_a_serial_step_after_the_model_is_a_crash(start, model):  # noqa: F811
    world = start(f"set -e; {model} {WHOLE}; sh -c '[ $PSET_RESTARTS != 0 ] || kill -9 $$'; echo")
    assert world.status() == 0 and "killed by SIGKILL" in world.errors.read_text()


@only("mpich")
@pytest.mark.parametrize("script, status", [
    ("{0} exit=3 || true", 3), (f"{{0}} exit=3; {{0}} {WHOLE}", 3),
    ("no-such-model; echo done", 127), ("timeout 99 sh -c './model; echo done'", 127),
    (f"{{0}} {WHOLE}; ./model; echo done", 127), ("env -u LD_PRELOAD sh -c 'false; :'", 74),
    ("setsid sleep 30 >/dev/null 2>&1 &", 74), (f"./model; {{0}} {WHOLE}", 127),
    ("dash -c 'no-such-model; echo done'", 127), ("(sleep 0.2; exec nice ./model) &", 74),
    ("flock -s . sh -c './model; echo done'", 127), ("env -u LD_PRELOAD {0} exit=3; :", 74),
    ("env -u LD_PRELOAD nice sh -c 'false; :'", 74), ("env -u LD_PRELOAD ldd --version", 74),
    (f"/opt/no-such-model; {{0}} {WHOLE}", 127),
    (f"/usr/bin/no-such-tool || true; exec {{0}} {WHOLE}", 127),
    (f"""{{0}} {WHOLE} touch=up$$ await=tried$$ & until [ -e up$$ ]; do sleep 0.05; done
         {{0}} exit=3 || touch tried$$; wait""", 3)],
    ids=["check", "trial", "not-on-path", "nested", "second-missing", "unseen", "detached",
         "first-missing", "dash", "background", "flock", "unseen-model", "unseen-starter",
         "unseen-script-on-path", "installed-model", "system-tool", "tool-beside-the-model"])
@pytest.mark.parametrize("flags", [[], ["--trust-wrapper"]], ids=["default", "trusted"])
def test_what_may_hide_a_failure_gives_0_only_if_the_wrapper_is_trusted(
        start, model, script, status, flags):  # noqa: F811
    world = start(script.format(model), "--linger=3s", *flags)
    assert world.status() == (0 if flags else status)
    assert ("--trust-wrapper" in world.errors.read_text()) != bool(flags)


@only("mpich")
def test_a_model_that_detaches_and_starts_late_is_waited_for(start, model):  # noqa: F811
    world = start(f"setsid sh -c 'sleep 2; {model} {WHOLE} say=result' &")
    assert world.status() == 0 and world.output.read_text().split() == 2 * ["result"]


@pytest.mark.parametrize("flags, status", [([], 74), (["--trust-wrapper"], 0)])
def test_a_program_without_mpi_needs_trust_to_probe_for_a_missing_tool(
        start, flags, status):  # noqa: F811
    world = start(f"""exec {sys.executable} -c 'import os
os.system("no-such-tool"); os.system("/no/such/tool"); os.system("no-such-tool | wc -l")'""",
                  *flags)
    assert world.status() == status and "restarting" not in world.errors.read_text()


@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_a_programs_probe_may_be_a_script(start, tmp_path, shell):  # noqa: F811
    (tmp_path / "probe").write_text("no-such-tool || echo none")
    world = start(f"""exec {sys.executable} -c 'import subprocess
subprocess.run(["{shell}", "-c", "{shell} {tmp_path}/probe"])'""")
    assert world.status() == 0 and "none" in world.output.read_text()


@pytest.mark.parametrize("last, status, says", [
    ("sys.exit(3)", 3, "exited with status 3"),
    ("int(os.environ[\"PSET_RESTARTS\"]) or os.kill(os.getpid(), 9)", 0, "killed by SIGKILL")])
def test_a_script_that_has_imported_mpi4py_is_a_program(start, last, status, says):  # noqa: F811
    pytest.importorskip("mpi4py")
    world = start(f"""{sys.executable} -c 'import os, sys, mpi4py
mpi4py.rc.initialize = False
from mpi4py import MPI
{last}'; echo done""")
    assert world.status() == status and says in world.errors.read_text()


def test_a_script_that_fails_after_it_has_loaded_mpi_fails_the_job(start):  # noqa: F811
    world = start(f"""{sys.executable} -c 'import ctypes, sys
ctypes.CDLL("libmpich.so.12"); sys.exit(3)'; echo done""")
    assert world.status() == 3


@only("mpich")
@pytest.mark.parametrize("moment", MOMENTS)
@pytest.mark.parametrize("tool", [f"env -i {{}} {WHOLE}", "{} exit=3", "./missing"],
                         ids=["own-world", "failing", "missing"])
def test_a_programs_helper_does_not_fail_its_rank(start, model, moment, tool):  # noqa: F811
    steps = MOMENTS[moment].format(f"'system={tool.format(model)}'")
    world = start(f"{model} {steps}; echo done")
    assert world.status() == 0, world.errors.read_text()
    assert ("env -u LD_PRELOAD" in world.errors.read_text()) == ("env -i" in tool)


@only("mpich")
@pytest.mark.parametrize("steps, status", [
    ("init say=ready await=go barrier finalize", 0), (f"{WHOLE} say=ready await=go !exit=3", 3)],
    ids=["sound", "failing"])
def test_a_launcher_without_descriptors_takes_no_rank_for_dead(
        start, model, steps, status):  # noqa: F811
    world = start(f"{model} sleep=2 {steps}; echo done")  # by then the next world's files are open
    await_both(world, "ready")
    launcher = world.launcher_pid(1)
    limits = resource.prlimit(launcher, resource.RLIMIT_NOFILE)
    free = min(set(range(999)) - set(map(int, os.listdir(f"/proc/{launcher}/fd"))))
    resource.prlimit(launcher, resource.RLIMIT_NOFILE, (free - 4, limits[1]))
    with pytest.raises(subprocess.TimeoutExpired):
        world.run.wait(2)
    resource.prlimit(launcher, resource.RLIMIT_NOFILE, limits)
    (world.cluster.folder / "go").touch()
    assert world.status() == status and "restarting" not in world.errors.read_text()


def test_an_abort_comes_before_a_later_exit_though_its_launcher_hears_of_it_last(
        start, model):  # noqa: F811
    world = start(f"""echo $$ >pid$PSET_WORLD_RANK
                      exec {model} init say=ready !await=abort !touch=aborting !abort=42 \
                           await=exit exit=7""",
                  "--node-timeout=30s", "--process-timeout=60s")
    await_both(world, "ready")
    folder, launcher = world.cluster.folder, world.launcher_pid(1)
    os.kill(launcher, signal.SIGSTOP)
    (folder / "abort").touch()
    eventually((folder / "aborting").exists)
    aborter = int((folder / "pid1").read_text())
    eventually(lambda: stat_fields(aborter)[:1] in ([], ["S"], ["Z"]))
    (folder / "exit").touch()
    eventually(lambda: not stat_fields(int((folder / "pid0").read_text())))
    os.kill(launcher, signal.SIGCONT)
    assert world.status() == 42, world.errors.read_text()


@pytest.mark.parametrize("script", [
    "exec env -u LD_PRELOAD hostname",
    "dash -c 'hash no-such; type no-such; command -v no-such; :'"])
def test_what_hides_nothing_needs_no_trust(start, script):  # noqa: F811
    assert start(script).status() == 0


@only("open-mpi-4")
@pytest.mark.parametrize("script", [
    f"env -u LD_PRELOAD {{0}} {WHOLE} !exit=3; echo done",
    f"""{{0}} {WHOLE} touch=first$PSET_WORLD_RANK await=second$PSET_WORLD_RANK &
        until [ -e first0 -a -e first1 ]; do sleep 0.05; done
        {{0}} {WHOLE} !exit=3; touch second$PSET_WORLD_RANK; wait"""],
    ids=["without-the-library", "overlapping"])
def test_whatever_joins_the_world_is_a_program(start, model, script):  # noqa: F811
    assert start(script.format(model)).status() == 3


def test_no_world_inherits_outputs_that_do_not_block(start):  # noqa: F811
    assert start(f"""exec {sys.executable} -c 'import os
if os.environ["PSET_RESTARTS"] == "0":
    os.set_blocking(1, False), os.set_blocking(2, False), os.kill(os.getpid(), 9)
assert os.get_blocking(1) and os.get_blocking(2)'""").status() == 0


def test_a_session_of_the_wrong_size_writes_nothing(start, compile_mpi):  # noqa: F811
    program = compile_mpi("mpich", """#include <mpi.h>
        #include <stdio.h>
        int main(void) {
          MPI_Session session;
          MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session);
          puts("result");
          return MPI_Session_finalize(&session);
        }""")
    world = start(f"env -i {program}")
    assert world.status() == 1 and "result" not in world.output.read_text()
