"""The Fortran examples' checkpoints, when the disk is full or a file is damaged."""

import subprocess
import sys

import pytest
from harness import BIN, PATIENCE_S, ROOT

sys.path.append(str(ROOT / "tests/mpi"))
import mpi_job  # noqa: E402

needs_library = pytest.mark.skipif(not (BIN / "tidewater-mpi").exists(),
                                   reason="Open MPI 5 is missing")
# Writes or reads step 1 or 2 with the example's own module.
DRIVER = """
program driver
  use, intrinsic :: iso_fortran_env, only: real64
  use mpi
  use grid, only: nx, ny
  use restarts
  real(real64) :: field(nx, ny)
  character(8) :: what
  call get_command_argument(1, what)
  call MPI_Init(ierr)
  field = 7
  if (what == 'write') call write_field('./ocean', read_latest('.') + 1, field)
  if (what /= 'read') call write_latest('.', read_latest('.') + 1)
  if (what == 'read') print *, all(read_field('./ocean', read_latest('.')) == 7)
  call MPI_Finalize(ierr)
end program
"""
# Every draft leads to a disk that is full.
FULL = 'for name in ocean.2 latest; do ln -s /dev/full $name.$(hostname).$$; done; exec "$@"'


@pytest.fixture(scope="module")
def driver(tmp_path_factory):
    folder = tmp_path_factory.mktemp("driver")
    (folder / "driver.f90").write_text(DRIVER)
    sources = [ROOT / f"examples/coupled/{name}.f90" for name in ("grid", "restarts")]
    subprocess.run(["mpif90.mpich", *sources, "driver.f90", "-o", "driver"], cwd=folder, check=True)
    return folder / "driver"


def run(folder, *command):
    return subprocess.run(command, cwd=folder, text=True, capture_output=True, timeout=PATIENCE_S)


def flip_a_bit(path):
    content = bytearray(path.read_bytes())
    content[100] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize("what", ["write", "mark"])
def test_coupled_keeps_its_last_checkpoint_on_a_full_disk(driver, tmp_path, what):
    assert run(tmp_path, driver, "write").returncode == 0
    failed = run(tmp_path, "sh", "-c", FULL, "sh", driver, what)
    assert not (tmp_path / "latest").is_symlink() and not (tmp_path / "ocean.2").is_symlink()
    assert failed.returncode == 1 and "cannot write" in failed.stderr
    assert run(tmp_path, driver, "read").stdout.split() == ["T"]


def test_coupled_notices_damage_and_reads_a_file_without_a_digest(driver, tmp_path):
    run(tmp_path, driver, "write")
    whole = (path := tmp_path / "ocean.1").read_bytes()
    flip_a_bit(path)
    assert "ocean.1 is damaged" in run(tmp_path, driver, "read").stderr
    path.write_bytes(whole[:-8])
    assert run(tmp_path, driver, "read").stdout.split() == ["T"]


@needs_library
def test_tidewater_keeps_its_last_checkpoint_on_a_full_disk_and_notices_damage(tmp_path):
    def status_of_job(steps):
        with mpi_job.Tidewater() as job:
            job.launch(steps, 0, spares=0, checkpoints=tmp_path)
            return job.pset("wait", "--patience=0", "--timeout", "60s").returncode

    assert status_of_job(10) == 0
    (tmp_path / "draft-3").symlink_to("/dev/full")
    assert status_of_job(20) == 1
    assert (tmp_path / "complete").read_text() == "10\n"
    (tmp_path / "complete").write_text("0\n")  # as by a speaker that wakes after its eviction
    flip_a_bit(tmp_path / "ocean-0-10")
    assert status_of_job(11) == 1
