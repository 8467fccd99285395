"""Keeps expected failures and skips from hiding anything.

`xfail(match=PATTERN)` holds only for a failure whose text or output matches. Under CI, a skip
fails unless its reason is listed here."""

import os
import re

import pytest

ALLOWED_SKIPS = [
    "PSET_TEST_WHOLE_MACHINE",
    # These depend on the machine.
    "this kernel's pidfds tell no status", "it needs x86-64's calls", "kernel.pid_max",
    "this MPI's modules are for another gfortran", "it needs cgroups of version 1",
    "it needs eight cores",
    # The fault that was played is not the one that was meant.
    "the kill came too late"]


def complaint_about(item, call, report):
    if not hasattr(report, "wasxfail"):
        reason = report.longrepr[2]
        listed = any(words in reason for words in ALLOWED_SKIPS)
        return f"CI allows no such skip: {reason}" if "CI" in os.environ and not listed else None
    failure = str(call.excinfo.getrepr(style="short"))
    pattern = item.get_closest_marker("xfail").kwargs.get("match", "")
    if call.when == "call" and re.search(pattern, failure + report.capstdout):
        return None
    return f"this is not the failure that was expected:\n{failure}"


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if report.skipped and (complaint := complaint_about(item, call, report)):
        report.outcome, report.longrepr = "failed", complaint
        vars(report).pop("wasxfail", None)
