"""A slow node is named, and the job goes on undisturbed.

On a loaded machine any node may be slow, so bench/slow/run checks that sound ones are not named.
"""

import fcntl
import json
import os

import by_hand
import pytest
from harness import BIN
from launched_nodes import TWO_RANKS, Nodes

TWO_WORLDS = '[[world]]\nname = "member"\ncopies = 2\nfirst = 0\ncount = 2\n'
# Only the first world's rank 1 works. The others sleep, so nothing can take time from them.
RANK = """[ $PSET_WORLD_RANK = 0 ] && pset checkpoint 1
[ $PSET_WORLD_RANK${PSET_WORLD_COPY-0} = 10 ] || exec flock --shared stop true
until [ -e stopped ]; do :; done"""


@pytest.mark.parametrize("layout, count, world",
                         [(TWO_RANKS, 2, "coupled"), (TWO_WORLDS, 4, "member.00")],
                         ids=["one world", "two worlds"])
def test_a_node_with_a_rogue_is_named_everywhere(make_cluster, layout, count, world):
    nodes = Nodes(make_cluster(), count)
    for node in nodes.job.nodes:
        nodes.job.start(node, "--metrics", f"{by_hand.host(node)}:{by_hand.METRICS_PORT}")
    nodes.pset("init", "--layout", nodes.cluster.layout(layout))
    stop = open(nodes.folder / "stop", "w")
    fcntl.flock(stop, fcntl.LOCK_EX)
    on_one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
    nodes.cluster.start([*on_one_core, "sh", "-c", "while :; do :; done"])
    nodes.launch_all("--slow-window", "3s", "--", "sh", "-c", RANK, prefix=on_one_core,
                     PATH=f"{BIN}:{os.environ['PATH']}")

    def of_node_1(rows):
        return [row for row in rows if row["node"] == 1]

    [slow] = nodes.expect(lambda: of_node_1(nodes.job.status(count)["slow"]))
    host, why = slow["host"], slow["why"]
    assert host.startswith(by_hand.host(2)) and slow["percent"] >= 10
    assert why == f"a rank loses {slow['percent']}% of its time to other processes"
    assert (f"\nslow         node 1 ({host}) in {world}, since {slow['since']}: {why}\n"
            in nodes.pset("status"))
    metrics = nodes.job.metrics(count)
    assert metrics["pset_slow_nodes"] >= 1
    label = f',world="{world}"' if layout == TWO_WORLDS else ""
    assert metrics[f'pset_slow_node_percent{{node="1",host="{host}"{label}}}'] == slow["percent"]

    (nodes.folder / "stopped").touch()
    stop.close()
    assert [nodes.status_of(node) for node in nodes.job.nodes] == [0] * count
    assert f"{host}: node 1 is slow in {world}@1: {why}" in nodes.pset("log", world)
    page = nodes.folder / "page.html"
    report = json.loads(nodes.pset("report", "--json", "-o", page))
    assert of_node_1(report["slow"])[0]["why"] == why and 0 < report["slow_share"] < 1
    assert not report["faults"] and f"{world}@2" not in nodes.pset("log")
    assert f"<td>{why}</td>" in page.read_text() and '<rect class="slow"' in page.read_text()
