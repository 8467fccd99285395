"""Programs that run beside another, or where the preloaded library does not see them."""

import os
import signal
import subprocess
import sys

import pytest
from harness import eventually, is_running, stat_fields
from task_job import without_pidfds
from test_launch_program import WHOLE, await_both, only, start, warn, warn_and_go_on  # noqa: F401

ONE_NODE = '[[set]]\nname = "all"\nranks = "0-1"\n'
# The launcher knows a static MPICH by these words. This one never calls its launcher.
DEAF_MPI = 'const char as_in_mpich[] = "Attempting to use an MPI routine"; int main() {}'
STATIC_WRAPPER = r"""#include <stdio.h>
    #include <sys/wait.h>
    #include <unistd.h>
    int main(int argc, char** argv) {
      dprintf(1, "ready\n");
      while (access("go", F_OK) != 0) usleep(10000);
      if (fork() == 0) return execv(argv[1], argv + 1);
      int status = 1;
      wait(&status);
      fputc('.', fopen("ran", "a"));
      return status != 0;
    }"""


def build_static(program, source):
    subprocess.run(["cc", "-static", "-xc", "-", "-o", program], input=source, text=True,
                   check=True)
    return program


@only("mpich")
@pytest.mark.parametrize("starter", ["", "timeout 99"], ids=["shell", "nested"])
def test_a_second_programs_early_failure_counts_while_the_first_runs(
        start, model, starter):  # noqa: F811
    world = start(f"""{model} {WHOLE} touch=first$PSET_WORLD_RANK await=second$PSET_WORLD_RANK \
            say=result &
        until [ -e first$PSET_WORLD_RANK ]; do sleep 0.05; done
        {starter} {model} exit=3; touch second$PSET_WORLD_RANK; wait""")
    assert world.status() == 3 and "result" in world.output.read_text()


@only("mpich")
@pytest.mark.parametrize("name, is_crash", [("SIGKILL", True), ("SIGTERM", False)])
def test_a_second_program_has_crashed_if_it_is_killed_and_not_if_it_is_asked_to_stop(
        start, model, name, is_crash):  # noqa: F811
    world = start(f"""{model} {WHOLE} touch=first$$ await=second$$ &
        until [ -e first$$ ]; do sleep 0.05; done
        (echo $BASHPID >>pids; exec {model} say=ready await=go); touch second$$; wait""")
    await_both(world, "ready")
    (world.cluster.folder / "pids").rename(pids := world.cluster.folder / "killed")
    for pid in pids.read_text().split():
        os.kill(int(pid), signal.Signals[name])
    (world.cluster.folder / "go").touch()
    assert world.status() == 0
    assert (f"was killed by {name}" in world.errors.read_text()) == is_crash


@only("mpich")
def test_what_a_script_detaches_after_its_model_is_left_alone(start, model):  # noqa: F811
    world = start(f"""{model} {WHOLE}
        setsid sh -c 'echo $$ >>detached; touch up$PSET_WORLD_RANK
            until [ -e go ]; do sleep 0.05; done; exec {model} exit=3' &>/dev/null &
        until [ -e up$PSET_WORLD_RANK ]; do sleep 0.05; done""", "--linger=2s")
    folder = world.cluster.folder
    try:
        assert world.status() == 0
        assert all(is_running(int(pid)) for pid in (folder / "detached").read_text().split())
    finally:
        (folder / "go").touch()
        pids = list(map(int, (folder / "detached").read_text().split()))
        eventually(lambda: not any(map(is_running, pids)))


@only("mpich")
def test_a_restart_undoes_an_unseen_exit(start, model, compile_mpi):  # noqa: F811
    unseen = compile_mpi("mpich", """#include <mpi.h>
        #include <unistd.h>
        int main() { MPI_Init(0, 0); MPI_Finalize(); execle("/bin/true", "true", NULL, NULL); }""")
    world = without_pidfds(start, script=f"""case $PSET_RESTARTS$PSET_WORLD_RANK in
        00) exec {model} init finalize await=crash raise=9;;
        01) exec env -u LD_PRELOAD sh -c 'LD_PRELOAD=$0 {unseen}; :' "$LD_PRELOAD";;
        *) exec {model} {WHOLE} say=result;;
        esac""")
    eventually(lambda: "--trust-wrapper" in world.errors.read_text())
    (world.cluster.folder / "crash").touch()
    status = world.status()
    assert world.output.read_text().count("result") == 2
    assert status == 0


@only("mpich")
def test_a_static_mpi_that_ignores_its_variables_fails_after_a_sound_program(
        start, model, tmp_path):  # noqa: F811
    assert start(f"{model} {WHOLE} && {build_static(tmp_path / 'deaf', DEAF_MPI)}").status() != 0


@pytest.mark.parametrize("shell", [[], ["sh", "-c", '"$@"; true', "sh"]],
                         ids=["first", "behind-a-shell"])
def test_a_brief_static_mpi_that_never_calls_fails_behind_a_static_wrapper(
        start_world, tmp_path, shell):
    world = start_world("--nodes", 1, "--node-timeout=60s", "--process-timeout=120s",
                        layout=ONE_NODE,
                        program=[*shell, build_static(tmp_path / "wrapper", STATIC_WRAPPER),
                                 build_static(tmp_path / "deaf", DEAF_MPI)])
    eventually(lambda: world.output.read_text().count("ready") == 2)
    # Both programs run between two of the launcher's looks.
    launcher, ran = world.launcher_pid(0), world.cluster.folder / "ran"
    os.kill(launcher, signal.SIGSTOP)
    eventually(lambda: stat_fields(launcher)[0] == "T")
    (world.cluster.folder / "go").touch()
    eventually(lambda: ran.exists() and ran.read_text() == "..")
    os.kill(launcher, signal.SIGCONT)
    assert world.status() != 0


@only("mpich")
def test_a_first_programs_early_failure_counts_while_the_second_runs(start, model):  # noqa: F811
    world = start(f"""({model} touch=up$$ await=second$$ exit=3; touch first$$) &
        until [ -e up$$ ]; do sleep 0.05; done
        {model} {WHOLE} touch=second$$ await=first$$""")
    assert world.status() == 3


def test_a_static_mpi_that_cannot_call_the_launcher_has_the_init_limit(
        start, tmp_path):  # noqa: F811
    deaf = build_static(tmp_path / "deaf", DEAF_MPI.replace("{}", "{ int pause(); pause(); }"))
    assert start(f"{deaf}; echo done", "--init-limit=1s").status() == 1


def test_a_static_program_that_starts_nothing_needs_no_trust(start, tmp_path):  # noqa: F811
    assert start(f"exec {build_static(tmp_path / 'tool', 'int main() {}')}").status() == 0


def test_a_scripts_failure_comes_first_though_its_launcher_hears_of_it_last(start):  # noqa: F811
    world = start("""echo $$ >pid$PSET_WORLD_RANK; echo ready
                     until [ -e go$PSET_WORLD_RANK ]; do sleep 0.01; done
                     exit $((PSET_WORLD_RANK ? 42 : 7))""",
                  "--node-timeout=30s", "--process-timeout=60s")
    await_both(world, "ready")
    folder, launcher = world.cluster.folder, world.launcher_pid(1)
    os.kill(launcher, signal.SIGSTOP)
    eventually(lambda: stat_fields(launcher)[0] == "T")
    for rank in 1, 0:
        (folder / f"go{rank}").touch()
        pid = int((folder / f"pid{rank}").read_text())
        eventually(lambda pid=pid: not stat_fields(pid))
    os.kill(launcher, signal.SIGCONT)
    assert world.status() == 42, world.errors.read_text()


@pytest.mark.parametrize("plugins", [["solver", "model"], ["model", "solver"]], ids="-".join)
def test_a_plugin_with_serial_stubs_and_one_with_mpi_each_start_their_own(
        start, tmp_path, plugins):  # noqa: F811
    def build(compiler, name, source):
        subprocess.run([compiler, "-shared", "-fPIC", "-xc", "-", "-xnone", "-o", tmp_path / name],
                       input=source, text=True, check=True)
    build("cc", "solver", """int MPI_Init(void* count, void* words) { return 0; }
                             void begin() { MPI_Init(0, 0); } void finish() {}""")
    build("mpicc.mpich", "model", """#include <mpi.h>
                             void begin() { MPI_Init(0, 0); } void finish() { MPI_Finalize(); }""")
    world = start(f"""exec {sys.executable} -c 'import ctypes, sys
loaded = []
for name in sys.argv[1:]:
    loaded.append(ctypes.CDLL("{tmp_path}/" + name))
    loaded[-1].begin()
for plugin in loaded: plugin.finish()' {" ".join(plugins)}""")
    assert world.status() == 0, world.errors.read_text()


SHELLS = ["bash", "dash", "ksh", "tcsh"]


@pytest.mark.parametrize("shell", SHELLS)
@pytest.mark.parametrize("command", ["./misspelt", "misspelt", "/etc/passwd", "/bin/true >no/log",
                                     "/bin/true <no-input"])
def test_a_command_that_its_shell_cannot_start_fails_the_job(start_world, tmp_path, shell, command):
    (tmp_path / "script").write_text(f"{command}\necho done\n")
    world = start_world("--nodes", 1, layout=ONE_NODE, program=[shell, tmp_path / "script"])
    assert world.status() != 0 and "--trust-wrapper" in world.errors.read_text()


@only("open-mpi-4")
@pytest.mark.parametrize("shell", SHELLS)
@pytest.mark.parametrize("command, status", [("./misspelt", 127), ("no-such-tool", 0)])
def test_only_a_missing_path_counts_though_a_model_follows(
        start_world, tmp_path, model, shell, command, status):
    (tmp_path / "script").write_text(f"{command}\n{model} {WHOLE}\n")
    world = start_world("--nodes", 1, layout='[[set]]\nname = "all"\nranks = "0"\n',
                        program=[shell, tmp_path / "script"])
    assert world.status() == status, world.errors.read_text()


@only("mpich")
def test_a_kill_of_another_group_excuses_no_kill_of_a_second_program(start, model):  # noqa: F811
    world = start(f"""{model} {WHOLE} touch=up$$ await=over$$ &
        until [ -e up$$ ]; do sleep 0.05; done
        {model} touch=second$$ await=timed$$ !raise=9 &
        until [ -e second$$ ]; do sleep 0.05; done
        sleep 1; timeout -s KILL 0.1 sleep 9; touch timed$$; wait $!; touch over$$; wait""")
    assert world.status() == 0 and "killed by SIGKILL" in world.errors.read_text()


@only("mpich")
@pytest.mark.parametrize("script", ["run() {{ {}; }}; run >no/log", "{{ {}; }} >no/log",
                                    "({{ {}; }} <no-input; :)"],
                         ids=["function", "group", "subshell"])
def test_a_model_that_bash_cannot_redirect_fails_the_job(start, model, script):  # noqa: F811
    assert start(script.format(model) + "; echo done").status() == 74


@only("mpich")
def test_bash_may_miss_other_files_round_a_model(start, model):  # noqa: F811
    script = f"read x <none; cd none; source none; : >no/log; {model} {WHOLE}; : >no/log; :"
    assert start(script).status() == 0


@pytest.mark.parametrize("shell", SHELLS)
def test_a_shell_may_ask_for_what_is_missing(start_world, tmp_path, shell):
    (tmp_path / "script").write_text("which no-such\necho done\n" if shell == "tcsh" else """
        type no-such; command -v no-such; echo 'cannot open it: not found' >&2; [ -e /no/such ]
        echo done""")
    world = start_world("--nodes", 1, layout=ONE_NODE, program=[shell, tmp_path / "script"])
    assert world.status() == 0, world.errors.read_text()


@only("mpich")
@pytest.mark.parametrize("script, status", [("false && {}; :", 74), ("{}; :", 0)])
def test_the_program_that_is_named_as_wrapped_must_run(start, model, script, status):  # noqa: F811
    assert start(script.format(model), "--wrapped", model).status() == status


ONE_HANDLER = """#include <signal.h>
#include <unistd.h>
static void handle(int signal) { _exit(signal != SIGUSR1); }
int main() {
  signal(SIGILL, handle), signal(SIGUSR1, handle);
  return write(1, "ready\\n", 6) && pause();
}"""


def test_a_program_with_one_handler_for_all_signals_is_warned(start, compile_mpi):  # noqa: F811
    warn_and_go_on(start(f"exec {compile_mpi('mpich', ONE_HANDLER)}", "--warn-wrapper"))


@pytest.mark.xfail(reason="it passes for a crash handler", match="Error: it was held back")
def test_one_handler_for_all_signals_is_warned_without_a_flag(start, compile_mpi):  # noqa: F811
    world = start(f"exec {compile_mpi('mpich', ONE_HANDLER)}")
    await_both(world, "ready")
    warn(world)
    eventually(lambda: "--warn-wrapper" in world.errors.read_text() or world.run.poll() == 0)
    assert "--warn-wrapper" not in world.errors.read_text(), "it was held back"


def test_a_warning_spares_a_linked_in_crash_handler_and_says_so(start, compile_mpi):  # noqa: F811
    program = compile_mpi("mpich", """#include <mpi.h>
        #include <signal.h>
        #include <unistd.h>
        static void crash(int signal) { _exit(signal); }
        int main() {
          MPI_Init(0, 0);
          signal(SIGILL, crash), signal(SIGUSR1, crash);
          if (write(1, "ready\\n", 6) < 0) return 1;
          while (access("go", F_OK) != 0) usleep(1000);
          return MPI_Finalize();
        }""")
    assert_withheld(start(f"exec {program}"))


def assert_withheld(world):
    await_both(world, "ready")
    warn(world)
    eventually(lambda: "--warn-wrapper" in world.errors.read_text() or world.run.poll())
    (world.cluster.folder / "go").touch()
    assert world.status() == 0 and "restarting" not in world.errors.read_text()


@pytest.mark.parametrize("flags, trap", [([], ""), (["--warn-wrapper"], "trap '>warned$$' USR1")],
                         ids=["exit", "own"])
def test_a_warning_goes_to_ksh_only_if_it_is_asked_for(start, tmp_path, flags, trap):  # noqa: F811
    (tmp_path / "script").write_text(f"""trap ': tidy up' EXIT; {trap}
        echo ready; until [ -e {'warned$$' if trap else 'go'} ]; do /bin/sleep 0.05; done""")
    check = warn_and_go_on if flags else assert_withheld
    check(start(f"exec ksh93 {tmp_path}/script", *flags))


@only("mpich")
def test_a_model_whose_file_was_cut_short_fails_the_job(start, model, tmp_path):  # noqa: F811
    (tmp_path / "part").write_bytes(model.read_bytes()[:9000])
    (tmp_path / "part").chmod(0o700)
    assert start(f"{tmp_path}/part; echo done", "--max-crashes=1").status() != 0


def test_a_warning_waits_until_the_programs_handler_has_replaced_mpichs(
        start, compile_mpi):  # noqa: F811
    # The preloaded library closes a socket after each report.
    program = compile_mpi("mpich", """#include <mpi.h>
        #include <signal.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        volatile sig_atomic_t warned, is_slow;
        void note(int number) { warned = number; }
        int close(int file) { return sleep(2 * is_slow), syscall(SYS_close, file); }
        int main() {
          MPI_Init(0, 0);
          if (write(1, "ready\\n", 6) < 0) return 1;
          while (access("go", F_OK) != 0) usleep(1000);
          is_slow = 1, signal(SIGUSR1, note), is_slow = 0;
          while (!warned) usleep(1000);
          return MPI_Finalize();
        }""")
    warn_and_go_on(start(f"exec {program}"))
