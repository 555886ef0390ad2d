"""A chart has every row, or else the largest series, with the rest named and within reach."""

import pytest
from playwright.sync_api import expect
from test_console import expect_state, run
from test_console_claims import stop_early

MONTH = "make_date(2026, (id % 12 + 1)::INT, 1)"
# How many separate things stand on the chart's floor.
COUNT_BARS = """(canvas) => {
    const floor = canvas.parentNode.querySelector('.u-over');
    const [left, y] = [floor.offsetLeft, floor.offsetTop + floor.offsetHeight - 4];
    const { data } = canvas.getContext('2d').getImageData(left, y, floor.offsetWidth, 1);
    const pixel = (at) => `${data.slice(4 * at, 4 * at + 4)}`;
    const pixels = Array.from({ length: floor.offsetWidth }, (_, at) => at);
    return pixels.filter((at) => data[4 * at + 3] > 0 && pixel(at) !== pixel(at - 1)).length;
}"""


def chart(page, sql):
    run(page, sql)
    expect_state(page, "Exact")
    page.get_by_label("Chart", exact=True).check()
    expect(page.locator("#chart canvas")).to_be_visible()


def by_lanes(lanes, month=MONTH):
    """The last lane is the largest."""
    return f"SELECT {month} AS month, id // 12 AS lane, SUM(id + 100) AS total FROM sales WHERE id < {12 * lanes} GROUP BY 1, 2 ORDER BY 1, 2"


def legend(page):
    return page.locator("#chart-caption i").evaluate_all("(keys) => keys.map((it) => it.parentNode.textContent)")


def names(numbers):
    return [str(number) for number in numbers]


def pointed(page, share):
    """What the chart says of the bar that is so far along its axis."""
    area = page.locator("#chart .u-over")
    area.hover(position={"x": share * (area.bounding_box()["width"] - 2) + 1, "y": 50})
    return page.locator("#chart-pointed")


def test_ten_lanes_are_ten_lines(page):
    chart(page, by_lanes(10))
    assert legend(page) == names(range(10))
    expect(page.get_by_role("button", name="Next")).to_be_hidden()


def test_of_many_lines_the_largest_are_drawn_and_the_rest_are_within_reach(page):
    chart(page, by_lanes(25))
    assert legend(page) == names(range(5, 25))
    expect(page.locator("#chart-rest")).to_have_text("1 to 20 of 25 lines, largest first. Not drawn: 4; 3; 2; 1; 0")
    page.get_by_role("button", name="Next").click()
    assert legend(page) == names(range(5))
    expect(page.get_by_role("button", name="Next")).to_be_disabled()


def test_lines_that_are_picked_by_their_estimates_get_an_allowance(page):
    stop_early(
        page, "SELECT DATE '2026-01-01' + (id % 2)::INT AS day, shop % 25 AS lane, AVG(amount) FROM sales GROUP BY 1, 2"
    )
    page.get_by_label("Chart", exact=True).check()
    expect(page.locator("#chart-caption")).to_contain_text("the bounds are wider")


@pytest.mark.parametrize("spelling", ["%Y-%m", "%b"])
def test_a_text_month_by_fifteen_kinds_has_them_all(page, spelling):
    chart(page, by_lanes(15, f"strftime({MONTH}, '{spelling}')"))
    assert legend(page) == names(range(15))
    expect(page.locator("#chart-rest")).to_be_empty()
    if spelling == "%b":
        assert page.locator("#chart canvas").evaluate(COUNT_BARS) >= 180
        expect(pointed(page, 1)).to_have_text("Sep, 14: 276")


def test_every_row_has_a_bar_and_pointing_names_it(page):
    chart(page, "SELECT 'lane ' || id AS lane, id + 100 AS total FROM sales WHERE id < 180 ORDER BY id")
    assert page.locator("#chart canvas").evaluate(COUNT_BARS) >= 180
    expect(pointed(page, 1)).to_have_text("lane 179: 279")


def test_more_bars_than_a_page_holds_are_on_the_next(page):
    chart(page, "SELECT id, 7 AS total FROM sales WHERE id < 20003 ORDER BY id")
    expect(page.locator("#chart-rest")).to_have_text("1 to 20,000 of 20,003 rows")
    page.get_by_role("button", name="Next").click()
    expect(pointed(page, 1)).to_have_text("20002: 7")


@pytest.mark.parametrize(("total", "lane"), [("amount", "lane_id"), ("id + 100", "lane_id"), ("id + 100", "lane")])
def test_the_total_is_charted_though_a_key_comes_after_it(page, total, lane):
    chart(page, f"SELECT {MONTH} AS month, {total} AS total, id // 12 AS {lane} FROM sales WHERE id < 36")
    assert page.locator("#chart-caption b").text_content() == f"total by month, {lane}"
    page.get_by_label("Draw").select_option(label=lane)
    expect(page.locator("#chart-caption b")).to_contain_text(f"{lane} by month")
