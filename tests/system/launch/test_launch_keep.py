"""pset launch --keep: checkpoints in memory."""

import json
import os
import shutil
import subprocess
import sys

import pytest
from harness import BIN, PATIENCE_S, eventually, run_pset
from kept_world import WITH_PSET, restored


def test_a_ranks_files_follow_it_to_a_spare_and_get_a_second_copy_again(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 2)
    assert {(rank["kept"], rank["found"]) for rank in job.ranks} == {("none/none", "")}
    job.commit(10)
    job.commit(20)
    eventually(lambda: [part.name for part in job.parts_on(1)] ==
               [f"part.1.20.{rank}" for rank in range(4)])
    job.world.lose_node(0)
    assert job.next_world() == restored(20)
    eventually(lambda: len(job.parts_on(0)) == 4)
    job.world.lose_node(2)
    assert job.next_world() == restored(20)
    job.finish_cleanly()


def test_a_step_that_an_earlier_world_sealed_in_part_is_not_mixed_in(start_job):
    job = start_job()
    job.commit(10)
    job.order("[ $PSET_WORLD_RANK = 5 ] || save 20")
    eventually(lambda: sum(len(job.parts_on(node)) for node in range(3)) == 22)
    assert job.crash() == restored(10)
    job.order("[ $PSET_WORLD_RANK != 5 ] || save 20")
    eventually(lambda: len(job.parts_on(0)) == 5)
    assert job.crash() == restored(10)
    job.commit(20)
    assert job.crash() == restored(20, world=2)


# The rename of a file called "blocked" lasts until the file "renaming" is removed.
BLOCKING_RENAME = """
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int rename(const char* from, const char* to) {
  if (strstr(from, "/next/blocked")) {
    close(creat("renaming", 0600));
    while (access("renaming", F_OK) == 0) usleep(10000);
  }
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""
# Root then needs the right to write, like any user.
NO_OVERRIDE = """
#include <linux/capability.h>
#include <sys/prctl.h>
__attribute__((constructor)) static void drop(void) { prctl(PR_CAPBSET_DROP, CAP_DAC_OVERRIDE); }
"""
# As with fs.leases-enable=0.
NO_LEASES = """
#include <errno.h>
#include <linux/fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int fcntl(int file, int command, long argument) {
  return command == F_SETLEASE ? errno = EINVAL, -1 : syscall(SYS_fcntl, file, command, argument);
}
"""


def test_a_long_seal_is_copied_whole_and_holds_up_no_other_rank_and_no_restart(start_job, preload):
    job = start_job(**preload(BLOCKING_RENAME))
    renaming = job.cluster.folder / "renaming"

    def seal_slowly(number):
        job.order(f"[ $PSET_WORLD_RANK != 0 ] || touch $PSET_KEEP/next/blocked; save {number}")
        eventually(renaming.exists)

    seal_slowly(10)
    eventually(lambda: "part.1.10.1" in [part.name for part in job.parts_on(1)])
    renaming.unlink()
    job.await_log("committed checkpoint 10 in memory")
    assert (job.parts_on(1)[0] / "deep/state").exists()
    seal_slowly(20)
    assert job.crash() == restored(10)
    renaming.unlink()
    job.world.finish()


def test_when_both_copies_go_all_ranks_fall_back_to_disk_and_the_log_says_why(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 2)
    job.order("[ $PSET_WORLD_RANK != 0 ] || pset checkpoint 7")
    job.commit(10)
    job.world.lose_node(0)
    job.world.lose_node(1)
    assert job.next_world() == 6 * [("none/7", "")]
    why = "without checkpoint 10 in memory: no live node has a sound copy for ranks 0-1"
    eventually(lambda: why in job.cluster.pset("log").stdout)
    eventually(lambda: job.cluster.status(2)["world"]["checkpoint"] == 7)
    job.cluster.pset("report", "--output", page := job.cluster.folder / "report.html")
    assert why + "; further work lost" in page.read_text()


def test_a_world_of_another_size_gets_nothing_and_nor_does_a_later_one_of_the_old_size(start_job):
    job = start_job()
    job.commit(10)
    job.cluster.json("publish", "remove", "atmosphere", "atmosphere/1")
    assert job.next_world(size=5) == 5 * [("none/none", "")]
    job.await_log("the world's size has changed from 6 to 5")
    job.cluster.json("publish", "add", "atmosphere", "spare")
    assert job.next_world() == 6 * [("none/none", "")]


def test_no_rank_gets_files_once_a_rank_has_become_another_components(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 1)
    eventually(lambda: job.cluster.status()["spares"] == 2)
    job.commit(10)
    job.cluster.json("publish", "create", "io", "ocean/0-1")
    assert job.crash() == restored(10)
    job.cluster.json("publish", "remove", "ocean", "ocean/3", "add", "atmosphere", "spare")
    assert job.next_world() == 6 * [("none/none", "")]
    job.await_log("ranks of the world have changed their sets")


def test_no_rank_gets_files_once_a_component_that_the_layout_lacks_has_other_ranks(start_job):
    job = start_job()
    job.cluster.json("publish", "create", "ice", "ocean/0-1", "create", "waves", "ocean/2-3")
    job.crash()
    job.commit(10)
    job.cluster.json("publish", "remove", "ice", "ocean/1", "add", "waves", "ocean/1")
    assert job.crash() == 6 * [("none/none", "")]
    job.await_log("ranks of the world have changed their sets")


def test_a_damaged_copy_is_replaced_by_the_other_and_two_are_given_to_nobody(start_job):
    job = start_job()
    job.commit(10)
    (job.parts_on(0)[0] / "deep/state").write_text("0 of world 0 at 11\n")
    assert job.crash() == restored(10)
    for node in 0, 1:
        (job.parts_on(node)[0] / "deep/state").write_text("0 of world 0 at 11\n")
    assert job.crash() == 6 * [("none/none", "")]


@pytest.mark.parametrize("spoil, complaint", [
    ("head -c 65536 /dev/zero >$PSET_KEEP/next/more; save 20", "and --keep allows 65536"),
    ("save 20 5>$PSET_KEEP/next/more", "next/more is still open for writing"),
    ("touch $PSET_KEEP_NODE/more; ln $PSET_KEEP_NODE/more $PSET_KEEP/next; save 20",
     "next/more is a hard link"),
    ("save 10", "already sealed checkpoint 10")])
def test_a_refused_seal_says_why_and_leaves_the_last_checkpoint_whole(start_job, spoil, complaint):
    job = start_job()
    job.commit(10)
    job.order(f"if [ $PSET_WORLD_RANK = 2 ]; then {spoil}; else save 20; fi")
    eventually(lambda: complaint in job.world.errors.read_text())
    assert job.crash() == restored(10)


def test_a_checkpoint_that_one_rank_leaves_out_is_dropped_and_the_next_is_kept(start_job):
    job = start_job()
    job.order("[ $PSET_WORLD_RANK = 2 ] || save 10")
    job.commit(20)
    assert ("could not keep checkpoint 10 in memory: not every rank has sealed it"
            in job.cluster.pset("log").stdout)


def test_checkpoints_in_memory_count_as_progress_between_crashes(start_job):
    job = start_job("--nodes", 1, "--max-crashes", 2)
    for world in range(3):
        job.commit(20 * world + 10)
        job.commit(20 * world + 20)  # so the launcher has heard of the first
        assert job.crash() == restored(20 * world + 20, world)


def test_a_program_that_seals_its_first_step_again_and_always_crashes_ends(start_world):
    script = """pset keep ${PSET_KEPT-10}
        until pset log --all | grep -q "@$PSET_VERSION committed"; do sleep 0.05; done
        [ $PSET_WORLD_RANK = 0 ] || exec sleep 600
        pset keep 20  # returns once the launcher has heard of the first
        echo crash; kill -SEGV $$"""
    world = start_world("--keep", "1K", "--nodes", 1, "--max-crashes", 3, script=script,
                        env=WITH_PSET, layout='[[set]]\nname = "all"\nranks = "0-1"\n')
    assert (world.status(), world.output.read_text()) == (139, 3 * "crash\n")


def test_a_world_that_restores_on_a_spare_and_then_fails_is_tried_again(start_job):
    job = start_job("--nodes", 3, "--spare-nodes", 1)
    job.commit(10)
    job.world.lose_node(1)
    assert job.next_world() == restored(10)
    job.order("exit 3")
    assert job.next_world() == restored(10)
    job.world.finish()


def test_the_nodes_folder_outlives_a_world(start_job):
    job = start_job()
    job.order("echo $PSET_WORLD_RANK >>$PSET_KEEP_NODE/cache")
    job.commit(10)
    job.crash()
    job.order("[ $PSET_WORLD_RANK != 2 ] || echo cached $(sort $PSET_KEEP_NODE/cache)")
    eventually(lambda: "cached 2 3\n" in job.world.output.read_text())


def test_python_seals_and_restores(start_world):
    program = """if True:
        import os, pathlib, pset
        home = pathlib.Path(os.environ["PSET_KEEP"])
        if (home / "last").exists():
            assert (home / "last/step").read_text() == os.environ["PSET_KEPT"]
            raise SystemExit
        os.chdir(home / "next")
        for step in 2**40, 2**41:
            pathlib.Path("step").write_text(str(step))
            pset.keep(step)
        os.kill(os.getpid(), 9)"""
    world = start_world("--keep", "1M", program=[sys.executable, "-c", program])
    assert world.status() == 0, world.errors.read_text()


# Takes whatever room there is, for as long as it runs.
FILLER = """
import contextlib, sys
with open(sys.argv[1], "wb", 0) as file:
    while True:
        with contextlib.suppress(OSError):
            file.write(bytes(65536))
"""


def start_in_small_memory(cluster, script, mount="mount -t tmpfs -o size=64m shm /dev/shm"):
    """Two ranks on two nodes, which share 64 MiB."""
    private = ["unshare", "--map-root-user", "--mount", "sh", "-c", f'{mount} && exec "$@"', "sh"]
    if subprocess.run([*private, "true"]).returncode:
        pytest.skip("it takes a namespace in which /dev/shm can be mounted")
    return cluster.start(
        [*private, BIN / "pset", "run", "--mpi", "--nodes", 2, "--keep", "1G", "--dir", cluster.dir,
         "--layout", cluster.layout('[[set]]\nname = "all"\nranks = "0-1"\n'), "sh", "-c", script],
        env=WITH_PSET, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def test_a_full_memory_drops_the_checkpoint_and_leaves_the_last_one_whole(make_cluster):
    script = """cd $PSET_KEEP; [ -e last ] && exec cat last/state
        echo whole >next/state; pset keep 1
        head -c $((PSET_WORLD_RANK * 35))M /dev/zero >next/state; pset keep 2
        until pset log | grep -q 'could not keep'; do sleep 0.05; done; kill -9 $$"""
    job = start_in_small_memory(make_cluster(), script)
    output, errors = job.communicate(timeout=PATIENCE_S)
    assert (job.returncode, output) == (0, "whole\nwhole\n"), errors
    assert "could not keep checkpoint 2" in errors and "its memory is full" in errors


@pytest.mark.parametrize("free_mib, complaint", [(4, "bytes free"), (12, "own ranks' next files")])
def test_a_copy_is_refused_if_the_memory_lacks_room_for_it_or_for_the_ranks_next_files(
        make_cluster, tmp_path, free_mib, complaint):
    """/dev/shm has room. The machine's memory counts as a cgroup's does, and is easier to fake."""
    (meminfo := tmp_path / "meminfo").write_text(f"MemAvailable: {free_mib * 1024} kB\n")
    script = """head -c 8M /dev/zero >$PSET_KEEP/next/state; pset keep 1"""
    job = start_in_small_memory(make_cluster(), script, f"mount --bind {meminfo} /proc/meminfo")
    errors = job.communicate(timeout=PATIENCE_S)[1]
    assert job.returncode == 0 and "could not keep checkpoint 1" in errors, errors
    assert "its memory is full: the machine or the job's cgroup" in errors and complaint in errors


def test_a_world_that_restarts_in_a_full_memory_waits_for_room(make_cluster):
    script = """cd $PSET_KEEP; [ -e last ] && exec cat last/state
        echo whole >next/state; pset keep 1
        exec sleep 600"""
    job = start_in_small_memory(cluster := make_cluster(), script)
    eventually(lambda: "in memory" in cluster.pset("log", "--all").stdout)
    memory = f"/proc/{job.pid}/root/dev/shm"
    filler = cluster.start([sys.executable, "-c", FILLER, f"{memory}/filler"])
    eventually(lambda: shutil.disk_usage(memory).free == 0)
    cluster.json("restart")
    said = next(line for line in job.stderr if "wait for room" in line or "leaves the job" in line)
    assert "wait for room" in said
    filler.kill()
    os.remove(f"{memory}/filler")
    output, errors = job.communicate(timeout=PATIENCE_S)
    assert (job.returncode, output) == (0, "whole\nwhole\n"), errors


def test_a_launcher_says_so_if_another_lacks_the_flag(make_cluster):
    cluster = make_cluster().up(2)
    launchers = [cluster.start([BIN / "pset", "launch", "--dir", cluster.node(node), "--slots", 3,
                                *flags, "--", "true"],
                               stdin=subprocess.DEVNULL, stderr=subprocess.PIPE)
                 for node, flags in enumerate([["--keep", "1M"], []])]
    assert "only some launchers have --keep" in launchers[0].communicate(timeout=PATIENCE_S)[1]


def test_a_layout_in_which_ranks_of_the_world_would_shrink_a_set_is_refused(start_world):
    layout = '[[set]]\nname = "all"\nranks = "0-1"\n' \
             '[[set]]\nname = "io"\nranks = "{}"\non_failure = "shrink"\n'
    flags = "--keep", "1M", "--set", "all"
    world = start_world(*flags, script="echo started", layout=layout.format("1-2"))
    assert (world.status(), world.output.read_text()) == (2, "")
    assert 'once io has shrunk' in world.errors.read_text()


@pytest.mark.parametrize("size", ["0", "-1M", "16X", "16MM", "M", "nan", "9999999T"])
def test_a_bad_size_is_refused_before_anything_starts(size, tmp_path):
    done = run_pset("launch", "--dir", tmp_path, f"--keep={size}", "--", "true")
    assert done.returncode == 2 and "is no size" in done.stderr


def test_a_seal_outside_a_rank_says_what_is_missing():
    done = run_pset("keep", 1, "--json")
    assert done.returncode != 0 and "launch --keep" in json.dumps(json.loads(done.stdout))


def test_ranks_that_change_places_in_a_set_do_not_get_each_others_files(start_job):
    job = start_job()
    job.cluster.json("publish", "create", "ice", "ocean/0-1")
    job.crash()
    job.commit(10)
    job.cluster.json("publish", "remove", "ice", "ocean/0")
    job.cluster.json("publish", "add", "ice", "ocean/0")
    assert job.crash() == 6 * [("none/none", "")]


@pytest.mark.parametrize("sealed_again", [False, True])
def test_a_set_that_is_made_while_the_world_runs_counts_as_of_the_seal(start_job, sealed_again):
    job = start_job()
    job.cluster.json("publish", "create", "ice", "ocean/0")
    job.commit(10)
    job.cluster.json("publish", "replace", "ice", 0, "ocean/1")
    if sealed_again:
        job.commit(20)
    assert job.crash() == (restored(20) if sealed_again else 6 * [("none/none", "")])


def test_the_deletion_of_a_side_set_costs_no_checkpoint(start_job):
    job = start_job()
    job.cluster.json("publish", "create", "early", "ocean/0", "create", "late", "ocean/1")
    job.crash()
    job.cluster.json("publish", "delete", "early")
    job.commit(10)
    job.cluster.json("publish", "delete", "late")
    assert job.crash() == restored(10, world=1)


def test_a_checkpoint_is_withheld_only_if_the_disks_is_later_and_greater(start_job):
    job = start_job()
    job.order("pset checkpoint 50")
    job.commit(10)
    assert {kept for kept, _ in job.crash()} == {"10/50"}
    job.order("[ $PSET_WORLD_RANK != 0 ] || { save 20; pset checkpoint 60; }")
    job.await_log("committed checkpoint 60")
    job.order("[ $PSET_WORLD_RANK = 0 ] || save 20")
    job.await_log("committed checkpoint 20")
    assert job.crash() == 6 * [("none/60", "")]
    job.await_log("checkpoint 60 on disk is newer")


def test_a_seal_that_is_skipped_says_so(start_job):
    job = start_job()
    job.order(f"""[ $PSET_WORLD_RANK != 0 ] || {{ save 10; save 20
        echo skipped: $? $({sys.executable} -c 'import pset; print(pset.keep(30))') \\
          [$(ls $PSET_KEEP/next)]; }}""")
    eventually(lambda: "skipped" in job.world.output.read_text())
    assert "skipped: 75 False []" in job.world.output.read_text()


def test_ranks_may_move_their_files_out_of_last_and_seal_them_again(start_job):
    job = start_job("--nodes", 1)
    job.commit(10)
    job.crash()
    job.order("mv $PSET_KEEP/last/deep $PSET_KEEP/next && echo moved")
    eventually(lambda: job.world.output.read_text().count("moved") == 6)
    assert job.crash() == restored(10)
    job.order("mv $PSET_KEEP/last/deep $PSET_KEEP/next && pset keep 20")
    job.await_log("committed checkpoint 20")


def test_a_read_only_folder_is_sealed_and_leaves_nothing_behind(start_job, preload):
    job = start_job(**preload(NO_OVERRIDE))
    lock = "mkdir $PSET_KEEP/next/tables; touch $PSET_KEEP/next/tables/grid; " \
           "chmod 555 $PSET_KEEP/next/tables; echo locked"
    job.order(lock)
    job.commit(10)
    assert job.crash() == restored(10)
    job.order(lock)
    eventually(lambda: job.world.output.read_text().count("locked") == 12)
    job.finish_cleanly()


def test_a_file_that_may_be_open_is_not_sealed(start_job, preload):
    job = start_job(**preload(NO_LEASES))
    job.order("save 10 5>$PSET_KEEP/next/more; echo status $?")
    eventually(lambda: job.world.output.read_text().count("status") == 6)
    assert "status 0" not in job.world.output.read_text()
    job.await_error("cannot take a lease")
