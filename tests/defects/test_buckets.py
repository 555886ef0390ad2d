"""Loads and exports outlast a store that throttles or hangs, and credentials that are renewed."""

import collections
import io
import itertools
import struct
import threading
import time
import zlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from mock_store import mock_bucket, s3_error
from pyroaring import BitMap64
from test_lake import iceberg
from test_lake_tables import SOME_UUID, delta_commit, overwritten
from werkzeug.wrappers import Response

# A request that hangs is given up after this long, in place of 30 s.
TIMEOUT = {"AWS_TIMEOUT": "2s"}
READERS = {"closed": "through this machine", "open": "workers read"}


@pytest.fixture(scope="module")
def shared_bucket(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch, mock_bucket(tmp_path_factory.mktemp("aws")) as bucket:
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"):
            patch.delenv(name, raising=False)
        for name, value in (bucket.variables | TIMEOUT).items():
            patch.setenv(name, value)
        yield bucket


@pytest.fixture
def bucket(shared_bucket):
    yield shared_bucket
    shared_bucket.fault = None


@pytest.fixture(scope="module")
def cluster(module_up, shared_bucket):
    cluster = module_up("--workers 2", BALLPARK_ALLOW_SOURCE="s3://lake/open")
    # Its export is too large for one request.
    cluster.load("noise", "SELECT (hash(i) >> 1)::BIGINT AS n FROM range(1500000) r(i)")
    return cluster


def parquet_bytes(rows):
    pq.write_table(rows, sink := io.BytesIO())
    return sink.getvalue()


def kind_of(request):
    """Tells apart a listing, each step of an upload, and a look at a file's start from the reading of its end."""
    return request.method, tuple(sorted(request.args)), bool(request.range and request.range.ranges[0][1] > 5_000_000)


@pytest.fixture(params=["throttled", "hung", "stalled", "renewed"])
def fault(request, bucket):
    """Spoils the first requests of each kind. Its `seen` counts those of each kind."""
    name, seen, lock, ended = request.param, collections.Counter(), threading.Lock(), threading.Event()
    keys = (f"KEY{id(seen)}N{n}" for n in itertools.count())

    def stall():
        yield b"<"
        ended.wait()

    def spoil(asked):
        with lock:
            seen[kind := kind_of(asked)] += 1
            is_first = seen[kind] == 1
            if name == "renewed" and is_first:
                bucket.renew(next(keys))
            is_expired = not bucket.has_current_signature(asked)
        # The stores' client alone would give up after nine attempts.
        is_main_transfer = kind[2] or "uploadId" in asked.args and asked.method == "POST"
        if is_expired or name == "throttled" and seen[kind] <= (9 if is_main_transfer else 1):
            asked.get_data()
            return s3_error(400, "ExpiredToken") if is_expired else s3_error(503, "SlowDown")
        if name == "hung" and is_first and (is_main_transfer or asked.method == "PUT"):
            ended.wait()
            return s3_error(400, "TooLate")
        if name == "stalled" and is_first and (is_main_transfer or "list-type" in asked.args):
            return Response(stall(), headers={"Content-Length": "100"})
        return None

    spoil.seen = seen
    yield spoil
    ended.set()


@pytest.mark.parametrize("folder", READERS)
def test_U16_a_load_outlasts_a_fault_of_its_store(cluster, bucket, fault, folder):
    bucket.put(f"{folder}/busy/a.csv", b"kg\n" + b"10\n" * 2_000_000)
    bucket.fault = fault
    cluster.sql("DROP TABLE IF EXISTS busy")
    assert READERS[folder] in cluster.run("load", "busy", f"s3://lake/{folder}/busy").stdout
    assert cluster.sql("SELECT COUNT(*), SUM(kg) FROM busy") == [[2_000_000, 20_000_000]]
    assert fault.seen["GET", (), True] > 1


def test_an_export_outlasts_a_fault_of_its_store(cluster, bucket, fault):
    bucket.put("large.parquet", b"stale"), bucket.put("small.parquet", b"stale")
    bucket.fault = fault
    cluster.run("export", "noise", "s3://lake/large.parquet")
    cluster.run("export", "SELECT 7 AS n", "s3://lake/small.parquet")
    bucket.fault = None
    large, small = (pq.read_table(io.BytesIO(bucket.get(f"{it}.parquet")))["n"] for it in ("large", "small"))
    assert np.array_equal(np.sort(large), cluster.duckdb.sql("FROM noise ORDER BY n").fetchnumpy()["n"])
    assert small.to_pylist() == [7]
    assert fault.seen["POST", ("uploadId",), False] > 1


def test_an_upload_that_the_store_has_given_up_on_is_sent_again(cluster, bucket):
    replies = [s3_error(400, "RequestTimeout")]
    bucket.fault = lambda request: replies and request.get_data() and replies.pop()
    cluster.run("export", "SELECT 7 AS n", "s3://lake/again.parquet")
    assert not replies
    assert pq.read_table(io.BytesIO(bucket.get("again.parquet"))).to_pylist() == [{"n": 7}]


def test_a_large_export_outlasts_more_throttling_than_its_coordinator_would_wait_for(cluster, bucket):
    """A coordinator drops a client that reads nothing for 30 s. The export overfills all the buffers on its way."""
    cluster.load("large", "SELECT (hash(i) >> 1)::BIGINT AS n FROM range(18000000) r(i)")
    asked = []

    def throttle(request):
        if "partNumber" in request.args:
            asked.append(time.monotonic())
            if asked[-1] - asked[0] < 45:
                request.get_data(cache=False)
                return s3_error(503, "SlowDown")
        return None

    bucket.fault = throttle
    # The mock may take longer than TIMEOUT to join so many parts.
    cluster.run("export", "large", "s3://lake/held-up.parquet", env={"AWS_TIMEOUT": "30s"})
    exported = pq.read_table(io.BytesIO(bucket.get("held-up.parquet")))
    assert np.array_equal(np.sort(exported["n"]), np.sort(cluster.duckdb.sql("FROM large").fetchnumpy()["n"]))


def test_U14_workers_take_up_renewed_credentials_and_expired_ones_are_named(cluster, bucket):
    for n in range(8):
        bucket.put(f"open/renewed/{n}.csv", b"kg\n10\n")
    bucket.fault = lambda request: not bucket.has_current_signature(request) and s3_error(400, "ExpiredToken")
    for key in ("MONDAY", "TUESDAY"):
        bucket.renew(key)
        assert "workers read" in cluster.run("load", "renewed", "s3://lake/open/renewed").stdout
    bucket.fault = lambda request: s3_error(400, "ExpiredToken")
    assert "ExpiredToken" in cluster.run("load", "renewed", "s3://lake/open/renewed/*", check=False).stderr
    assert cluster.sql("SELECT COUNT(*) FROM renewed") == [[16]]


def test_U15_workers_read_a_delta_table_with_ten_million_deleted_rows(cluster, bucket):
    rows, kept = 10_500_000, [0, 70_000, 10_499_999]
    deleted = BitMap64(range(rows)) - BitMap64(kept)
    vector = struct.pack("<I", 1681511377) + deleted.serialize()
    bucket.put("open/pruned/v.bin", struct.pack(">BI", 1, len(vector)) + vector + struct.pack(">I", zlib.crc32(vector)))
    values = np.zeros(rows, "int64")
    values[kept] = [1, 2, 3]
    bucket.put("open/pruned/a.parquet", content := parquet_bytes(pa.table({"kg": values})))
    place = {"storageType": "p", "pathOrInlineDv": "s3://lake/open/pruned/v.bin", "offset": 1}
    place |= {"sizeInBytes": len(vector), "cardinality": len(deleted)}
    file = {"path": "a.parquet", "size": len(content), "deletionVector": place}
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7}
    protocol |= {"readerFeatures": ["deletionVectors"], "writerFeatures": ["deletionVectors"]}
    bucket.put(f"open/pruned/_delta_log/{0:020}.json", delta_commit(protocol, {"kg": {}}, {}, file))
    assert "workers read" in cluster.run("load", "pruned", "s3://lake/open/pruned").stdout
    assert cluster.sql("SELECT kg FROM pruned ORDER BY 1") == [[1], [2], [3]]


@pytest.mark.parametrize("listable, is_loaded", [("team/", True), ("team/out/day=1/", False), ("nothing/", False)])
def test_a_file_named_as_sparks_is_refused_if_its_log_may_not_be_sought(cluster, bucket, listable, is_loaded):
    key = f"team/out/day=1/part-00000-{SOME_UUID}-c000.snappy.parquet"
    bucket.put(key, parquet_bytes(pa.table({"n": [7]})))

    def policy(request):
        asked = request.args.get("prefix", request.path.removeprefix("/lake/"))
        return not (asked == key or asked.startswith(listable)) and s3_error(403, "AccessDenied")

    bucket.fault = policy
    done = cluster.run("load", "sparks", f"s3://lake/{key}", check=False)
    assert done.returncode == 0 if is_loaded else "refuses to say" in done.stderr
    cluster.run("load", "sparks", f"s3://lake/{key}", "--format", "parquet", "--replace")
    assert cluster.sql("SELECT * FROM sparks") == [[7, 1]]


@pytest.mark.parametrize("folder", READERS)
def test_N18_a_tables_files_and_its_folder_with_no_hint_are_refused_in_a_bucket(cluster, bucket, tmp_path, folder):
    overwritten(iceberg(tmp_path), **{"write.data.path": f"file://{tmp_path}/elsewhere"})
    for file in [*tmp_path.glob("n/t/metadata/*"), *tmp_path.glob("elsewhere/*")]:
        bucket.put(f"{folder}/{file.relative_to(tmp_path)}", file.read_bytes())
    for source, words in [("elsewhere", "a file of an Iceberg table"), ("n/t", "no version hint")]:
        assert words in cluster.run("load", "guessed", f"s3://lake/{folder}/{source}", check=False).stderr
    assert "guessed" not in str(cluster.sql("SHOW TABLES"))


def test_a_plain_file_that_is_named_like_icebergs_loads_with_no_neighbour_listed(cluster, bucket):
    key, listed = f"out/00000-0-{SOME_UUID}.parquet", []
    bucket.put(key, parquet_bytes(pa.table({"n": [7]})))
    bucket.put("logs/0", b"x")
    bucket.fault = lambda request: listed.append(request.args.get("prefix", ""))
    cluster.run("load", "namesake", f"s3://lake/{key}")
    assert cluster.sql("SELECT n FROM namesake") == [[7]]
    assert listed and not [prefix for prefix in listed if prefix.startswith("logs")]


def test_a_backup_to_a_bucket_is_not_left_in_a_local_folder(cluster, bucket, tmp_path):
    cluster.run("backup", "s3://lake/backup", cwd=tmp_path, env={"AWS_TIMEOUT": "30s"})
    assert b"noise" in bucket.get("backup/backup.json") and not list(tmp_path.iterdir())
