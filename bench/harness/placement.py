"""Which machine runs what, and at which address."""
import os
from typing import NamedTuple

from .options import DAEMON_PORTS, SERVERS, Options

NODES_PER_RACK = 13


class Endpoint(NamedTuple):
    ip: str
    port: int

    def __str__(self) -> str:
        return f"{self.ip}:{self.port}"


class Placement:
    def __init__(self, options: Options) -> None:
        self._options = options
        # On one machine each run has its own block of loopback addresses, so runs can overlap.
        self._block = f"127.{128 + os.getpid() % 127}"
        self._machines = options.machines or [f"{self._block}.0.1"]

    def hub(self) -> Endpoint:
        return Endpoint(self._machines[0], self._options.port)

    def server(self, number: int, service: int = 0) -> Endpoint:
        """A peer's server has three ports: service 0 is for clients."""
        machine = self._machines[self._machine_of_server(number)]
        return Endpoint(machine, self._options.port + 1 + 3 * number + service)

    def daemon(self, node: int) -> Endpoint:
        port = self._options.port + DAEMON_PORTS
        if not self._options.machines:
            return Endpoint(f"{self._block}.{1 + node // 250}.{1 + node % 250}", port)
        machine = self._machine_of_node(node)
        return Endpoint(self._machines[machine], port + node - self._nodes_of(machine)[0])

    def rack(self, node: int) -> int:
        return self._machine_of_node(node) if self._options.machines else node // NODES_PER_RACK

    def own_nodes(self) -> range:
        return self._nodes_of(self._options.index)

    def own_servers(self) -> list[int]:
        return [n for n in range(SERVERS) if self._machine_of_server(n) == self._options.index]

    def _machine_of_server(self, number: int) -> int:
        return (number + 1) % len(self._machines)  # machine 0 is busy enough as the hub

    def _machine_of_node(self, node: int) -> int:
        return node * len(self._machines) // self._options.nodes

    def _nodes_of(self, machine: int) -> range:
        first, end = (-(-m * self._options.nodes // len(self._machines))
                      for m in (machine, machine + 1))
        return range(first, end)
