"""`ballpark analysts` passes on the data that the cluster holds, and fails on any other."""

import re

BURST = ["analysts", "--burst", "--analysts", "20", "--literals", "1"]


def test_the_analysts_pass_over_a_dead_coordinator(cluster):
    report = cluster.run(*BURST, BALLPARK_URL=f"http://127.0.0.1:1,{cluster.urls[0]}")
    assert re.search(r"exact: [1-9]\d* right, 0 wrong; 0 errors", report)
    assert re.findall(r"the mix +(\d+)", report) == ["20", "20"]


def test_the_analysts_time_is_void_if_an_answer_is_wrong(cluster, tmp_path):
    cluster.run("generate", "--events", "1e6", "--seed", "2", "--out", tmp_path)
    assert "void: an exact answer was wrong" in cluster.run(*BURST, "--truth", tmp_path, check=False)
