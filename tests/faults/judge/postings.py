"""What is promised of a transaction that ends in a change by key."""

from collections import Counter

from .history import History
from .writers import Complaints


def transactions_are_seen_whole(history: History) -> Complaints:
    """No snapshot has a transaction's INSERT without its MERGE or upsert, or the other way about."""
    for event in history.all("books_read"):
        for lot, writer, posted, _, counted in event["cells"]:
            if posted * event["keys"] != counted:
                yield event, f"writer {writer} has {posted} postings for lot {lot}, whose keys count {counted} together"


def abandoned_transactions_leave_nothing(history: History) -> Complaints:
    """A transaction whose last statement fails is refused, and nobody sees it, or one that is hung up on before its Sync."""
    for event in history.all("batch_abandoned"):
        if event["manner"] != "hangs up" and event["outcome"][0] == "00000":
            yield event, f"one that matched a row twice was acknowledged ({event['manner']})"
    for event in history.all("books_read"):
        for lot, writer, _, abandoned, _ in event["cells"]:
            if abandoned:
                yield event, f"writer {writer} has {abandoned} abandoned postings for lot {lot}"


def figures(history: History) -> list[str]:
    def tally(kind: str) -> str:
        states = Counter(event["outcome"][0] for event in history.all(kind))
        return ", ".join(f"{count} {state}" for state, count in states.most_common())

    line = f"transactions by SQLSTATE: {tally('batch_tried')}; abandoned: {tally('batch_abandoned')}"
    return [f"{line}; {len(history.all('books_read'))} readings"] if history.all("batch_tried") else []


RULES = [transactions_are_seen_whole, abandoned_transactions_leave_nothing]
