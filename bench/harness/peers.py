"""etcd and ZooKeeper, five servers each. journal/peer-benchmark.md has the tuning's reasons."""
import os
import socket
from abc import abstractmethod
from dataclasses import replace

from .crew import NOBODY, Part, Step
from .options import CASES, LOSSES, SERVERS
from .system import System

RIDE_THROUGH_MS = 500
# No snapshot may fall into a timed round.
SNAPSHOT_COUNT = 100_000_000
# A real server has cores to itself, and does not queue for them behind its own clients.
PRIORITY = ["nice", "-n", "-15"]
# Five servers may share one machine, so none takes threads for all of its cores.
THREADS = min(8, os.cpu_count() or 1)
JAVA_FLAGS = [
    "-Xms1g", "-Xmx1g", "-Xmn700m", "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages",
    "-XX:+UseParallelGC", f"-XX:ParallelGCThreads={THREADS}", "-XX:-UsePerfData",
    f"-Dio.netty.eventLoopThreads={THREADS}", "-Dio.netty.leakDetection.level=disabled"]


class Peer(System):
    cases = [case for case in CASES if case != "crash-wait"]

    def parts(self) -> list[Part]:
        return super().parts() + [Part("author", self.author_node(1), 1)]

    def plan_fault(self, case: str, step: Step) -> tuple[Step, list[Part]]:
        if case == "crash":
            return step, []
        silence = case == "coordinator"
        step = replace(step, leased=True, silence=silence,
                       server_pid=self.servers.pid(step.leader) if silence else 0)
        return step, [Part("victim", step.crash % self.options.nodes, step.crash)]

    def election_timeout(self, default: int) -> int:
        """In ms. etcd's default would allow no lease of under 2 s."""
        losses = set(self.options.cases) & set(LOSSES)
        return self.options.election_timeout or (RIDE_THROUGH_MS if losses else default)

    def sees_leader(self) -> int | None:
        leads = {number: self.leads(number) for number in self.placement.own_servers()}
        leaders = [number for number in leads if leads[number]]
        if None in leads.values() or len(leaders) > 1:
            return None
        return leaders[0] if leaders else NOBODY

    @abstractmethod
    def leads(self, number: int) -> bool | None:
        """Nothing unless the server either leads or follows."""

    def ask(self, number: int, request: bytes) -> str:
        try:
            with socket.create_connection(self.placement.server(number), 2) as link:
                link.sendall(request)
                return link.makefile(errors="replace").read()
        except OSError:
            return ""


class Etcd(Peer):
    kind = "etcd"

    def start(self) -> None:
        assert self.options.etcd
        server = self.placement.server
        timeout = self.election_timeout(1000)
        cluster = ",".join(f"s{n}=http://{server(n, 1)}" for n in range(SERVERS))
        for n in self.placement.own_servers():
            self.servers.start(n, [
                *PRIORITY, self.options.etcd,
                f"--name=s{n}", f"--data-dir={self.directory / str(n)}",
                f"--listen-client-urls=http://{server(n)}",
                f"--advertise-client-urls=http://{server(n)}",
                f"--listen-peer-urls=http://{server(n, 1)}",
                f"--initial-advertise-peer-urls=http://{server(n, 1)}",
                f"--initial-cluster={cluster}", f"--snapshot-count={SNAPSHOT_COUNT}",
                f"--election-timeout={timeout}", f"--heartbeat-interval={timeout // 10}",
                "--logger=zap", "--log-level=error", "--enable-grpc-gateway=false",
            ], GOMAXPROCS="4", GOGC="400")

    def leads(self, number: int) -> bool | None:
        # The health check makes a read through the log, which a stale leader can't.
        if '"health":"true"' not in self.ask(number, b"GET /health HTTP/1.0\r\n\r\n"):
            return None
        return "\netcd_server_is_leader 1" in self.ask(number, b"GET /metrics HTTP/1.0\r\n\r\n")


class ZooKeeper(Peer):
    kind = "zookeeper"
    warm_up_s = 4.0  # for its compiler

    def start(self) -> None:
        for number in self.placement.own_servers():
            data = self.directory / str(number)
            data.mkdir()
            (data / "myid").write_text(str(number + 1))
            settings = self._settings(number) | {"dataDir": data}
            (data / "zoo.cfg").write_text("".join(f"{k}={v}\n" for k, v in settings.items()))
            self.servers.start(number, [
                *PRIORITY, "java", *JAVA_FLAGS, "-cp", self.options.zookeeper_classpath,
                "org.apache.zookeeper.server.quorum.QuorumPeerMain", data / "zoo.cfg"])

    def leads(self, number: int) -> bool | None:
        status = self.ask(number, b"srvr")
        return True if "Mode: leader" in status else False if "Mode: follower" in status else None

    def _settings(self, number: int) -> dict[str, object]:
        server = self.placement.server
        sync_limit = 10
        tick_ms = self.election_timeout(10000) // sync_limit
        return {
            "tickTime": tick_ms,
            "syncLimit": sync_limit,
            "initLimit": 20000 // tick_ms,
            "clientPortAddress": server(number).ip,
            "clientPort": server(number).port,
            "clientPortListenBacklog": 4096,
            "maxClientCnxns": 0,
            "maxSessionTimeout": 3_600_000,
            "localSessionsEnabled": "true",
            "localSessionsUpgradingEnabled": "true",
            "serverCnxnFactory": "org.apache.zookeeper.server.NettyServerCnxnFactory",
            "commitProcessor.numWorkerThreads": 0,
            "globalOutstandingLimit": 200_000,
            "learner.asyncSending": "true",
            "snapCount": SNAPSHOT_COUNT,
            "digest.enabled": "false",
            "skipACL": "yes",
            "admin.enableServer": "false",
        } | {f"server.{n + 1}": f"{server(n, 1)}:{server(n, 2).port}" for n in range(SERVERS)}
