"""The promises that one counterexample breaks. Those that hold on average are in coverage.py."""

import math
from collections import Counter
from itertools import chain, pairwise, product

from .history import Fault, History, Query, close, estimate, half_width, intervals, number

CANCEL_SECONDS = 2
# An idle node's heartbeats stay far below this share of a core, and one task left running far above.
IDLE_CORES = 0.1
BUSY_CORES = 0.3
# A round that was wholly read before an outage may still be on its way for this long.
IN_FLIGHT_SECONDS = 1
# By when a query must have said that it is waiting.
NOTICE_SECONDS = 3
ELSEWHERE_SECONDS = 3
CLOCK_SLACK_SECONDS = 600
# What a replay must repeat of an update, besides its rows.
REPRODUCED = ("state", "snapshot", "unreachable", "inputs", "groups")
LARGE_GROUPS = 20
DEFAULT_MAX_ROWS = 1000
# The table that each workload's census counts.
COUNTED = ("events", "plays", "readings")
# A group with this many times the rows of the 21st cannot be mistaken for a small one.
CLEARLY_LARGER = 1.5
CUTS = ("cut", "deaf", "mute", "half_cut")
# No line can reach a client from a node under these. An isolated node is cut off from its clients too.
SILENCING = ("kill", "pause", "isolate", "power_loss", "destroy")
DISK_FAULTS = ("wipe", "roll_back", "corrupt", "truncate")


def on_two_hosts(history: History):
    """An acknowledged load is on at least two hosts."""
    for load in history.loads:
        for found in load.all("load_found"):
            harmed = any(it["kind"] in DISK_FAULTS and it["at"] <= found["at"] and load["at"] <= it.at("fault_holds")
                         for it in history.faults)  # fmt: skip
            if len(found["hosts"]) < 2 - harmed:
                yield found, f"batch {load['batch']} is on {found['hosts']}"


def in_two_zones(history: History):
    """While two zones are up, an acknowledged load is in both."""
    for zoned, found in product(history.all("zoned"), history.all("load_found")):
        if len(zones := {zoned["hosts"][host] for host in found["hosts"]}) < 2:
            # A copy may have been destroyed between the acknowledgment and the search.
            sent = next(load["at"] for load in history.loads if load["batch"] == found["batch"])
            harmed = any(it["kind"] == "destroy" and it["at"] <= found["at"] and sent <= it.at("fault_holds")
                         for it in history.faults)  # fmt: skip
            if not (harmed and zones):
                yield found, f"batch {found['batch']} is in {sorted(zones)}"


def acknowledged_only_when_safe(history: History):
    """No load is acknowledged with one host, without a quorum of the catalog, or in part."""
    for load in history.loads:
        for reply in load.all("load_acknowledged"):
            if reply["reply"]["rows"] != load["rows"]:
                yield reply, f"batch {load['batch']} has {load['rows']} rows, but got {reply['reply']}"
            for fault in history.faults:
                if fault["consequence"] in ("outage", "one host", "no quorum") and fault.spans(load["at"], reply["at"]):
                    yield reply, f"batch {load['batch']} was acknowledged"
        for reply in load.all("load_torn"):
            if reply["status"] == 200:
                yield reply, f"batch {load['batch']} was acknowledged without its end"


def loads_go_through(history: History):
    """Loads carry on with a machine down, and land once an outage is over."""
    for load in history.loads:
        for event in load.all("load_given_up"):
            yield event, f"batch {load['batch']}: {load.all('load_failed')[-1]['reply']:.300}"


def copied_again(history: History):
    """Lost copies are restored by themselves."""
    for event in history.all("unrepaired"):
        status = event["status"]
        down = [it["name"] for it in status.get("workers", []) if not it["up"]]
        yield event, f"not whole after a minute: {status.get('upkeep')}, down: {down}, members: {status.get('members')}"
    for event in history.all("unretired"):
        held = [it["segments"] for it in event["status"].get("workers", []) if it["name"] == event["node"]]
        yield event, f"{event['node']} is still listed {event['seconds']} s after it was retired, with {held} segments"


def includes_acknowledged_loads(history: History):
    """Every query sent after an acknowledgment includes the load, estimates too."""
    acknowledged = [(load.at("load_acknowledged"), load.snapshot(), load) for load in history.loads]
    for query in history.queries:
        due = [(snapshot, load) for at, snapshot, load in acknowledged if at < query["at"]]
        for event, update in query.answers():
            missing = {load["batch"] for snapshot, load in due if snapshot > update["snapshot"]}
            # A fifth of the table that has no row of a load of a thousand is not bad luck.
            read = min(update["inputs"].values())
            if query["shape"] == "census" and read >= 0.2 and update["groups"] == len(update["rows"]):
                counted = {it["batch"] for _, it in due if it["table"] in COUNTED and it["rows"] >= 1000}
                missing |= counted - {row[0] for row in update["rows"]}
            if missing:
                yield event, f"{query} on snapshot {update['snapshot']} lacks batches {sorted(missing)}"
                break


def whole_and_once(history: History):
    """A load is wholly in a query or wholly out, and counts once however often it is retried."""
    rows = {load["batch"]: load["rows"] for load in history.loads if load["manner"] != "torn"}
    for query in history.queries:
        for event, update in query.updates() if query["shape"] == "census" else []:
            for batch, count, *_ in update["rows"]:
                if batch not in rows or update["state"] == "exact" and count != rows[batch]:
                    yield event, f"{query} has {count} rows of batch {batch}, not {rows.get(batch, 0)}"


def exact_is_exact(history: History):
    """A result marked exact equals a single-machine reference."""
    for query in history.queries:
        for event, update in query.updates():
            if update["state"] == "exact":
                yield from ((event, f"{query} {it}") for it in differences(history, query["shape"], update))


def differences(history: History, shape: str, update: dict):
    """The first way, if any, in which an exact answer is not the true one."""
    truth, picked = history.truth(shape, update["snapshot"]), history.picked(shape, update["snapshot"])
    groups = [row[0] for row in update["rows"]]
    if not truth:
        return
    if Counter(groups) != Counter(list(truth)) if picked is None else groups != picked:
        yield f"has the wrong groups: {list(set(groups) ^ set(picked or truth))[:10] or 'repeated or out of order'}"
        return
    for group, *values in update["rows"]:
        if len(values) != len(truth[group]) or not all(map(_equal, values, truth[group])):
            yield f"has {values} in group {group}, not {truth[group]}"
            return


def stops_only_when_usable(history: History):
    """An answer that is called usable is that narrow in every aggregate of its 20 largest groups, or of its focus."""
    for query in history.queries:
        for event, update, until in query.stops():
            truth, rows = history.truth(query["shape"], update["snapshot"]), {it[0]: it[1:] for it in update["rows"]}
            # Where only some groups are returned, the largest are those among them.
            if history.picked(query["shape"], update["snapshot"]) is not None or update["groups"] > len(rows):
                truth = {group: values for group, values in truth.items() if group in rows}
            counts = [count for count, *_ in truth.values()]
            least = CLEARLY_LARGER * max(counts[LARGE_GROUPS:], default=0)
            for group in query.focuses(event)[-1] or (group for group, count in zip(truth, counts) if count > least):
                if group not in rows or max(map(half_width, rows[group])) > until * (1 + 1e-9):
                    yield event, f"{query} stopped at {until} on {group}: {rows.get(group)}"
                    break


def estimates_are_fresh(history: History):
    """No answer is cached: two queries that were not given the same seed read different samples."""
    earlier = {}
    for query in history.queries:
        for event, update in [pair for pair in query.updates() if intervals(pair[1])][:1]:
            sampled = frozenset(it for it in intervals(update).values() if not close(*it))
            # A few bounds could agree by luck, and so could samples of nearly everything.
            if len(sampled) >= 10 and _needs_much(update):
                twin = earlier.setdefault((*_subject(query), sampled), query)
                if twin["request"].get("seed", twin) != query["request"].get("seed", query):
                    yield event, f"{query} began with the very bounds of {twin}"


def estimates_keep_to_max_rows(history: History):
    """An inexact update carries at most `max_rows` groups, besides those of a focus."""
    for query in history.queries:
        for event, update in query.updates():
            focused = set().union(*filter(None, query.focuses(event)))
            rows = [row for row in update["rows"] if row[0] not in focused]
            if update["state"] != "exact" and len(rows) > query["request"].get("max_rows", DEFAULT_MAX_ROWS):
                yield event, f"{query} has {len(rows)} rows"
                break


def reaches_exact(history: History):
    """While every partition has a reachable copy, an uncancelled query reaches exact."""
    for query in history.queries:
        if query.all("cancel_sent") or query.all("disconnected"):
            continue
        last = query.all("update")[-1]["update"] if query.all("update") else {}
        if last.get("state") not in ("exact", "stopped" if "until" in query["request"] else "exact"):
            said = {name: last[name] for name in ("state", "inputs", "unreachable", "error") if name in last}
            refusals = [event["reply"] for event in query.all("refused")]
            yield query.events[-1], f"{query}, asked at {query['at']:.1f} s, ended on {said} {refusals[-1:]}"


def fractions_never_decrease(history: History):
    """The fraction of each input never decreases, even across coordinators, and is 1 at exact."""
    for query in history.queries:
        for (_, before), (event, after) in pairwise(query.updates()):
            if any(after["inputs"].get(name, -1) < fraction for name, fraction in before["inputs"].items()):
                yield event, f"{query} went from {before['inputs']} to {after['inputs']}"
            if after["snapshot"] != before["snapshot"]:
                yield event, f"{query} went from snapshot {before['snapshot']} to {after['snapshot']}"
        for event, update in query.updates():
            least = 1 if update["state"] == "exact" else 0
            if not update["inputs"] or not all(least <= fraction <= 1 for fraction in update["inputs"].values()):
                yield event, f"{query} is {update['state']} at {update['inputs']}"


def fractions_are_true(history: History):
    """A fraction is the true one, not a clamped one."""
    for query in history.queries:
        for event, update in query.answers() if query["shape"] == "ruler" else []:
            tags, fraction = len(history.truth("ruler", update["snapshot"])) - 1, update["inputs"]["q"]
            if abs(update["groups"] - fraction * tags) > 6 * math.sqrt(tags * fraction * (1 - fraction)) + 3:
                yield event, f"{query} claims {fraction:.3f}, but has seen {update['groups']} of {tags} tags"
        # A clamped fraction stands still while the answer under it changes.
        for (_, before), (event, after) in pairwise(query.answers()):
            if before["inputs"] == after["inputs"] and after["state"] != "exact":
                then, now = intervals(before), intervals(after)
                swapped = _swapped(before, after, refocused=query.at("focus_sent") < event["at"])
                cells = [cell for cell in then.keys() | now.keys() if cell[0] not in swapped]
                if not all(cell in then and cell in now and _same(then[cell], now[cell]) for cell in cells):
                    yield event, f"{query} changed its bounds at {after['inputs']}"


def no_narrowing_on_missing_data(history: History):
    """While a needed partition is unreachable, bounds never narrow."""
    blinding = _blinding(history)
    replays = {event["token"]: event["update"] for event in history.all("replayed")}
    for query in history.queries:
        outages = [it for it in blinding[query] if not _lacked_nothing(history, query, it, replays)]
        for (_, before), (event, after) in pairwise(query.answers()):
            blind = _needs_much(before) and any(
                it.spans(event["at"] - IN_FLIGHT_SECONDS, event["at"]) for it in outages
            )
            if (blind or before["state"] == after["state"] == "waiting") and _narrower(before, after):
                yield event, f"{query} narrowed from {before['inputs']} to {after['inputs']}, {after['state']}"


def says_that_it_waits(history: History):
    """A query that is held up by unreachable partitions says so, and names them."""
    blinding = _blinding(history)
    for query in history.queries:
        outages = blinding[query]
        for event, update in query.updates():
            if update["state"] == "waiting" and not update["unreachable"]:
                yield event, f"{query} waits for nothing"
                break
            since = event["at"] - NOTICE_SECONDS
            if (
                update["state"] == "running"
                and _needs_much(update)
                and any(it.spans(since, event["at"]) for it in outages)
            ):
                if not any(since < sent["at"] <= event["at"] for sent in query.all("sent")):
                    yield event, f"{query} is still said to be running"
                    break


def served_elsewhere(history: History):
    """When a coordinator is cut off from the workers, another is serving its clients within 3 seconds."""
    cuts = [it for it in history.faults if it["kind"] in ("cut", "cut_from_workers") and str(it).endswith("coordinator")]
    # The only coordinator of a cluster has nowhere to send them.
    coordinators = {event["coordinator"] for event in history.all("sent")}
    for cut, query in product([it for it in cuts if coordinators - {*it["nodes"]}], history.queries):
        heard = [event for event in query.events if event["event"] in ("sent", "update")]
        there = [event["at"] for event in heard if event["coordinator"] in cut["nodes"] and event["at"] >= cut["at"]]
        if not there or query.all("cancel_sent") or query.all("focus_sent"):
            continue
        since = max([cut.at("fault_holds")] + [it["at"] for it in query.all("sent") if it["at"] <= there[0]])
        moved = [it["at"] for it, _ in query.updates() if it["at"] > there[0] and it["coordinator"] not in cut["nodes"]]
        due, served = since + ELSEWHERE_SECONDS, min(moved, default=query.events[-1]["at"])
        if served > due and cut.spans(since, due) and history.faults_during(since, due) == [cut]:
            yield query.events[-1], f"{query} was left with {cut['nodes']} for {served - since:.1f} s"


def cancel_ends_the_stream(history: History):
    """A cancel, through any coordinator, ends the query within 2 seconds."""
    for query in history.queries:
        sent = query.at("cancel_sent")
        involved = {event["coordinator"] for event in query.all("sent") + query.all("cancel_sent")}
        # Then a line may be late, and not the cancel.
        if any(involved & {*fault["nodes"]} for fault in history.faults_during(sent, sent + CANCEL_SECONDS)):
            continue
        late = [event for event, _ in query.updates() if event["at"] > sent + CANCEL_SECONDS]
        if late:
            answers = [(event["status"], event["reply"]) for event in query.all("cancel_answered")]
            yield late[-1], f"{query} went on for {late[-1]['at'] - sent:.1f} s after the cancel got {answers}"


def cancel_is_not_denied(history: History):
    """A cancel that took effect is not answered 404. One that came after the query's end may be."""
    for query in history.queries:
        ended = next((event["at"] for event, update in query.updates() if update["state"] == "cancelled"), math.inf)
        answers = query.all("cancel_answered")
        # Nothing else that the client did can have cancelled it.
        if query.at("cancel_sent") <= ended < query.at("disconnected") and {it["status"] for it in answers} == {404}:
            yield answers[-1], f"{query} ended as cancelled, yet its cancel got {answers[-1]['reply']}"


def cancel_stops_the_work(history: History):
    """Cancelling stops all work within 2 seconds, also on workers that the cancel cannot reach."""
    for trial in history.all("cancel_measured"):
        busy = {node: cores for node, cores in trial["after"].items() if cores > IDLE_CORES}
        if busy:
            yield trial, f"cancelled {trial['way']}, yet these cores were in use from 2 s to 3 s after: {busy}"
    for trial in history.all("aftermath_measured"):
        if busy := {node: peak for node, peak in trial["peaks"].items() if peak["cores"] > IDLE_CORES}:
            yield trial, f"these woke again, so many seconds after the cancel: {busy}"


def cancel_spares_other_work(history: History):
    """A build or a query that was going on beside the cancelled ones comes to its end."""
    for trial in history.all("cancel_measured"):
        if not trial.get("outlasted", True):
            yield trial, f"cancelled {trial['way']}, and the other work never ended"


def partitions_grow(history: History):
    """The partitions can be raised under load, and no fault takes that back."""
    for event in history.all("grown"):
        if not event["acknowledged"] or {*event["found"].values()} != {event["wanted"]}:
            yield event, f"{event['wanted']} were asked for, and the coordinators have {event['found']}"


def a_line_each_second(history: History):
    """A coordinator that is left running never leaves a stream silent for 1.5 seconds, nor is so late to begin it."""
    for query in history.queries:
        for before, event in pairwise(it for it in query.events if not it["event"].startswith(("cancel", "focus"))):
            if event["event"] != "silence":
                continue
            span = (before["at"], event["at"])
            faults = history.faults_during(*span)
            own = [it for it in faults if event["coordinator"] in it["nodes"]]
            if any(_silences(it, *span) for it in own):
                continue
            # A first line names a snapshot, which only the catalog can give.
            no_catalog = any(it["kind"] in CUTS for it in own) or any("catalog" in str(it) for it in faults)
            if before["event"] == "update" or not no_catalog:
                yield event, f"{query} heard nothing from {event['coordinator']} after its last {before['event']}"


def nodes_stay_up(history: History):
    """No node dies unless it is killed. Only a worker must outlive damage to its files, and etcd may die when full."""
    for event in history.all("died"):
        kinds = [it["kind"] for it in history.faults_during(event["at"], event["at"]) if event["node"] in it["nodes"]]
        excuses = {"coordinator": {"corrupt", "truncate"}, "catalog": {"corrupt", "truncate", "fill"}}
        if not excuses.get(event["node"].split("-")[0], set()) & set(kinds):
            yield event, f"{event['node']} died"


def strangers_stay_out(history: History):
    """Nobody gets in without the right to."""
    for event in history.all("door_tried"):
        if event["got_in"] and not event["entitled"]:
            yield event, f"{event['attempt']}: {event['evidence']}"


def the_test_was_real(history: History):
    """Not a promise: a run that did not do what it set out to do shows nothing."""
    for event in history.all("suite_failed"):
        yield event, event["error"]
    if not history.all("ended"):
        yield history.events[-1], "the scenario did not end"
    for event in history.all("explained"):
        if event["wanted"] not in event["plan"]:
            yield event, f"{event['shape']} is no longer planned as {event['wanted']!r}: {event['plan'][-500:]}"
    estimated = {query.question() for query in history.queries if any(intervals(it) for _, it in query.updates())}
    referred = {event["shape"] for event in history.all("reference")}
    for event in history.all("explained"):
        known = event["shape"] in referred or history.truth(event["shape"], math.inf)
        if known and event["wanted"] != "exact only" and event["shape"].split("/")[0] not in estimated:
            yield event, f"{event['shape']} never stated an interval"
    for outage in _outages(history):
        held = (query for query, outages in _blinding(history).items() if outage in outages and _is_held(query, outage))
        if all(_outran(history, query, outage) for query in held):
            yield outage.events[0], "the outage held up no interval"
    for event in history.all("clock_read"):
        if abs(event["ahead"] - event["wanted"]) > CLOCK_SLACK_SECONDS:
            yield event, f"the clock of {event['node']} is {event['ahead']} s ahead, and not {event['wanted']}"
    for event in history.all("packets_lost"):
        if not event["packets"]:
            yield event, "the cut lost no packet"
    for event in history.all("door_tried"):
        if event["entitled"] and not event["got_in"]:
            yield event, f"the door was shut to one who has the right: {event['attempt']}: {event['evidence']}"
    for event in history.all("projections_read"):
        if not event["by"]:
            yield event, "no query that was cancelled reads a projection"
    for trial in history.all("cancel_measured"):
        if trial.get("alone"):
            yield trial, f"the other work was over before the cancel {trial['way']}"
    # Work must be going on before a cancel, and must go on without one.
    for kind, moment in (("cancel_measured", "before"), ("cancel_withheld", "after")):
        for trial in history.all(kind):
            least = min(cores for node, cores in trial[moment].items() if node.startswith("worker"))
            if least < BUSY_CORES or trial["running"] < trial["queries"]:
                yield (
                    trial,
                    f"there was too little to cancel {trial['way']}: {trial['running']} queries on {trial[moment]}",
                )


def _silences(fault: Fault, start: float, end: float) -> bool:
    """A harmed disk takes a restart, as the fault begins or lifts. In between, the node runs."""
    return fault["kind"] in SILENCING or fault["kind"] in DISK_FAULTS and not fault.spans(start, end)


def _outages(history: History) -> list[Fault]:
    return [fault for fault in history.faults if fault["consequence"] == "outage"]


def _blinding(history: History) -> dict[Query, list[Fault]]:
    """The outages that hid data from each query.

    The host that is left may have fetched a whole table earlier. A query that is asked and rightly answered within
    the outage proves it, for its shape and snapshot.
    """
    outages, proofs = _outages(history), set()
    for query in history.queries:
        for event, update in query.updates()[-1:]:
            spanning = [it for it in outages if it.spans(query["at"], event["at"])]
            if spanning and _is_rightly_exact(history, query["shape"], update):
                proofs |= {(outage, _subject(query)) for outage in spanning}
    return {query: [it for it in outages if (it, _subject(query)) not in proofs] for query in history.queries}


def _lacked_nothing(history: History, query: Query, outage: Fault, replays: dict[str, dict | None]) -> bool:
    """It outran the outage, and every answer that it gave within it has been reproduced."""
    within = [update for event, update in query.answers() if outage.spans(event["at"], event["at"])]
    answers = [update for update in within if update["rows"] or update["state"] == "exact"]
    reproduced = all(_reproduces(replays.get(update["resume"]), update) for update in answers)
    return bool(answers) and reproduced and _outran(history, query, outage)


def _outran(history: History, query: Query, outage: Fault) -> bool:
    """Asked before the outage, and rightly answered within it. So it may have read in time what the outage hid."""
    event, update = query.updates()[-1]
    in_time = query["at"] <= outage.at("fault_holds") and outage.spans(event["at"], event["at"])
    return in_time and _is_rightly_exact(history, query["shape"], update)


def _reproduces(replay: dict | None, update: dict) -> bool:
    """Whether the healed cluster, resumed from the update's token, said the same, with nothing out of reach."""
    if replay is None or replay["unreachable"] or any(replay[name] != update[name] for name in REPRODUCED):
        return False
    again, rows = (sorted(it["rows"], key=lambda row: str(row[0])) for it in (replay, update))
    return [*map(len, again)] == [*map(len, rows)] and all(map(_same_cell, chain(*again), chain(*rows)))


def _same_cell(a, b) -> bool:
    if isinstance(a, dict) and isinstance(b, dict):
        bounds, others = ((it["low"], it["high"]) for it in (a, b))
        bounded_alike = bounds == others or None not in bounds + others and _same(bounds, others)
        return bounded_alike and _same_cell(a["value"], b["value"])
    return close(a, b) if isinstance(a, float) and isinstance(b, float) else a == b


def _is_rightly_exact(history: History, shape: str, update: dict) -> bool:
    known = update["state"] == "exact" and history.truth(shape, update["snapshot"])
    return bool(known) and not any(differences(history, shape, update))


def _subject(query: Query) -> tuple[str, int | None]:
    return query["shape"], next((update["snapshot"] for _, update in query.updates()), None)


def _is_held(query: Query, outage: Fault) -> bool:
    """Whether the outage caught it with bounds that could have narrowed."""
    return any(
        outage.spans(event["at"] - IN_FLIGHT_SECONDS, event["at"]) and _needs_much(update) and intervals(update)
        for event, update in query.answers()
    )


def _swapped(before: dict, after: dict, refocused: bool) -> set:
    """The groups that only one update shows, if a new focus explains that, or a tie for the last row shown."""
    counts = [{row[0]: estimate(row[1]) for row in update["rows"]} for update in (before, after)]
    swapped = {group: (counts[0] | counts[1])[group] for group in counts[0].keys() ^ counts[1].keys()}
    cut_short = before["groups"] == after["groups"] > len(counts[0]) == len(counts[1]) > 0
    tied = cut_short and {*swapped.values()} == {min(counts[0].values())}
    return set(swapped) if refocused or tied else set()


def _needs_much(update: dict) -> bool:
    """Near its end, a query may need nothing but what the one host that is left holds."""
    return min(update["inputs"].values()) < 0.9


def _equal(cell, wanted) -> bool:
    if isinstance(wanted, float):
        return isinstance(cell, (int, float)) and close(cell, wanted)
    return not isinstance(cell, float) and number(cell) == wanted


def _same(a: tuple[float, float], b: tuple[float, float]) -> bool:
    """A bound near zero is a difference of two larger numbers, and has their rounding."""
    return all(abs(x - y) <= 1e-6 * max(map(abs, a)) for x, y in zip(a, b))


def _narrower(before: dict, after: dict) -> bool:
    then = {cell: high - low for cell, (low, high) in intervals(before).items()}
    now = {cell: high - low for cell, (low, high) in intervals(after).items()}
    return after["state"] == "exact" or any(
        width < then.get(cell, math.inf) * (1 - 1e-6) for cell, width in now.items()
    )


RULES = [
    on_two_hosts,
    in_two_zones,
    acknowledged_only_when_safe,
    loads_go_through,
    copied_again,
    includes_acknowledged_loads,
    whole_and_once,
    exact_is_exact,
    stops_only_when_usable,
    estimates_are_fresh,
    estimates_keep_to_max_rows,
    reaches_exact,
    fractions_never_decrease,
    fractions_are_true,
    no_narrowing_on_missing_data,
    says_that_it_waits,
    served_elsewhere,
    cancel_ends_the_stream,
    cancel_is_not_denied,
    cancel_stops_the_work,
    cancel_spares_other_work,
    partitions_grow,
    a_line_each_second,
    nodes_stay_up,
    strangers_stay_out,
    the_test_was_real,
]
