"""The preloaded libraries leave sound programs as they are."""

import subprocess
import sys

import pytest
from test_launch_evidence import as_rank_and_task, run  # noqa: F401
from test_launch_unseen import DEAF_MPI, ONE_NODE

LARGE_TABLE = "const char table[64 << 20] = {1};"


def build(program, source, *flags, compiler="cc"):
    subprocess.run([compiler, "-xc", "-", "-xnone", "-o", program, *flags], input=source, text=True,
                   check=True)
    return program


@as_rank_and_task
@pytest.mark.parametrize("shell", [[], ["sh", "-c", '"$@"; :', "sh"]], ids=["first", "later"])
def test_a_program_that_is_linked_to_musl_runs(run, mode, shell, tmp_path):  # noqa: F811
    # The name makes it a shell for us, and musl gives constructors no arguments.
    program = build(tmp_path / "sh", """#include <signal.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <sys/wait.h>
        #include <unistd.h>
        int main(void) {
          signal(SIGTERM, exit), signal(SIGUSR1, exit);
          return puts("ran") < 0 || wait(0) > 0 || chdir("/no") == 0;
        }""", compiler="musl-gcc")
    done = run(*mode, "--", *shell, program)
    assert done.returncode == 0 and done.stdout.startswith("ran\n"), done.stderr


WEAK_INIT = """#include <stdio.h>
    extern int MPI_Init(int*, char***) __attribute__((weak));
    extern int MPI_Finalize(void) __attribute__((weak));
    int start(void) {
      puts(MPI_Init ? "parallel" : "serial");
      return MPI_Init && (MPI_Init(0, 0) || MPI_Finalize());
    }"""
MAIN = "int start(void); int main(void) { return start(); }"


@pytest.mark.parametrize("flags", [[], ["-Wl,-z,now"], ["-Wl,-z,norelro"], ["-shared", "-fPIC"]],
                         ids=["lazy", "now", "writable", "library"])
def test_a_weak_reference_finds_no_mpi_init_where_there_is_no_mpi(
        run, flags, tmp_path):  # noqa: F811
    if "-shared" in flags:
        program = build(tmp_path / "model", MAIN, build(tmp_path / "lib.so", WEAK_INIT, *flags))
    else:
        program = build(tmp_path / "model", WEAK_INIT + MAIN, *flags)
    done = run("--mpi", "--", program)
    assert (done.returncode, done.stdout) == (0, "serial\n"), done.stderr


def test_a_weak_reference_finds_a_real_mpi(run, compile_mpi):  # noqa: F811
    done = run("--mpi", "--", compile_mpi("mpich", WEAK_INIT + MAIN, "-Wl,--no-as-needed"))
    assert (done.returncode, done.stdout) == (0, "parallel\n"), done.stderr


@as_rank_and_task
@pytest.mark.parametrize("setting", ["", "ASAN_OPTIONS=detect_leaks=0"], ids=["ours", "its-own"])
def test_a_program_with_address_sanitizer_runs(run, mode, setting, tmp_path):  # noqa: F811
    program = build(tmp_path / "model", "int main(void) {}", "-fsanitize=address")
    done = run(*mode, "--", "sh", "-c", f"{setting} {program}; echo done")
    assert done.returncode == 0, done.stderr


def test_a_large_programs_constants_are_read_only_once(run, tmp_path):  # noqa: F811
    tool = build(tmp_path / "tool", LARGE_TABLE + "int main(void) {}")
    done = run("--mpi", "--", sys.executable, "-c", f"""import os
for _ in range(2):
    child = os.fork() or os.execv("{tool}", ["tool"])
    print(os.wait4(child, 0)[2].ru_maxrss >> 10)""")
    first_mib, second_mib = map(int, done.stdout.split())
    assert second_mib < 48 < first_mib


def test_a_large_program_that_has_changed_is_read_again(start_world, tmp_path):
    tool = build(tmp_path / "tool", LARGE_TABLE + "int main(void) {}")
    deaf = build(tmp_path / "deaf", LARGE_TABLE + DEAF_MPI)
    world = start_world("--nodes", 1, layout=ONE_NODE, script=f"""
        for file in {tool} {deaf}; do cp $file model$$; ./model$$; done; echo done""")
    assert world.status() == 1 and "world of size 1" in world.errors.read_text()


@as_rank_and_task
def test_wrapper_off_preloads_nothing_and_takes_the_wrappers_status(run, mode):  # noqa: F811
    script = 'grep -c "pset-.*[.]so" /proc/$$/maps; ./missing; echo "[$LD_PRELOAD]"'
    done = run(*mode, "--wrapper=off", "--", "sh", "-c", script)
    assert done.returncode == 0 and done.stdout.startswith("0\n[]\n"), done.stderr
    done = run(*mode, "--wrapper=trust", "--", "sh", "-c", script)
    assert done.returncode == 0 and "pset-" in done.stdout, done.stderr
    assert run(*mode, "--wrapper=inspect", "--", "sh", "-c", script).returncode == 127


def test_wrapper_off_still_restarts_a_program_that_crashes_in_a_script(start_world, model):
    script = f"{model} init barrier !raise=9 barrier finalize; :"
    world = start_world("--wrapper=off", script=script)
    assert world.status() == 0, world.errors.read_text()
    assert "after 1 restart\n" in world.errors.read_text()
