"""What the console keeps, lists and points to while an analyst works."""

from conftest import BY_REGION, Cluster
from playwright.sync_api import Page, expect
from test_console import expect_state, run


def test_views_are_listed(page: Page, table: str) -> None:
    run(page, f"CREATE VIEW {table} AS SELECT 1 AS x")
    expect(page.locator("#tables")).to_contain_text(table)


def test_the_draft_outlasts_a_reload_but_not_a_sign_out(page: Page) -> None:
    page.get_by_label("SQL").fill("SELECT 'half writ")
    page.reload()
    expect(page.get_by_label("SQL")).to_have_text("SELECT 'half writ")
    page.get_by_text("Sign out").click()
    expect(page.get_by_label("Your token")).to_be_visible()
    assert "half writ" not in page.evaluate("JSON.stringify(sessionStorage)")


def stop_early(page: Page, sql: str) -> None:
    page.get_by_label("Stop at").select_option("0.05")
    page.get_by_label("Small steps").check()
    run(page, sql)
    expect_state(page, "Estimate")


def test_a_stopped_query_outlasts_a_reload_and_carries_on(page: Page, means: list[tuple[str, float]]) -> None:
    stop_early(page, BY_REGION)
    cells = page.get_by_role("gridcell").all_text_contents()
    for _ in range(2):
        page.reload()
        expect_state(page, "Estimate")
        expect(page.get_by_role("gridcell")).to_have_text(cells)
    expect(page.get_by_label("Stop at")).to_have_value("0.05")
    with page.expect_request("**/v1/query") as request:
        page.get_by_text("Carry on").click()
    assert request.value.post_data_json["resume"]
    expect_state(page, "Exact")
    assert float(page.get_by_role("gridcell").nth(1).inner_text()) == means[0][1]
    page.reload()
    expect(page.locator("#tables")).to_contain_text("sales")
    expect(page.locator("#results")).to_be_hidden()


def test_a_stopped_query_does_not_outlast_a_sign_out(page: Page) -> None:
    stop_early(page, BY_REGION)
    page.reload()
    expect_state(page, "Estimate")
    page.get_by_text("Sign out").click()
    expect(page.get_by_label("Your token")).to_be_visible()
    assert "north" not in page.evaluate("JSON.stringify(sessionStorage)")


def test_an_estimate_too_large_for_the_storage_keeps_its_first_rows(page: Page) -> None:
    stop_early(page, "SELECT shop % 1000, repeat('a', 4000), repeat('b', 4000), AVG(amount) FROM sales GROUP BY 1")
    page.reload()
    expect(page.locator("#detail")).to_contain_text("500 of 1,000 groups")


def test_a_provisional_column_is_marked_until_it_is_exact(page: Page) -> None:
    page.get_by_label("Columns that must be that close").fill("mean")
    stop_early(page, "SELECT MAX('no. ' || id) AS last, region, AVG(amount) AS mean FROM sales GROUP BY region")
    expect(page.get_by_role("columnheader")).to_have_text(["last (so far)", "region", "mean"])
    page.get_by_label("Stop at").select_option("")
    with page.expect_request("**/v1/query") as request:
        page.get_by_text("Focus on this row").click()
    assert request.value.post_data_json["focus"]["column"] == "region"
    expect_state(page, "Exact")
    expect(page.get_by_role("columnheader")).to_have_text(["last", "region", "mean"])
    expect(page.locator("#notice")).to_be_hidden()


def test_the_place_of_an_error_is_selected(page: Page) -> None:
    run(page, "\n SELECT region,\n  AVG(amuont) FROM sales GROUP BY 1")
    expect_state(page, "Failed")
    page.keyboard.insert_text("amount")
    expect(page.get_by_label("SQL")).to_contain_text("AVG(amount) FROM")


def test_a_focus_can_be_cleared(page: Page) -> None:
    page.get_by_label("Stop at").select_option("0.05")
    page.get_by_label("Small steps").check()
    run(page, BY_REGION)
    expect_state(page, "Estimate")
    with page.expect_request("**/v1/query"):
        page.get_by_text("Focus on this row").click()
    expect(page.get_by_text("Clear the focus")).to_be_visible()
    expect(page.locator("#carry-on")).to_be_visible()
    with page.expect_request("**/v1/query") as request:
        page.get_by_text("Clear the focus").click()
    assert "focus" not in request.value.post_data_json
    expect(page.locator("#detail")).to_contain_text("largest groups")


def test_the_chart_is_of_the_measure_and_the_export_of_what_is_shown(page: Page) -> None:
    run(page, "SELECT * FROM (VALUES ('a', 1, 10), ('a', 2, 20), ('b', 1, 30)) t (lane, week, cost)")
    expect_state(page, "Exact")
    page.get_by_label("Chart", exact=True).check()
    expect(page.locator("#chart-caption")).to_contain_text("cost by lane, week")
    page.get_by_label("Find a row").fill("b")
    with page.expect_download() as download:
        page.get_by_text("Export CSV").click()
    assert download.value.suggested_filename == "ballpark-exact-1-of-3-rows.csv"
    assert download.value.path().read_text().splitlines()[1:] == ['"b",1,30']


def test_a_token_in_curly_quotes_signs_in(page: Page, cluster: Cluster) -> None:
    page.get_by_text("Sign out").click()
    page.get_by_label("Your token").fill(f"“{cluster.tokens['reader']}”")
    page.keyboard.press("Enter")
    expect(page.locator("#me")).to_have_text("reader")


def test_JB03_a_stop_at_a_width_or_a_sign_says_so(page: Page) -> None:
    page.get_by_label("A width that is close enough").fill("50")
    stop_early(page, BY_REGION)
    expect(page.locator("#detail")).to_contain_text("within ±5% or within ±50")


def test_JB04_each_group_that_is_sought_stays_in_the_answer(page: Page) -> None:
    stop_early(page, "SELECT id % 2 AS half, shop, AVG(amount) AS mean FROM sales GROUP BY 1, 2")
    asked = []
    page.route("**/v1/query", lambda route: (asked.append(route.request.post_data_json["focus"]), route.abort()))
    for shop in ["-1", "-2"]:
        page.get_by_placeholder("Find a row").fill(shop)
        page.get_by_text(f"Read on for shop {shop}").click()
        expect(page.locator("#cancel")).to_be_disabled()
    assert asked[-1] == {"column": "shop", "values": ["-1", "-2"]}


def test_JB06_the_banner_says_that_a_sort_has_widened_the_rows(page: Page) -> None:
    stop_early(page, BY_REGION)
    page.get_by_role("columnheader").last.click()
    expect(page.locator("#detail")).to_contain_text("has widened the rows")


def test_JB07_the_outcome_of_a_change_is_shown_in_place_of_a_chart(page: Page, table: str) -> None:
    run(page, BY_REGION)
    page.locator("#as-chart").check()
    expect_state(page, "Exact")
    run(page, f"CREATE VIEW {table} AS SELECT 1 AS x")
    expect(page.get_by_role("gridcell")).to_have_text([f"created {table}"])
