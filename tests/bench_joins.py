"""What joins move, on a cluster of six workers: `bench_joins.py [SECTION...]`. It prints a table for each.

Bytes are the kernel's count of what each node received from the others, so filters, requests, repeated work and
TLS are all in them. Every answer is checked against DuckDB, and a missed target fails the run.
"""

import json
import re
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from itertools import product
from statistics import mean, median

from local_cluster import ROOT, LocalCluster

#: MiB, for all of a worker's shuffles together.
SHUFFLE_MEMORY = 256
FLAGS = f"--workers 6 --copies 2 --worker-flag=--shuffle-memory={SHUFFLE_MEMORY}"
EVENTS = 40_000_000
SHAPES = {
    "cached": [],
    "gathered": ["cached_lookups", "sought_lookups", "partitioned_lookups", "shuffled_joins"],
    "partitioned": ["cached_lookups", "sought_lookups", "gathered_lookups", "shuffled_joins"],
    "shuffled": ["cached_lookups", "gathered_lookups", "sought_lookups"],
}
missed: list[str] = []


@dataclass
class Run:
    #: By worker.
    received: list[int]
    #: By all nodes.
    moved: int
    cpu: float
    #: The most that any worker's own memory grew.
    memory: int
    last: dict


class Bench(LocalCluster):
    def received(self) -> Counter:
        """Bytes by process and connection."""
        sockets = subprocess.check_output(["ss", "-HOtinp", "state", "established"], text=True)
        found = re.findall(r"\d+ +\d+ +(\S+) +(\S+) .*?pid=(\d+).*?bytes_received:(\d+)", sockets)
        return Counter({(int(pid), here, there): int(count) for here, there, pid, count in found})

    def restart(self) -> None:
        """Forgets every index and parcel, and gives memory back."""
        self.manage("down")
        self.manage("up")

    def ask(self, sql: str, without: list[str], at_once: int = 1, **fields) -> Run:
        workers = [node for node in self.nodes if node["role"] == "worker"]
        before, cpu, idle, growth = self.received(), self.cpu(), list(map(self.memory, workers)), 0
        with ThreadPoolExecutor(at_once) as pool:
            asking = [pool.submit(lambda: list(self.updates(sql, without=without, **fields))[-1]) for _ in range(at_once)]
            while not all(each.done() for each in asking):
                growth = max(growth, *(self.memory(node) - held for node, held in zip(workers, idle)))
                time.sleep(0.02)
        cpu, by_pid = self.cpu() - cpu, Counter()
        for (pid, *_), count in (self.received() - before).items():
            by_pid[pid] += count
        for last in (each.result() for each in asking):
            assert last["state"] in ("exact", "stopped"), last
            if last["state"] == "exact" and not sql.startswith("EXPLAIN"):
                assert sorted(tuple(map(int, row)) for row in last["rows"]) == self.truth(sql), f"{sql} is wrong"
        moved = sum(by_pid[node["pid"]] for node in self.nodes)
        return Run([by_pid[node["pid"]] for node in workers], moved, cpu, growth, last)

    @cache
    def truth(self, sql: str) -> list[tuple]:
        return sorted(self.duckdb.execute(sql).fetchall())

    def analysis(self, sql: str, without: list[str]) -> str:
        return json.dumps(self.ask(f"EXPLAIN ANALYZE {sql}", without).last["rows"])

    def load_partners(self, table: str, rows: int, key: str) -> None:
        columns = f"i AS id, ({key})::BIGINT AS k, (hash(i, 5) % 100000)::INTEGER AS cost, i % 1000 AS tag"
        self.load(table, f"SELECT {columns} FROM range({rows}) r(i)", "--shard-key id")


def heading(*names: str) -> None:
    print(f"\n| {' | '.join(names)} |\n{'|---' * len(names)}|")


def row(*cells) -> None:
    print(f"| {' | '.join(map(str, cells))} |", flush=True)


def mb(count: float) -> str:
    return f"{count / 1e6:,.{2 if count < 1e7 else 0}f}"


def require(holds: bool, target: str) -> None:
    missed.extend([] if holds else [target])


def joined(table: str, condition: str = "e.revenue > p.cost", key: str = "p.k = e.k") -> str:
    """A condition that compares the two sides keeps either from being summed up before it is sent."""
    return f"SELECT e.kind, COUNT(*), SUM(e.revenue - p.cost) FROM events e JOIN {table} p ON {key} AND {condition} GROUP BY 1"


def aligned(bench: Bench) -> None:
    bench.load_partners("twins", EVENTS // 4, "i")
    sql = joined("twins", "e.revenue > p.cost AND e.k <> p.k AND p.tag >= e.kind", "p.id = e.id")
    # The query names every column, and the two copies of each segment are the same size.
    read = sum(file.stat().st_size for file in bench.folder.glob("**/segments/**/*") if file.is_file()) / 2
    heading("MB read", "MB moved", "Share")
    bench.ask(sql, [])
    moved = bench.ask(sql, []).moved
    row(mb(read), mb(moved), f"{moved / read:.3%}")
    require(moved < 0.001 * read, "an aligned join moves under 0.1%")


def selective(bench: Bench) -> None:
    heading("Right rows", "Of them with a partner", "Plain, MB", "Packed, MB", "Packed and sifted, MB", "Of plain", "Of packed")
    for rows in (EVENTS // 100, EVENTS // 10):
        table, every = f"partners_{rows}", rows * 100 // EVENTS
        bench.load_partners(table, rows, f"CASE WHEN i % {every} = 0 THEN i // {every} * 100 ELSE -i END")
        plain, packed, sifted = (
            bench.ask(joined(table), SHAPES["shuffled"] + without).moved
            for without in (["key_filters", "parcel_packing"], ["key_filters"], [])
        )
        shares = f"{sifted / plain:.1%}", f"{sifted / packed:.1%}"
        row(f"{rows:,}", f"{1 / every:.0%}", mb(plain), mb(packed), mb(sifted), *shares)
        require(sifted < 0.05 * plain, f"a join with 1% partners among {rows:,} right rows moves under 5%")


def false_positives(bench: Bench) -> None:
    heading("Keys", "Measured in", "Key ranges", "False positives")
    for keys in (1000, 100_000, 2_000_000):
        bench.load_partners(f"strangers_{keys}", keys, "-1 - i")
        # Computed keys, or the planner would see from their ranges that nothing can match.
        analysis = bench.analysis(joined(f"strangers_{keys}", key="p.k * 3 = e.k * 3"), SHAPES["shuffled"])
        ranges, passed, asked = map(int, re.search(r"(\d+) key ranges.*key filters: (\d+) of (\d+) rows", analysis).groups())
        row(f"{keys:,}", "a query", ranges, f"{passed / asked:.2%}")
        require(passed < 0.02 * asked, f"false positives at {keys} keys")
    alone = [ROOT / "target/release/examples/false_positives", *(str(10**power) for power in (3, 5, 7, 8, 9))]
    for keys, ranges, share, _ in map(str.split, subprocess.check_output(alone, text=True).splitlines()):
        row(f"{int(keys):,}", "filters alone", ranges, f"{float(share):.2%}")
        require(float(share) < 0.02, f"false positives at {keys} keys")


def hot_key(bench: Bench) -> None:
    bench.load_partners("quotes", 12_000_000, "CASE WHEN i % 6 > 0 THEN 7 ELSE i END")
    pairs, few = "p.k = e.k AND e.revenue > p.cost", "e.k % 20 = 7"
    lone = f"SELECT kind, COUNT(*) FROM events e WHERE {few} AND {{}} (SELECT 1 FROM quotes p WHERE {pairs}) GROUP BY 1"
    joins = {
        "inner": joined("quotes"),
        "inner, 1 event in 20": joined("quotes", f"e.revenue > p.cost AND {few}"),
        "left, 1 event in 20": f"SELECT kind, COUNT(*), COUNT(cost) FROM events e LEFT JOIN quotes p ON {pairs} WHERE {few} GROUP BY 1",
        "semi, 1 event in 20": lone.format("EXISTS"),
        "anti, 1 event in 20": lone.format("NOT EXISTS"),
    }
    heading("Join", "Hot keys", "Busiest worker, MB", "Mean, MB", "Ratio", "Most memory, MB", "CPU, s")
    for kind, sql in joins.items():
        for name, without in (("split", []), ("not split", ["hot_key_splitting"])):
            bench.restart()
            run = bench.ask(sql, SHAPES["shuffled"] + without)
            most, usual = max(run.received), mean(run.received)
            row(kind, name, mb(most), mb(usual), f"{most / usual:.2f}", mb(run.memory), f"{run.cpu:.1f}")
            require(bool(without) or most < 2 * usual, f"no worker receives twice the mean ({kind})")
            require(run.memory < SHUFFLE_MEMORY << 20, f"no worker passes its memory limit ({kind}, {name})")


def crowded(bench: Bench) -> None:
    """Each of the queries would fill the workers' memory on its own."""
    bench.load_partners("rivals", EVENTS // 4, "i * 4")
    heading("Queries at once", "MB moved", "Most memory, MB", "CPU, s")
    for at_once in (1, 8):
        bench.restart()
        run = bench.ask(joined("rivals"), SHAPES["shuffled"] + ["key_filters", "parcel_packing"], at_once)
        row(at_once, mb(run.moved), mb(run.memory), f"{run.cpu:.1f}")
        require(run.memory < SHUFFLE_MEMORY << 20, f"no worker passes its memory limit ({at_once} at once)")


def shapes(bench: Bench) -> None:
    """The right side is sharded by its key, and every event has one partner before that side's filter."""
    heading("Right rows", "Pass its filter", "Shape", "To 1%: CPU, s", "MB", "To exact: CPU, s", "MB")
    for rows, shares in ((300_000, [100]), (1_000_000, [100]), (3_000_000, [100, 10, 1]), (12_000_000, [100, 10])):
        bench.load_partners(f"keys_{rows}", rows, "i")
        for share, (shape, without) in product(shares, SHAPES.items()):
            sql = joined(f"keys_{rows}", f"e.revenue > p.cost AND p.tag < {10 * share}", f"p.id = e.k % {rows}")
            if shape not in json.dumps(bench.ask(f"EXPLAIN {sql}", without).last["rows"]):
                continue
            early = [bench.ask(sql, without, until=0.01, seed=seed) for seed in range(3)]
            exact = bench.ask(sql, without)
            cpu, moved = median(run.cpu for run in early), median(run.moved for run in early)
            row(f"{rows:,}", f"{share}%", shape, f"{cpu:.2f}", mb(moved), f"{exact.cpu:.1f}", mb(exact.moved))


SECTIONS = {section.__name__: section for section in (aligned, selective, false_positives, hot_key, crowded, shapes)}


def load_events(bench: Bench) -> None:
    """`k` is a shuffling of the ids, so it is unique and says nothing of where a row lies."""
    columns = f"i AS id, i * 7919 % {EVENTS} AS k, (hash(i, 1) % 200000)::INTEGER AS revenue, (hash(i, 2) % 4)::INTEGER AS kind"
    bench.load("events", f"SELECT {columns} FROM range({EVENTS}) r(i)", "--shard-key id")


if __name__ == "__main__":
    with Bench(FLAGS) as bench:
        load_events(bench)
        for name in sys.argv[1:] or SECTIONS:
            print(f"\n## {name}")
            SECTIONS[name](bench)
    sys.exit(f"missed: {'; '.join(missed)}" if missed else 0)
