"""Delta and Iceberg tables, and Parquet as Spark and DuckDB write it, load as their own readers read them."""

import contextlib
import gzip
import itertools
import json
import shutil
import sqlite3
from pathlib import Path

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from mock_store import serving
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.types import LongType
from test_lake import iceberg, write
from werkzeug.wrappers import Response

SOME_UUID = "0f3c1a52-7b1e-4c55-9a60-3d2f8e6b7c11"
OLD, NEW = pa.table({"n": [1]}), pa.table({"n": [7]})
NAMES = (f"t{n}" for n in itertools.count())


@pytest.fixture(scope="module")
def cluster(module_up):
    return module_up("--workers 2")


def loaded(cluster, *words, **options):
    cluster.run("load", table := next(NAMES), *words, **options)
    return cluster.sql(f"SELECT * FROM {table} ORDER BY 1")


def refusal(cluster, *words, **options):
    done = cluster.run("load", table := next(NAMES), *words, check=False, **options)
    assert done.returncode == 1, done.stdout + done.stderr
    assert table not in [row[0] for row in cluster.sql("SHOW TABLES")]
    return done.stderr


# Delta


def delta_commit(protocol, columns, configuration, file, partitioned_by=()):
    """The first entry of a log. `columns` has the metadata of each BIGINT column, by its name."""
    fields = [{"name": name, "type": "long", "nullable": True, "metadata": it} for name, it in columns.items()]
    table = {"id": "t", "format": {"provider": "parquet", "options": {}}, "partitionColumns": partitioned_by}
    table |= {"schemaString": json.dumps({"type": "struct", "fields": fields}), "configuration": configuration}
    added = {"partitionValues": {}, "modificationTime": 1, "dataChange": True, **file}
    return "\n".join(map(json.dumps, [{"protocol": protocol}, {"metaData": table}, {"add": added}]))


def mapped_delta_table(folder, rows, mode, versions=(2, 5)):
    file = write(folder / "a.parquet", rows)
    columns = {
        name: {"delta.columnMapping.id": n, "delta.columnMapping.physicalName": f"col-{n}"}
        for n, name in [(1, "kg"), (2, "depot")]
    }
    commit = delta_commit(
        {"minReaderVersion": versions[0], "minWriterVersion": versions[1]},
        columns,
        {"delta.columnMapping.mode": mode, "delta.columnMapping.maxColumnId": "2"},
        {"path": file.name, "size": file.stat().st_size, "partitionValues": {"col-2": "3"}},
        ["depot"],
    )
    return write(folder / f"_delta_log/{0:020}.json", commit).parents[1]


def with_id(name):
    return pa.field(name, pa.int64(), metadata={"PARQUET:field_id": "1"})


@pytest.mark.parametrize("mode", ["name", "NAME", "Id"])
def test_V03_a_mode_of_column_mapping_is_read_in_any_case(cluster, tmp_path, mode):
    rows = pa.table([[10]], pa.schema([with_id("col-1")]))
    assert loaded(cluster, mapped_delta_table(tmp_path, rows, mode)) == [[10, 3]]


@pytest.mark.parametrize("mode, versions, word", [("name", (1, 2), "protocol"), ("names", (2, 5), "unknown")])
def test_V03_a_mode_that_readers_disagree_on_is_refused(cluster, tmp_path, mode, versions, word):
    assert word in refusal(cluster, mapped_delta_table(tmp_path, pa.table({"kg": [10]}), mode, versions))


def test_U13_the_column_of_a_change_feed_needs_no_id(cluster, tmp_path):
    rows = pa.table([[10], [None]], pa.schema([with_id("col-1"), ("_change_type", pa.string())]))
    assert loaded(cluster, mapped_delta_table(tmp_path / "fed", rows, "id")) == [[10, 3]]
    assert "no field ids" in refusal(cluster, mapped_delta_table(tmp_path / "bare", pa.table({"kg": [10]}), "id"))


# Iceberg's schemas


def test_V04_a_default_value_inside_a_list_is_refused(cluster, tmp_path):
    rows = pa.table({"id": [1], "stops": [[{"city": "Oslo"}]]})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.append(rows)
    table.update_schema().add_column(("stops", "element", "fee"), LongType(), default_value=25).commit()
    assert '"fee" a default value' in refusal(cluster, table.metadata_location)


def test_V05_an_adopted_file_is_read_by_the_name_mapping(cluster, tmp_path):
    tolls = pa.array([[("a", {"fee": 5})]], pa.map_(pa.string(), pa.struct({"fee": pa.int64()})))
    rows = pa.table({"id": [1], "Rate": [100], "gone": [2], "leg": [{"Km": 3}], "tolls": tolls})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.add_files([str(write(tmp_path / "a.parquet", rows))])
    with table.update_schema() as update:
        update.rename_column("Rate", "list_rate").rename_column("leg.Km", "length").delete_column("gone")
    table.update_schema().add_column("rate", LongType()).add_column(("leg", "km"), LongType()).commit()
    [row] = table.scan().to_arrow().to_pylist()
    assert list(row.values()) == [1, 100, {"length": 3, "km": None}, [("a", {"fee": 5})], None]
    assert loaded(cluster, table.metadata_location) == [[1, 100, 3, None, '{"a":{"fee":5}}', None]]

    table.transaction().remove_properties("schema.name-mapping.default").commit_transaction()
    assert "no field ids" in refusal(cluster, table.metadata_location)


def test_V06_a_partition_column_may_have_an_accent(cluster, tmp_path):
    rows = pa.table({"región": ["norte", "sur"], "kg": [10, 20]})
    table = iceberg(tmp_path).create_table("n.t", rows.schema)
    table.update_spec().add_identity("región").commit()
    table.append(rows)
    assert loaded(cluster, table.metadata_location) == [["norte", 10], ["sur", 20]]


# Which version of an Iceberg table is current


def overwritten(catalog, name="n.t", **properties):
    """A table whose one row is 7, though its files have a 1 too."""
    table = catalog.create_table(name, OLD.schema, properties=properties)
    table.append(OLD)
    table.overwrite(NEW)
    return table


@pytest.mark.parametrize("history", ["ordinary", "made again", "commit refused", "elsewhere", "n/t/metadata/2027"])
def test_a_folder_with_no_version_hint_is_refused(cluster, tmp_path, history):
    table = overwritten(catalog := iceberg(tmp_path))
    if history == "made again":
        catalog.drop_table("n.t")
        table = overwritten(catalog)
    elif history == "commit refused":
        with contextlib.closing(sqlite3.connect(tmp_path / "catalog.db")) as database:
            database.execute("CREATE TRIGGER t BEFORE UPDATE ON iceberg_tables BEGIN SELECT RAISE(ABORT, 'busy'); END")
        with pytest.raises(Exception, match="busy"):
            table.overwrite(OLD)
    elif history != "ordinary":
        moved = {"write.metadata.path": f"file://{tmp_path}/{history}"}
        table.transaction().set_properties(moved).commit_transaction()
        table.overwrite(NEW)
    assert "no version hint" in refusal(cluster, tmp_path / "n/t")
    assert loaded(cluster, catalog.load_table("n.t").metadata_location) == [[7]]


@pytest.mark.parametrize("hint, ending", [(3, "metadata.json"), (2, "gz.metadata.json"), (3, "metadata.json.gz")])
def test_a_folder_loads_by_its_version_hint(cluster, tmp_path, hint, ending):
    overwritten(iceberg(tmp_path)).append(OLD)
    folder = tmp_path / "n/t/metadata"
    # Hadoop's catalog writes a commit under a random name, and commits it by renaming it to the next version.
    names = ["v1.metadata.json", "v2.metadata.json", f"v3.{ending}", f"{SOME_UUID}.metadata.json"]
    for file, name in zip(sorted(folder.glob("*.metadata.json")), names, strict=True):
        content = file.read_bytes()
        file.rename(folder / name).write_bytes(gzip.compress(content) if "gz" in name else content)
    for copy in ["old/v99.metadata.json", "v99.backup.metadata.json"]:
        write(folder / copy, (folder / "v2.metadata.json").read_text())
    write(folder / "version-hint.text", str(hint))
    assert loaded(cluster, folder.parent) == [[7]]
    shutil.copy(folder / "v2.metadata.json", folder / "v99.metadata.json")
    assert "out of date" in refusal(cluster, folder.parent)


@pytest.fixture
def rest(tmp_path):
    """A catalog, and the URL of a REST server in front of it, which is busy once for each path."""
    catalog, seen = iceberg(tmp_path), set()

    def reply(status, **body):
        return Response(json.dumps(body), status, content_type="application/json")

    def answer(request):
        if request.path == "/api/v1/oauth/tokens" and request.form["scope"] != "catalog":
            return reply(400, error="invalid_scope", error_description="No such scope")
        if request.path == "/api/v1/oauth/tokens" and request.form["client_secret"] == "hush":
            return reply(200, access_token="sesame", token_type="bearer")
        if request.headers.get("Authorization") != "Bearer sesame":
            return reply(401, error={"message": "who are you"})
        if "PyIceberg" not in request.user_agent.string and request.path not in seen:
            seen.add(request.path)
            return reply(503)
        match request.path.split("/")[1:]:
            case ["api", "v1", "config"] if request.args.get("warehouse") == "prod":
                return reply(200, defaults={}, overrides={"prefix": "p1"})
            case ["api", "v1", "p1", "namespaces", levels, "tables", name]:
                if catalog.table_exists(name := (*levels.split("\x1f"), name)):
                    table = catalog.load_table(name)
                    metadata = json.loads(table.metadata.model_dump_json())
                    return reply(200, metadata=metadata, **{"metadata-location": table.metadata_location})
        return reply(404, error={"message": "no such thing"})

    with serving(answer) as url:
        yield catalog, f"{url}/api"


def test_a_table_is_loaded_and_followed_through_a_rest_catalog(cluster, rest):
    (catalog, url), token = rest, {"BALLPARK_ICEBERG_TOKEN": "sesame"}
    catalog.create_namespace("n.eu")
    table, source = overwritten(catalog, "n.eu.t"), f"iceberg+{url}/n.eu.t?warehouse=prod"
    # Iceberg's own client shows that the mock speaks the protocol.
    theirs = RestCatalog("mock", uri=url, token="sesame", warehouse="prod").load_table("n.eu.t")
    assert theirs.scan().to_arrow() == NEW
    assert loaded(cluster, source, env={"BALLPARK_ICEBERG_CREDENTIAL": "me:hush"}) == [[7]]

    table.update_spec().add_identity("n").commit()
    cluster.run("sync", "mirror", table.metadata_location)
    table.append(pa.table({"n": [8]}))
    cluster.run("sync", "mirror", source, env=token)
    assert cluster.sql("SELECT n FROM mirror ORDER BY n") == [[7], [8]]
    table.delete("n = 7")
    cluster.run("sync", "mirror", source, "--follow-deletions", env=token)
    assert cluster.sql("SELECT n FROM mirror") == [[8]]


@pytest.mark.parametrize(
    "name, secret, words",
    [
        ("n.t?warehouse=prod", "mistaken", "BALLPARK_ICEBERG_CREDENTIAL"),
        ("n.other?warehouse=prod", "hush", "no such thing"),
        ("n.t", "hush", "its warehouse"),
        ("t", "hush", "NAMESPACE.TABLE"),
    ],
)
def test_a_rest_catalogs_refusal_says_what_to_check(cluster, rest, name, secret, words):
    catalog, url = rest
    overwritten(catalog)
    said = refusal(cluster, f"iceberg+{url}/{name}", env={"BALLPARK_ICEBERG_CREDENTIAL": f"me:{secret}"})
    assert words in said and secret not in said


def test_GA28_a_refusal_of_oauth_names_its_cause(cluster, rest):
    variables = {"BALLPARK_ICEBERG_CREDENTIAL": "me:hush", "BALLPARK_ICEBERG_SCOPE": "everything"}
    said = refusal(cluster, f"iceberg+{rest[1]}/n.t?warehouse=prod", env=variables)
    assert "invalid_scope: No such scope" in said and "BALLPARK_ICEBERG_SCOPE" in said


def test_GA29_a_later_version_of_icebergs_format_is_refused(cluster, tmp_path):
    file = Path(overwritten(iceberg(tmp_path)).metadata_location.removeprefix("file://"))
    assert loaded(cluster, file) == [[7]]
    file.write_text(json.dumps({**json.loads(file.read_text()), "format-version": 4}))
    assert "format-version 4" in refusal(cluster, file)


# The files of a table


@pytest.mark.parametrize(
    "metadata, data",
    [
        *[("n/t/metadata", data) for data in ["n/t/data", "n/t/files", "far/elsewhere"]],
        *[(metadata, "n/t/data") for metadata in ["n/t/meta", "n/t", "n/t/data/meta", "a/b/c/elsewhere"]],
        *[("n/t/a/b", "n/t/c/d"), ("n/t/meta", "n/t"), ("n/t/files/meta", "n/t/files"), ("a/b/c/m", "x/y/z")],
    ],
)
def test_N18_an_iceberg_tables_files_are_refused_wherever_they_and_its_metadata_lie(cluster, tmp_path, metadata, data):
    paths = {"write.metadata.path": f"file://{tmp_path / metadata}", "write.data.path": f"file://{tmp_path / data}"}
    table = overwritten(iceberg(tmp_path), **paths)
    for source in [data, f"{data}/*.parquet", "**/*.parquet"]:
        assert "an Iceberg table" in refusal(cluster, tmp_path / source)
    assert loaded(cluster, table.metadata_location) == [[7]]
    assert loaded(cluster, tmp_path / data / "*.parquet", "--format", "parquet") == [[1], [7]]


def test_N18_a_tables_file_is_refused_through_a_link_of_another_name(cluster, tmp_path):
    overwritten(iceberg(tmp_path), **{"write.data.path": f"file://{tmp_path}/elsewhere"})
    (links := tmp_path / "links").mkdir()
    for n, file in enumerate(tmp_path.glob("elsewhere/*.parquet")):
        (links / f"{n}.parquet").symlink_to(file)
    assert "an Iceberg table" in refusal(cluster, links)


WITH_IDS = NEW.cast(pa.schema([with_id("n")]))
WITH_COMMIT_TIME = NEW.rename_columns(["_hoodie_commit_time"])


@pytest.mark.parametrize(
    "name, rows, owner",
    [
        ("a", NEW.replace_schema_metadata({"iceberg.schema": "{}"}), "an Iceberg"),
        (SOME_UUID, WITH_IDS, "an Iceberg"),
        ("a", NEW.replace_schema_metadata({"hoodie_min_record_key": "1"}), "a Hudi"),
        (f"{SOME_UUID}-0_0-1-1_20260101000000", WITH_COMMIT_TIME, "a Hudi"),
        ("a", NEW.rename_columns([f"col-{SOME_UUID}"]), "a Delta"),
        ("a", WITH_IDS, None),
        (f"part-00000-{SOME_UUID}-c000", WITH_COMMIT_TIME, None),
        (f"00000-0-{SOME_UUID}", NEW, None),
    ],
)
def test_a_lone_file_is_refused_if_it_shows_itself_to_be_a_tables(cluster, tmp_path, name, rows, owner):
    file = write(tmp_path / f"{name}.parquet", rows)
    if owner:
        assert f"{owner} table" in refusal(cluster, file)
    assert loaded(cluster, file, *(["--format", "parquet"] if owner else [])) == [[7]]


def test_a_tables_file_is_refused_though_it_is_not_among_those_sampled(cluster, tmp_path):
    deltalake.write_deltalake(tmp_path / "delta", OLD)
    for n in range(130):
        write(tmp_path / f"copies/{n:03}.parquet", NEW)
    shutil.copy(next(tmp_path.glob("delta/*.parquet")), tmp_path / "copies/001.parquet")
    assert "001.parquet: it is a file of a Delta table" in refusal(cluster, tmp_path / "copies")


def test_an_adopted_file_is_refused_inside_its_tables_folder(cluster, tmp_path):
    table = iceberg(tmp_path).create_table("n.t", OLD.schema)
    table.add_files([str(file := write(tmp_path / "n/t/day=1/a.parquet", OLD))])
    assert "an Iceberg table" in refusal(cluster, file)


def test_plain_files_load_beside_a_folder_that_is_only_called_metadata(cluster, tmp_path):
    write(tmp_path / "metadata/a.metadata.json", "{}")
    overwritten(iceberg(tmp_path / "metadata"))
    assert loaded(cluster, write(tmp_path / "files/a.parquet", NEW).parent) == [[7]]


# Parquet as Spark and DuckDB write it


@pytest.mark.parametrize(
    "value, wanted",
    [
        ("MAP {1: 'Denver', 2: NULL}", {"1": "Denver", "2": None}),
        ("[MAP {DATE '2026-01-02': MAP {true: 1.5}}, NULL, MAP {}]", [{"2026-01-02": {"true": 1.5}}, None, {}]),
        ("MAP {{'a': 'b'}: 1}", {'{"a":"b"}': 1}),
    ],
)
def test_U10_the_keys_of_a_map_need_not_be_texts(cluster, tmp_path, value, wanted):
    cluster.duckdb.execute(f"COPY (SELECT range, {value} AS m FROM range(2)) TO '{tmp_path}/a.parquet'")
    assert [json.loads(text) for [_, text] in loaded(cluster, tmp_path / "a.parquet")] == [wanted] * 2


def test_U11_a_folder_named_null_is_read_as_that_word_is_in_csv(cluster, tmp_path):
    for n, folders in enumerate(["code=NULL/year=2026", "code=__HIVE_DEFAULT_PARTITION__/year=NULL", "code=OK/year=1"]):
        write(tmp_path / folders / "a.parquet", pa.table({"n": [n]}))
    assert loaded(cluster, tmp_path) == [[0, "NULL", 2026], [1, None, None], [2, "OK", 1]]
    assert loaded(cluster, tmp_path, "--null", "NULL") == [[0, None, 2026], [1, None, None], [2, "OK", 1]]


def spark_marks(version, *flags, **settings):
    marks = {"version": version, **dict.fromkeys(flags, ""), **settings}
    return {f"org.apache.spark.{key}": value for key, value in marks.items()}


@pytest.mark.parametrize(
    "marks, first_day",
    [
        (spark_marks("3.5.1", "legacyDateTime"), -719164),
        (spark_marks("2.4.8"), -719164),
        ({"writer.date.proleptic": "false"}, -719164),
        (spark_marks("3.5.1"), -719162),
        (spark_marks("3.5.1", "legacyINT96"), -719162),
    ],
)
def test_U12_dates_keep_their_names_in_either_calendar(cluster, tmp_path, marks, first_day):
    days = pa.array([first_day, 0, None], pa.int32()).cast(pa.date32())
    rows = pa.table({"day": days, "days": pa.ListArray.from_arrays([0, 3, 3, 3], days)}, metadata=marks)
    assert loaded(cluster, write(tmp_path / "a.parquet", rows)) == [
        ["0001-01-01", '["0001-01-01","1970-01-01",null]'],
        ["1970-01-01", "[]"],
        [None, "[]"],
    ]


@pytest.mark.parametrize("flag", ["legacyDateTime", "legacyINT96"])
def test_U12_an_ancient_time_in_the_old_calendar_needs_a_known_zone(cluster, tmp_path, flag):
    times = pa.array([(-719164 * 24 + 10) * 3_600_000_000, 0], pa.timestamp("us", "UTC"))
    for zone in ["UTC", "CET"]:
        rows = pa.table({"since": times}, metadata=spark_marks("3.5.1", flag, timeZone=zone))
        pq.write_table(rows, tmp_path / f"{zone}.parquet", use_deprecated_int96_timestamps=flag == "legacyINT96")
    wanted = [["0001-01-01T10:00:00"], ["1970-01-01T00:00:00"]]
    assert loaded(cluster, tmp_path / "UTC.parquet") == wanted
    assert "--type since=TIMESTAMP" in refusal(cluster, tmp_path / "CET.parquet")
    assert loaded(cluster, tmp_path / "CET.parquet", "--type", "since=TIMESTAMP") == wanted
