"""What an operator watches and renews."""

import json
import re
import shutil
import ssl
from pathlib import Path

import pytest
from conftest import Cluster, eventually


def test_status_and_the_metrics_tell_each_nodes_resources_and_the_catalogs_size(cluster: Cluster) -> None:
    def with_every_node() -> dict | None:
        status = json.loads(cluster.get("/v1/status"))
        usages = [node["usage"] for node in status["workers"] + status["coordinators"]]
        return status if status["catalog_size"] and all(it and it["disk"] for it in usages) else None

    status, disk = eventually(with_every_node), shutil.disk_usage(cluster.folder)
    assert status["catalog_size"]["bytes"] > 0
    for node in status["workers"] + status["coordinators"]:
        usage = node["usage"]
        assert 0 < usage["memory_bytes"] <= usage["memory_capacity_bytes"]
        assert 0 < usage["disk"]["free_bytes"] < usage["disk"]["total_bytes"] <= disk.total
        series = rf'ballpark_node_cpu_seconds_total{{node="{node["name"]}".*}} (\S+)'
        later = eventually(lambda series=series: re.search(series, cluster.get("/metrics")))
        assert 0 < usage["cpu_seconds"] <= float(later[1])
    assert "disk free" in cluster.run("status")


def test_a_renewed_certificate_is_shown_once_its_key_matches(tmp_path: Path) -> None:
    cluster, shown = Cluster(tmp_path / "cluster"), tmp_path / "shown"
    cluster.environment = {}
    for name in ("shown", "renewed"):
        cluster.run("credentials", "--dir", tmp_path / name)
    first, second = (ssl.PEM_cert_to_DER_cert((tmp_path / it / "node.pem").read_text()) for it in ("shown", "renewed"))
    flags = [f"--coordinator-flag=--tls-{flag}" for flag in (f"certificate={shown}/node.pem", f"key={shown}/node.key")]
    cluster.manage("up", "--workers", "1", *flags)

    def certificate() -> bytes:
        return ssl.PEM_cert_to_DER_cert(ssl.get_server_certificate(("127.0.0.1", cluster.port)))

    try:
        assert certificate() == first
        (shown / "node.pem").write_text("half written")
        assert certificate() == first
        shutil.copy(tmp_path / "renewed/node.pem", shown)
        assert certificate() == first
        shutil.copy(tmp_path / "renewed/node.key", shown)
        assert certificate() == second
    finally:
        cluster.manage("down")


@pytest.mark.parametrize(
    ("sql", "step"),
    [
        ("SELECT shop, SUM(amount) AS profiled FROM sales GROUP BY shop", "reading sales"),
        (
            "SELECT MAX(r) FROM (SELECT RANK() OVER (PARTITION BY shop ORDER BY id) AS r FROM sales)",
            "the exact-only plan",
        ),
    ],
)
def test_explain_analyze_and_the_history_tell_what_each_step_cost(cluster: Cluster, sql: str, step: str) -> None:
    lines = "\n".join(line for (line,) in cluster.sql(f"EXPLAIN ANALYZE {sql}"))
    costs = "cpu_ms, waiting_ms, memory_bytes, slowest_node, steps"
    recorded = f"SELECT {costs} FROM query_history WHERE statement = 'EXPLAIN ANALYZE {sql}' AND outcome = 'exact'"
    ((cpu, waiting, memory, slowest, steps),) = eventually(lambda: cluster.sql(recorded))
    assert (cpu > 0, waiting >= 0, memory >= (100_000 if "shop, SUM" in sql else 0)) == (True, True, True)
    assert steps in lines
    assert steps.startswith(f"cost of {step}: ")
    assert f"the slowest, {slowest}, took" in steps


def test_a_history_from_before_the_costs_were_recorded_is_given_their_columns(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    cluster.manage("up", "--workers", "1")
    texts = ["user_name", "client", "coordinator", "action", "statement", "query_id", "outcome", "error"]
    numbers = ["elapsed_ms", "usable_ms", "rows_read", "bytes_moved"]
    columns = ["began TIMESTAMP", *(f"{it} VARCHAR" for it in texts), *(f"{it} BIGINT" for it in numbers)]
    try:
        cluster.sql(f"CREATE TABLE query_history ({', '.join(columns)})")
        cluster.sql("INSERT INTO query_history (user_name) VALUES ('earlier')")
        eventually(lambda: len(cluster.sql("SELECT * FROM query_history")[0]) > len(columns))
        assert cluster.sql("SELECT cpu_ms FROM query_history WHERE user_name = 'earlier'") == [[None]]
        eventually(lambda: cluster.sql("SELECT 1 FROM query_history WHERE cpu_ms IS NOT NULL"))
    finally:
        cluster.manage("down")
