"""What launched ranks find in their environment, and what they keep when /dev/shm is emptied."""

import json
import os
import resource
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
from by_hand import Job, host
from harness import BIN, PATIENCE_S

TWO_RANKS = '[[set]]\nname = "all"\nranks = "0-1"\n'
TELL = [sys.executable, "-c", "import json, os; print(json.dumps(dict(os.environ)))"]
OPEN_MPIS = ["open-mpi-4", "open-mpi-5"]


def environments(world):
    """Of the ranks of a job that runs TELL, in rank order."""
    assert world.status() == 0, world.errors.read_text()
    return sorted(map(json.loads, world.output.read_text().splitlines()),
                  key=lambda told: int(told["PSET_WORLD_RANK"]))


def test_every_managers_variables_give_the_ranks_own_place(start_world):
    expected = {
        "OMPI_COMM_WORLD_RANK PMI_RANK SLURM_PROCID PALS_RANKID": "012345",
        "OMPI_COMM_WORLD_SIZE PMI_SIZE SLURM_NTASKS SLURM_NPROCS": "666666",
        "OMPI_COMM_WORLD_LOCAL_RANK MPI_LOCALRANKID SLURM_LOCALID": "012301",
        "OMPI_COMM_WORLD_LOCAL_SIZE MPI_LOCALNRANKS": "444422",
        "SLURM_NODEID": "000011",
        "SLURM_NNODES": "222222",
        "SLURM_TASKS_PER_NODE": 6 * ["4,2"],
        "SLURM_GTIDS": 4 * ["0,1,2,3"] + 2 * ["4,5"],
        "SLURM_TASK_PID PMI_PORT PMIX_ID": 6 * [None]}
    stale = {name: "9" for names in expected for name in names.split()}
    told = environments(start_world("--slots", 4, program=TELL, env=os.environ | stale))
    for names, values in expected.items():
        for name in names.split():
            assert [one.get(name) for one in told] == list(values), name


def test_slurms_node_lists_name_the_worlds_hosts_in_their_order(make_cluster):
    cluster = make_cluster()
    names = ["SLURM_STEP_NODELIST", "SLURM_NODELIST", "SLURM_JOB_NODELIST"]
    job = Job(cluster, range(1, 6), **dict.fromkeys(names, "stale"))
    for node in job.nodes:
        job.start(node)
    layout = cluster.layout('[[set]]\nname = "all"\nranks = "3,0-2"\n')
    assert job.pset(1, "init", "--layout", layout).returncode == 0
    script = f"echo ${' $'.join(names)} >{cluster.folder}/told$PSET_WORLD_RANK"
    for launcher in [job.start_pset(node, "launch", "--slots=1", "--", "sh", "-c", script)
                     for node in job.nodes[:4]]:
        assert launcher.wait(PATIENCE_S) == 0
    assert (cluster.folder / "told2").read_text().split() == 3 * [host("[4,1-3]")]


def test_a_job_outside_slurm_does_not_pass_for_one_of_slurms(start_world):
    outside = {name: value for name, value in os.environ.items() if "SLURM" not in name}
    last = environments(start_world(program=TELL, env=outside))[-1]
    assert (last["OMPI_COMM_WORLD_RANK"], last["MPI_LOCALRANKID"]) == ("5", "1")
    assert not [name for name in last if "SLURM" in name]


def test_what_the_user_exports_reaches_every_program(start_world):
    exported = {"PMI_DEBUG": "1", "PMIX_INSTALL_PREFIX": "/nowhere", "model.case": "b",
                "BASH_FUNC_module%%": "() {  echo loaded\n}"}
    told = environments(start_world("--program", f"ocean={shlex.join(TELL)}", program=TELL,
                                    env=os.environ | exported))
    assert [{name: one.get(name) for name in exported} for one in told] == 6 * [exported]


@pytest.mark.parametrize("probe", OPEN_MPIS, indirect=True)
def test_a_job_that_a_rank_submits_gets_no_defaults_of_that_ranks_launcher(start_world, probe):
    inherited = environments(start_world(program=TELL))[0] | {"UCX_MEM_EVENTS": "n"}
    world = start_world(program=[probe, "."], env=inherited)
    settings = Path(f"/proc/{world.ranks()[0]['pid']}/environ").read_text()
    assert inherited["OMPI_MCA_mca_base_param_file_prefix"] not in settings
    assert "UCX_MEM_EVENTS=n\0" in settings
    world.finish()


def test_ranks_keep_the_users_limit_on_open_files(start_world):
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    world = start_world(script="ulimit -n",
                        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (512, hard)))
    assert world.status() == 0 and world.output.read_text().split() == 6 * ["512"]


@pytest.mark.parametrize("probe", OPEN_MPIS, indirect=True)
@pytest.mark.parametrize("file", [None, ".openmpi/mca-params.conf", "named.conf"])
def test_open_mpis_parameter_files_win_over_the_launchers_defaults(start_world, probe, file,
                                                                   tmp_path):
    settings = {"HOME": str(tmp_path)}
    (tmp_path / ".openmpi").mkdir()
    if file:
        (tmp_path / file).write_text("btl = self,tcp\n")
    if file == "named.conf":
        settings["OMPI_MCA_mca_base_param_files"] = str(tmp_path / file)
    world = start_world("--nodes", 1, layout=TWO_RANKS, program=[probe, "."],
                        env=os.environ | settings)
    maps = Path(f"/proc/{world.ranks(size=2)[0]['pid']}/maps").read_text().splitlines()
    segments = ["/pset-launch-" in line for line in maps
                if "vader_segment" in line or "sm_segment" in line]
    assert segments == ([] if file else [True, True])
    world.finish()


@pytest.mark.parametrize("probe", OPEN_MPIS, indirect=True)
def test_ranks_of_a_node_that_is_added_by_hand_reach_those_of_pset_run(make_cluster, probe):
    cluster = make_cluster().up(2, TWO_RANKS)
    (cluster.folder / "stop").touch()
    launchers = [cluster.start([BIN / "pset", "launch", "--dir", cluster.node(node), "--slots", 1,
                                *flags, probe, cluster.folder], stdin=subprocess.DEVNULL)
                 for node, flags in enumerate([["--supervised"], []])]
    assert [launcher.wait(2 * PATIENCE_S) for launcher in launchers] == [0, 0]


def test_a_preloaded_profiler_is_in_every_rank_and_in_no_helper(start_world, probe, compile_mpi):
    profiler = compile_mpi(probe.name, """#include <mpi.h>
        #include <stdio.h>
        int MPI_Finalize(void) { puts("profiled"); return PMPI_Finalize(); }""", "-shared", "-fPIC")
    world = start_world("--nodes", 2, layout=TWO_RANKS, script=f"exec {probe} .", env=os.environ | {
        "LD_PRELOAD": str(profiler), "ASAN_OPTIONS": "verify_asan_link_order=0"})
    world.ranks(size=2)
    launcher = world.launcher_pid(0)
    for helper in Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split():
        if Path(f"/proc/{helper}/comm").read_text() == "pset-pmix\n":
            assert str(profiler) not in Path(f"/proc/{helper}/maps").read_text()
    world.finish()
    assert world.output.read_text().count("profiled") == 2


@pytest.mark.parametrize("library", OPEN_MPIS)
def test_a_graph_that_may_be_reordered_is_made_in_silence(start_world, compile_mpi, library):
    program = compile_mpi(library, """#include <mpi.h>
        int main(void) {
          int rank, next, one = 1;
          MPI_Comm ring;
          MPI_Init(0, 0);
          MPI_Comm_rank(MPI_COMM_WORLD, &rank);
          next = (rank + 1) % 6;
          MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &rank, &one, &next, &one, MPI_INFO_NULL, 1,
                                &ring);
          return MPI_Finalize();
        }""")
    world = start_world(program=[program])
    assert world.status() == 0 and world.other_errors() + world.output.read_text() == ""


@pytest.fixture
def run_with_own_shm(make_cluster):
    """Runs a script as two ranks of one node, which can only see and empty its own /dev/shm."""
    private = ["unshare", "--map-root-user", "--mount", "sh", "-c",
               'mount -t tmpfs -o size=256m shm /dev/shm && exec "$@"', "sh"]
    if subprocess.run([*private, "true"]).returncode:
        pytest.skip("it takes a namespace in which /dev/shm can be mounted")

    def run(script, *flags):
        cluster = make_cluster()
        job = cluster.start(
            [*private, BIN / "pset", "run", "--mpi", "--nodes", 1, "--dir", cluster.dir,
             "--layout", cluster.layout(TWO_RANKS), *flags, "--", "sh", "-c", script],
            cwd=cluster.folder, env=os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}"},
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        output = job.communicate(timeout=PATIENCE_S)[0]
        return job.returncode, output
    return run


# Once the next world's folder has been made too.
LOG_OUT = """if [ $PSET_RESTARTS = 0 ]; then
    [ $PSET_WORLD_RANK = 0 ] || exec sleep 600
    until [ -e "${PSET_WORLD_FILE%/*}/../2" ]; do sleep 0.05; done
    rm -rf /dev/shm/* 2>/dev/null
"""


def test_a_world_commits_and_restarts_after_shm_is_emptied(run_with_own_shm, probe):
    status, output = run_with_own_shm(f"""cp $PSET_WORLD_FILE world$PSET_WORLD_RANK
        {LOG_OUT}
            PSET_WORLD_FILE=gone pset checkpoint 7
            until cmp -s $PSET_WORLD_FILE world0; do sleep 0.05; done
            touch stop; kill -KILL $$
        fi
        [ $PSET_RESTARTS,$PSET_CHECKPOINT = 1,7 ] && exec {probe} .""")
    assert status == 0 and output.count('"sum": 1') == 2, output


def test_an_emptied_shm_excuses_the_failure_of_that_world_only(run_with_own_shm):
    status, output = run_with_own_shm(f"{LOG_OUT} exit 3; fi; exit 4", "--retry-for", 0)
    assert status == 4 and output.count("restarting") == 1 and "/dev/shm" in output, output


def test_a_world_of_another_job_commits_nothing(start_world):
    earlier = environments(start_world(program=TELL))[0]
    world = start_world()
    world.ranks()
    for env, status, words in ((earlier, 2, "PSET_JOB_ID names another"),
                               (earlier | {"PSET_JOB_ID": ""}, 1, "another job")):
        late = subprocess.run([BIN / "pset", "checkpoint", "--dir", world.cluster.node(0), "5"],
                              env=env, capture_output=True, text=True, timeout=PATIENCE_S)
        assert late.returncode == status and words in late.stderr
    world.finish()
