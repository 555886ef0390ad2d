"""When `sync` says that a table is in step, it has the rows of each file once. With `--every`, it outlasts what passes."""

import glob
import gzip
import json
import os
import random
import shutil
import subprocess

import deltalake
import pyarrow as pa
import pytest
import sources
import test_lake
from harness import BINARY, Refused, eventually
from mock_store import serving
from sources import MANY, answer, following, follows_to, refusal, value, write
from test_lake import SMALL, iceberg
from werkzeug.wrappers import Response

bucket, idle_clusters, up = sources.bucket, test_lake.idle_clusters, test_lake.up


def empty_delta_table(folder, **columns):
    """Unlike a file with no rows, it may replace all of a table's."""
    deltalake.DeltaTable.create(folder, pa.schema(columns))
    return folder


def test_FA49_sync_loads_a_file_whose_rows_an_undo_did_not_bring_back(up, tmp_path):
    cluster, folder = up(SMALL), tmp_path / "in"
    a, _ = write(folder / "a.csv", "carrier,kg\nAlder,5\n"), write(folder / "b.csv", "carrier,kg\nBirch,70\n")
    empty = empty_delta_table(tmp_path / "empty", carrier=pa.string(), kg=pa.int64())
    for table in ("left", "undone"):
        cluster.run("sync", table, folder)
        mistake = cluster.run("load", table, empty, "--replace").stdout.split()[-1].rstrip(".")
        cluster.run("load", table, a, "--replace")
        if table == "undone":
            cluster.run("undo", table, mistake, check=False)
        cluster.run("sync", table, folder)
        assert value(cluster, f"SELECT SUM(kg) FROM {table}") == 75, table


def test_FA50_undoing_two_replacements_brings_no_file_back_twice(up, tmp_path):
    cluster, folder = up(SMALL), tmp_path / "delta"

    def load(*words):
        return cluster.run(*words).stdout.split()[-1].rstrip(".")

    deltalake.write_deltalake(folder, pa.table({"kg": [5]}))
    load("sync", "t", folder)
    deltalake.DeltaTable(folder).delete()
    emptying = load("sync", "t", folder, "--follow-deletions")
    deltalake.DeltaTable(folder).restore(0)
    load("sync", "t", folder)
    cluster.run("undo", "t", emptying, check=False)
    assert cluster.sql("SELECT kg FROM t") == [[5]]
    replacement = load("load", "t", folder, "--replace")
    for load_id in (emptying, replacement):
        cluster.run("undo", "t", load_id, check=False)
    cluster.run("sync", "t", folder)
    assert cluster.sql("SELECT kg FROM t") == [[5]]


@pytest.mark.parametrize("seed", range(4))
def test_the_record_of_files_and_their_rows_change_together(up, tmp_path, seed):
    """Each file has one row. Whatever is replaced and undone, a file is recorded just if its row is there, once."""
    cluster, chance, folder = up(SMALL), random.Random(seed), tmp_path / "in"
    files = [write(folder / f"{n}.csv", f"n\n{n}\n") for n in range(3)]
    empty, undone = empty_delta_table(tmp_path / "empty", n=pa.int64()), 0
    for table in ("t0", "t1", "t2", "t3"):
        cluster.sql(f"CREATE TABLE {table} (n BIGINT)")
        loads = []
        for _ in range(12):
            if loads and chance.random() < 0.45:
                load = chance.choice(loads[-3:])
                if cluster.run("undo", table, load, check=False).returncode == 0:
                    loads.remove(load)
                    undone += 1
            else:
                sync = ["sync", table, folder]
                replacements = [["load", table, it, "--replace"] for it in (empty, empty, chance.choice(files))]
                said = cluster.run(*chance.choice([sync, sync, *replacements])).stdout
                loads += [said.split()[-1].rstrip(".")] * ("as load" in said)
            recorded = json.load(cluster.http("GET", f"/v1/tables/{table}/sources"))["provenance"]["files"]
            wanted = [[n] for n, file in enumerate(files) if str(file) in recorded]
            assert cluster.sql(f"SELECT n FROM {table} ORDER BY n") == wanted
    assert undone > 3


def test_an_undo_forgets_no_file_for_a_replacement_by_a_condition(up, tmp_path):
    cluster, files = up(SMALL), [write(tmp_path / f"in/{n}.csv", f"n\n{n}\n") for n in range(3)]
    cluster.run("load", "t", files[0])
    cluster.run("load", "t", files[1], "--replace-where", "true")
    cluster.run("load", "t", files[2], "--load-id", "last")
    cluster.run("undo", "t", "last")
    cluster.run("sync", "t", tmp_path / "in")
    assert cluster.sql("SELECT n FROM t ORDER BY n") == [[1], [2]]


def test_FA41_a_bucket_under_two_spellings_has_each_file_once(up, bucket):
    cluster = up(SMALL)
    bucket.put("in/a.csv", b"carrier,kg\nAlder,5\n")
    cluster.run("load", "t", "s3a://lake/in", env=bucket.variables)
    for named in (["s3://lake/in"], ["s3://lake/in", "s3a://lake/in"]):
        cluster.run("sync", "t", *named, env=bucket.variables, check=False)
        assert value(cluster, "SELECT SUM(kg) FROM t") == 5, named


def test_FA42_a_second_slash_after_the_bucket_loses_no_file(up, bucket):
    cluster = up(SMALL)
    for key, kg in [("9.csv", 1), ("10.csv", 10), ("q_1.csv", 100), ("_temporary/0/10.csv", 10)]:
        bucket.put(f"in/{key}", f"carrier,kg\nAlder,{kg}\n".encode())
    for table, source in [("single", "s3://lake/in"), ("doubled", "s3://lake//in")]:
        done = cluster.run("sync", table, source, env=bucket.variables, check=False)
        if table == "single" or done.returncode == 0:
            assert cluster.sql(f"SELECT kg FROM {table} ORDER BY 1") == [[1], [10], [100]], table


@pytest.mark.parametrize("other", ["a file", "a table"])
def test_FA30_following_a_lake_table_deletes_no_rows_of_another_source(up, tmp_path, other):
    cluster, catalog = up(SMALL), iceberg(tmp_path)
    years, shared = (
        [pa.table({"year": [year]}) for year in (2025, 2026)],
        {"write.data.path": f"file://{tmp_path}/landing"},
    )
    table = catalog.create_table("n.t", years[1].schema, properties=shared)
    table.append(years[1])
    if other == "a file":
        backfill = write(tmp_path / "landing/2025.parquet", years[0])
    else:
        (archive := catalog.create_table("n.archive", years[0].schema, properties=shared)).append(years[0])
        backfill = archive.metadata_location
    for name, source in [("apart", write(tmp_path / "apart/2025.parquet", years[0])), ("beside", backfill)]:
        cluster.run("sync", name, table.metadata_location)
        cluster.run("load", name, source)
        cluster.run("sync", name, table.metadata_location, "--follow-deletions", check=False)
        assert cluster.sql(f"SELECT year FROM {name} ORDER BY 1") == [[2025], [2026]], name


def test_FA31_a_dropped_partition_is_followed_wherever_an_iceberg_table_keeps_its_files(up, tmp_path):
    cluster, catalog, rows = up(SMALL), iceberg(tmp_path), pa.table({"year": [2025, 2026]})
    for name, properties in [("inside", {}), ("outside", {"write.data.path": f"file://{tmp_path}/data"})]:
        table = catalog.create_table(f"n.{name}", rows.schema, properties=properties)
        table.update_spec().add_identity("year").commit()
        table.append(rows)
        cluster.run("sync", name, table.metadata_location)
        table.delete("year = 2025")
        cluster.run("sync", name, table.metadata_location, "--follow-deletions")
        assert cluster.sql(f"SELECT year FROM {name}") == [[2026]]


def test_FA28_a_partition_is_not_lost_for_being_a_link_to_anothers_file(up, tmp_path):
    cluster, blob = up(SMALL), write(tmp_path / "cache/5c1e09aa", pa.table({"rate": [5]}))
    for day in (1, 2):
        (folder := tmp_path / f"in/day={day}").mkdir(parents=True)
        (folder / "rates.parquet").symlink_to(blob)
        done = cluster.run("sync", "t", tmp_path / "in", check=False)
    assert (
        "link" in done.stderr.lower() if done.returncode else cluster.sql("SELECT day FROM t ORDER BY 1") == [[1], [2]]
    )


def test_FA27_a_pattern_that_ends_in_a_slash_matches_only_folders(up, tmp_path):
    cluster = up(SMALL)
    (
        write(tmp_path / "in/north/a.csv", "carrier,kg\nAlder,5\n"),
        write(tmp_path / "in/south/a.csv", "carrier,kg\nBirch,70\n"),
    )
    write(tmp_path / "in/all.csv", "carrier,kg\nAlder,5\nBirch,70\n")
    for table, named in [("expanded", glob.glob(f"{tmp_path}/in/*/")), ("quoted", [f"{tmp_path}/in/*/"])]:
        if cluster.run("sync", table, *named, check=False).returncode == 0:
            assert value(cluster, f"SELECT SUM(kg) FROM {table}") == 75, table


def test_FA12_a_folder_with_brackets_in_its_name_means_itself_in_a_bucket(up, bucket, tmp_path):
    cluster = up(SMALL)
    for folder, kg in [("run[1]", 5), ("run1", 700)]:
        bucket.put(f"{folder}/a.csv", write(tmp_path / folder / "a.csv", f"carrier,kg\nAlder,{kg}\n").read_bytes())
    for table, root in [("disk", tmp_path), ("bucket", "s3://lake")]:
        if (
            cluster.run("load", table, f"{root}/run[1]/*.csv", env=bucket.variables, check=table == "disk").returncode
            == 0
        ):
            assert value(cluster, f"SELECT SUM(kg) FROM {table}") == 5, table


def test_FA12_a_folder_with_brackets_in_its_name_means_itself_in_a_query(tmp_path):
    write(tmp_path / "run[1]/a.csv", "carrier,kg\nAlder,5\n")
    variables = {name: text for name, text in os.environ.items() if name not in ("BALLPARK_URL", "BALLPARK_TOKEN")}
    variables["BALLPARK_HOME"] = str(tmp_path / "home")
    for pattern in ("run[1]/a.csv", "run[1]/*.csv"):
        command = [BINARY, "query", f"SELECT SUM(kg) FROM '{pattern}'"]
        done = subprocess.run(
            command, check=False, cwd=tmp_path, env=variables, capture_output=True, text=True, timeout=60
        )
        assert done.returncode == 0 and json.loads(done.stdout.splitlines()[-1])["rows"] == [[5]], done.stderr


def test_FA13_a_hidden_file_with_an_equals_sign_in_its_name_is_left_out(up, tmp_path):
    cluster, folder = up(SMALL), tmp_path / "in"
    write(folder / "day=1.csv", "day,kg\n1,5\n")
    write(folder / "_day=2.csv", "day,kg\n2,7")
    cluster.run("sync", "t", folder)
    assert value(cluster, "SELECT SUM(kg) FROM t") == 5
    write(folder / "_day=2.csv", "day,kg\n2,700\n").rename(folder / "day=2.csv")
    cluster.run("sync", "t", folder)
    assert value(cluster, "SELECT SUM(kg) FROM t") == 705


def test_FA47_sync_notices_a_column_that_is_dropped_once_mapping_is_turned_on(up, tmp_path):
    cluster, folder = up(SMALL), tmp_path / "delta"
    deltalake.write_deltalake(folder, pa.table({"id": [1], "pay": [7]}))
    cluster.run("sync", "before", folder)
    first = map(json.loads, (folder / f"_delta_log/{0:020}.json").read_text().splitlines())
    [table] = [action["metaData"] for action in first if "metaData" in action]
    fields = json.loads(table["schemaString"])["fields"]
    for n, field in enumerate(fields, 1):
        field["metadata"] = {"delta.columnMapping.id": n, "delta.columnMapping.physicalName": field["name"]}
    table["configuration"] = {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "2"}

    def commit(version, fields):
        schema = json.dumps({"type": "struct", "fields": fields})
        actions = [
            {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
            {"metaData": table | {"schemaString": schema}},
        ]
        write(folder / f"_delta_log/{version:020}.json", "\n".join(map(json.dumps, actions)))

    commit(1, fields)
    cluster.run("sync", "after", folder)
    commit(2, fields[:1])
    for name in ("after", "before"):
        cluster.run("sync", name, folder, "--follow-deletions", "--merge-schema")
        assert answer(cluster, f"SELECT COUNT(pay) FROM {name}") in (None, [[0]]), name


def put_folder(bucket, key, folder):
    """The log comes last."""
    for file in sorted(filter(os.path.isfile, folder.rglob("*")), key=lambda it: "_delta_log" in it.parts):
        bucket.put(f"{key}/{file.relative_to(folder)}", file.read_bytes())


def test_FA16_sync_outlasts_a_delta_log_that_is_unreadable_for_a_moment(up, bucket, tmp_path):
    cluster, folder = up(SMALL), tmp_path / "delta"
    deltalake.write_deltalake(folder, pa.table({"n": [1]}))
    put_folder(bucket, "delta", folder)
    with following(cluster, "t", "s3://lake/delta", env=bucket.variables) as sync:
        follows_to(cluster, sync, "SELECT SUM(n) FROM t", [[1]])
        spoiled = []

        def spoil(request):
            if "list-type" in request.args and "start-after" in request.args and not spoiled:
                spoiled.append(request.url)
                return Response("<html>Back in a moment</html>", content_type="text/html")

        bucket.fault = spoil
        eventually(lambda: spoiled, 20)
        deltalake.write_deltalake(folder, pa.table({"n": [10]}), mode="append")
        put_folder(bucket, "delta", folder)
        follows_to(cluster, sync, "SELECT SUM(n) FROM t", [[11]])


@pytest.mark.parametrize(
    "name, empty",
    [("2.csv.gz", gzip.compress(b"")), ("2.csv", b"\n"), ("0.json", b"[]")],
    ids=["gzip", "line", "first"],
)
def test_FA21_a_file_with_nothing_in_it_does_not_stop_a_sync(up, tmp_path, name, empty):
    cluster, folder = up(SMALL), tmp_path / "in"
    write(folder / name, empty)
    cluster.run("sync", "t", folder)
    with following(cluster, "t", folder) as sync:
        write(folder / ".3.csv", "carrier,kg\nAlder,5\n").rename(folder / "3.csv")
        follows_to(cluster, sync, "SELECT MAX(kg) FROM t", [[5]])


def test_FA25_sync_outlasts_a_file_that_goes_between_its_listing_and_its_reading(up, bucket):
    cluster = up(SMALL)
    bucket.put("in/1.csv", b"carrier,kg\nAlder,1\n")

    def compact(request):
        if request.method == "GET" and request.path.endswith("2.csv"):
            bucket.put("in/3.csv", b"carrier,kg\nBirch,10\nCedar,100\n")
            bucket.client.delete_object(Bucket="lake", Key="in/2.csv")

    bucket.fault = compact
    with following(cluster, "t", "s3://lake/in", "--follow-deletions", env=bucket.variables) as sync:
        follows_to(cluster, sync, "SELECT SUM(kg) FROM t", [[1]])
        bucket.put("in/2.csv", b"carrier,kg\nBirch,10\n")
        follows_to(cluster, sync, "SELECT SUM(kg) FROM t", [[111]])


@pytest.mark.parametrize("writer", ["spark", "editor"])
def test_FA26_what_is_hidden_does_not_stop_a_sync(up, tmp_path, writer):
    cluster, folder = up(SMALL), tmp_path / "in"
    write(folder / "1.csv", "carrier,kg\nAlder,1\n")
    with following(cluster, "t", folder, every=0.005) as sync:
        follows_to(cluster, sync, "SELECT SUM(kg) FROM t", [[1]])
        for _ in range(500 if writer == "spark" else 0):
            for task in range(50):
                write(folder / f"_temporary/0/task_{task}/part.csv", "carrier,kg\n")
            shutil.rmtree(folder / "_temporary")
        if writer == "editor":
            (folder / ".#1.csv").symlink_to("ann@desk.1234")
        write(folder / ".2.csv", "carrier,kg\nBirch,10\n").rename(folder / "2.csv")
        follows_to(cluster, sync, "SELECT SUM(kg) FROM t", [[11]])


def test_FA33_sync_outlasts_the_moment_in_which_hadoop_replaces_its_version_hint(up, tmp_path):
    cluster, table = up(SMALL), iceberg(tmp_path).create_table("n.t", pa.schema({"n": pa.int64()}))
    table.append(pa.table({"n": [1]})), table.append(pa.table({"n": [10]}))
    folder = tmp_path / "n/t/metadata"
    files = sorted(folder.glob("*.metadata.json"))
    *_, third = [
        file.rename(folder / name)
        for file, name in zip(files, ["v1.metadata.json", "v2.metadata.json", "next"], strict=True)
    ]
    hint = write(folder / "version-hint.text", "2")
    with following(cluster, "t", folder.parent) as sync:
        follows_to(cluster, sync, "SELECT SUM(n) FROM t", [[1]])
        hint.unlink()
        third.rename(folder / "v3.metadata.json")
        eventually(lambda: "version hint" in sync.errors.read_text())
        write(folder / "hint.temp", "3").rename(hint)
        follows_to(cluster, sync, "SELECT SUM(n) FROM t", [[11]])


def test_FA38_a_sync_goes_on_when_another_publishes_its_parts(up, tmp_path):
    cluster, overtaken = up(SMALL), []
    words = ["t", write(tmp_path / "in/a.csv", "kg\n1\n").parent, "--follow-deletions"]
    cluster.run("sync", *words)
    write(tmp_path / "in/a.csv", "kg\n20\n")

    def forward(request):
        if request.path.endswith("/publish") and not overtaken:
            overtaken.append(cluster.run("sync", *words))
        try:
            reply = cluster.http(request.method, request.environ["RAW_URI"], request.get_data() or None)
            return Response(reply.read(), content_type=reply.headers["Content-Type"])
        except Refused as refused:
            return Response(refused.body, refused.status, content_type="application/json")

    with serving(forward) as url, following(cluster, *words, env={"BALLPARK_URL": url}) as sync:
        eventually(lambda: sync.errors.read_text())
        write(tmp_path / "in/.b.csv", "kg\n300\n").rename(tmp_path / "in/b.csv")
        follows_to(cluster, sync, "SELECT SUM(kg) FROM t", [[320]])


def test_an_empty_file_that_is_named_replaces_nothing(up, tmp_path):
    cluster, empty = up(SMALL), write(tmp_path / "in/a.csv.gz", gzip.compress(b""))
    cluster.run("load", "t", "-", input="n\n1\n")
    for source in (empty, empty.parent, "-"):
        assert "is empty" in refusal(cluster, "load", "t", source, "--replace", input="\n")
    assert cluster.sql("SELECT n FROM t") == [[1]]


def test_a_record_of_an_earlier_release_is_read_in_one_spelling(up, bucket):
    cluster, sink = up(SMALL), pa.BufferOutputStream()
    bucket.put("in/a.csv", b"kg\n5\n")
    tag = bucket.client.head_object(Bucket="lake", Key="in/a.csv")["ETag"]
    rows = pa.table({"kg": [5]}, metadata={"ballpark.files": json.dumps({"s3a://lake/in/a.csv": tag})})
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write(rows)
    cluster.http("POST", "/v1/tables/t/load", sink.getvalue().to_pybytes()).read()
    bucket.put("in/b.csv", b"kg\n70\n")
    for source in ("s3a://lake/in", "s3://lake//in/"):
        cluster.run("sync", "t", source, env=bucket.variables)
        assert value(cluster, "SELECT SUM(kg) FROM t") == 75


def test_CB21_a_tag_is_the_same_without_its_quotes_but_not_at_another_size(up, bucket):
    cluster, listed = up(SMALL), {"size": 5}
    bucket.put("in/a.csv", b"kg\n5\n")
    tag = bucket.client.head_object(Bucket="lake", Key="in/a.csv")["ETag"].strip('"')
    cluster.run("load", "t", "s3://lake/in/a.csv", env=bucket.variables)

    def listing(request):
        entry = f"<Key>in/a.csv</Key><ETag>{tag}</ETag><Size>{listed['size']}</Size>"
        entry += "<LastModified>2026-01-01T00:00:00Z</LastModified>"
        return request.args.get("prefix") == "in/" and Response(
            f"<ListBucketResult><Contents>{entry}</Contents></ListBucketResult>"
        )

    bucket.fault = listing
    assert "in step" in cluster.run("sync", "t", "s3://lake/in", env=bucket.variables).stdout
    listed["size"] = 8
    assert "has changed" in refusal(cluster, "sync", "t", "s3://lake/in", env=bucket.variables)


def test_a_sync_in_one_part_clears_away_the_parts_of_one_that_failed(up, tmp_path):
    cluster, large = up(SMALL), write(tmp_path / "in/1.csv", "n\n" + "1234567\n" * 140_000)
    torn = write(tmp_path / "in/2.csv", "n\n" + "1\n" * MANY + "1,2\n")
    assert "kept aside" in refusal(cluster, "sync", "t", large.parent, "--checkpoint-every", "1")
    torn.unlink()
    cluster.run("sync", "t", large.parent)
    assert [it["name"] for it in json.load(cluster.http("GET", "/v1/status"))["tables"]] == ["t"]


def test_a_file_of_sparks_streaming_sink_counts_once_it_is_committed(up, tmp_path):
    cluster, folder = up(SMALL), tmp_path / "sink"
    files = [write(folder / f"part-{kg}.parquet", pa.table({"kg": [kg]})) for kg in (1, 10, 100)]
    for log, committed, wanted in [("8", files[:1], 1), ("9.compact", files[:2], 11)]:
        entries = [json.dumps({"path": file.as_uri(), "action": "add"}) for file in committed]
        write(folder / "_spark_metadata" / log, "\n".join(["v1", *entries]))
        assert "not committed" in cluster.run("sync", "t", folder).stdout
        assert value(cluster, "SELECT SUM(kg) FROM t") == wanted


def test_following_by_key_remembers_which_rows_a_filter_left_out(up, tmp_path):
    cluster, source = up("--workers 1"), tmp_path / "source"

    def synced(*flags):
        said = cluster.run("sync", "t", source, "--primary-key", "id", "--follow-deletions", *flags).stdout
        return "Followed" in said, [id for (id,) in cluster.sql("SELECT id FROM t ORDER BY id")]

    deltalake.write_deltalake(source, pa.table({"id": [1, 2, 3, 4, 5, 6]}))
    assert synced("--where", "id < 4") == (False, [1, 2, 3])
    deltalake.DeltaTable(source).delete("id = 1")
    assert synced("--where", "id < 4") == (True, [2, 3])
    assert synced("--where", "id < 6") == (False, [2, 3, 4, 5])
    deltalake.DeltaTable(source).delete("id = 2")
    assert synced() == (False, [3, 4, 5, 6])


def test_an_upsert_that_fails_adds_no_column(up):
    cluster, flags = up("--workers 1"), ["load", "t", "-", "--format=csv", "--upsert", "--merge-schema"]
    cluster.run(*flags, "--primary-key", "id", input="id,n\n1,1\n2,2\n")
    assert cluster.run(*flags, input="id,n,note\n1,5,a\n,6,b\n", check=False).returncode == 1
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [[1, 1], [2, 2]]
    cluster.run(*flags, input="id,n,note\n1,5,a\n3,6,b\n")
    assert cluster.sql("SELECT * FROM t ORDER BY id") == [[1, 5, "a"], [2, 2, None], [3, 6, "b"]]


def test_a_copy_that_has_only_a_late_row_of_any_type_is_not_synced_again(up, tmp_path):
    cluster, folder = up("--workers 1 --copies 1"), tmp_path / "files"
    folder.mkdir()
    values = """i AS id, i / 7 AS share, CAST(i / 8 AS DECIMAL(9, 3)) AS fee, 'it''s ' || i AS note, NULL::INT AS gap,
        DATE '2026-01-01' + i::INT AS day, TIMESTAMPTZ '2026-01-01 10:00:00+02' + to_seconds(i) AS seen, [i] AS tags,
        i % 2 = 0 AS is_even, TIME '12:30' AS opens"""
    cluster.duckdb.execute(f"COPY (SELECT {values} FROM range(1000) r(i)) TO '{folder}/a.parquet'")
    cluster.run("sync", "t", folder)
    cluster.sql("CREATE TABLE late AS SELECT * FROM t WHERE id = 771")
    cluster.sql("CREATE TABLE other AS SELECT * REPLACE (-1::BIGINT AS id) FROM t WHERE id = 771")
    assert "no record of any file" in cluster.run("sync", "late", folder, check=False).stderr
    cluster.run("sync", "other", folder)
    assert cluster.sql("SELECT (SELECT COUNT(*) FROM late), (SELECT COUNT(*) FROM other)") == [[1, 1001]]
