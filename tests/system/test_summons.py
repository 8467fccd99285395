"""The daemon wakes the library's thread before the shared memory is overrun, and only then."""

import select
import socket

from harness import PATIENCE_S


def test_only_a_long_stretch_of_entries_wakes_a_process_that_computes(cluster):
    with socket.socket(socket.AF_UNIX) as process:
        process.settimeout(PATIENCE_S)
        process.connect(str(cluster.node(0) / "client.sock"))
        assert process.recv(100)  # the greeting
        cluster.json("publish", "create", "small", "none", node=0)
        assert not select.select([process], [], [], 0)[0]
        cluster.json("publish", *(word for number in range(4000)
                                  for word in ("create", f"large-{number:035}", "none")), node=0)
        assert process.recv(100) == b"\0"
