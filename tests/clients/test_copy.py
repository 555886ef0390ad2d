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
        ("(FORMAT binary)", b"1\ta\n", "does not begin"),
        ("(ON_ERROR ignore)", "1\ta\n", "the options of COPY"),
    ],
    ids=range(7),
)
def test_a_bad_copy_loads_nothing(
    db: psycopg.Connection, table: str, options: str, data: str | bytes, words: str
) -> None:
    with pytest.raises(psycopg.Error, match=words):
        copy(db, f"COPY {table} (id, label) FROM STDIN {options}", data)
    assert copy(db, f"COPY {table} (id, label) FROM STDIN", "7\tlast, with no end of line") == 1
    assert db.execute(f"SELECT id FROM {table}").fetchall() == [(7,)]


def test_a_copy_that_is_given_up_loads_nothing(db: psycopg.Connection, table: str) -> None:
    with pytest.raises(ZeroDivisionError), db.cursor().copy(f"COPY {table} (id) FROM STDIN") as sink:
        sink.write("1\n" * 1_000_000)
        raise ZeroDivisionError
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="autocommit"), db.transaction():
        copy(db, f"COPY {table} (id) FROM STDIN", "1\n")
    assert db.execute(f"SELECT count(*) FROM {table}").fetchall() == [(0,)]
