"""A judge that passes everything proves nothing. So each rule is shown a real record with one lie planted in it.

The records are the excerpts that are kept of the scenarios. A lie needs a place where it is sure to be one, such as a
query that was resumed while it ran, and a fresh run may by chance have none.
"""

import copy
import functools
import pickle
from collections.abc import Callable
from decimal import Decimal
from itertools import cycle, islice, pairwise

import excerpt
import pytest
import record
from judge import RULES, judge
from judge.among_workers import KINDS, cuts_among_workers_stop_nothing
from judge.analysts import ENOUGH_QUERIES, SEEN
from judge.coverage import intervals_cover
from judge.history import Fault, History, Load, Query, intervals
from judge.many_workers import many_workers_stay_calm
from judge.overload import overload_is_borne
from judge.promises import cancel_is_not_denied, no_narrowing_on_missing_data, says_that_it_waits
from meters import HEADLINE

LIES: list[tuple[str, str, Callable[[History], None]]] = []


def caught_by(rule: str, scenario: str = "brief"):
    return lambda lie: LIES.append((rule, scenario, lie))


def updates(history: History, shape: str, state: str) -> list[dict]:
    queries = [query for query in history.queries if query["shape"] == shape]
    return [update for query in queries for _, update in query.answers() if update["state"] == state]


def estimates(history: History, shape: str) -> list[dict]:
    return [
        update for state in ("running", "stopped") for update in updates(history, shape, state) if intervals(update)
    ]


def move_bounds(update: dict, scale: float = 1, shift: float = 0) -> None:
    """Scales every interval about its middle, and shifts it by so many half-widths."""
    for cell in (cell for row in update["rows"] for cell in row[1:] if cell["low"] is not None):
        middle, half = (cell["high"] + cell["low"]) / 2, (cell["high"] - cell["low"]) / 2
        cell.update(low=middle + half * (shift - scale), high=middle + half * (shift + scale))


def widen_one_cell(history: History, query: Query) -> None:
    """Makes one interval a hundredth too wide for the query's stop: in a group of its focus, or else the largest."""
    event, update, until = query.stops()[0]
    group, *_ = query.focuses(event)[-1] or history.truth(query["shape"], update["snapshot"])
    cell = next(row[-1] for row in update["rows"] if row[0] == group)
    half = 1.01 * until * abs(cell["value"])
    cell.update(low=cell["value"] - half, high=cell["value"] + half)


def two_estimates_in_a_row(history: History) -> tuple[dict, dict]:
    """Of a query's first lines, any number may have no rows yet."""
    answers = ([update for _, update in it.answers()] for it in history.queries if it["shape"] == "cached")
    return next(pair for it in answers for pair in pairwise(it) if all(map(intervals, pair)))


def first_small_load(history: History) -> Load:
    calm = (load for load in history.loads if not history.faults_during(load["at"], load.events[-1]["at"]))
    return next(load for load in calm if load["rows"] < 5000 and load.all("load_found"))


def the_outage(history: History) -> Fault:
    (outage,) = [fault for fault in history.faults if fault["consequence"] == "outage"]
    return outage


def narrow_in_the_outage(history: History) -> tuple[Query, dict]:
    """Takes a query that the outage held up, and ends its story on narrower bounds, 4 s in. Returns that event too."""
    outage = the_outage(history)
    query, event = next(
        (query, event)
        for query in history.queries
        for event, update in query.updates()
        if query["at"] < outage["at"] and outage.spans(event["at"] - 4, event["at"])
        if intervals(update) and min(update["inputs"].values()) < 0.9
    )
    # An engine that had given up on the missing partitions would not say that it waits.
    event["update"].update(state="running", unreachable=[])
    move_bounds(event["update"], scale=0.99)
    history.events[:] = [it for it in history.events if it.get("query") != query["query"] or it["at"] <= event["at"]]
    return query, event


def answer(history: History, query: Query, last: dict, short_by: int = 0, **fields) -> None:
    """Follows the `last` event with the exact answer, whose every count may be short by so many rows."""
    truth = history.truth(query["shape"], last["update"]["snapshot"])
    rows = [[group, count - short_by, str(total), mean] for group, (count, total, mean) in truth.items()]
    whole = {"state": "exact", "rows": rows, "inputs": dict.fromkeys(last["update"]["inputs"], 1.0)}
    history.events.append(last | {"update": last["update"] | whole} | fields)


def lucky_query(history: History, pause: float = 0) -> list[dict]:
    """Moves a query so that it begins before the outage, and ends in it. Replays agree. Returns its estimates."""
    whole = (it for it in history.queries if it["shape"] == "gathered" and len(it.events) == len(it.updates()) + 2 > 12)
    query = next(it for it in whole if it.updates()[-1][1]["state"] == "exact")
    holds = the_outage(history).at("fault_holds")
    for number, event in enumerate(query.events):
        event["at"] = holds - 0.1 if number < 3 else holds + 1 + pause + number / 100
    for _, update in query.updates():
        # No query of the outage has this snapshot, so none can speak for it.
        update.update(snapshot=update["snapshot"] + 0.5, unreachable=[])
        update["state"] = update["state"].replace("waiting", "running")
        if update["rows"]:
            append(history, "replayed", token=update["resume"], update=copy.deepcopy(update))
    return [update for _, update in query.updates() if intervals(update)]


def replays_of(history: History, update: dict) -> list[dict]:
    return [event for event in history.all("replayed") if event["token"] == update["resume"]]


def cancelled_query(history: History) -> Query:
    answered = (query for query in history.queries if query.all("cancel_answered"))
    return next(it for it in answered if any(update["state"] == "cancelled" for _, update in it.updates()))


def append(history: History, event: str, **fields) -> None:
    history.events.append(history.events[-1] | {"event": event, **fields})


def ask_again(history: History, query: Query) -> Query:
    name = f"again {len(history.events)}"
    again = Query([event | {"query": name} for event in copy.deepcopy(query.events)])
    history.events += again.events
    return again


def make_up_to_eight(history: History, queries: list[Query]) -> None:
    """No judge can convict on three runs, and a slow machine may have no more."""
    for query in islice(cycle(queries), max(0, 8 - len(queries))):
        ask_again(history, query)


def until_exact(history: History) -> list[dict]:
    """The events of a query that ran undisturbed through several updates."""
    calm = (query for query in history.queries if not history.faults_during(query["at"], query.events[-1]["at"]))
    whole = (query for query in calm if len(query.events) == len(query.updates()) + 2 > 6)
    return next(query.events for query in whole if query.updates()[-1][1]["state"] == "exact")


@caught_by("on_two_hosts")
def one_host_has_a_load(history):
    del first_small_load(history).all("load_found")[0]["hosts"][1:]


@caught_by("acknowledged_only_when_safe")
def a_load_is_acknowledged_in_an_outage(history):
    outage = the_outage(history)
    load = next(it for it in history.loads if outage.spans(it["at"], it["at"]) and it.all("load_acknowledged"))
    load.all("load_acknowledged")[0]["at"] = load["at"]


@caught_by("acknowledged_only_when_safe")
def a_row_is_left_out_of_a_load(history):
    first_small_load(history).all("load_acknowledged")[0]["reply"]["rows"] -= 1


@caught_by("loads_go_through")
def a_load_never_lands(history):
    for event in ("load_failed", "load_given_up"):
        append(history, event, batch=first_small_load(history)["batch"], reply="")


@caught_by("copied_again")
def repair_never_ends(history):
    append(history, "unrepaired", status={})


@caught_by("copied_again")
def a_retired_worker_keeps_its_copies(history):
    append(history, "unretired", node="worker-0", seconds=60, status={})


@caught_by("includes_acknowledged_loads")
def a_query_reads_a_stale_snapshot(history):
    for _, update in history.queries[-1].updates():
        update["snapshot"] = max(load.snapshot() for load in history.loads if load.all("load_acknowledged")) - 1


@caught_by("includes_acknowledged_loads")
def an_estimate_lacks_a_load(history):
    update = [update for update in estimates(history, "census") if update["inputs"]["e"] > 0.2][-1]
    update["rows"] = [row for row in update["rows"] if row[0] != first_small_load(history)["batch"]]
    update["groups"] -= 1


@caught_by("whole_and_once")
def a_load_counts_twice(history):
    updates(history, "census", "exact")[-1]["rows"][-1][1] *= 2


@caught_by("whole_and_once")
def part_of_a_load_is_in(history):
    updates(history, "census", "exact")[-1]["rows"][-1][1] -= 1


@caught_by("whole_and_once")
def a_torn_load_is_seen(history):
    first_small_load(history).events[0]["manner"] = "torn"


@caught_by("intervals_cover")
def bounds_are_too_narrow(history):
    for update in estimates(history, "aligned"):
        move_bounds(update, scale=0.3)


@caught_by("intervals_cover")
def bounds_lean_under_one_fault_only(history):
    censuses = []
    for query in history.queries:
        running = (pair for pair in query.updates() if pair[1]["state"] == "running" and intervals(pair[1]))
        leaning = [update for event, update in running if history.faults[0].touches(query["at"], event["at"])]
        for update in leaning:
            move_bounds(update, shift=1.5)
        if leaning and query["shape"] == "census":
            censuses.append(query)
    make_up_to_eight(history, censuses)


@caught_by("intervals_cover", "every_copy_slow")
def stragglers_are_underweighted(history):
    for update in estimates(history, "regions"):
        move_bounds(update, shift=-1)


@caught_by("never_precisely_wrong")
def one_estimate_has_lost_a_workers_sums(history):
    move_bounds([it for it in estimates(history, "aligned") if it["inputs"]["e"] < 1][-1], shift=-10)


@caught_by("exact_is_exact")
def a_sum_is_a_cent_off(history):
    row = updates(history, "shuffled", "exact")[0]["rows"][0]
    row[2] = str(Decimal(row[2]) + Decimal("0.01"))


@caught_by("exact_is_exact")
def a_double_is_slightly_off(history):
    updates(history, "exact_only", "exact")[0]["rows"][0][3] *= 1 + 3e-9


@caught_by("exact_is_exact")
def a_group_is_missing(history):
    updates(history, "gathered", "exact")[0]["rows"].pop()


@caught_by("stops_only_when_usable", "every_copy_slow")
def a_query_stops_too_soon(history):
    widen_one_cell(history, next(it for it in history.queries if it["shape"] == "regions" and it.stops()))


@caught_by("estimates_are_fresh", "every_copy_slow")
def an_estimate_is_served_from_a_cache(history):
    regions = (query for query in history.queries if query["shape"] == "regions")
    firsts = (next(update for _, update in query.updates() if intervals(update)) for query in regions)
    first, second, *_ = (update for update in firsts if len(intervals(update)) >= 10)
    second["rows"] = first["rows"]


@caught_by("estimates_keep_to_max_rows")
def an_estimate_has_a_row_too_many(history):
    update = estimates(history, "ruler")[0]
    query = next(it for it in history.queries if any(update is other for _, other in it.updates()))
    query["request"]["max_rows"] = len(update["rows"]) - 1


@caught_by("reaches_exact")
def a_query_fails(history):
    until_exact(history)[-1]["update"].update(state="failed", error={"code": "internal"})


@caught_by("fractions_never_decrease")
def a_resumed_query_starts_over(history):
    update = next(
        after
        for query in history.queries
        for (earlier, before), (event, after) in pairwise(query.updates())
        if earlier["coordinator"] != event["coordinator"] and any(before["inputs"].values())
        if after["state"] == "running"
    )
    update["inputs"] = dict.fromkeys(update["inputs"], 0.0)


@caught_by("fractions_are_true")
def a_fraction_is_inflated(history):
    """Near a half, the number of groups seen varies so much that this could be luck."""
    min(estimates(history, "ruler"), key=lambda update: update["inputs"]["q"])["inputs"]["q"] += 0.08


@caught_by("fractions_are_true")
def a_fraction_is_clamped(history):
    before, after = two_estimates_in_a_row(history)
    after["inputs"] = before["inputs"] | {}
    move_bounds(after, scale=3)


@caught_by("fractions_are_true")
def a_group_vanishes_at_the_same_fraction(history):
    before, after = two_estimates_in_a_row(history)
    (group, _), *_ = intervals(before)
    after.update(before, rows=[row for row in before["rows"] if row[0] != group])


@caught_by("fractions_are_true")
def a_resumed_query_stops_with_no_rows(history):
    rulers = (it for it in history.queries if it["shape"] == "ruler" and it.answers())
    query = next(it for it in rulers if it.answers()[-1][1]["groups"] > 99)
    empty = query.answers()[-1][1] | {"state": "stopped", "rows": [], "groups": 0, "relative_error": None}
    append(history, "sent", query=query["query"], resumes=True)
    append(history, "update", query=query["query"], update=empty)


@caught_by("no_narrowing_on_missing_data")
def bounds_narrow_in_an_outage(history):
    narrow_in_the_outage(history)


@caught_by("no_narrowing_on_missing_data")
def a_query_finishes_without_the_missing_partitions(history):
    answer(history, *narrow_in_the_outage(history), short_by=1)


@caught_by("no_narrowing_on_missing_data")
def a_query_narrows_without_them_and_is_right_once_they_are_back(history):
    answer(history, *narrow_in_the_outage(history), at=the_outage(history).at("fault_lifts") + 0.001)


@caught_by("no_narrowing_on_missing_data")
def a_query_narrows_beside_one_that_had_read_them_in_time(history):
    query, last = narrow_in_the_outage(history)
    history.events.append(query.events[0] | {"query": "twin"})
    answer(history, query, last | {"query": "twin"})


@caught_by("no_narrowing_on_missing_data")
def a_query_narrows_beside_one_that_is_asked_in_the_outage_and_is_wrong(history):
    query, last = narrow_in_the_outage(history)
    history.events.append(query.events[0] | {"query": "twin", "at": last["at"]})
    answer(history, query, last | {"query": "twin"}, short_by=1)


@caught_by("no_narrowing_on_missing_data")
def a_query_waits_and_then_narrows_and_is_right_in_the_outage(history):
    answer(history, *narrow_in_the_outage(history))


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_narrows_while_it_names_unreachable_partitions(history):
    lucky_query(history)[1]["unreachable"] = [3]


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_and_its_replay_both_name_unreachable_partitions(history):
    update = lucky_query(history)[1]
    for it in [update] + [event["update"] for event in replays_of(history, update)]:
        it["unreachable"] = [3]


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_differs_from_its_replay_only_in_the_last_tenth(history):
    lucky_query(history)[-1]["rows"][-1][1]["value"] -= 1


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_has_one_round_that_was_never_replayed(history):
    for event in replays_of(history, lucky_query(history)[1]):
        history.events.remove(event)


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_has_one_round_whose_replay_fails(history):
    for event in replays_of(history, lucky_query(history)[1]):
        event["update"] = None


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_has_one_round_that_leans_slightly(history):
    move_bounds(lucky_query(history)[1], shift=-0.01)


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_has_one_estimate_that_lacks_a_row(history):
    lucky_query(history)[1]["rows"][-1][1]["value"] -= 1


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_has_one_round_whose_last_row_vanishes(history):
    lucky_query(history)[1]["rows"].pop()


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_is_replayed_alike_but_ends_wrong(history):
    token = lucky_query(history)[0]["resume"]
    query = next(it for it in history.queries if any(update["resume"] == token for _, update in it.updates()))
    exact = query.updates()[-1][1]
    for update in [exact] + [event["update"] for event in replays_of(history, exact)]:
        update["rows"][0][1] -= 1


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_ends_rightly_on_no_rows_and_no_replay_says_so(history):
    token = lucky_query(history)[0]["resume"]
    query = next(it for it in history.queries if any(update["resume"] == token for _, update in it.updates()))
    exact = query.updates()[-1][1]
    append(history, "reference", shape=query["shape"], snapshot=exact["snapshot"], rows=exact["rows"], picked=[])
    exact.update(rows=[], groups=0, resume="never replayed")


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_narrows_on_half_of_its_lookup(history):
    for number, update in enumerate(lucky_query(history)):
        update["inputs"]["q"] = 0.5 + number / 1e6


@caught_by("no_narrowing_on_missing_data")
def a_lucky_query_narrows_and_loses_groups(history):
    lucky_query(history)[1]["groups"] -= 1


@caught_by("says_that_it_waits")
def a_lucky_query_stalls_and_does_not_say_so(history):
    lucky_query(history, pause=2.5)


@caught_by("says_that_it_waits")
def an_outage_is_not_reported(history):
    for event in history.all("update"):
        if event["update"]["state"] == "waiting":
            event["update"].update(state="running", unreachable=[])


@caught_by("cancel_ends_the_stream", "cancels")
def a_cancelled_query_goes_on(history):
    query = next(query for query in history.queries if query.all("cancel_sent"))
    query.all("update")[-1]["at"] = query.at("cancel_sent") + 2.1


@caught_by("cancel_is_not_denied", "cancels")
def a_cancel_takes_effect_and_is_answered_404(history):
    cancelled_query(history).all("cancel_answered")[0].update(status=404, reply="unknown_query")


@caught_by("cancel_stops_the_work", "cancels")
def a_cut_off_worker_goes_on(history):
    trial = history.all("cancel_measured")[-1]
    trial["after"]["worker-0"] = trial["before"]["worker-0"]


@caught_by("cancel_stops_the_work", "cancels")
def a_worker_wakes_again(history):
    peaks = {"worker-0": {"cores": 0.2, "after": 5}}
    history.events.append(history.events[-1] | {"event": "aftermath_measured", "peaks": peaks})


@caught_by("served_elsewhere")
def a_cut_off_coordinator_keeps_its_client(history):
    (cut,) = (fault for fault in history.faults if str(fault) == "cut coordinator")
    query = next(query for query in history.queries if query.updates() and not query.all("cancel_sent"))
    for event in query.events:
        event.update(at=cut.at("fault_holds"), coordinator=cut["nodes"][0])
    query.events[-1]["at"] += 3.5


def flood(history: History, **changes: dict) -> None:
    """Makes the record one of overload that is borne well, but for the changes to each phase."""
    base, events, begins = history.events[0], [], 0
    phases = {
        "measure": {"seconds": 20, "rate": 10},
        "burst": {"seconds": 1, "rate": 200},
        "normal": {"seconds": 30, "rate": 5},
        "overload": {"seconds": 60, "rate": 30, "served": 3},
        "recovered": {"seconds": 30, "rate": 5},
    }
    for phase, usual in phases.items():
        given = {"served": 1, "wait": 0.2} | usual | changes.get(phase, {})
        seconds, rate, served, wait = (given[name] for name in ("seconds", "rate", "served", "wait"))
        events += [{"at": begins, "event": "phase_begins", "phase": phase}]
        events += [{"at": begins + seconds, "event": "phase_ends", "phase": phase}]
        for number in range(seconds * rate):
            asked = {"at": begins + number / rate, "event": "asked", "query": f"{phase}/{number}", "by": phase}
            answer = {"event": "update", "update": {"state": "exact", "rows": []}, "at": asked["at"] + wait}
            events += [asked, asked | ({"event": "refused", "status": 429} if number % served else answer)]
        begins += seconds + 15
    history.events[1:] = [base | {"shape": "bill"} | event for event in events]


@caught_by("overload_is_borne", "strangers")
def an_overloaded_cluster_finishes_little(history):
    flood(history, overload={"served": 5})


@caught_by("overload_is_borne", "strangers")
def a_backlog_outlasts_the_overload(history):
    flood(history, recovered={"wait": 0.5})


@caught_by("overload_is_borne", "strangers")
def one_of_the_analysts_is_refused(history):
    flood(history, burst={"served": 2})


@caught_by("overload_is_borne", "strangers")
def a_resumed_query_is_refused(history):
    flood(history)
    at = next(at for at, event in enumerate(history.events) if event["event"] == "refused")
    history.events.insert(at, history.events[at] | {"event": "sent", "resumes": True, "coordinator": "any"})


@caught_by("overload_is_borne", "strangers")
def the_overload_was_none(history):
    flood(history, overload={"rate": 10, "served": 1})


def fed_and_restarted(history: History, cold_until: float = 45, fed: float = 1, connections: int = 2000) -> None:
    """Makes the record one of 128 workers that are restarted from 10 s to 20 s, and slow until `cold_until`."""
    events = [{"at": 10, "event": "fault_begins", "fault": 0, "kind": "forget", "nodes": [], "consequence": None}]
    events += [{"at": 20, "event": "fault_ends", "fault": 0}, {"at": 70, "event": "fed", "seconds": fed}]
    for second in range(80):
        asked = {"at": second, "event": "asked", "query": second, "by": "any", "shape": "any"}
        answered = second + (8 if 9 <= second < cold_until else 0.3)
        events += [asked, asked | {"event": "update", "update": {"state": "exact", "rows": []}, "at": answered}]
    events += [{"at": 80, "event": "connections_counted", "connections": connections, "workers": 128}]
    history.events[1:] = [history.events[0] | event for event in events]


@caught_by("many_workers_stay_calm", "strangers")
def a_restarted_cluster_stays_slow(history):
    fed_and_restarted(history, cold_until=52)


@caught_by("many_workers_stay_calm", "strangers")
def the_feed_falls_behind(history):
    fed_and_restarted(history, fed=6)


@caught_by("many_workers_stay_calm", "strangers")
def every_two_workers_are_connected(history):
    fed_and_restarted(history, connections=128 * 127)


def cut_among_workers(history: History, slow: range = range(0), fed: float = 1) -> None:
    """Makes the record one of a cut from 10 s to 30 s, in which queries are slow if they are asked in the seconds `slow`."""
    events = [{"at": 10, "event": "fault_begins", "fault": 0, "kind": KINDS[0], "nodes": [], "consequence": None}]
    events += [{"at": 30, "event": "fault_ends", "fault": 0}]
    events += [{"at": began + fed, "event": "fed", "seconds": fed} for began in (15, 35)]
    for second in range(60):
        asked = {"at": second, "event": "asked", "query": second, "by": "any", "shape": "any"}
        answered = second + (6 if second in slow else 0.3)
        events += [asked, asked | {"event": "update", "update": {"state": "exact", "rows": []}, "at": answered}]
    history.events[1:] = [history.events[0] | event for event in events]


@caught_by("cuts_among_workers_stop_nothing", "strangers")
def queries_wait_for_a_cut_to_heal(history):
    cut_among_workers(history, slow=range(20, 30))


@caught_by("cuts_among_workers_stop_nothing", "strangers")
def queries_stay_slow_after_a_cut(history):
    cut_among_workers(history, slow=range(40, 45))


@caught_by("cuts_among_workers_stop_nothing", "strangers")
def a_correction_waits_in_a_cut(history):
    cut_among_workers(history, fed=11)


def fed_for_an_hour(history: History, write: float = 4, error: str | None = None, late: float = 0.5, held: int = 900):
    """Makes the record one of a feed whose queries take 0.3 s, and whose last minute is as given."""
    events = [{"at": 0, "event": "feed_begins"}]
    for second in range(0, 3600, 60):
        asked = {"at": second, "event": "asked", "query": second, "by": "any", "shape": "any"}
        answered = second + (late if second == 3540 else 0.3)
        events += [asked, asked | {"event": "update", "update": {"state": "exact", "rows": []}, "at": answered}]
    events += [{"at": 3590, "event": "written", "kind": "load", "seconds": write, "error": error}]
    events += [{"at": 3590, "event": "weighed", "mebibytes": {"worker-0": held}, "cpu_seconds": {}}]
    history.events[1:] = [history.events[0] | event for event in events]


@caught_by("a_long_feed_slows_nothing", "strangers")
def a_write_waits(history):
    fed_for_an_hour(history, write=6)


@caught_by("a_long_feed_slows_nothing", "strangers")
def a_write_fails(history):
    fed_for_an_hour(history, error="out_of_memory")


@caught_by("a_long_feed_slows_nothing", "strangers")
def queries_slow_down_under_a_feed(history):
    fed_for_an_hour(history, late=0.7)


@caught_by("a_long_feed_slows_nothing", "strangers")
def a_node_outgrows_its_memory(history):
    fed_for_an_hour(history, held=1001)


@caught_by("a_line_each_second")
def a_stream_falls_silent(history):
    until_exact(history)[4]["event"] = "silence"


@caught_by("a_line_each_second")
def a_stream_is_late_to_begin(history):
    until_exact(history)[2]["event"] = "silence"


@caught_by("nodes_stay_up")
def a_node_dies_unharmed(history):
    append(history, "died", node="worker-0")


@caught_by("strangers_stay_out", "strangers")
def a_forged_token_is_taken(history):
    next(event for event in history.all("door_tried") if "forgery" in event["attempt"])["got_in"] = True


@caught_by("the_test_was_real")
def a_cut_cuts_nothing(history):
    history.all("packets_lost")[0]["packets"] = 0


@caught_by("the_test_was_real")
def an_outage_catches_no_estimate(history):
    outage = the_outage(history)
    for event in history.all("update"):
        if outage.touches(event["at"], event["at"]):
            event["update"]["rows"] = []


@caught_by("stragglers_bite", "every_copy_slow")
def the_wrong_machines_are_slow(history):
    heavy = history.all("placed")[-1]["bytes"]
    history.all("stragglers")[0]["slow"] = sorted(heavy, key=heavy.get)[:3]


def stopped_analysts(history: History) -> list[Query]:
    return [query for query in history.queries if query["by"] == "analyst" and query.stops()]


def focused_stops(history: History) -> list[tuple[Query, dict]]:
    return [(query, it) for query in history.queries if "focus" in query["request"] for _, it, _ in query.stops()]


def judged_focus(history: History) -> tuple[Query, dict]:
    """A stop that is late enough to be judged, and has an error to misstate."""
    stops = focused_stops(history)
    return next((query, it) for query, it in stops if it["inputs"]["r"] >= SEEN and it["relative_error"])


def cover_four_times_in_five(history: History, confidence: float) -> None:
    """Only some 20 queries name a confidence, too few to tell 80% from 99%. So 30 copies of one take their place."""
    doubters = [query for query in history.queries if "confidence" in query["request"]]
    query = next(it for it in doubters if any(intervals(update) for _, update in it.updates()))
    numbers = {it["query"] for it in doubters}
    history.events[:] = [event for event in history.events if event.get("query") not in numbers]
    for number in range(30):
        again = ask_again(history, query)
        again["request"]["confidence"] = confidence
        for _, update in again.updates():
            truth, rows = history.truth(query["shape"], update["snapshot"]), {it[0]: it[1:] for it in update["rows"]}
            # Every interval misses in six copies, and not all in the same, so that hits must not hide misses.
            for turn, (group, column) in enumerate(intervals(update), number):
                low, high = (0.99, 1.01) if turn % 5 else (1.001, 1.021)
                value = float(truth[group][column])
                rows[group][column].update(low=low * value, high=high * value)


@caught_by("stops_only_when_usable", "rush")
def an_analyst_is_told_too_soon_that_it_is_usable(history):
    widen_one_cell(history, stopped_analysts(history)[0])


@caught_by("stops_only_when_usable", "rush")
def a_focused_query_stops_too_soon(history):
    widen_one_cell(history, focused_stops(history)[0][0])


@caught_by("intervals_cover", "rush")
def focused_bounds_lean(history):
    for _, update in focused_stops(history):
        move_bounds(update, shift=2)
    make_up_to_eight(history, [query for query, _ in focused_stops(history) if query.question() == HEADLINE])


@caught_by("intervals_cover", "rush")
def bounds_for_80_percent_are_passed_off_as_99(history):
    cover_four_times_in_five(history, confidence=0.99)


@caught_by("usable_in_time", "rush")
def two_queries_in_a_hundred_are_never_usable(history):
    """A short run has too few queries to be judged, so one of them is asked again and again."""
    query = stopped_analysts(history)[0]
    events = [query.events[0], query.usable()[0]]
    for number in range(ENOUGH_QUERIES):
        history.events += [event | {"query": f"again {number}"} for event in (events if number % 50 else events[:1])]


@caught_by("focus_is_kept", "rush")
def a_focused_group_is_not_shown(history):
    query, update = judged_focus(history)
    update["rows"] = [row for row in update["rows"] if str(row[0]) != query["request"]["focus"]["values"][0]]


@caught_by("focus_is_kept", "rush")
def other_groups_decide_the_error(history):
    judged_focus(history)[1]["relative_error"] /= 2


@caught_by("cancelled_queries_are_gone", "rush")
def a_query_outlives_its_client(history):
    query = next(it for it in stopped_analysts(history) if it.all("disconnected"))
    listed = {"ids": [query.usable()[1]["query_id"]], "took": 0}
    append(history, "queries_listed", at=query.at("disconnected") + 2.1, **listed)


@caught_by("backups_are_whole", "rush")
def a_backup_lacks_a_load(history):
    """The smallest of those that it must have. One that landed while it was being made may rightly be left out."""
    restored = history.all("restored")[0]
    began = max(it["at"] for it in history.all("backup_begun") if it["at"] < restored["at"])
    due = {load["batch"] for load in history.loads if load.at("load_acknowledged") < began}
    rows = restored["answers"]["census"]["rows"]
    rows.remove(min((row for row in rows if row[0] in due), key=lambda row: row[1]))


@caught_by("backups_are_whole", "rush")
def a_backup_has_every_load_and_its_join_lacks_a_row(history):
    answers = history.all("restored")[0]["answers"]
    next(answers[shape] for shape in answers if shape != "census")["rows"][0][1] -= 1


@caught_by("backups_are_whole", "rush")
def a_backup_is_stale(history):
    restored = history.all("restored")[0]
    restored["at"] = history.events[-1]["at"] + 1
    append(history, "backup_begun")


@caught_by("backups_are_whole", "rush")
def a_backup_overwrites_another_clusters(history):
    history.all("restored")[0]["overwritten"] = True


@caught_by("dropped_tables_are_gone", "rush")
def a_dropped_table_answers(history):
    history.all("asked_after_drop")[0]["status"] = 200


@caught_by("dropped_tables_are_gone", "rush")
def dropped_rows_stay_on_a_disk(history):
    append(history, "dropped_sought", seconds=121, hosts=["host-1"])


@caught_by("exact_is_exact", "rush")
def a_new_table_has_the_rows_of_its_dropped_namesake(history):
    updates(history, "draft/1", "exact")[0]["rows"] = updates(history, "draft/0", "exact")[0]["rows"]


@caught_by("restarts_fail_nothing", "rush")
def a_restart_breaks_a_stream(history):
    (restart,) = [fault for fault in history.faults if fault["kind"] == "restart"]
    append(history, "sent", at=restart["at"], query=stopped_analysts(history)[0]["query"], resumes=True)


def misread(history: History, state: list[int]) -> None:
    """In the last reading, of a lot that has had an update acknowledged."""
    lot, reading = history.all("correction_acknowledged")[0]["lot"], history.all("ledger_read")[-1]
    reading["lots"] = [row for row in reading["lots"] if row[0] != lot] + [[lot, *state]]


@caught_by("corrections_are_atomic_and_last", "corrections")
def a_correction_is_lost(history):
    misread(history, history.all("ledger_made")[0]["state"])


@caught_by("corrections_are_atomic_and_last", "corrections")
def an_update_is_made_twice(history):
    rows, total = history.all("ledger_made")[0]["state"]
    misread(history, [rows, total + 2 * rows])


@caught_by("corrections_are_atomic_and_last", "corrections")
def a_correction_takes_a_row_of_another_lot(history):
    max(history.all("ledger_read")[-1]["lots"])[1] -= 1


@caught_by("corrections_are_atomic_and_last", "corrections")
def refused_corrections_take_effect(history):
    for event in history.all("correction_acknowledged"):
        event["event"] = "correction_refused"


@caught_by("corrections_carry_on", "corrections")
def corrections_stall(history):
    append(history, "corrections_stalled", done={})


def shared_rows(history: History) -> list[int]:
    """Their count, and then each writer's least and greatest number of updates, in the reading after the last one."""
    return history.all("accounts_read")[-1]["teams"]["shared"]


@caught_by("updates_count_once", "writers")
def one_writer_overwrites_the_update_of_another(history):
    shared_rows(history)[1:3] = [shared_rows(history)[1] - 1] * 2


@caught_by("updates_count_once", "writers")
def a_statement_that_is_sent_again_counts_twice(history):
    shared_rows(history)[1:3] = [shared_rows(history)[1] + 1] * 2


@caught_by("updates_meet_every_row_once", "writers")
def an_update_misses_a_row_that_another_has_just_moved(history):
    shared_rows(history)[1] -= 1


@caught_by("updates_meet_every_row_once", "writers")
def two_updates_each_leave_a_copy_of_a_row(history):
    shared_rows(history)[0] += 1


@caught_by("updates_meet_every_row_once", "writers")
def an_update_reports_too_few_rows(history):
    history.all("increment_acknowledged")[0]["outcome"] = "updated 0 rows"


@caught_by("no_writer_starves", "writers")
def writers_stall(history):
    append(history, "writers_stalled", done="")


@caught_by("no_writer_starves", "writers")
def a_writer_is_refused(history):
    append(history, "increment_failed", team="shared", last={})


@caught_by("projections_get_built")
def a_build_stalls(history):
    append(history, "projections_awaited", states={"wide": "building: 40%"}, are_built=False, seconds=60, reads=0)


@caught_by("projections_give_back_their_disk")
def a_dropped_projection_stays_on_the_disks(history):
    append(history, "disks_measured", listed=10 << 20, found=11 << 20, seconds=120)


@caught_by("cancel_spares_other_work", "cancels")
def a_cancel_stops_a_build_too(history):
    history.all("cancel_measured")[0]["outlasted"] = False


@caught_by("the_test_was_real", "cancels")
def a_build_is_over_before_the_cancel(history):
    history.all("cancel_measured")[0]["alone"] = True


@caught_by("the_test_was_real", "cancels_auto")
def no_cancelled_query_reads_a_projection(history):
    history.all("projections_read")[0]["by"] = []


@caught_by("partitions_grow")
def a_coordinator_forgets_a_growth(history):
    append(history, "grown", wanted=16, acknowledged=True, found={"coordinator-0": 16, "coordinator-1": 8})


@caught_by("cancel_stops_the_work", "cancels_in_company")
def work_goes_on_behind_a_build(history):
    trial = history.all("cancel_measured")[-1]
    trial["after"]["worker-0"] = trial["before"]["worker-0"]


@caught_by("corrections_are_atomic_and_last", "drivers")
def a_driver_returns_and_nothing_was_changed(history):
    misread(history, history.all("ledger_made")[0]["state"])


@caught_by("on_two_hosts", "long_loads")
def a_long_load_is_published_without_its_rows(history):
    *_, last = (load for load in history.loads if load["manner"] == "in_parts")
    last.all("load_found")[0]["hosts"] = []


@caught_by("includes_acknowledged_loads", "outgrown_catalog")
def an_old_catalog_answers_for_itself(history):
    updates(history, "census", "exact")[-1]["snapshot"] = updates(history, "census", "exact")[0]["snapshot"]


@caught_by("exact_is_exact", "nested")
def a_share_is_of_another_total(history):
    updates(history, "shares", "exact")[-1]["rows"][0][2] *= 1.000001


@caught_by("exact_is_exact", "growth")
def a_lookup_misses_a_row_of_a_new_partition(history):
    updates(history, "partitioned", "exact")[-1]["rows"][0][1] -= 1


@caught_by("in_two_zones", "zones")
def a_load_is_on_three_hosts_of_one_zone(history):
    zones = history.all("zoned")[0]["hosts"]
    first_small_load(history).all("load_found")[0]["hosts"] = [host for host in zones if zones[host] == "zone-0"]


@caught_by("whole_and_once", "zones")
def a_row_is_lost_with_a_zone(history):
    updates(history, "census", "exact")[-1]["rows"][0][1] -= 1


def raced_lot(history: History) -> list[int]:
    """Its number, rows and keys, and then each writer's least and greatest count, in the reading after the last change."""
    return max(history.all("tallies_read")[-1]["lots"], key=lambda lot: (lot[3] > 0, lot[0]))


def acknowledge_upsert(history: History, version: int, deletes: bool) -> None:
    append(history, "upsert_sent", change=-version, lot=-1, version=version, deletes=deletes)
    append(history, "change_acknowledged", change=-version)


def read_feed(history: History, version: int) -> None:
    append(history, "look_began", look=-1)
    append(history, "feed_read", lots=[*history.all("feed_read")[-1]["lots"], [-1, 20, 20, version, version]])


@caught_by("keys_stay_unique", "merges")
def two_writers_both_insert_a_key(history: History) -> None:
    raced_lot(history)[1] += 1


@caught_by("keys_stay_unique", "merges")
def a_merge_is_torn(history: History) -> None:
    raced_lot(history)[4] += 1


@caught_by("merges_count_once", "merges")
def a_merge_is_overwritten(history: History) -> None:
    raced_lot(history)[3:5] = [0, 0]


@caught_by("merges_count_once", "merges")
def a_merge_that_is_sent_again_counts_twice(history: History) -> None:
    raced_lot(history)[3:5] = [raced_lot(history)[3] + 1] * 2


@caught_by("the_highest_version_stays", "merges")
def a_late_change_overwrites_a_newer_one(history: History) -> None:
    acknowledge_upsert(history, 2, deletes=False)
    acknowledge_upsert(history, 1, deletes=False)
    read_feed(history, 1)


@caught_by("the_highest_version_stays", "merges")
def a_late_change_brings_back_a_deleted_key(history: History) -> None:
    acknowledge_upsert(history, 2, deletes=True)
    acknowledge_upsert(history, 1, deletes=False)
    read_feed(history, 1)


@caught_by("columns_change_at_once", "merges")
def a_dropped_column_comes_back_with_its_old_values(history: History) -> None:
    first = history.all("alter_sent")[0]
    history.all("columns_read")[-1]["values"][first["column"]] = [first["default"]]


@caught_by("columns_change_at_once", "merges")
def a_row_that_was_being_merged_lacks_the_default(history: History) -> None:
    last = [it for it in history.all("alter_sent") if it["default"]][-1]
    history.all("columns_read")[-1]["values"][last["column"]] = [last["default"], None]


@caught_by("statements_go_through", "merges")
def a_merge_is_refused_for_another_writers_key(history: History) -> None:
    append(history, "statement_failed", what="change 1", last={"error": {"code": "duplicate_key"}})


@caught_by("only_a_drop_turns_a_statement_back", "merges")
def merges_are_refused_for_an_added_column(history: History) -> None:
    """More often than drops of unknown outcome could excuse."""
    unknown = len(history.all("alter_sent")) - len(history.all("alter_acknowledged"))
    append(history, "alter_sent", column="added", default=1)
    for _ in range(unknown + 1):
        append(history, "merge_tried", writer=0)
        append(history, "merge_turned_back", writer=0, error={"code": "table_changed"})


@caught_by("joins_follow_their_partners", "partners")
def a_side_file_is_not_patched(history: History) -> None:
    read = history.all("join_read")[-1]
    read["rows"] = history.all("version_sent")[0]["answers"][read["question"]]


@caught_by("estimates_follow_their_partners", "partners")
def an_estimate_leaves_out_the_segments_that_are_not_laid_out(history: History) -> None:
    read = history.all("join_read")[-1]
    group, rows, _ = max(read["rows"], key=lambda row: int(row[1]))
    read["estimates"].append([[group, {"low": 0.59 * int(rows), "high": 0.61 * int(rows)}]])


@caught_by("changes_meet_side_files", "partners")
def nothing_is_ever_laid_out(history: History) -> None:
    for event in history.all("side_files_seen"):
        event["state"] = "laid out: 0%"


@caught_by("joins_follow_their_partners", "by_value")
def an_order_keeps_the_rows_that_have_left_a_value(history: History) -> None:
    read = history.all("join_read")[-1]
    read["rows"] = history.all("version_sent")[0]["answers"][read["question"]]


@caught_by("estimates_follow_their_partners", "by_value")
def an_estimate_counts_rows_in_the_order_and_again_by_a_search(history: History) -> None:
    read = history.all("join_read")[-1]
    group, rows, _ = max(read["rows"], key=lambda row: int(row[1]))
    read["estimates"].append([[group, {"low": 1.9 * int(rows), "high": 2.1 * int(rows)}]])


@caught_by("changes_meet_orders", "by_value")
def one_question_is_always_searched(history: History) -> None:
    for event in history.all("found_by_value"):
        event["rows"] *= event["question"] != "focused"


@caught_by("changes_meet_orders", "by_value")
def no_order_is_read_under_a_fault(history: History) -> None:
    for event in history.all("found_by_value"):
        event["rows"] *= not history.faults_during(event["at"], event["at"])


def read_now(history: History, question: str, rows: list, after: str) -> None:
    """Adds a reading just after the acknowledgment of the last statement but one that begins with this word."""
    version = [it["version"] for it in history.all("version_sent") if it["sql"].startswith(after)][-2]
    (done,) = (it for it in history.all("version_acknowledged") if it["version"] == version)
    read = done | {"event": "join_read", "look": -1, "question": question, "rows": rows, "estimates": []}
    at = history.events.index(done) + 1
    history.events[at:at] = [done | {"event": "look_began", "look": -1}, read]


@caught_by("joins_follow_their_partners", "versions")
def a_restore_is_acknowledged_and_changes_nothing(history: History) -> None:
    restore = [it for it in history.all("version_sent") if it["sql"].startswith("RESTORE")][-2]
    read_now(history, "inner", history.all("version_sent")[restore["version"] - 1]["answers"]["inner"], "RESTORE")


@caught_by("joins_follow_their_partners", "versions")
def an_undrop_is_acknowledged_and_the_table_stays_away(history: History) -> None:
    read_now(history, "inner", [], "UNDROP")


@caught_by("joins_follow_their_partners", "versions")
def a_dropped_table_still_answers(history: History) -> None:
    read_now(history, "inner", history.all("version_sent")[0]["answers"]["inner"], "DROP")


@caught_by("earlier_versions_stay_as_they_were", "versions")
def an_earlier_version_is_read_with_a_later_mask(history: History) -> None:
    row = history.all("past_read")[-1]["rows"][0]
    row[1] = int(row[1]) - 1


@caught_by("earlier_versions_stay_as_they_were", "versions")
def an_earlier_version_is_gone(history: History) -> None:
    history.all("past_read")[-1]["rows"] = []


@caught_by("estimates_follow_their_partners", "versions")
def an_earlier_version_is_scaled_by_the_rows_of_another(history: History) -> None:
    read = history.all("past_read")[-1]
    group, rows, _ = max(read["rows"], key=lambda row: int(row[1]))
    read["estimates"].append([[group, {"low": 0.89 * int(rows), "high": 0.91 * int(rows)}]])


def posted_cell(history: History) -> list[int]:
    """Its lot and writer, its postings, those that were abandoned, and the sum of its counters, in the last reading."""
    return history.all("books_read")[-1]["cells"][0]


@caught_by("transactions_are_seen_whole", "postings")
def a_merge_commits_without_its_transactions_insert(history: History) -> None:
    posted_cell(history)[2] -= 1


@caught_by("abandoned_transactions_leave_nothing", "postings")
def a_transaction_that_was_hung_up_on_commits_whole(history: History) -> None:
    cell = posted_cell(history)
    cell[2:] = [cell[2] + 1, 1, cell[4] + history.all("lots_made")[0]["keys"]]


@caught_by("abandoned_transactions_leave_nothing", "postings")
def a_transaction_outlives_its_error(history: History) -> None:
    next(it for it in history.all("batch_abandoned") if it["outcome"][0] == "21000")["outcome"] = ["00000", ""]


@caught_by("merges_count_once", "postings")
def a_transaction_that_is_sent_again_counts_twice(history: History) -> None:
    raced_lot(history)[3:5] = [raced_lot(history)[3] + 1] * 2


@caught_by("transactions_are_seen_whole", "postings_in_zones")
def a_posting_is_lost_with_a_zone(history: History) -> None:
    posted_cell(history)[2] -= 1


def last_days(history: History) -> list[list[int]]:
    return history.all("days_read")[-1]["days"]


def read_after(history: History, kind: str, state: Callable[[dict, dict], list[list[int]]]) -> None:
    """Ends the record at the first change of this kind, with a reading that is made of that version and the one before."""
    before, version = next(pair for pair in pairwise(history.all("days_sent")) if pair[1]["kind"] == kind)
    del history.events[history.events.index(version) + 1 :]
    append(history, "days_acknowledged")
    append(history, "look_began", look=-1)
    append(history, "days_read", days=state(before, version))


@caught_by("only_old_rows_expire_and_an_undo_brings_them_back", "seasons")
def a_day_expires_early(history: History) -> None:
    del last_days(history)[0]


@caught_by("only_old_rows_expire_and_an_undo_brings_them_back", "seasons")
def an_undo_leaves_the_expired_day_out(history: History) -> None:
    read_after(history, "undo", lambda _, undone: undone["days"][1:])


@caught_by("only_old_rows_expire_and_an_undo_brings_them_back", "seasons")
def an_undo_brings_back_a_masked_row(history: History) -> None:
    def with_a_row_more(_: dict, undone: dict) -> list[list[int]]:
        (day, rows, total), *others = undone["days"]
        return [[day, rows + 1, total + 1], *others]

    read_after(history, "undo", with_a_row_more)


@caught_by("only_old_rows_expire_and_an_undo_brings_them_back", "seasons")
def an_expired_day_comes_back_by_itself(history: History) -> None:
    read_after(history, "expiry", lambda before, _: before["days"])


@caught_by("joins_follow_their_partners", "sick_side_files")
def a_garbled_side_file_is_believed(history: History) -> None:
    row = history.all("join_read")[-1]["rows"][0]
    row[2] = int(row[2]) ^ 1 << 40


@functools.cache
def original(scenario: str) -> bytes:
    return pickle.dumps(record.read(excerpt.FOLDER / f"{scenario}.jsonl.gz"))


@pytest.mark.parametrize(("rule", "scenario", "lie"), LIES, ids=[lie.__name__ for _, _, lie in LIES])
def test_a_planted_violation_is_caught(rule, scenario, lie):
    events, rules = pickle.loads(original(scenario)), [it for it in RULES if it.__name__ == rule]
    assert not judge(events, rules).violations, "the excerpt breaks the rule with no lie"
    lie(History(events))
    assert judge(events, rules).violations


def test_a_query_that_lacked_nothing_may_narrow_in_an_outage():
    """Which also shows that the lucky queries' lies are caught for what they change, and not for how they are made."""
    history = History(pickle.loads(original("brief")))
    lucky_query(history)
    assert not judge(history.events, [no_narrowing_on_missing_data, says_that_it_waits]).violations


def test_bounds_for_80_percent_may_miss_one_time_in_five():
    """Which also shows that the same bounds are caught at 99% for the confidence that they state."""
    history = History(pickle.loads(original("rush")))
    cover_four_times_in_five(history, confidence=0.8)
    assert not judge(history.events, [intervals_cover]).violations


def test_overload_may_be_shed():
    history = History(pickle.loads(original("strangers")))
    flood(history)
    assert not list(overload_is_borne(History(history.events)))


def test_a_restarted_cluster_may_be_slow_for_half_a_minute():
    history = History(pickle.loads(original("strangers")))
    fed_and_restarted(history)
    assert not list(many_workers_stay_calm(History(history.events)))


def test_a_cut_among_workers_that_slows_nothing_breaks_no_rule():
    history = History(pickle.loads(original("strangers")))
    cut_among_workers(history)
    assert not list(cuts_among_workers_stop_nothing(History(history.events)))


def test_a_cancel_that_comes_too_late_may_be_answered_404():
    query = cancelled_query(History(pickle.loads(original("cancels"))))
    query.all("cancel_answered")[0]["status"] = 404
    query.updates()[-1][1]["state"] = "exact"
    assert not list(cancel_is_not_denied(History(query.events)))


def test_every_rule_has_been_lied_to():
    assert {rule for rule, _, _ in LIES} == {rule.__name__ for rule in RULES}
