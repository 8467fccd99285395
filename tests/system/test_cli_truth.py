"""Commands must act on what was meant, and must not make a broken job look well."""

import os
import re
import signal
import subprocess
import urllib.request
from pathlib import Path

import pytest
from harness import ROOT, eventually, run_pset
from test_cli_operations import crash, has_met


def host(job, node):
    return (job.dir / "hosts").read_text().split()[node]


def report(job):
    page = job.folder / "report.html"
    return job.json("report", "--output", page), page.read_text()


def test_a_job_that_never_recovered_is_reported_so(job):
    for version, rank in enumerate((0, 1), start=2):
        crash(job, rank)
        eventually(lambda: has_met(job, version))
    summary, html = report(job)
    assert summary["whole"] and "The job is whole" in html and "worst recovery" in html
    crash(job, 5)
    summary, html = report(job)
    assert [fault["recovery"] for fault in summary["faults"]] == [
        "recovered", "recovered", "not repaired"]
    assert "atmosphere rank 1 is vacant: no spare is left" in summary["problems"]
    assert "The job is NOT whole" in html and "worst recovery" not in html
    assert f"rank 1 on {host(job, 2)} fell vacant: no spare is left" in job.pset("log").stdout

    job.start_rank(8, 0)
    eventually(lambda: job.version("coupled") == 5)
    eventually(lambda: has_met(job, 5))
    assert report(job)[0]["whole"]
    assert f"atmosphere rank 1 went to {host(job, 0)}" in job.pset("log", "--last", 1).stdout


def test_a_repair_after_which_nobody_meets_is_no_recovery(job):
    eventually(lambda: has_met(job, 1))
    job.json("hold")
    job.ranks[4].send_signal(signal.SIGSTOP)
    crash(job, 0)
    summary, _ = report(job)
    assert not summary["whole"] and summary["faults"][0]["recovery"] == "not met again"
    eventually(lambda: [s["hosts"] for s in job.status()["stuck"]] == [[host(job, 1)]])


def test_spares_on_a_drained_node_are_not_counted_as_left(job):
    job.json("publish", "remove", "ocean", "ocean/0,ocean/3")
    assert job.json("drain", 0)["spares"] == 1
    status = job.status()
    assert status["spares"] == report(job)[0]["spares"] == 1
    assert status["unusable_spares"][0]["hosts"] == [host(job, 0)]
    assert "on drained nodes" in job.pset("status").stdout


def test_the_log_tells_where_a_publish_moved_a_rank(job):
    job.json("publish", "replace", "ocean", 0, "atmosphere/1")
    assert f"ocean rank 0 moved from {host(job, 0)} to {host(job, 2)}" in job.pset("log").stdout
    job.json("publish", "replace", "ocean", 1, "ocean/2", "replace", "ocean", 2, "ocean/1")
    assert [move["ranks"] for move in job.json_lines("log", "ocean@3")[0]["moves"]] == ["1", "2"]


def test_drain_and_retire_refuse_to_stop_the_job(job):
    for words in ("drain 0", "drain 1-2", "retire 0"):
        refused = job.pset(*words.split())
        assert refused.returncode == 1 and "--force" in refused.stderr, words
    status = job.status()
    assert (status["drained"], status["retired"], job.version("coupled")) == ("", "", 1)
    assert job.json("drain", "--force", 0)["vacant_ranks"] == 1
    assert "the spares that are left are on drained" in job.pset("status").stdout


def test_metrics_count_vacancies_and_usable_spares_and_have_all_that_alerts_need(job):
    job.json("hold")
    address = host(job, 1).partition(":")[0]
    command = Path(f"/proc/{job.daemon_pid(1)}/cmdline").read_text().split("\0")[:-1]
    job.kill_daemon(1)
    job.start([*command, "--metrics", f"{address}:9901"], stderr=subprocess.DEVNULL)
    eventually(lambda: job.status(1).get("good_standing"))
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def scrape():
        with direct.open(f"http://{address}:9901/metrics") as page:
            return dict(re.findall(r"^(\w+) (\d+)$", page.read().decode(), re.MULTILINE))
    # In a hold a late node's spare does not count, and the last beat may still call node 1 late.
    eventually(lambda: scrape()["pset_spare_processes"] == "2")
    job.json("drain", "--force", 0, node=1)
    metrics = scrape()
    names = ("vacant_ranks", "spare_processes", "emptied_sets")
    assert [metrics[f"pset_{name}"] for name in names] == ["1", "0", "0"]
    assert int(metrics["pset_unusable_spare_processes"]) >= 1
    rules = (ROOT / "examples/prometheus/alerts.yml").read_text()
    assert set(re.findall(r"pset_\w+", rules)) <= set(metrics)


def test_a_set_that_has_lost_everyone_shows(job):
    job.json("publish", "--on-failure", "shrink", "create", "pool", "ocean/0")
    crash(job, 0)
    assert job.status()["emptied"] == ["pool"]
    assert "pool has no member left" in report(job)[0]["problems"]


def test_dead_repairs_at_once_even_under_a_hold_and_the_history_names_hosts(job):
    job.json("hold")
    job.kill_daemon(2)
    eventually(lambda: job.pset("dead", host(job, 2).partition(":")[0]).returncode == 0)
    assert job.json("get", "coupled")["nodes"] == "0-1"
    event = job.json("log", "coupled@2")
    assert (event["by"], event["hosts"]) == ("operator", [host(job, 2)])
    assert [(move["set"], move["ranks"], move["from"]) for move in event["moves"]] == [
        ("atmosphere", "1", host(job, 2)), ("ocean", "2", host(job, 2))]
    assert f"ocean rank 2 moved from {host(job, 2)} to 127." in job.pset("log").stdout
    assert job.json("diff", "ocean")["removed"]["hosts"] == [host(job, 2)]

    job.json("retire", 2)
    assert job.json("dead", 2)["dead"] == "2"
    assert "went silent or died (1)" in report(job)[1]

    live = job.json("get", "coupled@1", "--long")
    job.json("down")
    assert job.json("get", "coupled@1", "--long") == live
    assert job.pset("get", "coupled").returncode == 1


def test_recover_follows_a_long_election_timeout_and_says_why_it_gives_up(make_cluster):
    cluster = make_cluster().up(3, None, "--election-timeout", "3s", "--node-timeout", "10s")
    for node in range(3):
        cluster.kill_daemon(node)
    cluster.restart_daemon(0)
    eventually(lambda: "needs a majority, and 1 of 3" in cluster.pset(
        "recover", "--accept-losing-commits", "--timeout", "500ms").stderr)
    cluster.restart_daemon(1)
    assert cluster.json("recover", "--accept-losing-commits", node=0)["forced"]
    assert cluster.status(0)["good_standing"]


@pytest.mark.parametrize("words", ["init --layout", "up --layout", "hosts a --racks",
                                   "hosts a --addresses"])
def test_an_empty_file_name_is_not_taken_for_none(make_cluster, words):
    done = make_cluster().pset(*words.split(), "")
    assert done.returncode == 2 and "it is empty" in done.stderr


def test_numbers_are_decimal_and_an_empty_dir_is_not_the_default(cluster):
    unset = run_pset("end", "--dir", "", env=os.environ | {"PSET_DIR": str(cluster.dir)})
    assert unset.returncode == 2 and cluster.status()["state"] == "running"
    for words in ("top --count -1", "end --status 0x10", "retire 01"):
        assert cluster.pset(*words.split()).returncode == 2, words
    assert cluster.json("end", "--status", "010")["status"] == 10


def test_a_change_that_is_repeated_with_its_versions_conflicts(job):
    job.json("publish", "create", "a", "coupled/0-1")
    for words in "remove a@1 a/1", "delete a@2":
        job.json("publish", *words.split())
        again = job.pset("publish", "--json", *words.split())
        assert again.returncode == 1 and "conflict" in again.stdout.lower()


def test_the_ranks_of_a_set_that_is_made_anew_are_not_the_old_ones(job):
    job.json("publish", "create", "x", "coupled/0")
    done = job.pset("publish", *"delete x create x coupled/1 create y x/0".split())
    assert done.returncode == 2 and "has no ranks yet" in done.stderr
