"""deploy/monitoring, in a real Prometheus that scrapes a real cluster. `make test-monitoring` runs it."""

import json
import math
import shutil
import subprocess
import urllib.request
from contextlib import suppress
from urllib.parse import urlencode

import pytest
from conftest import BY_REGION, ROOT, eventually, free_port

FILES = ROOT / "deploy/monitoring"


@pytest.fixture(scope="module")
def prometheus(cluster, tmp_path_factory):
    folder, port = shutil.copytree(FILES, tmp_path_factory.mktemp("prometheus") / "it"), free_port()
    (folder / "token").write_text(cluster.issue("prometheus"))
    targets = ", ".join(json.dumps(url.removeprefix("http://")) for url in cluster.urls)
    settings = (
        (FILES / "prometheus.yml").read_text().replace('"127.0.0.1:7700"', targets).replace("15s", "2s")
    )
    (folder / "prometheus.yml").write_text(f"{settings}global: {{evaluation_interval: 1s}}\n")

    def ask(path, **fields):
        with (
            suppress(OSError),
            urllib.request.urlopen(f"http://127.0.0.1:{port}/api/v1/{path}?{urlencode(fields)}") as reply,
        ):
            return json.load(reply)["data"]

    flags = [
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        f"--web.listen-address=127.0.0.1:{port}",
    ]
    with subprocess.Popen(["prometheus", *flags], cwd=folder) as process:
        try:
            eventually(lambda: ask("rules"))
            yield ask
        finally:
            process.kill()


def test_every_line_of_the_dashboard_has_a_value(cluster, prometheus, tmp_path):
    (tmp_path / "one.csv").write_text("n\n1\n")
    panels = json.loads((FILES / "grafana.json").read_text())["panels"]
    empty = {
        target["expr"].replace("$__rate_interval", "1m") for panel in panels for target in panel["targets"]
    }

    def all_have_values():
        cluster.run("query", BY_REGION)
        cluster.run("query", "SELEKT", check=False)
        cluster.run("load", "scraped", tmp_path / "one.csv")
        for expression in list(empty):
            if any(
                math.isfinite(float(line["value"][1]))
                for line in prometheus("query", query=expression)["result"]
            ):
                empty.remove(expression)
        return not empty

    eventually(all_have_values)


def test_alerts_are_raised_by_what_they_name_and_end_with_it(cluster, prometheus):
    def raised():
        return {alert["labels"]["alertname"] for alert in prometheus("alerts")["alerts"]}

    for nodes, alerts in [
        ("worker-0", {"BallparkWorkersDown", "BallparkRepairStalled"}),
        ("worker", {"BallparkWorkersDown", "BallparkDataUnreachable"}),
        ("coordinator", {"BallparkCoordinatorDown", "BallparkNoCoordinator"}),
    ]:
        eventually(lambda: not raised())
        with cluster.paused(nodes):
            eventually(lambda: raised() == alerts)
    (group,) = prometheus("rules")["groups"]
    assert {rule["health"] for rule in group["rules"]} == {"ok"}
