"""`pset report` must count, time and judge as the job went."""

import json
import os
import shutil
import signal
import sys
import time

import pytest
from by_hand import Job
from harness import BIN, ROOT, eventually, run_pset
from test_cli_operations import crash, has_met
from test_cli_truth import report

TWO_SETS = '[[set]]\nname = "coupled"\nranks = "0-1"\n[[set]]\nname = "io"\nranks = "2"\n'


def program(text):
    return [sys.executable, "-c", f"import pset, sys, time\nme = pset.attach()\n{text}"]


SLEEPER = program("time.sleep(600)")
COMMITTER = program('me.rebuild("coupled")\nme.commit("coupled", 1, 10)\ntime.sleep(600)')
# It stops as soon as a change is foretold, so a repair and its meeting mostly share an entry.
MODEL = program("""
while True:
    met = me.rebuild("coupled")
    if me.id == 1 and met.set.version == 1:
        me.commit("ocean", 1, 10)
    while me.check(met.set) is pset.State.UNCHANGED:
        time.sleep(0.001)
    time.sleep(0.005)
""")


def test_a_recovery_takes_time_and_each_fault_undoes_a_parents_work(cluster):
    cluster.ranks = [cluster.start_rank(rank, rank % 3, MODEL) for rank in range(8)]
    eventually(lambda: "kept the value 10" in cluster.pset("log", "--all").stdout)
    eventually(lambda: cluster.status()["processes"] == 8)
    for version, rank in enumerate((1, 2), start=2):
        time.sleep(0.3)
        crash(cluster, rank)
        eventually(lambda: has_met(cluster, version))
    faults = report(cluster)[0]["faults"]
    assert [fault["recovery_ms"] >= 5 for fault in faults] == [True, True]
    assert [fault["lost_ms"] >= 300 for fault in faults] == [True, True]
    summary, page = report(cluster)
    assert summary["shares"]["redone"] > 0 and summary["shares"]["restarting"] > 0
    assert "Checkpoints of ocean" in page and "checkpoint 10" in page


def commit_and_report(job, fault):
    """Returns the report's first fault, and the seconds from before the commit until `fault`."""
    ranks = [job.start_rank(3, 0, COMMITTER)]
    began = time.monotonic()
    eventually(lambda: "kept the value 10" in job.pset(1, "log", "--all").stdout)
    worked = fault(ranks[0]) - began
    return eventually(
        lambda: json.loads(job.pset(1, "report", "--json", "-o", os.devnull).stdout).get("faults")
    )[0], worked


def test_a_nodes_silence_is_no_work_lost(make_cluster):
    job = Job(make_cluster(), [1, 2, 3])
    for node in job.nodes:
        job.start(node)
    job.init("--node-timeout=6s", "--process-timeout=6s")
    job.start_rank(1, 1)

    def silence(rank):
        job.daemons[3].send_signal(signal.SIGSTOP)
        rank.send_signal(signal.SIGSTOP)
        return time.monotonic()
    fault, worked = commit_and_report(job, silence)
    assert fault["lost_ms"] < 1000 * worked + 3000  # the silence lasts for 6 s


def test_a_power_cut_is_no_work_lost(make_cluster):
    job = Job(make_cluster(), [1, 2, 3]).begin()

    def cut(rank):
        job.kill(1, 2, 3)
        rank.kill()
        stopped = time.monotonic()
        time.sleep(8)
        for node in job.nodes:
            job.start(node)
        return stopped
    fault, worked = commit_and_report(job, cut)
    assert fault["lost_ms"] < 1000 * worked + 7000


def test_a_repair_stands_when_the_members_finish_and_leave(make_cluster):
    job = make_cluster().up(3, TWO_SETS)
    done = job.folder / "done"
    leaver = program(f"import os\nwhile not os.path.exists('{done}'): time.sleep(0.05)\nme.leave()")
    ranks = [job.start_rank(rank, 0, leaver) for rank in range(4)]
    eventually(lambda: job.status()["processes"] == 4 and job.version("io"))
    ranks[2].kill()
    eventually(lambda: job.version("io") == 2)
    done.touch()
    eventually(lambda: job.status()["processes"] == 0)
    stalled = job.pset("wait", "--stall=1ms", "--timeout=20s")
    assert stalled.returncode == 125 and "every member has left" in stalled.stderr
    job.json("end")
    summary = report(job)[0]
    assert summary["whole"] and summary["faults"][0]["recovery"] == "repaired"


def test_a_set_that_is_not_formed_or_is_formed_empty_is_not_whole(make_cluster):
    job = make_cluster().up(3, '[[set]]\nname = "io"\nranks = "0-1"\non_failure = "shrink"\n')
    for rank in range(2):
        process = job.start_rank(rank, 0, SLEEPER)
        eventually(lambda: job.status()["processes"] == 1)
        process.kill()
        eventually(lambda: job.status()["processes"] == 0)
        summary = report(job)[0]
        assert summary["faults"][-1]["recovery"] == "not repaired"
        assert summary["problems"][0] == ["io is not formed yet", "io has no member left"][rank]
    assert job.pset("wait", "--stall=1ms", "--timeout=20s").returncode == 75


def test_a_rank_ends_the_job_whatever_other_sets_meet(make_cluster):
    job = make_cluster().up(3, TWO_SETS)
    job.start_rank(2, 2, program("while True: me.rebuild('io')"))
    for node in (0, 1):
        job.start([BIN / "pset", "launch", "--dir", job.node(node), "--set", "coupled", "--slots=1",
                   "--", "sh", "-c", "[ $PSET_WORLD_RANK = 1 ] || exec sleep 100; exit 3"])
    assert job.pset("wait", "--patience=0").returncode == 3
    assert report(job)[0]["faults"][0]["recovery"] == "ended the job"


def test_meetings_that_compaction_has_dropped_are_counted(make_cluster):
    job = make_cluster().up(1, '[[set]]\nname = "m"\nranks = "0"\n')
    meets = "while True:\n  count += 1\n  me.rebuild('m')\n  if os.path.exists(sys.argv[1]): break"
    counter = job.start_rank(0, 0, [
        *program(f"import os\ncount = 0\n{meets}\nopen(sys.argv[2], 'w').write(str(count))"),
        job.node(0) / "archive", job.folder / "count"])
    while counter.poll() is None:  # large changes bring the compaction on
        job.json("publish", *[word for n in range(400) for word in ("create", f"s{n}", "none")])
        job.json("publish", *[word for n in range(400) for word in ("delete", f"s{n}")])
    count = int((job.folder / "count").read_text())
    eventually(lambda: report(job)[0]["meetings"] == count)


def test_a_damaged_copy_gets_no_verdict(job):
    for number in range(20):
        job.json("publish", "create", f"filler{number}", "none")
    job.json("end")
    assert job.pset("wait", "--patience=0").returncode == 0
    saved = job.folder / "saved"
    saved.mkdir()
    shutil.copy(job.node(0) / "log", saved)
    log = (saved / "log").read_bytes()
    (saved / "log").write_bytes(log.replace(b"filler5", b"Filler5"))
    done = run_pset("report", "--dir", saved, "--json", "--output", saved / "page")
    assert done.returncode == 1 and json.loads(done.stdout)["whole"] is None
    assert "The log is incomplete" in (saved / "page").read_text()
    done = run_pset("log", "--dir", saved)
    assert done.returncode == 1 and "began on" in done.stdout
    done = run_pset("get", "--dir", saved, "filler9@1")
    assert done.returncode == 1 and "before the damage" in done.stderr


def test_a_node_without_a_quorum_gets_no_verdict(job):
    for node in (1, 2):
        job.kill_daemon(node)
    eventually(lambda: job.pset("status").returncode == 3)
    done = job.pset("report", "--json", "--output", job.folder / "page")
    assert done.returncode == 1 and json.loads(done.stdout)["whole"] is None


def test_a_node_that_cannot_learn_what_is_latest_gets_no_verdict(job):
    for node in (1, 2):
        os.kill(job.daemon_pid(node), signal.SIGSTOP)
    done = run_pset("report", "--dir", job.node(0), "--json", "--output", job.folder / "page")
    for node in (1, 2):
        os.kill(job.daemon_pid(node), signal.SIGCONT)
    assert done.returncode == 1 and json.loads(done.stdout)["whole"] is None


@pytest.mark.parametrize("how", [signal.SIGSTOP, signal.SIGKILL])
def test_a_node_whose_daemon_does_not_answer_gets_no_verdict(job, how):
    os.kill(job.daemon_pid(0), how)
    done = run_pset("report", "--dir", job.node(0), "--json", "--output", job.folder / "page")
    assert done.returncode == 1 and json.loads(done.stdout)["whole"] is None


def test_a_set_whose_last_member_was_put_out_counts_after_the_end(make_cluster):
    job = make_cluster().up(3, '[[set]]\nname = "io"\nranks = "0"\non_failure = "shrink"\n')
    job.start_rank(0, 2, SLEEPER)
    eventually(lambda: job.pset("get", "io").returncode == 0)
    job.json("retire", "--force", 2)
    eventually(lambda: job.status()["processes"] == 0)
    job.json("end")
    assert report(job)[0]["problems"] == ["io has no member left"]


def test_deleting_a_set_does_not_repair_it(make_cluster):
    job = make_cluster().up(1, '[[set]]\nname = "io"\nranks = "0"\n')
    process = job.start_rank(0, 0, SLEEPER)
    eventually(lambda: job.pset("get", "io").returncode == 0)
    process.kill()
    eventually(lambda: "vacant" in job.pset("get", "io").stdout)
    job.json("publish", "delete", "io")
    assert [fault["recovery"] for fault in report(job)[0]["faults"]] == ["set deleted"]


def test_a_name_that_is_used_again_for_an_empty_set_is_not_emptied(make_cluster):
    job = make_cluster().up(1)
    for edit in (["create", "pool", "none"], ["delete", "pool"], ["create", "pool", "none"]):
        job.json("publish", *edit)
    assert not job.status()["emptied"]
    assert "pool has no member left" not in report(job)[0]["problems"]


def test_a_cluster_that_was_killed_just_after_a_fault_is_not_whole(make_cluster):
    job = make_cluster().up(3, '[[set]]\nname = "io"\nranks = "0"\n')
    process = job.start_rank(0, 0, SLEEPER)
    eventually(lambda: job.pset("get", "io").returncode == 0)
    time.sleep(2)  # until the disks know that this much is committed
    process.kill()
    eventually(lambda: "vacant" in job.pset("get", "io").stdout)
    for node in range(3):
        job.kill_daemon(node)
    done = job.pset("report", "--json", "--output", job.folder / "page")
    assert not json.loads(done.stdout)["whole"]


def test_a_launched_jobs_log_of_format_5_tells_the_same_story(tmp_path):
    shutil.copy(ROOT / "tests/unit/daemon/format_5_log.bin", tmp_path / "log")
    told = run_pset("log", "--dir", tmp_path).stdout
    assert "the world of ocean@1 ended: rank 1 (on node 1) was killed by SIGSEGV" in told
    assert "the job ended with status 0: every rank has exited" in told


def test_the_page_takes_the_place_of_none_of_the_jobs_files(job):
    node = job.node(0)
    (job.folder / "link").symlink_to(job.node(1) / "log")
    os.link(job.node(2) / "log", job.folder / "twin")
    (job.folder / "saved").mkdir()
    shutil.copy(node / "log", job.folder / "saved")
    for file in (node / "log", node / "archive", node / "_pset.lock", node / "_pset.ended",
                 job.dir / "key", job.dir / "hosts", job.folder / "link", job.folder / "twin",
                 job.folder / "saved" / "log"):
        done = job.pset("report", "--output", file)
        assert done.returncode == 2 and "choose another --output" in done.stderr, file
        assert not file.exists() or b"<html" not in file.read_bytes()
    for file in node / "page", job.folder / "log":
        file.write_text("the user's")
        assert job.pset("report", "--output", file).returncode == 0 and "<html" in file.read_text()


def test_the_page_does_not_take_the_place_of_the_key(make_cluster):
    job = Job(make_cluster(), [1]).begin()
    key = job.cluster.folder / "key"
    secret = key.read_bytes()
    assert job.pset(1, "report", "--output", key).returncode == 2 and key.read_bytes() == secret
