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


def test_fortran_strings_need_no_variable_that_threads_share(tmp_path):
    """gfortran makes one, named slen, in each caller of a function whose length is deferred."""
    source = tmp_path / "names.f90"
    source.write_text("""use pset
        type(pset_view) :: view
        type(pset_set) :: set
        print *, pset_status_name(0), pset_error_message(), pset_view_name(view, 1), &
          pset_set_name(set)
        end""")
    subprocess.run(["gfortran", "-c", "-I", BUILD / "bindings/fortran/modules", source],
                   cwd=tmp_path, check=True)
    symbols = subprocess.check_output(
        ["nm", tmp_path / "names.o", *BUILD.glob("lib/libpset_*f[o0]*.a")], text=True)
    assert "pset_describe" in symbols and " slen." not in symbols


def test_cpp_errors_have_the_ended_jobs_status(daemon):
    result = run("test_header", "--gtest_also_run_disabled_tests", "--gtest_filter=*DISABLED_End*",
                 daemon=daemon)
    assert result.returncode == 0 and "1 test." in result.stdout, result.stdout
