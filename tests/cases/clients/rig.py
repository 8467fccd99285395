"""Runs a test of the real programs in private namespaces and a fresh folder. Run as root from a
built checkout's root. KEEP=1 keeps the folder."""
import glob
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

ROOT = os.getcwd()
CONTROL = "control" in sys.argv[1:]
MPI5 = ROOT + "/.deps/mpi"
MPICC = {"mpich": "mpicc.mpich", "ompi4": "mpicc.openmpi", "ompi5": MPI5 + "/bin/mpicc"}
LIBPSET = f"-I{ROOT}/include -L{ROOT}/build/lib -Wl,-rpath,{ROOT}/build/lib -lpset -pthread"
T0 = time.monotonic()


class RigError(Exception):
    pass


def say(*words):
    print(f"[{time.monotonic() - T0:6.1f}]", *words, flush=True)


def main(test, limit=170):
    """`test()` returns (right, verdict)."""
    if "RIG_FOLDER" not in os.environ:
        folder = tempfile.mkdtemp(prefix="pset-find.")
        env = {
            k: v
            for k, v in os.environ.items()
            if not k.startswith(("PSET_", "SLURM", "OMPI_", "OMP_", "TMPDIR"))
        }
        env.update(
            RIG_FOLDER=folder,
            HOME=folder,
            TMPDIR=folder,
            PYTHONDONTWRITEBYTECODE="1",
            OMPI_CC="gcc",
            OMPI_FC="gfortran",
            OMPI_ALLOW_RUN_AS_ROOT="1",
            OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1",
            OMPI_MCA_mpi_yield_when_idle="1",
            PYTHONPATH=ROOT + "/bindings/python",
            PSET_LIBRARY=ROOT + "/build/lib/libpset.so",
            PATH=f"{ROOT}/build/bin:/usr/sbin:" + env["PATH"],
        )
        try:
            code = subprocess.call(
                [
                    "unshare",
                    "--net",
                    "--pid",
                    "--mount",
                    "--uts",
                    "--ipc",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    "bash",
                    "-c",
                    '"$@"; exit $?',
                    "rig",
                    sys.executable,
                    *sys.argv,
                ],
                env=env,
            )
        finally:
            (
                print("kept", folder, file=sys.stderr)
                if os.environ.get("KEEP")
                else shutil.rmtree(folder, ignore_errors=True)
            )
        sys.exit({10: 0, 11: 1}.get(code, 2))
    signal.signal(
        signal.SIGALRM, lambda *_: (print("RIG FAILED: out of time", flush=True), os._exit(2))
    )
    signal.alarm(limit)
    try:
        os.chdir(os.environ["RIG_FOLDER"])
        write("nsswitch.conf", "passwd: files\ngroup: files\nhosts: files\n")
        write("etc-hosts", "127.0.0.1 localhost login\n")
        must(
            "ip link set lo up && hostname login && mount -t tmpfs shm /dev/shm && "
            "mount --bind nsswitch.conf /etc/nsswitch.conf && mount --bind etc-hosts /etc/hosts"
        )
        right, verdict = test()
        print(("RIGHT: " if right else "BUG: ") + verdict, flush=True)
        os._exit(10 if right else 11)
    except BaseException as error:
        traceback.print_exc()
        print("RIG FAILED:", str(error).replace("\n", " "), flush=True)
        os._exit(2)


def within(seconds, holds, every=0.05):
    end = time.monotonic() + seconds
    while not (found := holds()) and time.monotonic() < end:
        time.sleep(every)
    return found


def need(seconds, holds, what):
    if not (found := within(seconds, holds)):
        raise RigError("waited in vain for " + what + ": " + read("out")[-800:])
    return found


def write(path, text, mode=0o644):
    with open(path, "w") as file:
        file.write(text)
    os.chmod(path, mode)


def read(pattern):
    return "".join(open(path, errors="replace").read() for path in sorted(glob.glob(pattern)))


def start(command, log="out"):
    return subprocess.Popen(
        ["bash", "-c", "exec " + command],
        stdin=subprocess.DEVNULL,
        stdout=open(log, "a"),
        stderr=subprocess.STDOUT,
    )


def finish(child, limit):
    """Its status, or None if it still runs after the limit."""
    within(limit, lambda: child.poll() is not None)
    return child.poll()


def shell(command, limit=60):
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        status = finish(
            subprocess.Popen(
                ["bash", "-c", command], stdout=output, stderr=output, stdin=subprocess.DEVNULL
            ),
            limit,
        )
        output.seek(0)
        return status, output.read()


def must(command, limit=60):
    status, output = shell(command, limit)
    if status != 0:
        raise RigError(f"{command[:200]}: {status}: {output[-1500:]}")
    return output


def build(source, name="model", compiler="gcc", flags=LIBPSET):
    write(name + ".c", source)
    must(f"{compiler} -O1 -g {name}.c -o {name} {flags}")


def build_with_mpi_library(source, name="model"):
    write(name + ".c", source)
    must(
        f"gcc -O1 -g -c {name}.c -I{ROOT}/include -I{ROOT}/bindings/mpi/include -I{MPI5}/include &&"
        f" g++ {name}.o -o {name} {ROOT}/build/lib/libpset_mpi.a"
        f" {LIBPSET} -Wl,--allow-shlib-undefined -L{MPI5}/lib -Wl,-rpath,{MPI5}/lib -lmpi -lpmix"
        " -lopen-pal -ldl"
    )


def layout(ranks, more=""):
    write("layout.toml", f'{more}[[set]]\nname = "world"\nranks = "0-{ranks - 1}"\n')


def lose(node):
    """Kills the daemon and the launcher of a node of `pset run --dir job`."""
    for name in ("pid", "launcher.pid"):
        os.kill(int(read(f"job/node{node}/{name}")), signal.SIGKILL)


def show(text, most=25):
    lines = text.splitlines()
    if len(lines) > most:
        lines = lines[:most // 2] + ["..."] + lines[-most // 2:]
    print(*("  " + line[:240] for line in lines), sep="\n", flush=True)
