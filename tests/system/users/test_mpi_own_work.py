"""MPI calls that need no other rank go on after the revocation. The plays are in own_work.c."""

import sys

import pytest
from harness import BIN, ROOT

sys.path.append(str(ROOT / "tests/mpi"))
import mpi_job  # noqa: E402

pytestmark = pytest.mark.skipif(not (BIN / "mpi-own-work").exists(), reason="Open MPI 5 is missing")


def play(event, work):
    with mpi_job.MpiJob() as job:
        job.callback(lambda: print(*job.lines, sep="\n"))
        job.start([BIN / "mpi-own-work", event, work], 6, mpi_job.SMALL_LAYOUT)
        job.await_lines("^done", 6, unless="WRONG|Signal:|does not let go")
        assert job.await_exit() == 0


@pytest.mark.parametrize("work", ["write", "iwrite", "file_on_copy", "messages", "window",
                                  "buffer", "failing_tests"])
def test_ranks_that_have_left_may_go_on_with_their_own_work(work):
    play("leave", work)


def test_ranks_may_write_their_own_files_for_long_after_the_end():
    play("end", "iwrite")


@pytest.mark.parametrize("work", ["file_on_copy", "messages"])
def test_a_creation_that_was_cut_holds_up_none_of_a_ranks_own(work):
    play("cut_creation", work)
