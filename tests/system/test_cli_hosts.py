"""pset hosts"""

import json

import pytest
from harness import run_pset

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


def hosts(*arguments, racks):
    return run_pset("hosts", *arguments, "--racks", "/dev/stdin", input=racks)


@pytest.mark.parametrize("racks", [RACK_FILE, TOPOLOGY_CONF, SCONTROL, BLOCKS])
def test_racks_come_from_a_file_or_from_slurm(racks):
    result = hosts("nid[002-003],nid001:7000", racks=racks)
    assert (result.stdout, result.stderr) == ("nid002 a\nnid003 b\nnid001:7000 a\n", "")


def test_a_host_with_no_rack_is_kept_and_reported():
    result = hosts("nid001,login", "--json", racks=RACK_FILE)
    assert json.loads(result.stdout)["hosts"] == [
        {"host": "nid001", "rack": "a"}, {"host": "login", "rack": None}]
    assert "no rack for 1 of 2 hosts" in result.stderr


@pytest.mark.parametrize("names, racks, complaint", [
    ("nid001", "\nnid001\n", "/dev/stdin:2: expected HOSTS RACK"),
    ("nid001", "nid[1 a\n", "brackets do not match"),
    ("nid001", "NodeName=x Nodes=nid001\n", "/dev/stdin:1: expected SwitchName="),
    ("", "", "names no host"),
])
def test_bad_input_is_named(names, racks, complaint):
    result = hosts(names, racks=racks)
    assert (result.returncode, result.stdout) == (2, "")
    assert complaint in result.stderr
