"""Shows where a repair's time goes: when the nodes reach each phase, and what the cores do."""
import collections
import os
import signal
import statistics
import subprocess
import time

from job import HEARD_AT, LEFT_AT, Job

PHASES = {"have heard": HEARD_AT, "have rebuilt": LEFT_AT}
SAMPLES_PER_S = 1000
# A sample counts for the first of these that has a function on its stack.
KERNEL_WORK = {"sending": ("sock_sendmsg", "tcp_sendmsg", "udp_sendmsg", "net_rx_action"),
               "receiving": ("tcp_recvmsg", "udp_recvmsg"),
               "the disk": ("shmem_file_write_iter", "ext4_", "fsync", "fdatasync", "vfs_statx")}


def kind_of(program: str, stack: str) -> str:
    for kind, functions in KERNEL_WORK.items():
        if any(function in stack for function in functions):
            return kind
    if program == "swapper":
        return "idle"
    if stack.lstrip().startswith("ffff"):
        return "the rest of the kernel"
    return {"psetd": "the daemons' code", "agent": "the processes' code"}.get(program, "others")


def shares_of_cores(profile: str, spans: list[tuple[int, int]]) -> dict[str, float]:
    text = subprocess.check_output(["perf", "script", "-i", profile, "-F", "comm,time,ip,sym"],
                                   text=True, stderr=subprocess.DEVNULL)
    counts: collections.Counter[str] = collections.Counter()
    for sample in text.strip().split("\n\n"):
        head, _, stack = sample.strip().partition("\n")
        program, seconds = head.rstrip(": ").rsplit(maxsplit=1)
        if any(begin <= float(seconds) * 1e9 <= end for begin, end in spans):
            counts[kind_of(program.strip(), stack)] += 1
    # A core that sleeps deeply gives no samples, so the idle share is what the others leave.
    cores = len(os.sched_getaffinity(0))
    possible = sum(end - begin for begin, end in spans) / 1e9 * SAMPLES_PER_S * cores
    shares = {kind: count / possible for kind, count in counts.most_common() if kind != "idle"}
    return shares | {"idle": 1 - sum(shares.values())}


def show_timeline(job: Job) -> None:
    """Plays the crashes under perf, and prints medians over them."""
    profile = str(job.work / "perf.data")
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    perf = subprocess.Popen(["perf", "record", "-q", "-g", "-e", "cpu-clock", "-k", "monotonic",
                             "-F", str(SAMPLES_PER_S), "-C", cores, "-o", profile])
    time.sleep(3)
    reached: dict[str, list[list[float]]] = {phase: [] for phase in PHASES}
    last: collections.Counter[int] = collections.Counter()
    spans = []
    for _ in range(job.options.crashes):
        nodes = job.nodes_of(job.victims[0][0])
        job.crash()
        for phase, word in PHASES.items():
            times = sorted((job.mark(node, word) - job.struck) / 1e6 for node in nodes)
            reached[phase].append([times[len(times) * tenths // 10] for tenths in (0, 5, 9)]
                                  + times[-1:])
        spans.append((job.struck, job.struck + int(reached["have rebuilt"][-1][2] * 1e6)))
        last[max(nodes, key=lambda node: job.mark(node, LEFT_AT))] += 1
        time.sleep(job.options.gap)
    perf.send_signal(signal.SIGINT)
    perf.wait()
    for phase, rows in reached.items():
        print("nodes that {}, in ms: the first {:.1f}, half {:.1f}, 90% {:.1f}, all {:.1f}".format(
            phase, *map(statistics.median, zip(*rows))))
    print("the cores until 90% have rebuilt:", ", ".join(
        f"{kind} {share:.0%}" for kind, share in shares_of_cores(profile, spans).items()))
    print("the last node:", ", ".join(f"{node} ({count})" for node, count in last.most_common()))
