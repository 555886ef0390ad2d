"""Superset, in a browser, on a connection that asks for estimates. `make test-superset` runs it."""

import os
import subprocess
import urllib.request
from contextlib import suppress

import pytest
from conftest import BY_REGION, ROOT, address, eventually, free_port, require_estimate
from playwright.sync_api import expect

SUPERSET = os.environ.get("SUPERSET", ROOT / ".tools/superset/bin/superset")

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def superset(tmp_path_factory):
    home, port = tmp_path_factory.mktemp("superset"), free_port()
    (home / "config.py").write_text(f"SECRET_KEY = '{os.urandom(32).hex()}'\nWTF_CSRF_ENABLED = False\n")
    environment = {**os.environ, "SUPERSET_HOME": str(home), "SUPERSET_CONFIG_PATH": str(home / "config.py")}
    user = "--username ada --password secret --firstname Ada --lastname L --email ada@example.com"
    for step in ["db upgrade", f"fab create-admin {user}", "init"]:
        subprocess.run([SUPERSET, *step.split()], env=environment, check=True)

    def serves():
        with suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/health"):
            return True

    with subprocess.Popen(
        [SUPERSET, "run", "--with-threads", "--port", str(port)], env=environment
    ) as process:
        try:
            eventually(serves)
            yield f"http://127.0.0.1:{port}"
        finally:
            process.kill()


@pytest.fixture(scope="module")
def page(browser, superset):
    with browser.new_context(base_url=superset, viewport={"width": 1500, "height": 900}) as context:
        context.route(lambda url: not url.startswith(superset), lambda route: route.abort())
        context.set_default_timeout(60_000)
        page = context.new_page()
        page.goto("/login/")
        page.locator("#username").fill("ada")
        page.locator("#password").fill("secret")
        page.keyboard.press("Enter")
        page.wait_for_url("**/welcome/")
        yield page


def api(page, path, **body):
    reply = page.request.post(f"/api/v1/{path}", data=body) if body else page.request.get(f"/api/v1/{path}")
    assert reply.ok, reply.text()
    return reply.json()


@pytest.fixture(scope="module")
def database(page, cluster):
    cluster.run("query", "ALTER USER superset SET until = '1%'")
    uri = address(cluster, cluster.issue("superset")).replace("postgres", "postgresql")
    return api(page, "database/", database_name="Ballpark", sqlalchemy_uri=uri)["id"]


def draw(page, name, dataset, metrics):
    """Builds and saves a bar chart by region, as an analyst would, and returns the rows that it drew."""
    page.goto(f"/explore/?viz_type=echarts_timeseries_bar&datasource_type=table&datasource_id={dataset}")
    for control, sql in [("x_axis", "region"), *(("metrics", sql) for sql in metrics)]:
        page.locator(f"[data-test={control}], #{control}").get_by_text("Drop").first.click()
        popover = page.get_by_role("tooltip").filter(has_text="Custom SQL").last
        popover.get_by_role("tab", name="Custom SQL").click()
        popover.locator(".ace_content").click()
        page.keyboard.press("Control+A")
        page.keyboard.insert_text(sql)
        popover.get_by_role("button", name="Save").click()
        expect(popover).to_be_hidden()
    with page.expect_response("**/api/v1/chart/data*") as reply:
        page.get_by_role("button", name="Create chart").click()
    assert reply.value.ok, reply.value.text()
    drawn = reply.value.json()["result"][0]["data"]
    rows = sorted((next(iter(row.values())), *(row[metric] for metric in metrics)) for row in drawn)
    expect(page.locator(".chart-container canvas").first).to_be_visible()
    page.get_by_role("button", name="Save").click()
    page.get_by_role("dialog").get_by_placeholder("Name").fill(name)
    page.get_by_role("dialog").get_by_role("button", name="Save", exact=True).click()
    page.wait_for_url("**slice_id=*")
    return rows


def test_tables_are_listed_and_sql_lab_gives_bounds(page, database, reference):
    assert api(page, f"database/{database}/schemas/")["result"] == ["public"]
    tables = api(page, f"database/{database}/tables/?q=(schema_name:public)")["result"]
    assert {"sales", "kinds"} <= {table["value"] for table in tables}
    columns = api(page, f"database/{database}/table_metadata/?name=sales&schema=public")["columns"]
    assert [column["type"] for column in columns] == ["BIGINT", "INTEGER", "TEXT", "NUMERIC"]
    rows = api(page, "sqllab/execute/", database_id=database, sql=BY_REGION, schema="public")["data"]
    require_estimate([row.values() for row in rows], reference)


def test_a_chart_of_a_table_is_of_estimates(page, cluster, database, reference):
    dataset = api(page, "dataset/", database=database, schema="public", table_name="sales")["id"]
    rows = draw(page, "table", dataset, ["AVG(amount)", "AVG(amount * 2)"])
    for (_, mean, double), (_, truth) in zip(rows, reference(BY_REGION), strict=True):
        assert (mean, double) == pytest.approx((truth, 2 * truth), rel=0.05)
    outcomes = "SELECT DISTINCT outcome FROM query_history WHERE user_name = 'superset' AND statement LIKE '%amount * 2%'"
    assert cluster.run("query", outcomes, "--format", "csv").split() == ["outcome", "stopped"]


def test_a_chart_of_an_analysts_sql_has_its_bounds(page, database, reference):
    dataset = api(
        page, "dataset/", database=database, schema="public", table_name="by_region", sql=BY_REGION
    )["id"]
    require_estimate(
        draw(page, "bounds", dataset, ["MAX(mean)", "MAX(mean_low)", "MAX(mean_high)"]), reference
    )
