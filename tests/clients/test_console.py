import csv
import os
import re
import signal
from contextlib import ExitStack

import pytest
from conftest import BY_REGION, HOSTILE, eventually, require_estimate
from playwright.sync_api import expect

expect.set_options(timeout=60_000)


def run(page, sql):
    page.get_by_label("SQL").fill(sql)
    page.keyboard.press("Control+Enter")


def expect_state(page, word):
    expect(page.locator("#state")).to_have_text(word)


def test_signing_in(page, cluster):
    assert cluster.token not in page.url
    page.get_by_text("Sign out").click()
    for token in ["wrong", cluster.tokens["reader"]]:
        page.get_by_label("Your token").fill(token)
        page.keyboard.press("Enter")
        expect(page.locator("#refusal")).to_contain_text("wrong")
    expect(page.locator("#tables")).to_contain_text("sales")


def test_all_groups_can_be_asked_for_after_the_largest(page):
    """The smallest group has enough rows for any sample to meet it, and a mean too near 0 to come within 1%."""
    page.get_by_label("Stop at").select_option("0.01")
    page.get_by_label("Small steps").check()
    mean = "AVG(amount - 100 * (shop // 19950))"
    run(page, f"SELECT LEAST(shop // 900, 21) + shop // 19950 AS shops, {mean} FROM sales GROUP BY 1")
    expect_state(page, "Estimate")
    page.get_by_label("Groups that must be that close").select_option("all")
    with page.expect_request("**/v1/query") as request:
        page.get_by_text("Carry on").click()
    assert request.value.post_data_json.items() >= {"largest": "all", "until": 0.01}.items()
    expect_state(page, "Exact")


def test_a_query_stops_at_a_sign_or_a_width_and_carries_on_to_exact(page):
    page.get_by_label("Stop at").select_option("sign")
    page.get_by_label("A width that is close enough").fill("5")
    page.get_by_label("Small steps").check()
    with page.expect_request("**/v1/query") as request:
        run(page, BY_REGION)
    assert request.value.post_data_json["until"] == "sign, ±5"
    expect_state(page, "Estimate")
    page.get_by_text("Carry on").click()
    expect_state(page, "Exact")


def test_an_estimate_has_bars_a_plot_and_bounds_in_its_export(page, reference):
    page.get_by_label("Stop at").select_option("0.01")
    page.get_by_label("Small steps").check()
    run(page, BY_REGION)
    expect_state(page, "Estimate")
    expect(page.locator(".interval")).to_have_count(3)
    expect(page.locator("#caption")).to_have_text("mean where region = north")
    page.get_by_role("grid").press("ArrowDown")
    expect(page.locator("#caption")).to_have_text("mean where region = south")
    with page.expect_download() as download:
        page.get_by_text("Export CSV").click()
    assert download.value.suggested_filename == "ballpark-estimate.csv"
    names, *rows = csv.reader(download.value.path().read_text().splitlines())
    assert names == ["region", "mean", "mean_low", "mean_high"]
    require_estimate([(region, *map(float, numbers)) for region, *numbers in rows], reference)


def test_twenty_thousand_groups_are_a_screenful_of_elements(page):
    page.locator("#max-rows").select_option("20000")
    run(page, "SELECT shop, SUM(amount) AS total FROM sales GROUP BY shop ORDER BY shop")
    expect_state(page, "Exact")
    expect(page.locator("#detail")).to_contain_text("20,000 rows")
    page.get_by_role("grid").press("End")
    expect(page.get_by_role("gridcell", name="19999", exact=True)).to_be_in_viewport()
    assert page.get_by_role("row").count() < 40


def test_a_group_can_be_found_and_the_table_sorted_by_keyboard(page, reference):
    sql = "SELECT shop, SUM(amount) AS total FROM sales GROUP BY shop"
    run(page, sql)
    expect_state(page, "Exact")
    page.get_by_label("Find a row").fill("1999")
    expect(page.locator("#found")).to_have_text("12 rows found")
    found = reference(f"{sql} HAVING shop::TEXT LIKE '%1999%' ORDER BY total DESC")
    for shop, _ in (found[0], found[-1]):
        page.get_by_role("grid").press("End")
        page.keyboard.press("ArrowRight")
        page.keyboard.press("Enter")
        expect(page.get_by_role("gridcell").first).to_have_text(str(shop))


def test_the_arrow_keys_pass_over_equal_rows(page):
    run(page, "SELECT region FROM sales WHERE id IN (0, 3, 6)")
    expect_state(page, "Exact")
    page.get_by_role("grid").press("ArrowDown")
    expect(page.get_by_role("gridcell").nth(1)).to_have_attribute("aria-selected", "true")


def test_data_and_errors_are_only_text(page):
    run(page, 'SELECT label AS "<b>bold</b>" FROM kinds ORDER BY id')
    expect_state(page, "Exact")
    expect(page.get_by_role("columnheader")).to_have_text("<b>bold</b>")
    assert page.get_by_role("gridcell").all_text_contents() == [HOSTILE.replace("\x1b", "\\u001b"), "", "NULL"]
    run(page, 'SELECT "<img src=x onerror=alert(1)>" FROM kinds')
    expect_state(page, "Failed")
    expect(page.locator("#notice")).to_contain_text("<img")
    expect(page.locator("#results")).to_be_hidden()


def test_waiting_is_shown_and_escape_cancels(page, cluster):
    with cluster.expecting_a_cancel():
        run(page, BY_REGION)
        expect_state(page, "Waiting for a machine")
        page.keyboard.press("Escape")
        expect_state(page, "Cancelled")


def test_the_cluster_page_cancels(page, cluster):
    with cluster.expecting_a_cancel():
        run(page, BY_REGION)
        eventually(cluster.queries)
        page.get_by_role("button", name="Cluster").click()
        expect(page.locator("#cluster-page")).to_contain_text("0 of 3 workers up")
        page.locator("#cluster-page").get_by_text("Cancel").click()


def test_completion_examples_history_and_links(page):
    page.get_by_label("SQL").press_sequentially("SELECT amou")
    page.get_by_role("option", name="amount").click()
    expect(page.get_by_label("SQL")).to_have_text("SELECT amount")

    page.get_by_role("button", name="Average amount by region").first.click()
    page.get_by_role("button", name="Run").click()
    expect_state(page, "Exact")
    page.get_by_text("Copy link").click()
    assert "token" not in page.url
    page.reload()
    expect(page.get_by_label("SQL")).to_contain_text("AVG(")
    expect(page.locator("#history")).to_contain_text("AVG(")
    expect_state(page, "Ready")


def test_digits_follow_the_bounds(page):
    write = (
        "async ([value, low, high]) => (await import('./digits.js')).estimate({ value, low, high }).join(' ')"
    )
    assert page.evaluate(write, [74.9312, 74.1203, 75.7421]) == "74.9 ± 0.9"
    assert page.evaluate(write, [-1234567, -1246000, -1223134]) == "-1,235,000 ± 12,000"
    assert page.evaluate(write, [1234.5, 1234.5 - 8e-9, 1234.5 + 8e-9]) == "1,234.50 ± 0.01"
    assert page.evaluate(write, [31.456, None, None]) == "~31 ± ?"


def test_a_query_carries_on_once_its_coordinator_is_back(page, cluster):
    with cluster.paused("worker"):
        run(page, BY_REGION)
        expect_state(page, "Waiting for a machine")
        os.kill(cluster.pid("coordinator-0"), signal.SIGKILL)
        expect(page.locator("#detail")).to_contain_text("the coordinator does not answer")
    cluster.manage("start", "coordinator-0")
    expect_state(page, "Exact")


def test_a_running_query_is_focused_on_a_row(page, cluster):
    page.get_by_label("Small steps").check()
    # The workers are paused by the page itself, as soon as it has a row, so that the query is still running.
    with ExitStack() as pause:
        page.expose_function("hold", lambda: pause.enter_context(cluster.paused("worker")))
        page.evaluate("const rows = document.getElementById('grid-body');"
                      "new MutationObserver((_, it) => hold(it.disconnect())).observe(rows, {childList: true})")
        run(page, "SELECT shop, SUM(amount) AS total FROM sales GROUP BY shop ORDER BY shop")
        with page.expect_request("**/focus") as request:
            page.get_by_text("Focus on this row").click()
        shop = request.value.post_data_json["values"][0]
        expect(page.locator("#toast")).to_have_text(f"Reading first for {shop}.")
    expect_state(page, "Exact")


def test_a_small_group_is_found_after_a_stop_and_the_query_carries_on(page):
    page.get_by_label("Stop at").select_option("0.05")
    page.get_by_label("Small steps").check()
    with page.expect_request("**/query") as first:
        run(page, "SELECT CASE WHEN shop < 10000 THEN shop ELSE -1 - shop % 20 END AS lane, AVG(amount) AS mean FROM sales GROUP BY 1 ORDER BY 1")
    expect_state(page, "Estimate")
    before = page.locator("progress").evaluate("bar => bar.value")

    page.get_by_label("Find a row").fill("9999")
    expect(page.locator("#found")).to_have_text("0 rows found")
    with page.expect_request("**/query") as second:
        page.get_by_text("Read on for lane 9999").click()
    assert second.value.post_data_json["resume"] and not first.value.post_data_json.get("resume")
    expect(page.get_by_role("gridcell").first).to_have_text("9999")
    expect(page.locator("#state")).to_have_text(re.compile("^(Estimate|Exact)$"))
    assert page.locator("progress").evaluate("bar => bar.value") > before


def test_a_stopped_query_carries_on_to_exact(page, reference):
    page.get_by_label("Stop at").select_option("0.01")
    page.get_by_label("Small steps").check()
    run(page, BY_REGION)
    expect_state(page, "Estimate")
    with page.expect_request("**/query") as request:
        page.get_by_text("Carry on").click()
    assert request.value.post_data_json["resume"]
    expect_state(page, "Exact")
    assert float(page.get_by_role("gridcell").nth(1).inner_text()) == pytest.approx(reference(BY_REGION)[0][1])


def test_the_answer_is_charted_with_its_bounds(page):
    def pixels(colour):
        """How many of the chart's pixels are close to red, green, blue and opacity."""
        count = """(canvas, colour) => {
            const { data } = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
            const matches = (at) => colour.every((part, offset) => Math.abs(data[at + offset] - part) < 8);
            return data.filter((_, at) => at % 4 === 0 && matches(at)).length;
        }"""
        return page.locator("#chart canvas").evaluate(count, colour)

    bar, whisker, band = [143, 84, 0, 85], [28, 35, 48, 255], [0, 114, 178, 51]
    page.get_by_label("Stop at").select_option("0.05")
    page.get_by_label("Small steps").check()
    run(page, BY_REGION)
    expect_state(page, "Estimate")
    page.get_by_label("Chart", exact=True).check()
    expect(page.get_by_role("img", name="A chart of mean by region")).to_be_visible()
    eventually(lambda: pixels(bar) > 10_000 and pixels(whisker) > 10)

    run(page, "SELECT DATE '2026-01-01' + shop % 9 AS day, region, AVG(amount) AS mean FROM sales GROUP BY 1, 2")
    expect(page.locator("#chart-caption")).to_contain_text("northsouthwest")
    expect_state(page, "Estimate")
    wide = eventually(lambda: pixels(band))
    page.get_by_text("Carry on").click()
    expect_state(page, "Exact")
    eventually(lambda: pixels(band) < wide / 2)


def test_time_left_is_given_only_at_a_steady_pace(page):
    def left(*moments):
        moments = [{"ms": ms, "progress": read} for ms, read in [(0, None), *moments]]
        return page.evaluate("async (moments) => (await import('./pace.js')).msToExact(moments)", moments)

    steady = [(1000, 0.05), (2000, 0.1), (3000, 0.15)]
    assert left(*steady) == pytest.approx(17_000) and left(*steady, (3700, 0.15)) == pytest.approx(16_300)
    assert left(steady[0]) is left(*steady, (4000, 0.5)) is left(*steady, (9000, 0.15)) is None


def test_queries_are_saved_for_oneself_or_a_team(page, cluster):
    def become(name, *flags):
        # A link does not swap one user for another unasked.
        page.evaluate("sessionStorage.removeItem('token')")
        page.goto(f"{cluster.urls[0]}/#token={cluster.issue(name, *flags)}")
        expect(page.locator("#me")).to_have_text(name)

    saved = page.locator("#saved")
    become("ada", "--group", "pricing")
    page.get_by_label("Stop at").select_option("0.02")
    for name, team in [("<b>mine</b>/1", "Only me"), ("ours", "pricing")]:
        page.get_by_label("SQL").fill(f"SELECT '{team}'")
        page.get_by_role("button", name="Save", exact=True).click()
        page.get_by_label("Name").fill(name)
        page.get_by_label("Who sees it").select_option(label=team)
        page.get_by_text("Save query").click()
        expect(saved).to_contain_text(name)

    become("cy")
    expect(saved).to_have_text("None yet.")
    become("bo", "--group", "pricing")
    expect(saved.get_by_role("button")).to_have_text(["adaours"])
    saved.get_by_role("button").click()
    expect(page.get_by_label("SQL")).to_have_text("SELECT 'pricing'")
    expect(page.get_by_label("Stop at")).to_have_value("0.02")
    become("ada")
    page.get_by_label("Delete ours").click()
    page.get_by_text("Delete it").click()
    expect(saved).not_to_contain_text("ours")
