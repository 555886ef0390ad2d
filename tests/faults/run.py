"""The fault suite: plays scenarios on real clusters, records them, and judges the records.

Each scenario runs in network, mount and process namespaces of its own, so it can cut links and fill disks
without touching the machine, and leaves nothing running. That takes Linux, and either root or subordinate
ids (`uidmap`). Nothing here knows more of the engine than its commands and its contract.
"""

import argparse
import os
import queue
import random
import shutil
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import among_workers
import by_value
import cancels
import clocks
import corrections
import cut_off
import dealt
import drivers
import growth
import large_table
import ledgers
import long_feed
import long_loads
import many_workers
import merges
import nested
import old_catalog
import overload
import partners
import pile_ups
import postings
import projections
import record
import rush
import seasons
import sick_disks
import storm
import stragglers
import strangers
import texts
import versions
import writers
import zones
from cluster import shell
from faults import meanwhile
from judge import judge
from scene import Scene

ROOT = Path(__file__).parents[2]
SCENARIOS = {
    # It lasts an hour, so it comes first, and the others are played beside it.
    "long_feed": long_feed.run,
    "rush": rush.one_machine_after_another,
    "embedded": rush.embedded,
    "old_catalog": old_catalog.embedded,
    "outgrown_catalog": old_catalog.outgrown,
    "old_etcd": old_catalog.etcd,
    "workers": partial(storm.one_at_a_time, role="worker"),
    "coordinators": partial(storm.one_at_a_time, role="coordinator"),
    "catalog": partial(storm.one_at_a_time, role="catalog"),
    "outages": storm.outages,
    "many_at_once": storm.many_at_once,
    "replacement": storm.replacement,
    "zones": zones.whole_zones,
    "several_workers": zones.several_workers,
    "pile_ups": pile_ups.survivable,
    "blackouts": pile_ups.blackouts,
    "repeats": pile_ups.repeats,
    "stragglers": partial(stragglers.run, contracts=4),
    "every_copy_slow": partial(stragglers.run, contracts=1),
    "strangers": strangers.run,
    "cut_off": partial(cut_off.run, catalog="etcd"),
    "cut_off_embedded": partial(cut_off.run, catalog="embedded"),
    "workers_return": cut_off.workers_return,
    "among_workers": among_workers.run,
    "clocks": clocks.run,
    "corrections": corrections.run,
    "writers": writers.run,
    "merges": merges.run,
    "postings": postings.run,
    "postings_in_zones": postings.in_zones,
    "drivers": drivers.run,
    "transactions": ledgers.transactions,
    "retention": ledgers.retention,
    "seasons": seasons.run,
    "sick_disks": sick_disks.run,
    "sick_side_files": sick_disks.under_side_files,
    "long_loads": long_loads.run,
    "nested": nested.run,
    "growth": growth.run,
    "texts": texts.run,
    "large_table": large_table.run,
    "projections": projections.run,
    "dealt": dealt.run,
    "partners": partners.run,
    "by_value": by_value.run,
    "versions": versions.run,
    "cancels": partial(cancels.run, layout="fixed"),
    "cancels_auto": partial(cancels.run, layout="auto"),
    "cancels_in_company": cancels.in_company,
    "after_cancels": partial(cancels.aftermath, layout="auto"),
    "after_cancels_fixed": partial(cancels.aftermath, layout="fixed"),
    "overload": partial(overload.run, layout="auto"),
    "overload_fixed": partial(overload.run, layout="fixed"),
    "many_workers": partial(many_workers.run, restarts=False),
    "many_workers_restart": partial(many_workers.run, restarts=True),
    "many_workers_starved": partial(many_workers.run, starves=True),
    "brief": storm.brief,
}
FULL = [name for name in SCENARIOS if name != "brief"]
SHORT = ["brief", "rush", "every_copy_slow", "strangers", "corrections", "writers", "cancels", "cancels_auto"]
# These use every core, or measure what their cores can do.
ALONE = [name for name in SCENARIOS if any(word in name for word in ("cancels", "overload", "many_workers", "among"))]
# A scenario is ended after so long, and so many times `--hold`.
LIMIT_SECONDS, HOLDS = 900, 130
LONGER = {"long_feed": long_feed.SECONDS}


def play(name: str, options: argparse.Namespace) -> None:
    """Runs inside the namespaces."""
    folder = options.out / name
    scratch = folder / "scratch"
    scratch.mkdir()
    shell("ip", "link", "set", "lo", "up")
    shell("mount", "-t", "tmpfs", "scratch", scratch)
    recorder = record.Recorder(folder / "record.jsonl.gz")
    threading.excepthook = lambda hook: recorder(
        "suite_failed", error="".join(traceback.format_exception(hook.exc_value))
    )
    recorder("began", scenario=name, seed=options.seed)
    try:
        dice = random.Random(f"{options.seed}/{name}")
        with meanwhile(partial(watch_for_stalls, recorder)):
            SCENARIOS[name](Scene(options.binary, scratch, recorder, options.seed, dice, options.short, options.hold))
        recorder("ended")
    except Exception:
        recorder("suite_failed", error=traceback.format_exc())
    finally:
        recorder.close()
        with suppress(FileNotFoundError):
            shutil.copytree(scratch / "cluster/logs", folder / "logs")


def watch_for_stalls(recorder: record.Recorder, over: threading.Event) -> None:
    """While the suite itself is kept off the processors, everything that it receives looks late."""
    began = time.monotonic()
    over.wait(0.05)
    if (lasted := time.monotonic() - began) > 0.5:
        recorder("suite_stalled", seconds=round(lasted, 1))


def isolate(name: str, options: argparse.Namespace) -> None:
    folder = options.out / name
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    as_root = [] if os.geteuid() == 0 else ["--map-root-user", "--map-auto"]
    namespaces = ["unshare", *as_root, "--net", "--pid", "--mount-proc", "--kill-child"]
    # The shell is the namespace's first process, and so reaps the nodes that are killed.
    reaper = [
        "bash",
        "-c",
        'PATH=$PATH:/usr/sbin; timeout "$@"; exit $?',
        "-",
        str(LIMIT_SECONDS + HOLDS * options.hold + LONGER.get(name, 0)),
    ]
    flags = [f"--seed={options.seed}", f"--binary={options.binary}", f"--out={options.out}", f"--hold={options.hold}"]
    subprocess.run(
        [*namespaces, *reaper, sys.executable, __file__, "--inside", name, *flags, *["--short"] * options.short]
    )


def verdict(name: str, options: argparse.Namespace) -> subprocess.CompletedProcess:
    """Judges in another process, which leaves the others a core of their own."""
    isolate(name, options)
    command = [sys.executable, __file__, "--judge", name, f"--out={options.out}"]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    (options.out / name / "report.txt").write_text(done.stdout)
    print(done.stdout, flush=True)
    return done


def keep_to_a_share(shares: queue.SimpleQueue) -> None:
    """The scenarios that this thread starts inherit its cores, so that those side by side cannot slow each other."""
    os.sched_setaffinity(0, shares.get())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"any of: {', '.join(SCENARIOS)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--short", action="store_true", help="the few faults that `make test` runs")
    parser.add_argument("--hold", type=float, default=4, help="the least seconds that a fault lasts")
    parser.add_argument("--judge", action="store_true", help="only judge the records of an earlier run")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 12), help="scenarios at once")
    parser.add_argument("--binary", type=lambda path: Path(path).resolve(), default=ROOT / "target/release/ballpark")
    parser.add_argument("--out", type=lambda path: Path(path).resolve(), default=ROOT / "target/faults")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    names = options.scenarios or (SHORT if options.short else FULL)
    if options.inside:
        play(names[0], options)
        return 0
    if options.judge:
        reports = [judge(record.read(options.out / name / "record.jsonl.gz")) for name in names]
        print(*reports, sep="\n\n")
        return any(report.violations for report in reports)
    verdicts = {name: verdict(name, options) for name in names if name in ALONE}
    others = [name for name in names if name not in ALONE]
    cores, shares = sorted(os.sched_getaffinity(0)), queue.SimpleQueue()
    for job in range(options.jobs):
        shares.put(cores[job * len(cores) // options.jobs : (job + 1) * len(cores) // options.jobs] or cores)
    with ThreadPoolExecutor(options.jobs, initializer=keep_to_a_share, initargs=(shares,)) as pool:
        verdicts |= zip(others, pool.map(partial(verdict, options=options), others))
    failed = [name for name, done in verdicts.items() if done.returncode]
    for name in failed:
        for log in sorted((options.out / name).glob("logs/*.log")):
            print(log.name, *log.read_text(errors="replace").splitlines()[-3:], sep="\n  ")
        print(verdicts[name].stdout)
    print(
        f"FAILED: {', '.join(failed)}" if failed else "Every promise held.", f"Records and logs are in {options.out}."
    )
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
