"""`pset report` and the metrics show where a repair's time went."""

import signal
import subprocess
import time

from by_hand import Job, host
from harness import eventually
from test_cli_operations import has_met
from test_cli_truth import report
from test_report import MODEL
from test_shortage import ran_in_own_network


def test_a_report_shows_that_a_repair_waited_for_a_member_and_names_its_host(cluster):
    ranks = [cluster.start_rank(rank, rank % 3, MODEL) for rank in range(8)]
    eventually(lambda: "kept the value 10" in cluster.pset("log", "--all").stdout)
    eventually(lambda: cluster.status()["processes"] == 8)
    ranks[2].send_signal(signal.SIGSTOP)
    ranks[1].kill()
    eventually(lambda: cluster.version("coupled") == 2)
    time.sleep(0.5)
    ranks[2].send_signal(signal.SIGCONT)
    eventually(lambda: has_met(cluster, 2))
    ranks[2].kill()
    eventually(lambda: cluster.version("coupled") == 3)
    summary, page = report(cluster)
    first, second = summary["faults"]
    assert list(first["stages_ms"]) == [
        "silence", "burst", "queue", "alarm", "commit", "arrivals", "outcome"]
    assert first["stages_ms"]["arrivals"] >= 100 and first["stages_ms"]["silence"] == 0
    assert [first["slowest_host"]] == second["hosts"]
    assert "Stages of each repair" in page


def test_every_daemons_metrics_have_the_silence_before_a_verdict(make_cluster):
    job = Job(make_cluster(), [1, 2, 3]).begin_with_metrics()
    job.start_rank(3)
    eventually(lambda: job.status(1)["processes"] == 1)
    assert "pset_repair_epoch" not in job.metrics(1)
    job.kill(3)
    for node in 1, 2:
        eventually(lambda: job.metrics(node).get("pset_repair_epoch") == 2)
        assert job.metrics(node)['pset_repair_seconds{stage="silence"}'] > 0


def test_the_metrics_count_retransmissions_also_of_links_that_have_ended(make_cluster, request):
    if ran_in_own_network(request, "nft list tables"):
        return
    job = Job(make_cluster(), [1, 2, 3]).begin_with_metrics()
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "table ip t { chain c { type filter hook input priority 0; "
        f"ip saddr {host(1)} ip daddr {{ {host(2)}, {host(3)} }} numgen inc mod 4 0 drop; }}; }}"))
    eventually(lambda: job.metrics(1)["pset_retransmissions_total"] >= 3)
    subprocess.run(["nft", "delete", "table", "ip", "t"], check=True)
    job.kill(2, 3)
    eventually(lambda: job.metrics(1)["pset_peers"] == 0)
    assert job.metrics(1)["pset_retransmissions_total"] >= 3
