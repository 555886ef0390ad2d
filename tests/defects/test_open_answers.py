"""Answers that are wrong or refused, as docs/limits.md and docs/known-issues.md describe."""

import pytest
import sqlalchemy
from sources import answer, value
from test_remnants import StillOpen
from test_result_types import address

pytestmark = pytest.mark.xfail(strict=True, raises=StillOpen)


@pytest.fixture(scope="module")
def cluster(module_up):
    cluster = module_up("--workers 1")
    cluster.load("t", "SELECT 7 AS n")
    return cluster


def expect(is_right):
    if not is_right:
        raise StillOpen


def test_W18_times_that_were_stored_as_texts_compare_as_times(cluster):
    cluster.load("shops", "SELECT '12:30:00' AS opens")
    expect(value(cluster, "SELECT COUNT(*) FROM shops WHERE opens <= '12:30'") == 1)


def test_W23_sqlalchemy_divides_integers_without_a_fraction(cluster):
    url = address(cluster).replace("postgres", "postgresql+psycopg")
    query = sqlalchemy.select(sqlalchemy.table("t", sqlalchemy.column("n", sqlalchemy.Integer)).c.n // 2)
    with sqlalchemy.create_engine(url, poolclass=sqlalchemy.NullPool).connect() as connection:
        expect(connection.scalar(query) == 3)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT m FROM t, LATERAL (SELECT n AS m) u",
        "SELECT n FROM t EXCEPT ALL SELECT 1",
    ],
)
def test_W73_sound_sql_is_answered(cluster, sql):
    expect(answer(cluster, sql) == [[7]])
