"""Clients and users' rights. Each test first checks the same steps with the trigger left out."""

import asyncio
import ctypes
import itertools
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.parse import urlsplit

import asyncpg
import ballpark
import ballpark.ibis
import ibis
import pandas
import psycopg
import pytest
from harness import BINARY, ROOT, Refused, eventually

ONE = "--workers 1 --copies 1"


def address(cluster, token=None, coordinator=0):
    return f"postgres://any:{token or cluster.token}@127.0.0.1:{urlsplit(cluster.urls[coordinator]).port}/ballpark"


def postgres(cluster, token=None, **options):
    return psycopg.connect(address(cluster, token), autocommit=True, **options)


def attempt(cluster, sql, token=None, **fields):
    """The rows, or None if the statement is refused or fails."""
    with suppress(Refused):
        update = cluster.last(sql, token=token, **fields)
        return update["rows"] if update["state"] == "exact" else None


def user(cluster, name, role="reader"):
    token = cluster.issue(name, role)
    eventually(lambda: attempt(cluster, "SELECT 1", token))
    return token


def run(cluster, *statements):
    for sql in statements:
        cluster.sql(sql)


def feed(cluster, table, *changes):
    """Each change is a key, a version and an operation."""
    columns = dict(zip(["id", "version", "op"], map(list, zip(*changes, strict=False)), strict=False))
    client = ballpark.Client(cluster.urls, cluster.token)
    client.load(table, columns, primary_key="id", version_column="version", operation_column="op")


def test_JC01_a_grant_on_the_schema_public_opens_no_later_schema(up):
    cluster = up(ONE)
    ada = user(cluster, "ada")
    run(cluster, "REVOKE SELECT ON ALL TABLES FROM PUBLIC", "CREATE SCHEMA legal")
    run(cluster, "GRANT SELECT ON ALL TABLES IN SCHEMA public TO ada", "CREATE SCHEMA hr")
    for table in ["lanes", "legal.claims", "hr.payroll"]:
        cluster.sql(f"CREATE TABLE {table} AS SELECT 9000 AS amount")
    assert attempt(cluster, "SELECT * FROM lanes", ada) == [[9000]]
    assert attempt(cluster, "SELECT * FROM legal.claims", ada) is None
    assert attempt(cluster, "SELECT * FROM hr.payroll", ada) is None


NODE = """
    const client = new (require("pg").Client)({connectionString: process.argv[1]});
    (async () => {
        await client.connect();
        await client.query("CREATE OR REPLACE TABLE pickups (id INTEGER, picked_up TIMESTAMPTZ)");
        await client.query("INSERT INTO pickups VALUES (1, $1)", [new Date("2026-03-01T16:00:00Z")]);
        console.log(JSON.stringify((await client.query("SELECT picked_up FROM pickups")).rows[0].picked_up));
    })().finally(() => client.end());"""


def test_JC02_node_postgres_reads_an_instant_as_it_wrote_it(up):
    cluster = up(ONE)
    for zone in ["UTC", "America/Chicago"]:
        variables = {**os.environ, "NODE_PATH": str(ROOT / ".tools/node/node_modules"), "TZ": zone}
        printed = subprocess.check_output(["node", "--eval", NODE, address(cluster)], env=variables, timeout=60)
        assert json.loads(printed) == "2026-03-01T16:00:00.000Z", zone


def test_JC02_ibis_reads_an_instant_as_it_wrote_it(up):
    cluster = up(ONE)
    frame = pandas.DataFrame({"picked_up": pandas.to_datetime(["2026-03-01 10:00"]).tz_localize("America/Chicago")})
    db = ballpark.ibis.connect(address(cluster))
    # Ibis itself sets UTC as it connects.
    for zone in ["America/Chicago", "UTC"]:
        db.con.execute(f"SET TIME ZONE '{zone}'")
        assert db.execute(ibis.memtable(frame))["picked_up"][0] == frame["picked_up"][0], zone


def test_JC03_a_table_that_is_replaced_under_a_statement_id_is_replaced_once(up):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE tariffs AS SELECT 1 AS id, 10 AS fee")
    for _ in range(2):
        cluster.sql("UPDATE tariffs SET fee = fee * 2", statement_id="update")
    assert cluster.sql("SELECT fee FROM tariffs") == [[20]]
    replace = "CREATE OR REPLACE TABLE tariffs AS SELECT id, fee * 2 AS fee FROM tariffs"
    first, _ = [attempt(cluster, replace, statement_id="replace") for _ in range(2)]
    assert cluster.sql("SELECT fee FROM tariffs") == [[40 if first else 20]]


@pytest.mark.parametrize(
    "rows", ["VALUES (2, now())", "SELECT 2, NULL WHERE 2 NOT IN (SELECT id FROM bookings)"], ids=["now", "own_table"]
)
def test_JC04_an_insert_that_is_sent_again_under_its_id_is_acknowledged(up, rows):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE bookings (id INTEGER, booked TIMESTAMP)")
    for _ in range(2):
        cluster.sql("INSERT INTO bookings VALUES (1, NULL)", statement_id="plain")
    for _ in range(2):
        cluster.sql(f"INSERT INTO bookings {rows}", statement_id="booking")
    assert cluster.sql("SELECT id FROM bookings ORDER BY 1") == [[1], [2]]


def test_JC05_a_time_of_describe_history_names_that_version_in_any_zone(up):
    cluster = up(ONE)
    run(
        cluster,
        "CREATE TABLE tariffs AS SELECT 10 AS fee",
        "UPDATE tariffs SET fee = 20",
        "UPDATE tariffs SET fee = 30",
    )
    for zone in ["UTC", "Europe/Berlin", "America/Chicago"]:
        with postgres(cluster, options=f"-c TimeZone={zone}") as db:
            made = db.execute("DESCRIBE HISTORY tariffs").fetchall()[1][1]
            assert db.execute(f"SELECT fee FROM tariffs AT (TIMESTAMP => '{made}')").fetchall() == [(20,)], zone


def test_JC06_a_table_that_its_schema_closes_gets_no_reader_by_a_renaming(up):
    cluster = up(ONE)
    ada, etl = user(cluster, "ada"), user(cluster, "etl", "loader")
    run(cluster, "CREATE SCHEMA hr", "REVOKE SELECT ON ALL TABLES IN SCHEMA hr FROM PUBLIC")
    run(cluster, "GRANT SELECT ON ALL TABLES IN SCHEMA hr TO etl", "GRANT CREATE ON SCHEMA hr TO etl")
    run(cluster, "CREATE TABLE hr.payroll AS SELECT 9000 AS pay", "CREATE TABLE hr.bonuses AS SELECT 500 AS pay")
    run(cluster, "REVOKE SELECT ON hr.bonuses FROM PUBLIC", "GRANT SELECT ON hr.headcount TO PUBLIC")
    assert attempt(cluster, "CREATE TABLE hr.headcount AS SELECT * FROM hr.payroll", etl) is None
    for table in ["hr.bonuses", "hr.payroll"]:
        assert attempt(cluster, f"SELECT * FROM {table}", ada) is None
        attempt(cluster, f"ALTER TABLE {table} RENAME TO headcount", etl)
        assert attempt(cluster, "SELECT * FROM hr.headcount", ada) is None, table


def test_JC07_a_revoke_on_the_deleted_keys_holds_or_is_refused(up):
    cluster = up(ONE)
    ada = user(cluster, "ada")
    feed(cluster, "customers", ("bo@example.com", 1, "i"), ("cy@example.com", 1, "i"))
    feed(cluster, "customers", ("bo@example.com", 2, "d"))
    keys = '"customers (deleted keys)"'
    cluster.sql("REVOKE SELECT ON customers FROM PUBLIC")
    assert attempt(cluster, f"SELECT * FROM {keys}", ada) is None
    cluster.sql("GRANT SELECT ON customers TO PUBLIC")
    if attempt(cluster, f"REVOKE SELECT ON {keys} FROM PUBLIC"):
        assert attempt(cluster, f"SELECT * FROM {keys}", ada) is None


def test_JC08_a_deleted_key_stays_deleted_after_a_delete_of_all_rows(up):
    cluster = up(ONE)
    for table, condition in [("some_rows", "WHERE id > 0"), ("all_rows", "")]:
        feed(cluster, table, (1, 1, "i"), (2, 1, "i"))
        feed(cluster, table, (2, 5, "d"))
        cluster.sql(f"DELETE FROM {table} {condition}")
        feed(cluster, table, (2, 3, "u"))
        assert cluster.sql(f"SELECT id FROM {table}") == [], table


def test_JC09_an_admins_copy_of_a_users_private_table_is_closed(up):
    cluster = up(ONE)
    ada, bo = user(cluster, "ada"), user(cluster, "bo")
    run(cluster, "CREATE TABLE payroll AS SELECT 9000 AS pay", "REVOKE SELECT ON payroll FROM PUBLIC")
    cluster.sql("CREATE TABLE private.bid AS SELECT 777 AS price", token=ada)
    for copy, source in [("first", "payroll"), ("second", '"private:ada".bid')]:
        attempt(cluster, f"CREATE TABLE {copy}_copy AS SELECT * FROM {source}")
        assert attempt(cluster, f"SELECT * FROM {copy}_copy", bo) is None, source


def test_JC10_a_view_shows_no_hidden_column_that_is_renamed_to_one_of_its_own(up):
    cluster = up(ONE)
    ada = user(cluster, "ada")
    run(cluster, "CREATE TABLE staff AS SELECT 1 AS id, 'driver' AS note, 'secret' AS remark")
    run(cluster, "REVOKE SELECT ON staff FROM PUBLIC", "CREATE VIEW roster AS SELECT id, note FROM staff")
    assert attempt(cluster, "SELECT note FROM roster", ada) == [["driver"]]
    attempt(cluster, "ALTER TABLE staff RENAME COLUMN note TO job")
    attempt(cluster, "ALTER TABLE staff RENAME COLUMN remark TO note")
    assert attempt(cluster, "SELECT note FROM roster", ada) != [["secret"]]


@pytest.mark.parametrize(
    "change",
    ["RESTORE TABLE events TO VERSION AS OF {}", "CREATE OR REPLACE TABLE events AS SELECT * FROM events"],
    ids=["restore", "replace"],
)
def test_JC11_a_query_of_an_open_table_outlasts_its_restore_or_replacement(up, change):
    cluster = up(ONE)
    ada, sql = user(cluster, "ada"), "SELECT COUNT(*), SUM(i) FROM events"
    cluster.load("events", "SELECT i FROM range(100000) r(i)")
    for is_closed in [False, True]:
        if is_closed:
            run(cluster, "CREATE SCHEMA hr", "REVOKE SELECT ON ALL TABLES IN SCHEMA hr FROM PUBLIC")
        first, *_, last = cluster.updates(sql, token=ada, max_step=0.1)
        cluster.sql(change.format(first["snapshot"]))
        assert attempt(cluster, sql, ada, resume=first["resume"]) == last["rows"], f"a schema is closed: {is_closed}"


def test_JC12_somebody_who_is_shut_out_is_shown_no_projections(up):
    cluster = up(ONE)
    ada = user(cluster, "ada")
    run(cluster, "CREATE TABLE payroll AS SELECT 1 AS id, 9000 AS pay", "REVOKE SELECT ON payroll FROM PUBLIC")
    run(
        cluster,
        "GRANT SELECT ON payroll TO ada",
        "CREATE PROJECTION by_pay WITH (cluster_by = pay) AS SELECT id, pay FROM payroll",
    )
    assert attempt(cluster, "SHOW PROJECTIONS", ada)
    cluster.sql("ALTER USER ada NOLOGIN")
    assert attempt(cluster, "SHOW TABLES", ada) is None
    assert attempt(cluster, "SHOW PROJECTIONS", ada) is None


def test_JC13_a_search_path_with_the_users_schema_is_honoured_or_refused(up):
    cluster = up(ONE)
    ada = user(cluster, "ada", "admin")
    cluster.sql("CREATE SCHEMA ada")
    for path in ["ada, public", '"$user", public']:
        run(cluster, *[f"CREATE OR REPLACE TABLE {schema}.rates AS SELECT 1 AS id" for schema in ["ada", "public"]])
        with postgres(cluster, ada, user="ada") as db, suppress(psycopg.Error):
            db.execute(f"SET search_path = {path}")
            db.execute("DELETE FROM rates")
        assert cluster.sql("SELECT COUNT(*) FROM public.rates") == [[1]], path


def test_JC14_a_copy_keeps_to_its_statement_timeout(up):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE rates (id INTEGER)")

    def copy(limit, until):
        with (
            postgres(cluster, options=f"-c statement_timeout={limit}") as db,
            db.cursor().copy("COPY rates FROM STDIN") as rows,
        ):
            rows.write_row([1])
            until()

    def three_seconds_pass():
        began = cluster.sql("SELECT now()")[0][0]
        eventually(lambda: cluster.sql(f"SELECT now() > TIMESTAMP '{began}' + INTERVAL '3 seconds'") == [[True]])

    copy("60s", lambda: None)
    with suppress(psycopg.Error):
        copy("1s", three_seconds_pass)
    assert cluster.sql("SELECT COUNT(*) FROM rates") == [[1]]


def test_JC15_asyncpg_copies_the_times_that_it_has_read(up):
    cluster = up(ONE)
    run(cluster, "CREATE TABLE docks (opens TIME)", "CREATE TABLE more_docks (opens TIME)")

    async def copy(time):
        run(cluster, "TRUNCATE docks", f"INSERT INTO docks VALUES ('{time}')")
        db = await asyncpg.connect(address(cluster))
        try:
            await db.copy_records_to_table("more_docks", records=await db.fetch("SELECT * FROM docks"))
        finally:
            await db.close()

    for time in ["08:30:00.5", "08:30:00"]:
        asyncio.run(copy(time))
    assert cluster.sql("SELECT COUNT(*) FROM more_docks") == [[2]]


def test_JC16_a_revoke_of_all_on_a_schema_closes_it_or_is_refused(up):
    cluster = up(ONE)
    ada = user(cluster, "ada")
    run(cluster, "CREATE SCHEMA legal", "CREATE TABLE legal.claims AS SELECT 1 AS id")
    for privilege in ["USAGE", "ALL"]:
        reply = attempt(cluster, f"REVOKE {privilege} ON SCHEMA legal FROM PUBLIC")
        is_warned = reply is None or len(reply) > 1
        assert is_warned or attempt(cluster, "SELECT * FROM legal.claims", ada) is None, privilege


def test_JC17_the_deleted_keys_of_a_private_table_keep_to_its_quota(up):
    cluster = up(ONE)
    ada = user(cluster, "ada")
    cluster.sql("ALTER USER ada SET private_quota = '100KB'")
    keys = [os.urandom(16).hex() for _ in range(20_000)]
    for operation in ["i", "d"]:
        rows = {"id": keys, "version": [1] * len(keys), "op": [operation] * len(keys)}
        with suppress(ballpark.Error):
            client = ballpark.Client(cluster.urls, ada)
            client.load(f"private.{operation}", rows, primary_key="id", version_column="version", operation_column="op")
        assert (
            sum(size for name, _, size, *_ in cluster.sql("SHOW TABLES", token=ada) if "private" in name) <= 100 << 10
        ), operation


def test_JC18_dbt_builds_a_model_again_after_a_reader_is_revoked(up):
    cluster = up(ONE)
    dbt = user(cluster, "dbt", "loader")
    cluster.sql("CREATE SCHEMA marts", token=dbt)
    cluster.sql("CREATE TABLE marts.margins AS SELECT 0 AS run", token=dbt)
    run(cluster, "REVOKE SELECT ON marts.margins FROM PUBLIC", "GRANT SELECT ON marts.margins TO dbt, ada, bo")
    for number in [1, 2, 3]:
        if number == 3:
            cluster.sql("REVOKE SELECT ON marts.margins FROM bo")
        with postgres(cluster, dbt, options="-c ballpark.autocommit=on") as db:
            db.execute(f"CREATE TABLE marts.margins__dbt_tmp AS SELECT {number} AS run")
            db.execute("ALTER TABLE marts.margins RENAME TO margins__dbt_backup")
            db.execute("ALTER TABLE marts.margins__dbt_tmp RENAME TO margins")
            db.execute("DROP TABLE IF EXISTS marts.margins__dbt_backup CASCADE")
        assert cluster.sql("SELECT run FROM marts.margins") == [[number]]


@pytest.mark.parametrize(
    "change",
    [
        "MERGE INTO tariffs t USING lanes l ON l.id = t.id WHEN MATCHED THEN UPDATE SET fee = $1",
        "INSERT INTO tariffs VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET fee = $1",
        "UPDATE tariffs t SET fee = $1 FROM lanes l WHERE l.id = t.id",
    ],
    ids=["merge", "upsert", "update_from"],
)
def test_JC19_a_parameter_that_is_stored_has_its_columns_type(up, change):
    cluster = up(ONE)
    run(cluster, "CREATE TABLE tariffs (id INTEGER PRIMARY KEY, fee DOUBLE)", "INSERT INTO tariffs VALUES (1, 0)")
    cluster.sql("CREATE TABLE lanes AS SELECT * FROM tariffs")

    async def send(sql, value):
        db = await asyncpg.connect(address(cluster))
        try:
            await db.execute(sql, value)
        finally:
            await db.close()

    for sql, value in [("UPDATE tariffs SET fee = $1", 0.5), (change, 1.5)]:
        asyncio.run(send(sql, value))
        assert cluster.sql("SELECT fee FROM tariffs") == [[value]]


def test_JC20_a_view_of_columns_tells_nothing_of_a_deleted_value(up):
    cluster = up(ONE)
    ada = user(cluster, "ada")
    for table, pay in [("lower", 999), ("higher", 987_654)]:
        cluster.load(
            table, f"SELECT i AS id, IF(i = 777, {pay}, i % 1000) AS pay FROM range(50000) r(i)", "--shard-key id"
        )
        run(cluster, f"REVOKE SELECT ON {table} FROM PUBLIC", f"DELETE FROM {table} WHERE id = 777")
        cluster.sql(f"CREATE VIEW {table}_pays AS SELECT id, pay FROM {table}")
        below, above = [
            cluster.last(f"SELECT COUNT(*) FROM {table}_pays WHERE pay > {it}", token=ada) for it in (987_653, 987_654)
        ]
        assert below["rows"] == above["rows"] == [[0]]
        assert below["rows_read"] == above["rows_read"], table


@pytest.fixture
def nft():
    """Moves the test into a network namespace of its own, which takes root, and gives a way to its firewall."""
    libc, outside = ctypes.CDLL(None, use_errno=True), os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert libc.unshare(0x40000000) == 0, "this test needs root"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    yield lambda rules: subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)
    libc.setns(outside, 0x40000000)
    os.close(outside)


def test_JC21_a_copy_that_may_have_committed_fails_only_with_40003(nft, up):
    cluster = up("--workers 3 --coordinators 2")
    cluster.sql("CREATE TABLE bookings (id BIGINT)")
    nft("add table inet t; add chain inet t label { type filter hook output priority 0; }")
    nft("add chain inet t cuts { type filter hook input priority 0; }")
    nft("add rule inet t label ct state new meta skgid 1000 ct mark set 1000")
    cluster.kill("coordinator-1")
    starting = [BINARY, "cluster", "start", "--dir", cluster.dir, "coordinator-1"]
    subprocess.run(starting, group=1000, check=True, capture_output=True)
    cluster.nodes = {it["name"]: it for it in json.loads((cluster.dir / "cluster.json").read_text())["nodes"]}
    workers = ", ".join(str(it["port"]) for it in cluster.nodes.values() if it["role"] == "worker")
    ids = itertools.count()

    def insert(db, id):
        db.execute(f"INSERT INTO bookings VALUES ({id})")

    def copy(db, id):
        with db.cursor().copy("COPY bookings FROM STDIN") as rows:
            rows.write_row([id])

    def until_it_fails(write, done):
        with psycopg.connect(address(cluster, coordinator=1), autocommit=True) as db:
            for id in ids:
                try:
                    write(db, id)
                    done.append(id)
                except psycopg.Error as error:
                    return id, error

    for write in [insert] * 2 + [copy] * 8:
        eventually(lambda: attempt(cluster, "INSERT INTO bookings VALUES (-1)", url=cluster.urls[1]))
        with ThreadPoolExecutor(8) as pool:
            done = []
            writers = [pool.submit(until_it_fails, write, done) for _ in range(8)]
            eventually(lambda done=done, writers=writers: len(done) >= 20 or all(it.done() for it in writers))
            nft(
                "\n".join(
                    f"add rule inet t cuts ct mark 1000 tcp {end} {{ {workers} }} drop" for end in ["sport", "dport"]
                )
            )
            failures = [it.result() for it in writers]
        nft("flush chain inet t cuts")
        stored = {id for (id,) in eventually(lambda: attempt(cluster, "SELECT id FROM bookings"))}
        hidden = [
            (error.sqlstate, str(error))
            for id, error in failures
            if id in stored and error.sqlstate not in ("40003", None)
        ]
        assert not hidden, write.__name__


def test_JC22_a_drop_of_a_temporary_table_spares_the_shared_one(up):
    cluster = up(ONE)
    cluster.sql("CREATE TABLE quotes AS SELECT 1 AS id")
    for sql in ["DROP TABLE IF EXISTS pg_temp.quotes", "DROP TEMPORARY TABLE IF EXISTS quotes"]:
        with postgres(cluster) as db, suppress(psycopg.Error):
            db.execute(sql)
        assert attempt(cluster, "SELECT id FROM quotes") == [[1]], sql


@pytest.mark.parametrize("clause", ["FROM scratch", "LIKE '%draft'"])
def test_JC23_show_tables_heeds_its_schema_and_its_pattern_or_refuses_them(up, clause):
    cluster = up(ONE)
    run(
        cluster,
        "CREATE SCHEMA scratch",
        "CREATE TABLE scratch.draft AS SELECT 1 AS id",
        "CREATE TABLE quotes AS SELECT 1 AS id",
    )
    assert {"quotes", "scratch.draft"} <= {name for name, *_ in cluster.sql("SHOW TABLES")}
    assert "quotes" not in [name for name, *_ in attempt(cluster, f"SHOW TABLES {clause}") or []]


def test_JC24_an_export_keeps_instants_as_instants(up):
    cluster = up(ONE)
    loaded = cluster.load("pickups", "SELECT TIMESTAMPTZ '2026-03-01 16:00:00+00' AS picked_up")
    exported = cluster.folder / "exported.parquet"
    cluster.run("export", "pickups", exported)
    for zone in ["UTC", "America/Chicago"]:
        cluster.duckdb.execute(f"SET TimeZone = '{zone}'")
        same = f"SELECT COUNT(*) FROM '{loaded}' JOIN '{exported}' USING (picked_up)"
        assert cluster.duckdb.execute(same).fetchall() == [(1,)], zone


def test_JC25_no_copy_commits_once_its_user_has_lost_the_group_that_reads_its_source(up):
    cluster = up(ONE)
    tokens = cluster.dir / "credentials/tokens"
    gus = cluster.run("token", "gus", "--group", "payroll_clerks", "--file", tokens).stdout.strip()
    run(cluster, "CREATE TABLE payroll AS SELECT 9000 AS pay", "REVOKE SELECT ON payroll FROM PUBLIC")

    def revoke():
        cluster.sql("REVOKE SELECT ON payroll FROM payroll_clerks")

    def leave_the_group():
        edited = tokens.with_name("edited")
        edited.write_text(tokens.read_text().replace("payroll_clerks", "drivers"))
        edited.chmod(tokens.stat().st_mode)
        edited.replace(tokens)

    for lose in [revoke, leave_the_group]:
        cluster.sql("GRANT SELECT ON payroll TO payroll_clerks")
        eventually(lambda: attempt(cluster, "SELECT * FROM payroll", gus))
        with postgres(cluster, gus) as db, suppress(psycopg.Error):
            db.execute("BEGIN; CREATE TABLE private.kept AS SELECT * FROM payroll")
            lose()
            eventually(lambda: attempt(cluster, "SELECT * FROM payroll", gus) is None)
            db.execute("COMMIT")
        assert attempt(cluster, "SELECT * FROM private.kept", gus) is None, lose.__name__
