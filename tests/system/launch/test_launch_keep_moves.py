"""A checkpoint in memory outlives moves and passing trouble, while any live node has a copy."""

import json
import os
import signal
import subprocess
import time

import pytest
from harness import BIN, PATIENCE_S, eventually, is_running
from kept_world import RANK, WITH_PSET, Job, restored
from launched_nodes import Nodes

import pset

# The launcher of process id P takes no copy while there is a file full.P, and holds one up while
# there is a file slow.P. It can write none of a world's own files while there is a file brim.P.
# It sees no free memory while there is a file tight.P. It can't call its daemon while there is a
# file orphaned.P, nor another launcher while there is a file mute.P.
NO_ROOM = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is(const char* state) {
  char name[32];
  sprintf(name, "%s.%d", state, getpid());
  const int file = open(name, O_WRONLY);
  return file >= 0 && write(file, "met", 3) + close(file);
}
int mkdir(const char* path, mode_t mode) {
  while (strstr(path, "/draft.") && is("slow")) usleep(10000);
  return strstr(path, "/draft.") && is("full") ? errno = ENOSPC, -1 : mkdirat(AT_FDCWD, path, mode);
}
int statvfs(const char* path, struct statvfs* space) {
  const int status = statvfs64(path, (struct statvfs64*)space);
  if (is("tight")) space->f_bavail = 0;
  return status;
}
int connect(int socket, const struct sockaddr* to, socklen_t size) {
  if (is(to->sa_family == AF_UNIX ? "orphaned" : "mute")) return errno = ECONNREFUSED, -1;
  return syscall(SYS_connect, socket, to, size);
}
int rename(const char* from, const char* to) {
  if (strstr(from, ".new") && is("brim")) return errno = ENOSPC, -1;
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


def mark(job, node, state):
    """Returns the file. It is empty until the launcher has met that trouble."""
    (file := job.cluster.folder / f"{state}.{job.world.launcher_pid(node)}").touch()
    return file


def commit_without_spares(job, spares, *numbers):
    """A world of one node would give a copy to any spare that is not drained."""
    named = ",".join(map(str, spares))
    job.cluster.json("drain", named)
    for number in numbers:
        job.commit(number)
    job.cluster.json("drain", "--undo", named)


@pytest.mark.parametrize("nodes, drained", [(1, "0"), (3, "1-2")])
def test_drained_nodes_serve_their_copies(start_job, preload, nodes, drained):
    job = start_job("--nodes", nodes, "--spare-nodes", 2, **preload(NO_ROOM))
    job.await_spares(12 // nodes)
    commit_without_spares(job, (nodes, nodes + 1), 10)
    job.cluster.json("drain", drained)
    assert job.next_world() == restored(10)


def test_a_node_that_fails_its_health_check_serves_the_last_copy(start_job, preload):
    job = start_job("--nodes", 3, "--spare-nodes", 2, "--health-check", "! test -e $PSET_DIR/sick",
                    **preload(NO_ROOM))
    job.await_spares(4)
    job.commit(10)
    (job.cluster.node(2) / "sick").touch()
    slow = [mark(job, node, "slow") for node in (3, 4)]
    job.world.lose_node(1)
    job.await_log("its health check")
    for file in slow:
        file.unlink()
    assert job.next_world() == restored(10)


def test_a_spare_that_cannot_fetch_gives_way_to_another(start_job, preload):
    job = start_job("--nodes", 3, "--spare-nodes", 2, **preload(NO_ROOM))
    job.await_spares(4)
    job.commit(10)
    mark(job, 3, "full")
    job.cluster.json("drain", 4)
    job.cluster.json("drain", 1)
    job.cluster.json("drain", "--undo", 4)
    assert job.next_world() == restored(10)
    job.await_log("drained, since it can't fetch checkpoint 10")


def test_the_world_waits_for_the_only_spare_to_have_room_and_says_so(start_job, preload):
    job = start_job("--nodes", 3, "--spare-nodes", 1, **preload(NO_ROOM))
    job.await_spares(2)
    job.commit(10)
    full = mark(job, 3, "full")
    job.world.lose_node(1)
    job.await_error("the world waits for this node or a spare in its place")
    full.unlink()
    assert job.next_world() == restored(10)


def test_a_wait_for_kept_files_is_no_hang(start_job, preload):
    job = start_job("--nodes", 3, "--spare-nodes", 1, "--progress-limit", "3s", "--progress-output",
                    before="while sleep 0.1; do echo; done &", **preload(NO_ROOM))
    job.await_spares(2)
    job.commit(10)
    full = mark(job, 3, "full")
    job.cluster.json("drain", 1)
    eventually(lambda: "hung" in job.world.log() or "waits" in job.world.errors.read_text())
    assert "hung" not in job.world.log()
    full.unlink()
    assert job.next_world() == restored(10)


def test_a_spare_whose_memory_is_emptied_while_it_fetches_begins_again(start_job, preload):
    job = start_job("--nodes", 3, "--spare-nodes", 1, **preload(NO_ROOM))
    job.await_spares(2)
    job.commit(10)
    full = mark(job, 3, "full")
    job.cluster.json("drain", 1)
    eventually(full.read_text)
    folder = next(job.cluster.node(3).glob("launch-*/*/world.*")).parent.resolve()
    folder.rename(folder.with_name("removed"))
    full.unlink()
    assert job.next_world() == restored(10)


def test_a_second_copy_that_failed_is_made_later(start_job, preload):
    job = start_job("--nodes", 3, "--spare-nodes", 1, **preload(NO_ROOM))
    job.await_spares(2)
    job.commit(10)
    (job.parts_on(1)[0] / "deep/state").unlink()
    full = mark(job, 1, "full")
    assert job.crash() == restored(10)
    job.await_error("lacks a second copy")
    full.unlink()
    job.await_error("have a second copy again")
    job.world.lose_node(0)
    assert job.next_world() == restored(10)


def test_copies_that_a_logout_has_removed_are_made_again(start_job):
    job = start_job()
    job.commit(10)
    folder = job.parts_on(1)[0].parent.resolve()
    folder.rename(folder.with_name("removed"))
    assert job.next_world() == restored(10)
    assert len(job.parts_on(1)) == 4


def test_a_launcher_whose_memory_is_full_at_a_restart_waits_for_room(start_job, preload):
    job = start_job("--nodes", 1, **preload(NO_ROOM))
    job.commit(10)
    brim = mark(job, 0, "brim")
    job.cluster.json("restart")
    eventually(brim.read_text)
    brim.unlink()
    assert job.next_world() == restored(10)


def test_ranks_that_have_filled_the_memory_start_again_if_there_is_no_spare(start_job, preload):
    job = start_job("--nodes", 1, **preload(NO_ROOM))
    job.commit(10)
    eventually(mark(job, 0, "tight").read_text)
    assert job.crash() == restored(10)
    job.await_error("this node stays, with a full /dev/shm")


def test_launchers_that_are_asked_to_leave_hand_over_the_last_copies(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 2, "--grace", "10m")
    job.await_spares(4)
    job.commit(10)
    leaving = [job.world.launcher_pid(node) for node in (1, 2)]
    for pid in leaving:
        os.kill(pid, signal.SIGTERM)
    assert job.next_world() == restored(10)
    eventually(lambda: not any(map(is_running, leaving)))


@pytest.mark.parametrize("idle, last", [(0, 10), (None, 20)])
def test_a_leavers_seal_leaves_time_for_the_handover_whether_or_not_all_join_it(start_job, idle,
                                                                                last):
    job = start_job("--nodes", 3, "--spare-nodes", 2, "--grace", "5s",
                    before=f"trap '[ $PSET_WORLD_RANK = {idle} ] || save 20; exit' TERM")
    job.await_spares(4)
    job.commit(10)
    for node in 1, 2:
        os.kill(job.world.launcher_pid(node), signal.SIGTERM)
    assert job.next_world() == restored(last)


@pytest.mark.parametrize("trouble", ["no quorum", "no daemon"])
def test_a_handover_outlasts_trouble_with_the_daemons(start_job, preload, trouble):
    job = start_job("--nodes", 1, "--spare-nodes", 2, "--grace", "10m", **preload(NO_ROOM))
    job.await_spares(12)
    commit_without_spares(job, (1, 2), 10)
    slow = [mark(job, node, "slow") for node in (1, 2)]
    os.kill(leaving := job.world.launcher_pid(0), signal.SIGTERM)
    eventually(lambda: any(file.read_text() for file in slow))
    job.cluster.json("hold")
    down = [0] if trouble == "no daemon" else [1, 2]
    for node in down:
        job.cluster.kill_daemon(node)
    eventually(lambda: job.cluster.pset("status", node=0).returncode != 0)
    time.sleep(1)  # for the launcher to leave, if it would
    assert is_running(leaving)
    for node in down:
        job.cluster.spawn_daemon(node)
    for file in slow:
        file.unlink()
    assert job.next_world() == restored(10)
    eventually(lambda: not is_running(leaving))


def test_a_leaver_does_not_count_on_a_copy_that_a_rank_has_written_into(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 1, "--grace", "10m")
    job.await_spares(2)
    job.commit(10)
    assert job.crash() == restored(10)
    with open(f"{job.ranks[0]['home']}/last/deep/state", "a") as file:
        file.write("opened")
    job.cluster.json("drain", 3)  # so that no new world finds the damage first
    os.kill(job.world.launcher_pid(1), signal.SIGTERM)
    job.await_log("coupled@2")
    time.sleep(2)  # for the launcher to leave, if it would
    job.cluster.json("drain", "--undo", 3)
    assert job.next_world() == restored(10)


def test_a_later_commit_on_disk_wins_though_the_daemon_was_slow_at_the_seal(start_job, preload):
    job = start_job(**preload(NO_ROOM))
    slow = mark(job, 2, "slow")
    job.cluster.json("hold")
    daemon = job.cluster.daemon_pid(0)
    job.order(f"""if [ $PSET_WORLD_RANK != 0 ]; then save 1
                  else
                    kill -STOP {daemon}; save 1; kill -CONT {daemon}; pset checkpoint 2; touch done
                  fi""")
    eventually((job.cluster.folder / "done").exists)
    slow.unlink()
    job.await_log("committed checkpoint 1 in memory")
    assert job.crash() == 6 * [("none/2", "")]


def test_a_launcher_whose_daemon_has_gone_hands_over_the_last_copies(start_job, preload):
    job = start_job("--nodes", 1, "--spare-nodes", 2, "--grace", "10m", **preload(NO_ROOM))
    job.await_spares(12)
    commit_without_spares(job, (1, 2), 9, 10)
    slow = [mark(job, node, "slow") for node in (1, 2)]
    leaving = job.world.launcher_pid(0)
    job.cluster.kill_daemon(0)
    os.kill(leaving, signal.SIGTERM)
    time.sleep(8)  # for the launcher to give its daemon up, and to leave if it would
    for file in slow:
        file.unlink()
    assert job.next_world() == restored(10)
    eventually(lambda: not is_running(leaving))


def test_a_leaver_without_a_daemon_stays_for_a_spare_that_it_has_not_heard_of(make_cluster):
    nodes = Nodes(make_cluster(), 3).begin(layout='[[set]]\nname = "coupled"\nranks = "0"\n')
    words = "--keep=1M", "--grace=10m", "sh", "-c", f"""
        [ $PSET_RESTARTS = 0 ] || exec echo kept ${{PSET_KEPT-nothing}}
        echo a >$PSET_KEEP/next/a; {BIN}/pset keep 10; exec sleep 600"""
    leaver = nodes.launch(1, *words)
    nodes.expect(lambda: "committed checkpoint 10" in nodes.pset("log", "--all"))
    nodes.job.kill(1)
    leaver.terminate()
    time.sleep(8)  # for the launcher to give its daemon up, and to leave if it would
    nodes.launch(2, *words)
    assert nodes.status_of(2) == 0 and "kept 10" in nodes.output()
    assert nodes.status_of(1) == 128 + signal.SIGTERM


def test_leavers_without_daemons_hand_over_what_was_committed_as_they_left(start_job, preload):
    job = start_job("--nodes", 3, "--spare-nodes", 2, "--grace", "10m", **preload(NO_ROOM),
                    before="trap 'save 20; exit' TERM")
    job.await_spares(4)
    job.commit(9)
    job.commit(10)
    leaving = [job.world.launcher_pid(node) for node in (1, 2)]
    for node, pid in enumerate(leaving, 1):
        mark(job, node, "orphaned")
        os.kill(pid, signal.SIGTERM)
    eventually(lambda: not any(is_running(rank["pid"]) for rank in job.ranks[2:]))
    job.commit(20)
    assert job.next_world() == restored(20)
    eventually(lambda: not any(map(is_running, leaving)))


def test_leavers_without_daemons_hand_over_a_first_commit_that_they_missed(start_job, preload):
    job = start_job("--nodes", 3, "--spare-nodes", 2, "--grace", "10m", **preload(NO_ROOM))
    job.await_spares(4)
    job.crash()  # so the launchers note the spares
    job.order("[ $PSET_WORLD_RANK -ge 2 ] || save 10")
    eventually(lambda: len(job.parts_on(1)) == 2)
    mark(job, 0, "mute")
    job.order("[ $PSET_WORLD_RANK -lt 2 ] || save 10")
    job.await_log("committed checkpoint 10 in memory")
    leaving = [job.world.launcher_pid(node) for node in (1, 2)]
    for node, pid in enumerate(leaving, 1):
        mark(job, node, "orphaned")
        os.kill(pid, signal.SIGTERM)
    eventually(lambda: not any(is_running(rank["pid"]) for rank in job.ranks[2:]))
    job.cluster.json("drain", "1-2")  # so they stay no longer for the verdict
    assert job.next_world() == restored(10, world=1)
    eventually(lambda: not any(map(is_running, leaving)))


def test_a_launcher_that_is_asked_to_leave_stays_for_the_commit_of_its_seals(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 1, "--grace", "10m",
                    before="trap 'save 20; exit' TERM")
    job.await_spares(2)
    job.commit(10)
    os.kill(job.world.launcher_pid(2), signal.SIGTERM)
    eventually(lambda: not any(is_running(rank["pid"]) for rank in job.ranks[4:]))
    job.order("save 20")
    assert job.next_world() == restored(20)


def test_a_checkpoint_in_memory_lets_a_planned_drain_go_ahead(start_world):
    world = start_world("--keep", "1M", "--spare-nodes", 1, env=WITH_PSET,
                        script="trap 'save 7' USR1" + RANK)
    world.ranks()
    eventually(lambda: world.cluster.status()["spares"] == 2)
    world.cluster.json("drain", 1, "--after-checkpoint", "--signal", "USR1")
    assert {rank["kept"] for rank in world.ranks(restarts=1)} == {"7/none"}
    world.finish()


@pytest.mark.parametrize("nodes, move, size", [
    (1, "drain 0", 6), (3, "drain 1-2", 6), (3, "publish remove atmosphere atmosphere/1", 5)])
@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_planned_move_that_would_lose_the_memory_waits_for_the_disk(start_world, nodes, move,
                                                                      size, is_overtaken):
    job = Job(start_world("--keep", "1M", "--nodes", nodes, "--spare-nodes", 2, env=WITH_PSET,
                          script="trap 'save 7' USR1" + RANK))
    eventually(lambda: job.cluster.status()["spares"] == 12 // nodes)
    mover = job.cluster.start([BIN / "pset", *move.split(), "--dir", job.cluster.dir,
                               "--after-checkpoint", "--signal", "USR1"], stderr=subprocess.PIPE)
    assert "waits for one on disk" in mover.stderr.readline()
    if is_overtaken:  # by a commit in memory, which must not hide the one on disk
        mover.send_signal(signal.SIGSTOP)
        job.order("[ $PSET_WORLD_RANK != 0 ] || pset checkpoint 8; save 9")
        job.await_log("committed checkpoint 9 in memory")
        mover.send_signal(signal.SIGCONT)
    else:
        job.order("if [ $PSET_WORLD_RANK = 0 ]; then pset checkpoint 8; else save 9; fi")
    assert mover.wait(PATIENCE_S) == 0
    if is_overtaken and move.startswith("drain"):
        assert job.next_world() == restored(9, on_disk=8)
    else:
        assert job.next_world(size) == size * [("none/8", "")]


def test_a_planned_move_does_not_act_on_a_disk_that_is_behind_the_memory(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 2, before="trap : USR1")
    job.await_spares(4)
    job.commit(10)
    drain = start_drain(job, "1-2")
    job.await_log("SIGUSR1")
    job.order("[ $PSET_WORLD_RANK != 0 ] || pset checkpoint 8")
    assert "is behind the one in memory" in drain.stderr.readline()
    job.commit(11)
    assert "waits for one on disk" in drain.stderr.readline()


def test_a_planned_drain_takes_no_commit_on_disk_for_one_in_memory(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 2, before="trap : USR1")
    job.await_spares(4)
    job.commit(10)
    drain = start_drain(job, 1)
    job.await_log("SIGUSR1")
    job.order("[ $PSET_WORLD_RANK != 0 ] || pset checkpoint 8")
    with pytest.raises(subprocess.TimeoutExpired):
        drain.wait(2)
    job.commit(11)
    assert drain.wait(PATIENCE_S) == 0 and job.next_world() == restored(11, on_disk=8)


def start_drain(job, nodes):
    return job.cluster.start_pset("drain", nodes, "--after-checkpoint", "--signal", "USR1")


def test_two_planned_drains_do_not_act_on_one_commit(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 2, before="trap : USR1")
    job.await_spares(4)
    first, second = start_drain(job, 1), start_drain(job, 2)
    job.await_log("SIGUSR1", 2)
    second.send_signal(signal.SIGSTOP)
    job.commit(7)
    assert first.wait(PATIENCE_S) == 0
    second.send_signal(signal.SIGCONT)
    assert "waits for the next checkpoint" in second.stderr.readline()
    assert job.next_world() == restored(7)
    job.await_log("SIGUSR1", 3)
    job.commit(8)
    assert second.wait(PATIENCE_S) == 0
    assert job.next_world() == restored(8, world=1)


def test_a_planned_drain_does_not_take_another_sets_commit_for_the_worlds(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 2, before="trap : USR1")
    job.await_spares(4)
    drain = start_drain(job, "1-2")
    job.await_log("SIGUSR1")
    with pset.attach(directory=job.cluster.node(0), role=pset.Role.OBSERVER) as observer:
        observer.commit("ocean", 1, 99)
    job.commit(7)
    assert "waits for one on disk" in drain.stderr.readline()


def test_a_planned_drain_does_not_act_on_a_commit_that_fits_no_next_world(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 1, before="trap 'save 7' USR1")
    job.await_spares(2)
    job.cluster.json("publish", "create", "ice", "ocean/0")
    job.crash()
    job.cluster.json("publish", "add", "ice", "atmosphere/1")
    drain = start_drain(job, 1)
    assert "waits for one on disk" in drain.stderr.readline()
    drain.kill()
    job.cluster.json("publish", "delete", "ice")
    assert job.crash() == restored(7, world=1)


def test_a_commit_that_no_spare_takes_is_flushed_at_once(start_job, preload):
    job = start_job("--nodes", 1, "--spare-nodes", 1, "--flush", "kept", **preload(NO_ROOM))
    job.await_spares(6)
    job.commit(10)
    job.await_log("checkpoint 10 is flushed to disk")
    mark(job, 1, "full")
    job.commit(20)
    job.await_error("checkpoint 20 goes to the disk at once")
    job.await_log("checkpoint 20 is flushed to disk")
    job.order("echo 30 >$PSET_KEEP/next/state; pset keep 30 --wait memory;"
              " pset kept --json >seen.$PSET_WORLD_RANK; touch waited.$PSET_WORLD_RANK")
    eventually((job.cluster.folder / "waited.0").exists)
    assert json.loads((job.cluster.folder / "seen.0").read_text())["flushed"] == 30
