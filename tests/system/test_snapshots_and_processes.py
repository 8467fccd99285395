"""What processes are told by a daemon that has started from a snapshot."""

import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import pset
from harness import eventually
from test_snapshots import Aged, aged  # noqa: F401 (a fixture)

SLEEPER = """
import os, pset, signal
me = pset.attach(role=pset.Role.OBSERVER)
me.latest()
os.kill(os.getpid(), signal.SIGSTOP)
try:
    while True:
        me.wait(timeout=20)
except pset.Error as error:
    print(error)
"""


def test_those_who_attached_just_after_the_snapshot_keep_their_contacts(aged):  # noqa: F811
    cluster = aged.cluster
    spares = []
    with ThreadPoolExecutor(1) as pool:
        compacting = pool.submit(aged.meet_until_compacted, 1)
        while not wait([compacting], timeout=0.005).done:
            spares.append(pset.attach(cluster.node(0), role=pset.Role.SPARE, contact="late"))
        compacting.result()
    cluster.kill_daemon(1)
    cluster.restart_daemon(1)
    eventually(lambda: cluster.status(1)["good_standing"])
    with pset.attach(cluster.node(1), role=pset.Role.OBSERVER) as tool:
        tool.latest()
        assert {tool.describe(spare.id).contact for spare in spares} == {"late"}
    for spare in spares:
        spare.close()


def test_a_sleeper_that_saw_a_lost_commit_is_told_though_that_place_is_compacted(make_cluster):
    job = Aged(make_cluster())
    cluster = job.cluster
    cluster.json("hold")
    for node in range(3):
        shutil.copy(cluster.node(node) / "log", cluster.folder / f"log{node}")
    for _ in range(200):
        job.me.rebuild(f"{'busy' * 9}0")
    sleeper = cluster.start_rank(9, 1, [sys.executable, "-c", SLEEPER], stdout=subprocess.PIPE)
    os.waitpid(sleeper.pid, os.WUNTRACED)

    for node in range(3):
        cluster.kill_daemon(node)
        shutil.copy(cluster.folder / f"log{node}", cluster.node(node) / "log")
    job.me.close()
    for node in range(3):
        cluster.restart_daemon(node)
    eventually(lambda: cluster.pset("release").returncode == 0)
    # Until the busy sets are vacant, a spare would go to the vacancy in "coupled".
    eventually(lambda: cluster.version(f"{'busy' * 9}0") > 1)
    job.me = pset.attach(cluster.node(0), role=pset.Role.SPARE)
    for worker in job.workers.values():
        worker.kill()
    job.meet_until_compacted(1)
    sleeper.send_signal(signal.SIGCONT)
    assert "lost commits" in sleeper.communicate(timeout=60)[0]
    job.me.close()
