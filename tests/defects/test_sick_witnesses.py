"""Members of the catalog's replica set whose disks fail while nothing changes."""

from harness import eventually
from test_catalog import mirror, newest
from test_quorums import SMALL, replicas
from test_sick_disks import faulty  # noqa: F401


def test_a_mirror_on_a_failed_disk_is_replaced_though_the_cluster_is_idle(faulty):  # noqa: F811
    cluster = faulty(f"--workers 5 {SMALL} --coordinator-flag=--away-seconds=1")
    eventually(lambda: len(replicas(cluster)) == 5)
    eventually(lambda: newest(mirror(cluster, "worker-0")) == newest(cluster.dir / "catalog"))
    cluster.harm("worker-0", "read_only")
    eventually(lambda: "worker-0" not in replicas(cluster), 25)
