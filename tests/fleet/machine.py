"""What one machine of a trial does for itself. Every step may be repeated."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import time
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import gauges
from plan import CATALOG_PORT, CLIENTS_PORT, COORDINATOR_PORT, STORE_PORT, WORKER_PORT, Plan, interface

HERE = Path(__file__).parent
# Few of a machine's workers own ranges of shuffles, which is what takes most memory.
OVERCOMMITTED = 1.5
# As in the fault suite: from two seconds after a cancel, a node uses less than a tenth of a core.
CANCEL_SECONDS, IDLE_CORES = 2, 0.1
# A profile keeps so many functions of each stretch, so that those of hundreds of machines are small.
PROFILE_HERTZ, FUNCTIONS_KEPT = 49, 70
# Of a worker's log, only so much of each end is packed.
LOG_END_BYTES = 200_000


@dataclass(frozen=True)
class Machine:
    plan: Plan
    name: str
    data: Path
    logs: Path

    def start(self) -> None:
        """Starts whichever of this machine's processes do not run."""
        plan = self.plan

        def at(port: int) -> str:
            return ",".join(f"{machine}:{port}" for machine in plan.coordinators)

        self._keep_running("recorder", sys.executable, HERE / "recorder.py", self.data)
        if self.name in plan.coordinators:
            members = ",".join(f"catalog-{it}={it}:{CATALOG_PORT}" for it in plan.coordinators)
            self._node("catalog", members=members, listen=interface(self.name))
            self._node(
                "coordinator",
                **self._address(COORDINATOR_PORT),
                clients=f"{interface(self.name)}:{CLIENTS_PORT}",
                etcd=at(CATALOG_PORT),
                partitions=plan.partitions,
                copies=plan.copies,
                allow_source="s3://lake",
                **({} if (self.data / "coordinator").exists() else {"new_cluster": True}),
            )
        for port, worker in enumerate(self._workers(), WORKER_PORT):
            self._node(worker, **self._address(port), host=self.name, join=at(COORDINATOR_PORT), **self._share())
        if (self.data / "slow").exists():
            self._keep_running("slow-down", HERE.parents[1] / "scripts/slow-down", *map(self._pid, self._workers()))

    def generate(self) -> None:
        """Writes this machine's share of the rows as Parquet, and serves it."""
        plan, lake = self.plan, self.data / "lake"
        if self.name in plan.stores:
            part = f"{plan.stores.index(self.name)}/{len(plan.stores)}"
            shutil.rmtree(lake, ignore_errors=True)
            flags = _flags(events=plan.events, seed=plan.seed, part=part, out=lake)
            subprocess.run(["ballpark", "generate", *flags], check=True, stdout=subprocess.DEVNULL)
            self._keep_running("store", sys.executable, HERE / "store.py", lake, STORE_PORT, self.name, *plan.stores)

    def forget_lake(self) -> None:
        """Frees the disk of the files that have been loaded."""
        shutil.rmtree(self.data / "lake", ignore_errors=True)

    def slow(self) -> None:
        """Runs ten times slower from now on. `heaviest` says which machines should."""
        (self.data / "slow").touch()
        self.start()

    def fast(self) -> None:
        """Undoes `slow`."""
        (self.data / "slow").unlink(missing_ok=True)
        if pid := self._pid("slow-down"):
            os.kill(pid, signal.SIGTERM)

    def confine(self, group: str, mib: int) -> None:
        """Starts this machine's worker again, cold, in a cgroup whose memory you have limited, and with `--memory MIB`."""
        for name in ("slow-down", *self._workers()):
            while pid := self._pid(name):
                os.kill(pid, signal.SIGKILL)
                time.sleep(0.1)
        # Pages that are cached already are charged to some other group, and would be free.
        segments = [*self.data.rglob("*.segment"), *self.data.rglob("*.cached")]
        if not any(_evict(segments) for _ in range(30)):
            sys.exit("some segments stay in memory")
        (self.data / "confined").write_text(f"{mib} {group}")
        self.start()

    def quiet(self, at: float) -> None:
        """Prints the cores in use just before the cancel `at` that Unix time and 2 s after, and fails unless idle.

        The third figure is that of the process that was busiest afterwards.
        """
        pids = [pid for pid in map(self._pid, [*self._workers(), "coordinator"]) if pid]

        def used(moment: float) -> list[float]:
            # It is an error to be late.
            time.sleep(moment - time.time())
            stats = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
            return [(int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK") for fields in stats]

        samples = [used(at + offset) for offset in (-1, 0, CANCEL_SECONDS, CANCEL_SECONDS + 1)]
        before, after = sum(samples[1]) - sum(samples[0]), sum(samples[3]) - sum(samples[2])
        busiest = max(end - start for start, end in zip(samples[2], samples[3], strict=True))
        print(f"{before:.2f} {after:.2f} {busiest:.2f}")
        sys.exit(after > IDLE_CORES * len(pids))

    def gauge(self) -> None:
        """Prints how fast this machine writes, and how fast it receives while it sends. Run it on all workers at once."""
        ring = self.plan.workers
        network = gauges.network_mib_a_second(self.name, ring[(ring.index(self.name) + 1) % len(ring)])
        print(f"network {network:.0f} MiB/s, disk {gauges.disk_mib_a_second(self.data):.0f} MiB/s")

    def profile(self) -> None:
        """From now on, samples the functions in which the whole machine spends its time. It takes `perf`."""
        # As a stream, the samples can be read while more are coming, and after a crash.
        record = f'exec perf record -qaN -e cpu-clock -k realtime -F {PROFILE_HERTZ} -m 8 -o - > "$0"'
        self._keep_running("perf", "sh", "-c", record, self.data / f"{time.time():.0f}.perf")

    def pack(self, to: str, stretch: int) -> None:
        """Writes this machine's logs, records and profile so far into one small file in the folder `to`.

        The profile is kept by stretches of so many seconds. Longer ones make a smaller file, and blur short phases.
        """
        (self.logs / "profile.json").write_text(json.dumps(self._functions(stretch)))
        with tarfile.open(Path(to) / f"{self.name}.tar.xz", "w:xz", preset=2) as archive:
            for log in self.logs.iterdir():
                packed = log
                if log.name.startswith("worker") and log.stat().st_size > 2 * LOG_END_BYTES:
                    text, packed = log.read_bytes(), self.data / "shortened"
                    packed.write_bytes(text[:LOG_END_BYTES] + b"\n" + text[-LOG_END_BYTES:])
                archive.add(packed, log.name)

    def _functions(self, stretch: int) -> dict[float, dict[str, int]]:
        """For the middle of each stretch of time, the samples of the busiest functions and of all the rest."""
        stretches: dict[float, Counter[str]] = defaultdict(Counter)
        for path in self.data.glob("*.perf"):
            with path.open() as samples:
                command = ["perf", "script", "--no-inline", "-i", "-", "-F", "comm,time,ip,sym"]
                lines = subprocess.run(command, stdin=samples, capture_output=True, text=True).stdout.splitlines()
            for line in lines:
                with suppress(ValueError):
                    thread, at, _, function = line.split(maxsplit=3)
                    middle = (float(at.rstrip(":")) // stretch + 0.5) * stretch
                    stretches[middle]["idle" if thread == "swapper" else f"{thread} {function[:130]}"] += 1
        kept = {at: dict(counts.most_common(FUNCTIONS_KEPT)) for at, counts in stretches.items()}
        return {at: top | {"the rest": stretches[at].total() - sum(top.values())} for at, top in kept.items()}

    def _address(self, port: int) -> dict[str, str]:
        return {"listen": f"{interface(self.name)}:{port}", "advertise": f"{self.name}:{port}"}

    def _workers(self) -> list[str]:
        return [f"worker-{number}" for number in range(self.plan.workers_each) if self.name in self.plan.workers]

    def _share(self) -> dict:
        """What a worker may use of a machine that has others."""
        if self.plan.workers_each == 1:
            return {}
        mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
        mib = int(OVERCOMMITTED * mib / self.plan.workers_each)
        return {"threads": 1, "crowded": True, "cache_dir": self.data / "cache", "memory": mib}

    def _node(self, name: str, **settings) -> None:
        own = _flags(name=f"{name}-{self.name}", data_dir=self.data / name, credentials=self.plan.credentials)
        self._keep_running(name, "ballpark", name.split("-")[0], *own, *_flags(**settings))

    def _keep_running(self, name: str, *command) -> None:
        if self._pid(name):
            return
        for folder in (self.data, self.logs):
            folder.mkdir(parents=True, exist_ok=True)
        with (self.logs / f"{name}.log").open("a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            environment = self.plan.environment(self.name)
            if name in self._workers() and (confined := self.data / "confined").exists():
                mib, group = confined.read_text().split(maxsplit=1)
                environment |= {"BALLPARK_MEMORY": mib, "MIMALLOC_ALLOW_THP": "0"}
                command = ("sh", "-c", 'echo $$ > "$0"/cgroup.procs && exec "$@"', group, *command)
            process = subprocess.Popen(map(str, command), env=environment, start_new_session=True, **streams)
        (self.data / f"{name}.pid").write_text(str(process.pid))

    def _pid(self, name: str) -> int | None:
        # A power cut may leave the file empty.
        with suppress(OSError, ValueError):
            pid = int((self.data / f"{name}.pid").read_text())
            return pid if os.readlink(f"/proc/{pid}/exe") else None
        return None


def _evict(files: list[Path]) -> bool:
    """It fails while a process that is ending still has them mapped."""
    time.sleep(0.5)
    for path in files:
        with path.open() as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return not any(map(int, subprocess.check_output(["fincore", "-bno", "RES", *files]).split()))


def _flags(**settings) -> list[str]:
    return [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}") for name, value in settings.items()]
