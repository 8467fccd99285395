"""Real daemons and launchers inside private namespaces: on loopback, or on pretend nodes with their
own network, host name, /dev/shm and process ids. Run as root from a built checkout's root. KEEP=1
keeps the folder. The cases on Slurm need munge, and a Slurm on PATH."""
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
T0 = time.monotonic()

# model KIB LAST PAUSE [rest]: checks its restored file, and then seals one of KIB for each step up to LAST.
# WAIT=disk makes it wait for each flush. With `rest` it then sleeps, and answers SIGTERM with one more seal and status 75.
# $STATUS gives another status, and with $ONLY_FIRST all ranks but rank 0 exit with 143. The rank $SLOW_RANK takes 10 minutes to answer.
MODEL = r"""
#include <pset.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static volatile sig_atomic_t told;
static size_t size;
static unsigned* data;
static int rank;
static void hear(int number) { told = 1; }
static void fill(int step) {
  unsigned x = step * 7919 + rank + 1;
  for (size_t i = 0; i < size / 4; ++i) data[i] = x = x * 1664525 + 1013904223;
}
static FILE* state(const char* folder, const char* mode) {
  char path[4096];
  sprintf(path, "%s/%s/state", getenv("PSET_KEEP"), folder);
  return fopen(path, mode);
}
static void seal(int step, int waits) {
  fill(step);
  FILE* file = state("next", "w");
  if (!file || fwrite(data, 1, size, file) != size || fclose(file)) exit(9);
  int64_t reached;
  int status = pset_keep(step);
  if (!status && waits) status = pset_keep_wait(step, getenv("WAIT") ? PSET_ON_DISK : PSET_IN_MEMORY, -1, &reached);
  printf("%s/%d sealed %d: status %d\n", getenv("PSET_SET"), rank, step, status);
}
int main(int argc, char** argv) {
  size = (size_t)atoi(argv[1]) << 10, data = malloc(size), rank = atoi(getenv("PSET_WORLD_RANK"));
  int step = getenv("PSET_KEPT") ? atoi(getenv("PSET_KEPT")) : 0;
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (argc > 4) signal(SIGTERM, hear);
  printf("%s/%d starts from %d\n", getenv("PSET_SET"), rank, step);
  if (step) {
    char* found = malloc(size);
    FILE* file = state("last", "r");
    fill(step);
    if (!file || fread(found, 1, size, file) != size || memcmp(found, data, size)) return puts("WRONG DATA"), 8;
    fclose(file), free(found);
  }
  for (; step < atoi(argv[2]); usleep(atof(argv[3]) * 1e6)) seal(++step, 1);
  if (argc <= 4) return 0;
  printf("%s/%d rests\n", getenv("PSET_SET"), rank);
  while (!told) usleep(20000);
  if (getenv("SLOW_RANK") && rank == atoi(getenv("SLOW_RANK"))) for (int n = 0; n < 600; ++n) sleep(1);
  seal(step + 1, 0);
  return getenv("ONLY_FIRST") && rank ? 143 : getenv("STATUS") ? atoi(getenv("STATUS")) : 75;
}
"""

# Makes the file system of pset-flush behave as a remote one may. Each file in $FS_RULES holds one rule:
#   CALL GLOB slow BYTES_PER_SECOND | fail ERRNO | lie ERRNO | delay MILLISECONDS | once ERRNO | cached ERRNO
# With `lie`, the call takes effect and then reports that error. With `once`, the rule is removed at its first use.
# A `cached` rule names one file, and is removed when the client lists that file's folder or makes a file there, as on NFS.
REMOTE = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <glob.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define REAL(name) ({ static __typeof__(&name) real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })
static int rule(const char* call, const char* path, size_t bytes) {  // an errno to fail with, or its negative to lie with
  if (strcmp(program_invocation_short_name, "pset-flush") || !getenv("FS_RULES")) return 0;
  char name[64], pattern[4096], deed[64], held[64], plain[8192];
  int fd, rest = 0;
  if (sscanf(path, "/proc/self/fd/%d%n", &fd, &rest) == 1) {  // a rule goes by the folder's own name
    sprintf(held, "/proc/self/fd/%d", fd);
    int before = errno;
    ssize_t count = readlink(held, plain, 4096);
    errno = before;
    if (count > 0) snprintf(plain + count, 4096, "%s", path + rest), path = plain;
  }
  int outcome = 0, saved = errno;
  glob_t all;
  snprintf(pattern, sizeof pattern, "%s/*", getenv("FS_RULES"));
  if (glob(pattern, 0, NULL, &all)) return errno = saved, 0;
  for (size_t i = 0; i < all.gl_pathc; ++i) {
    FILE* file = fopen(all.gl_pathv[i], "r");
    double number;
    if (!file) continue;
    int fields = fscanf(file, "%63s %4095s %63s %lf", name, pattern, deed, &number);
    fclose(file);
    if (fields != 4) continue;
    if (!strcmp(deed, "cached")) {
      size_t folder = strrchr(pattern, '/') - pattern;
      if ((!strcmp(call, "list") && strlen(path) == folder || !strcmp(call, "make")) && !strncmp(path, pattern, folder)) remove(all.gl_pathv[i]);
    }
    if (strcmp(name, call) || fnmatch(pattern, path, 0)) continue;
    if (!strcmp(deed, "slow")) usleep(1e6 * bytes / number);
    if (!strcmp(deed, "delay")) usleep(1e3 * number);
    if (!strcmp(deed, "fail") || !strcmp(deed, "cached") || (!strcmp(deed, "once") && remove(all.gl_pathv[i]) == 0)) outcome = number;
    if (!strcmp(deed, "lie")) outcome = -number;
  }
  globfree(&all);
  return errno = saved, outcome;
}
static const char* path_of(int fd) {
  static char path[4096];
  char link[64];
  sprintf(link, "/proc/self/fd/%d", fd);
  ssize_t count = strcmp(program_invocation_short_name, "pset-flush") ? 0 : readlink(link, path, sizeof path - 1);
  path[count > 0 ? count : 0] = 0;
  return path;
}
#define GUARD(call, path, bytes, real) { int e = rule(call, path, bytes); if (e > 0) return errno = e, -1; \
  long done = real; return e < 0 && done >= 0 ? (errno = -e, -1) : done; }
ssize_t write(int fd, const void* b, size_t n) GUARD("write", path_of(fd), n, REAL(write)(fd, b, n))
ssize_t pread(int fd, void* b, size_t n, off_t at) GUARD("read", path_of(fd), n, REAL(pread)(fd, b, n, at))
int fsync(int fd) GUARD("sync", path_of(fd), 0, REAL(fsync)(fd))
int fdatasync(int fd) GUARD("sync", path_of(fd), 0, REAL(fdatasync)(fd))
int close(int fd) GUARD("close", path_of(fd), 0, REAL(close)(fd))
int link(const char* a, const char* b) GUARD("link", b, 0, REAL(link)(a, b))
int unlink(const char* a) GUARD("unlink", a, 0, REAL(unlink)(a))
int mkdir(const char* a, mode_t m) GUARD("mkdir", a, 0, REAL(mkdir)(a, m))
int open(const char* a, int flags, ...) {
  va_list list;
  va_start(list, flags);
  int mode = va_arg(list, int);
  if (flags & O_CREAT) rule("make", a, 0);
  GUARD("open", a, 0, REAL(open)(a, flags, mode))
}
struct dirent* readdir(DIR* folder) {  // the C library takes ENOENT for the listing's end
  int e = rule("list", path_of(dirfd(folder)), 0);
  if (e > 0 && e != ENOENT) errno = e;
  return e > 0 ? NULL : REAL(readdir)(folder);
}
"""


class RigError(Exception):
    pass


def say(*words):
    print(f"[{time.monotonic() - T0:6.1f}]", *words, flush=True)


def main(test, limit=170):
    """`test()` runs in a fresh folder, and returns (right, verdict)."""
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
            PYTHONDONTWRITEBYTECODE="1",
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
                    sys.executable,
                    *sys.argv,
                ],
                env=env,
            )
        finally:
            for group in (
                glob.glob(f"{memory_group()}{os.path.basename(folder)}.*") if memory_group() else []
            ):
                os.rmdir(group)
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
        write("model.c", MODEL)
        must(
            f"gcc -O2 -w model.c -o model -I{ROOT}/include -L{ROOT}/build/lib"
            f" -Wl,-rpath,{ROOT}/build/lib -lpset"
        )
        right, verdict = test()
        print(("RIGHT: " if right else "BUG: ") + verdict, flush=True)
        os._exit(10 if right else 11)
    except BaseException as error:
        traceback.print_exc()
        print("RIG FAILED:", str(error).replace("\n", " "), flush=True)
        os._exit(2)


def within(seconds, holds, every=0.1):
    end = time.monotonic() + seconds
    while not (found := holds()) and time.monotonic() < end:
        time.sleep(every)
    return found


def need(seconds, holds, what):
    if not (found := within(seconds, holds)):
        raise RigError("waited in vain for " + what)
    return found


def write(path, text, mode=0o644):
    with open(path, "w") as file:
        file.write(text)
    os.chmod(path, mode)


def read(pattern):
    return "".join(open(path, errors="replace").read() for path in sorted(glob.glob(pattern)))


def shell(command, limit=40, prefix=(), **more):
    """Returns the status, or None if it ran past the limit, and the output."""
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        child = subprocess.Popen(
            [*prefix, "bash", "-c", command],
            stdout=output,
            stderr=output,
            stdin=subprocess.DEVNULL,
            **more,
        )
        within(limit, lambda: child.poll() is not None, 0.02)
        output.seek(0)
        return child.poll(), output.read()


def must(command, **more):
    status, output = shell(command, **more)
    if status != 0:
        raise RigError(f"{command[:200]}: {status}: {output[-600:]}")
    return output


def show(text, pattern="pset", most=12):
    print(
        *["  " + line[:260] for line in text.splitlines() if re.search(pattern, line)][-most:],
        sep="\n",
        flush=True,
    )


def layout(ranks):
    write("layout.toml", f'[[set]]\nname = "world"\nranks = "0-{ranks - 1}"\n')


def run(words, limit=60, before="", nodes="--nodes 2"):
    """`pset run --mpi` on loopback. Shows pset's messages, and returns the status and the
    output."""
    status, output = shell(f"{before}pset run --mpi {nodes} --layout layout.toml {words}", limit)
    show(output)
    return status, output


def on_disk(folder="kept/world"):
    status, output = shell(f"pset kept --in {folder} --json")
    return [row["number"] for row in json.loads(output)["on_disk"]] if status == 0 else []


def starts(output, who="world/0"):
    return [int(number) for number in re.findall(rf"{who} starts from (\d+)", output)]


def remote_file_system():
    """Call it before nodes are made. A launcher hides LD_PRELOAD from pset-flush, so this uses a
    private /etc."""
    write("remote.c", REMOTE)
    must(
        "gcc -w -shared -fPIC remote.c -o remote.so -ldl && mkdir -p rules etc && mount -t tmpfs"
        " etc etc && cp -a /etc/. etc && echo $PWD/remote.so >etc/ld.so.preload && mount --bind etc"
        " /etc && mount --bind etc-hosts /etc/hosts"
    )
    os.environ["FS_RULES"] = os.path.abspath("rules")


def rule(text, folder="rules"):
    """Returns the rule's file. Removing that ends it."""
    os.makedirs(folder, exist_ok=True)
    path = f"{folder}/{time.monotonic_ns()}"
    write(path, text + "\n")
    return path


class Cluster:
    """Node i is `node<i>`, with 10.1.0.<i+1> on `mgmt`, and 10.2.0.<i+1> on `fast` if there are two
    networks."""

    made = 0

    def __init__(self, count, nets=("mgmt",), hosts=None, shm="512m"):
        Cluster.made += 1
        self.id, self.count, self.inits, self.holders, self.launchers = (
            Cluster.made,
            count,
            [],
            [],
            {},
        )
        must("rm -rf out.* psetd.* dir*")
        os.environ["PSET_JOB"] = must("pset name find").strip()
        for net in nets:
            must(f"ip link add {net}{self.id} type bridge && ip link set {net}{self.id} up")
        plain = "127.0.0.1 localhost\n" + "".join(f"10.1.0.{n + 1} node{n}\n" for n in range(count))
        for n in range(count):
            holder = subprocess.Popen(
                (
                    "exec unshare --net --uts --mount --ipc --pid --fork --kill-child --mount-proc "
                    "bash -c 'while :; do sleep 999; done'"
                ),
                shell=True,
                stderr=subprocess.DEVNULL,
            )
            init = int(
                need(
                    20,
                    lambda: read(f"/proc/{holder.pid}/task/{holder.pid}/children").strip(),
                    "a node",
                )
            )
            need(20, lambda: read(f"/proc/{init}/comm") == "bash\n", "a node")
            self.holders.append(holder)
            self.inits.append(init)
            write(f"hosts.{self.id}.{n}", hosts or plain)
            self.must(
                n,
                (
                    f"echo node{n} >/proc/sys/kernel/hostname && ip link set lo up && mount -t"
                    f" sysfs sys /sys && mount -t tmpfs -o size={shm} shm /dev/shm && mount --bind"
                    f" hosts.{self.id}.{n} /etc/hosts"
                ),
            )
            for k, net in enumerate(nets):
                must(
                    f"ip link add {self.port(net, n)} type veth peer name {net} netns {init} && "
                    f"ip link set {self.port(net, n)} master {net}{self.id} up"
                )
                self.must(
                    n, f"ip addr add 10.{k + 1}.0.{n + 1}/24 dev {net} && ip link set {net} up"
                )

    def port(self, net, n):
        return f"{net}{self.id}p{n}"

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
        ]

    def shell(self, n, command, **more):
        return shell(command, prefix=self.enter(n), **more)

    def must(self, n, command):
        return must(command, prefix=self.enter(n))

    def start(self, n, command, log):
        return subprocess.Popen(
            [*self.enter(n), "bash", "-c", command],
            stdin=subprocess.DEVNULL,
            stdout=open(log, "a"),
            stderr=subprocess.STDOUT,
        )

    def launch(self, words, before=""):
        """Begins the job. Each argument may be a function of the node."""
        for n in range(self.count):
            self.start(
                n,
                f"exec psetd --dir $PSET_DIR --listen node{n} --hosts 'node[0-{self.count - 1}]'",
                f"psetd.{n}",
            )
        self.must(0, "pset init --layout layout.toml --wait 15s")
        for n in range(self.count):
            w, b = (x(n) if callable(x) else x for x in (words, before))
            self.launchers[n] = self.start(
                n, f"echo $$ >launcher.{n}; {b}exec pset launch {w}", f"out.{n}"
            )

    def lose(self, n):
        os.kill(self.inits[n], signal.SIGKILL)
        self.launchers.pop(n, None)

    def finish(self, limit):
        """The launchers' statuses; None for one that still runs."""
        within(limit, lambda: all(one.poll() is not None for one in self.launchers.values()))
        return [one.poll() for one in self.launchers.values()]

    def output(self):
        return read("out.*")

    def awaits(self, pattern, count=1, limit=40):
        if not within(limit, lambda: len(re.findall(pattern, self.output())) >= count):
            show(self.output(), "")
            raise RigError("waited in vain for " + pattern)

    def close(self):
        for holder in self.holders:
            holder.kill()
            holder.wait()
        del os.environ["PSET_JOB"]
        time.sleep(0.3)


class Slurm(Cluster):
    """The Slurm that is on PATH, on the pretend nodes. It uses no cgroup."""

    def __init__(self, count, conf="", partitions="PartitionName=all Nodes=ALL Default=YES\n"):
        here = os.getcwd()
        if not all(map(shutil.which, ("slurmd", "slurmctld", "sbatch", "munged"))):
            raise RigError("it needs slurmd, slurmctld, slurm-client and munge")
        must("mount -t tmpfs run /run && mkdir -p /run/munge state local && chmod 755 .")
        table = "127.0.0.1 localhost\n10.1.0.254 login\n" + "".join(
            f"10.1.0.{n + 1} node{n}\n" for n in range(count)
        )
        write("etc-hosts", table)
        super().__init__(count, hosts=table)
        must(
            f"ip link set mgmt{self.id} address 02:00:00:00:00:fe && ip addr add 10.1.0.254/24 dev"
            f" mgmt{self.id}"
        )
        os.environ.update(SLURM_CONF=f"{here}/slurm.conf", PSET_TMPDIR=f"{here}/local")
        del os.environ["PSET_JOB"]
        write("slurm.conf", "")
        self.version = must("slurmd -V").split()[-1]
        write(
            "cgroup.conf",
            "CgroupPlugin=" + ("disabled" if self.version >= "24" else "cgroup/v1") + "\n",
        )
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
            KillWait="30",
            SchedulerParameters="batch_sched_delay=0,sched_interval=1,bf_interval=1",
        )
        settings.update(line.split("=", 1) for line in conf.split())
        write(
            "slurm.conf",
            "".join(f"{key}={value}\n" for key, value in settings.items())
            + f"NodeName=node[0-{count - 1}] CPUs=4 RealMemory=8000\n{partitions}",
        )
        munge = (
            f"munged --force --key-file {here}/munge.key --log-file /run/munge/log --seed-file"
            " /run/munge/seed"
        )
        must(f"mungekey --create --keyfile munge.key && {munge} && slurmctld")
        for n in range(
            count
        ):  # a shared munged would take a second node's check of a credential for a replay
            self.must(
                n,
                (
                    f"mount -t tmpfs munge /run/munge && {munge} && mkdir local.{n} && mount --bind"
                    f" local.{n} local && env -u PSET_DIR slurmd -N node{n}"
                ),
            )
        need(
            30,
            lambda: shell("sinfo -h -t idle -o %D")[1].split()[:1] == [str(count)],
            "Slurm's nodes: " + read("slurm*.log")[-300:],
        )
        say("Slurm", self.version)

    def submit(self, flags, words, before=""):
        self.job = must(
            f"{before}sbatch --parsable {flags} {ROOT}/examples/slurm/job.sbatch {words}"
        ).split()[-1]
        return self.job

    def output(self):
        return read(f"pset-{self.job}.*/output-*.log")

    def facts(self):
        """The job's state, its exit code and how often it was requeued."""
        facts = shell(f"scontrol -o show job {self.job}")[1]
        return tuple(
            re.search(rf" {key}=(\S+)", facts)[1] for key in ("JobState", "ExitCode", "Restarts")
        )

    def end_of(self, limit):
        within(limit, lambda: not shell(f"squeue -h -j {self.job}")[1].strip(), 0.3)
        return self.facts()

    def tell(self, most=14):
        show(read(f"slurm-{self.job}.out"), "^(?!.* sealed )", most)


def memory_group():
    """Below the rig's own, so that any limit on that still holds. Only cgroups of version 1 are
    served."""
    own = re.search(r"^\d+:memory:(.*)$", read("/proc/self/cgroup"), re.M)
    return own and f"/sys/fs/cgroup/memory{own[1]}/" + os.path.basename(
        os.environ.get("RIG_FOLDER", "")
    )


def limit_memory(megabytes):
    """Returns the group's folder."""
    if not memory_group():
        raise RigError("it needs the memory controller of cgroups version 1")
    group = memory_group() + ".0"
    os.mkdir(group)
    with open(group + "/memory.limit_in_bytes", "w") as file:
        file.write(str(megabytes << 20))
    return group
