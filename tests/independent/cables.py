"""Cuts and losses of carrier between loopback addresses. Use them only in a private network."""
import subprocess
from pathlib import Path
from typing import Iterable

GATEWAY = "192.0.2.1"
SETTINGS = Path("/proc/sys/net/ipv4/conf")


def ip(*lines: str) -> str:
    return subprocess.check_output(["ip", "-batch", "-"], input="\n".join(lines), text=True)


def drop_packets(links: Iterable[tuple[Iterable[str], Iterable[str]]], percent: int = 100) -> None:
    """Of any protocol, from each pair's first addresses to its second. Replaces the last drops."""
    chance = f"numgen random mod 100 < {percent} " if percent < 100 else ""
    rules = "".join(f"ip saddr {{ {', '.join(senders)} }} "
                    f"ip daddr {{ {', '.join(receivers)} }} {chance}drop\n"
                    for senders, receivers in links)
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=(
        "table ip cuts\ndelete table ip cuts\ntable ip cuts {\nchain input {\n"
        f"type filter hook input priority 0\n{rules}}}\n}}\n"))


class Cable:
    """A node's packets leave by one end of a veth pair, after a real ARP request, and come back in
    by the other."""

    def __init__(self, number: int, address: str, gateway: bool = False) -> None:
        self.name, self._port, table = f"cable{number}", f"port{number}", 1000 + number
        if ip("rule list priority 0"):  # the rule for local addresses must come after the cables'
            ip("rule add priority 2 lookup local", "rule delete priority 0")
        ip(f"link add {self.name} up mtu 65535 type veth peer name {self._port} mtu 65535",
           f"link set {self._port} up")
        for name, value in (("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")):
            for device in ("all", self.name, self._port):
                (SETTINGS / device / name).write_text(value)
        hop = f"via {GATEWAY} onlink" if gateway else ""
        ip(f"route add 127.0.0.0/8 dev {self.name} table {table} {hop}")
        if gateway:  # only now, since Linux takes no local address as a new route's gateway
            ip(f"address add {GATEWAY} dev {self._port}")
        ip(f"rule add priority 1 from {address} iif lo lookup {table}")  # once the gateway answers

    def set_carrier(self, on: bool) -> None:
        """Packets to the node still arrive, so cut those too. Linux can take seconds to act on the
        change, unless it is asked about the link."""
        ip(f"link set {self._port} {'up' if on else 'down'}", f"link show {self.name}")
