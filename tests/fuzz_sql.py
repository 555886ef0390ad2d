"""Fuzzes the SQL entry point of a real cluster: `fuzz_sql.py SECONDS [SEED]`.

Sound queries are damaged a token at a time, nested deeply, or given absurd literals. The cluster may answer or
refuse. A dead node, a node that was ever over the 2 GiB that it was told to keep within, a minute of silence, a 5xx or an
`internal` error is a finding, printed with its SQL. The nodes run under a hard limit too, so that one cannot take the machine.
"""

import json
import random
import re
import resource
import subprocess
import sys
import time
from collections import Counter
from contextlib import closing
from http.client import HTTPException
from pathlib import Path
from urllib.error import HTTPError

from local_cluster import ROOT, LocalCluster

CORPUS = ROOT / "crates/ballpark/tests/cluster/sql"
TOKEN = re.compile(r"'[^']*'|[\w.]+|[<>!=:|]+|\S")
#: A mutation easily makes a cross product. One that goes on reporting for this long is cancelled.
PATIENCE = 3
MEBIBYTES = 2048
#: It counts what is only reserved too, such as the threads' stacks.
HARD_LIMIT = 5 << 30
TPCH_TABLES = {"r": "region", "n": "nation", "s": "supplier", "c": "customer", "p": "part",
               "ps": "partsupp", "o": "orders", "l": "lineitem"}  # fmt: skip
NUMBERS = ["0", "-1", "0.0", "1e308", "1e999", "1e-320", "2147483648", "9223372036854775807", "-9223372036854775808",
           "18446744073709551616", "9" * 38, "9" * 80, "0." + "0" * 40 + "1", "NULL", "'NaN'::DOUBLE"]  # fmt: skip
STRINGS = ["''", "'\0'", "'é💥'", "'%_\\'", "'0000-00-00'", "'9999-12-31'", "'-290000-01-01'", "'99999999999'",
           "'" + "x" * 100_000 + "'", "'" + "x" * 4000 + "'", "NULL"]  # fmt: skip
NESTINGS = [("(", ")"), ("- ", ""), ("NOT ", ""), ("abs(", ")"), ("(SELECT ", ")"), ("", " + 1"), ("", " * 2.5"),
            ("", " OR true"), ("", " || 'x'"), ("", "::BIGINT"), ("", " IS NULL"), ("coalesce(", ", 1)"),
            ("CASE WHEN true THEN ", " END"), ("nullif(", ", 1)"), ("[", "]"), ("repeat(", "::TEXT, 9)"),
            ("repeat('x', ", ")"), ("lpad(", "::TEXT, 4000)"), ("replace(", "::TEXT, '1', '1111')")]  # fmt: skip
QUERY_NESTINGS = [("SELECT * FROM (", ") q"), ("WITH w AS (", ") SELECT * FROM w"), ("EXPLAIN ", ""),
                  ("EXPLAIN ANALYZE ", ""), ("", " UNION ALL SELECT 1"), ("SELECT EXISTS (", ")")]  # fmt: skip


def load_corpus(cluster: LocalCluster) -> list[str]:
    for paragraph in (CORPUS / "tables.sql").read_text().split("\n\n")[1:]:
        heading, select = paragraph.split("\n", 1)
        table, _, flags = heading.removeprefix("-- ").partition(" ")
        cluster.load(table, select + " LIMIT 3000", flags)
    files = sorted(set(CORPUS.glob("*.sql")) - {CORPUS / "tables.sql"})
    lines = [line for file in files for line in file.read_text().splitlines()]
    return [line.rstrip(";") for line in lines if line and not line.startswith("--")]


def load_tpch(cluster: LocalCluster) -> list[str]:
    """The queries come from the crate that the TPC-H test uses. The rows need only have the right types."""
    packages = json.loads(subprocess.check_output(["cargo", "metadata", "--quiet", "--format-version=1"], cwd=ROOT))
    manifest = next(each["manifest_path"] for each in packages["packages"] if each["name"] == "tpchgen")
    text = (Path(manifest).parent / "src/q_and_a/queries.rs").read_text()
    kinds = {"key|size|qty": "i % 50", "date": "DATE '1994-01-01' + i::INTEGER",
             "price|bal|cost|quantity|discount|tax": "(i / 7)::DECIMAL(15, 2)", "": "(i % 3)::VARCHAR"}  # fmt: skip
    for prefix, table in TPCH_TABLES.items():
        names = sorted(set(re.findall(rf"\b{prefix}_[a-z]+\b", text)))
        columns = [next(f"{sql} AS {name}" for ends, sql in kinds.items() if re.search(f"({ends})$", name))
                   for name in names]  # fmt: skip
        cluster.load(f"tpch_{table}", f"SELECT {', '.join(columns)} FROM range(100) r(i)")
    text = re.sub(rf"\b({'|'.join(TPCH_TABLES.values())})\b", r"tpch_\1", text)
    text = re.sub(r":\d+", "1", re.sub(r"date ':\d+'", "date '1994-01-01'", text)).replace("day (3)", "day")
    return [sql.split(";")[0] for sql in re.findall(r'r#"(.*?)"#', text, re.DOTALL)]


def kind(token: str) -> str:
    """Swapping like for like gets past the parser."""
    shapes = ["'", r"\d", r"[A-Z_]+$", r"\w+\.", r"\w", r"[-+*/%<>=!]", ""]
    return next(shape for shape in shapes if re.match(shape, token))


def nested(inner: str, nestings: list[tuple[str, str]], rng: random.Random) -> str:
    (before, after), depth = rng.choice(nestings), rng.choice([1, 1, 1, 2, 2, 3, 12, 40, 300, 20_000])
    return before * depth + inner + after * depth


def mutated(corpus: list[list[str]], rng: random.Random) -> str:
    tokens = list(rng.choice(corpus))
    for _ in range(rng.choice([1, 1, 2, 3])):
        at, donor = rng.randrange(len(tokens)), rng.choice([tokens, rng.choice(corpus)])
        values = [place for place, token in enumerate(tokens) if re.match(r"['\da-z]", token)] or [at]
        start, value = rng.randrange(len(donor)), rng.choice(values)
        match rng.randrange(10):
            case 0:
                tokens[at : at + rng.randint(1, 3)] = [" "]
            case 1:
                tokens[at:at] = donor[start : start + rng.randint(1, 8)]
            case 2 | 3:
                tokens[value] = rng.choice(STRINGS if tokens[value].startswith("'") else NUMBERS)
            case 4:
                tokens[value] = nested(tokens[value], NESTINGS, rng)
            case 5:
                tokens = [nested(" ".join(tokens), QUERY_NESTINGS, rng)]
            case _:
                tokens[at] = rng.choice([each for each in donor if kind(each) == kind(tokens[at])] or donor)
    return " ".join(tokens)


def outcome(cluster: LocalCluster, sql: str) -> tuple[str, str | None]:
    """How the query ended, and what was wrong with that."""
    deadline, last = time.monotonic() + PATIENCE, {"state": "running"}
    try:
        with closing(cluster.updates(sql)) as updates:
            for last in updates:
                if last["state"] in ("running", "waiting") and time.monotonic() > deadline:
                    return "cancelled", None
    except HTTPError as refusal:
        body = refusal.read().decode()
        return "refused", body if refusal.code >= 500 or '"code":"internal"' in body else None
    except (OSError, HTTPException) as error:
        return "unanswered", repr(error)
    if last["state"] == "failed":
        return "failed", last["error"]["message"] if last["error"]["code"] == "internal" else None
    return last["state"], None if last["state"] == "exact" else "the stream was cut short"


def confine(cluster: LocalCluster) -> None:
    for node in cluster.nodes:
        resource.prlimit(node["pid"], resource.RLIMIT_DATA, (HARD_LIMIT, HARD_LIMIT))


def main(seconds: int, seed: int = 1) -> int:
    rng, counts, deadline = random.Random(seed), Counter(), time.monotonic() + seconds
    limits = f"--worker-flag=--memory={MEBIBYTES} --coordinator-flag=--memory={MEBIBYTES}"
    with LocalCluster(f"--workers 2 --copies 1 --partitions 4 {limits}") as cluster:
        confine(cluster)
        corpus = [TOKEN.findall(sql) for sql in load_corpus(cluster) + load_tpch(cluster)]
        while time.monotonic() < deadline:
            sql = mutated(corpus, rng)
            state, wrong = outcome(cluster, sql)
            counts[state] += 1
            # A node that is left busy or bloated by a query would be blamed on the next ones.
            held = [(node, cluster.memory(node, "VmHWM")) for node in cluster.nodes]
            broken = [(node, size) for node, size in held if size is None or size >= MEBIBYTES << 20]
            if broken:
                node, size = broken[0]
                wrong = f"{node['name']} {f'held {size >> 20} MiB' if size else 'died'}: {cluster.log(node)[-300:]}"
            if wrong:
                counts["findings"] += 1
                print(json.dumps({"finding": wrong[:500], "sql": sql}), flush=True)
            if broken or state == "unanswered":
                cluster.manage("down")
                cluster.manage("up")
                confine(cluster)
            if counts.total() % 1000 == 0:
                print(dict(counts), flush=True)
    print(f"after {seconds} s: {dict(counts)}")
    return int(counts["findings"] > 0)


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
