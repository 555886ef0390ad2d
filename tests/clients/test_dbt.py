"""The real dbt, with its adapter for PostgreSQL and a loader's token."""

import json
import os
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import ROOT, Cluster

Reference = Callable[[str], list[tuple]]

INCREMENTAL = """{{{{ config(materialized='incremental', unique_key='shop', incremental_strategy='{}') }}}}
select shop, count(*) * {{{{ var('run') }}}} as n from {{{{ ref('regional') }}}}
where shop between {{{{ var('run') }}}} and {{{{ var('run') }}}} + 1 group by 1"""
PROJECT = {
    "dbt_project.yml": "{name: shops, version: '1.0', profile: shops, flags: {send_anonymous_usage_stats: false}}",
    "seeds/regions.csv": "region,manager,uplift,since,open\nnorth,Ada,1.25,2026-01-01,true\nsouth,Bo,0.5,2026-02-01,false\n",
    "models/regional.sql": """select s.shop, s.amount, r.manager from {{ source('raw', 'sales') }} s
                              join {{ ref('regions') }} r on r.region = s.region""",
    "models/managers.sql": """{{ config(materialized='table') }}
                              select manager, sum(amount) as amount from {{ ref('regional') }} group by 1""",
    "models/merged.sql": INCREMENTAL.format("merge"),
    "models/replaced.sql": INCREMENTAL.format("delete+insert"),
    "models/schema.yml": """
version: 2
sources: [{name: raw, schema: public, tables: [{name: sales}]}]
models:
  - name: managers
    columns:
      - name: manager
        data_tests:
          - unique
          - not_null
          - accepted_values: {arguments: {values: [Ada, "{{ var('second', 'Bo') }}"]}}
          - relationships: {arguments: {to: "ref('regions')", field: manager}}
""",
}


class Project:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.folder, self.options = folder, "-c ballpark.autocommit=on"
        target = {"type": "postgres", "host": "127.0.0.1", "port": cluster.port, "user": "dbt", "threads": 4}
        target |= {"password": cluster.tokens["loader"], "dbname": "ballpark", "schema": "marts"}
        profiles = json.dumps({"shops": {"target": "test", "outputs": {"test": target}}})
        for name, text in {**PROJECT, "profiles.yml": profiles}.items():
            (folder / name).parent.mkdir(exist_ok=True)
            (folder / name).write_text(text)

    def dbt(self, *command: str, succeeds: bool = True, **variables: object) -> str:
        done = subprocess.run(
            [ROOT / ".tools/dbt/bin/dbt", *command, "--vars", json.dumps({"run": 1, **variables})],
            cwd=self.folder,
            env={**os.environ, "DO_NOT_TRACK": "1", "PGOPTIONS": self.options},
            capture_output=True,
            text=True,
            check=False,
        )
        assert (done.returncode == 0) == succeeds, done.stdout + done.stderr
        return done.stdout


@pytest.fixture
def project(cluster: Cluster, tmp_path: Path, request: pytest.FixtureRequest) -> Project:
    request.addfinalizer(lambda: cluster.sql("DROP SCHEMA IF EXISTS marts CASCADE"))
    return Project(cluster, tmp_path)


def test_dbt_seeds_builds_tests_and_documents_a_project(
    project: Project, cluster: Cluster, reference: Reference
) -> None:
    for run in (1, 2):
        project.dbt("seed", run=run)
        project.dbt("run", run=run)

    totals = reference("SELECT SUM(amount)::VARCHAR FROM sales WHERE region <> 'west' GROUP BY region ORDER BY region")
    assert cluster.sql("SELECT amount FROM marts.managers ORDER BY manager") == list(map(list, totals))
    counts = reference(
        "SELECT shop, COUNT(*) * LEAST(shop, 2) FROM sales WHERE region <> 'west' AND shop IN (1, 2, 3) GROUP BY 1 ORDER BY 1"
    )
    for model in ("merged", "replaced"):
        assert cluster.sql(f"SELECT * FROM marts.{model} ORDER BY 1") == list(map(list, counts))

    assert "PASS=4" in project.dbt("test")
    assert "PASS=3 WARN=0 ERROR=1" in project.dbt("test", succeeds=False, second="Cy")

    project.dbt("docs", "generate")
    catalog = json.loads((project.folder / "target/catalog.json").read_text())
    assert len(catalog["nodes"]) == 5 and list(catalog["sources"]) == ["source.shops.raw.sales"]
    assert catalog["nodes"]["model.shops.regional"]["metadata"]["type"] == "VIEW"
    assert list(catalog["nodes"]["model.shops.managers"]["columns"]) == ["manager", "amount"]


def test_dbt_is_told_of_the_setting_that_it_needs(project: Project) -> None:
    needed, project.options = project.options, ""
    assert f"PGOPTIONS='{needed}'" in project.dbt("seed", succeeds=False)
