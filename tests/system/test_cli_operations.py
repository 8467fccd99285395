"""pset status, top, drain, hold, release, retire, recover, log, diff and report."""

import os
import pty
import re
import signal
import termios

from harness import BIN, PATIENCE_S, ROOT, WORKER, eventually, is_running, run_pset


def has_met(job, version):
    return any(e["kind"] == "meeting" for e in job.json_lines("log", "--all", f"coupled@{version}"))


def crash(job, rank):
    version = job.version("coupled")
    job.ranks[rank].kill()
    eventually(lambda: job.version("coupled") > version)


def test_every_command_has_help_and_documentation():
    commands = re.findall(r"^  ([a-z]+)  ", run_pset("--help").stdout, re.MULTILINE)
    assert {"run", "name", "report"} <= set(commands) and len(commands) >= 29
    manual = (ROOT / "man/pset.1").read_text().replace("\\-", "-")
    reference = (ROOT / "docs/commands.md").read_text()
    for command in commands:
        flags = set(re.findall(r"--[a-z-]+", run_pset(command, "--help").stdout))
        assert {"--dir", "--json"} <= flags
        for word in [f"pset {command}", *flags]:
            assert word in manual and word in reference


def test_status_names_vacancies_and_whom_a_meeting_waits_for(job):
    status = job.status()
    assert (status["state"], status["spares"]) == ("running", 2)
    assert status["coordinator"] in range(3)
    for rank in (0, 1, 5):
        crash(job, rank)
    eventually(lambda: "meeting 1 of coupled@4 lacks 1 rank: 5" in job.pset("status").stdout)
    text = job.pset("status").stdout
    assert "atmosphere@2 rank 1\n" in text and "spares left  0" in text


def test_a_process_of_a_later_launch_needs_no_rank_to_be_a_spare(job):
    job.start_rank("", 0, ["env", "PSET_LAUNCH=1", *WORKER])
    eventually(lambda: job.status()["processes"] == 9)


def test_a_minority_refuses_latest_but_tells_what_is_missing(job):
    eventually(lambda: job.version("coupled", node=2))
    job.kill_daemon(0)
    job.kill_daemon(1)
    eventually(lambda: job.status()["state"] == "no quorum")
    for words in ("ls", "get ocean", "publish create a 1", "hold", "end", "retire 0", "status"):
        assert job.pset(*words.split()).returncode == 3, words
    eventually(lambda: "1 daemon more must answer" in job.pset("status").stdout)
    assert job.json("get", "ocean@1")["members"] == "1-4"


def test_hold_keeps_a_frozen_node_and_status_names_it(job):
    job.json("hold")
    frozen = (job.status()["coordinator"] + 1) % 3
    os.kill(job.daemon_pid(frozen), signal.SIGSTOP)
    eventually(lambda: job.status()["stragglers"] == str(frozen))
    assert job.status()["held"] and job.json("get", "coupled")["version"] == 1
    job.json("release")
    eventually(lambda: job.version("coupled") > 1)
    assert "went silent" in job.pset("log", "coupled@2").stdout


def test_drain_moves_a_nodes_members(job):
    assert job.json("drain", 2)["drained"] == "2"
    eventually(lambda: "drained      node 2\n" in job.pset("status").stdout)
    eventually(lambda: job.json("get", "coupled")["nodes"] == "0-1")
    assert job.json("drain", "--undo", 2)["drained"] == ""


def test_retire_takes_a_host_by_name(cluster):
    host = cluster.status(0)["host"]
    assert cluster.json("retire", host)["voters"] == 2
    eventually(lambda: not is_running(cluster.daemon_pid(0)))
    assert cluster.status()["retired"] == "0"


def test_recover_goes_on_without_a_dead_daemon(cluster):
    assert not cluster.json("recover", "--accept-losing-commits")["forced"]
    for node in range(3):
        cluster.kill_daemon(node)
    for node in range(2):
        cluster.restart_daemon(node)
    eventually(lambda: "pset recover" in cluster.pset("status").stdout)
    assert cluster.pset("recover").returncode == 2
    assert cluster.pset("ls").returncode == 3
    assert cluster.json("recover", "--accept-losing-commits")["forced"]
    assert cluster.json("ls")["sets"] == []


def test_history_is_there_during_and_after_the_job(job):
    crash(job, 2)
    eventually(lambda: has_met(job, 2))
    job.json("publish", "create", "io", "4-6")
    job.json("publish", "remove", "io", "4")
    job.json("end", "--reason", "<script>alert(1)</script>\x1b[2J")
    job.json("down")

    assert [(e["why"], e["by"]) for e in job.json_lines("log", "ocean")] == [
        ("formed from the layout", "coordinator"), ("process 3 on node 2 crashed", "coordinator")]
    assert job.json("log", "io@1")["by"] == "operator"
    last = job.pset("log", "--last", 1).stdout
    assert re.search(r"</script>\\x1b\[2J \(by operator on 127[0-9.:]+\)\n$", last)

    diff = job.json("diff", "ocean@1", "ocean@2")
    assert (diff["removed"]["processes"], diff["added"]["ranks"]) == ("3", "2")
    assert job.json("diff", "io@1")["moved"] == {"count": 2, "from": "1-2", "to": "0-1"}

    page = job.folder / "report.html"
    [fault] = job.json("report", "--output", page)["faults"]
    assert fault["recovery_ms"] is not None and "ocean@2" in fault["versions"]
    html = page.read_text()
    assert "&#60;script&#62;" in html and "<script" not in html and "http:" not in html
    assert html.count('title="node ') == 3


def test_top_prints_frames_to_a_pipe(job):
    frames = job.json_lines("top", "--count", 2, "--interval", "100ms")
    assert [len(frame["sets"]) for frame in frames] == [3, 3]


def test_top_restores_the_terminal(job):
    keyboard, terminal = pty.openpty()
    before = termios.tcgetattr(terminal)
    top = job.start([BIN / "pset", "top", "--dir", job.dir], stdin=terminal, stdout=terminal)
    screen = b""
    while b"atmosphere" not in screen:
        screen += os.read(keyboard, 4096)
    os.write(keyboard, b"q")
    assert top.wait(PATIENCE_S) == 0
    assert termios.tcgetattr(terminal) == before
    os.close(keyboard)
    os.close(terminal)
