"""Revocations and sign-ins where coordinators differ, or come and go."""

import json
import shutil
import threading
import time

import pytest
from harness import Refused, eventually
from sources import answer
from test_present_rights import company, issue, may, provider  # noqa: F401

SMALL = "--workers 1 --partitions 1"


def is_served(cluster, token):
    try:
        return bool(cluster.sql("SELECT 1", token=token))
    except Refused as refusal:
        assert refusal.status == 401
        return False


def delete_line(file, user):
    file.write_text("".join(line for line in file.read_text().splitlines(True) if not line.startswith(f"{user} ")))


@pytest.fixture
def two_files(up):
    """A cluster, the tokens file of its second coordinator, and Lou's token, which is in both files."""
    cluster = up(f"{SMALL} --coordinators 2")
    cluster.sql("CREATE TABLE payroll AS SELECT 100 AS pay")
    cluster.sql("REVOKE SELECT ON payroll FROM PUBLIC")
    cluster.sql("GRANT SELECT ON payroll TO hr")
    lou = issue(cluster, "lou", "loader", "hr")
    cluster.manage("down")
    file = shutil.copy(cluster.dir / "credentials/tokens", cluster.folder / "tokens")
    manifest = json.loads((cluster.dir / "cluster.json").read_text())
    next(it for it in manifest["nodes"] if it["name"] == "coordinator-1")["flags"].append(f"--tokens={file}")
    (cluster.dir / "cluster.json").write_text(json.dumps(manifest))
    cluster.manage("up")
    eventually(lambda: answer(cluster, "SELECT pay FROM payroll"))
    time.sleep(2)
    return cluster, file, lou


@pytest.mark.xfail(strict=False, reason="see docs/known-issues.md")
def test_PE06_a_view_stops_lending_everywhere_once_its_authors_token_is_revoked(two_files):
    cluster, file, lou = two_files
    cluster.sql("CREATE VIEW mine AS SELECT pay FROM payroll", token=lou)
    ada = cluster.issue("ada")
    delete_line(file, "lou")
    eventually(lambda: not is_served(cluster, lou), 10)
    eventually(lambda: not may(cluster, ada, "SELECT pay FROM mine"), 5)


@pytest.mark.xfail(strict=False, reason="see docs/known-issues.md")
def test_PE07_a_revocation_holds_everywhere_though_its_coordinator_is_restarted_for_it(two_files):
    cluster, file, lou = two_files
    cluster.manage("stop", "coordinator-1")
    delete_line(file, "lou")
    cluster.start("coordinator-1")
    eventually(lambda: not is_served(cluster, lou), 10)


def test_PE08_a_token_that_is_put_back_works_though_a_coordinator_was_retired_meanwhile(up):
    cluster = up(f"{SMALL} --coordinators 2")
    ada, file = cluster.issue("ada"), cluster.dir / "credentials/tokens"
    whole = file.read_text()
    time.sleep(2)
    delete_line(file, "ada")
    time.sleep(4)
    cluster.kill("coordinator-1")
    eventually(lambda: cluster.run("retire", "coordinator-1", check=False).returncode == 0)
    file.write_text(whole)
    eventually(lambda: is_served(cluster, ada), 10)


def test_PE11_a_refused_sign_in_does_not_free_a_session_that_was_shut_out(company):
    cluster, sign_in = company
    session = sign_in("staff", "hr", "contractors")
    for group in "contractors", "suspended":
        cluster.sql(f"ALTER USER {group} SET max_queries = 0")
    with pytest.raises(Refused):
        cluster.sql("SELECT pay FROM payroll", token=session)
    assert not sign_in("staff", "hr", "suspended")
    with pytest.raises(Refused):
        cluster.sql("SELECT pay FROM payroll", token=session)


@pytest.fixture
def company_of_two(up, provider, tmp_path):  # noqa: F811
    return company.__wrapped__(lambda flags: up(f"{flags} --coordinators 2"), provider, tmp_path)


@pytest.mark.xfail(strict=False, reason="see docs/known-issues.md")
def test_PE13_a_coordinator_that_was_paused_gives_a_session_no_former_group(company_of_two):
    cluster, sign_in = company_of_two
    session = sign_in("staff", "hr")
    assert cluster.sql("SELECT pay FROM payroll", token=session, url=cluster.urls[1])
    cluster.pause("coordinator-1")
    assert sign_in("staff", "sales")
    threading.Timer(1, cluster.resume, ["coordinator-1"]).start()
    with pytest.raises(Refused):
        cluster.sql("SELECT pay FROM payroll", token=session, url=cluster.urls[1])


def test_PE15_a_coordinator_with_no_provider_signs_nobody_out(company_of_two):
    cluster, sign_in = company_of_two
    session = sign_in("staff", "hr")
    cluster.manage("stop", "coordinator-1")
    manifest = json.loads((cluster.dir / "cluster.json").read_text())
    node = next(it for it in manifest["nodes"] if it["name"] == "coordinator-1")
    node["flags"] = [flag for flag in node["flags"] if "--oidc" not in flag]
    (cluster.dir / "cluster.json").write_text(json.dumps(manifest))
    cluster.start("coordinator-1")
    time.sleep(3)
    assert is_served(cluster, session)


def test_PE16_a_tokens_file_that_is_lost_and_begun_anew_locks_nobody_out_elsewhere(two_files):
    cluster, file, _ = two_files
    file.unlink()
    cluster.run("token", "ada", "--file", file)
    time.sleep(4)
    assert is_served(cluster, cluster.token)
