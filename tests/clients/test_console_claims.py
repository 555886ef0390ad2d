"""What the console shows is so, and it neither loses nor shares work unasked."""

import json
import re
from datetime import datetime
from statistics import NormalDist

import pytest
from conftest import BY_REGION
from playwright.sync_api import expect
from test_console import expect_state, run
from test_console_safety import analyst, save, sign_in  # noqa: F401


def stop_early(page, sql=BY_REGION):
    page.get_by_label("Stop at").select_option("0.05")
    page.get_by_label("Small steps").check()
    run(page, sql)
    expect_state(page, "Estimate")


def call(page, module, function, argument):
    return page.evaluate(f"async (it) => (await import('./{module}.js')).{function}(it)", argument)


def test_a_chart_of_stored_totals_has_a_line_for_each_key(page):
    keys = "DATE '2026-01-01' + (id // 3)::INT AS day, id % 3 AS lane"
    run(page, f"SELECT {keys}, amount, 'x' AS kind FROM sales WHERE id < 12")
    expect_state(page, "Exact")
    page.get_by_label("Chart", exact=True).check()
    expect(page.locator("#chart-caption")).to_have_text("amount by day, lane012")


def test_rows_keep_the_claim_that_came_with_them(page):
    stop_early(page)
    page.get_by_label("Groups that must be that close").select_option("all")
    page.route("**/v1/query", lambda route: route.abort())
    page.get_by_text("Carry on").click()
    expect(page.locator("#notice")).to_contain_text("The coordinator cannot be reached")
    expect(page.locator("#detail")).to_contain_text("largest groups within")
    page.unroute("**/v1/query")
    page.get_by_label("Stop at").select_option("")
    page.get_by_role("button", name="Carry on").click()
    expect_state(page, "Exact")
    expect(page.locator("#notice")).to_be_hidden()


def test_carrying_on_ends_a_focus(page):
    stop_early(page)
    page.route("**/v1/query", lambda route: route.abort())
    page.get_by_text("Focus on this row").click()
    expect(page.locator("#notice")).to_contain_text("could not carry on")
    with page.expect_request("**/v1/query") as request:
        page.get_by_role("button", name="Carry on").click()
    assert "focus" not in request.value.post_data_json


def test_digits_are_not_dropped_and_a_maximum_is_a_least_value(page):
    assert call(page, "digits", "plain", 730264087.86) == "730,264,087.86"
    assert call(page, "digits", "plain", 1 / 3) == "0.3333333333"
    most = {"value": 12593.12, "low": 12593.12, "high": 1250000}
    assert call(page, "digits", "estimate", most) == ["≥ 12,593.12", "≤ 1,300,000"]
    assert call(page, "plot", "valueAxis().values.bind(null, null)", [0.0001, 0.0002]) == ["0.0001", "0.0002"]


def test_a_listed_float_has_its_own_digits(page):
    run(page, "SELECT 0.1::FLOAT AS a, 123456789.123456::DOUBLE AS b, 0.1::DOUBLE AS c")
    expect_state(page, "Exact")
    expect(page.get_by_role("gridcell")).to_have_text(["0.1", "123,456,789.123456", "0.1"])


def test_the_bounds_of_a_third_estimate_are_in_view(page):
    sums = ", ".join(f"SUM(amount / {by}) AS part_{by}" for by in (10, 20, 30))
    stop_early(page, f"SELECT region, {sums} FROM sales GROUP BY 1")
    expect(page.locator(".spread").nth(2)).to_be_in_viewport(ratio=0.9)


def test_rows_say_so_when_they_are_not_of_the_sql_above_them(page):
    run(page, "SELECT 1 AS first")
    expect_state(page, "Exact")
    expect(page.locator("#source")).to_be_hidden()
    page.get_by_label("SQL").fill("SELECT 2")
    expect(page.locator("#source")).to_be_visible()
    expect(page.locator("#source-sql")).to_have_text("SELECT 1 AS first")


def test_large_integers_are_sorted_by_all_their_digits(page):
    run(page, "SELECT 4000000000000000000 + n AS n FROM (VALUES (10), (50), (20), (40)) v(n)")
    expect_state(page, "Exact")
    page.get_by_role("columnheader").click()
    expect(page.get_by_role("gridcell")).to_have_text([re.compile(f"0{n}$") for n in (50, 40, 20, 10)])


def test_rows_that_are_sorted_by_their_estimates_get_an_allowance(page):
    stop_early(page)
    page.get_by_role("columnheader").last.click()
    expect(page.locator("#found")).to_contain_text("the bounds are wider")
    # These are a thousand groups whose true values are all 100.
    values = [NormalDist(100).inv_cdf((group + 0.5) / 1000) for group in range(1000)]
    update = {
        "state": "stopped",
        "columns": [{"name": "lane", "type": "INTEGER"}, {"name": "total", "type": "DOUBLE"}],
        "estimated": [False, True],
        "rows": [[group, {"value": it, "low": it - 1.96, "high": it + 1.96}] for group, it in enumerate(values)],
    }
    sort_thrice = """async (update) => {
        const trail = new (await import('./trail.js')).Trail();
        trail.add(update, 0);
        return [1, 1, 1].map((column) => (trail.sortBy(column), trail.rows.slice(0, 20)));
    }"""
    greatest, least, unsorted = page.evaluate(sort_thrice, update)
    assert all(cell["low"] < 100 < cell["high"] < cell["low"] + 10 for _, cell in greatest + least)
    assert unsorted == update["rows"][:20]


def test_a_saved_query_is_neither_deleted_nor_shared_unasked(analyst, table):  # noqa: F811
    page, saved = analyst, analyst.locator("#saved")
    save(page, "ours", "SELECT 1", f"{table}-team")
    page.get_by_label("Delete ours").click()
    page.get_by_text("Keep it").click()
    save(page, "private", "SELECT 2")
    expect(saved).to_have_text(f"{table}-teamours\xd7private\xd7")


def test_a_query_that_another_tab_has_just_saved_is_not_replaced(analyst):  # noqa: F811
    save(analyst, "margin", "SELECT 1")
    expect(analyst.locator("#saved")).to_contain_text("margin")
    analyst.route("**/v1/saved", lambda route: route.fulfill(json=[]))
    with analyst.expect_response("**/v1/saved/margin") as reply:
        save(analyst, "margin", "SELECT 2")
    assert "you have a query called margin" in reply.value.text()


def test_a_reload_keeps_what_was_typed_last(page):
    page.get_by_label("SQL").fill("SELECT 'linked'")
    page.get_by_text("Copy link").click()
    page.get_by_label("SQL").fill("SELECT 'newer'")
    expect(page.get_by_label("SQL")).to_have_text("SELECT 'newer'")
    page.reload()
    expect(page.get_by_label("SQL")).to_have_text("SELECT 'newer'")


def test_escape_closes_the_search_and_cancels_nothing(page, cluster):
    with cluster.paused("worker"):
        run(page, BY_REGION)
        expect_state(page, "Waiting for a machine")
        page.keyboard.press("Control+f")
        expect(page.locator(".cm-search")).to_be_visible()
        page.keyboard.press("Escape")
        expect(page.locator(".cm-search")).to_be_hidden()
    expect_state(page, "Exact")


def test_a_part_of_a_date_is_not_offered_as_a_group(page):
    stop_early(page, "SELECT DATE '2026-01-01' + shop % 3 AS day, AVG(amount) FROM sales GROUP BY 1")
    page.get_by_label("Find a row").fill("2025-03-01")
    expect(page.locator("#seek")).to_be_visible()
    page.get_by_label("Find a row").fill("2025-03")
    expect(page.locator("#seek")).to_be_hidden()


def test_a_token_may_be_pasted_with_quotes_and_views_are_listed(page, cluster, table):
    cluster.sql(f"CREATE VIEW {table} AS SELECT 1")
    page.get_by_text("Sign out").click()
    page.get_by_label("Your token").fill(f"\u201c{cluster.tokens['reader']}\u200b\u201d")
    page.keyboard.press("Enter")
    expect(page.locator("#tables")).to_contain_text(table)


def test_a_coordinator_that_gives_no_first_line_is_named(page, cluster):
    with cluster.paused("coordinator"):
        run(page, "SELECT 1")
        expect(page.locator("#detail")).to_contain_text("has yet to answer")
    expect_state(page, "Exact")


def test_a_link_may_have_any_target_and_an_error_counts_the_editors_lines(page, cluster):
    page.goto(f"{cluster.urls[0]}/#sql=%0A%0ASELECT+nope+FROM+sales&until=0.03&largest=50")
    expect(page.get_by_label("Stop at")).to_have_value("0.03")
    page.get_by_role("button", name="Run").click()
    expect(page.locator("#notice")).to_contain_text("line 3")


def test_PC11_a_line_does_not_join_the_rows_of_different_lanes(page):
    rows = "(DATE '2026-01-01', 'a', 10.0), (DATE '2026-02-01', 'b', 500.0), (DATE '2026-03-01', 'a', 11.0)"
    run(page, f"SELECT * FROM (VALUES {rows}) v(month, lane, total)")
    expect_state(page, "Exact")
    page.get_by_label("Chart", exact=True).check()
    expect(page.locator("#chart-caption")).to_contain_text("total by month")
    assert "lane" in page.locator("#chart-caption").inner_text()


@pytest.mark.parametrize("largest", ["100", "all"])
def test_KA10_a_saved_query_keeps_its_number_of_groups(analyst, largest):  # noqa: F811
    groups = analyst.get_by_label("Groups that must be that close")
    groups.select_option(largest)
    save(analyst, "hundred", "SELECT 1")
    groups.select_option("20")
    analyst.locator("#saved").get_by_text("hundred").click()
    assert groups.input_value() == largest
    expect(analyst.get_by_label("SQL")).to_have_text("SELECT 1")


def test_an_answer_that_is_carried_on_says_which_moment_it_is_of(page, cluster, table):
    cluster.sql(f"CREATE TABLE {table} AS SELECT * FROM sales")
    [[before]] = cluster.sql(f"SELECT SUM(shop) FROM {table}")
    page.clock.set_fixed_time(datetime(2031, 5, 6, 9, 15))
    moment = page.evaluate("new Date().toLocaleString()")
    stop_early(page, f"SELECT SUM(shop) FROM {table}")
    cluster.sql(f"INSERT INTO {table} SELECT * FROM sales WHERE id < 1000")
    page.clock.set_fixed_time(datetime(2031, 5, 6, 9, 40))
    page.get_by_label("Stop at").select_option("")
    page.get_by_role("button", name="Carry on").click()
    expect_state(page, "Exact")
    expect(page.get_by_role("gridcell")).to_have_text(str(before))
    assert f"as it was at {moment}" in page.locator("#detail").text_content()
    with page.expect_response("**/v1/query"):
        page.get_by_role("button", name="Run").click()
    expect_state(page, "Exact")
    expect(page.locator("#detail")).not_to_contain_text("as it was")


def test_a_notice_is_shown_beside_estimates(page):
    notice = "3 groups are undecided"

    def add_notice(route):
        *_, last = route.fetch().text().splitlines()
        route.fulfill(body=json.dumps({**json.loads(last), "notice": notice}) + "\n")

    page.route("**/v1/query", add_notice)
    stop_early(page)
    expect(page.locator(".interval")).to_have_count(3)
    expect(page.get_by_text(notice)).to_be_in_viewport()


@pytest.mark.parametrize("until", ["sign", "0.01", ""])
def test_JB01_a_saved_query_keeps_its_whole_rule_for_stopping(analyst, until):  # noqa: F811
    controls = {"#until": until, "#width": "5", "#largest": "0.9", "#deciding": "mean, n"}
    for control, value in controls.items():
        analyst.locator(control).evaluate("(it, value) => (it.value = value)", value)
    save(analyst, "rule", "SELECT 1")
    expect(analyst.locator("#saved")).to_contain_text("rule")
    analyst.reload()
    analyst.locator("#saved").get_by_role("button", name="rule").first.click()
    for control, value in controls.items():
        expect(analyst.locator(control)).to_have_value(value)
