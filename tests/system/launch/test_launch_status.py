"""A launched job has one status, which is 0 only if it has finished and nothing was lost."""

import fcntl
import os
import resource
import signal
import subprocess
import sys
from pathlib import Path

import by_hand
import pytest
from harness import BIN, PATIENCE_S, eventually, stat_fields
from launched_nodes import Nodes

TWO_RANKS = '[[set]]\nname = "coupled"\nranks = "0-1"\n'
CLOCK_A_MINUTE_BEHIND = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= 60;
  return result;
}
"""


def test_output_that_one_node_loses_fails_the_job_for_all(make_cluster):
    cluster = make_cluster().up(3, TWO_RANKS)
    with open("/dev/full", "w") as full:
        launchers = [cluster.start([BIN / "pset", "launch", "--dir", cluster.node(node), "--slots",
                                    1, "echo", "results"], stdin=subprocess.DEVNULL, stdout=output)
                     for node, output in enumerate([subprocess.DEVNULL, full])]
    assert [launcher.wait(PATIENCE_S) for launcher in launchers] == [74, 74]
    waited = cluster.pset("wait", "--patience", "0")
    assert waited.returncode == 74 and "on node 1, output was lost" in waited.stdout
    assert cluster.json("report", "-o", cluster.folder / "page")["status"] == 74


# Each rank ends the job, and rank 1 then takes its time over the results.
ENDING_RANK = """
import os, time, pset
me = pset.attach(role=pset.Role.OBSERVER)
def await_file(name):
    while not os.path.exists(name):
        time.sleep(0.01)
rank = os.environ["PSET_WORLD_RANK"]
open("attached" + rank, "w")
await_file("attached1" if rank == "0" else "ended0")
me.end(0)
open("ended" + rank, "w")
if rank == "1":
    await_file("go")
"""


def launch_until_only_rank_1_writes(cluster, *flags):
    launchers = [cluster.start([BIN / "pset", "launch", "--dir", cluster.node(node), "--slots", 1,
                                *flags, sys.executable, "-c", ENDING_RANK],
                               stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, cwd=cluster.folder)
                 for node in range(2)]
    eventually((cluster.folder / "ended1").exists, 20)
    eventually(lambda: not list(cluster.node(0).glob("launch-*")))
    return launchers


def test_a_launcher_that_is_signalled_after_the_end_still_gives_the_jobs_status(make_cluster):
    cluster = make_cluster().up(2, TWO_RANKS)
    launchers = launch_until_only_rank_1_writes(cluster)
    launchers[0].terminate()
    assert "waits for its status" in launchers[0].stderr.readline()
    (cluster.folder / "go").touch()
    assert [launcher.wait(PATIENCE_S) for launcher in launchers] == [0, 0]


def test_the_signal_with_which_pset_run_ends_its_launchers_prints_no_advice(make_cluster):
    cluster = make_cluster().up(2, TWO_RANKS)
    launchers = launch_until_only_rank_1_writes(cluster, "--supervised")
    launchers[0].terminate()
    (cluster.folder / "go").touch()
    assert [launcher.wait(PATIENCE_S) for launcher in launchers] == [0, 0]
    assert "signal it again" not in launchers[0].stderr.read()


def test_a_signal_that_cuts_results_short_after_the_end_fails_the_job_for_all(make_cluster):
    cluster = make_cluster().up(2, TWO_RANKS)
    launchers = launch_until_only_rank_1_writes(cluster)
    launchers[1].terminate()
    assert [launcher.wait(PATIENCE_S) for launcher in launchers] == [143, 143]
    assert cluster.pset("wait", "--patience", "0").returncode == 143


def test_pset_down_ends_a_running_world_with_143(start_world):
    world = start_world()
    world.ranks()
    assert world.cluster.pset("down").returncode == 0
    assert world.status() == 143


def test_the_first_failure_gives_the_status_though_anothers_clock_is_behind(make_cluster):
    cluster = make_cluster()
    shim = cluster.folder / "behind.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=CLOCK_A_MINUTE_BEHIND,
                   text=True, check=True)
    job = by_hand.Job(cluster, [1, 2, 3])
    right, behind = job.env, job.env | {"LD_PRELOAD": str(shim)}
    for node, job.env in (2, behind), (1, right), (3, right):
        job.start(node)
    job.pset(1, "init", "--layout", cluster.layout(TWO_RANKS), "--node-timeout", "5s",
             "--election-timeout", "2s").check_returncode()
    script = ("echo $$; until [ -e fail$PSET_WORLD_RANK ]; do sleep 0.01; done; "
              "exit 4$PSET_WORLD_RANK")
    launchers = [cluster.start([BIN / "pset", "launch", "--dir", job.dir(node), "--slots", 1,
                                "sh", "-c", script], env=env, cwd=cluster.folder,
                               stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
                 for node, env in [(1, right), (2, behind)]]
    ranks = [int(launcher.stdout.readline()) for launcher in launchers]
    job.pset(2, "wait", "--timeout", "1s")  # for a few beats
    job.daemons[1].send_signal(signal.SIGSTOP)  # or rank 1 would be killed before it fails
    for rank, pid in enumerate(ranks):
        (cluster.folder / f"fail{rank}").touch()
        eventually(lambda: not stat_fields(pid))
    job.daemons[1].send_signal(signal.SIGCONT)
    assert [launcher.wait(PATIENCE_S) for launcher in launchers] == [40, 40]


def test_ranks_that_fail_at_once_give_the_job_one_of_their_statuses(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin().launch_all("sh", "-c", """
        echo began; until [ -e go ]; do sleep 0.001; done; exit $((3 + PSET_WORLD_RANK))""")
    nodes.await_words("began", 2)
    (nodes.folder / "go").touch()
    assert [nodes.status_of(node) for node in (1, 2)] in ([3, 3], [4, 4])


def test_the_report_counts_the_work_that_a_drain_undoes(start_world, shell_rank):
    world = start_world("--spare-nodes", 1, script="[ $PSET_WORLD_RANK$PSET_RESTARTS != 00 ] || "
                        f"{BIN}/pset checkpoint 1" + shell_rank)
    world.ranks()
    world.cluster.json("drain", 1)
    world.ranks(restarts=1)
    world.finish()
    page = world.cluster.folder / "page"
    summary = world.cluster.pset("report", "-o", page).stdout
    assert "0 faults" in summary and "work lost" in summary
    assert "after checkpoint 1" in page.read_text()


def test_the_loss_of_a_node_that_has_finished_loses_nothing(start_world):
    world = start_world("--nodes", 2, "--spare-nodes", 1, layout=TWO_RANKS, script="""
        touch ran$PSET_WORLD_RANK
        [ $PSET_WORLD_RANK = 1 ] || until [ -e stop ]; do sleep 0.01; done""")
    eventually((world.cluster.folder / "ran1").exists)
    with pytest.raises(subprocess.TimeoutExpired):  # no command shows that node 1 has reported
        world.run.wait(3)
    world.lose_node(1)
    world.finish()


def test_a_rank_runs_again_if_its_launcher_is_lost_before_it_has_seen_the_exit(start_world):
    world = start_world("--nodes", 2, "--spare-nodes", 1, "--node-timeout=20s",
                        "--process-timeout=40s", layout=TWO_RANKS, script="""
        echo ready; until [ -e go ]; do sleep 0.01; done; echo >>ran$PSET_WORLD_RANK""")
    eventually(lambda: world.output.read_text().count("ready") == 2)
    os.kill(world.launcher_pid(1), signal.SIGSTOP)
    (world.cluster.folder / "go").touch()
    ran = world.cluster.folder / "ran1"
    eventually(lambda: ran.exists() and ran.read_text())
    os.kill(world.launcher_pid(1), signal.SIGKILL)
    assert world.status() == 0
    assert ran.read_text() == "\n\n"


def test_the_loss_of_a_finished_node_with_unwritten_output_is_no_success(make_cluster, request):
    cluster = make_cluster().up(3, TWO_RANKS)
    unread, full = os.pipe()
    request.addfinalizer(lambda: [os.close(unread), os.close(full)])
    os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
    launchers = [cluster.start([BIN / "pset", "launch", "--dir", cluster.node(node), "--slots=1",
                                "echo", "results"], stdin=subprocess.DEVNULL, stdout=output)
                 for node, output in enumerate([subprocess.DEVNULL, full])]
    eventually(lambda: cluster.status()["state"] == "ending")
    launchers[1].kill()
    assert launchers[0].wait(PATIENCE_S) == 74


def test_a_node_that_has_no_descriptors_to_start_ranks_leaves_the_job(start_world):
    world = start_world("--nodes", 2, "--spare-nodes", 2, layout=TWO_RANKS)
    world.ranks(size=2)
    launcher = world.launcher_pid(2)
    world.cluster.json("drain", 3)  # so that node 2 is the first choice

    def warden():
        family = [launcher]
        for one in family:
            family += map(int, Path(f"/proc/{one}/task/{one}/children").read_text().split())
            if Path(f"/proc/{one}/comm").read_text() == "pset-warden\n":
                return one
    pid = eventually(warden)
    used = set(map(int, os.listdir(f"/proc/{pid}/fd")))
    # They are enough to take the order, and not to carry it out.
    limit = sorted(set(range(999)) - used)[5]
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
    os.kill(world.launcher_pid(1), signal.SIGKILL)
    eventually(lambda: "this node leaves the job" in world.errors.read_text() or world.run.poll())
    world.cluster.json("drain", "--undo", 3)
    world.ranks(restarts=1, size=2)
    world.finish()
    assert "status 127" not in world.errors.read_text()


def test_pset_end_gives_no_0_after_a_node_is_lost_though_no_launcher_has_acted(make_cluster):
    nodes = Nodes(make_cluster(), 2).begin("--node-timeout=10m", "--process-timeout=10m")
    nodes.launch_all(sys.executable, "-uc", """if True:
        import os, time, pset
        me = pset.attach(role=pset.Role.OBSERVER)
        print("began")
        while not os.path.exists("go" + os.environ["PSET_WORLD_RANK"]):
            time.sleep(0.02)
        me.end(0)""")
    nodes.await_words("began", 2)
    before = nodes.job.status(1)["epoch"]
    nodes.launchers[1].send_signal(signal.SIGSTOP)
    try:
        nodes.launchers[2].kill()
        nodes.expect(lambda: nodes.job.status(1)["epoch"] > before)
        (nodes.folder / "go0").touch()
        nodes.expect(lambda: nodes.job.status(1)["state"] in ("ending", "ended"))
    finally:
        nodes.launchers[1].send_signal(signal.SIGCONT)
    assert nodes.status_of(1) == 74
