"""COPY .. FROM STDIN, as psql and psycopg send it."""

import subprocess
from collections.abc import Iterator
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest
from conftest import Cluster, address

COLUMNS = "id BIGINT, flag BOOLEAN, ratio DOUBLE, price DECIMAL(12, 2), day DATE, moment TIMESTAMP, label TEXT"
TYPES = ["int8", "bool", "float8", "numeric", "date", "timestamp", "text"]
ROWS = [
    (
        2**53 + 1,
        True,
        0.1,
        Decimal("-12345.60"),
        date(2026, 4, 1),
        datetime(2026, 4, 1, 8, 30, 0, 250),
        'a\t"b",\\N\r\nü',
    ),
    (2, False, 1e300, Decimal("0.05"), date(1999, 12, 31), datetime(1969, 1, 1), ""),
    (3, None, None, None, None, None, None),
]


@pytest.fixture
def db(cluster: Cluster, table: str) -> Iterator[psycopg.Connection]:
    with psycopg.connect(address(cluster), autocommit=True) as connection:
        connection.execute(f"CREATE TABLE {table} ({COLUMNS})")
        yield connection


def copy(db: psycopg.Connection, statement: str, data: str | bytes) -> int:
    with db.cursor() as cursor:
        with cursor.copy(statement) as sink:
            sink.write(data)
        return cursor.rowcount


@pytest.mark.parametrize("options", ["", "(FORMAT binary)"])
def test_values_arrive_as_they_were_sent(db: psycopg.Connection, table: str, options: str) -> None:
    with db.cursor() as cursor:
        with cursor.copy(f"COPY {table} FROM STDIN {options}") as sink:
            sink.set_types(TYPES)
            for row in ROWS:
                sink.write_row(row)
        assert cursor.rowcount == len(ROWS)
    assert db.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() == sorted(ROWS)


def test_psql_copies_a_long_file(cluster: Cluster, db: psycopg.Connection, table: str, tmp_path: Path) -> None:
    rows = 400_000
    file = tmp_path / "rows.csv"
    file.write_text("label;id\n" + "".join(f'"line\n{at};";{at}\n' for at in range(rows)))
    command = f"\\copy {table} (label, id) from '{file}' with csv header delimiter ';'"
    done = subprocess.run(["psql", address(cluster), "-c", command], capture_output=True, text=True, check=True)
    assert done.stdout == f"COPY {rows}\n"
    whole = f"SELECT count(DISTINCT id), count(day) FROM {table} WHERE label = 'line' || chr(10) || id || ';'"
    assert db.execute(whole).fetchall() == [(rows, 0)]


@pytest.mark.parametrize(
    ("options", "data", "words"),
    [
        ("", "1\ta\n" * 500_000 + "x\tb\n" + "1\ta\n" * 500_000, 'column "id"'),
        ("", "1\ta\n2\n", "row 2: it has 1 values, for 2 columns"),
        ("", b"1\t\xff\n", "UTF-8"),
        ("", "1\ta\n\\.\n2\tb\n", "after the end marker"),
        ("(FORMAT csv)", '1,"open\n', "no end"),
        ("(FORMAT csv)", "1,Oslo\n2,Lyon\r3,Sud\n", "row 2: it ends in"),
        ("", "1\ta\r\n2\tb\n", "row 2: it ends in"),
        ("(FORMAT binary)", b"1\ta\n", "does not begin"),
        ("(ON_ERROR ignore)", "1\ta\n", "the options of COPY"),
    ],
    ids=range(9),
)
def test_a_bad_copy_loads_nothing(
    db: psycopg.Connection, table: str, options: str, data: str | bytes, words: str
) -> None:
    with pytest.raises(psycopg.Error, match=words):
        copy(db, f"COPY {table} (id, label) FROM STDIN {options}", data)
    assert copy(db, f"COPY {table} (id, label) FROM STDIN", "7\tlast, with no end of line") == 1
    assert db.execute(f"SELECT id FROM {table}").fetchall() == [(7,)]


@pytest.mark.parametrize("end", ["\n", "\r\n", "\r"])
def test_lines_may_end_in_any_one_way(db: psycopg.Connection, table: str, end: str) -> None:
    copy(db, f"COPY {table} (label) FROM STDIN CSV", end.join(["Oslo", '"Lyon\rSud\n"', "Graz"]))
    assert db.execute(f"SELECT label FROM {table} ORDER BY 1").fetchall() == [("Graz",), ("Lyon\rSud\n",), ("Oslo",)]


@pytest.mark.parametrize("mark", ["'NA'", '"NA"', "$$NA$$"])
def test_an_option_keeps_its_case_in_any_quotes(db: psycopg.Connection, table: str, mark: str) -> None:
    copy(db, f'COPY {table} (label) FROM STDIN (FORMAT "csv", NULL {mark})', "NA\nna\n")
    assert db.execute(f"SELECT label FROM {table} ORDER BY 1").fetchall() == [("na",), (None,)]


@pytest.mark.parametrize("options", ["", "(FORMAT binary)"])
def test_a_decimal_may_have_an_exponent(db: psycopg.Connection, table: str, options: str) -> None:
    values = [Decimal("-1.5E-7"), Decimal("0E-8"), Decimal("1.2E+3")]
    db.execute(f"CREATE TABLE {table}_fine (v DECIMAL(18, 8))")
    with db.cursor() as cursor, cursor.copy(f"COPY {table}_fine FROM STDIN {options}") as sink:
        sink.set_types(["numeric"])
        for value in values:
            sink.write_row([value])
    assert [value for (value,) in db.execute(f"SELECT v FROM {table}_fine ORDER BY v")] == values


def test_a_copy_that_is_given_up_loads_nothing(db: psycopg.Connection, table: str) -> None:
    with pytest.raises(ZeroDivisionError), db.cursor().copy(f"COPY {table} (id) FROM STDIN") as sink:
        sink.write("1\n" * 1_000_000)
        raise ZeroDivisionError
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="autocommit"), db.transaction():
        copy(db, f"COPY {table} (id) FROM STDIN", "1\n")
    assert db.execute(f"SELECT count(*) FROM {table}").fetchall() == [(0,)]


def test_a_copy_commits_with_the_rest_of_its_batch(cluster: Cluster, db: psycopg.Connection, table: str) -> None:
    def batch(*statements: str) -> subprocess.CompletedProcess[str]:
        script = "; ".join(statements)
        command = ["psql", address(cluster), "-Atc", script]
        return subprocess.run(command, input="1\n2\n", capture_output=True, text=True, check=False)

    rows, count = f"COPY {table} (id) FROM STDIN", f"SELECT count(*) FROM {table}"
    failed = batch(f"INSERT INTO {table} (id) VALUES (0)", rows, count, "SELECT 1 / nothing")
    assert failed.stdout == "INSERT 0 1\nCOPY 2\n3\n" and "nothing" in failed.stderr
    failed = batch(f"CREATE TABLE {table}_new (id DATE)", f"COPY {table}_new FROM STDIN")
    assert 'column "id"' in failed.stderr
    assert db.execute(count).fetchall() == [(0,)]
    assert not batch(f"INSERT INTO {table} (id) VALUES (0)", rows).stderr
    assert not batch(f"CREATE TABLE {table}_new (id INT)", f"COPY {table}_new FROM STDIN", count).stderr
    assert db.execute(f"SELECT ({count}), ({count}_new)").fetchall() == [(3, 2)]


def test_a_copy_in_a_batch_keeps_the_key(cluster: Cluster, db: psycopg.Connection, table: str) -> None:
    db.execute(f"CREATE TABLE {table}_keyed (id INT PRIMARY KEY)")
    for first, rows in [(1, []), (3, [(1,), (2,), (3,)]), (4, [(1,), (2,), (3,)])]:
        script = f"INSERT INTO {table}_keyed VALUES ({first}); COPY {table}_keyed FROM STDIN"
        command = ["psql", address(cluster), "-c", script]
        subprocess.run(command, input="1\n2\n", capture_output=True, text=True, check=False)
        assert db.execute(f"SELECT id FROM {table}_keyed ORDER BY id").fetchall() == rows


def test_a_temporary_table_takes_a_copy_after_begin(db: psycopg.Connection) -> None:
    db.execute("CREATE TEMPORARY TABLE staged (id INT)")
    for rolls_back in (True, False):
        with db.transaction(force_rollback=rolls_back):
            assert copy(db, "COPY staged FROM STDIN", "1\n2\n") == 2
            assert db.execute("SELECT count(*) FROM staged").fetchall() == [(2,)]
    assert db.execute("SELECT count(*) FROM staged").fetchall() == [(2,)]


def test_under_autocommit_a_copy_stays_and_a_rollback_says_so(db: psycopg.Connection, table: str) -> None:
    db.execute("SET ballpark.autocommit = on")
    db.execute(f"BEGIN; DROP TABLE IF EXISTS {table}_absent; ROLLBACK")
    db.execute("BEGIN")
    assert copy(db, f"COPY {table} (id) FROM STDIN", "1\n") == 1
    with pytest.raises(psycopg.errors.StatementCompletionUnknown):
        db.execute("ROLLBACK")
    assert db.execute(f"SELECT count(*) FROM {table}").fetchall() == [(1,)]
