"""A reader prices a bid: she brings a list of 2,000 shops, and wants each one's mean beside it."""

import csv
import datetime
import json
import re
from collections.abc import Callable, Iterator
from pathlib import Path

import ballpark
import openpyxl
import pandas as pd
import pytest
from conftest import Cluster
from playwright.sync_api import Page, expect
from test_console import expect_state, run

Reference = Callable[[str], list[tuple]]

BID = [(shop, f"line {shop}") for shop in range(0, 20_000, 10)]
VALUES = f"(VALUES {', '.join(map(str, BID))}) b (shop, line)"
PRICES = "SELECT b.line, AVG(s.amount) AS mean FROM sales s JOIN {} ON b.shop = s.shop GROUP BY 1 ORDER BY 1"


@pytest.fixture
def reader(cluster: Cluster) -> Iterator[ballpark.Client]:
    client = ballpark.Client(cluster.urls, cluster.tokens["reader"])
    yield client
    client.query("DROP SCHEMA private CASCADE").exact()


def workbook(path: Path, **sheets: list[tuple]) -> Path:
    book = openpyxl.Workbook()
    for name, rows in sheets.items():
        sheet = book.create_sheet(name)
        for row in rows:
            sheet.append(row)
    book.save(path)
    return path


def require_estimated_and_right(query: ballpark.Query, truth: list[tuple]) -> None:
    *_, last = updates = list(query)
    assert any(update.rows and update.state == "running" for update in updates), updates[0].notice
    assert list(map(tuple, last.rows)) == [
        tuple(pytest.approx(cell, rel=1e-9) if isinstance(cell, float) else cell for cell in row) for row in truth
    ]


def test_a_join_to_a_data_frame_is_estimated(reader: ballpark.Client, reference: Reference) -> None:
    reader.load("private.bid", pd.DataFrame(BID, columns=["shop", "line"]))
    query = reader.query(PRICES.format("private.bid b"), max_step=0.1)
    require_estimated_and_right(query, reference(PRICES.format(VALUES)))


@pytest.mark.parametrize(
    "join",
    [
        pytest.param(f"sales s JOIN {VALUES} USING (shop)", id="long"),
        "(VALUES (1, 'a'), (NULL, 'b'), (2, NULL)) b (shop, line), sales s WHERE s.shop = b.shop AND amount > 60",
        "sales s LEFT JOIN (VALUES ('north', 1.5), ('east', 2)) b (region, line) ON s.region = b.region",
        """sales s JOIN (VALUES (1, 'north', 'a'), (1, 'west', 'b'), (2, 'south', 'c'), (3, NULL, 'd')) b (shop, region, line)
           ON s.shop % 5 = b.shop AND s.region = b.region AND s.amount > b.shop * 60""",
    ],
)
def test_a_join_to_values_is_estimated(reader: ballpark.Client, reference: Reference, join: str) -> None:
    sql = f"SELECT b.line, COUNT(*), SUM(s.amount) FROM {join} GROUP BY 1 ORDER BY 1"
    require_estimated_and_right(reader.query(sql, max_step=0.1), reference(sql))


@pytest.mark.parametrize(
    "join",
    [
        "sales s JOIN (VALUES (1, 'a'), (1, 'b')) b (shop, line) USING (shop)",
        "(VALUES (1, 'a'), (-1, 'b')) b (shop, line) LEFT JOIN sales s USING (shop)",
        "sales s LEFT JOIN (VALUES (1, 'a')) b (shop, line) ON s.shop = b.shop AND s.amount > 100",
    ],
)
def test_values_that_are_no_lookup_keep_all_their_rows(
    reader: ballpark.Client, reference: Reference, join: str
) -> None:
    sql = f"SELECT b.line, COUNT(*) FROM {join} GROUP BY 1 ORDER BY 1"
    assert list(map(tuple, reader.query(sql).exact().rows)) == reference(sql)


def test_a_workbook_keeps_its_values(cluster: Cluster, reader: ballpark.Client, tmp_path: Path) -> None:
    day = datetime.date(2026, 4, 1)
    rows = [
        ("zip", "day", "rate", "firm", "note"),
        ("01234", day, 1.234, True, 'a;"b"\nc'),
        (),
        ("99501", day, 0.1 + 0.2, False),
    ]
    path, token = workbook(tmp_path / "bid.xlsx", Terms=[("Net 30",)], Lanes=rows), cluster.tokens["reader"]
    assert "Terms, Lanes" in cluster.run("load", "private.bid", path, check=False, BALLPARK_TOKEN=token)
    cluster.run("load", "private.bid", path, "--sheet", "lanes", BALLPARK_TOKEN=token)
    loaded = reader.query("SELECT zip, day, rate::DOUBLE, firm, note FROM private.bid ORDER BY 1").exact().rows
    assert list(map(tuple, loaded)) == [rows[1], ("99501", day, 0.3, False, None)]


def test_an_estimate_as_csv_has_every_group(cluster: Cluster) -> None:
    sql = "SELECT shop // 10, AVG(amount) FROM sales GROUP BY 1"
    query = ("query", sql, "--until", "5%", "--seed", "1", "--max-step", "5%")
    assert json.loads(cluster.run(*query).splitlines()[-1])["state"] == "stopped"
    assert len(cluster.run(*query, "--format", "csv").splitlines()) == 1 + 2000


def test_a_share_of_the_groups_in_some_columns_is_enough(cluster: Cluster, reader: ballpark.Client) -> None:
    """One group's mean, and every group's gap, is too near 0 for a sample to come within 2%."""
    sql = """SELECT shop % 20, AVG(amount - 100 * (shop % 20 // 19)) AS mean, AVG(amount - 100) AS gap
             FROM sales GROUP BY 1"""
    query = reader.query(sql, seed=1, max_step=0.1)
    rules = [{"share": 0.9}, {"columns": "mean"}, {"share": 0.9, "columns": ["mean"]}]
    assert [query.until(0.02, **rule).state for rule in rules] == ["exact", "exact", "stopped"]
    flags = ("--until", "2%", "--share", "90%", "--columns", "mean", "--seed", "1", "--max-step", "10%")
    assert json.loads(cluster.run("query", sql, *flags).splitlines()[-1])["state"] == "stopped"


def test_the_console_uploads_a_workbook_and_exports_every_line(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    rows = [("Bid of 2027",), ("shop", "line"), *BID]
    page.get_by_text("Upload a private table").click()
    page.get_by_label("File", exact=True).set_input_files(workbook(tmp_path / "Acme bid.xlsx", Lanes=rows))
    page.get_by_label("Skip lines").fill("1")
    send = page.get_by_role("button", name="Upload", exact=True)
    try:
        for outcome in ("private.acme_bid has 2,000 rows.", "already exists"):
            send.click()
            expect(page.locator("#upload-outcome")).to_contain_text(outcome)
        page.get_by_role("button", name="Close").click()
        expect(page.locator("#tables")).to_contain_text("private.acme_bid")
        page.get_by_label("Stop at").select_option("0.05")
        page.get_by_label("Groups that must be that close").select_option("0.95")
        run(page, PRICES.format("private.acme_bid b"))
        expect_state(page, re.compile("^(Estimate|Exact)$"))
        with page.expect_download() as download:
            page.get_by_text("Export CSV").click()
        lines = [row["line"] for row in csv.DictReader(download.value.path().read_text().splitlines())]
        assert lines == sorted(line for _, line in BID)
    finally:
        cluster.sql("DROP SCHEMA private CASCADE")
