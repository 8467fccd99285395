"""Finds the programs that a run needs, and installs Debian's peers if they are missing."""
import os
import shutil
import subprocess
import sys
from pathlib import Path

from .errors import BadInput
from .options import Options

ZOOKEEPER_JAR = Path("/usr/share/java/zookeeper.jar")
NETTY_CODEC_JAR = Path("/usr/share/java/netty-codec.jar")  # which that jar's manifest leaves out
UNPACKED = Path(__file__).resolve().parents[2] / "build/peers"
APT = ["apt-get", "-qq", "-o", "DPkg::Lock::Timeout=300"]


def run(command: list[str], as_root: bool = False) -> None:
    if as_root:
        command = ["sudo"] * (os.geteuid() != 0) + ["env", "DEBIAN_FRONTEND=noninteractive",
                                                    *command]
    UNPACKED.mkdir(parents=True, exist_ok=True)
    if subprocess.run(command, cwd=UNPACKED, stdout=sys.stderr, check=False).returncode:
        raise BadInput(f"cannot get the peers, since this failed: {' '.join(command)}")


def debian_etcd() -> str:
    """Installing the package would start a service, so it is only unpacked."""
    program = shutil.which("etcd") or UNPACKED / "usr/bin/etcd"
    if not Path(program).exists():
        print("bench: unpacking etcd-server", file=sys.stderr)
        run([*APT, "update"], as_root=True)
        run([*APT, "download", "etcd-server"])
        run(["dpkg", "--extract", str(max(UNPACKED.glob("etcd-server_*.deb"))), "."])
    return str(program)


def debian_zookeeper() -> str:
    """The service is in another package, zookeeperd."""
    if not (ZOOKEEPER_JAR.exists() and shutil.which("java")):
        print("bench: installing zookeeper", file=sys.stderr)
        run([*APT, "update"], as_root=True)
        run([*APT, "install", "--no-install-recommends", "zookeeper"], as_root=True)
    return f"{ZOOKEEPER_JAR}:{NETTY_CODEC_JAR}"


def find_programs(options: Options) -> None:
    """Fills in the options that name them."""
    needed = [str(options.bin / "pset-bench-agent")]
    if "pset" in options.systems:
        needed += [str(options.bin / "psetd"), str(options.bin / "pset")]
    if options.baseline:
        needed += [str(options.baseline / name) for name in ("psetd", "pset", "pset-bench-agent")]
    if "floor" in options.systems:
        needed.append(str(options.bin / "bench-floor"))
    if "etcd" in options.systems:
        options.etcd = options.etcd or debian_etcd()
        needed.append(options.etcd)
    if "zookeeper" in options.systems:
        options.zookeeper_classpath = options.zookeeper_classpath or debian_zookeeper()
        needed.append("java")
    for program in needed:
        if not shutil.which(program):
            raise BadInput(f"there is no program {program}")
