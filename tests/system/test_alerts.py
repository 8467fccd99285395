"""The alert rules of examples/prometheus."""

import re
import shutil
import subprocess
import urllib.request

import pytest
from by_hand import Job, host
from harness import PATIENCE_S, ROOT

RULES = ROOT / "examples/prometheus"
needs_promtool = pytest.mark.skipif(not shutil.which("promtool"),
                                    reason="promtool, of Debian's prometheus, is not on PATH")


@pytest.fixture
def page(make_cluster):
    address = f"{host(1)}:17003"
    Job(make_cluster(), [1]).begin(f"--metrics={address}")
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{address}/metrics", timeout=PATIENCE_S) as response:
        return response.read().decode()


def test_a_daemon_serves_every_metric_that_the_rules_use(page):
    used = set(re.findall(r"\bpset_\w+", (RULES / "alerts.yml").read_text()))
    assert used and used <= set(re.findall(r"^pset_\w+", page, re.MULTILINE))


@needs_promtool
def test_promtool_passes_the_rules_and_the_page(page):
    subprocess.run(["promtool", "test", "rules", RULES / "alerts_test.yml"], check=True)
    subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
