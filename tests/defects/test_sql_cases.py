"""Runs the cases in sql/*.sql on one cluster, and compares their answers with DuckDB's.

A case begins at `--: case NAME`, with no tables. Any other line that begins with `--:` names one of ACTIONS or is
`load TABLE [FLAGS]`, and applies to each statement up to the next such line. A statement ends with `;` at the end of a
line. That of a load is a DuckDB query, or one of the names in ROWS.
"""

import re
from pathlib import Path

import pytest
from harness import Cluster
from test_sql import FLAGS, ORDERS, SALES, check_unless_refused, rows_or_refusal
from test_types import check_both_paths

ROWS = {"ORDERS": ORDERS, "SALES": SALES}


def check_refused(cluster, sql, **options):
    assert rows_or_refusal(cluster, sql, **options) is None


ACTIONS = {
    "run in both": Cluster.both,
    "same": Cluster.check,
    "same in order": lambda cluster, sql: cluster.check(sql, ordered=True),
    "same with and without estimates": check_both_paths,
    "same or refused": check_unless_refused,
    "refused": check_refused,
    "refused without estimates": lambda cluster, sql: check_refused(cluster, sql, without=["estimates"]),
}


def sections(heading, text):
    """The rest of each line that begins with `heading`, with the text under it."""
    before, *parts = re.split(f"^{heading}(.*)\n", text, flags=re.MULTILINE)
    assert parts and not before.strip(), f"`{heading}` is missing before: {before}"
    return zip(parts[::2], parts[1::2], strict=True)


def steps_of(case):
    for action, text in sections("--: ", case):
        *statements, rest = text.split(";\n")
        assert statements and not rest.strip(), f"a statement must end with `;`: {rest}"
        yield from ((action, statement.strip()) for statement in statements)


def cases():
    for file in sorted(Path(__file__).parent.glob("sql/*.sql")):
        without_comments = re.sub("^-- .*\n", "", file.read_text("utf-8"), flags=re.MULTILINE)
        for name, case in sections("--: case ", without_comments):
            yield pytest.param(list(steps_of(case)), id=name)


@pytest.fixture(scope="module")
def shared_cluster(module_up):
    return module_up(FLAGS)


@pytest.fixture
def cluster(shared_cluster):
    yield shared_cluster
    made = "SELECT replace(table_type, 'BASE ', ''), table_name FROM information_schema.tables ORDER BY 1 DESC"
    for kind, name in shared_cluster.duckdb.execute(made).fetchall():
        shared_cluster.both(f'DROP {kind} "{name}"')


@pytest.mark.parametrize("steps", list(cases()))
def test_case(cluster, steps):
    for action, statement in steps:
        print(f"{action}: {statement}")
        if action.startswith("load "):
            _, table, *flags = action.split()
            cluster.load(table, ROWS.get(statement, statement), " ".join(flags))
        else:
            ACTIONS[action](cluster, statement)
