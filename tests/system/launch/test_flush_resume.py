"""pset launch --flush: resuming, rejecting, and the commands that need no job."""

import os
import shutil
import signal
import sys
from pathlib import Path

import pytest
from flushed_world import flush, found
from harness import LAYOUT, run_pset
from kept_world import restored
from launched_nodes import Nodes

SAMPLE = Path(__file__).with_name("flush_format_1")


def flip(file, offset):
    data = bytearray(file.read_bytes())
    data[offset] ^= 1
    file.write_bytes(data)


DAMAGE = {"a changed byte": lambda tar: flip(tar, tar.read_bytes().index(b" of world ")),
          "a changed last byte": lambda tar: flip(tar, -1),
          "a short file": lambda tar: os.truncate(tar, 1000),
          "a missing file": Path.unlink,
          "a changed manifest": lambda tar: flip(tar.with_name("manifest.json"), 30)}


@pytest.mark.parametrize("damage", DAMAGE)
def test_damage_sends_every_rank_to_the_checkpoint_before(chain, damage):
    chain.fill(10, 20)
    DAMAGE[damage](chain.tar_files(20)[-1])
    assert chain.pset("kept", "--verify").returncode == 1
    job = chain.start()
    assert found(job) == restored(10)
    job.await_error("checkpoint 20 in")
    assert chain.on_disk() == [10]


@pytest.mark.parametrize("harm", ["every checkpoint", "the index", "no index"])
def test_a_job_does_not_start_over_because_of_damage(chain, harm):
    chain.fill(10)
    [index] = chain.folder.glob("index/[0-9]*")
    if harm == "no index":
        index.unlink()
    else:
        flip(index if harm == "the index" else chain.tar_files(10)[0], 40)
    before = chain.contents_but_probes()
    assert chain.run()[0] == 1
    assert chain.contents_but_probes() == before


@pytest.mark.parametrize("layout", [LAYOUT.replace('"4-5"', '"4-6"'),
                                    LAYOUT.replace('"0-3"', '"0-2"').replace('"4-5"', '"3-5"')],
                         ids=["size", "roles"])
def test_another_shape_is_refused_and_changes_nothing(chain, layout):
    chain.fill(10)
    before = chain.contents_but_probes()
    status, errors = chain.run(layout=layout)
    assert status == 2 and "pset unpack" in errors, errors
    assert chain.contents_but_probes() == before


def test_a_folder_whose_parent_is_missing_ends_the_job_at_its_start(chain, tmp_path):
    chain.flags[-1] = tmp_path / "unmounted/kept"
    status, errors = chain.run()
    assert status == 1 and "No such file or directory" in errors, errors


def launch_two(cluster, flags, prefixes=((), ())):
    nodes = Nodes(cluster, 2).begin()
    for node in 1, 2:
        nodes.launch(node, "--keep=1M", *flags[node - 1], "--", "touch", "ran",
                     prefix=prefixes[node - 1])
    statuses = {nodes.status_of(node) for node in (1, 2)}
    assert not (cluster.folder / "ran").exists()
    return statuses, nodes.output()


@pytest.mark.parametrize("other", [[], ["--flush=other"]])
def test_launchers_must_agree_on_the_folder(cluster, other):
    statuses, output = launch_two(cluster, [["--flush=kept"], other])
    assert statuses == {2} and "differ in --flush" in output


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes root, to mount")
@pytest.mark.parametrize("private", [0, 1])
def test_a_node_with_a_private_folder_of_that_name_starts_no_rank(cluster, private):
    (cluster.folder / "kept").mkdir()
    prefixes = [(), ()]
    prefixes[private] = ["unshare", "--mount", "sh", "-ec",
                         'mount -t tmpfs none kept; exec "$@"', "-"]
    statuses, output = launch_two(cluster, [["--flush=kept"]] * 2, prefixes)
    assert statuses == {1} and "all nodes must share it" in output


def test_an_operator_rejects_checkpoints_for_good(chain):
    job = chain.start()
    flush(job, 10)
    flush(job, 20)
    job.commit(30)
    refused = job.cluster.pset("reject", "--from", 10)
    assert refused.returncode == 2 and "nothing was rejected" in refused.stderr
    assert job.cluster.json("reject", "--from", 20, "--reason", "NaNs")["resumes_from"] == 10
    assert job.next_world() == restored(10)
    job.await_log("checkpoints from 20 on are rejected: NaNs")
    job.await_error("since checkpoints were rejected")
    assert chain.on_disk() == [10]
    assert job.cluster.json("reject", "--start-over")["resumes_from"] is None
    assert set(job.next_world()) == {("none/none", "")}
    job.world.finish()
    assert chain.on_disk() == []


REJECTING = """
import os, pset
kept = int(os.environ.get("PSET_KEPT", 0))
if os.environ["PSET_WORLD_RANK"] == "0":
    print(kept, os.environ.get("PSET_KEPT_FROM"), os.environ.get("PSET_REJECTED"),
          file=open("{log}", "a"), flush=True)
for number in range(kept + 1, 3):
    pset.keep(number)
    assert pset.keep_wait(number, pset.KeepLevel.ON_DISK) == number
assert pset.keep_wait(None, pset.KeepLevel.IN_MEMORY) == 2
if int(os.environ["PSET_RESTARTS"]) < {times}:
    pset.keep_reject(2, "NaNs")
"""


@pytest.mark.parametrize("times, status, left", [(1, 0, [2, 1]), (9, 1, [1])])
def test_ranks_that_all_reject_go_back_once_and_not_for_ever(chain, tmp_path, times, status, left):
    program = tmp_path / "model.py"
    program.write_text(REJECTING.format(log=tmp_path / "log", times=times))
    ended, errors = chain.run("--max-crashes", 2, script=f"exec {sys.executable} {program}")
    assert ended == status, errors
    assert (tmp_path / "log").read_text().splitlines() == ["0 None None", "1 disk 2"]
    assert chain.on_disk() == left


def crash_twice(chain):
    job = chain.start("--max-crashes", 3)
    flush(job, 10)
    job.commit(20)
    assert job.crash() == restored(20)
    assert job.crash() == restored(10)
    assert chain.on_disk() == [20, 10]
    return job


def test_the_last_world_before_crashes_end_the_job_tries_the_checkpoint_before(chain):
    job = crash_twice(chain)
    flush(job, 15)
    assert chain.on_disk() == [15, 20, 10]
    flush(job, 25)
    job.world.finish()
    assert chain.on_disk() == [25, 15, 10]


def test_a_trial_that_crashes_too_rejects_nothing(chain):
    job = crash_twice(chain)
    os.kill(job.ranks[3]["pid"], signal.SIGKILL)
    assert job.world.status() == 137
    assert found(chain.start()) == restored(20)


def test_one_rejection_after_another_goes_back_twice(chain):
    job = chain.start()
    for number in 10, 20, 30:
        flush(job, number)
    assert [job.cluster.json("reject")["resumes_from"] for _ in range(2)] == [20, 10]
    assert chain.on_disk() == [10]


def test_commits_after_a_rejection_are_progress(chain):
    job = chain.start("--max-crashes", 3)
    flush(job, 10)
    flush(job, 100)
    assert job.cluster.json("reject")["resumes_from"] == 10
    assert job.next_world() == restored(10)
    for number in 11, 12, 13, 14:
        job.commit(number)
        assert job.crash()[0][0] == f"{number}/none"
    job.world.finish()


def test_a_rejection_without_a_job_acts_once(chain):
    chain.fill(10, 20)
    assert chain.pset("reject", "--from", 10).returncode == 2
    assert chain.pset("reject", "--from", 20).returncode == 0
    job = chain.start()
    assert found(job) == restored(10)
    job.commit(20)
    job.world.finish()
    assert chain.on_disk() == [20, 10]


def files_in(folder):
    return {str(path.relative_to(folder)): (path.read_bytes(), path.stat().st_mode,
                                            path.stat().st_mtime_ns)
            for path in folder.rglob("*") if path.is_file()}


def make_ranks(folder):
    for rank in range(6):
        (folder / f"{rank}/deep").mkdir(parents=True)
        (folder / f"{rank}/deep/state").write_text(f"{rank} of world 0 at 7\n")
    (folder / "1" / ("long" * 60)).write_bytes(os.urandom(3 << 20))
    (folder / "2" / os.fsdecode(b"\xff \xc3\xa9\n")).touch(0o500)
    return folder


def test_packed_files_reach_the_ranks_and_come_out_as_they_went_in(chain, tmp_path):
    plain = make_ranks(tmp_path / "plain")
    assert chain.pset("pack", "--from", plain, "--number", 7).returncode == 0
    assert found(chain.start()) == restored(7)
    assert chain.pset("unpack", "--to", tmp_path / "out").returncode == 0
    assert files_in(tmp_path / "out") == files_in(plain)
    assert chain.pset("unpack", "--to", tmp_path / "out").returncode == 2
    assert chain.pset("unpack", "--to", tmp_path / "one", "--ranks", 1, "--flat").returncode == 0
    assert files_in(tmp_path / "one") == files_in(plain / "1")
    for words in ["--flat"], ["--number", 8], ["--ranks", 6]:
        assert chain.pset("unpack", "--to", tmp_path / "bad", *words).returncode != 0
        assert not list(tmp_path.glob("bad*"))


def test_a_pack_that_fails_changes_nothing(chain, tmp_path):
    plain = make_ranks(tmp_path / "plain")
    assert chain.pset("pack", "--from", plain, "--number", 7).returncode == 0
    before = chain.contents()
    (plain / "5/link").symlink_to("deep")
    assert "nor a folder" in chain.pset("pack", "--from", plain, "--number", 8).stderr
    shutil.rmtree(plain / "3")
    assert "no folder for rank 3" in chain.pset("pack", "--from", plain, "--number", 8).stderr
    assert chain.contents() == before


def test_a_folder_of_format_1_is_resumed(chain):
    shutil.copytree(SAMPLE, chain.folder)
    assert chain.on_disk() == [20, 10]
    assert found(chain.start()) == restored(20)


@pytest.mark.parametrize("flags", [["--flush", "kept"], ["--keep", "1M", "--flush-every", "1m"],
                                   ["--keep", "1M", "--flush", ""],
                                   ["--keep", "1M", "--flush", "kept", "--flush-keep", "1"],
                                   ["--keep", "1M", "--flush", "kept", "--flush-limit", "0"]])
def test_bad_flags_are_refused(tmp_path, flags):
    assert run_pset("launch", "--dir", tmp_path, *flags, "true").returncode == 2
