"""Open bugs of the clients and of signing in. docs/known-issues.md describes them."""

import pytest
from harness import Refused, eventually
from sources import answer
from test_present_rights import company, may, provider  # noqa: F401
from test_remnants import StillOpen


@pytest.mark.xfail(strict=True, raises=StillOpen, reason="the key of sessions is derived from the flags alone")
def test_CB09_a_session_that_was_signed_out_stays_so(company):  # noqa: F811
    cluster, sign_in = company
    session, manifest = sign_in("staff"), cluster.dir / "cluster.json"
    assert session and may(cluster, session, "SELECT 1")

    def is_served_after_changing(old, new):
        cluster.manage("down")
        manifest.write_text(manifest.read_text().replace(old, new))
        cluster.manage("up")
        eventually(lambda: answer(cluster, "SELECT 1"))
        try:
            return cluster.sql("SELECT 1", token=session)
        except Refused as refusal:
            assert refusal.status == 401
            return False

    assert not is_served_after_changing("staff=loader", "staff=reader")
    if is_served_after_changing("staff=reader", "staff=loader"):
        raise StillOpen


@pytest.mark.xfail(strict=True, raises=StillOpen, reason="a session's groups are in its token")
def test_W33_a_session_loses_a_group_that_its_user_has_left(company):  # noqa: F811
    cluster, sign_in = company
    earlier, later = sign_in("staff", "hr"), sign_in("staff")
    assert earlier and not may(cluster, later, "SELECT pay FROM payroll")
    if may(cluster, earlier, "SELECT pay FROM payroll"):
        raise StillOpen


def test_KA17_a_missing_group_by_is_explained_in_the_querys_own_words(up):
    cluster = up("--workers 1")
    cluster.sql("CREATE TABLE t AS SELECT 1 AS lane, 2 AS kg")
    with pytest.raises(Refused, match="GROUP BY") as refusal:
        cluster.sql("SELECT lane, SUM(kg) FROM t")
    if "summand" in refusal.value.body:
        raise StillOpen(refusal.value.body)
