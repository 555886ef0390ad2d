"""What is promised of DELETE, UPDATE, INSERT, a load that replaces rows, and undoing a load."""

from collections import Counter, defaultdict

from .history import History


def corrections_are_atomic_and_last(history: History):
    """A correction takes effect whole, once, and before its acknowledgment, and stays. One that is refused does nothing."""
    if not history.all("ledger_made"):
        return
    (made,) = history.all("ledger_made")
    # For each lot, the states that it may have been through, and how far along them it certainly is.
    states, reached = defaultdict(lambda: [made["state"]]), Counter()
    refused = {event["correction"] for event in history.all("correction_refused")}
    least_when_asked = {}
    for event in history.events:
        match event["event"]:
            case "correction_sent" if event["correction"] not in refused:
                states[event["lot"]].append(event["state"])
            case "correction_acknowledged":
                reached[event["lot"]] = len(states[event["lot"]]) - 1
            case "ledger_asked":
                least_when_asked[event["reading"]] = reached.copy()
            case "ledger_read":
                seen, least = {lot: state for lot, *state in event["lots"]}, least_when_asked[event["reading"]]
                for lot in sorted({*range(made["lots"]), *seen}):
                    state, allowed = seen.get(lot, [0, 0]), states[lot][least[lot] :]
                    if state in allowed:
                        reached[lot] = max(reached[lot], least[lot] + allowed.index(state))
                    else:
                        yield event, f"lot {lot} has the count and sum {state}, and should have one of {allowed}"


def corrections_carry_on(history: History):
    """With one machine down, every client's corrections go on being acknowledged, and the table can be read."""
    for event in history.all("corrections_stalled"):
        yield event, f"they stalled at {event['done']}"


def figures(history: History) -> list[str]:
    kinds = {event["correction"]: event["kind"] for event in history.all("correction_sent")}
    done = Counter(kinds[event["correction"]] for event in history.all("correction_acknowledged"))
    others = [f"{len(history.all(f'correction_{fate}'))} {fate}" for fate in ("refused", "unknown")]
    parts = [f"{count} {kind}" for kind, count in done.most_common()] + others
    return [f"corrections: {', '.join(parts)}; {len(history.all('ledger_read'))} readings"] if kinds else []


RULES = [corrections_are_atomic_and_last, corrections_carry_on]
