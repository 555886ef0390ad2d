"""The judge: a pure function from a record to the promises that it shows broken.

A rule is a generator that takes the history and yields (event, complaint). Its docstring is the promise.
"""

from collections import Counter
from dataclasses import dataclass

from . import analysts, chores, corrections, coverage, merges, naive, overload, partners, projections, promises, writers
from . import among_workers, long_feed, many_workers, postings, seasons
from .history import Event, History

RULES = [*promises.RULES, *coverage.RULES, *analysts.RULES, *chores.RULES, *overload.RULES, naive.stragglers_bite]
RULES += corrections.RULES + projections.RULES + writers.RULES + merges.RULES + partners.RULES
RULES += among_workers.RULES + long_feed.RULES + many_workers.RULES + postings.RULES + seasons.RULES
SHOWN = 4


@dataclass(frozen=True)
class Violation:
    rule: str
    text: str


@dataclass(frozen=True)
class Report:
    figures: list[str]
    violations: list[Violation]

    def __str__(self) -> str:
        lines = list(self.figures)
        for rule in RULES:
            texts = [violation.text for violation in self.violations if violation.rule == rule.__name__]
            if texts:
                lines.append(f"BROKEN {len(texts)}x {rule.__name__}: {rule.__doc__.splitlines()[0]}")
                lines += [f"  {text}" for text in texts[:SHOWN]]
        return "\n  ".join(lines + ([] if self.violations else ["no violation"]))


def judge(events: list[Event], rules=RULES) -> Report:
    history = History(events)
    violations = [
        Violation(rule.__name__, f"{_circumstances(history, event)}: {complaint}")
        for rule in rules
        for event, complaint in rule(history)
    ]
    parts = (analysts, chores, corrections, coverage, merges, naive, overload, partners, projections, writers)
    parts += (among_workers, long_feed, many_workers, postings, seasons)
    figures = [line for part in parts for line in part.figures(history)]
    return Report(_counts(history) + figures, violations)


def _circumstances(history: History, event: Event) -> str:
    faults = [f"{fault} {fault['nodes'][:4]}" for fault in history.faults_during(event["at"] - 2, event["at"])]
    stalls = [it["seconds"] for it in history.all("suite_stalled") if -5 < event["at"] - it["at"] < 2]
    faults += [f"the suite stalled for {max(stalls)} s"] if stalls else []
    return f"at {event['at']:.1f} s, load average {event['load_average']}, {'; '.join(faults) or 'calm'}"


def _counts(history: History) -> list[str]:
    def tally(names) -> str:
        return ", ".join(f"{count} {name}" for name, count in Counter(names).most_common())

    events, averages = history.events, [event["load_average"] for event in history.events]
    states = [event["update"]["state"] for event in history.all("update")]
    mishaps = ("load_failed", "load_torn", "refused", "silence", "broken", "died", "needed_wiping", "suite_stalled")
    mishaps += ("cancel_put_off",)
    counts = {
        "faults": tally(map(str, history.faults)),
        "loads": tally(load["manner"] for load in history.loads),
        "queries": tally(query.question() for query in history.queries),
        "resumed": sum(event["resumes"] for event in history.all("sent")),
        "updates": tally(states),
        "mishaps": tally(event["event"] for event in events if event["event"] in mishaps),
        "doors tried": tally("with the right" if it["entitled"] else "without" for it in history.all("door_tried")),
    }
    for trial in history.all("cancel_withheld") + history.all("cancel_measured"):
        before, after = (sum(trial[moment].values()) for moment in ("before", "after"))
        counts[f"cancelled {trial['way']}"] = f"{before:.1f} cores before, {after:.2f} from 2 s after"
    title = f"== {history['scenario']}, seed {history['seed']}: {events[-1]['at']:.0f} s"
    title += f", load average {min(averages)} to {max(averages)}"
    return [title] + [f"{name}: {count}" for name, count in counts.items() if count]
