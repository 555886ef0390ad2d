"""What the catalog's format 18 was the first to store: deleted keys, earlier versions, schemas and a backup's versions.

Each is written twice, under the names of `ERAS`: once into a checkpoint, and once into the entries after it.
"""

import time
from datetime import datetime, timezone

import pytest
from harness import Refused
from test_operations import LIBRARY_ROOTS

ERAS = ("early", "late")
KEEP_VERSIONS = "--coordinator-flag=--versions-seconds=86400"
WRITTEN = datetime(2027, 1, 10, tzinfo=timezone.utc).timestamp()


def clock(hours_after_writing):
    """The variables that set a node's clock. By the true one, the samples would soon be too old to have versions."""
    library, *_ = (it for root in LIBRARY_ROOTS for it in root.glob("usr/lib/*/faketime/libfaketimeMT.so.1"))
    offset = round(WRITTEN + 3600 * hours_after_writing - time.time())
    return {"LD_PRELOAD": str(library), "FAKETIME": f"{offset:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def feed(cluster, table, load_id, *changes):
    flags = ["--format=csv", "--version-column=v", "--operation-column=op", "--load-id", load_id]
    return cluster.run("load", table, "-", *flags, input="\n".join(["id,v,op", *changes, ""]), check=False)


def keys(cluster, table, at=""):
    return [key for (key,) in cluster.sql(f"SELECT id FROM {table} {at} ORDER BY id")]


def keyed(cluster, table):
    """It has the keys 1 and 2. Key 3 is deleted, and so is key 9, which never had a row."""
    cluster.sql(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, v BIGINT)")
    assert feed(cluster, table, "rows", "1,1,c", "2,1,c", "3,1,c").returncode == 0
    assert feed(cluster, table, "deletions", "3,5,d", "9,5,d").returncode == 0


def write(cluster, era):
    cluster.sql(f"CREATE SCHEMA {era}")
    keyed(cluster, f"{era}.draft")
    cluster.sql(f"ALTER TABLE {era}.draft RENAME TO renamed")

    keyed(cluster, f"{era}.undone")
    feed(cluster, f"{era}.undone", "mistake", "1,99,d", "4,1,c")
    cluster.run("undo", f"{era}.undone", "mistake")

    keyed(cluster, f"{era}.restored")
    version = cluster.last("SELECT COUNT(*) FROM payroll")["snapshot"]
    cluster.sql(f"TRUNCATE {era}.restored")
    cluster.sql(f"RESTORE TABLE {era}.restored TO VERSION AS OF {version}")

    keyed(cluster, f"{era}.undropped")
    cluster.sql(f"DROP TABLE {era}.undropped")
    cluster.sql(f"UNDROP TABLE {era}.undropped")

    keyed(cluster, f"{era}.dropped")
    cluster.sql(f"DROP TABLE {era}.dropped")

    keyed(cluster, f"{era}.emptied")
    cluster.sql(f"TRUNCATE {era}.emptied")

    keyed(cluster, f"{era}.last_fed")

    cluster.sql(f"CREATE TABLE {era}.fees AS SELECT 1 AS id, 100 AS fee")
    cluster.sql(f"UPDATE {era}.fees SET fee = fee + 10", statement_id="rise")
    cluster.sql(f"INSERT INTO {era}.fees VALUES (2, 50)", statement_id="second")

    cluster.sql(f"CREATE TABLE {era}.replaced AS SELECT 1 AS id")
    version = cluster.last("SELECT COUNT(*) FROM payroll")["snapshot"]
    cluster.sql(f"CREATE OR REPLACE TABLE {era}.replaced AS SELECT 2 AS id")
    cluster.sql(f"RESTORE TABLE {era}.replaced TO VERSION AS OF {version}")

    cluster.sql(f"CREATE SCHEMA {era}_hr")
    cluster.sql(f"REVOKE SELECT ON ALL TABLES IN SCHEMA {era}_hr FROM PUBLIC")
    cluster.sql(f"CREATE TABLE {era}_hr.pay AS SELECT 7 AS id")
    cluster.sql(f"GRANT SELECT ON {era}_hr.pay TO loader")
    cluster.sql(f"CREATE TABLE private.{era} AS SELECT 8 AS id", token=cluster.tokens["reader"])


def assert_keys_stay_deleted(cluster, table):
    assert keys(cluster, table) == [1, 2]
    assert feed(cluster, table, "late", "3,4,c", "9,4,c", "1,2,u", "5,1,c").returncode == 0
    assert cluster.sql(f"SELECT id, v FROM {table} ORDER BY id") == [[1, 2], [2, 1], [5, 1]]


def assert_present(cluster, era):
    """What a backup has too."""
    for table in "renamed", "undone", "restored", "undropped", "last_fed":
        assert_keys_stay_deleted(cluster, f"{era}.{table}")
    feed(cluster, f"{era}.emptied", "late", "3,4,c")
    assert keys(cluster, f"{era}.emptied") == [3]
    assert keys(cluster, f"{era}.replaced") == [1]

    cluster.sql(f"UPDATE {era}.fees SET fee = fee + 10", statement_id="rise")
    cluster.sql(f"INSERT INTO {era}.fees VALUES (2, 50)", statement_id="second")
    assert cluster.sql(f"SELECT * FROM {era}.fees ORDER BY id") == [[1, 110], [2, 50]]

    reader, loader = cluster.tokens["reader"], cluster.tokens["loader"]
    assert cluster.sql(f"SELECT * FROM {era}_hr.pay", token=loader) == [[7]]
    assert cluster.sql(f"SELECT * FROM private.{era}", token=reader) == [[8]]
    for table, token in (f"{era}_hr.pay", reader), (f'"private:reader".{era}', loader):
        with pytest.raises(Refused):
            cluster.sql(f"SELECT * FROM {table}", token=token)


def assert_past(cluster, era):
    cluster.sql(f"UNDROP TABLE {era}.dropped")
    assert_keys_stay_deleted(cluster, f"{era}.dropped")

    versions = sorted(row[0] for row in cluster.sql(f"DESCRIBE HISTORY {era}.fees"))
    fees = [cluster.sql(f"SELECT SUM(fee)::INTEGER FROM {era}.fees AT (VERSION => {it})")[0][0] for it in versions]
    assert fees == [100, 110, 160]

    *_, before, _ = sorted(row[0] for row in cluster.sql(f"DESCRIBE HISTORY {era}.emptied"))
    cluster.sql(f"RESTORE TABLE {era}.emptied TO VERSION AS OF {before}")
    assert_keys_stay_deleted(cluster, f"{era}.emptied")
