"""Revocations and sign-ins where coordinators differ, or come and go."""

import http.client
import json
import shutil
import threading
import time
from contextlib import closing

import psycopg
import pyarrow as pa
import pytest
from harness import Refused, eventually
from playwright.sync_api import sync_playwright
from sources import answer
from test_present_rights import company, issue, may, provider, visit, with_payroll  # noqa: F401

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


def test_PE06_a_view_stops_lending_everywhere_once_its_authors_token_is_revoked(two_files):
    cluster, file, lou = two_files
    cluster.sql("CREATE VIEW mine AS SELECT pay FROM payroll", token=lou)
    ada = cluster.issue("ada")
    delete_line(file, "lou")
    eventually(lambda: not is_served(cluster, lou), 10)
    eventually(lambda: not may(cluster, ada, "SELECT pay FROM mine"), 5)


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


def test_a_group_and_a_role_that_one_file_takes_away_are_gone_everywhere(two_files):
    cluster, file, lou = two_files
    whole = file.read_text()
    file.write_text(whole.replace("lou loader", "lou reader").replace(" hr\n", "\n"))
    eventually(lambda: not may(cluster, lou, "SELECT pay FROM payroll"), 20)
    assert is_served(cluster, lou) and not may(cluster, lou, "CREATE TABLE t (id INT)")
    file.write_text(whole)
    eventually(lambda: may(cluster, lou, "SELECT pay FROM payroll"))
    assert may(cluster, lou, "CREATE TABLE t (id INT)")


def test_PE13_nor_does_it_export_a_table_to_that_session(company_of_two):
    cluster, sign_in = company_of_two
    session = sign_in("staff", "hr")
    cluster.pause("coordinator-1")
    assert sign_in("staff", "sales")
    threading.Timer(1, cluster.resume, ["coordinator-1"]).start()
    with pytest.raises(Refused):
        cluster.http("POST", "/v1/export", {"table": "payroll"}, session, cluster.urls[1])


def test_PE13_a_running_query_ends_once_its_user_loses_the_group(company):
    cluster, sign_in = company
    file, ask = cluster.dir / "credentials/tokens", "SELECT SUM(pay) FROM payroll"
    tokens = [issue(cluster, "ada", "reader", "hr"), sign_in("staff", "hr"), issue(cluster, "lou", "reader", "hr", "x")]
    cluster.pause("worker-0")
    spared, of_session, of_token = queries = [cluster.updates(ask, token=token, seconds=30) for token in tokens]
    assert [next(query)["state"] for query in queries] == ["running"] * 3
    file.write_text(file.read_text().replace(" hr x", " x"))
    # It is committed, though it cannot be acknowledged until the worker is back.
    (signing_in := threading.Thread(target=sign_in, args=["staff"])).start()
    assert [list(it)[-1]["error"]["code"] for it in (of_session, of_token)] == ["unauthenticated", "forbidden"]
    cluster.resume("worker-0")
    signing_in.join()
    assert list(spared)[-1]["rows"] == [[100]]


def test_a_session_with_too_many_groups_to_carry_is_still_in_them_all(company):
    cluster, sign_in = company
    session = sign_in("staff", *(groups := [f"team_{i:060}" for i in range(300)]))
    cluster.sql(f"GRANT SELECT ON payroll TO {groups[7]}")
    assert may(cluster, session, "SELECT pay FROM payroll")
    cluster.sql(f"ALTER USER {groups[8]} SET max_queries = 0")
    with pytest.raises(Refused, match="too_many_queries"):
        cluster.sql("SELECT 1", token=session)


def test_two_tabs_sign_in_at_once(company):
    cluster, sign_in = company
    assert sign_in("staff")
    tabs = [visit("GET", f"{cluster.urls[0]}/sign-in?console={cluster.urls[0]}/") for _ in range(2)]
    jar = dict(tab["Set-Cookie"].split(";")[0].split("=") for tab in tabs)
    for tab in tabs:
        back = visit("POST", tab["Location"], "sub=eve", **{"Content-Type": "application/x-www-form-urlencoded"})
        done = visit("GET", back["Location"], Cookie="; ".join(map("=".join, jar.items())))
        jar.pop(done["Set-Cookie"].split("=")[0], None)
        assert "#token=" in done["Location"]


def test_renaming_a_closed_table_does_not_put_it_under_a_view_of_an_open_one(up):
    cluster = with_payroll(up)
    cluster.sql("CREATE TABLE plain AS SELECT 1 AS id, 0 AS pay")
    cluster.sql("CREATE VIEW shared AS SELECT pay FROM plain")
    cluster.sql("ALTER TABLE plain RENAME TO former")
    with pytest.raises(Refused, match="would share the rows of payroll"):
        cluster.sql("ALTER TABLE payroll RENAME TO plain")
    cluster.sql("REVOKE SELECT ON plain FROM PUBLIC")
    cluster.sql("ALTER TABLE payroll RENAME TO plain")
    assert cluster.sql("SELECT pay FROM shared", token=cluster.tokens["reader"]) == [[100]]


def test_OF05_a_session_that_has_ended_stays_so(company):
    cluster, sign_in = company
    plain, of_hr = sign_in("staff"), sign_in("staff", "hr")
    assert sign_in("staff")
    assert [is_served(cluster, it) for it in (sign_in("staff", "hr"), plain, of_hr)] == [True, True, False]


def test_OF06_a_revoke_ends_the_export_of_a_table(up):
    cluster = with_payroll(up)
    ada = issue(cluster, "ada", "reader", "hr")
    cluster.pause("worker-0")
    with cluster.http("POST", "/v1/export", {"table": "payroll"}, ada) as reply:
        # It is committed after its first line, and cannot be acknowledged until the worker is back.
        next(revoking := cluster.updates("REVOKE SELECT ON payroll FROM hr"))
        eventually(lambda: not may(cluster, ada, "DESCRIBE payroll"))
        cluster.resume("worker-0")
        pytest.raises(http.client.IncompleteRead, reply.read)
    assert list(revoking)[-1]["state"] == "exact"
    asked = "SELECT outcome FROM query_history WHERE action = 'export'"
    assert eventually(lambda: answer(cluster, asked)) == [["forbidden"]]


@pytest.mark.parametrize("how", ["shut_out", "revoked", "nologin"])
def test_OF07_a_user_who_has_lost_their_rights_commits_nothing(up, how):
    cluster = up(SMALL)
    cluster.sql("CREATE TABLE t (id BIGINT)")
    token, rows = cluster.issue("bo", "loader"), pa.record_batch({"id": [1]})

    def body():
        yield rows.schema.serialize().to_pybytes()
        eventually(lambda: '"load"' in (cluster.dir / "data/coordinator-0/history.begun").read_text())
        cluster.sql(f"ALTER USER bo SET max_queries = {0 if how == 'shut_out' else 9}")
        if how == "revoked":
            delete_line(cluster.dir / "credentials/tokens", "bo")
        if how == "nologin":
            cluster.sql("ALTER USER bo NOLOGIN")
        yield rows.serialize().to_pybytes() + b"\xff" * 4 + bytes(4)

    with closing(psycopg.connect(cluster.urls[0].replace("http://", f"postgres://any:{token}@"))) as db:
        db.execute("CREATE TABLE made AS SELECT 1 AS id")
        (cluster.dir / "data/coordinator-0/history.begun").touch()
        pytest.raises(Refused, cluster.http, "POST", "/v1/tables/t/load", body(), token)
        pytest.raises(psycopg.Error, db.commit)
    assert cluster.sql("SELECT COUNT(*) FROM t") == [[0]]


def test_OF11_tokens_that_are_all_replaced_end_at_every_coordinator(two_files):
    cluster, file, lou = two_files
    file.unlink()
    cluster.run("token", "root", "--role", "admin", "--file", file)
    eventually(lambda: not is_served(cluster, lou), 20)


def test_OF12_turning_sign_in_off_and_on_signs_everybody_out(company_of_two):
    cluster, sign_in = company_of_two
    session, manifest = sign_in("staff"), cluster.dir / "cluster.json"
    cluster.manage("down")
    described = json.loads(with_provider := manifest.read_text())
    for node in described["nodes"]:
        node["flags"] = [flag for flag in node["flags"] if "--oidc" not in flag]
    manifest.write_text(json.dumps(described))
    cluster.manage("up")
    eventually(
        lambda: "no coordinator has a provider" in cluster.log("coordinator-0") + cluster.log("coordinator-1"), 20
    )
    cluster.manage("down")
    manifest.write_text(with_provider)
    cluster.manage("up")
    assert is_served(cluster, sign_in("staff")) and not is_served(cluster, session)


def test_OF13_the_browsers_history_signs_nobody_in(company):
    cluster, sign_in = company
    assert sign_in("staff", "hr")
    with (
        sync_playwright() as playwright,
        playwright.chromium.launch(executable_path=shutil.which("chromium")) as chromium,
    ):
        browser, visited = chromium.new_context(), []
        browser.route(lambda url: not url.startswith("http://127.0.0.1:"), lambda route: route.abort())
        browser.on("response", lambda response: visited.append(response.headers.get("location", "")))
        (page := browser.new_page()).goto(cluster.urls[0])
        page.get_by_text("Use your company account").click()
        page.locator("input[name=sub]").last.fill("eve")
        page.keyboard.press("Enter")
        assert "eve" in page.wait_for_selector("#me:not(:empty)").text_content()
        (page := browser.new_page()).goto(f"{cluster.urls[0]}/{next(it for it in visited if '#token' in it)}")
        assert page.wait_for_selector("#me:not(:empty), dialog[open]").get_attribute("id") == "sign-in"


def test_PG07_a_move_between_two_limited_groups_lifts_no_limit(two_files):
    cluster, file, lou = two_files
    cluster.sql("ALTER USER hr SET max_queries = 9")
    file.write_text(file.read_text().replace(" hr\n", " interns\n"))
    eventually(lambda: not is_served(cluster, lou), 20)
