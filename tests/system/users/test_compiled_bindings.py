import os
import re
import subprocess

from harness import BIN, ROOT

BUILD = BIN.parent


def run(program, *arguments, daemon):
    return subprocess.run([BUILD / "test" / program, *arguments], text=True, timeout=120,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          env={**os.environ, "PSET_DIR": str(daemon)})


def test_cpp_header(daemon):
    result = run("test_header", daemon=daemon)
    assert result.returncode == 0, result.stdout


def test_fortran_module(daemon):
    result = run("test_fortran", daemon=daemon)
    assert result.returncode == 0, result.stdout
    assert "checks held" in result.stdout


def test_fortran_failure_without_ierr_stops_the_program(daemon):
    result = run("test_fortran", "without-ierr", daemon=daemon)
    assert result.returncode == 1
    assert re.search(r"pset: bad argument: .*contact", result.stdout)


def test_fortran_module_has_every_function_and_constant_of_the_header(tmp_path):
    header = (ROOT / "include" / "pset.h").read_text()
    functions = set(re.findall(r"^\w[^(\n]* (pset_\w+)\(", header, re.M)) - {"pset_result_clear"}
    enumerators = re.findall(r"^  (PSET_\w+) = (\d+)", header, re.M)
    assert len(functions) > 50 and len(enumerators) > 20
    source = tmp_path / "names.f90"
    source.write_text("\n".join([
        *(f"use pset, only: {name}" for name in [*functions, *dict(enumerators)]),
        *(f"integer, parameter :: is_{name} = 1/merge(1, 0, {name} == {value})"
          for name, value in enumerators),
        "end"]))
    subprocess.run(["gfortran", "-fsyntax-only", "-I", BUILD / "bindings/fortran/modules", source],
                   check=True)
