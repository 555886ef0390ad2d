"""Where the time of a trial went, as Markdown. The limits, and the reasons for what it shows, are left to the reader."""

import itertools
import statistics
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from asks import KINDS, Ask, asks
from plan import Plan
from records import Record, Span, added, percentile

# A machine has finished one of these phases when it has its last new file of that kind.
FILES_OF = {"load": "now:segment", "lay_out": "now:side"}
# It has finished any other when it has done so much of its computing.
NEARLY_ALL = 0.99
# These steps only look on.
ONLOOKERS = ("start", "wait", "wait_for_stores", "watch", "heaviest", "deal", "history", "profile", "pack")
MOST_NAMED = 8


def report(plan: Plan, packs: Path, tunnel: str, span: list[list[str]]) -> None:
    """Prints where the time went, by phase and by query."""
    records = {record.name: record for record in map(Record, sorted(packs.rglob("*.tar.xz")))}
    workers, coordinators = (
        [records[it] for it in names if it in records] for names in (plan.workers, plan.coordinators)
    )
    clients = [record for record in records.values() if record not in workers + coordinators]
    made = [worker.phases["generate"] for worker in workers if "generate" in worker.phases]
    spans = {"generate": Span(min(it.began for it in made), max(it.ended for it in made))} if made else {}
    spans |= {name: span for it in clients for name, span in it.phases.items() if name not in (*ONLOOKERS, "generate")}
    spans |= {name: Span(float(began), float(ended)) for name, began, ended in span}
    phases = [Phase(name, when, workers, tunnel) for name, when in sorted(spans.items(), key=lambda it: it[1].began)]

    print(f"{len(workers)} of {len(plan.workers)} workers' machines have a record. Times are seconds.\n")
    table("Phase,Took,Half,90%,Last,Computing,Sending,Disk,Stolen,Idle,Else", (phase.row() for phase in phases))
    every_ask = [ask for coordinator in coordinators for ask in asks(coordinator)]
    history = {query: row for client in clients for query, row in client.history.items()}
    for phase in phases:
        print(f"## {phase.name}\n")
        phase.explain(coordinators)
        if phase.name.endswith(": asking"):
            print("```", *(it.texts.get(phase.name.split(":")[0] + ".waits", "") for it in clients), "```\n", sep="\n")
            explain_asks([ask for ask in every_ask if phase.span.has(ask.sent)], history)


@dataclass(frozen=True)
class Phase:
    name: str
    span: Span
    workers: list[Record]
    tunnel: str

    def finish(self, worker: Record) -> float:
        """In seconds from the phase's beginning."""
        seconds = worker.during(self.span)
        moments: Iterable[float]
        if own := worker.phases.get(self.name):
            moments = [own.ended]
        elif files := FILES_OF.get(self.name.split()[0]):
            moments = [b["at"] for a, b in itertools.pairwise(seconds) if b.get(files, 0) > a.get(files, 0)]
        else:
            done = list(itertools.accumulate(it.get("cpu:urgent", 0) + it.get("cpu:background", 0) for it in seconds))
            moments = [it["at"] for it, ms in zip(seconds, done, strict=True) if ms >= NEARLY_ALL * done[-1]][:1]
        return max(moments, default=self.span.began) - self.span.began

    def row(self) -> list[str]:
        half, most, last = (percentile(map(self.finish, self.workers), share) for share in (0.5, 0.9, 1))
        totals = added(it.totals(Span(self.span.began, self.span.began + most)) for it in self.workers)
        return [self.name, *(f"{it:.0f}" for it in (self.span.seconds, half, most, last)), *self.shares(totals)]

    def shares(self, totals: Counter[str]) -> list[str]:
        """Of all cores' time."""
        computing = totals["cpu:node"] - totals["cpu:network"] + totals["cpu:ballpark"]
        sending = totals["cpu:network"] + totals["cpu:store"] + totals[f"cpu:{self.tunnel}"]
        parts = [computing, sending, totals["iowait"], totals["steal"], totals["idle"]]
        parts.append(max(0, totals["core_ms"] - sum(parts)))
        return [f"{part / max(1, totals['core_ms']):.0%}" for part in parts]

    def explain(self, coordinators: list[Record]) -> None:
        for role, records in (("Workers", self.workers), ("Coordinators", coordinators)):
            totals = added(it.totals(self.span) for it in records)
            seconds = [second for it in records for second in it.during(self.span)]
            if not seconds:
                continue
            print(f"- {role}, of {totals['core_ms'] / 1000:.0f} core-s:", prefixed(totals, "cpu:", 1000))
            print("  - Waiting for a core, s:", prefixed(totals, "queued:", 1000))
            print(f"  - Stalled, of {totals['ms'] / 1000:.0f} s:", prefixed(totals, "stalled:", 1000))
            print("  - Sent, MiB:", prefixed(totals, "sent:", 1024))
            print(f"  - Disk, MiB: read {totals['read'] >> 10}, written {totals['written'] >> 10}")
            print("  - " + ", ".join(f"{key} {totals[key]}" for key in ("dials", "resent", "faults")))
            levels = {key: [it.get(key, 0) for it in seconds] for key in seconds[-1] if key.startswith("now:")}
            print("  - " + ", ".join(f"{key[4:]} {min(it)} to {max(it)}" for key, it in levels.items()))
            print("  - Profile:", leading(added(it.functions(self.span) for it in records), 2 * MOST_NAMED))
        print()
        in_order = sorted(self.workers, key=self.finish)
        groups = {"The first 90%": in_order[: (cut := len(in_order) * 9 // 10)], "The last 10%": in_order[cut:]}
        groups |= {worker.name: [worker] for worker in in_order[-3:]}
        heading = "Machines,Finished,Generated in,Core-s,New files,Computing,Sending,Disk,Stolen,Idle,Else"
        table(heading, ([name, *self.typical(workers)] for name, workers in groups.items() if workers))

    def typical(self, workers: list[Record]) -> list[str]:
        """Each machine generates as many rows, so the time of that tells a slower one from one with more work."""

        def figures(worker: Record) -> tuple[float, ...]:
            files = [it.get(FILES_OF.get(self.name.split()[0], "now:side"), 0) for it in worker.during(self.span)] or [
                0
            ]
            generating = worker.phases.get("generate", Span(0, 0)).seconds
            return self.finish(worker), generating, worker.totals(self.span)["cpu:node"] / 1000, files[-1] - files[0]

        medians = (f"{statistics.median(it):.0f}" for it in zip(*map(figures, workers), strict=True))
        return [*medians, *self.shares(added(worker.totals(self.span) for worker in workers))]


def explain_asks(every_ask: list[Ask], history: dict[str, dict[str, str]]) -> None:
    def costs(some: list[Ask]) -> list[str]:
        rows = [history[ask.id] for ask in some if ask.id in history]
        units = {"rows_read": 1e6, "bytes_moved": 1 << 20, "cpu_ms": 1000, "waiting_ms": 1000}
        return [f"{percentile((int(row[it]) / unit for row in rows), 0.5):.1f}" for it, unit in units.items()]

    def spread(seconds: list[float]) -> list[str]:
        return [str(len(seconds)), *(f"{percentile(seconds, share):.2f}" for share in (0.5, 0.9, 0.99))]

    kinds = {kind: [ask for ask in every_ask if ask.kind == kind] for kind in KINDS} | {"the mix": every_ask}
    heading = "Queries,Half,90%,99%,Million rows,MiB moved,Tasks' core-s,Tasks' waiting s"
    rows = []
    for kind, some in kinds.items():
        left = [ask for ask in some if ask.state == "cancelled"]
        course = added(ask.course for ask in some)
        rounds = percentile((ask.rounds_to_usable for ask in some), 0.5)
        rows.append([kind, *spread([ask.to_usable for ask in some]), *costs(left), str(rounds), leading(course)])
    table(f"To usable,{heading},Rounds,Spent on", rows)
    exact = {kind: [ask for ask in some if ask.state == "exact"] for kind, some in kinds.items()}
    table(
        f"To exact,{heading}",
        ([kind, *spread([it.seconds for it in some]), *costs(some)] for kind, some in exact.items()),
    )

    usable = sorted((ask for ask in every_ask if ask.to_usable < float("inf")), key=lambda ask: ask.to_usable)
    for name, some in (("All", usable), ("The slowest 1%", usable[len(usable) * 99 // 100 :])):
        print(f"- {name}: {leading(Counter(ask.kind for ask in some))}")
        print(f"  - Spent on: {leading(added(ask.course for ask in some))}")
        print("  - Slowest node:", leading(Counter(history[it.id]["slowest_node"] for it in some if it.id in history)))
    print()


def prefixed(totals: Counter[str], prefix: str, unit: int) -> str:
    some = [(key.removeprefix(prefix), total // unit) for key, total in totals.most_common() if key.startswith(prefix)]
    return ", ".join(f"{name} {total}" for name, total in some if total)


def leading(counts: Counter[str], most: int = MOST_NAMED) -> str:
    return ", ".join(f"{name} {count / (counts.total() or 1):.0%}" for name, count in counts.most_common(most))


def table(heading: str, rows: Iterable[list[str]]) -> None:
    names = heading.split(",")
    for cells in (names, ["---"] * len(names), *rows):
        print("|", " | ".join(cells), "|")
    print()
