"""What an administrator is promised: of backups, DROP TABLE and restarts."""

from .history import History
from .promises import differences


def backups_are_whole(history: History):
    """A backup is one snapshot, with every load acknowledged before it began, and restores to exact answers."""
    for event in history.all("backup_given_up"):
        said = [it["said"] for it in history.all("backup_ended") if it["at"] <= event["at"]]
        yield event, f"no backup in a minute: {said[-1:]}"
    snapshots = {load["batch"]: load.snapshot() for load in history.loads if load["table"] == "readings"}
    for event in history.all("restored"):
        if event["status"] != 0 or not all(it and it["state"] == "exact" for it in event["answers"].values()):
            yield event, f"the backup could not be restored and asked: {event['said']}"
            continue
        if event["overwritten"]:
            yield event, "another cluster was backed up into the same folder"
        began = max(it["at"] for it in history.all("backup_begun") if it["at"] < event["at"])
        due = [load.snapshot() for load in history.loads if load.at("load_acknowledged") < began]
        snapshot = max(due + [snapshots.get(row[0], 0) for row in event["answers"]["census"]["rows"]])
        for shape, update in event["answers"].items():
            for difference in differences(history, shape, update | {"snapshot": snapshot}):
                yield event, f"restored, {shape} {difference}"


def dropped_tables_are_gone(history: History):
    """A table can be dropped with a machine down. No later query sees it, and its files go once they are history."""
    for event in history.all("drop_given_up"):
        yield event, f"{event['table']} could not be dropped"
    for event in history.all("asked_after_drop"):
        if event["status"] == 200:
            yield event, f"{event['table']} still answers: {event['reply']}"
    for event in history.all("dropped_sought"):
        if event["hosts"]:
            yield event, f"rows dropped {event['seconds']} s ago are still on {event['hosts']}"


def restarts_fail_nothing(history: History):
    """While the nodes are restarted in turn with SIGTERM, no query fails, or has to be resumed."""
    restarts = [fault for fault in history.faults if fault["kind"] == "restart"]
    for query in history.queries:
        failed = [event for event in query.all("update") if event["update"]["state"] == "failed"]
        resumed = [event for event in query.all("sent") if event["resumes"] and query["by"] == "analyst"]
        for event in failed + resumed:
            if any(fault.touches(event["at"], event["at"]) for fault in restarts):
                yield event, f"{query}: {event['update']['error'] if event in failed else 'its stream broke'}"


def figures(history: History) -> list[str]:
    if not (backups := history.all("backup_ended")):
        return []
    whole, failed = (sum(map(is_so, (it["status"] for it in backups))) for is_so in (lambda it: it == 0, bool))
    drops = sum(event["status"] == 200 for event in history.all("drop_answered"))
    restored, sought = (len(history.all(kind)) for kind in ("restored", "dropped_sought"))
    return [
        f"backups: {whole} whole, {failed} failed, {len(backups) - whole - failed} killed, {restored} restored",
        f"tables dropped: {drops}, of which {sought} were later sought on the disks",
    ]


RULES = [backups_are_whole, dropped_tables_are_gone, restarts_fail_nothing]
