"""The script with --mpi."""

import json
import re
import time

import pytest
from slurm_site import cut_off, eventually, power_off, reboot, run, set_down


def test_mpi_with_no_spare_left_is_requeued_and_resumes(submit, model):
    job = submit("-N 3 -w nid001", "job.sbatch", "--mpi", "three.toml", model, tasks=1,
                 PSET_STALL="2s")
    job.await_output("model: checkpoint")
    set_down(job.await_output(r"model: runs from step 0 .* (nid\d+)"))
    job.await_output("model: runs from step [1-9]")
    job.finish_model()
    assert "has had a vacant rank for 2s" in job.output()
    assert job.state(restarts=1).exists()


# It counts to 5, and sleeps at 3 until the job has been requeued.
COUNTER = """
    echo "rank $PSET_WORLD_RANK goes on from ${PSET_KEPT-nothing} on $SLURMD_NODENAME"
    [ ! "$PSET_KEPT" ] || state=$(cat $PSET_KEEP/last/state)
    for step in $(seq $((PSET_KEPT + 1)) 5); do
        state=$state$PSET_WORLD_RANK:$step,
        echo $state >$PSET_KEEP/next/state
        pset keep $step --wait $([ $step = 1 ] && echo disk || echo memory) >/dev/null || exit
        [ $step != 3 ] || { echo rank $PSET_WORLD_RANK rests; exec sleep 600; }
    done
    echo result $state"""


def submit_counter(submit, flags, **variables):
    job = submit(flags, "job.sbatch", "--mpi", "three.toml", "--keep=1M", "--flush=kept",
                 "--trust-wrapper", "--", "sh", "-c", COUNTER, tasks=1, **variables)
    job.await_output("rests", 3)
    return job


def on_disk(job):
    listed = json.loads(run("pset", "kept", "--in", job.folder / "kept/coupled", "--json"))
    return [row["number"] for row in listed["on_disk"]]


@pytest.mark.parametrize("cause", ["scontrol requeue", "no spare"])
def test_a_requeued_job_goes_on_from_the_last_commit(submit, cause):
    job = submit_counter(submit, "-N 3 -w nid001", PSET_STALL="2s")
    assert on_disk(job) == [1]
    if cause == "no spare":
        set_down(job.await_output(r"rank 1 goes on from nothing on (nid\d+)"))
    else:
        run("scontrol", "requeue", job.id)
    assert job.exit_status() == 0 and job.restarts() == 1
    assert re.findall(r"rank 1 goes on from (\w+)", job.output()) == ["nothing", "3"]
    assert sorted(re.findall(r"result (\S+)", job.output())) == [
        "".join(f"{rank}:{step}," for step in range(1, 6)) for rank in range(3)]
    assert on_disk(job)[0] == 5


def test_each_commit_is_flushed_in_the_allocations_last_minute(submit):
    job = submit_counter(submit, "-N 3 -w nid001 --time 1")
    eventually(lambda: on_disk(job)[0] == 3)
    assert run("squeue", "--noheader", "--jobs", job.id, "--format", "%T") == "RUNNING"


def test_a_connection_of_srun_that_breaks_costs_no_job(keepalive, submit, model):
    job = submit("-w nid00[1-4]", "job.sbatch", "--mpi", "three.toml", model, tasks=1)
    job.await_output("model: checkpoint")
    with cut_off("nid002"):
        power_off("nid002")
        job.await_output("model: runs from step [1-9]")
        time.sleep(10)  # until the probes have run out
    reboot("nid002")
    job.finish_model()
    assert job.restarts() == 0


def test_rank_0_reads_the_jobs_input_on_whichever_node_it_runs(submit):
    job = submit("-w nid002 --input three.toml", "job.sbatch", "--mpi", "one.toml",
                 *(program := ["sh", "-c", 'echo "$SLURMD_NODENAME read $(wc -l)"; sleep 600']),
                 tasks=1)
    job.await_output("nid002 read 3")
    more = submit("-w nid004", "add-nodes.sbatch", "--mpi", job.state(), *program, tasks=1)
    job.await_status(r"spares left +1")
    job.pset("drain", "nid002")
    more.await_output("nid004 read 3")


def test_what_a_rank_has_lost_is_in_the_status_that_slurm_gets(submit):
    job = submit("-w nid001", "job.sbatch", "--mpi", "one.toml", "--linger=1s", "sh", "-c",
                 "sleep 600 & exit", tasks=1)
    assert job.exit_status() == 74


def test_ranks_see_all_of_their_nodes_gpus(submit):
    job = submit("-w nid001 -N 1 --gpus-per-task 1", "job.sbatch", "--mpi", "one.toml", "sh", "-c",
                 "echo devices $CUDA_VISIBLE_DEVICES.", tasks=2)
    assert job.await_output(r"devices (.*)\.") == "0,1"


def test_a_hung_world_goes_on_from_memory_with_a_gpu_for_each_rank(submit):
    job = submit("-w nid00[1-3] -N 3 --gpus-per-task 1", "job.sbatch", "--mpi", "four.toml",
                 "--progress-limit=5s", "--keep=1M", "--gpus-per-rank=1", "--", "sh", "-c", """
        if [ "$PSET_KEPT" ]; then
            exec echo rank $PSET_WORLD_RANK has $(cat $PSET_KEEP/last/state) $CUDA_VISIBLE_DEVICES.
        fi
        echo state$PSET_WORLD_RANK >$PSET_KEEP/next/state
        pset keep 7 && exec sleep 600""", tasks=2)
    assert job.exit_status() == 0
    assert sorted(re.findall(r"rank (\d) has (\w+) (.*)\.", job.output())) == [
        (str(rank), f"state{rank}", str(rank % 2)) for rank in range(4)]
    assert "progress" in job.history()
    assert job.restarts() == 0
