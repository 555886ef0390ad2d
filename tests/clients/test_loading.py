"""`ballpark load`, `sync` and `export` on local files. What is acknowledged is what was given, or the load is refused."""

import gzip
import json
import subprocess
import threading
from datetime import datetime
from decimal import Decimal
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import ballpark
import duckdb
import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, Cluster, eventually
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.types import StringType
from pyroaring import BitMap64
from zmq.utils import z85


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write(path, select):
    duckdb.sql(f"COPY ({select}) TO '{path}'")


def numbers(start, end):
    return f"SELECT i AS n, hash(i) AS noise FROM range({start}, {end}) r(i)"


def test_folders_named_for_a_column_give_that_column(cluster, table):
    select = "SELECT i AS n, 2025 + i % 2 AS year FROM range(10) r(i)"
    duckdb.sql(f"COPY ({select}) TO 'events' (FORMAT parquet, PARTITION_BY year)")
    files = ["events/year=2025/data_0.parquet", "events/year=2026/data_0.parquet"]
    for loads, sources in enumerate([files, ["events"], ["events/*/*.parquet"]], 1):
        cluster.run("load", table, *sources)
        expected = [[2025, 5 * loads], [2026, 5 * loads]]
        assert cluster.sql(f"SELECT year, COUNT(*) FROM {table} GROUP BY 1 ORDER BY 1") == expected


def test_json_lines_are_read_as_json(cluster, table, tmp_path):
    rows = [{"id": 1, "at": {"city": "Köln"}, "tags": ["a", "b"]}, {"id": 2, "at": {"city": "Oslo"}, "tags": []}]
    (tmp_path / "rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    cluster.run("load", table, "rows.jsonl")
    sql = f"SELECT id, at.city, t.at.city AS again, tags->>1, json_array_length(tags) FROM {table} t ORDER BY id"
    assert cluster.sql(sql) == [[1, "Köln", "Köln", "b", 2], [2, "Oslo", "Oslo", None, 0]]


def test_a_used_load_id_takes_the_same_rows_in_any_form_and_no_others(cluster, table):
    rows = "SELECT i AS n, 'note ' || i % 7 AS note FROM range(300000) r(i)"
    write("rows.parquet", rows)
    write("reversed.csv", rows + " ORDER BY n DESC")
    write("changed.parquet", f"SELECT n, IF(n = 5, 'other', note) AS note FROM ({rows})")
    write("fewer.parquet", rows + " LIMIT 5")
    cluster.run("load", table, "rows.parquet", "--load-id", "monday")
    for other in ["changed.parquet", "fewer.parquet"]:
        assert "another load id" in cluster.run("load", table, other, "--load-id", "monday", check=False)
    for same in ["rows.parquet", "reversed.csv"]:
        assert "nothing was added twice" in cluster.run("load", table, same, "--load-id", "monday")
    assert cluster.sql(f"SELECT COUNT(*), COUNT(DISTINCT note) FROM {table}") == [[300000, 7]]


def test_of_other_rows_that_race_under_one_id_only_the_stored_are_acknowledged(cluster, table):
    for racer in range(4):
        write(f"{racer}.parquet", f"SELECT {racer} AS racer FROM range(400000)")
    commands = [[BINARY, "load", table, f"{racer}.parquet", "--load-id", "x"] for racer in range(4)]
    racers = [subprocess.Popen(command, env=cluster.environment) for command in commands]
    acknowledged = [[racer, 400000] for racer, process in enumerate(racers) if process.wait() == 0]
    assert cluster.sql(f"SELECT racer, COUNT(*) FROM {table} GROUP BY 1") == acknowledged


@pytest.mark.parametrize("row", [2, 200_000])
def test_one_na_among_numbers_is_null_and_is_reported(cluster, table, tmp_path, row):
    values = ["NA" if at == row else "2" for at in range(1, 200_001)]
    (tmp_path / "prices.csv").write_text("price\n" + "\n".join(values))
    for loads in (1, 2):
        said = cluster.run("load", table, "prices.csv")
        assert "BIGINT" in said and f'"NA" (first in row {row} of prices.csv) is read as NULL' in said
        assert cluster.sql(f"SELECT COUNT(price), AVG(price) FROM {table}") == [[199_999 * loads, 2]]


def test_a_frame_loses_neither_its_index_nor_its_nanoseconds(cluster, table):
    client = ballpark.Client(cluster.urls, cluster.token)
    with pytest.raises(ballpark.Error, match="nanoseconds"):
        client.load(table, pa.table({"at": pa.array([1001], pa.timestamp("ns"))}))
    client.load(table, pandas.DataFrame({"id": [7], "n": [1]}).set_index("id"))
    assert cluster.sql(f"SELECT id, n FROM {table}") == [[7, 1]]


def test_sparks_end_of_time_does_not_wrap_round(cluster, table):
    rows = pa.table({"at": pa.array([datetime(9999, 12, 31)], pa.timestamp("us"))})
    pq.write_table(rows, "spark.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
    cluster.run("load", table, "spark.parquet")
    assert cluster.sql(f"SELECT * FROM {table}") == [["9999-12-31T00:00:00"]]


def test_a_page_that_fails_its_checksum_is_refused(cluster, table, tmp_path):
    options = {"write_page_checksum": True, "compression": "none", "use_dictionary": False}
    pq.write_table(pa.table({"n": range(1000)}), "rot.parquet", **options)
    damaged = bytearray((tmp_path / "rot.parquet").read_bytes())
    damaged[4000] ^= 1
    (tmp_path / "rot.parquet").write_bytes(damaged)
    assert "damaged" in cluster.run("load", table, "rot.parquet", check=False)


def test_structs_lists_and_maps_of_parquet_can_be_queried(cluster, table):
    write(
        "nested.parquet",
        """SELECT i AS n, IF(i = 2, NULL, {'kg': i * 1.5, 'size': {'h': i}}) AS box, [i, 'nan'::DOUBLE] AS list,
           MAP {'k': i} AS map, 'x'::BLOB AS blob FROM range(3) r(i)""",
    )
    assert "--skip blob" in cluster.run("load", table, "nested.parquet", check=False)
    cluster.run("load", table, "nested.parquet", "--skip", "blob")
    sql = f"SELECT box.size.h, list->>0, json_extract_string(list, '$[1]'), (map->>'k')::INT FROM {table} ORDER BY n"
    assert cluster.sql(sql) == [[0, "0.0", "NaN", 0], [1, "1.0", "NaN", 1], [None, "2.0", "NaN", 2]]
    assert cluster.sql(f"SELECT SUM(box.kg) FROM {table} WHERE map->>'k' <> '0'") == [["1.5"]]


def test_standard_input_and_downloads(cluster, table, tmp_path):
    cluster.run("load", table, "-", input="n,m\n1,2\n")
    (tmp_path / "more.csv.gz").write_bytes(gzip.compress(b"n,m\n3,4\n"))
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        cluster.run("load", table, f"{url}/more.csv.gz?signature=hush")
        refusal = cluster.run("load", table, f"{url}/absent.csv?signature=hush", check=False)
        server.shutdown()
    assert "404" in refusal and "hush" not in refusal + cluster.get(f"/v1/tables/{table}/sources")
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY n") == [[1, 2], [3, 4]]


def test_new_columns_are_added_only_on_request(cluster, table):
    write("old.parquet", "SELECT 1 AS n")
    write("new.parquet", "SELECT 2 AS n, 'x' AS \"Note\"")
    cluster.run("load", table, "old.parquet", "--load-id", "old")
    assert "--merge-schema" in cluster.run("load", table, "new.parquet", check=False)
    cluster.run("load", table, "new.parquet", "--merge-schema")
    assert "already" in cluster.run("load", table, "old.parquet", "--merge-schema", "--load-id", "old")
    assert cluster.sql(f'SELECT n, "Note" FROM {table} ORDER BY n') == [[1, None], [2, "x"]]


def test_a_load_in_parts_is_unseen_until_it_is_whole_and_resumes(cluster, table, tmp_path):
    (tmp_path / "parts").mkdir()
    for part in range(4):
        write(f"parts/{part}.parquet", numbers(part * 200_000, (part + 1) * 200_000))
    last = tmp_path / "parts/3.parquet"
    sound = last.read_bytes()
    last.write_bytes(sound[:100] + b"\xff" * 100_000 + sound[100_100:])
    command = ["load", table, "parts", "--checkpoint-every", "1", "--shard-key", "n", "--load-id", "long"]
    assert "to resume" in cluster.run(*command, check=False)
    assert "no table" in cluster.run("query", f"SELECT * FROM {table}", check=False)
    last.write_bytes(sound)
    assert "3 of 4 files" in cluster.run(*command)
    assert "nothing was added twice" in cluster.run(*command)
    assert cluster.sql(f"SELECT COUNT(*), COUNT(DISTINCT n) FROM {table}") == [[800_000, 800_000]]
    assert [name for name, *_ in cluster.sql("SHOW TABLES") if name.startswith(table)] == [table]


def test_sync_loads_each_file_once_though_it_crashes_and_races(cluster, table, tmp_path):
    (tmp_path / "drop").mkdir()
    start = partial(subprocess.Popen, [BINARY, "sync", table, "drop", "--every", "0.01"], env=cluster.environment)
    syncs = [start(), start()]
    try:
        for part in range(20):
            write("unfinished.parquet", numbers(part * 20_000, (part + 1) * 20_000))
            (tmp_path / "unfinished.parquet").rename(f"drop/{part}.parquet")
            if part % 3 == 2:
                assert syncs[0].poll() is None
                syncs[0].kill()
                syncs = [syncs[1], start()]
        eventually(lambda: len(json.loads(cluster.get(f"/v1/tables/{table}/sources"))["provenance"]["files"]) == 20)
    finally:
        for sync in syncs:
            sync.kill()
    assert "nothing new" in cluster.run("sync", table, "drop")
    totals = f"SELECT COUNT(*), COUNT(DISTINCT n), MIN(n) FROM {table}"
    assert cluster.sql(totals) == [[400_000, 400_000, 0]]

    (tmp_path / "drop/0.parquet").unlink()
    assert "0.parquet was loaded" in cluster.run("sync", table, "drop", check=False)
    cluster.run("sync", table, "drop", "--follow-deletions")
    assert "no files at all" in cluster.run("sync", table, "drop/*.csv", "--follow-deletions", check=False)
    assert cluster.sql(totals) == [[380_000, 380_000, 20_000]]
    assert "nothing new" in cluster.run("sync", table, "drop")


def test_a_source_with_no_files_is_not_passed_over(cluster, table):
    write("rows.parquet", numbers(0, 1))
    for sources in (["*.csv"], ["*.csv", "rows.parquet"], ["rows.parquet", "*.csv"]):
        assert "no files" in cluster.run("load", table, *sources, check=False)


def test_a_backup_keeps_views_retention_and_which_files_were_loaded(tmp_path):
    write("rows.parquet", "SELECT DATE '2026-01-01' AS day")
    cluster = Cluster(tmp_path / "cluster")
    cluster.manage("up", "--workers", "1")
    try:
        cluster.run("sync", "t", "*.parquet", "--time-column", "day")
        for sql in ["CREATE VIEW b AS SELECT * FROM t", "CREATE VIEW a AS SELECT COUNT(*) FROM b"]:
            cluster.sql(sql)
        cluster.sql("ALTER TABLE t SET (retention = '2 years')")
        # This makes the table, which a restore must then find in its way.
        cluster.sql("SELECT COUNT(*) FROM query_history")
        cluster.run("backup", "backup")
        for made in ["VIEW a", "VIEW b", "TABLE t"]:
            cluster.sql(f"DROP {made}")
        cluster.run("restore", "backup")
        assert "nothing new" in cluster.run("sync", "t", "*.parquet")
        assert cluster.sql("SELECT * FROM a") == [[1]] and "2 years" in str(cluster.sql("DESCRIBE t"))
    finally:
        cluster.manage("down")


def test_a_delta_table_is_read_by_its_log(cluster, table):
    def rows(*ids, **more):
        cities = [[None, "New York", "a/b=%"][n % 3] for n in ids]
        return pa.table({"n": ids, "city": cities, "price": [Decimal("1.25")] * len(ids), **more})

    def held():
        return cluster.sql(f"SELECT n, city FROM {table} ORDER BY n")

    def truth():
        columns = DeltaTable("delta").to_pyarrow_dataset().to_table().sort_by("n").to_pydict()
        return list(map(list, zip(columns["n"], columns["city"])))

    write_deltalake("delta", rows(90, 91), partition_by="city")
    write_deltalake("delta", rows(0, 1, 2, 3), mode="overwrite")
    DeltaTable("delta").create_checkpoint()
    assert "Delta table" in cluster.run("load", table, "delta/*/*.parquet", check=False)
    assert "version 1" in cluster.run("load", table, "delta")
    assert held() == truth()

    write_deltalake("delta", rows(4, note=["new"]), mode="append", schema_mode="merge")
    assert "Loaded 1 rows" in cluster.run("sync", table, "delta", "--merge-schema")
    DeltaTable("delta").delete("n = 0")
    assert "--follow-deletions" in cluster.run("sync", table, "delta", check=False)
    cluster.run("sync", table, "delta", "--follow-deletions")
    assert held() == truth() and len(held()) == 4
    assert cluster.sql(f"SELECT SUM(price), MAX(note) FROM {table}") == [["5.00", "new"]]


def test_a_delta_tables_mapped_columns_and_deletion_vectors_are_applied(cluster, table, tmp_path):
    mapped = {"delta.columnMapping.mode": "name"}
    write_deltalake("mapped", pa.table({"n": [1], "p": [2]}), configuration=mapped, partition_by="p")
    cluster.run("load", f"{table}_mapped", "mapped")
    assert cluster.sql(f"SELECT n, p FROM {table}_mapped") == [[1, 2]]

    # This writer makes no vectors, so one is added to its log as Spark would write it.
    write_deltalake("delta", pa.table({"n": range(100_000)}), configuration={"delta.enableDeletionVectors": "true"})
    actions = map(json.loads, (tmp_path / f"delta/_delta_log/{0:020}.json").read_text().splitlines())
    [file] = [action["add"] for action in actions if "add" in action]
    bitmap = (1681511377).to_bytes(4, "little") + BitMap64([0, 70_000]).serialize()
    text = z85.encode(bitmap + bytes(-len(bitmap) % 4)).decode()
    vector = {"storageType": "i", "pathOrInlineDv": text, "sizeInBytes": len(bitmap), "cardinality": 2}
    commit = [{"remove": {"path": file["path"], "dataChange": True}}, {"add": {**file, "deletionVector": vector}}]
    (tmp_path / f"delta/_delta_log/{1:020}.json").write_text("\n".join(map(json.dumps, commit)))
    cluster.run("load", table, "delta")
    assert cluster.sql(f"SELECT COUNT(*), MIN(n), COUNT(*) FILTER (WHERE n = 70000) FROM {table}") == [[99_998, 1, 0]]


def test_an_iceberg_table_is_read_by_its_manifests_and_field_ids(cluster, table, tmp_path):
    catalog = SqlCatalog("test", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=f"file://{tmp_path}")
    catalog.create_namespace("db")
    first = pa.table({"n": [1, 2, 3], "old": ["a", "b", "c"], "gone": [0, 0, 0], "box": [{"kg": 1.5}] * 3})
    iceberg = catalog.create_table("db.t", first.schema)
    iceberg.update_spec().add_identity("old").commit()
    iceberg.append(first)
    iceberg.delete("n = 2")
    iceberg.update_schema().rename_column("old", "new").delete_column("gone").commit()
    iceberg.update_schema().add_column("gone", StringType()).commit()
    iceberg.append(pa.table({"n": [4], "new": ["d"], "box": [{"kg": 2.0}], "gone": ["back"]}))
    assert "Iceberg table" in cluster.run("load", table, "db/t/data", check=False)
    cluster.run("load", table, iceberg.metadata_location)
    expected = [[1, "a", 1.5, None], [3, "c", 1.5, None], [4, "d", 2, "back"]]
    assert cluster.sql(f"SELECT * FROM {table} ORDER BY n") == expected

    pq.write_table(pa.table({"n": [1], "old": ["a"]}), "adopted.parquet")
    adopter = catalog.create_table("db.adopter", pq.read_schema("adopted.parquet"))
    adopter.add_files([f"file://{tmp_path}/adopted.parquet"])
    cluster.run("load", f"{table}_adopted", adopter.metadata_location)
    adopter.update_schema().rename_column("old", "new").commit()
    cluster.run("load", f"{table}_renamed", adopter.metadata_location)
    assert cluster.sql(f"SELECT n, new FROM {table}_renamed") == [[1, "a"]]


def test_tables_and_answers_are_exported_whole(cluster, reference, tmp_path):
    answer = "SELECT region, SUM(amount) AS total FROM sales GROUP BY 1"
    for what, rows in [("sales", "FROM sales"), ("kinds", "FROM kinds"), (answer, answer)]:
        cluster.run("export", what, "out.parquet")
        file = f"FROM '{tmp_path}/out.parquet'"
        assert reference(f"({file} EXCEPT ALL {rows}) UNION ALL ({rows} EXCEPT ALL {file})") == []
    assert "no table" in cluster.run("export", "absent", "absent.parquet", check=False)
    assert "--format csv" in cluster.run("export", "kinds", "kinds.csv", check=False)
    assert [path.name for path in tmp_path.iterdir()] == ["out.parquet"]
