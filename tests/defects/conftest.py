import os
import shutil
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import Cluster

ALL_CORES = sorted(os.sched_getaffinity(0))


def pytest_itemcollected(item):
    if "five_cores" in item.fixturenames:
        item.add_marker(pytest.mark.wide)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Deals the tests of longest.txt to the head of each runner's share, so that none of them starts late and ends alone."""
    names = Path(__file__).with_name("longest.txt").read_text().split()
    longest = sorted((item for item in items if item.originalname in names), key=lambda item: names.index(item.originalname))
    total, runners = len(items), int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    items[:] = [item for item in items if item.originalname not in names]
    for runner in range(runners):
        head = runner * total // runners
        items[head:head] = longest[runner::runners]


def pytest_runtest_logreport(report):
    """A failure is shown at once, since the summary may be a quarter of an hour away."""
    if report.failed and "PYTEST_XDIST_WORKER" not in os.environ:
        print(f"\n{report.nodeid} has failed: {report.longreprtext[-600:]}", flush=True)


@pytest.fixture(scope="session", autouse=True)
def own_cores():
    """Tests that run side by side each keep to their share of the cores, so that one cannot make another miss a time limit."""
    runner = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    share = len(ALL_CORES) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    if share >= 2:
        os.sched_setaffinity(0, ALL_CORES[runner * share : (runner + 1) * share])


@pytest.fixture
def five_cores():
    """A node's threads follow its cores, and each takes memory. A runner that has fewer borrows from its neighbours."""
    own = os.sched_getaffinity(0)
    os.sched_setaffinity(0, own | set(sorted(ALL_CORES, key=lambda core: core < min(own))[:5]))
    yield
    os.sched_setaffinity(0, own)


@contextmanager
def clusters_in(folder):
    """Gives a function that starts a cluster. At the end they are all stopped, and the folder is removed."""
    clusters = []

    def start(flags="--workers 3", **variables):
        clusters.append(Cluster(folder / str(len(clusters)), flags, **variables))
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.down()
    logs = [log.read_text(errors="replace") for cluster in clusters for log in cluster.dir.glob("logs/coordinator*.log")]
    # This is shown only if the test has failed.
    for log in sorted(folder.glob("*/cluster/logs/*.log")):
        print(log.name, *(line[:400] for line in log.read_text(errors="replace").splitlines()[-8:]), sep="\n  ")
    shutil.rmtree(folder, ignore_errors=True)
    # Such a query still ends exact, on the exact-only path. No test may pass that way.
    assert not [line for log in logs for line in log.splitlines() if "workers disagree" in line]


@pytest.fixture
def up(tmp_path):
    """`up("--workers 3", BALLPARK_X="1")` starts a cluster, which is stopped and removed after the test."""
    with clusters_in(tmp_path) as start:
        yield start


@pytest.fixture(scope="module")
def module_up(tmp_path_factory):
    """Like `up`, for a fixture of module scope that loads its tables once. Its tests must harm no node."""
    with clusters_in(tmp_path_factory.mktemp("module")) as start:
        yield start
