"""deploy/monitoring, in a real Prometheus that scrapes a real cluster. `make test-monitoring` runs it."""

import json
import math
import shutil
import subprocess
import urllib.request
from contextlib import contextmanager, suppress
from urllib.parse import urlencode

import pytest
from conftest import BY_REGION, ROOT, Cluster, eventually, free_port

FILES = ROOT / "deploy/monitoring"


@contextmanager
def scraping(cluster, folder, authority=None):
    """With an authority the file is as it is shipped. Without, it is changed as its comment says."""
    folder, port = shutil.copytree(FILES, folder / "it"), free_port()
    (folder / "token").write_text(cluster.issue("prometheus"))
    targets = ", ".join(json.dumps(url.replace("http://127.0.0.1", "localhost")) for url in cluster.urls)
    settings = (
        (FILES / "prometheus.yml").read_text().replace('"localhost:7700"', targets).replace("15s", "2s")
    )
    if authority:
        shutil.copy(authority, folder)
    else:
        settings = settings.replace("scheme: https", "scheme: http").replace("ca_file: authority.pem", "")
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


@pytest.fixture(scope="module")
def prometheus(cluster, tmp_path_factory):
    with scraping(cluster, tmp_path_factory.mktemp("prometheus")) as ask:
        yield ask


def test_a_coordinator_that_uses_tls_is_scraped(tmp_path):
    cluster, keys = Cluster(tmp_path / "cluster"), tmp_path / "cluster/credentials"
    flags = [f"--coordinator-flag=--tls-{flag}" for flag in (f"certificate={keys}/node.pem", f"key={keys}/node.key")]
    cluster.manage("up", "--workers", "2", "--zones", "2", *flags)
    try:
        with scraping(cluster, tmp_path, keys / "authority.pem") as ask:
            eventually(lambda: ask("query", query='ballpark_node_memory_bytes{zone="zone-1"} > 0')["result"])
    finally:
        cluster.manage("down")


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
        # These depend on what else the machine has to do.
        of_the_machine = {"BallparkDiskNearlyFull", "BallparkMemoryNearlyFull", "BallparkCpuSaturated"}
        return {alert["labels"]["alertname"] for alert in prometheus("alerts")["alerts"]} - of_the_machine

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
