"""Packet loss for all systems alike, in a network that only this run uses."""
import ctypes
import os

from .children import output_of
from .errors import BadInput

CLONE_NEWNET = 0x40000000
PARTS = 1_000_000


class PacketLoss:
    def __init__(self, percent: float) -> None:
        """Moves this process to a new network, unless `percent` is 0. Open no socket before."""
        self._parts = round(PARTS * percent / 100)
        if not self._parts:
            return
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
            raise BadInput("--loss needs root, for a network namespace: "
                           + os.strerror(ctypes.get_errno()))
        output_of(["ip", "link", "set", "lo", "up"])
        # On the way in, since TCP learns at once of a packet that is dropped on its way out.
        output_of(["nft", "add table ip bench; "
                   "add chain ip bench loss { type filter hook input priority 0; }"])

    def begin(self) -> None:
        self._set_rules(f"add rule ip bench loss numgen random mod {PARTS} < {self._parts} drop")

    def end(self) -> None:
        self._set_rules("")

    def _set_rules(self, rules: str) -> None:
        if self._parts:
            output_of(["nft", f"flush chain ip bench loss; {rules}"])
