"""A slow node is named, and the job goes on undisturbed.

On a loaded machine any node may be slow, so bench/slow/run checks that sound ones are not named.
"""

import json
import os

import by_hand
from harness import BIN
from launched_nodes import TWO_RANKS, Nodes

# Rank 0 sleeps, so nothing can take time from it.
RANK = """if [ $PSET_WORLD_RANK = 0 ]; then pset checkpoint 1; exec cat stop; fi
until [ -e stopped ]; do :; done"""


def test_a_node_with_a_rogue_is_named_in_status_metrics_log_and_report(make_cluster):
    nodes = Nodes(make_cluster(), 2)
    for node in 1, 2:
        nodes.job.start(node, "--metrics", f"{by_hand.host(node)}:{by_hand.METRICS_PORT}")
    nodes.pset("init", "--layout", nodes.cluster.layout(TWO_RANKS))
    os.mkfifo(nodes.folder / "stop")
    on_one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
    nodes.cluster.start([*on_one_core, "sh", "-c", "while :; do :; done"])
    nodes.launch_all("--slow-window", "3s", "--", "sh", "-c", RANK, prefix=on_one_core,
                     PATH=f"{BIN}:{os.environ['PATH']}")

    def of_node_1(rows):
        return [row for row in rows if row["node"] == 1]

    [slow] = nodes.expect(lambda: of_node_1(nodes.job.status(2)["slow"]))
    host, why = slow["host"], slow["why"]
    assert host.startswith(by_hand.host(2)) and slow["percent"] >= 10
    assert why == f"a rank loses {slow['percent']}% of its time to other processes"
    assert (f"\nslow         node 1 ({host}) in coupled, since {slow['since']}: {why}\n"
            in nodes.pset("status"))
    metrics = nodes.job.metrics(2)
    assert metrics["pset_slow_nodes"] >= 1
    assert metrics[f'pset_slow_node_percent{{node="1",host="{host}"}}'] == slow["percent"]

    (nodes.folder / "stopped").touch()
    (nodes.folder / "stop").write_text("")
    assert [nodes.status_of(node) for node in (1, 2)] == [0, 0]
    assert "after 0 restarts" in nodes.output()
    assert f"{host}: node 1 is slow in coupled@1: {why}" in nodes.pset("log", "coupled")
    page = nodes.folder / "page.html"
    report = json.loads(nodes.pset("report", "--json", "-o", page))
    assert of_node_1(report["slow"])[0]["why"] == why and 0 < report["slow_share"] < 1
    assert not report["faults"]
    assert f"<td>{why}</td>" in page.read_text() and '<rect class="slow"' in page.read_text()
