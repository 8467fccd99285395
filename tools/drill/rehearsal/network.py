"""A network namespace for each machine. This process's own is the router between them.

They are routed, not bridged, because all namespaces share one small table of neighbours.
"""

from collections.abc import Iterable, Sequence
from pathlib import Path

from .system import SCRATCH, run

ROUTER = "10.0.0.1"
MACHINES = "10.1.0.0/16"


def address(machine: int) -> str:
    return f"10.1.{machine // 250}.{machine % 250 + 1}"


def namespace(machine: int) -> Path:
    return SCRATCH / "netns" / f"m{machine}"


def ip(lines: Iterable[str], *options: str) -> None:
    run("ip", *options, "-batch", "-", stdin="\n".join(lines) + "\n")


def start_router() -> None:
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    # Or the router would answer for a machine that is unplugged.
    ip([f"route add blackhole {MACHINES}"])


def plug_in(machine: int) -> None:
    """Gives the machine a new network stack, which knows none of its old connections."""
    name = namespace(machine).name
    remove_old = [f"link delete {name}", f"netns delete {name}"]
    ip([*(remove_old if namespace(machine).exists() else []),
        f"netns add {name}",
        f"link add {name} up type veth peer name eth0 netns {name}",
        f"address add {ROUTER} peer {address(machine)} dev {name}"])
    ip(["link set lo up",
        "link set eth0 up",
        f"address add {address(machine)} peer {ROUTER} dev eth0",
        f"route add default via {ROUTER}"], "-netns", name)


def unplug(machines: Iterable[int]) -> None:
    ip(f"link set {namespace(machine).name} down" for machine in machines)


def cut(number: int, machines: Sequence[int], one_way: str | None) -> None:
    """Drops every packet between these machines and the rest, until heal(number)."""
    side = "{ " + ", ".join(map(address, machines)) + " }"
    rules = {"in": f"ip saddr != {side} ip daddr {side} drop",
             "out": f"ip saddr {side} ip daddr != {side} drop"}
    chain = ["type filter hook forward priority 0",
             *([rules[one_way]] if one_way else rules.values())]
    run("nft", f"table ip cut{number} {{ chain forward {{ {'; '.join(chain)}; }}; }}")


def heal(number: int) -> None:
    run("nft", f"delete table ip cut{number}")
