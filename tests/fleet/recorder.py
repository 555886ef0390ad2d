"""Writes what this machine has done in each second: `recorder.py DATA`, where DATA has the trial's pid files.

Each line is a JSON object with the second's end `at`, its length `ms`, that times the cores, and whatever is not zero of these:

| Key | Meaning |
|---|---|
| `cpu:KIND`, `queued:KIND` | Milliseconds that the node's threads of a kind ran, and waited for a core. |
| `cpu:NAME` | The same for the machine's other processes, by name. The kernel's threads are `kernel`. |
| `idle`, `iowait`, `steal` | Milliseconds of all cores. |
| `stalled:cpu`, `stalled:io`, `stalled:memory` | Milliseconds in which some thread waited for that. |
| `sent:INTERFACE`, `read`, `written` | KiB. |
| `dials`, `resent`, `faults` | New TCP connections, segments sent again, and pages that had to come from the disk. |
| `now:...` | Levels and not changes: connections, free MiB of memory and disk, and the node's files. |
"""

import json
import os
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

MS_A_TICK = 1000 // os.sysconf("SC_CLK_TCK")
KERNEL_THREAD = 0x00200000
# As the worker chooses. Later threads of the same name are those that may block.
NETWORK_THREADS = min(max(len(os.sched_getaffinity(0)) // 4, 2), 8)

# A counter's name, and whose it is. A thread's counters begin at nothing, so a new one counts whole.
Counters = dict[tuple[str, str], int]


def read(path: str) -> str:
    with open(path) as file:
        return file.read()


def stat(folder: str) -> tuple[str, list[str]]:
    name, fields = read(f"{folder}/stat").split("(", 1)[1].rsplit(")", 1)
    return name, fields.split()


def threads(pid: str) -> Iterator[tuple[tuple[str, str], int]]:
    tokios, niceness = 0, int(stat(f"/proc/{pid}")[1][16])
    for thread in sorted(os.listdir(f"/proc/{pid}/task"), key=int):
        with suppress(OSError, IndexError):
            kind, fields = stat(folder := f"/proc/{pid}/task/{thread}")
            if kind.startswith("tokio"):
                kind = "network" if (tokios := tokios + 1) <= NETWORK_THREADS else "blocking"
            elif kind == "compute":
                gives_way = int(fields[16]) > niceness or int(fields[38]) == os.SCHED_IDLE
                kind = "background" if gives_way else "urgent"
            elif kind not in ("exact", "object-store"):
                kind = "other"
            ran, queued, _ = map(int, read(f"{folder}/schedstat").split())
            yield (f"cpu:{kind}", thread), ran // 10**6
            yield (f"queued:{kind}", thread), queued // 10**6


def processes(data: Path) -> Counters:
    counters: Counters = {}
    ours = {file.read_text(): file.stem.split("-")[0] for file in data.glob("*.pid")}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError, IndexError):
            name, fields = stat(f"/proc/{pid}")
            name = "kernel" if int(fields[6]) & KERNEL_THREAD else ours.get(pid, name)
            if name in ("worker", "coordinator"):
                counters.update(threads(pid))
                # It includes the threads that have come and gone within the second.
                name = "node"
            counters[f"cpu:{name}", pid] = (int(fields[11]) + int(fields[12])) * MS_A_TICK
    return counters


def tcp() -> dict[str, int]:
    names, values = (line.split()[1:] for line in read("/proc/net/snmp").splitlines() if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values), strict=True))


def named_numbers(path: str) -> dict[str, int]:
    return {words[0].rstrip(":"): int(words[1]) for words in map(str.split, read(path).splitlines())}


def machine() -> Counters:
    ticks = [int(it) * MS_A_TICK for it in read("/proc/stat").split(maxsplit=9)[1:9]]
    totals = Counter(idle=ticks[3], iowait=ticks[4], steal=ticks[7], faults=named_numbers("/proc/vmstat")["pgmajfault"])
    totals.update(dials=tcp()["ActiveOpens"], resent=tcp()["RetransSegs"])
    for resource in ("cpu", "io", "memory"):
        with suppress(OSError):
            totals[f"stalled:{resource}"] = int(read(f"/proc/pressure/{resource}").split()[4].split("=")[1]) // 1000
    for line in read("/proc/net/dev").splitlines()[2:]:
        name, *numbers = line.replace(":", " ").split()
        totals[f"sent:{name}"] = int(numbers[8]) >> 10
    for _, _, name, *numbers in map(str.split, read("/proc/diskstats").splitlines()):
        if os.path.exists(f"/sys/block/{name}/device"):
            totals.update(read=int(numbers[2]) // 2, written=int(numbers[6]) // 2)
    return {(name, ""): total for name, total in totals.items()}


def levels(data: Path) -> dict[str, int]:
    disk = os.statvfs(data)
    files = Counter(name.rpartition(".")[2] for _, _, names in os.walk(data) for name in names)
    return {
        "now:connections": tcp()["CurrEstab"],
        "now:free_memory": named_numbers("/proc/meminfo")["MemAvailable"] >> 10,
        "now:free_disk": disk.f_bavail * disk.f_frsize >> 20,
        **{f"now:{kind}": files[kind] for kind in ("segment", "side", "cached")},
    }


def record(data: Path) -> None:
    then, before = time.time(), processes(data) | machine()
    while True:
        # On whole seconds, so that the machines' lines can be added up.
        time.sleep(1 - time.time() % 1)
        now, after = time.time(), processes(data) | machine()
        line = Counter(at=round(now), ms=round(1000 * (now - then)), **levels(data))
        line["core_ms"] = line["ms"] * (os.cpu_count() or 1)
        for key, total in after.items():
            line[key[0]] += total - before.get(key, 0)
        print(json.dumps(dict(+line), separators=(",", ":"), sort_keys=True), flush=True)
        then, before = now, after


if __name__ == "__main__":
    record(Path(sys.argv[1]))
