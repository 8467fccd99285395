"""Whatever strikes, and whenever, the fields end up the same, bit for bit."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BIN, ROOT, eventually
from local_job import LocalJob

import pset

LAYOUT = ROOT / "examples/tidewater/layout.toml"


def tidewater(folder, step_ms=5, steps=400):
    return [BIN / "tidewater", "--steps", str(steps), "--checkpoint-every", "100",
            "--step-ms", str(step_ms), "--checkpoints", folder / "checkpoints"]


def checksum(job):
    assert job.finish() == 0
    found, = {line.split()[2] for line in job.lines if line.startswith("tidewater: checksum")}
    return found


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    folder = tmp_path_factory.mktemp("calm")
    with LocalJob(BIN / "pset", folder / "state",
                  ["--layout", LAYOUT, "--", *tidewater(folder, step_ms=0)]) as job:
        return checksum(job)


@contextlib.contextmanager
def late_spare(job, folder):
    environment = {**os.environ, "PSET_DIR": str(job.state / "node0"), "PSET_RANK": "99"}
    with subprocess.Popen(tidewater(folder), env=environment) as spare:
        try:
            yield
        finally:
            spare.kill()


def test_the_demo():
    demo = subprocess.run([sys.executable, ROOT / "examples/tidewater/demo.py", BIN], text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=600)
    assert demo.returncode == 0, demo.stdout
    for text in ["ocean@2", "was evicted, and is back as spare", "restarting coupled@",
                 "the world goes on from checkpoint", "No step is lost"]:
        assert text in demo.stdout
    has_library = (BIN / "tidewater-mpi").exists()
    assert demo.stdout.count("The checksums are equal.") == 5 + has_library
    assert ("survivors are the same processes" in demo.stdout) == has_library


def test_the_checksum_sees_one_more_step(launch, tmp_path, expected):
    assert checksum(launch(LAYOUT, *tidewater(tmp_path, step_ms=0, steps=401))) != expected


def test_a_later_job_goes_on_from_the_last_checkpoint(launch, tmp_path, expected):
    assert checksum(launch(LAYOUT, *tidewater(tmp_path, step_ms=0, steps=200))) != expected
    job = launch(LAYOUT, *tidewater(tmp_path, step_ms=0))
    assert job.await_line(r"runs from step (\d+)")[1] == "200"
    assert checksum(job) == expected

    job = launch(LAYOUT, *tidewater(tmp_path, steps=300))
    job.await_line("is at step 400 already")
    assert job.finish() == 1


def test_a_speaker_that_wakes_after_its_eviction_does_not_set_the_folder_back(launch, tmp_path):
    checksum(launch(LAYOUT, *tidewater(tmp_path / "late", step_ms=0, steps=50)))
    checksum(launch(LAYOUT, *tidewater(tmp_path / "run", step_ms=0, steps=200)))
    shutil.copytree(tmp_path / "late", tmp_path / "run", dirs_exist_ok=True)  # its writes land now
    job = launch(LAYOUT, *tidewater(tmp_path / "run", step_ms=0))
    assert job.await_line(r"runs from step (\d+)")[1] == "200"


def test_a_damaged_checkpoint_is_refused(launch, tmp_path):
    checksum(launch(LAYOUT, *tidewater(tmp_path, step_ms=0, steps=200)))
    damaged, = tmp_path.rglob("ocean.1.200")
    damaged.write_bytes(b"XXXX" + damaged.read_bytes()[4:])
    launch(LAYOUT, *tidewater(tmp_path, step_ms=0)).await_line("ocean.1.200 is damaged")


def test_spares_go_on_from_the_last_checkpoint_when_no_member_survives(launch, tmp_path, expected):
    job = launch(LAYOUT, *tidewater(tmp_path), spares=12)
    job.await_line("checkpoint at step 100")
    for number in signal.SIGSTOP, signal.SIGKILL:
        for rank in range(12):
            job.send(job.launched_pid(rank), number)
    assert int(job.await_line(r"runs from step (\d+)")[1]) >= 100
    assert checksum(job) == expected


def test_overlapping_sets_of_other_sizes(launch, tmp_path, expected):
    layout = tmp_path / "layout.toml"
    layout.write_text(LAYOUT.read_text().replace("0-5", "0-2").replace("6-9", "2-6")
                      .replace("10-11", "0"))
    job = launch(layout, *tidewater(tmp_path), spares=1)
    job.await_line("checkpoint at step 200")  # so all know that everyone has step 100
    job.send(job.launched_pid(2), signal.SIGKILL)
    job.await_line("coupled@2 runs from step [1-4]00")
    assert checksum(job) == expected


def test_death_in_a_checkpoint_that_the_others_have_written(launch, tmp_path, expected):
    job = launch(LAYOUT, *tidewater(tmp_path), spares=1)
    job.await_line("checkpoint at step 100")
    folder = tmp_path / "checkpoints"
    victim = job.ask("get", "ocean", "--ranks", "3")["ranks"][0]["process"]
    partial = folder / f"partial.{job.ask('status')['job']}.{victim}"
    while not partial.is_fifo():
        with contextlib.suppress(FileExistsError):
            os.mkfifo(partial)  # opening it blocks the victim for good
    step = 100 * (len(list(folder.glob("ocean.3.*"))) + 1)
    eventually(lambda: len(list(folder.glob(f"[aco]*.*.{step}"))) == 11)
    job.send(job.launched_pid(3), signal.SIGKILL)
    job.await_line(f"coupled@2 runs from step {step - 100}$")
    assert checksum(job) == expected


@pytest.mark.parametrize("listens", [True, False], ids=["silent", "refusing"])
def test_a_member_that_fails_during_connection_setup(launch, tmp_path, expected, listens):
    job = launch(LAYOUT, *tidewater(tmp_path))
    job.await_line("checkpoint at step 100")
    job.send(job.launched_pid(10), signal.SIGKILL)
    with socket.socket() as port:
        port.bind(("127.0.0.1", 0))
        contact = "{}:{}".format(*port.getsockname())
        with contextlib.closing(pset.attach(job.state / "node1", rank=50, contact=contact)) as mute:
            if listens:
                port.listen()
            met = mute.rebuild("coupled", timeout=60).set
            if listens:
                port.settimeout(60)
                port.accept()[0].close()
            else:
                # Nobody has died, so the others have to ask for the new version.
                renewed = mute.wait(timeout=60).view["coupled"]
                assert (renewed.version, list(renewed)) == (met.version + 1, list(met))
    with late_spare(job, tmp_path):
        assert checksum(job) == expected


def test_the_speaker_dies_between_the_result_and_the_end(launch, tmp_path, expected):
    library = tmp_path / "halt_after_result.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library,
                    Path(__file__).with_name("halt_after_result.c")], check=True)
    in_rank_0 = f'[ $PSET_RANK = 0 ] && export LD_PRELOAD="$LD_PRELOAD {library}"; exec "$0" "$@"'
    job = launch(LAYOUT, "sh", "-c", in_rank_0, *tidewater(tmp_path, step_ms=2), spares=5, nodes=5)
    job.await_line("runs from step 0")
    job.await_line("tidewater: checksum")
    job.ask("hold")
    job.send(int((job.state / "node0" / "pid").read_text()), signal.SIGSTOP)
    job.kill_node(0)
    job.ask("release")
    job.await_line("runs from step 400")
    job.await_line("tidewater: checksum")
    assert checksum(job) == expected


def test_a_death_after_each_rebuild(launch, tmp_path, expected):
    job = launch(LAYOUT, *tidewater(tmp_path), spares=6)
    for rank in [1, 0, 11, 6, 5, 9]:
        job.await_line("runs from step")
        job.send(job.launched_pid(rank), signal.SIGKILL)
    assert checksum(job) == expected
