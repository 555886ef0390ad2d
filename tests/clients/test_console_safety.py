"""The console runs nothing twice, loses nothing unasked, and does not hide an outage."""

import re

import pytest
from conftest import BY_REGION, eventually
from playwright.sync_api import expect
from test_console import expect_state, run


@pytest.fixture
def update(cluster, table):
    cluster.sql(f"CREATE TABLE {table} AS SELECT 100 AS v")
    return f"UPDATE {table} SET v = v - 10"


def second_click(page):
    """The second half of a double click, however long ago the first was."""
    page.mouse.down(click_count=2)
    page.mouse.up(click_count=2)


def count_changes(page):
    """Returns a function that says how many changes the page has begun. Each asks for a nonce at once."""
    page.evaluate("""() => {
        const send = fetch;
        window.changes = 0;
        window.fetch = (path, options) => ((window.changes += path === 'v1/nonce'), send(path, options));
    }""")
    return lambda: page.evaluate("changes")


def sign_in(page, cluster, name, *flags):
    page.get_by_label("Your token").fill(cluster.issue(name, *flags))
    page.keyboard.press("Enter")
    expect(page.locator("#me")).to_have_text(name)
    expect(page.locator("#tables")).to_contain_text("sales")


@pytest.fixture
def analyst(page, cluster, table):
    """The page of a new user who has a group of their own."""
    page.get_by_text("Sign out").click()
    sign_in(page, cluster, table, "--group", f"{table}-team")
    return page


def save(page, name, sql, team=None):
    page.get_by_label("SQL").fill(sql)
    page.get_by_role("button", name="Save", exact=True).click()
    page.get_by_label("Name").fill(name)
    if team:
        page.get_by_label("Who sees it").select_option(label=team)
    page.get_by_text("Save query").click()


def test_a_double_click_on_run_makes_a_change_once(page, cluster, table, update):
    changes = count_changes(page)
    page.get_by_label("SQL").fill(update)
    page.locator("#run").click()
    expect_state(page, "Exact")
    expect(page.locator("#run")).to_be_enabled()
    second_click(page)
    assert changes() == 1
    assert cluster.sql(f"SELECT v FROM {table}") == [[90]]


def test_ctrl_enter_repeats_no_change_while_it_runs_or_while_the_keys_are_held(page, cluster, table, update):
    changes = count_changes(page)
    with cluster.paused("worker"):
        run(page, update)
        page.keyboard.down("Control")
        page.keyboard.down("Enter")
        assert changes() == 1
    expect_state(page, "Exact")
    page.keyboard.down("Enter")
    assert changes() == 1
    assert cluster.sql(f"SELECT v FROM {table}") == [[90]]


def test_ctrl_enter_runs_nothing_on_the_cluster_page(page, update):
    changes = count_changes(page)
    page.get_by_label("SQL").fill(update)
    page.get_by_role("button", name="Cluster").click()
    page.keyboard.press("Control+Enter")
    assert changes() == 0


@pytest.mark.parametrize("arrives", [True, False], ids=["late", "lost"])
def test_escape_while_the_reply_to_a_committed_change_is_on_its_way(page, cluster, table, update, arrives):
    held = []
    page.route("**/v1/query", lambda route: held.append(route))
    run(page, update)
    eventually(lambda: page.evaluate("null") or held)
    reply = held[0].fetch()
    assert cluster.sql(f"SELECT v FROM {table}") == [[90]]
    page.keyboard.press("Escape")
    expect_state(page, "Cancelling")
    if arrives:
        held[0].fulfill(response=reply)
        expect(page.get_by_role("gridcell")).to_have_text("updated 1 row")
    else:
        held[0].abort()
    expect_state(page, "Exact" if arrives else "Outcome unknown")


def test_saving_under_a_used_name_asks_first_and_keeps_the_query_shared(analyst, table):
    page, team = analyst, f"{table}-team"
    entry = page.locator("#saved button").first
    save(page, "margin", "SELECT 1", team)
    expect(entry).to_have_text(f"{team}margin")
    for answer, sql in [("Keep the old one", "SELECT 1"), ("Replace it", "SELECT 2")]:
        page.reload()
        expect(entry).to_have_attribute("title", "SELECT 1")
        save(page, "margin", "SELECT 2")
        expect(page.get_by_role("dialog")).to_contain_text(f"It will still be seen by {team}")
        page.get_by_text(answer).click()
        expect(entry).to_have_attribute("title", sql)
    expect(entry).to_have_text(f"{team}margin")


def test_a_double_click_deletes_one_saved_query(analyst):
    page, saved = analyst, analyst.locator("#saved")
    for name in ["first", "second"]:
        save(page, name, "SELECT 1")
        expect(saved).to_contain_text(name)
    page.get_by_label("Delete first").click()
    page.keyboard.press("Shift+Tab")
    page.keyboard.press("Enter")
    expect(saved).not_to_contain_text("first")
    second_click(page)
    save(page, "third", "SELECT 1")
    expect(saved).to_have_text("second×third×")


def test_signing_out_leaves_no_sql_in_the_browser(page, cluster):
    run(page, "SELECT 'secret'")
    expect(page.locator("#history")).to_contain_text("secret")
    page.get_by_text("Copy link").click()
    page.get_by_text("Sign out").click()
    sign_in(page, cluster, "next")
    assert "secret" not in page.content() + page.url + page.evaluate("JSON.stringify([localStorage, sessionStorage])")


@pytest.mark.parametrize("later", ["/#sql=SELECT+1", "/?again"], ids=["same_page", "new_page"])
def test_back_shows_no_link_that_was_opened_before_signing_out(page, cluster, later):
    link = f"{cluster.urls[0]}/#sql=SELECT+secret"
    page.goto(link)
    expect(page.get_by_label("SQL")).to_contain_text("secret")
    page.goto(cluster.urls[0] + later)
    expect(page.locator("#tables")).to_contain_text("sales")
    page.get_by_text("Sign out").click()
    sign_in(page, cluster, "next")
    page.go_back()
    expect(page).to_have_url(f"{cluster.urls[0]}/")
    expect(page.locator("#me")).to_have_text("next")
    assert "secret" not in page.content()
    page.goto(link)
    expect(page.get_by_label("SQL")).to_contain_text("secret")


def test_whoever_signs_in_after_a_token_has_expired_sees_no_sql_of_the_last_user(page, cluster):
    run(page, "SELECT 'secret'")
    expect(page.locator("#history")).to_contain_text("secret")
    page.evaluate("sessionStorage.setItem('token', 'expired')")
    page.locator("#show-query").click()
    sign_in(page, cluster, "later")
    assert "secret" not in page.content()


def test_the_cluster_page_shows_that_its_coordinator_is_paused(page, cluster):
    page.get_by_role("button", name="Cluster").click()
    summary = page.locator("#cluster-page")
    expect(summary).to_contain_text("Every segment has all its copies")
    with cluster.paused("coordinator-0"):
        expect(summary).to_contain_text("This coordinator does not answer")
        expect(summary.locator(".good")).to_have_count(0)
    expect(summary).to_contain_text("Every segment has all its copies")


def test_the_last_estimate_outlasts_a_long_pause_of_the_coordinator(page, cluster):
    # The first request delivers one estimate and then nothing, so the query cannot end before the pause.
    page.evaluate("""() => {
        const send = fetch;
        window.fetch = async (path, options) => {
            if (path !== 'v1/query') return send(path, options);
            window.fetch = send;
            const lines = (await (await send(path, options)).text()).trim().split('\\n');
            const estimate = new TextEncoder().encode(lines.find((line) => JSON.parse(line).rows.length) + '\\n');
            const start = (stream) => {
                window.deliver = () => stream.enqueue(estimate);
                options.signal.onabort = () => stream.error(options.signal.reason);
            };
            return new Response(new ReadableStream({ start }));
        };
    }""")
    page.get_by_label("Small steps").check()
    run(page, BY_REGION)
    eventually(lambda: page.evaluate("'deliver' in window"))
    with cluster.paused("coordinator-0"):
        page.evaluate("deliver()")
        expect_state(page, "Waiting for a machine")
        page.evaluate("() => { const now = Date.now; Date.now = () => now() + 120_000; }")
        expect_state(page, re.compile("Interrupted|Failed"))
        expect(page.locator(".interval").first).to_be_visible()
        expect(page.locator("#detail")).to_contain_text("not exact")
    page.get_by_text("Carry on").click()
    expect_state(page, "Exact")


def test_the_operators_cancel_works_though_a_status_arrives_during_the_click(page, cluster):
    with cluster.expecting_a_cancel():
        run(page, BY_REGION)
        page.get_by_role("button", name="Cluster").click()
        summary = page.locator("#cluster-page")
        expect(summary).to_contain_text("waiting")
        # With the next status held, nothing moves before the press.
        held = []
        page.route("**/v1/status", lambda route: held.append(route))
        eventually(lambda: page.evaluate("null") or held)
        summary.get_by_text("Cancel").hover()
        page.mouse.down()
        with page.expect_request("**/v1/status"):
            held[0].continue_()
        with page.expect_response(lambda reply: reply.request.method == "DELETE"):
            page.mouse.up()
        expect(page.locator("#toast")).to_contain_text("Cancelled")
