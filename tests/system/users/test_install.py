"""Programs that know only an installed tree, which has been moved, build and run the main job."""

import os
import re
import shlex
import signal
import subprocess

import pytest
from harness import BIN, ROOT

BUILD = BIN.parent

CMAKE_LISTS = """
cmake_minimum_required(VERSION 3.25)
project(user C Fortran)
find_package(pset 0.1 REQUIRED)
add_executable(c ${examples}/one_loop.c)
target_link_libraries(c pset::pset)
add_executable(c_static ${examples}/one_loop.c)
target_link_libraries(c_static pset::static)
add_executable(fortran ${examples}/one_loop.f90)
target_link_libraries(fortran pset::fortran)
"""


def output(*command, **options):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE, **options).stdout


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    folder = tmp_path_factory.mktemp("install")
    output("cmake", "--install", BUILD, "--prefix", folder / "first")
    return (folder / "first").rename(folder / "moved")


@pytest.fixture(scope="module")
def examples(prefix):
    return prefix / "share/doc/pset/examples"


@pytest.fixture(scope="module")
def library(prefix):
    found, = prefix.glob("lib*/**/libpset.so")
    return found


@pytest.fixture(scope="module")
def cmake_programs(prefix, examples, tmp_path_factory):
    folder = tmp_path_factory.mktemp("user")
    (folder / "CMakeLists.txt").write_text(CMAKE_LISTS)
    output("cmake", "-GNinja", "-S", folder, "-B", folder, f"-DCMAKE_PREFIX_PATH={prefix}",
           f"-Dexamples={examples}")
    output("cmake", "--build", folder)
    return folder


@pytest.fixture
def run_main_job(launch, prefix, examples):
    def run(program):
        job = launch(examples / "one_loop.toml", program, spares=1, pset=prefix / "bin/pset")
        job.await_line("rank 1 of 4 in world@1")
        job.send(job.launched_pid(1), signal.SIGKILL)
        job.await_line("rank 1 of 4 in world@[23]")  # vacant in 2 if the spare is still starting
        return job.finish()
    return run


@pytest.mark.parametrize("program", ["c", "c_static", "fortran"])
def test_find_package(cmake_programs, run_main_job, program):
    assert run_main_job(cmake_programs / program) == 0


@pytest.mark.parametrize("compiler, source, package", [
    (["cc"], "one_loop.c", ["pset"]),
    (["cc", "-static"], "one_loop.c", ["--static", "pset"]),
    (["gfortran"], "one_loop.f90", ["pset-fortran"]),
], ids=["c", "c_static", "fortran"])
def test_pkg_config(examples, library, run_main_job, tmp_path, compiler, source, package):
    flags = output("pkg-config", "--cflags", "--libs", *package,
                   env={**os.environ, "PKG_CONFIG_PATH": str(library.parent / "pkgconfig")})
    output(*compiler, examples / source, "-o", tmp_path / "program", *shlex.split(flags),
           f"-Wl,-rpath,{library.parent}")
    assert run_main_job(tmp_path / "program") == 0


def test_the_launcher_serves_open_mpi(prefix, examples, tmp_path):
    output("mpicc.openmpi", ROOT / "tests/system/launch/probe.c", "-o", tmp_path / "probe")
    (tmp_path / "stop").touch()
    printed = output(prefix / "bin/pset", "run", "--mpi", "--dir", tmp_path / "state", "--layout",
                     examples / "one_loop.toml", tmp_path / "probe", tmp_path,
                     stdin=subprocess.DEVNULL)
    assert printed.count('"size": 4') == 4


def test_python_finds_the_library(prefix, library):
    assert output("/usr/bin/python3", "-c", "import pset; print(pset.Change().create('a', []))",
                  env={"PYTHONPATH": str(prefix / "lib/python3/dist-packages"),
                       "LD_LIBRARY_PATH": str(library.parent)}).startswith("<pset.change.Change")


def test_the_library_needs_only_the_runtimes_and_exports_only_its_api(library):
    needed = re.findall(r"NEEDED +(\S+?)\.so", output("objdump", "-p", library))
    assert {name for name in needed if not name.startswith("ld-")} <= {
        "libc", "libm", "libstdc++", "libgcc_s"}
    names = output("nm", "--dynamic", "--defined-only", "--just-symbols", library).split()
    assert [name for name in names if not name.lower().startswith("pset_")] == []


def test_the_debian_package(tmp_path):
    output("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path)
    package, = tmp_path.glob("pset_*.deb")
    depends = output("dpkg-deb", "--field", package, "Depends")
    owned = output("dpkg-query", "--listfiles", *re.findall(r"(?:^|, )([\w.+-]+)", depends))
    for binary in [BIN / "pset", BIN / "psetd", BIN / "pset-pmix", BUILD / "lib/libpset.so"]:
        for needed in re.findall(r"NEEDED +(\S+)", output("objdump", "-p", binary)):
            assert f"/{needed}\n" in owned
    contents = output("dpkg-deb", "--contents", package)
    for name in ["bin/psetd", "bin/pset", "include/pset.hpp", "libpset.so.0", "libpset.a",
                 "pset.mod", "dist-packages/pset/py.typed", "man1/pset.1", "pset/copyright",
                 "lib/pset/pmi/libpmi.so.0", "lib/pset/pmi/libpmi2.so.0",
                 "bin/pset.sbatch", "bin/pset-pmix", "doc/pset/README.md",
                 "doc/pset/docs/concepts.md"]:
        assert name in contents
