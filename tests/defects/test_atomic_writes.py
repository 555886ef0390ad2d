"""MERGE, upserts, keys and replacements take effect with their transaction or not at all, and only with their writer's rights."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import Refused, eventually
from test_present_rights import issue, may, revoke, with_payroll
from test_transactions import Batch, names, numbers, postgres

MERGE = (
    "MERGE INTO {t} AS t USING (VALUES (1, 11), (7, 70)) AS s (n, v) ON t.n = s.n "
    "WHEN MATCHED THEN UPDATE SET v = s.v WHEN NOT MATCHED THEN INSERT VALUES (s.n, s.v)"
)
UPSERT = "INSERT INTO {t} VALUES (3, 33), (7, 70) ON CONFLICT (n) DO UPDATE SET v = excluded.v"
# Each is run on the rows (1, 10), (2, 20) and (3, 30), of which the last is its own transaction's.
CHANGES = {
    MERGE: (b"MERGE 2", [[1, 11], [2, 20], [3, 30], [7, 70]]),
    UPSERT: (b"INSERT 0 2", [[1, 10], [2, 20], [3, 33], [7, 70]]),
    "UPDATE {t} SET n = n + 10 WHERE n > 1": (b"UPDATE 2", [[1, 10], [12, 20], [13, 30]]),
    "UPDATE {t} SET v = 0 WHERE n > 1": (b"UPDATE 2", [[1, 10], [2, 0], [3, 0]]),
    "DELETE FROM {t} WHERE n IN (SELECT MAX(n) FROM {t})": (b"DELETE 1", [[1, 10], [2, 20]]),
    "TRUNCATE {t}": (None, []),
    "CREATE OR REPLACE TABLE {t} AS SELECT n, v + 1 AS v FROM {t}": (None, [[1, 11], [2, 21], [3, 31]]),
    "CREATE OR REPLACE TABLE {t} (n INT)": (None, []),
    "ALTER TABLE {t} DROP PRIMARY KEY": (None, [[1, 10], [2, 20], [3, 30]]),
    "ALTER TABLE {t} DROP COLUMN v": (None, [[1], [2], [3]]),
    "ALTER TABLE {t} ADD COLUMN w INT DEFAULT 5": (None, [[1, 10, 5], [2, 20, 5], [3, 30, 5]]),
}
EACH_CHANGE = pytest.mark.parametrize("change", CHANGES, ids=lambda sql: sql[:34])


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2 --coordinators 2 --partitions 4")


def keyed(cluster, table="t"):
    cluster.sql(f"CREATE OR REPLACE TABLE {table} (n INT PRIMARY KEY, v INT)")
    cluster.sql(f"INSERT INTO {table} VALUES (1, 10), (2, 20)")


def state(cluster, table="t"):
    return cluster.sql(f"SELECT * FROM {table} ORDER BY n"), cluster.sql(f"DESCRIBE {table}")


@EACH_CHANGE
def test_a_last_change_takes_effect_with_its_batch_or_not_at_all(cluster, change):
    (tag, rows), change = CHANGES[change], change.format(t="t")
    keyed(cluster)
    before = state(cluster)
    with postgres(cluster) as db:
        (batch := Batch(db)).run("INSERT INTO t VALUES (3, 30)")
        assert tag in (batch.run(change), None) and state(cluster) == before
        assert batch.end("SELECT nope") and state(cluster) == before
        for refused in [f"{change}; SELECT 1", f"BEGIN; {change}"]:
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                db.execute(refused)
        db.execute("ROLLBACK")
        assert state(cluster) == before
        (batch := Batch(db)).run("INSERT INTO t VALUES (3, 30)")
        batch.run(change)
        assert not batch.end() and state(cluster)[0] == rows
        deferred = state(cluster)
        keyed(cluster)
        db.execute(f"INSERT INTO t VALUES (3, 30); {change}")
    assert state(cluster) == deferred


@EACH_CHANGE
def test_a_change_to_a_transactions_own_table_waits_for_its_commit(cluster, change):
    rows, change = CHANGES[change][1], change.format(t="own")
    cluster.sql("DROP TABLE IF EXISTS own")
    with postgres(cluster) as db:
        for end in ["ROLLBACK", "COMMIT"]:
            db.execute("BEGIN; CREATE TABLE own AS SELECT * FROM (VALUES (1, 10), (2, 20), (3, 30)) AS s (n, v)")
            db.execute(f"ALTER TABLE own ADD PRIMARY KEY (n); {change}")
            assert [list(row) for row in db.execute("SELECT * FROM own ORDER BY n")] == rows
            assert "own" not in names(cluster)
            db.execute(end)
    assert state(cluster, "own")[0] == rows


def test_a_last_change_that_would_be_of_other_rows_by_its_sync_changes_nothing(cluster):
    upsert = "INSERT INTO t VALUES (7, 70) ON CONFLICT DO NOTHING"
    for change in [MERGE, upsert, "CREATE OR REPLACE TABLE t AS SELECT * FROM t"]:
        keyed(cluster)
        with postgres(cluster) as db:
            (batch := Batch(db)).run("INSERT INTO t VALUES (3, 30)")
            batch.run(change.format(t="t"))
            cluster.sql("INSERT INTO t VALUES (7, 0)")
            assert batch.end()
        assert state(cluster)[0] == [[1, 10], [2, 20], [7, 0]]


@pytest.mark.parametrize(
    "last", [None, "DELETE FROM other", "DROP TABLE other", "CREATE OR REPLACE TABLE other AS SELECT 2 AS n"]
)
def test_a_batch_keeps_a_primary_key(cluster, last):
    keyed(cluster)
    cluster.sql("CREATE OR REPLACE TABLE other AS SELECT 1 AS n")
    with postgres(cluster) as db:
        for rows in [
            "(3, 0); INSERT INTO t VALUES (3, 1)",
            "(3, 0); INSERT INTO t VALUES (1, 1)",
            "(3, 0), (3, 1); SELECT 1",
        ]:
            with pytest.raises(psycopg.errors.UniqueViolation):
                db.execute(f"INSERT INTO t VALUES {rows}")
        (batch := Batch(db)).run("INSERT INTO t VALUES (3, 30), (4, 40)")
        cluster.sql("INSERT INTO t VALUES (4, 0)", url=cluster.urls[1])
        assert "primary key" in batch.end(last)
        assert (numbers(cluster, "t"), numbers(cluster, "other")) == ([1, 2, 4], [1])
        (batch := Batch(db)).run("INSERT INTO t VALUES (5, 50)")
        cluster.sql("INSERT INTO t VALUES (6, 0)", url=cluster.urls[1])
        assert not batch.end(last) and numbers(cluster, "t") == [1, 2, 4, 5, 6]


def test_of_batches_that_race_for_the_same_keys_just_one_gets_each(cluster):
    cluster.sql("CREATE TABLE raced (n INT PRIMARY KEY, racer INT)")

    def race(racer):
        won = []
        with postgres(cluster, racer % 2) as db:
            for n in range(0, 60, 2):
                try:
                    db.execute(f"INSERT INTO raced VALUES ({n}, {racer}); INSERT INTO raced VALUES ({n + 1}, {racer})")
                    won += [[n, racer], [n + 1, racer]]
                except psycopg.errors.UniqueViolation:
                    pass
        return won

    with ThreadPoolExecutor() as pool:
        won = sorted(row for rows in pool.map(race, range(4)) for row in rows)
    assert state(cluster, "raced")[0] == won and [n for n, _ in won] == [*range(60)]


def test_a_table_with_a_repeated_key_gets_no_primary_key_in_a_transaction(cluster):
    cluster.sql("CREATE TABLE unkeyed AS SELECT 1 AS n")
    with postgres(cluster) as db:
        for first in ["INSERT INTO unkeyed VALUES (1)", "CREATE TABLE twins AS SELECT 1 AS n UNION ALL SELECT 1"]:
            with pytest.raises(psycopg.errors.UniqueViolation):
                db.execute(f"{first}; ALTER TABLE {first.split()[2]} ADD PRIMARY KEY (n)")
    assert numbers(cluster, "unkeyed") == [1] and "twins" not in names(cluster)


def test_an_earlier_load_is_undone_after_a_batch_has_updated_its_own_rows(cluster):
    for table, matched in [("partly", "n = 3"), ("wholly", "n IN (3, 4)")]:
        cluster.sql(f"CREATE TABLE {table} AS SELECT 0 AS id, 1 AS n UNION ALL SELECT 0, 2")
        cluster.load(table, "SELECT 0 AS id, 9 AS n", "--load-id swap --replace-where n>=2")
        with postgres(cluster) as db:
            db.execute(f"INSERT INTO {table} VALUES (0, 3), (0, 4); UPDATE {table} SET n = n + 10 WHERE {matched}")
        cluster.run("undo", table, "swap")
    assert (numbers(cluster, "partly"), numbers(cluster, "wholly")) == ([1, 2, 4, 13], [1, 2, 13, 14])


def test_a_transaction_joins_its_own_rows_of_a_partner_that_others_read_from_side_files(cluster):
    cluster.load("partner", "SELECT i AS id, i % 5 AS kind FROM range(200000) t(i)", "--shard-key id")
    cluster.load("orders", "SELECT i AS n, (i * 7919) % 200010 AS id FROM range(400020) t(i)", "--shard-key n")
    joined = "SELECT COUNT(*) FROM orders JOIN partner USING (id) WHERE kind = 1"
    with postgres(cluster) as db:
        for own in range(200000, 200004):
            assert cluster.sql(joined) == [[80000]]
            (batch := Batch(db)).run(
                f"INSERT INTO partner SELECT id + 200000, 1 FROM partner WHERE id + 200000 <= {own}"
            )
            assert int(batch.run(joined)) == 80000 + 2 * (own - 199999) and cluster.sql(joined) == [[80000]]
            assert batch.end("SELECT nope")


def test_a_loader_owns_what_her_transaction_makes_and_has_her_quota_in_it(cluster):
    lou, lee = issue(cluster, "lou", "loader"), issue(cluster, "lee", "loader")
    with postgres(cluster, token=lou) as db:
        db.execute("BEGIN; CREATE TABLE hers (n INT); CREATE TABLE hers_too AS SELECT 1 AS n; COMMIT")
        for table in ["hers", "hers_too"]:
            assert not may(cluster, lee, f"DROP TABLE {table}") and may(cluster, lou, f"DROP TABLE {table}")
        cluster.load("bulk", "SELECT hash(i)::VARCHAR AS n FROM range(2000) t(i)")
        cluster.sql("ALTER USER lou SET private_quota = 60000")
        with pytest.raises(psycopg.Error, match="may take"):
            db.execute("".join(f"CREATE TABLE private.copy_{n} AS SELECT * FROM bulk;" for n in range(9)))
        assert not [row for row in db.execute("SHOW TABLES") if "copy_" in row[0]]


COPYING = [
    "MERGE INTO filled USING payroll p ON filled.id = p.id WHEN MATCHED THEN UPDATE SET pay = p.pay",
    "MERGE INTO filled USING payroll p ON FALSE WHEN NOT MATCHED THEN INSERT VALUES (p.id + 1, p.pay)",
    "UPDATE filled SET pay = p.pay FROM payroll p WHERE filled.id = p.id",
    "UPDATE filled SET pay = (SELECT MAX(pay) FROM payroll)",
    "INSERT INTO filled SELECT * FROM payroll ON CONFLICT (id) DO UPDATE SET pay = excluded.pay",
]


def test_no_change_gives_closed_rows_a_new_reader(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE filled (id INT PRIMARY KEY, pay INT)")
    cluster.sql("INSERT INTO filled VALUES (1, 0)")
    assert not [sql for sql in COPYING if may(cluster, cluster.token, sql)]
    assert cluster.sql("SELECT * FROM filled") == [[1, 0]]
    cluster.sql("CREATE TABLE private.mine AS SELECT 1 AS id, 5 AS pay")
    assert may(cluster, cluster.token, "UPDATE filled SET pay = p.pay FROM private.mine p WHERE filled.id = p.id")
    cluster.sql("REVOKE SELECT ON filled FROM PUBLIC")
    cluster.sql("GRANT SELECT ON filled TO hr")
    assert all(may(cluster, cluster.token, sql) for sql in COPYING)


def test_a_replacement_is_closed_with_its_rows_and_not_before(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE report AS SELECT 0 AS id, 0 AS pay")
    replace, reader = "CREATE OR REPLACE TABLE report AS SELECT * FROM payroll", cluster.tokens["reader"]
    with postgres(cluster) as db:
        (batch := Batch(db)).run(replace)
        assert batch.end("SELECT nope")
    assert cluster.sql("SELECT pay FROM report", token=reader) == [[0]]
    cluster.sql(replace)
    assert not may(cluster, reader, "SELECT pay FROM report")


def test_a_transactions_own_copy_of_closed_rows_stays_closed_whatever_is_made_of_it(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE filled (id INT PRIMARY KEY, pay INT)")
    copy = "CREATE TABLE own AS SELECT * FROM payroll"
    with postgres(cluster) as db:
        for change in COPYING:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                db.execute(f"{copy}; {change.replace('payroll', 'own')}")
        db.execute(f"BEGIN; {copy}; CREATE OR REPLACE TABLE own AS SELECT pay FROM own; COMMIT")
    assert cluster.sql("SELECT * FROM own") == [[100]] and not may(
        cluster, cluster.tokens["reader"], "SELECT * FROM own"
    )


def test_no_change_commits_once_what_it_has_copied_is_closed(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE filled (id INT PRIMARY KEY, pay INT)")
    cluster.sql("INSERT INTO filled VALUES (1, 0)")
    with postgres(cluster) as db:
        for change in [*COPYING, "CREATE OR REPLACE TABLE filled AS SELECT * FROM payroll"]:
            cluster.sql("GRANT SELECT ON payroll TO PUBLIC")
            (batch := Batch(db)).run(change)
            cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
            assert "was revoked" in batch.end()
    assert cluster.sql("SELECT * FROM filled") == [[1, 0]]


def test_nor_does_one_that_commits_by_itself(up):
    cluster = up("--workers 2 --partitions 4")
    cluster.sql("CREATE TABLE payroll AS SELECT 1 AS id, 100 AS pay")
    cluster.sql("CREATE TABLE filled (id INT PRIMARY KEY, pay INT)")
    cluster.sql("INSERT INTO filled VALUES (1, 0)")
    changes = [*COPYING, "INSERT INTO filled SELECT 9, pay FROM payroll", "CREATE TABLE made AS SELECT * FROM payroll"]
    cluster.pause("worker-1")
    streams = [cluster.updates(sql) for sql in changes]
    assert all(next(stream)["state"] != "exact" for stream in streams)
    next(revoking := cluster.updates("REVOKE SELECT ON payroll FROM PUBLIC"))
    eventually(lambda: not may(cluster, cluster.tokens["reader"], "DESCRIBE payroll"))
    cluster.resume("worker-1")
    assert [*revoking][-1]["state"] == "exact"
    assert [[*stream][-1].get("error", {}).get("code") for stream in streams] == ["overtaken"] * len(changes)
    assert cluster.sql("SELECT * FROM filled") == [[1, 0]] and "made" not in names(cluster)


@pytest.mark.parametrize("change", [*list(CHANGES)[:6], "INSERT INTO {t} VALUES (3, 30)"], ids=lambda sql: sql[:34])
def test_a_grant_that_is_revoked_before_the_commit_refuses_it(cluster, change):
    keyed(cluster)
    before, ada = state(cluster), issue(cluster, "ada", "reader")
    cluster.sql("GRANT INSERT, UPDATE, DELETE ON t TO ada")
    with postgres(cluster, token=ada) as db:
        (batch := Batch(db)).run(change.format(t="t"))
        cluster.sql("REVOKE INSERT, UPDATE, DELETE ON t FROM ada", url=cluster.urls[1])
        assert "may not change t" in batch.end()
    assert state(cluster) == before


@pytest.mark.parametrize("role", [None, "reader"])
def test_a_token_that_is_taken_back_while_its_changes_wait_for_a_worker_changes_nothing(up, role):
    cluster = up("--workers 2 --partitions 4")
    changes = [
        MERGE,
        UPSERT,
        "UPDATE {t} SET v = 0 WHERE n = 1",
        "DELETE FROM {t} WHERE n = 1",
        "CREATE OR REPLACE TABLE {t} AS SELECT 1 AS n",
    ]
    tables = [f"t{n}" for n in range(len(changes))]
    for table in tables:
        keyed(cluster, table)
    before, eve = [state(cluster, table) for table in tables], issue(cluster, "eve", "admin")
    cluster.pause("worker-1")
    streams = [
        cluster.updates(change.format(t=table), token=eve) for change, table in zip(changes, tables, strict=True)
    ]
    assert all(next(stream)["state"] != "exact" for stream in streams)
    file = cluster.dir / "credentials/tokens"
    if role:
        file.write_text(file.read_text().replace("eve admin", f"eve {role}"))
    else:
        revoke(cluster, "eve")

    def is_taken_back():
        try:
            cluster.sql("ALTER TABLE t0 DROP COLUMN nope", token=eve)
        except Refused as refusal:
            return refusal.status == 401 or not may(cluster, eve, "SELECT 1 FROM query_history")

    eventually(is_taken_back)
    cluster.resume("worker-1")
    assert [[*stream][-1]["state"] for stream in streams] == ["failed"] * len(changes)
    assert [state(cluster, table) for table in tables] == before


def test_instants_mean_the_same_to_every_kind_of_write_in_a_sessions_zone(cluster):
    noon = "'2026-01-01 12:00'"
    with postgres(cluster) as db:
        db.execute("SET TIME ZONE 'Europe/Oslo'")
        db.execute(
            f"CREATE TABLE met (n INT PRIMARY KEY, at TIMESTAMPTZ DEFAULT {noon}, kept TIMESTAMPTZ DEFAULT {noon})"
        )
        db.execute(f"INSERT INTO met (n, at) VALUES (1, {noon}), (2, DEFAULT), (3, NULL), (4, NULL), (5, NULL)")
        db.execute(f"INSERT INTO met (n) VALUES (3) ON CONFLICT (n) DO UPDATE SET at = {noon}")
        db.execute(f"UPDATE met SET at = {noon} WHERE n = 4")
        db.execute(
            "MERGE INTO met USING (VALUES (5), (6)) AS s (n) ON met.n = s.n "
            f"WHEN MATCHED THEN UPDATE SET at = {noon} WHEN NOT MATCHED THEN INSERT (n) VALUES (s.n)"
        )
        with db.cursor().copy("COPY met (n, at) FROM STDIN") as copy:
            copy.write("7\t2026-01-01 12:00\n")
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            db.execute("ALTER TABLE met ALTER COLUMN at TYPE TIMESTAMP")
    in_utc = "TIMESTAMP '2026-01-01 11:00'"
    assert cluster.sql(f"SELECT n FROM met WHERE at = {in_utc} AND kept = {in_utc} ORDER BY n") == [
        [n] for n in range(1, 8)
    ]
    cluster.sql("ALTER TABLE met ALTER COLUMN at TYPE TIMESTAMP")
    with postgres(cluster) as db:
        db.execute("SET TIME ZONE 'Europe/Oslo'")
        assert db.execute("SELECT DISTINCT hour(at), hour(kept) FROM met").fetchall() == [(11, 12)]
