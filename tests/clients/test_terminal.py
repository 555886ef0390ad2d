import csv
import itertools
import json
import re
import subprocess
import urllib.request
from contextlib import ExitStack

import ballpark
import pexpect
import psutil
import pyte
import pytest
from conftest import BINARY, BY_REGION, KINDS, LOPSIDED, eventually, require_estimate


class Terminal:
    """The binary on a terminal of 80 columns and 24 lines, whose screen can be read."""

    def __init__(self, cluster, home, *arguments):
        environment = {**cluster.environment, "HOME": str(home), "TERM": "xterm"}
        self.program = pexpect.spawn(str(BINARY), list(arguments), env=environment, dimensions=(24, 80))
        self.screen = pyte.Screen(80, 24)
        self.screen.write_process_input = self.program.send
        self.stream = pyte.ByteStream(self.screen)

    def shows(self, pattern):
        def matches():
            try:
                self.stream.feed(self.program.read_nonblocking(1 << 20, timeout=0))
            except (pexpect.TIMEOUT, pexpect.EOF):
                pass
            text = "\n".join(line.rstrip() for line in self.screen.display).rstrip()
            return re.search(pattern, text) and text

        return eventually(matches)


def test_each_frame_replaces_the_last(cluster, tmp_path):
    terminal = Terminal(cluster, tmp_path, "query", BY_REGION, "--until", "0.2%", "--max-step", "0.01")
    screen = terminal.shows(r"estimate · largest groups within ±0\.[012]\d%")
    assert screen.count("region") == 1 and re.search(r"north +(99|100)\.\d\d ± 0\.[12]\d", screen)
    assert re.search(r"sales ━+─+ +\d+\.\d%", screen)


def test_a_query_stops_once_each_sign_is_known(cluster, tmp_path):
    Terminal(cluster, tmp_path, "query", BY_REGION, "--until", "sign", "--max-step", "0.01").shows("estimate · largest")


def test_data_cannot_steer_the_terminal(cluster, tmp_path):
    assert r"\u{1b}[2J" in Terminal(cluster, tmp_path, "query", "SELECT label FROM kinds").shows(
        "exact · 3 rows"
    )


def test_the_shell_cancels_and_remembers(cluster, tmp_path):
    shell = Terminal(cluster, tmp_path, "query")
    with cluster.expecting_a_cancel():
        shell.shows("ballpark>$")
        shell.program.send("SELECT COUNT(*) + 1\r")
        shell.shows("->$")
        shell.program.send("FROM sales WHERE amount > 0;\r")
        shell.shows("waiting · no copy")
        shell.program.sendintr()
        shell.shows("cancelled.*\nballpark>$")
    shell.program.sendeof()

    again = Terminal(cluster, tmp_path, "query")
    again.shows("ballpark>$")
    again.program.send("\x1b[A\r")
    again.shows(r"2000001[\s\S]*exact")


def test_a_log_shows_the_table_converging(cluster):
    command = [BINARY, "query", BY_REGION, "--format", "table", "--max-step", "0.01"]
    done = subprocess.run(command, env=cluster.environment, capture_output=True, text=True)
    errors = [float(error) for error in re.findall(r"within ±([\d.]+)%", done.stderr)]
    assert len(errors) >= 3 and errors[0] > 3 * errors[2] and done.stdout.count("region") == 1


def test_pipes_get_plain_text(cluster, reference):
    states = [json.loads(line)["state"] for line in cluster.run("query", BY_REGION).splitlines()]
    assert states[0] == "running" and states[-1] == "exact"
    text = cluster.run("query", BY_REGION, "--format", "csv", "--until", "1%", "--max-step", "0.1")
    names, *rows = csv.reader(text.splitlines())
    assert names == ["region", "mean", "mean_low", "mean_high"]
    require_estimate([(region, *map(float, numbers)) for region, *numbers in rows], reference)
    assert cluster.run("query", "--format", "csv", input="SELECT 1 AS a; SELECT\n';' AS b") == "a\n1\nb\n;\n"
    assert "did you mean" in cluster.run("query", KINDS.replace("*", "lable"), check=False).lower()


def test_a_flag_or_a_command_says_how_many_groups_must_be_close(cluster):
    ask = ["query", "--format", "csv", "--until", "1%"]

    def is_exact(text):
        return all(row["mean_low"] == row["mean_high"] for row in csv.DictReader(text.splitlines()))

    assert not is_exact(cluster.run(*ask, "--largest", "1", LOPSIDED))
    assert is_exact(cluster.run(*ask, "--largest", "1", input=f"\\largest all\n{LOPSIDED}"))


def test_several_files_are_one_load(cluster, tmp_path):
    good, bad = tmp_path / "good.csv", tmp_path / "bad.csv"
    good.write_text("code,price\n007,1.10\n")
    bad.write_text("code,price\n008,2.20\n009,cheap\n")
    cluster.run("query", "CREATE TABLE codes (code VARCHAR, price DECIMAL(6, 2))")
    assert re.search(r"bad\.csv.*(row|line) \d", cluster.run("load", "codes", good, bad, check=False))
    cluster.run("load", "codes", good, good)
    assert (
        cluster.run("query", "SELECT * FROM codes", "--format", "csv") == "code,price\n007,1.10\n007,1.10\n"
    )


def test_a_query_outlives_its_coordinator(cluster, means):
    with ExitStack() as later:
        with cluster.paused("worker"):
            program = subprocess.Popen(
                [BINARY, "query", BY_REGION], env=cluster.environment, stdout=subprocess.PIPE
            )
            first = json.loads(program.stdout.readline())
            later.enter_context(cluster.paused(cluster.coordinator_of(first["query_id"])))
        last = json.loads(program.stdout.readlines()[-1])
    assert last["query_id"] == first["query_id"] and list(map(tuple, last["rows"])) == means
    eventually(lambda: not cluster.queries())


def test_a_query_leaves_a_coordinator_that_is_cut_off(cluster, means):
    with cluster.paused("worker"):
        program = subprocess.Popen(
            [BINARY, "query", BY_REGION], env=cluster.environment, stdout=subprocess.PIPE
        )
        first = json.loads(program.stdout.readline())
        cluster.seem_cut_off(first["query_id"])
        eventually(lambda: len(cluster.coordinators_of(first["query_id"])) == 2)
    assert list(map(tuple, json.loads(program.stdout.readlines()[-1])["rows"])) == means


@pytest.mark.parametrize(
    "change, code, advice",
    [("DELETE FROM {} WHERE id = 5", "cut_off", "nothing was changed"), ("DELETE FROM {}", "outcome_unknown", "look before")],
)
def test_a_change_does_not_wait_on_a_coordinator_that_is_cut_off(cluster, table, change, code, advice):
    """The second needs no worker until it has committed."""
    cluster.sql(f"CREATE TABLE {table} AS SELECT id FROM sales WHERE id < 10")
    body = json.dumps({"sql": change.format(table)}).encode()
    request = urllib.request.Request(f"{cluster.urls[0]}/v1/query", body, {"Authorization": f"Bearer {cluster.token}"})
    with cluster.paused("worker"), cluster.paused("coordinator-1"), urllib.request.urlopen(request) as reply:
        *_, last = map(json.loads, itertools.islice(reply, 40))
    assert last["error"]["code"] == code and last["error"]["transient"]
    assert "cut off" in last["error"]["message"] and advice in last["error"]["message"]
    assert code != "cut_off" or cluster.sql(f"SELECT COUNT(*) FROM {table}") == [[10]]


def test_a_load_lands_once_though_its_coordinator_falls_silent(cluster):
    def uploading_to():
        """The one to which it has two connections: the load's, and that of the checks on its health."""
        urls = [f"http://127.0.0.1:{link.raddr.port}" for link in program.net_connections() if link.raddr]
        return [f"coordinator-{at}" for at, url in enumerate(cluster.urls) if urls.count(url) > 1]

    with ExitStack() as later:
        with cluster.paused("worker"):
            program = psutil.Popen(
                [BINARY, "load", "again", cluster.folder.parent / "sales.parquet"], env=cluster.environment
            )
            later.enter_context(cluster.paused(eventually(uploading_to)[0]))
        assert program.wait() == 0
    assert cluster.run("query", "SELECT COUNT(*) AS n FROM again", "--format", "csv") == "n\n2000000\n"


def test_tables_are_made_though_most_urls_lead_nowhere(cluster):
    urls = [f"http://127.0.0.{host}:{cluster.port}" for host in range(1, 41)]
    cluster.run("query", "CREATE TABLE made (n INTEGER)", BALLPARK_URL=",".join(urls))
    ballpark.Client(urls, cluster.token).query("/* once */ DROP TABLE made").exact()


def test_a_reply_that_comes_before_the_upload_ends_is_heard(cluster):
    files = [cluster.folder.parent / "sales.parquet"] * 50
    assert "nowhere" in cluster.run("load", "early", *files, "--shard-key", "nowhere", check=False)
    cluster.run("load", "early", files[0], "--load-id", "one")
    assert "used before" in cluster.run("load", "early", *files, "--load-id", "one", check=False)


def test_the_shell_completes_tables_and_columns(cluster, tmp_path):
    shell = Terminal(cluster, tmp_path, "query")
    shell.shows("ballpark>$")

    def completes():
        shell.program.send("\x15SELECT COUNT(*) FROM kin\t WHERE lab\t = '' AND")
        return "FROM kinds WHERE label" in shell.shows("AND$")

    eventually(completes)
    shell.program.send(" s\t\t")
    # `shop` begins so too, but it is another table's.
    shell.shows("AND small$")
