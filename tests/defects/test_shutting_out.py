"""One statement shuts a person out everywhere, and one lets them back in."""

import psycopg
import pytest
from adbc_driver_flightsql import dbapi
from harness import Refused, eventually
from sources import answer
from test_edges import ENDLESS
from test_present_rights import company, issue, may, provider, with_payroll  # noqa: F401
from test_revocations import is_known
from test_security import postgres


def with_lous_view(cluster):
    """Returns Lou's token, and that of a reader of her view."""
    lou = issue(cluster, "Lou", "loader", "hr")
    cluster.sql("CREATE VIEW hers AS SELECT pay FROM payroll", token=lou)
    return lou, cluster.issue("ada")


def is_served(cluster, token, sql, url):
    try:
        return bool(cluster.sql(sql, token=token, url=url))
    except Refused as refusal:
        assert refusal.status == 403
        return False


def test_a_person_is_shut_out_of_every_way_in_at_every_coordinator_until_they_are_let_back(up):
    cluster = up("--workers 1 --coordinators 2")
    for sql in ["CREATE TABLE payroll AS SELECT 100 AS pay", "REVOKE SELECT ON payroll FROM PUBLIC"]:
        cluster.sql(sql)
    cluster.sql("GRANT SELECT ON payroll TO hr")
    cluster.sql('ALTER USER "Lou" SET max_queries = 3')
    lou, ada = with_lous_view(cluster)
    with psycopg.connect(cluster.urls[1].replace("http://", f"postgres://any:{lou}@"), autocommit=True) as db:
        assert cluster.sql("ALTER USER Lou NOLOGIN") == [["done"]]
        with pytest.raises(psycopg.Error, match="shut out"):
            db.execute("SELECT pay FROM payroll")
    for _ in range(2):
        for url in cluster.urls:
            assert not is_served(cluster, lou, "SELECT 1", url)
            assert not is_served(cluster, ada, "SELECT pay FROM hers", url)
            with pytest.raises(Refused, match="shut out"):
                cluster.http("GET", "/v1/saved", token=lou, url=url)
            header = {"adbc.flight.sql.authorization_header": f"Bearer {lou}"}
            flight = dbapi.connect(url.replace("http", "grpc"), db_kwargs=header, autocommit=True)
            with flight, flight.cursor() as cursor, pytest.raises(dbapi.Error, match="shut out"):
                cursor.execute("SELECT 1")
        cluster.manage("down")
        cluster.manage("up")
        eventually(lambda: answer(cluster, "SELECT pay FROM payroll"))
    assert ["user:lou", "login", "off"] in cluster.sql("SHOW USER SETTINGS")

    cluster.sql('ALTER USER "Lou" WITH LOGIN', url=cluster.urls[1])
    for url in cluster.urls:
        assert is_served(cluster, lou, "SELECT pay FROM payroll", url)
        assert is_served(cluster, ada, "SELECT pay FROM hers", url)
    assert cluster.sql("SHOW USER SETTINGS") == [["Lou", "max_queries", "3"]]


@pytest.mark.parametrize("whose", ["her own", "a reader's of her view"])
def test_a_running_query_ends(up, whose):
    cluster = with_payroll(up)
    lou, ada = with_lous_view(cluster)
    token = lou if whose == "her own" else ada
    updates = cluster.updates(f"SELECT ({ENDLESS}), pay FROM hers", token=token, seconds=30)
    assert next(updates)["state"] == "running"
    cluster.sql("ALTER USER lou NOLOGIN")
    assert list(updates)[-1]["error"]["code"] == "forbidden"


def test_a_session_stays_ended_and_its_user_signs_in_only_once_they_are_let_back(company):  # noqa: F811
    cluster, sign_in = company
    ada, sessions = cluster.issue("ada"), [sign_in("staff", "hr")]
    cluster.sql("CREATE VIEW hers AS SELECT pay FROM payroll", token=sessions[0])
    for _ in range(2):
        with postgres(cluster, cluster.token) as db:
            db.execute('ALTER ROLE "Eve@Example.com" NOLOGIN')
        assert not is_known(cluster, sessions[-1]) and not sign_in("staff", "hr")
        assert not may(cluster, ada, "SELECT pay FROM hers")
        cluster.sql('ALTER USER "eve@example.com" LOGIN')
        sessions.append(sign_in("staff", "hr"))
        assert may(cluster, ada, "SELECT pay FROM hers") and may(cluster, sessions[-1], "SELECT pay FROM payroll")
        cluster.manage("down")
        cluster.manage("up")
        eventually(lambda: answer(cluster, "SELECT pay FROM payroll"))
        assert [session for session in sessions if is_known(cluster, session)] == sessions[-1:]


def test_nobody_fills_the_table_that_a_view_filters_by_while_its_author_is_shut_out(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE shown AS SELECT 0 AS id")
    cluster.sql(
        "CREATE VIEW hers AS SELECT pay FROM payroll JOIN shown USING (id)", token=issue(cluster, "lou", "loader", "hr")
    )
    cluster.sql("ALTER USER lou NOLOGIN")
    assert not may(cluster, cluster.tokens["loader"], "INSERT INTO shown VALUES (1)")


def test_a_restore_lets_nobody_back_in(up, tmp_path):
    cluster, copy = with_payroll(up), up("--workers 1")
    with_lous_view(cluster)
    cluster.sql("ALTER USER lou NOLOGIN")
    cluster.run("backup", tmp_path / "backup")
    copy.run("restore", tmp_path / "backup")
    assert not may(copy, issue(copy, "Lou", "loader", "hr"), "SELECT 1")
    assert not may(copy, copy.issue("ada"), "SELECT pay FROM hers")


def test_only_an_admin_shuts_out_and_only_one_other_person(up):
    cluster = up("--workers 1")
    assert not may(cluster, cluster.tokens["loader"], "ALTER USER reader NOLOGIN")
    for whom in ["USER ALL", "USER PUBLIC", "GROUP hr", 'USER "group:hr"']:
        with pytest.raises(Refused, match="for one user"):
            cluster.sql(f"ALTER {whom} NOLOGIN")
    with pytest.raises(Refused, match="shut you out"):
        cluster.sql("ALTER USER admin NOLOGIN")
    assert cluster.sql("SHOW USER SETTINGS") == []
    assert "check the name" in str(cluster.sql("ALTER USER raeder NOLOGIN"))
