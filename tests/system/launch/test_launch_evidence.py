"""Without MPI_Init or libpset, a job gets 0 only if every command of its wrapper was seen to
succeed. Once the program has succeeded, the wrapper's other steps are its own to judge."""

import shlex
import subprocess
import sys

import pytest
from harness import run_pset
from test_launch_program import WHOLE, only
from test_launch_unseen import build_static

PYTHON = f"{sys.executable} -c "
ONE_RANK = '[[set]]\nname = "all"\nranks = "0"\n'
RUNS_ITS_WORDS = """#include <sys/wait.h>
    #include <unistd.h>
    int main(int n, char** words) { return fork() ? wait(0) < 0 : execv(words[1], words + 1); }"""
as_rank_and_task = pytest.mark.parametrize("mode", [["--mpi"], []], ids=["rank", "task"])


@pytest.fixture
def run(make_cluster):
    def run(*words):
        cluster = make_cluster()
        return run_pset("run", "--dir", cluster.dir, "--nodes", 1, "--layout",
                        cluster.layout(ONE_RANK), *words, cwd=cluster.folder,
                        stdin=subprocess.DEVNULL)
    return run


def assert_doubted(done, words=""):
    assert done.returncode == 74, done.stderr
    assert "--trust-wrapper" in done.stderr and words in done.stderr
    assert "restarting" not in done.stderr


@as_rank_and_task
@pytest.mark.parametrize("script, words", [
    ("/bin/true >$UNSET; echo done", ""),
    ("/bin/true 2>/dev/null >no/log; echo done", ""),
    ("source no/settings && ./model; echo done", "`source`"),
    ("exec " + PYTHON + "'import subprocess as s; p = s.Popen([\"sleep\", \"600\"]); "
     "p.terminate(); p.wait()'", "killed by SIGTERM"),
    (PYTHON + "'import no_such_module'; echo done", "exited with status 1"),
    ("exec " + PYTHON + "'import os; os.system(\"no-such-model\")'", "status 127"),
    ("exec " + PYTHON + "'import subprocess; subprocess.call(\"false\")'", "`false`"),
    ("perl -e 'kill 9, $$' | cat", "`perl` was killed by SIGKILL"),
    ("perl -e 'select(undef, undef, undef, 0.02) while kill 0, shift @{[@ARGV]}; exit 3' $$ &",
     "status 3"),
    ("(while kill -0 $$; do sleep 0.02; done; exit 3) &", "status 3"),
    ("env -u LD_PRELOAD sh -c 'no-such-model; :'", "LD_PRELOAD")],
    ids=["ambiguous", "silenced", "source", "terminated", "script", "system", "subprocess", "pipe",
         "orphan", "orphaned-subshell", "unseen"])
def test_a_failed_command_is_not_hidden_where_no_program_shows(run, mode, script, words):
    assert_doubted(run(*mode, "--", "bash", "-c", script), words)


@pytest.mark.parametrize("shell", ["bash", "dash", "ksh", "tcsh"])
def test_a_model_that_a_failed_cd_skips_is_missed(run, shell):
    script = "(cd no && ./model)\necho done" if shell == "tcsh" else "cd no && ./model; echo done"
    assert_doubted(run("--mpi", "--", shell, "-c", script), "`cd`")


def test_a_model_that_a_failed_source_skips_is_missed_under_tcsh(run):
    assert_doubted(run("--mpi", "--", "tcsh", "-c", "source no && ./model; echo done"))


@as_rank_and_task
@pytest.mark.parametrize("shell", [[], ["sh", "-c", '"$@"; :', "sh"]], ids=["first", "later"])
def test_a_static_wrappers_commands_are_not_seen(run, mode, shell, tmp_path):
    wrapper = build_static(tmp_path / "wrapper", RUNS_ITS_WORDS)
    assert_doubted(run(*mode, "--", *shell, wrapper, "/bin/false"), "static")


@as_rank_and_task
@pytest.mark.parametrize("way", ["-lc", "-l"])
def test_a_login_shells_profile_may_try_what_fails(run, mode, way, tmp_path):
    (tmp_path / ".bash_profile").write_text(
        "grep -q x /dev/null; cd no; ./no-tool; no-tool; sh -c '/bin/false; :'; echo profile")
    (tmp_path / "fails").write_text("/bin/false")

    def log_in(script):
        (tmp_path / "script").write_text(script)
        return run(*mode, "--", "env", f"HOME={tmp_path}", "bash", way,
                   script if way == "-lc" else tmp_path / "script")
    done = log_in("/bin/true; echo done")
    assert done.returncode == 0 and done.stdout.startswith("profile\ndone\n"), done.stderr
    assert_doubted(log_in(f"source {tmp_path}/fails; echo done"), "`false`")


@pytest.mark.parametrize("script", [
    "set -e; if ./model; then echo converged; fi; exec /bin/true",
    "exec " + PYTHON + "'import subprocess; subprocess.run([\"./model\"], capture_output=True)'"],
    ids=["tested", "asked"])
def test_a_model_that_fails_just_as_a_harmless_question_does_is_missed(run, script, tmp_path):
    (model := tmp_path / "model").symlink_to("/bin/false")
    assert_doubted(run("--mpi", "--", "bash", "-c", script.replace("./model", str(model))),
                   "`model`")


@as_rank_and_task
def test_a_trusted_wrapper_judges_its_own_commands(run, mode):
    done = run(*mode, "--trust-wrapper", "--", "sh", "-c", "grep -q x /dev/null || echo none")
    assert done.returncode == 0 and done.stdout.startswith("none\n")


@as_rank_and_task
def test_a_leftover_that_the_user_gives_up_has_not_failed(run, mode):
    assert run(*mode, "--linger=0", "--", "sh", "-c", "sleep 600 &").returncode == 0


@pytest.mark.parametrize("mode, status", [(["--mpi"], 74), ([], 0)], ids=["rank", "task"])
def test_only_a_rank_answers_for_a_command_that_detaches(run, mode, status):
    script = """setsid -f sh -c 'touch detached; exit 3'
        until [ -e detached ]; do sleep 0.02; done"""
    assert run(*mode, "--", "sh", "-c", script).returncode == status


WORKERS = """import multiprocessing, subprocess
with multiprocessing.get_context("fork").Pool(2) as pool: pool.map(abs, [1, 2])
try: subprocess.call("no-such-tool")
except FileNotFoundError: pass"""
SPAWNED_WORKER = """import multiprocessing, time
worker = multiprocessing.get_context("spawn").Process(target=time.sleep, args=[600])
worker.start(), worker.terminate(), worker.join()"""
POLLED_WORKERS = """import os, signal
for _ in range(200):
    worker = os.fork() or signal.pause()
    os.kill(worker, signal.SIGTERM)
    while os.waitpid(worker, os.WNOHANG)[0] == 0: pass"""


@as_rank_and_task
@pytest.mark.parametrize("command", [
    "hostname", "sh -c 'echo hi'", "bash -c 'yes | head -1; (yes; exit $?) | head -1'",
    "sh -c '[ -e none ] || timeout 60 sh -c \"ls; ls\"; cd /; ls'",
    *(PYTHON + shlex.quote(code) for code in (WORKERS, SPAWNED_WORKER, POLLED_WORKERS))],
    ids=["hostname", "echo", "closed-pipe", "nested", "workers", "spawned", "polled"])
def test_sound_commands_need_no_flag(run, mode, command):
    done = run(*mode, "--", *shlex.split(command))
    assert done.returncode == 0, done.stderr


@as_rank_and_task
def test_a_static_tool_that_starts_nothing_needs_no_flag(run, mode, tmp_path):
    tool = build_static(tmp_path / "tool", "int main() {}")
    assert run(*mode, "--", "sh", "-c", f"{tool}; echo done").returncode == 0


@only("mpich")
@pytest.mark.parametrize("script, failure", [(f"no-such-step; {{}} {WHOLE}", 127),
                                             (f"{{0}} {WHOLE}; {{0}} >no/log; echo done", 1)],
                         ids=["before", "after"])
def test_a_step_beside_a_sound_model_is_the_scripts_to_judge(run, model, script, failure):
    for start, status in ("", 0), ("set -e; ", failure):
        assert run("--mpi", "--", "bash", "-c", start + script.format(model)).returncode == status
