"""Which of an analyst's further questions have early answers: `bench_questions.py 2e7 [--only bid_total,churn] [--runs 20]`.

Each question is asked until it is close enough, and then for its exact answer, which must equal DuckDB's. DuckDB reads the same
rows from Parquet, on four threads. The share read is that of the input of which least was read, and
those that were read whole are named. With `--runs`, each question stops so
many times, and the share of the intervals that held the truth is given too.
"""

import argparse
import math
import sys
import time
from statistics import median

from clients.second_questions import QUESTIONS, Question, tables
from local_cluster import ROOT, LocalCluster

sys.path.insert(0, str(ROOT / "python"))
import ballpark

HEADING = "| Question | Until | Intervals | Stops at | Held | To its stop, s | To exact, s | DuckDB, s | Equal |"


def are_equal(ours: list[tuple], theirs: list[tuple]) -> bool:
    def is_same(a: object, b: object) -> bool:
        return math.isclose(a, b, abs_tol=1e-12) if isinstance(a, float) and isinstance(b, float) else a == b

    pairs = zip(sorted(ours, key=str), sorted(theirs, key=str), strict=False)
    return len(ours) == len(theirs) and all(all(map(is_same, *rows)) for rows in pairs)


def held(update: ballpark.Update, truth: list[tuple]) -> list[bool]:
    """For each interval that it states. A row's key is its first column, unless there is only one row."""
    by_key = {row[0]: row for row in truth}
    pairs = ((row, truth[0] if len(truth) == 1 else by_key[row[0]]) for row in update.rows)
    cells = (
        cell for row, true in pairs for cell in zip(row, true, strict=True) if isinstance(cell[0], ballpark.Estimate)
    )
    return [ours.low <= true <= ours.high for ours, true in cells if None not in (ours.low, ours.high, true)]


def ask(cluster: LocalCluster, question: Question, runs: int) -> str:
    client, start = ballpark.Client(cluster.url, cluster.token), time.monotonic()
    truth = cluster.duckdb.execute(question.sql).fetchall()
    theirs, start = time.monotonic() - start, time.monotonic()
    try:
        *earlier, exact = client.query(question.sql)
    except ballpark.Error as error:
        return f"refused: {error}"
    ours, notice = time.monotonic() - start, next((it.notice for it in reversed(earlier) if it.notice), "no notice")
    stated = "yes" if any(held(update, truth) for update in earlier) else f"none ({notice[:70]})"
    times = f"{ours:.2f} | {theirs:.2f} | {'yes' if are_equal(exact.rows, truth) else 'NO'}"
    try:
        stops = [
            client.query(question.sql, seed=seed).until(question.until, columns=question.columns)
            for seed in range(runs)
        ]
    except ballpark.Error as error:
        return f"{stated} | refused: {error} | | | {times}"
    share = median(min(stop.inputs.values()) for stop in stops)
    whole = "".join(f", all of {alias}" for alias, read in stops[0].inputs.items() if read == 1 > share)
    where = f"{share:.1%}{whole}" if 2 * sum(stop.state == "stopped" for stop in stops) > runs else "exact"
    verdicts = [verdict for stop in stops for verdict in held(stop, truth)]
    seconds = median(stop.elapsed_ms for stop in stops) / 1000
    return f"{stated} | {where} | {sum(verdicts)} of {len(verdicts)} | {seconds:.2f} | {times}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events", type=lambda text: int(float(text)))
    parser.add_argument("--only", type=lambda text: text.split(","))
    parser.add_argument("--runs", type=int, default=1)
    options = parser.parse_args()
    with LocalCluster("--workers 4 --layout fixed") as cluster:
        for name, (rows, flags) in tables(options.events).items():
            cluster.load(name, rows, flags)
        print(HEADING)
        for name in options.only or QUESTIONS:
            print(f"| {name} | {QUESTIONS[name].until} | {ask(cluster, QUESTIONS[name], options.runs)} |", flush=True)


if __name__ == "__main__":
    main()
