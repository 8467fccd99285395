"""pset hosts"""

import json
import shutil

import pytest
from by_hand import Job
from harness import PATIENCE_S, ROOT, run_pset

RACK_FILE = "\ufeff# the site\r\nnid[001-002]  a\r\n\r\nnid003,nid[004-900]\tb # new\r\n"
TOPOLOGY_CONF = """switchname=a nodes=nid[001-002]
SwitchName=b Nodes=nid[003-900]
SwitchName=top Switches=a,b
"""
SCONTROL = """SwitchName=top Level=1 LinkSpeed=1 Nodes=nid[001-900] Switches=a,b
SwitchName=a Level=0 LinkSpeed=1 Nodes=nid[001-002]
SwitchName=b Level=0 LinkSpeed=1 Nodes=nid[003-900]
"""
BLOCKS = "BlockName=a Nodes=nid[001-002]\nBlockName=b Nodes=nid[003-900]\nBlockSizes=2\n"
AGGREGATED = "AggregatedBlock=a,b BlockIndex=2 Nodes=nid[001-900] BlockSize=4\n" + BLOCKS
RINGS = "RingName=a Nodes=nid[001-002] RingSize=2\nTorusName=b Dims=2x2x1 Nodes=nid[003-006]\n"
CONTINUED = 'SwitchName=a \\\n  Nodes="nid[001-002]"\nSwitchName=b Nodes=nid003,\\\nnid004\n'


def hosts(*arguments, racks):
    return run_pset("hosts", *arguments, "--racks", "/dev/stdin", input=racks)


@pytest.mark.parametrize("racks", [RACK_FILE, TOPOLOGY_CONF, SCONTROL, BLOCKS, AGGREGATED, RINGS,
                                   CONTINUED])
def test_racks_come_from_a_file_or_from_slurm(racks):
    result = hosts("nid[002-003],nid001:7000", racks=racks)
    assert (result.stdout, result.stderr) == ("nid002 a\nnid003 b\nnid001:7000 a\n", "")


def test_an_include_is_read_from_beside_its_file(tmp_path):
    (tmp_path / "topology.conf").write_text("Include leaves.conf\n")
    (tmp_path / "leaves.conf").write_text(TOPOLOGY_CONF)
    assert run_pset("hosts", "nid001", "--racks", tmp_path / "topology.conf").stdout == "nid001 a\n"


def test_a_topology_of_an_unknown_kind_gives_no_racks():
    result = hosts("nid001", racks="CubeName=c Nodes=nid[001-008]\n")
    assert (result.returncode, result.stdout) == (0, "nid001\n")
    assert "no rack for 1 of 1 hosts" in result.stderr


@pytest.mark.parametrize("addresses", [
    "n[1-2] 127.0.0.[5-6]\n",
    "ClusterName=c\nNodeName=DEFAULT CPUs=4\nNodeName=n[1-2] NodeAddr=127.0.0.[5-6]\n",
    "NodeName=n1 Arch=x86_64 NodeAddr=127.0.0.5 NodeHostName=x OS=Linux 6.1 #1 SMP\n"
    "NodeName=n2 NodeHostName=127.0.0.6\n"])
def test_addresses_come_from_a_file_or_from_slurm(addresses):
    result = run_pset("hosts", "n[1-2],localhost", "--addresses", "/dev/stdin", "--resolve",
                      input=addresses)
    assert result.stdout == (
        "n1 address=127.0.0.5\nn2 address=127.0.0.6\nlocalhost address=127.0.0.1\n")


def test_a_launchers_host_file_gives_each_host_once():
    result = run_pset("hosts", "--file", "/dev/stdin", input="n1 slots=2\nn1\nn2:16\n")
    assert result.stdout == "n1\nn2\n"


def test_a_rack_whose_name_is_a_number_is_written_so_that_it_is_read_again():
    assert run_pset("hosts", "--file", "/dev/stdin", input="n1 rack=4\n").stdout == "n1 rack=4\n"


@pytest.mark.parametrize("rack", ["row1//a", "slots=2", "address=n2", "row[1"])
def test_a_rack_that_a_hosts_file_would_misread_is_refused(rack):
    result = hosts("n1", racks=f"n1 {rack}\n")
    assert result.returncode == 2 and "can't be a rack's name" in result.stderr


def test_a_host_with_no_rack_is_kept_and_reported():
    result = hosts("nid001,login", "--json", racks=RACK_FILE)
    assert json.loads(result.stdout)["hosts"] == [
        {"host": "nid001", "rack": "a"}, {"host": "login", "rack": None}]
    assert "no rack for 1 of 2 hosts" in result.stderr


@pytest.mark.parametrize("names, racks, complaint", [
    ("nid001", "\nnid001\n", "/dev/stdin:2: expected HOSTS RACK"),
    ("nid001", "nid[1 a\n", "brackets do not match"),
    ("nid001", "\nInclude /no/such/file\n", "/dev/stdin:2: can't read /no/such/file"),
    ("", "", "names no host"),
])
def test_bad_input_is_named(names, racks, complaint):
    result = hosts(names, racks=racks)
    assert (result.returncode, result.stdout) == (2, "")
    assert complaint in result.stderr


@pytest.mark.parametrize("text", ['"n1"\n', "n1;a\n", "n1\n\ufeffn2\n"])
def test_what_a_spreadsheet_adds_is_no_part_of_a_name(text):
    result = run_pset("hosts", "--file", "/dev/stdin", input=text)
    assert result.returncode == 2 and "is not a host's name" in result.stderr


def test_no_line_of_addresses_is_passed_over_in_silence():
    def with_addresses(text):
        return run_pset("hosts", "n1.site", "--addresses", "/dev/stdin", input=text)

    assert with_addresses("N1 127.0.0.5\n").stdout == "n1.site address=127.0.0.5\n"
    assert "for any of these hosts" in with_addresses("127.0.0.5 n1\n").stderr
    twice = with_addresses("n1 127.0.0.5\nn1 127.0.0.6\n")
    assert twice.returncode == 2 and ":2: n1 has the address 127.0.0.5" in twice.stderr


def test_only_a_job_that_began_with_such_a_name_may_keep_it(make_cluster):
    """The log is by psetd at commit 7c1086e. It must never be remade."""
    job = Job(make_cluster(), [1], PSET_JOB="run7")
    job.hosts = "127.0.1.1\n127.0.1.2\n\ufeff127.0.1.3\n"
    assert job.spawn(1, listen="127.0.1.1").wait(PATIENCE_S) == 2
    assert "is not a host's name" in job.messages(1)
    job.dir(1).mkdir(0o700)
    shutil.copy(ROOT / "tests/system/format_6_joined_hosts_log.bin", job.dir(1) / "log")
    job.start(1, listen="127.0.1.1")
    assert job.status(1)["job"] == "3b516c8b8d297d9d"


def test_no_node_is_looked_for_under_such_a_name(make_cluster):
    job = Job(make_cluster(), [1])
    assert job.spawn(1, "--via", "127.0.1.1;").wait(PATIENCE_S) == 2
    assert "is not a host's name" in job.messages(1)


def test_a_rack_with_an_equals_sign_is_printed_as_it_can_be_read():
    line = "n1 rack=a=b\n"
    assert run_pset("hosts", "--file", "/dev/stdin", input=line).stdout == line
