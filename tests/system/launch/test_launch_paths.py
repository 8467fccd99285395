"""--chdir, --output and --input, in a job of one world."""

import os
import signal

import pytest
from harness import BIN, PATIENCE_S, eventually

TWO_RANKS = '[[set]]\nname = "all"\nranks = "0-1"\n'
ONE_RANK = '[[set]]\nname = "all"\nranks = "0"\n'


def test_ranks_run_in_their_folder_and_print_to_their_nodes_file(start_world, tmp_path):
    world = start_world(
        "--nodes", 2, "--label", "--chdir", tmp_path / "run/{world}",
        "--output", "out/{world}/{node}", layout=TWO_RANKS,
        script="echo in $(pwd -P); echo as $PWD >&2; [ -d $PSET_DIR ]")
    assert world.status() == 0, world.errors.read_text()
    files = (world.cluster.folder / "out/all").iterdir()
    assert sorted(sorted(file.read_text().splitlines()) for file in files) == [
        [f"{rank}: {word} {tmp_path}/run/all" for word in ("as", "in")] for rank in (0, 1)]
    assert (world.output.read_text(), world.other_errors()) == ("", "")


@pytest.mark.parametrize("way", [["--", "./bin/my model"], ["--program", "all=bin/model x"]])
def test_a_relative_program_is_found_from_the_launchers_folder(make_cluster, way):
    cluster = make_cluster()
    folder = cluster.folder / "it's here"
    (folder / "bin").mkdir(parents=True)
    for name in "model", "my model":
        (folder / "bin" / name).write_text("#!/bin/sh\necho ran >result\n")
        (folder / "bin" / name).chmod(0o755)
    run = cluster.start([BIN / "pset", "run", "--mpi", "--dir", cluster.dir, "--layout",
                         cluster.layout(ONE_RANK), "--chdir", "{world}", *way], cwd=folder)
    assert run.wait(PATIENCE_S) == 0
    assert (folder / "all/result").read_text() == "ran\n"


def test_a_relative_program_that_is_not_executable_is_not_called_missing(make_cluster):
    cluster = make_cluster()
    (cluster.folder / "post.sh").write_text("#!/bin/sh\n")
    run = cluster.start([BIN / "pset", "run", "--mpi", "--dir", cluster.dir, "--layout",
                         cluster.layout(ONE_RANK), "--chdir={world}", "--program=all=./post.sh"],
                        cwd=cluster.folder)
    assert run.wait(PATIENCE_S) == 126


def test_each_start_reads_the_input_again_and_adds_to_the_output(start_world, tmp_path):
    (tmp_path / "all.nml").write_text("steps = 3\n")
    (tmp_path / "out").write_text("an earlier job\n")
    world = start_world(
        "--nodes", 1, "--spare-nodes", 1, "--input", tmp_path / "{world}.nml",
        "--output", tmp_path / "out", layout=ONE_RANK,
        script="cat; [ $PSET_RESTARTS = 0 ] || exit 0; exec sleep 600")
    eventually(lambda: "steps" in (tmp_path / "out").read_text())
    os.kill(world.launcher_pid(0), signal.SIGKILL)
    assert world.status() == 0, world.errors.read_text()
    assert (tmp_path / "out").read_text() == "an earlier job\n" + 2 * "steps = 3\n"


def test_an_input_that_changes_between_starts_fails_the_world(start_world, tmp_path):
    (deck := tmp_path / "deck").write_text("steps = 3\n")
    world = start_world("--nodes", 1, "--input", deck, layout=ONE_RANK,
                        script=f"cat; echo 'steps = 4' >{deck}; kill -KILL $$")
    assert world.status() == 1
    assert "is not the one that an earlier world had" in world.errors.read_text()
    assert "4" not in world.output.read_text()


@pytest.mark.parametrize("flag, path, why", [
    ("--input", "missing", "cannot read the input missing: No such file"),
    ("--input", ".", "must be a regular file"),
    ("--chdir", "/dev/null/{world}", "cannot use the folder /dev/null/all: Not a directory"),
    ("--output", ".", "cannot write the output to .: Is a directory")])
def test_no_rank_runs_without_its_files(start_world, flag, path, why):
    world = start_world("--nodes", 1, flag, path, layout=ONE_RANK, script="touch ran")
    assert world.status() == 126
    assert why in world.errors.read_text()
    assert not (world.cluster.folder / "ran").exists()


def test_output_that_its_file_cannot_take_fails_the_job(start_world):
    world = start_world("--nodes", 1, "--output", "/dev/full", layout=ONE_RANK, script="echo 42")
    assert world.status() == 74
    assert "output is being lost: No space left" in world.errors.read_text()


def test_an_unknown_placeholder_is_refused(start_world):
    world = start_world("--output", "out.{rank}")
    assert world.status() == 2
    assert "no part of {world} or {node}" in world.errors.read_text()
