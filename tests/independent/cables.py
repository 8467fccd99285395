"""Cuts and losses of carrier between local addresses. Use them only in a private network."""
import ctypes
import functools
import socket
import struct
import subprocess
from pathlib import Path
from typing import Iterable

GATEWAY = "192.0.2.1"
SETTINGS = Path("/proc/sys/net/ipv4/conf")
RTM_GETLINK, RTM_SETLINK, NLM_F_REQUEST_ACK, NLMSG_ERROR, IFF_UP = 18, 19, 5, 2, 1


def ip(*lines: str) -> str:
    return subprocess.check_output(["ip", "-batch", "-"], input="\n".join(lines), text=True)


@functools.cache
def _nftables():
    library = ctypes.CDLL("libnftables.so.1")
    library.nft_ctx_new.restype = ctypes.c_void_p
    return functools.partial(library.nft_run_cmd_from_buffer,
                             ctypes.c_void_p(library.nft_ctx_new(0)))


def nft(script: str) -> None:
    """Starts no program, since on busy cores that would lengthen a short outage."""
    if _nftables()(script.encode()) != 0:
        raise OSError(f"nftables refused: {script}")


def _tell_link(kind: int, name: str, flags: int = 0, changed: int = 0) -> None:
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE) as kernel:
        kernel.send(struct.pack("IHH8x4xiII", 32, kind, NLM_F_REQUEST_ACK,
                                socket.if_nametoindex(name), flags, changed))
        answer, error = struct.unpack_from("4xH10xi", kernel.recv(1 << 16))
    if answer == NLMSG_ERROR and error != 0:
        raise OSError(-error, f"the kernel refused a request about {name}")


def drop_packets(links: Iterable[tuple[Iterable[str], Iterable[str]]], percent: int = 100) -> None:
    """Of any protocol, from each pair's first addresses to its second. Replaces the last drops."""
    chance = f"numgen random mod 100 < {percent} " if percent < 100 else ""
    rules = "".join(f"ip saddr {{ {', '.join(senders)} }} "
                    f"ip daddr {{ {', '.join(receivers)} }} {chance}drop\n"
                    for senders, receivers in links)
    nft("table ip cuts\ndelete table ip cuts\ntable ip cuts {\nchain input {\n"
        f"type filter hook input priority 0\n{rules}}}\n}}\n")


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
        ip(f"route add {address.split('.')[0]}.0.0.0/8 dev {self.name} table {table} {hop}")
        if gateway:  # only now, since Linux takes no local address as a new route's gateway
            ip(f"address add {GATEWAY} dev {self._port}")
        ip(f"rule add priority 1 from {address} iif lo lookup {table}")  # once the gateway answers

    def set_carrier(self, on: bool) -> None:
        """Packets to the node still arrive, so cut those too. Linux can take seconds to act on the
        change, unless it is asked about the link."""
        _tell_link(RTM_SETLINK, self._port, IFF_UP if on else 0, IFF_UP)
        _tell_link(RTM_GETLINK, self.name)

    def arp_requests(self) -> list[str]:
        """A line for each neighbour that has been asked for, and has not answered yet."""
        return ip(f"neighbour show dev {self.name} nud incomplete").splitlines()
