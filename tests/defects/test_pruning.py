"""A backup removes a file only on proof that no version lists it, and relies on no file that it has not checked."""

import json
import subprocess
import time

import pytest
from harness import eventually
from test_backup_versions import back_up, bucket, keys, restored, shared_bucket, totals, versions  # noqa: F401
from test_kept_and_restored import FAULTS
from test_overtaken_backups import break_lock, cluster, remake, slow_backup  # noqa: F401
from werkzeug.wrappers import Response

DAY = 86_400


def edit(file, **fields):
    listed = json.loads(file.read_text())
    del listed["checksum"]
    file.write_text(json.dumps(listed | fields))


def back_up_days(cluster, place, days):  # noqa: F811
    made = {}
    for day in range(days):
        wanted = remake(cluster, "t", day + 1)
        made[back_up(cluster, place)] = wanted
    return made


@pytest.mark.parametrize("damage", ["a_bit", "emptied"])
def test_a_damaged_object_is_copied_again_and_a_sound_one_is_not_read(cluster, bucket, damage):  # noqa: F811
    place, reads = f"s3://lake/open/{damage}", []
    [(version, wanted)] = back_up_days(cluster, place, 1).items()
    bucket.fault = lambda request: reads.append(request.path) if request.method == "GET" else None
    back_up(cluster, place)
    assert not [path for path in reads if path.endswith(".segment")]
    for key in keys(bucket, f"open/{damage}/segments/"):
        content = bytearray(bucket.get(key))
        content[len(content) // 2] ^= 1
        bucket.put(key, bytes(content) if damage == "a_bit" else b"")
    assert [restored(cluster, place, "t", it) for it in (back_up(cluster, place), version)] == [wanted, wanted]


def test_a_list_that_arrives_after_its_version_was_pruned_brings_no_version_back(cluster, bucket):  # noqa: F811
    place = "s3://lake/open/revived"
    [pruned] = back_up_days(cluster, place, 1)
    remake(cluster, "t", 2)
    with slow_backup(cluster, bucket, place, lambda request: "/versions/" in request.path) as slow:
        break_lock(bucket, place)
        newest = back_up(cluster, place, "--keep-days", 0)
        slow.finish()
    assert keys(bucket, "open/revived/versions/") == {f"open/revived/versions/{pruned}.json"}
    assert versions(cluster, place) == [newest]
    remake(cluster, "t", 3)
    assert [back_up(cluster, place), newest] == versions(cluster, place)
    assert keys(bucket, "open/revived/versions/") == {f"open/revived/versions/{newest}.json"}


def test_a_list_that_is_neither_listed_nor_given_keeps_its_files_until_it_is_really_gone(cluster, bucket):  # noqa: F811
    place = "s3://lake/open/hidden"
    (first, wanted), _ = back_up_days(cluster, place, 2).items()

    def hide(request):
        if request.args.get("prefix", "").endswith("versions/"):
            return Response("<ListBucketResult></ListBucketResult>")
        return Response(status=404) if request.method == "GET" and request.path.endswith(f"/{first}.json") else None

    bucket.fault = hide
    assert "does not give it" in cluster.run("backup", place, check=False).stderr
    bucket.fault = None
    assert restored(cluster, place, "t", first) == wanted

    files = keys(bucket, "open/hidden/segments/")
    bucket.client.delete_object(Bucket="lake", Key=f"open/hidden/versions/{first}.json")
    back_up(cluster, place)
    assert files - keys(bucket, "open/hidden/segments/") and first not in versions(cluster, place)
    assert f"open/hidden/versions/{first}.json" not in keys(bucket, "open/hidden/versions/")


def test_a_command_whose_clock_is_ahead_prunes_nothing(cluster, tmp_path):  # noqa: F811
    place, library = tmp_path / "backup", tmp_path / "ahead.so"
    source = FAULTS.replace("tv_sec -=", "tv_sec +=")
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-", "-ldl"], input=source, text=True, check=True
    )
    made = back_up_days(cluster, place, 2)
    for rows in 3, 4:
        remake(cluster, "t", rows)
        cluster.run("backup", place, env={"LD_PRELOAD": str(library), "CLOCK_BEHIND": str(library)})
    assert {version: restored(cluster, place, "t", version) for version in made} == made


def test_a_jump_of_every_clock_counts_only_once_the_next_backup_confirms_it(cluster, tmp_path):  # noqa: F811
    place = tmp_path / "backup"
    first, second = back_up_days(cluster, place, 2)
    for file, days in (f"versions/{first}.json", 41), ("backup.json", 40):
        edit(place / file, made=int(time.time()) - days * DAY)
    for rows, oldest in (3, first), (4, second):
        remake(cluster, "t", rows)
        back_up(cluster, place)
        assert versions(cluster, place)[-1] == oldest


def test_a_place_leaves_the_format_that_commands_without_versions_would_prune(cluster, tmp_path):  # noqa: F811
    """Those commands read the place's list before they remove anything, and stop unless its format is 9."""
    place = tmp_path / "backup"
    made = back_up_days(cluster, place, 2)
    edit(place / "backup.json", format=9, kept=[])
    remake(cluster, "t", 3)
    back_up(cluster, place)
    assert json.loads((place / "backup.json").read_text())["format"] > 9
    assert {version: restored(cluster, place, "t", version) for version in made} == made


def test_a_damaged_file_of_an_earlier_version_is_copied_again_or_named(cluster, tmp_path):  # noqa: F811
    place = tmp_path / "backup"
    [(version, wanted)] = back_up_days(cluster, place, 1).items()
    tables = json.loads((place / "backup.json").read_text())["tables"]
    [segment] = next(table["segments"] for table in tables if table["name"] == "t")
    (place / f"segments/{segment}.segment").write_bytes(b"damaged")
    remake(cluster, "t", 2)
    assert segment in cluster.run("backup", place).stderr or restored(cluster, place, "t", version) == wanted


def test_a_place_in_no_known_store_is_refused(cluster, tmp_path):  # noqa: F811
    assert "not a place in an object store" in cluster.run("backup", "gcs://vault/x", cwd=tmp_path, check=False).stderr


@pytest.mark.parametrize(("counted", "kept"), [("2024-01-01", 3), ("2020-03-03", 1)])
def test_a_restore_confirms_a_counted_day_only_near_rows(cluster, tmp_path, counted, kept):  # noqa: F811
    place, days = tmp_path / "backup", "SELECT DATE '2020-01-01' + i::INT * 30 AS day FROM range(3) r(i)"
    cluster.load(name := f"days{kept}", days, "--time-column day")
    cluster.run("backup", place)
    [table] = (it for it in json.loads((place / "backup.json").read_text())["tables"] if it["name"] == name)
    edit(place / "backup.json", tables=[table | {"retention": "10 days", "newest_day": counted}])
    cluster.sql(f"DROP TABLE {name}")
    cluster.run("restore", place, name)

    def has_settled():
        tables = json.loads(cluster.run("status", "--json").stdout)["tables"]
        return any(it.get("jump") or it["rows"] < 3 for it in tables if it["name"] == name)

    eventually(has_settled)
    assert cluster.sql(f"SELECT COUNT(*) FROM {name}") == [[kept]]
