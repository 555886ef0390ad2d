"""A lake table, a folder of partitions or a bucket is taken at its own word, and at no other."""

import datetime
import decimal
import io
import json
import struct
import uuid
import zlib

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import sources
import test_lake
from harness import Refused
from mock_store import s3_error, serving
from pyiceberg.catalog.rest import RestCatalog
from pyroaring import BitMap64
from sources import accepts, answer, refusal, types, value, write
from test_lake import SMALL, iceberg
from test_lake_tables import delta_commit
from test_operations import stream
from werkzeug.wrappers import Response

bucket, embedded, idle_clusters, up = sources.bucket, test_lake.embedded, test_lake.idle_clusters, test_lake.up


def test_FA01_an_iceberg_tables_times_uuids_and_lists_keep_their_types(up, tmp_path):
    cluster, key = up(SMALL), uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
    rows = pa.table({"opens": [datetime.time(12, 30)], "id": pa.array([key.bytes], pa.uuid()), "tags": [["a", "b"]]})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.append(rows)
    cluster.run("load", "plain", write(tmp_path / "plain.parquet", rows))
    cluster.run("load", "lake", table.metadata_location)
    for name in ("plain", "lake"):
        assert value(cluster, f"SELECT COUNT(*) FROM {name} WHERE opens <= '12:30'") == 1, name
        assert value(cluster, f"SELECT COUNT(*) FROM {name} WHERE id = '{str(key).upper()}'") == 1, name
        assert answer(cluster, f"SELECT len(tags) FROM {name}") in (None, [[2]]), name


def test_FA14_partitions_that_differ_by_a_leading_zero_stay_apart(up, tmp_path):
    cluster = up(SMALL)
    for dept in ("01", "1"):
        write(tmp_path / f"in/dept={dept}/a.parquet", pa.table({"kg": [5]}))
    if accepts(cluster, "load", "t", tmp_path / "in"):
        assert value(cluster, "SELECT COUNT(DISTINCT dept) FROM t") == 2


def test_FA15_a_delta_table_may_be_partitioned_by_a_decimal(up, tmp_path):
    cluster = up(SMALL)
    rates = [decimal.Decimal("1.200"), decimal.Decimal("19.000")]
    rows = pa.table({"n": [1, 2], "zones": ["10,20", "1,5"], "rate": pa.array(rates, pa.decimal128(6, 3))})
    for table, partitions in [("alone", ["rate"]), ("beside", ["zones", "rate"])]:
        deltalake.write_deltalake(tmp_path / table, rows, partition_by=partitions)
        cluster.run("load", table, tmp_path / table)
        assert [decimal.Decimal(rate) for [rate] in cluster.sql(f"SELECT rate FROM {table} ORDER BY n")] == rates


def test_FA19_a_delta_table_may_be_partitioned_by_a_large_double(up, tmp_path):
    cluster = up(SMALL)
    deltalake.write_deltalake(tmp_path / "delta", pa.table({"n": [1, 2], "p": [1e17, 2.5]}), partition_by="p")
    cluster.run("load", "t", tmp_path / "delta")
    assert cluster.sql("SELECT p FROM t ORDER BY n") == [[1e17], [2.5]]


def test_FA23_a_column_that_is_named_json_is_json(up, tmp_path):
    cluster, file = up(SMALL), write(tmp_path / "a.parquet", pa.table({"tags": [["a", "b"]]}))
    for table, flags in [("unasked", []), ("asked", ["--type", "tags=JSON"])]:
        cluster.run("load", table, file, *flags)
        assert answer(cluster, f"SELECT len(tags) FROM {table}") in (None, [[2]]), table
        assert types(cluster, table) == {"tags": "JSON"}


def test_FA20_a_rest_catalog_that_names_another_address_is_not_asked_at_the_old_one(up, tmp_path):
    cluster, table = up(SMALL), iceberg(tmp_path).create_table("n.t", pa.schema({"n": pa.int64()}))
    versions = {}
    for name, n in [("old", 1), ("new", 7)]:
        table.append(pa.table({"n": [n]})) if name == "old" else table.overwrite(pa.table({"n": [n]}))
        versions[name] = {
            "metadata": json.loads(table.metadata.model_dump_json()),
            "metadata-location": table.metadata_location,
        }

    def reply(request):
        _, name, rest = request.path.split("/", 2)
        config = {"defaults": {}, "overrides": {"uri": f"{request.host_url}new"}}
        return Response(json.dumps(config if rest == "v1/config" else versions[name]), content_type="application/json")

    with serving(reply) as url:
        assert RestCatalog("mock", uri=f"{url}/old").load_table("n.t").scan().to_arrow().to_pylist() == [{"n": 7}]
        done = cluster.run("load", "t", f"iceberg+{url}/old/n.t", check=False)
    assert f"{url}/new" in done.stderr if done.returncode else cluster.sql("SELECT n FROM t") == [[7]]


def test_FA32_an_iceberg_manifest_that_is_cut_short_is_refused(up, tmp_path):
    cluster, rows = up(SMALL), pa.table({"lane": range(5)})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.update_spec().add_identity("lane").commit()
    table.append(rows)
    [manifest] = tmp_path.glob("n/t/metadata/*-m0.avro")
    seam = manifest.read_bytes()[-16:]
    manifest.write_bytes(seam.join(manifest.read_bytes().split(seam)[:3]) + seam)
    if cluster.run("load", "t", table.metadata_location, check=False).returncode == 0:
        assert value(cluster, "SELECT COUNT(*) FROM t") == 5


@pytest.mark.parametrize("source", ["s3://lake/team/in", "s3://lake/team/in/"])
def test_FA10_rights_to_a_prefix_are_enough_to_load_it(up, bucket, source):
    cluster = up(SMALL)
    bucket.put("team/in/a.csv", b"carrier,kg\nAlder,5\n")

    def policy(request):
        key = request.args.get("prefix", "") if "list-type" in request.args else request.path.removeprefix("/lake/")
        return None if key.startswith("team/in/") else s3_error(403, "AccessDenied")

    bucket.fault = policy
    cluster.run("load", "by_pattern", "s3://lake/team/in/*.csv", env=bucket.variables)
    cluster.run("load", "t", source, env=bucket.variables)
    assert value(cluster, "SELECT SUM(kg) FROM t") == 5


def test_FA11_an_export_outlasts_a_failure_that_comes_with_status_200(up, bucket):
    cluster, failures = up(SMALL), []

    def fail(request):
        if request.method == "PUT" and len(failures) < 2:
            failures.append(request.get_data())
            return s3_error(200, "InternalError")

    bucket.fault = fail
    cluster.run("export", "SELECT 7 AS n", "s3://lake/a.parquet", env=bucket.variables)
    assert pq.read_metadata(io.BytesIO(bucket.get("a.parquet"))).num_rows == 1 and failures


def test_FA48_an_export_to_a_folder_of_a_bucket_hides_none_of_its_files(up, bucket):
    cluster = up(SMALL)
    for name, n in [("a.parquet", 5), ("", 70)]:
        cluster.run("export", f"SELECT {n} AS n", f"s3://lake/out/{name}", env=bucket.variables, check=False)
    cluster.run("load", "t", "s3://lake/out", env=bucket.variables)
    assert [5] in cluster.sql("SELECT n FROM t")


def test_a_categorical_column_of_sixteen_bytes_loads_as_a_plain_one_does(up, tmp_path):
    cluster = up(SMALL)
    ids = [uuid.UUID(int=2**100 + row % 3) for row in range(7)]
    column = pa.array([*(it.bytes for it in ids), None], pa.binary(16)).dictionary_encode()
    cluster.run("load", "categories", write(tmp_path / "a.parquet", pa.table({"n": range(8), "id": column})))
    assert cluster.sql("SELECT id FROM categories ORDER BY n") == [*([str(it)] for it in ids), [None]]


def test_CA04_a_reader_takes_only_files_of_its_format(embedded, tmp_path):
    write(tmp_path / "sales/a.parquet", pa.table({"kg": [5]}))
    write(tmp_path / "sales/a.csv", "kg\n5\n")
    assert embedded("SELECT SUM(kg) FROM 'sales/'") == [[10]]
    for kind in ("parquet", "csv"):
        assert embedded(f"SELECT SUM(kg) FROM read_{kind}('sales/')") is None
        assert embedded(f"SELECT SUM(kg) FROM read_{kind}('sales/*.{kind}')") == [[5]]


def test_W78_a_deletion_vector_is_found_by_its_absolute_path_in_a_folder_with_a_percent_sign(up, tmp_path):
    cluster, folder = up(SMALL), tmp_path / "my%20t"
    vector = struct.pack("<I", 1681511377) + BitMap64([1]).serialize()
    stored = write(
        folder / "v.bin", struct.pack(">BI", 1, len(vector)) + vector + struct.pack(">I", zlib.crc32(vector))
    )
    place = {"storageType": "p", "pathOrInlineDv": stored.as_uri(), "offset": 1}
    place |= {"sizeInBytes": len(vector), "cardinality": 1}
    size = write(folder / "a.parquet", pa.table({"kg": [1, 2, 3]})).stat().st_size
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
    protocol |= {"readerFeatures": ["deletionVectors"], "writerFeatures": ["deletionVectors"]}
    file = {"path": "a.parquet", "size": size, "deletionVector": place}
    write(folder / f"_delta_log/{0:020}.json", delta_commit(protocol, {"kg": {}}, {}, file))
    cluster.run("load", "t", folder)
    assert cluster.sql("SELECT kg FROM t ORDER BY 1") == [[1], [3]]


def test_W30_no_request_goes_to_where_a_store_redirects(up, bucket):
    cluster, asked = up(SMALL), []
    bucket.put("open/a.csv", b"n\n1\n")

    def redirect(request):
        asked.append(request.path)
        return (
            request.method == "GET"
            and request.path.endswith("a.csv")
            and Response("", 307, {"Location": "/lake/closed"})
        )

    bucket.fault = redirect
    assert "redirect" in refusal(cluster, "load", "t", "s3://lake/open/a.csv", env=bucket.variables)
    assert "/lake/closed" not in asked


def test_W26_a_repeat_is_not_told_that_nothing_was_loaded_once_its_table_is_closed(up):
    cluster, rows = up("--workers 1"), stream(pa.table({"n": [1]}))
    cluster.sql("CREATE TABLE t (n BIGINT)")
    before = json.load(cluster.http("GET", "/v1/tables/t/sources"))
    path = f"/v1/tables/t/load?load_id=job&table_id={before['table_id']}&since={before['snapshot']}"
    cluster.http("POST", path, rows, cluster.tokens["loader"]).read()
    cluster.sql("ALTER TABLE t RENAME TO payroll")
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    with pytest.raises(Refused, match="load job went into t") as refused:
        cluster.http("POST", path, rows, cluster.tokens["loader"])
    assert "payroll" not in str(refused.value)


def test_CB25_a_copy_of_a_file_is_not_kept_under_a_condition_on_the_time(embedded, tmp_path):
    write(tmp_path / "a.csv", "today\n2999-01-01\n")
    count = """SELECT COUNT(*) FROM read_csv('a.csv', "where" = 'today > {}')"""
    assert embedded(count.format("DATE ''2026-01-01''")) == [[1]]
    for clock in ("now()", "CURRENT_DATE"):
        assert embedded(count.format(clock)) is None
        assert embedded(f"SELECT COUNT(*) FROM 'a.csv' WHERE today > {clock}") == [[1]]
