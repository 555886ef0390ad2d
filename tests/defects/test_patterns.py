"""Regular expressions mean what they do in DuckDB."""

import pytest

TEXTS = ["abc", "www.example.com/a", "a\nb", "A b", "١٢ 12", "a\xa0b\x0b", "é aé_1", "[a]&-~+,", "a<b>", "a{ 1}a{,2}a{01}", "a.b\\$"]
PATTERNS = r"""\d \D \s \S+ \w+ \W \bé a\b [^\d] [\s\W] [a&&b] [a~~b] [+--] [a-b-d] [\d-z] [[a]] [[a] []-a] [^]a] [[:upper:]&] [\x41-\x{43}]
               \<b\> a{,2} a{01} a{1,} \Qa.b\E \p{Lu} ^(a)|b.*$ ^www\.(\w+)|http.*$ ^?(b).*$""".split() + ["a{ 1}"]


@pytest.fixture
def cluster(up):
    cluster = up("--workers 1")
    rows = ", ".join(f"({at}, '{text}')" for at, text in enumerate(TEXTS))
    cluster.load("t", f"SELECT * FROM (VALUES {rows}) v(id, s)")
    return cluster


def test_a_pattern_matches_what_it_does_in_duckdb(cluster):
    for pattern in PATTERNS:
        by = r"\1" if "(" in pattern else "#"
        values = f"regexp_replace(s, '{pattern}', '{by}'), regexp_matches(s, '{pattern}'), s SIMILAR TO '.*{pattern}'"
        cluster.check(f"SELECT id, {values} FROM t")
    cluster.load("patterns", "SELECT * FROM (VALUES (NULL), " + ", ".join(f"('{it}')" for it in PATTERNS) + ") v(p)")
    cluster.check("SELECT id, p, regexp_replace(s, p, '#', 'g'), regexp_matches(s, p, 'i') FROM t, patterns")
    for without in [[], ["estimates"]]:
        cluster.check(r"SELECT COUNT(*) FILTER (WHERE s ~ '^\d.*'), COUNT(*) FILTER (WHERE s !~ '^\w .*$') FROM t", without=without)


def test_a_replacement_and_flags_mean_what_they_do_in_duckdb(cluster):
    cluster.load("long", "SELECT id, s || repeat('=', 9000) AS s FROM t")
    for by in [r"\\1", r"\\", r"x\\y", r"\10", r"$\1${1}$1", r"\\\1"]:
        cluster.check(f"SELECT id, regexp_replace(s, '(a)', '{by}'), regexp_replace(s, '(a)', '{by}' || id, 'g') FROM t")
        cluster.check(f"SELECT id, regexp_replace(s, '(a)|==+', '{by}', 'g') FROM long")
    cluster.check(r"SELECT id, regexp_replace(s, 'a.', '\0\00') FROM t")
    for flags in ["", "m", "sm", "ms", "n", "ic", "ci", "ii"]:
        cluster.check(f"SELECT id, regexp_replace(s, '^b|a.b', '-', '{flags}'), regexp_matches(s, '^b|a.b', '{flags}') FROM t")


def test_a_pattern_is_respelled_only_once(cluster):
    value = r"regexp_replace(s, '([\d&]|\b[[a])', '\\$\1', 'g')"
    cluster.both(f"CREATE VIEW v AS SELECT id, {value} AS r FROM t")
    cluster.check(f"SELECT r, COUNT(*) FROM v WHERE r IN (SELECT {value} FROM t) GROUP BY 1")
    cluster.both(f"UPDATE t SET s = {value}")
    cluster.check("SELECT * FROM t")
