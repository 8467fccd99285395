"""Real daemons and launchers on pretend nodes, each with its own network, host name, /dev/shm and
process ids. All of it is inside private namespaces. Run as root from a built checkout's root.
KEEP=1 keeps the folder. The cases on Slurm need munge, slurmd and slurmctld."""
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

ROOT = os.getcwd()
WORDS = sys.argv[1:]
CONTROL = "control" in WORDS
MPIS = {"mpich": "mpicc.mpich", "ompi4": "mpicc.openmpi", "ompi5": ROOT + "/.deps/mpi/bin/mpicc"}
LIBPSET = f"-I{ROOT}/include -L{ROOT}/build/lib -Wl,-rpath,{ROOT}/build/lib -lpset"
T0 = time.monotonic()

# counter LAST [PAUSE [SEED]]: a rank that seals "SEED STEP" after each step, and waits for the commit.
# It works on until the file `stop` exists if LAST is 0, and rests while the file `rest` exists.
COUNTER = r"""#!/bin/bash
set -e
seed=${3:-x} step=0
[[ ! $PSET_KEPT ]] || read -r seed step <"$PSET_KEEP/last/state"
echo "$PSET_SET rank $PSET_WORLD_RANK starts from $step with seed $seed"
while (($1 == 0 || step < $1)) && [[ ! -e stop ]]; do
  sleep "${2:-0.2}"
  [[ ! -e rest ]] || continue
  step=$((step + 1))
  echo "$seed $step" >"$PSET_KEEP/next/state"
  if pset keep $step --wait memory; then echo $step >>"confirmed.$PSET_SET.$PSET_WORLD_RANK"; fi
done
echo "$PSET_SET rank $PSET_WORLD_RANK ends at $step with seed $seed"
"""


class RigError(Exception):
    pass


def say(*words):
    print(f"[{time.monotonic() - T0:6.1f}]", *words, flush=True)


def main(test, limit=160):
    """`test()` runs in a fresh folder, and returns (right, verdict)."""
    if "RIG_FOLDER" not in os.environ:
        folder = tempfile.mkdtemp(prefix="pset-find.")
        env = {
            k: v
            for k, v in os.environ.items()
            if not k.startswith(("PSET_", "SLURM", "OMPI_", "OMP_", "TMPDIR", "PYENV"))
        }
        env.update(
            RIG_FOLDER=folder,
            HOME=folder,
            PYTHONDONTWRITEBYTECODE="1",
            OMPI_CC="gcc",
            OMPI_ALLOW_RUN_AS_ROOT="1",
            OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1",
            OMPI_MCA_mpi_yield_when_idle="1",
            PATH=f"{ROOT}/build/bin:/usr/sbin:/usr/bin:/sbin:/bin",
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
                    sys.executable,
                    "-B",
                    *sys.argv,
                ],
                env=env,
                stdin=subprocess.DEVNULL,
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
        write(
            "etc-hosts",
            "127.0.0.1 localhost\n10.1.0.254 login\n"
            + "".join(f"10.1.0.{n + 1} node{n}\n" for n in range(20)),
        )
        write("counter", COUNTER, 0o755)
        must(
            "ip link set lo up && mount -t tmpfs shm /dev/shm && mount --bind nsswitch.conf"
            " /etc/nsswitch.conf && mount --bind etc-hosts /etc/hosts && hostname localhost"
        )
        right, verdict = test()
        print(("RIGHT: " if right else "BUG: ") + verdict, flush=True)
        os._exit(10 if right else 11)
    except BaseException as error:
        traceback.print_exc()
        show("out.*")
        print("RIG FAILED:", str(error).replace("\n", " "), flush=True)
        os._exit(2)


def within(seconds, holds, every=0.1):
    end = time.monotonic() + seconds
    while not (found := holds()) and time.monotonic() < end:
        time.sleep(every)
    return found


def need(seconds, holds, what, every=0.1):
    if not (found := within(seconds, holds, every)):
        raise RigError("waited in vain for " + what)
    return found


def write(path, text="", mode=0o644):
    with open(path, "w") as file:
        file.write(text)
    os.chmod(path, mode)


def read(pattern):
    return "".join(open(path, errors="replace").read() for path in sorted(glob.glob(pattern)))


def show(files, pattern="", most=8):
    for path in sorted(glob.glob(files)):
        for line in [line for line in read(path).splitlines() if re.search(pattern, line)][-most:]:
            print(f"  {path}: {line[:250]}", flush=True)


def start(command, log, prefix=()):
    return subprocess.Popen(
        [*prefix, "bash", "-c", command],
        stdin=subprocess.DEVNULL,
        stdout=open(log, "a"),
        stderr=subprocess.STDOUT,
    )


def shell(command, limit=40, prefix=()):
    """Returns the status, or None if it ran past the limit, and the output."""
    with tempfile.TemporaryFile("a+", errors="replace") as output:
        child = subprocess.Popen(
            [*prefix, "bash", "-c", command], stdout=output, stderr=output, stdin=subprocess.DEVNULL
        )
        within(limit, lambda: child.poll() is not None, 0.01)
        output.seek(0)
        return child.poll(), output.read()


def must(command, **more):
    status, output = shell(command, **more)
    if status != 0:
        raise RigError(f"{command[:200]}: {status}: {output[-600:]}")
    return output


def run(words, limit=60, before=""):
    """`pset run` with layout.toml. Shows the output's end, and returns the status and the
    output."""
    status, output = shell(f"{before}pset run --layout layout.toml {words}", limit)
    print(
        *("  " + line[:250] for line in output.splitlines()[-8:]),
        f"  status {status}",
        sep="\n",
        flush=True,
    )
    return status, output


def chosen(names, default):
    """The one of these names that the arguments give."""
    return next((word for word in WORDS if word in names), default)


def build(source, compiler="gcc", name="model"):
    write(
        name + ".c",
        "".join(f"#include <{h}.h>\n" for h in "stdio stdlib string unistd signal pset".split())
        + source,
    )
    must(f"{MPIS.get(compiler, compiler)} -w {name}.c -o {name} -pthread {LIBPSET}")


def build_with_mpi_library(source, name="model"):
    lib, ompi = os.path.realpath(ROOT + "/build/lib"), os.path.realpath(ROOT + "/.deps/mpi")
    write(
        name + ".c",
        "".join(f"#include <{h}.h>\n" for h in "stdio stdlib string unistd signal pset_mpi".split())
        + source,
    )
    must(
        f"cc -w -c {name}.c -I{ROOT}/include -I{ROOT}/bindings/mpi/include -I{ompi}/include && c++"
        f" {name}.o -o {name} -pthread -Wl,--allow-shlib-undefined -Wl,-rpath,{lib}:{ompi}/lib"
        f" {lib}/libpset_mpi.a -L{lib} -lpset {ompi}/lib/libmpi.so {ompi}/lib/libpmix.so"
        f" {ompi}/lib/libopen-pal.so -ldl"
    )


def layout(ranks, more=""):
    write("layout.toml", f'{more}[[set]]\nname = "world"\nranks = "0-{ranks - 1}"\n')


def confirmed(world="world"):
    """The highest checkpoint whose wait for memory has succeeded in a counter."""
    return max(map(int, read(f"confirmed.{world}.*").split()), default=0)


def starts(text, world="world"):
    return [int(step) for step in re.findall(rf"{world} rank 0 starts from (\d+)", text)]


def slurm_grace():
    """The flag that the Slurm script gives each launcher."""
    found = re.search(r"become launch .*(--grace \S+)", read(ROOT + "/examples/slurm/job.sbatch"))
    return found[1] if found else ""


class Cluster:
    """Node i is `node<i>`, with 10.1.0.<i+1> on `mgmt`, and 10.2.0.<i+1> on `fast` if there are two
    networks."""

    made = 0

    def __init__(self, count, nets=("mgmt",), shm="256m"):
        Cluster.made += 1
        self.id, self.count, self.nets, self.shm = Cluster.made, count, nets, shm
        self.inits, self.holders, self.launchers, self.daemons, self.boots = {}, {}, {}, {}, {}
        self.name = must("pset name find").strip()
        must("rm -rf out.* psetd.* dir*")
        for net in nets:
            must(f"ip link add {net}{self.id} type bridge && ip link set {net}{self.id} up")
        for n in range(count):
            self.boot(n)

    def boot(self, n):
        self.boots[n] = self.boots.get(n, -1) + 1
        holder = self.holders[n] = subprocess.Popen(
            (
                "exec unshare --net --uts --mount --ipc --pid --fork --kill-child --mount-proc "
                "bash -c 'while :; do sleep 999; done'"
            ),
            shell=True,
            stderr=subprocess.DEVNULL,
        )
        init = self.inits[n] = int(
            need(
                20,
                lambda: read(f"/proc/{holder.pid}/task/{holder.pid}/children").strip(),
                "a node",
                0.01,
            )
        )
        need(20, lambda: read(f"/proc/{init}/comm") == "bash\n", "a node", 0.01)
        shm = self.shm(n) if callable(self.shm) else self.shm
        self.must(
            n,
            (
                f"hostname node{n} && ip link set lo up && mount -t sysfs sys /sys && mount -t"
                f" tmpfs -o size={shm} shm /dev/shm"
            ),
        )
        for k, net in enumerate(self.nets):
            must(
                f"ip link add {self.port(n, net)} type veth peer name {net} address"
                f" 02:00:00:00:{k + 1:02x}:{n + 1:02x} netns {init} && ip link set"
                f" {self.port(n, net)} master {net}{self.id} up"
            )
            self.must(n, f"ip addr add 10.{k + 1}.0.{n + 1}/24 dev {net} && ip link set {net} up")

    def port(self, n, net="mgmt"):
        return f"{net}{self.id}p{n}b{self.boots[n]}"

    def enter(self, n):
        return [
            "nsenter",
            "-t",
            str(self.inits[n]),
            "-n",
            "-u",
            "-m",
            "-i",
            "-p",
            "-w",
            "env",
            f"PSET_DIR={os.getcwd()}/dir{n}",
            f"PSET_JOB={self.name}",
        ]

    def shell(self, n, command, **more):
        return shell(command, prefix=self.enter(n), **more)

    def must(self, n, command, **more):
        return must(command, prefix=self.enter(n), **more)

    def start(self, n, command, log):
        return start(command, log, self.enter(n))

    def daemon(self, n, flags=""):
        self.daemons[n] = self.start(
            n,
            (
                f"exec psetd --dir $PSET_DIR --listen node{n} --hosts 'node[0-{self.count - 1}]'"
                f" {flags}"
            ),
            f"psetd.{n}",
        )

    def begin(self, flags=""):
        for n in range(self.count):
            self.daemon(n)
        return self.must(0, f"pset init --layout layout.toml --wait 15s {flags}")

    def launch(self, words, nodes=None, before=""):
        """The words may be a function of the node."""
        for n in range(self.count) if nodes is None else nodes:
            self.launchers[n] = self.start(
                n, f"{before}exec pset launch {words(n) if callable(words) else words}", f"out.{n}"
            )

    def lose(self, n):
        """A loss of power: nothing more leaves the node."""
        self.cut(n)
        os.kill(self.inits[n], signal.SIGKILL)
        self.launchers.pop(n, None)

    def cut(self, n, on=True):
        must(f"ip link set {self.port(n)} " + ("nomaster" if on else f"master mgmt{self.id}"))

    def split(self, *nodes):
        """Puts these nodes on a switch of their own."""
        must(
            f"ip link add apart{self.id} type bridge && ip link set apart{self.id} up && "
            + " && ".join(f"ip link set {self.port(n)} master apart{self.id}" for n in nodes)
        )

    def finish(self, limit):
        """The launchers' statuses; None for one that still runs."""
        within(limit, lambda: all(one.poll() is not None for one in self.launchers.values()))
        return [one.poll() for one in self.launchers.values()]

    def status(self, n=0):
        return json.loads(self.shell(n, "pset status --json")[1].splitlines()[0])

    def await_spares(self, count):
        need(30, lambda: self.status().get("spares") == count, "the spares")

    def log(self, n=0):
        return self.shell(n, "pset log --all")[1]

    def pids(self, n, *names):
        """The node's processes with these names, or all but its first, as the rig knows them."""
        space, found = os.readlink(f"/proc/{self.inits[n]}/ns/pid"), []
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            try:
                if (
                    pid != self.inits[n]
                    and os.readlink(f"/proc/{pid}/ns/pid") == space
                    and (not names or read(f"/proc/{pid}/comm").strip() in names)
                ):
                    found.append(pid)
            except OSError:
                pass
        return found

    def signal_launcher(self, n, number):
        pid = self.launchers[n].pid
        os.kill(int(read(f"/proc/{pid}/task/{pid}/children")), number)

    def signal(self, n, number, *names):
        for pid in self.pids(n, *names):
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def close(self):
        for holder in self.holders.values():
            holder.kill()
            holder.wait()
        time.sleep(0.3)


class Slurm(Cluster):
    """Slurm on the pretend nodes. It uses no cgroup."""

    def __init__(self, count, conf=""):
        here = os.getcwd()
        if not all(map(shutil.which, ("slurmd", "slurmctld", "sbatch", "munged"))):
            raise RigError("it needs slurmd, slurmctld, slurm-client and munge")
        must(
            "hostname login && mount -t tmpfs run /run && mkdir -p /run/munge state local && chmod"
            " 755 ."
        )
        super().__init__(count)
        must(
            f"ip link set mgmt{self.id} address 02:00:00:00:00:fe && ip addr add 10.1.0.254/24 dev"
            f" mgmt{self.id}"
        )
        os.environ.update(SLURM_CONF=f"{here}/slurm.conf", PSET_TMPDIR=f"{here}/local")
        write("cgroup.conf", "CgroupPlugin=cgroup/v1\n")
        settings = dict(
            ClusterName="rig",
            SlurmctldHost="login",
            SlurmUser="root",
            StateSaveLocation=f"{here}/state",
            SlurmdSpoolDir=f"{here}/spool-%n",
            SlurmctldPidFile=f"{here}/slurmctld.pid",
            SlurmdPidFile=f"{here}/slurmd-%n.pid",
            SlurmctldLogFile=f"{here}/slurmctld.log",
            SlurmdLogFile=f"{here}/slurmd-%n.log",
            ProctrackType="proctrack/linuxproc",
            TaskPlugin="task/none",
            MpiDefault="none",
            SelectType="select/cons_tres",
            SelectTypeParameters="CR_Core_Memory",
            DefMemPerCPU="100",
            SlurmdParameters="config_overrides",
            AuthInfo="cred_expire=5",
            KillWait="5",
            ReturnToService="2",
            SchedulerParameters="batch_sched_delay=0,sched_interval=1,bf_interval=1",
        )
        settings.update(line.split("=", 1) for line in conf.split())
        write(
            "slurm.conf",
            "".join(f"{key}={value}\n" for key, value in settings.items())
            + f"NodeName=node[0-{count - 1}] CPUs=8 RealMemory=8000\nPartitionName=all Nodes=ALL"
            " Default=YES\n",
        )
        self.munge = (
            f"munged --force --key-file {here}/munge.key --log-file /run/munge/log --seed-file"
            " /run/munge/seed"
        )
        must(f"mungekey --create --keyfile munge.key && {self.munge} && slurmctld")
        for n in range(count):
            self.slurmd(n)
        need(30, lambda: shell("sinfo -h -t idle -o %D")[1].strip() == str(count), "Slurm's nodes")

    def slurmd(self, n, flags=""):
        self.must(
            n,
            (
                f"mount -t tmpfs munge /run/munge && {self.munge} && mkdir -p local.{n} && mount"
                f" --bind local.{n} local && env -u PSET_DIR -u PSET_JOB slurmd {flags} -N node{n}"
            ),
        )

    def submit(self, flags, words):
        return must(f"sbatch --parsable {flags} {ROOT}/examples/slurm/job.sbatch {words}").split()[
            -1
        ]

    def end_of(self, job, limit):
        """Its state, its exit code and how often it was requeued."""
        within(limit, lambda: not shell(f"squeue -h -j {job}")[1].strip(), 0.3)
        facts = shell(f"scontrol -o show job {job}")[1]
        return tuple(
            re.search(rf" {key}=(\S+)", facts)[1] for key in ("JobState", "ExitCode", "Restarts")
        )
